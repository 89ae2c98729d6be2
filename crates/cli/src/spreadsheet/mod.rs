//! Reading the files that people bring: payrolls, opening balances and lists of machines.
//!
//! **How a spreadsheet saved a file makes no difference.** It may be UTF-8 or UTF-16, with commas,
//! semicolons or tabs. The heading may be in any case and order, below a title. Blank rows are
//! passed over, and so is every unread cell that says nothing of the amounts. A [`Layout`] says what one kind of file has.
//!
//! **What has two readings refuses the whole file**, with every bad line. Nothing is guessed from the
//! values. Some faults are only doubts about an amount, such as a comma that may have split it, a row
//! of totals, or a last line that may be cut. The expected total of the [`Flags`] settles those.

mod cells;
mod currency;
mod faults;
mod heading;
mod hints;
mod rows;
#[cfg(test)]
mod tests;
mod unread;
mod values;

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use anyhow::{Context, Result, anyhow, ensure};
use tallyport_protocol::{Amount, Exponent};

pub use self::{
    faults::Fault,
    rows::Row,
    values::{Total, Units, is_account},
};
use self::{faults::Faults, heading::Heading};

const SAVE_AS_CSV: &str = "Save it from the spreadsheet as \"CSV UTF-8\".";

/// What one kind of file has. Names are in lower case.
pub struct Layout {
    /// What the rows are, such as `payments`.
    pub rows: &'static str,
    /// The most rows.
    pub max_rows: usize,
    /// The columns in which every row has something.
    pub required: &'static [&'static str],
    /// The other columns that are read.
    pub optional: &'static [&'static str],
    /// The required column that has money.
    pub amount: Option<&'static str>,
    /// The required columns that tell a row from a title, a total or a cell's second line.
    pub keys: &'static [&'static str],
    /// Whether text has the form of a cell in those.
    pub is_key: fn(&str) -> bool,
    /// Further columns that can change what a row means.
    pub checked: &'static [Checked],
}

/// A further column that can be ignored only while it is empty, or says something harmless.
pub struct Checked {
    /// What it may be called.
    pub names: &'static [&'static str],
    /// What it may say, in any case. `0` stands for zero in any format.
    pub harmless: &'static [&'static str],
    /// What to do if it says anything else.
    pub way_on: &'static str,
}

impl Checked {
    fn allows(&self, text: &str) -> bool {
        let major = Flags::major(Exponent::default());
        let is_zero = || values::amount(text, &major).is_ok_and(|it| it.0 == Amount(0));
        let is = |it: &&str| text.eq_ignore_ascii_case(it) || (*it == "0" && is_zero());
        text.is_empty() || self.harmless.iter().any(is)
    }
}

/// What its owner says of a file with money in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
#[group(id = "spreadsheet")]
pub struct Flags {
    /// Whether the file writes 12.50 as 1250 (minor, the default), or as 12.50 or 12,50 (major)
    #[arg(long, value_enum)]
    pub units: Option<Units>,
    /// Refuse the file unless its amounts add up to this, such as "2230.50 EUR", whatever its units
    #[arg(long, value_name = "AMOUNT")]
    pub expect_total: Option<Total>,
    /// Refuse the file unless it has this many payments or accounts
    #[arg(long, value_name = "N")]
    pub expect_count: Option<usize>,
    /// A further column that says nothing of the amounts, though its cells look like currencies
    /// or like marks of debit and credit. It may be repeated
    #[arg(long, value_name = "HEADING")]
    pub ignore_column: Vec<String>,
    /// The code of the network's currency, if it has named one.
    #[arg(skip)]
    pub currency: Option<String>,
    /// How many decimals the network's amounts have.
    #[arg(skip)]
    pub exponent: Exponent,
}

/// The bytes of a file, or of standard input if the path is `-`.
pub fn load(path: &Path, max_bytes: u64) -> Result<Vec<u8>> {
    let source: Box<dyn Read> =
        if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut bytes = Vec::new();
    source.take(max_bytes + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_bytes, "it is larger than {} MiB", max_bytes >> 20);
    Ok(bytes)
}

/// A file whose rows have been read, and which has yet to be [accepted](Self::finish).
#[must_use]
pub struct Reading<'a> {
    layout: &'a Layout,
    flags: &'a Flags,
    /// Whether some bytes were no text. The file then has another encoding, so only its ASCII can be trusted.
    is_malformed: bool,
    faults: Faults,
    /// Faults that the expected total settles.
    doubts: Faults,
    /// Faults that only a digest of the rows settles.
    suspicions: Faults,
    count: usize,
    total: u128,
    /// The sum of the rows above the latest row of totals.
    subtotalled: u128,
    /// The rows of totals that do not sum up the rows above them, each with its amount.
    early_totals: Vec<(u64, Amount)>,
    /// The optional column in which the file stops without a line end, if it does.
    pub stops_in: Option<&'static str>,
    /// What the file's owner should know, though it is no fault.
    pub warnings: Vec<String>,
}

impl<'a> Reading<'a> {
    /// Gives each row to `take`, which refuses what it cannot use.
    pub fn new(
        bytes: &[u8],
        layout: &'a Layout,
        flags: &'a Flags,
        take: impl FnMut(&mut Row),
    ) -> Result<Self> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
        let heading = Heading::find(&text, layout).map_err(|why| match is_malformed {
            true => {
                anyhow!("it is not text in UTF-8 or UTF-16, but perhaps a workbook. {SAVE_AS_CSV}")
            }
            false => why,
        })?;
        let mut reading = Self {
            layout,
            flags,
            is_malformed,
            faults: Faults::default(),
            doubts: Faults::default(),
            suspicions: Faults::default(),
            count: 0,
            total: 0,
            subtotalled: 0,
            early_totals: Vec::new(),
            stops_in: None,
            warnings: Vec::new(),
        };
        heading.check(layout, &mut reading.faults);
        let ignored = heading.ignored();
        if !ignored.is_empty() {
            reading.warnings.push(format!("these columns are not read: {}", ignored.join(", ")));
        }
        rows::read(&text, &heading, &mut reading, take)?;
        Ok(reading)
    }

    /// Adds a fault that only all the rows together show.
    pub fn refuse(&mut self, line: u64, fault: Fault) {
        self.faults.add(line, fault);
    }

    /// Drops every doubt, since the rows are known to be the right ones.
    pub fn confirm(&mut self) {
        (self.doubts, self.suspicions) = Default::default();
    }

    /// Refuses the file, or returns the warnings.
    pub fn finish(self) -> Result<Vec<String>> {
        let Self { layout, flags, mut faults, count, total, .. } = self;
        let total = u64::try_from(total).ok().map(Amount).filter(|&total| total <= Amount::MAX);
        let expected =
            flags.expect_total.as_ref().map(|it| flags.exponent.amount(it.amount)).transpose();
        let expected = expected.context("--expect-total")?;
        // Sums say nothing while some line cannot be read.
        let mut surprises = String::new();
        if faults.is_empty() {
            ensure!(count > 0, "it has no {}", layout.rows);
            let total = total.context("its amounts add up to more than 2^53 - 1 minor units")?;
            surprises = flags.surprises(layout, count, total, expected);
            for (line, _) in self.early_totals.into_iter().filter(|it| it.1 != total) {
                let cause = "it looks like a total row, but its amount is not the other rows' sum";
                let way_on = "If it is a payment or a balance, give it its accounts. If it is a \
                              total, compare the file with your books, and remove the row.";
                faults.add(line, Fault::new(cause, way_on));
            }
        }
        faults.append(self.suspicions);
        if expected.is_none_or(|it| !surprises.is_empty() && Some(it) != total) {
            faults.append(self.doubts);
        }
        ensure!(
            faults.is_empty() && surprises.is_empty(),
            "it is refused whole{surprises}{faults}"
        );
        Ok(self.warnings)
    }
}

impl Flags {
    fn major(exponent: Exponent) -> Self {
        Self { units: Some(Units::Major), exponent, ..Self::default() }
    }

    /// How a file departs from what was expected, as further lines of a message.
    fn surprises(
        &self,
        layout: &Layout,
        count: usize,
        total: Amount,
        expected: Option<Amount>,
    ) -> String {
        let (mut text, exponent) = (String::new(), self.exponent);
        if let Some(expected) = self.expect_count.filter(|&it| it != count) {
            let rows = layout.rows;
            text +=
                &format!("\n  its count of {rows} is {count}, but --expect-count is {expected}");
        }
        let named = self.expect_total.as_ref().and_then(|it| it.currency.as_ref());
        if let Some((named, code)) = named.zip(self.currency.as_ref()).filter(|it| it.0 != it.1) {
            return format!(
                "\n  --expect-total is in {named}, but the network's currency is {code}\n    \
                 Nothing is converted."
            );
        }
        let expected = expected.filter(|&it| it != total);
        if let Some(expected) = expected {
            let [total, expected] = [total, expected].map(|it| exponent.show(it));
            text += &format!("\n  its total is {total}, but --expect-total is {expected}");
        }
        // Whoever copies the figure from a total row in minor units must not be led to pay it in major.
        let (minor, major) = match self.units.unwrap_or_default() {
            Units::Minor => (total, Amount(total.0.saturating_mul(exponent.scale()))),
            Units::Major => (Amount(total.0 / exponent.scale()), total),
        };
        if expected.is_some_and(|it| it == minor || it == major) {
            let scale = exponent.scale();
            let times =
                ["one", "ten", "a hundred", "a thousand", "ten thousand"][exponent.decimals()];
            let [small, large, minor, major] =
                [1250, 1250 * scale, minor.0, major.0].map(|it| exponent.show(it));
            text += &format!(
                "\n    One is {times} times the other. If 1250 in the file means {small}, give \
                 --expect-total {minor} and no --units. Only if it means {large}, give \
                 --expect-total {major} and --units major."
            );
        } else if !text.is_empty() {
            text += "\n    Compare the file with your books: it may be cut short, or another one.";
        }
        text
    }
}

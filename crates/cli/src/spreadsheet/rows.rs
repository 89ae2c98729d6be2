//! The rows of a file, and what can make one mean something else than it seems to.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tallyport_protocol::{AccountId, Amount};

use super::{
    Fault, Layout, Reading, SAVE_AS_CSV,
    cells::{self, Broken, Cell, MAX_COLUMNS},
    currency,
    faults::shown,
    heading::{Heading, Role},
    unread::Unread,
    values,
};

/// The words that a row of totals begins with.
const TOTALS: [&str; 4] = ["total", "grand total", "subtotal", "sum"];

/// One row below the heading that is not blank.
pub struct Row<'a, 'b> {
    /// Where it begins, as an editor counts.
    pub number: u64,
    /// Its money, unless that cannot be read.
    pub amount: Option<Amount>,
    cells: &'a [Cell<'a>],
    heading: &'a Heading,
    reading: &'a mut Reading<'b>,
}

impl<'a> Row<'a, '_> {
    /// What it has in a column, which is empty if the file has no such column.
    pub fn text(&self, column: &str) -> &'a str {
        self.heading.text(self.cells, column)
    }

    /// The same for free text. There, as in RFC 4180, quotes that come after a blank are part of the
    /// text, unless they keep a separator in it.
    pub fn free_text(&self, column: &str) -> &'a str {
        let cell = self.heading.place(column).and_then(|place| self.cells.get(place));
        let is_literal =
            |it: &&Cell| !it.raw.starts_with('"') && !it.raw.contains(self.heading.separator);
        cell.filter(is_literal).map_or(self.text(column), |cell| cell.raw.trim())
    }

    /// The account in a required column, unless it is refused.
    pub fn account(&mut self, column: &str) -> Option<AccountId> {
        let text = Some(self.text(column)).filter(|text| !text.is_empty())?;
        let account = values::account(text).map_err(|fault| self.refuse(fault)).ok()?;
        if let Some(fault) = values::as_time(text) {
            self.reading.suspicions.add(self.number, fault);
        }
        Some(account)
    }

    /// Refuses the file for this row.
    pub fn refuse(&mut self, fault: Fault) {
        self.reading.refuse(self.number, fault);
    }

    /// Whether it is no row of the file's kind, and either says that it is a total or has only money.
    fn is_total(&self) -> bool {
        let layout = self.reading.layout;
        let says_total = |cell: &Cell| {
            TOTALS.iter().any(|word| {
                let (start, rest) = cell.text.split_at_checked(word.len()).unwrap_or_default();
                let rest = rest.trim_start_matches(['s', 'S']);
                start.eq_ignore_ascii_case(word) && !rest.starts_with(char::is_alphabetic)
            })
        };
        let has_money = layout.amount.is_some_and(|it| self.text(it).contains(char::is_numeric));
        let mut keys = layout.keys.iter().map(|key| self.text(key));
        !is_row(self.cells, self.heading, layout)
            && !self.heading.is_repeated_in(self.cells, layout)
            && (layout.amount.is_none() || !keys.clone().any(layout.is_key))
            && (self.cells.iter().any(says_total)
                || (has_money && keys.all(|it| !it.contains(char::is_numeric))))
    }

    /// Passes over a row of totals, if the expected total shows that no payment is lost with it.
    fn take_total(&mut self) {
        let cause = "it looks like a total row";
        let Some(column) = self.reading.layout.amount else {
            return self.refuse(Fault::new(cause, "Remove the row."));
        };
        let (text, reading) = (self.text(column), &mut *self.reading);
        let way_on = "Remove the row, or give the total in your books as --expect-total.";
        reading.doubts.add(self.number, Fault::new(cause, way_on));
        let sums = [reading.total, reading.total - reading.subtotalled];
        reading.subtotalled = reading.total;
        if let Ok((amount, _)) = values::amount(text, reading.flags)
            && !sums.contains(&amount.0.into())
        {
            reading.early_totals.push((self.number, amount));
        }
    }

    /// Why the row is not one of the file's kind at all.
    fn as_stranger(&self) -> Option<Fault> {
        let (layout, width) = (self.reading.layout, self.heading.names.len());
        if self.heading.is_repeated_in(self.cells, layout) {
            Some(Fault::new(
                "it repeats the heading",
                "Keep one table in a file, with one heading.",
            ))
        } else if let [only] = self.cells {
            let cause = format!("is one cell, without the heading's {:?}", self.heading.separator);
            let way_on = "Give the line the heading's separators, or remove it if it is no row.";
            Some(Fault::of(&only.text, &cause, way_on))
        } else if self.cells.iter().skip(width).any(|cell| !cell.text.is_empty()) {
            let cause = format!("it has {} cells, and the heading {width}", self.cells.len());
            let way_on = "Put quotes around a cell that has the separator in it, such as an amount \
                          with a comma, and give every column a name.";
            Some(Fault::new(cause, way_on))
        } else {
            None
        }
    }

    /// `kinds` has what the first row said in each column that must not vary.
    fn check_columns(&mut self, kinds: &mut BTreeMap<usize, String>) {
        let heading = self.heading;
        for (&place, role) in &heading.roles {
            let text = self.cells.get(place).map_or("", |cell| &cell.text);
            match role {
                _ if self.reading.is_malformed && !text.is_ascii() => {
                    let name = shown(&heading.names[place]);
                    let cause = format!("its cell under {name} is not text in UTF-8 or UTF-16");
                    self.refuse(Fault::new(cause, SAVE_AS_CSV));
                }
                Role::Read(own)
                    if text.is_empty() && self.reading.layout.required.contains(own) =>
                {
                    let way_on = "Fill in the cell, or remove the line.";
                    self.refuse(Fault::new(format_args!("it has nothing under `{own}`"), way_on));
                }
                Role::Checked(checked) if !checked.allows(text) => {
                    let cause = format!("under {} cannot be ignored", shown(&heading.names[place]));
                    self.refuse(Fault::of(text, &cause, checked.way_on));
                }
                Role::Kind => self.check_kind(place, text, kinds),
                Role::Currency => self.check_currency(place, text, kinds),
                Role::Read(own) if Some(*own) == self.reading.layout.amount => {
                    self.read_amount(place, kinds);
                }
                _ => {}
            }
        }
    }

    /// An empty cell is a kind too: some books mark only their debts.
    fn check_kind(&mut self, place: usize, text: &str, kinds: &mut BTreeMap<usize, String>) {
        let first = kinds.entry(place).or_insert_with(|| text.to_owned());
        if !first.eq_ignore_ascii_case(text) {
            let name = shown(&self.heading.names[place]);
            let cause = format!("under {name} differs from the {} above it", shown(first));
            let way_on = "A network has one currency, and every amount counts the same way. Keep \
                          only the lines that are meant for it, and mark them all alike.";
            self.reading.suspicions.add(self.number, Fault::of(text, &cause, way_on));
        }
    }

    /// Until a network names its currency, lines can be compared only with each other.
    fn check_currency(&mut self, place: usize, text: &str, kinds: &mut BTreeMap<usize, String>) {
        match &self.reading.flags.currency {
            None => self.check_kind(place, text, kinds),
            Some(code) if text.is_empty() || currency::can_mean(text, code) => {}
            Some(code) => {
                let name = shown(&self.heading.names[place]);
                let cause = format!("under {name} is not the network's currency, {code}");
                let way_on = "Nothing is converted. Keep only the lines that are in the network's \
                              currency, and mark them with its code or its sign, or not at all.";
                self.reading.suspicions.add(self.number, Fault::of(text, &cause, way_on));
            }
        }
    }

    fn read_amount(&mut self, place: usize, kinds: &mut BTreeMap<usize, String>) {
        let cell = &self.cells[place];
        match values::amount(&cell.text, self.reading.flags) {
            Ok((amount, currency)) => {
                self.check_currency(place, currency, kinds);
                self.reading.total += u128::from(amount.0);
                self.amount = Some(amount);
            }
            Err(fault) => self.refuse(fault),
        }
        // A column that is checked refuses the rest of an amount, unless that passes for a zero.
        let is_checked = matches!(self.heading.roles.get(&(place + 1)), Some(Role::Checked(_)));
        if let Some(next) = self.cells.get(place + 1)
            && self.heading.separator == ','
            && !cell.is_quoted
            && (!is_checked || next.text.starts_with("00"))
            && values::is_one_amount(&cell.text, next.raw.trim_end(), self.reading.flags.exponent)
        {
            let text = format!("{},{}", cell.text, next.text);
            let cause = "is ambiguous: it could be one amount with a comma, or two cells";
            let way_on = "If it is one amount, write it without the comma. If it is two cells, put \
                          quotes around either, or give the total in your books as --expect-total.";
            self.reading.doubts.add(self.number, Fault::of(&text, cause, way_on));
        }
    }

    /// Judges a last row that has no line end. A total shows whether an amount was cut, or later rows.
    /// It cannot show that an account was, or that a column is missing.
    fn check_end(&mut self, currencies: Option<usize>) {
        let (roles, layout) = (&self.heading.roles, self.reading.layout);
        let (place, last) = (self.cells.len() - 1, &self.cells[self.cells.len() - 1]);
        if last.is_quoted && self.cells.len() >= self.heading.names.len() {
            return;
        }
        let lacks_more = roles.keys().chain(&currencies).any(|&later| later > place);
        let is_beyond_total = match roles.get(&place) {
            Some(Role::Read(own)) if layout.optional.contains(own) => {
                self.reading.stops_in = Some(own);
                false
            }
            Some(Role::Read(own)) => Some(*own) != layout.amount,
            Some(Role::Checked(_) | Role::Kind | Role::Currency) => last.text.is_empty(),
            None => currencies == Some(place) && last.text.is_empty(),
        };
        let cause = "it has no line end, so the file may be cut short inside its last line";
        if layout.amount.is_none() {
            let way_on = "If the file is whole, add a newline at its end.";
            self.reading.suspicions.add(self.number, Fault::new(cause, way_on));
        } else if lacks_more || is_beyond_total {
            let way_on = "If the file is whole, add a newline at its end. --expect-total cannot bear \
                          this line out, since more than an amount could be missing.";
            self.reading.suspicions.add(self.number, Fault::new(cause, way_on));
        } else {
            let way_on = "Give the total in your books as --expect-total. Or, if the file is whole, \
                          add a newline at its end.";
            self.reading.doubts.add(self.number, Fault::new(cause, way_on));
        }
    }
}

/// Gives `take` every row, and finds the faults that all kinds of file have in common.
pub fn read(
    text: &str,
    heading: &Heading,
    reading: &mut Reading,
    mut take: impl FnMut(&mut Row),
) -> Result<()> {
    let (layout, separator) = (reading.layout, heading.separator);
    let (mut lines, mut kinds, mut filled) = (cells::lines(text), BTreeMap::new(), 0);
    let mut unread = layout.amount.map(|_| Unread::new(heading, reading.flags));
    while let Some(mut line) = lines.next() {
        let number = line.number;
        let joined;
        let mut cells = cells::split(line.text, separator);
        if number <= heading.lines.1 {
            let cells = cells.unwrap_or_default();
            if let Some(unread) = unread.as_mut().filter(|_| number < heading.lines.0) {
                unread.title(number, line.text);
            }
            if is_row(&cells, heading, layout) {
                let cause = format!(
                    "it looks like one of the {}, but is not below the heading",
                    layout.rows
                );
                reading
                    .refuse(number, Fault::new(cause, "Move it below the heading, or remove it."));
            }
            continue;
        }
        if matches!(cells, Err(Broken::Open))
            && let Some((text, last)) = cells::join(line, lines.clone(), separator, layout.is_key)
        {
            line = lines.find(|it| it.number == last.number).unwrap_or(last);
            joined = text;
            cells = cells::split(&joined, separator);
        }
        if cells.as_ref().is_ok_and(|cells| cells.iter().all(|cell| cell.text.is_empty())) {
            continue;
        }
        // Each row may have a subtotal.
        let Layout { max_rows, rows, .. } = layout;
        filled += 1;
        ensure!(filled / 2 <= *max_rows, "it has more than {max_rows} {rows}");
        let Ok(cells) = cells.map_err(|broken| reading.refuse(number, fault_of(broken))) else {
            continue;
        };
        let mut row = Row { number, amount: None, cells: &cells, heading, reading };
        if row.is_total() {
            row.take_total();
            unread.iter_mut().for_each(|it| it.total(number, &cells));
            continue;
        }
        row.reading.count += 1;
        ensure!(row.reading.count <= *max_rows, "it has more than {max_rows} {rows}");
        if let Some(fault) = row.as_stranger() {
            row.refuse(fault);
        } else {
            row.check_columns(&mut kinds);
            unread.iter_mut().for_each(|it| it.row(number, &cells));
            take(&mut row);
        }
        if !line.is_ended {
            row.check_end(unread.as_ref().and_then(Unread::last_with_currencies));
        }
    }
    reading.suspicions.append(unread.map(Unread::finish).unwrap_or_default());
    Ok(())
}

fn is_row(cells: &[Cell], heading: &Heading, layout: &Layout) -> bool {
    layout.keys.iter().all(|key| (layout.is_key)(heading.text(cells, key)))
        && layout.required.iter().all(|name| !heading.text(cells, name).is_empty())
        && !heading.is_repeated_in(cells, layout)
}

fn fault_of(broken: Broken) -> Fault {
    match broken {
        Broken::Open | Broken::Quote => Fault::new(
            "a cell that begins with a quote must end with one, before the next row",
            "Close the quote, or remove it. A quote inside such a cell is written twice.",
        ),
        Broken::TooWide => Fault::new(
            format_args!("it has more than {MAX_COLUMNS} cells"),
            "Put each row on a line of its own.",
        ),
    }
}

//! Amounts and accounts, as spreadsheets write them.

use std::str::FromStr;

use tallyport_protocol::{AccountId, Amount, Decimal, Exponent};

use super::{Fault, Flags, currency};

/// What the numbers in a file count. The values never decide that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
#[expect(missing_docs, reason = "clap would lay out the whole of its help anew to show them")]
pub enum Units {
    #[default]
    Minor,
    Major,
}

/// A sum as someone's books have it, such as `2230.50 EUR`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Total {
    /// How much.
    pub amount: Decimal,
    /// The code of its currency, in capitals.
    pub currency: Option<String>,
}

impl FromStr for Total {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let is_letter = |it: char| it.is_ascii_alphabetic();
        let code = String::from_iter(text.matches(is_letter)).to_ascii_uppercase();
        let amount = text.trim().trim_matches(is_letter).trim().parse()?;
        anyhow::ensure!(
            matches!(code.len(), 0 | 3),
            "expected an amount and its currency's code, such as \"2230.50 EUR\""
        );
        Ok(Self { amount, currency: Some(code).filter(|it| !it.is_empty()) })
    }
}

/// What may stand between thousands, besides a point or a comma.
const GAPS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];

const SAY_UNITS: &str = "If the file's amounts are in the currency's main unit, give --units major. \
                         If not, write whole minor units.";
const PLAIN: &str = "Write the amount in digits, with no separator between thousands: whole minor \
                     units, or with --units major no more decimals than the network has.";

/// A cell's amount, and the currency's sign or code if it has one.
pub fn amount<'a>(text: &'a str, flags: &Flags) -> Result<(Amount, &'a str), Fault> {
    let (figures, currency) = currency::split(text);
    let (exponent, places) = (flags.exponent, flags.exponent.decimals());
    // Without decimals the two are the same.
    let units = if places == 0 { Units::Major } else { flags.units.unwrap_or_default() };
    let fault = |cause: &str, way_on| Err(Fault::of(text, cause, way_on));
    // An accountant's format shows zero as a dash, and a debt in brackets.
    if figures == "-" && !currency.is_empty() {
        return Ok((Amount(0), currency));
    } else if figures == "-" {
        return fault("is ambiguous: it could be zero, or missing", "Write 0, or the amount.");
    } else if figures.starts_with(['-', '−', '(']) && figures.contains(char::is_numeric) {
        let way_on = "No balance or payment can be below zero. Remove the line, or write what it \
                      should have.";
        return fault("is negative", way_on);
    }
    if let Some((digits, power)) = with_exponent(text) {
        // A spreadsheet saves only the digits that it shows.
        let power = power + if units == Units::Major { places as i64 } else { 0 };
        let Ok(spare) = usize::try_from(-power) else {
            return fault("is ambiguous: its exponent may hide digits that were rounded", PLAIN);
        };
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(spare));
        return match format!("0{whole}").parse() {
            Ok(whole) if fraction.bytes().all(|it| it == b'0') => Ok((Amount(whole), "")),
            _ => fault("is not whole minor units", PLAIN),
        };
    }
    let Some(Number { mut whole, mut decimals, may_be_thousands }) = Number::parse(figures) else {
        return fault("is not an amount", PLAIN);
    };
    if may_be_thousands {
        // Yen and dinars are usually written so. The other reading would have another total.
        let cause = "is ambiguous: it could have thousands, or decimals";
        if units == Units::Minor || matches!(places, 1 | 2) {
            return fault(cause, PLAIN);
        } else if flags.expect_total.is_none() {
            return fault(
                cause,
                "Give the total in your books as --expect-total, which settles that.",
            );
        } else if places == 0 {
            whole += std::mem::take(&mut decimals);
        }
    }
    let minor_units = || format!("whole minor units, such as 1250 for {}", exponent.show(1250));
    let fraction = match units {
        Units::Minor if !decimals.is_empty() => {
            return fault(&format!("has decimals, and is not {}", minor_units()), SAY_UNITS);
        }
        Units::Minor if !currency.is_empty() => {
            return fault(
                &format!("names a currency, so it may not be {}", minor_units()),
                SAY_UNITS,
            );
        }
        Units::Minor => String::new(),
        Units::Major => format!("{:0<places$}", decimals.trim_end_matches('0')),
    };
    if fraction.len() > places {
        return fault(&format!("has more than the network's {exponent} decimals"), PLAIN);
    }
    match (whole + &fraction).parse() {
        Ok(units) => Ok((Amount(units), currency)),
        Err(_) => fault("is more money than a network can have", PLAIN),
    }
}

/// Whether two cells are one amount if the comma between them is no separator.
pub fn is_one_amount(first: &str, second: &str, exponent: Exponent) -> bool {
    let major = Flags::major(exponent.max(Exponent::default()));
    let joined = |rest: &str| format!("{first},{rest}");
    // Thousands are thousands whatever follows the point, though the whole might be refused.
    let whole = second.split_once('.').map_or(second, |(whole, _)| whole);
    second.starts_with(|letter: char| letter.is_ascii_digit())
        && (amount(&joined(second), &major).is_ok()
            || [second, whole].into_iter().any(|rest| {
                Number::parse(currency::split(&joined(rest)).0)
                    .is_some_and(|it| it.may_be_thousands)
            }))
}

/// The digits of a number such as `1.25E+03`, and the power of ten that the last of them counts.
fn with_exponent(text: &str) -> Option<(String, i64)> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let (whole, decimals) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let power = i64::from(exponent.parse::<i16>().ok()?) - decimals.len() as i64;
    Some((format!("{whole}{decimals}"), power)).filter(|it| whole.len() == 1 && is_digits(&it.0))
}

struct Number<'a> {
    whole: String,
    decimals: &'a str,
    /// It is like `1,250` or `1.250`.
    may_be_thousands: bool,
}

impl<'a> Number<'a> {
    /// The last point or comma begins the decimals, unless the number has several of it.
    fn parse(text: &'a str) -> Option<Self> {
        let text = text.strip_prefix('+').unwrap_or(text);
        let mark = text.rfind(['.', ',']).filter(|&at| !text[..at].contains(&text[at..=at]));
        let (whole, decimals) = mark.map_or((text, ""), |at| (&text[..at], &text[at + 1..]));
        let is_first_group = |it: &str| is_digits(it) && it.len() <= 3 && !it.starts_with('0');
        let may_be_thousands = is_first_group(whole) && decimals.len() == 3;
        let whole = match whole.chars().find(|letter| !letter.is_ascii_digit()) {
            None if mark.is_none() && whole.is_empty() => return None,
            None => whole.to_owned(),
            Some(gap) => {
                // Between the first group and the last, India's have two digits.
                let groups = Vec::from_iter(whole.split(gap));
                let is_grouped = (GAPS.contains(&gap) || matches!(gap, '.' | ','))
                    && is_first_group(groups[0])
                    && groups[1..].iter().all(|it| is_digits(it) && matches!(it.len(), 2 | 3))
                    && groups[groups.len() - 1].len() == 3;
                is_grouped.then(|| groups.concat())?
            }
        };
        (mark.is_none() || is_digits(decimals)).then_some(Self {
            whole,
            decimals,
            may_be_thousands,
        })
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether a cell has an account's form, even one that a spreadsheet has spoiled.
pub fn is_account(text: &str) -> bool {
    text.parse::<AccountId>().is_ok() || as_time(text).is_some()
}

/// The account in a cell.
pub fn account(text: &str) -> Result<AccountId, Fault> {
    let way_on = "Write each account as COOP:MEMBER. A spreadsheet keeps that only in a column \
                  that is formatted as text.";
    text.parse().map_err(|_| {
        as_time(text).unwrap_or_else(|| Fault::of(text, "is not an account such as 1:7", way_on))
    })
}

/// The fault of a cell that has a time's seconds, its half of the day, or its leading zero.
/// A spreadsheet carries minutes into hours, so `02:10` may have been typed as `1:70`.
pub fn as_time(text: &str) -> Option<Fault> {
    let (hours, rest) = text.split_once(':')?;
    let (minutes, more) = rest.split_at_checked(2)?;
    let is_padded = (hours.len() == 2 && hours.starts_with('0')) || minutes.starts_with('0');
    let is_time = match more.trim_start().to_ascii_lowercase().as_str() {
        "" => is_padded && hours.len() <= 2,
        "am" | "pm" => true,
        more => more.starts_with(":00"),
    };
    let way_on = "A spreadsheet turns 1:7 into 01:07, and 1:70 into 02:10. Format the column as \
                  text, and enter all of its accounts again, without leading zeros.";
    (is_time && is_digits(hours) && is_digits(minutes) && minutes < "60")
        .then(|| Fault::of(text, "looks like a time, and may not be the account meant", way_on))
}

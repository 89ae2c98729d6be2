//! The cells that are not read: titles, rows of totals, and further columns with their headings.
//!
//! One [hint](super::hints) in any of them refuses the file, if it cannot mean the network's currency, or marks a
//! line as a debit. In a row's cell it must be sure, since somebody may be called `Rand`. No list has every language's
//! words, so a further column is also refused for its form: if it has other text beside currencies, a doubtful
//! currency beside a sure one, or mostly short marks and doubtful hints.

use std::collections::BTreeMap;

use super::{
    Fault, Flags,
    cells::Cell,
    faults::{Faults, shown},
    heading::{Heading, letters},
    hints::{Hint, Meaning, hints, is_among},
};

const CREDITS: &str = "credit crdt cr";

const IN_A_COLUMN: &str = "Nothing is converted, and every amount counts the same way. If the column says nothing of the \
                           amounts, remove it, or give --ignore-column with its heading. Otherwise keep only the credits \
                           that are in the network's currency.";
const ELSEWHERE: &str =
    "Nothing is converted. If the amounts are in the network's currency, remove that text.";
const UNDECODED: &str = "Save the file from the spreadsheet as \"CSV UTF-8\".";

pub struct Unread<'a> {
    heading: &'a Heading,
    /// The further columns that the user has not vouched for, by their places.
    columns: BTreeMap<usize, Column>,
    rows: u64,
    judge: Judge<'a>,
}

#[derive(Default)]
struct Column {
    /// In such a column short words are no marks.
    has_names: bool,
    /// How many of its cells are nothing but a currency, how many are short marks, and how many are other text.
    currencies: u64,
    marks: u64,
    texts: u64,
    /// Its first cell that is no currency.
    odd: Option<(u64, String)>,
    /// Whether a cell marks a credit, beside which `Dr` is no doctor, and the first line that has that.
    has_credits: bool,
    debit: Option<u64>,
    /// Whether a cell surely names a currency, beside which `RON` is no name, and the first such doubtful currency.
    names_currency: bool,
    doubt: Option<(u64, String)>,
}

struct Judge<'a> {
    code: Option<&'a str>,
    /// While the network has named no currency: the file's first, and the codes that fit all since.
    first: Option<(String, Vec<&'static str>)>,
    faults: Faults,
}

impl<'a> Unread<'a> {
    pub fn new(heading: &'a Heading, flags: &'a Flags) -> Self {
        let mut judge =
            Judge { code: flags.currency.as_deref(), first: None, faults: Faults::default() };
        let mut columns = BTreeMap::new();
        for (place, name) in heading.names.iter().enumerate() {
            let is_vouched = flags.ignore_column.iter().any(|it| it.eq_ignore_ascii_case(name));
            if is_vouched {
                continue;
            }
            let at = format!("in the heading {}", shown(name));
            judge.of_all_rows(heading.lines.0, name, &at, IN_A_COLUMN);
            if !heading.roles.contains_key(&place) {
                let has_names = letters(name).contains("name");
                columns.insert(place, Column { has_names, ..Column::default() });
            }
        }
        Self { heading, columns, rows: 0, judge }
    }

    pub fn title(&mut self, line: u64, text: &str) {
        self.judge.of_all_rows(line, text, "in the title", ELSEWHERE);
    }

    pub fn total(&mut self, line: u64, cells: &[Cell]) {
        let Heading { names, roles, .. } = self.heading;
        for (place, cell) in cells.iter().enumerate() {
            if place >= names.len()
                || roles.contains_key(&place)
                || self.columns.contains_key(&place)
            {
                self.judge.of_all_rows(line, &cell.text, "in the row of totals", ELSEWHERE);
            }
        }
    }

    pub fn row(&mut self, line: u64, cells: &[Cell]) {
        self.rows += 1;
        'cells: for (&place, column) in self.columns.range_mut(..cells.len()) {
            let text = &*cells[place].text;
            let (mut is_currency, mut is_mark) = (false, is_short(text) && !column.has_names);
            for hint in hints(text) {
                let is_whole = letters(&hint.text) == letters(text);
                let names_currency = matches!(hint.meaning, Meaning::Currency(_));
                match (&hint.meaning, self.judge.code) {
                    _ if hint.is_sure && !(column.has_names && hint.may_be_name) => {
                        column.names_currency |= names_currency;
                        is_currency |= names_currency && hint.text == text.trim_matches('.');
                        let at = || format!("under {}", shown(&self.heading.names[place]));
                        self.judge.weigh(line, hint, at, IN_A_COLUMN);
                    }
                    (Meaning::Currency(codes), Some(code)) if codes.contains(&code) => {
                        // It is no odd cell among currencies, and makes no column one of currencies.
                        if is_whole {
                            continue 'cells;
                        }
                    }
                    // Of doubtful hints only a code in capitals counts among names.
                    _ if column.has_names
                        && !hint.is_sure
                        && hint.text.contains(|it: char| !it.is_ascii_uppercase()) => {}
                    _ => {
                        is_mark |= is_whole || is_short(&hint.text) || hint.is_sure;
                        if names_currency {
                            column.doubt.get_or_insert((line, hint.text));
                        }
                    }
                }
            }
            column.has_credits |= is_among(CREDITS, text);
            if text.eq_ignore_ascii_case("dr") {
                column.debit.get_or_insert(line);
            }
            if is_currency {
                column.currencies += 1;
            } else if !text.is_empty() {
                *if is_mark { &mut column.marks } else { &mut column.texts } += 1;
                column.odd.get_or_insert_with(|| (line, text.to_owned()));
            }
        }
    }

    /// The last column that has had a currency. A file that stops before it may have lost one.
    pub fn last_with_currencies(&self) -> Option<usize> {
        self.columns.iter().rfind(|it| it.1.currencies > 0).map(|it| *it.0)
    }

    pub fn finish(self) -> Faults {
        let Judge { mut faults, code, .. } = self.judge;
        let top = self.heading.lines.0;
        for (place, column) in self.columns {
            let Column { currencies, marks, texts, odd, has_credits, debit, .. } = column;
            let odd =
                odd.filter(|_| currencies > 0).or(column.doubt.filter(|_| column.names_currency));
            let name = &self.heading.names[place];
            let mut refuse = |line, text: &str, cause: &str| {
                faults.add(line, Fault::of(text, cause, IN_A_COLUMN))
            };
            match odd {
                _ if has_credits && let Some(line) = debit => {
                    refuse(line, "Dr", &format!("under {} may mark a debit", shown(name)));
                }
                Some((line, text)) => {
                    refuse(
                        line,
                        &text,
                        &format!("under {} is among currencies, and may be another", shown(name)),
                    );
                }
                _ if code.is_none() && (1..self.rows).contains(&currencies) => {
                    refuse(
                        top,
                        name,
                        "gives only some lines a currency, and the network has named none",
                    );
                }
                _ if marks > texts => {
                    refuse(
                        top,
                        name,
                        "is a column of short marks, which may be currencies, or debits and credits",
                    );
                }
                _ => {}
            }
        }
        faults
    }
}

impl Judge<'_> {
    /// Judges text that speaks of every row. There a word such as `deductions` marks no line.
    fn of_all_rows(&mut self, line: u64, text: &str, at: &str, way_on: &'static str) {
        for hint in hints(text).into_iter().filter(|it| !matches!(it.meaning, Meaning::Debit)) {
            self.weigh(line, hint, || at.to_owned(), way_on);
        }
    }

    fn weigh(&mut self, line: u64, hint: Hint, at: impl Fn() -> String, way_on: &'static str) {
        let (cause, way_on) = match (hint.meaning, self.code) {
            (Meaning::Debit, _) => ("may mark a debit".to_owned(), way_on),
            (Meaning::Undecoded, _) => (
                "is not text in UTF-8 or UTF-16, and may be a currency's sign".to_owned(),
                UNDECODED,
            ),
            (Meaning::Currency(codes), Some(code)) if codes.contains(&code) => return,
            (Meaning::Currency(_), Some(code)) => {
                (format!("is not the network's currency, {code}"), way_on)
            }
            (Meaning::Currency(codes), None) => {
                let (first, fitting) =
                    self.first.get_or_insert_with(|| (hint.text.clone(), codes.clone()));
                if *first == hint.text || fitting.iter().any(|it| codes.contains(it)) {
                    return fitting.retain(|it| codes.contains(it));
                }
                (format!("differs from the {} before it", shown(first)), way_on)
            }
        };
        self.faults.add(line, Fault::of(&hint.text, &format!("{} {cause}", at()), way_on));
    }
}

/// Whether a text has one to three letters, and nothing else but points.
fn is_short(text: &str) -> bool {
    let mut letters = text.chars().filter(|&it| it != '.');
    (1..=3).contains(&letters.clone().count()) && letters.all(char::is_alphabetic)
}

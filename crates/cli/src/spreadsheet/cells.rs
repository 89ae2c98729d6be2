//! Splitting text into lines, and a line into cells.
//!
//! The `csv` crate takes a quote that is never closed for the start of one long cell, and does not
//! say which cells had quotes, which is what tells `"1,250"` and `1,"250"` from `1,250`.

use std::{borrow::Cow, iter};

/// As many as a spreadsheet has.
pub const MAX_COLUMNS: usize = 16_384;

/// The most line breaks that the quoted cells of one row may have.
pub const MAX_BREAKS: usize = 20;

/// A line, without its end.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    /// As an editor counts, from 1.
    pub number: u64,
    pub text: &'a str,
    /// Only the last can lack a line end.
    pub is_ended: bool,
}

/// Lines end in a line feed, a carriage return, or both.
pub fn lines(mut rest: &str) -> impl Iterator<Item = Line<'_>> + Clone {
    let mut number = 0;
    iter::from_fn(move || {
        let (text, end) = rest.split_at(rest.find(['\r', '\n']).unwrap_or(rest.len()));
        let line = (!rest.is_empty()).then_some(text)?;
        rest = end.strip_prefix("\r\n").or(end.get(1..)).unwrap_or_default();
        number += 1;
        Some(Line { number, text: line, is_ended: !end.is_empty() })
    })
}

/// One cell.
pub struct Cell<'a> {
    /// What it says, without quotes or the blanks around it.
    pub text: Cow<'a, str>,
    /// All that stands between its separators.
    pub raw: &'a str,
    pub is_quoted: bool,
}

/// Why text is not a row of cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Broken {
    /// It ends inside quotes.
    Open,
    /// Something follows a closing quote.
    Quote,
    TooWide,
}

/// The cells of a row. A quote inside a cell that began without one is an ordinary character.
pub fn split(mut rest: &str, separator: char) -> Result<Vec<Cell<'_>>, Broken> {
    let mut cells = Vec::new();
    while cells.len() < MAX_COLUMNS {
        let cell = match quoted(rest, separator) {
            Some(Ok(cell)) => cell,
            Some(Err(broken)) if rest.starts_with('"') => return Err(broken),
            _ => {
                let raw = rest.split_once(separator).map_or(rest, |(raw, _)| raw);
                Cell { text: raw.trim().into(), raw, is_quoted: false }
            }
        };
        let next = rest[cell.raw.len()..].strip_prefix(separator);
        cells.push(cell);
        let Some(next) = next else { return Ok(cells) };
        rest = next;
    }
    Err(Broken::TooWide)
}

/// The first cell of `row`, if it begins with a quote.
fn quoted(row: &str, separator: char) -> Option<Result<Cell<'_>, Broken>> {
    let is_blank = |letter| letter != separator && matches!(letter, ' ' | '\t');
    let inside = row.trim_start_matches(is_blank).strip_prefix('"')?;
    let mut after = inside;
    loop {
        let Some((_, rest)) = after.split_once('"') else { return Some(Err(Broken::Open)) };
        after = rest.strip_prefix('"').unwrap_or(rest);
        if after.len() == rest.len() {
            break;
        }
    }
    let text = inside[..inside.len() - after.len() - 1].trim();
    let text = if text.contains('"') { text.replace("\"\"", "\"").into() } else { text.into() };
    let after = after.trim_start_matches(is_blank);
    let cell = Cell { text, raw: &row[..row.len() - after.len()], is_quoted: true };
    Some((after.is_empty() || after.starts_with(separator)).then_some(cell).ok_or(Broken::Quote))
}

/// The text of a row whose line ends inside quotes, and its last line. There is none unless those
/// quotes are well closed within [`MAX_BREAKS`] lines, and have nothing in them that `is_key`: two
/// stray quotes would hide the rows between them.
pub fn join<'a>(
    first: Line<'a>,
    later: impl Iterator<Item = Line<'a>>,
    separator: char,
    is_key: fn(&str) -> bool,
) -> Option<(String, Line<'a>)> {
    let hides_row = |Cell { raw, .. }: &Cell| {
        let mut pieces = raw.split([separator, '\n', '"']);
        raw.contains('\n') && raw.contains(separator) && pieces.any(|it| is_key(it.trim()))
    };
    let mut text = first.text.to_owned();
    for line in later.take(MAX_BREAKS) {
        text.extend(["\n", line.text]);
        match split(&text, separator).map(|cells| cells.iter().any(hides_row)) {
            Ok(false) => return Some((text, line)),
            Err(Broken::Open) => {}
            _ => break,
        }
    }
    None
}

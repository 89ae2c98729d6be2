//! Text laid out for people.

use std::{borrow::Cow, env, path::Path};

use console::{Alignment, measure_text_width, pad_str};
use indicatif::HumanCount;
use jiff::Timestamp;
use tallyport_protocol::Exponent;

/// An answer's `data` as CSV. A column that its rows lack is the answer's own field. No cell may have users' text.
pub fn csv(heading: &str, answer: &serde_json::Value) -> String {
    let line = |row: &serde_json::Value| {
        let cell = |name| row.get(name).unwrap_or(&answer[name]).to_string().replace('"', "");
        Vec::from_iter(heading.split(',').map(cell)).join(",")
    };
    let lines = answer["data"].as_array().into_iter().flatten().map(line);
    Vec::from_iter([heading.to_owned()].into_iter().chain(lines)).join("\n")
}

/// Indented rows in columns. `alignments` has an `l` or an `r` for each column.
pub fn table<const COLUMNS: usize>(alignments: &str, rows: &[[String; COLUMNS]]) -> String {
    let width = |column: usize| rows.iter().map(|row| measure_text_width(&row[column])).max();
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| width(column).unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).zip(alignments.chars()).map(|((cell, width), side)| {
            let side = if side == 'r' { Alignment::Right } else { Alignment::Left };
            pad_str(cell, width, side, None)
        });
        format!("  {}", Vec::from_iter(cells).join("  ")).trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}

/// `1 shard`, `40,000 accounts`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number as u64), if number == 1 { "" } else { "s" })
}

/// Says how many decimals a network's amounts have, and whether ISO 4217 gives its currency another number.
pub fn decimals(currency: Option<&str>, exponent: Exponent) -> String {
    let listed = currency.and_then(|code| Some((code, Exponent::of_currency(code)?)));
    let other = listed.filter(|it| it.1 != exponent);
    let other = other.map(|(code, listed)| format!(", although ISO 4217 gives {code} {listed}"));
    format!(
        "Its amounts always have {}{}: 1250 minor units are {}.",
        count(exponent.decimals(), "decimal"),
        other.unwrap_or_default(),
        exponent.show(1250)
    )
}

/// `2027-05-31T09:00:00Z`.
pub fn date(unix_ms: u64) -> String {
    let moment = Timestamp::from_second((unix_ms / 1_000) as i64);
    moment.map_or_else(|_| format!("{unix_ms} ms"), |it| it.to_string())
}

/// This program as its user would type it, so that a suggested command can be pasted.
pub fn program() -> String {
    env::args_os().next().map_or_else(|| "tallyport".to_owned(), |path| quoted(path.as_ref()))
}

/// A path as one word of a shell command.
pub fn quoted(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).map_or_else(|_| text.to_string(), Cow::into_owned)
}

//! CSV files, in which users' text is text that no spreadsheet runs.
//!
//! Any cooperative can write a reference, and must not run a formula in another's spreadsheet. Quoting the cell
//! does not stop that, and nor does guarding its start: a spreadsheet that assumes another separator begins a
//! cell in the middle of the text. So a sign that begins formulas has `'` put before it wherever it does not follow
//! a letter or a digit. A dash between two words is spared, since a cell that began with it would have nothing else.
//!
//! The text's own `'` is doubled before a sign or another `'`. So putting `X` for each `'X`, where `X` is one of
//! those, gives the text back.

use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use serde::Serialize;

use super::problem::{Answer, Kind};

pub const MEDIA_TYPE: &str = "text/csv; charset=utf-8";

const SIGNS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

const GUARD: char = '\'';

/// A line for each row. Any users' text in them must have been through [`as_text`].
pub fn lines(rows: impl IntoIterator<Item = impl Serialize>) -> Answer<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    for row in rows {
        writer.serialize(row).map_err(|error| Kind::Unavailable.because(error))?;
    }
    writer.into_inner().map_err(|error| Kind::Unavailable.because(error))
}

/// A whole file of such lines. It is written where that holds up no transfer.
pub async fn file(
    heading: &'static str,
    rows: impl Iterator<Item = impl Serialize> + Send + 'static,
) -> Answer<Response> {
    let write = move || lines(rows).map(|lines| [heading.as_bytes(), b"\n", &lines].concat());
    let file = tokio::task::spawn_blocking(write).await;
    let file = file.map_err(|error| Kind::Unavailable.because(error))??;
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], file).into_response())
}

pub fn as_text(text: &str) -> String {
    let mut guarded = String::with_capacity(text.len());
    for (index, character) in text.char_indices() {
        let (before, rest) = text.split_at(index);
        let needs_guard = if character == GUARD {
            rest[1..].starts_with(|next| next == GUARD || SIGNS.contains(&next))
        } else {
            SIGNS.contains(&character) && !ends_in_word(before) && !is_dash(before, rest)
        };
        guarded.extend(needs_guard.then_some(GUARD));
        guarded.push(character);
    }
    guarded
}

fn ends_in_word(text: &str) -> bool {
    text.ends_with(char::is_alphanumeric)
}

fn is_dash(before: &str, rest: &str) -> bool {
    before.strip_suffix(' ').is_some_and(ends_in_word) && rest.starts_with("- ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn undo(guarded: &str) -> String {
        let (mut characters, mut text) = (guarded.chars().peekable(), String::new());
        while let Some(character) = characters.next() {
            let is_guarded = |it: &char| character == GUARD && (*it == GUARD || SIGNS.contains(it));
            text.push(characters.next_if(is_guarded).unwrap_or(character));
        }
        text
    }

    #[test]
    fn every_short_text_comes_back_and_has_no_formula_after_any_separator() {
        let alphabet = ['a', ' ', ';', '\0', '\'', '=', '-', '＋'];
        let mut texts = vec![String::new()];
        for _ in 0..6 {
            texts =
                texts.iter().flat_map(|it| alphabet.map(|next| format!("{it}{next}"))).collect();
            for text in &texts {
                let guarded = as_text(text);
                assert_eq!(&undo(&guarded), text);
                for separator in [' ', ';', ','] {
                    let is_formula = |cell: &str| cell != "-" && cell.trim().starts_with(SIGNS);
                    assert!(
                        !guarded.replace('\0', "").split(separator).any(is_formula),
                        "{text:?}"
                    );
                }
            }
        }
    }
}

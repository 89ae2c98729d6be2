//! Users' text in a CSV file, as text that no spreadsheet runs.
//!
//! Any cooperative can write a reference, and must not run a formula in another's spreadsheet. Quoting the cell
//! does not stop that, and nor does guarding its start: a spreadsheet that assumes another separator begins a
//! cell in the middle of the text. So a sign that begins formulas has `'` put before it wherever it does not follow
//! a letter or a digit. A dash between two words is spared, since a cell that began with it would have nothing else.
//!
//! The text's own `'` is doubled before a sign or another `'`. So putting `X` for each `'X`, where `X` is one of
//! those, gives the text back.

const SIGNS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

const GUARD: char = '\'';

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

//! Reading the CSV files that people write: opening balances, payrolls and lists of machines.
//!
//! A lenient reader takes a quote that is never closed for the start of one long cell, and so drops
//! every later line in silence. Here a record is one line, and a quoted cell ends on that line.

use csv::{Reader, ReaderBuilder, Trim};

/// A cell that begins with a quote and does not end with one.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: a cell that begins with a quote must end with one, on the same line")]
pub struct BadQuote {
    /// As an editor counts, from 1.
    pub line: u64,
}

/// A reader of `text` that trims every cell, and has one record for each line that is not empty.
pub fn read_csv(text: &[u8]) -> Result<Reader<&[u8]>, BadQuote> {
    let mut place = Place::Start;
    let mut line = 1;
    let body = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    for (index, &byte) in body.iter().chain(b"\n").enumerate() {
        place = place.after(byte).ok_or(BadQuote { line })?;
        line += u64::from(byte == b'\n' || (byte == b'\r' && body.get(index + 1) != Some(&b'\n')));
    }
    Ok(ReaderBuilder::new().trim(Trim::All).from_reader(text))
}

/// Where in a cell the reader is.
#[derive(Clone, Copy)]
enum Place {
    Start,
    /// In a cell that began without a quote, where a quote is an ordinary character.
    Plain,
    Quoted,
    /// After a quote, which closes the cell unless a second follows.
    Closing,
    /// In the blanks after the closing quote.
    Closed,
}

impl Place {
    fn after(self, byte: u8) -> Option<Self> {
        match (self, byte) {
            (Self::Quoted, b'\n' | b'\r') => None,
            (Self::Quoted, b'"') => Some(Self::Closing),
            (Self::Quoted, _) | (Self::Start | Self::Closing, b'"') => Some(Self::Quoted),
            (_, b',' | b'\n' | b'\r') => Some(Self::Start),
            (Self::Start | Self::Plain, _) => Some(Self::Plain),
            (Self::Closing | Self::Closed, b' ' | b'\t') => Some(Self::Closed),
            (Self::Closing | Self::Closed, _) => None,
        }
    }
}

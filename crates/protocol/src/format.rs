//! Which format stored data is in.
//!
//! | What | Names its format by |
//! |---|---|
//! | A replica's `data/`, a gateway's `data/`, `client/`, a payroll's record, a store's `backup/` | An empty file, [`MARK`] |
//! | A segment, a receipt, a file from `archive rebuild` | Its first line, such as `tallyport segment 1` |
//! | A manifest, a plan, a part | Its `version` |
//!
//! Whatever names none is of format 1. A mark is a name and not contents, so no damage to a file can change it.
//! Whoever converts a folder adds the later mark first. Nothing of a later format is read, repaired or replaced.
//!
//! A network begins in the format that [its genesis states](crate::Manifest::first_format), and an
//! [amendment](crate::Change::Format) switches each later one on. So a block's format is that of
//! [its epoch](crate::Directory::format), whatever else the program knows.
//!
//! Formats 3 and 4 are each a superset of the one before, in the same state machine. Each rule that differs asks
//! [`Directory::has_format_3`](crate::Directory::has_format_3) or [`Directory::has_format_4`](crate::Directory::has_format_4).

use crate::Versions;

/// The earliest format in which this program runs a shard. The upgrade from format 1 ends in it.
pub const FIRST: u32 = 2;

/// The format in which a new network begins. A test holds each format to its bytes.
pub const NEWEST: u32 = 4;

/// The name of the empty file which says that a folder is of format [`FIRST`] or later.
pub const MARK: &str = "format-2";

/// The last format that a header can name.
pub const MAX_FORMAT: u32 = 127;

/// The name of any format's mark.
pub fn mark(format: u32) -> String {
    format!("format-{format}")
}

/// The latest format that this program knows. That is [`NEWEST`], unless a test has taught it the [trial](crate::trial) one.
pub fn newest() -> u32 {
    Versions::of_formats().newest.into()
}

/// Something was written by a later version of this program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is of format {0}, and this program reads only up to format {newest}: use a later tallyport",
    newest = newest()
)]
pub struct LaterFormat(pub u32);

/// Refuses a format that is later than this program's.
pub fn check(format: u32) -> Result<(), LaterFormat> {
    if format > newest() { Err(LaterFormat(format)) } else { Ok(()) }
}

/// Refuses a file's name if it is the mark of a later format.
pub fn check_name(name: &str) -> Result<(), LaterFormat> {
    name.strip_prefix("format-").and_then(|number| number.parse().ok()).map_or(Ok(()), check)
}

/// Refuses bytes that begin with the line `tallyport KIND N`, if `N` is a later format.
pub fn check_first_line(kind: &str, bytes: &[u8]) -> Result<(), LaterFormat> {
    let named = || {
        let rest = bytes.strip_prefix(format!("tallyport {kind} ").as_bytes())?;
        let end = rest.iter().take(8).position(|&byte| byte == b'\n')?;
        str::from_utf8(&rest[..end]).ok()?.parse().ok()
    };
    named().map_or(Ok(()), check)
}

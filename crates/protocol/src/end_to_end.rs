//! The payer's own id for a payment.
//!
//! It has up to 35 characters, as in ISO 20022. From format 3 it may also be a UUID with its hyphens, which has 36.
//! Without them that fits a message of ISO 20022, so every id has a spelling there.

use std::borrow::Cow;

use uuid::Uuid;

/// The longest id that is no UUID.
pub const MAX_CHARS: usize = 35;

/// Whether a transfer may have this id, in some format.
pub fn fits(id: &str) -> bool {
    !is_long(id) || (id.len() == uuid::fmt::Hyphenated::LENGTH && Uuid::try_parse(id).is_ok())
}

/// Whether it needs format 3, if it [`fits`].
pub fn is_long(id: &str) -> bool {
    id.len() > MAX_CHARS && id.chars().count() > MAX_CHARS
}

/// An id that [`fits`], in at most 35 characters.
pub fn short(id: &str) -> Cow<'_, str> {
    if is_long(id) { id.replace('-', "").into() } else { id.into() }
}

/// What a search compares. All spellings of a UUID, with or without hyphens and in either case, are one id.
pub fn plain(id: &str) -> Cow<'_, str> {
    match Uuid::try_parse(id) {
        Ok(uuid) if fits(id) => uuid.simple().to_string().into(),
        _ => id.into(),
    }
}

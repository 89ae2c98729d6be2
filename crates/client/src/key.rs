//! Idempotency keys: a caller's name for a request, from which the whole request follows.
//!
//! The ledger gives an id one outcome for ever. A dated key decides its request's id and expiry, so every
//! gateway and every command builds the same request from the same key and body, and none has to
//! remember anything. An id says when it was made, so such a key must too. Any other is [undated](crate::undated).
//!
//! | Key | Id |
//! |---|---|
//! | A UUIDv7, with its hyphens | That UUID |
//! | `TIME/NAME`, where `TIME` is RFC 3339, or 13 digits of Unix milliseconds | A UUIDv7 of that time, whose other bits are a hash of the time and the name |
//!
//! A key may be in double quotes, as a string of RFC 8941, which is how the IETF's draft of the
//! `Idempotency-Key` header writes it. The quotes are no part of it.
//!
//! A request expires [`IdempotencyKey::LIFETIME_MS`] after its key's time. Changing any of this would
//! let a key that has paid pay again.

use std::{fmt, str::FromStr};

use jiff::Timestamp;
use tallyport_protocol::{Action, CooperativeId, Digest, Domain, Request, RequestId};
use uuid::{Builder, Uuid, Variant, fmt::Hyphenated};

use crate::UndatedKey;

const NAME: Domain = Domain::new("tallyport idempotency key");

const MAX_BYTES: usize = 255;

/// Unix milliseconds have this many digits until the year 2286. Seconds have fewer, and are refused.
const MILLISECOND_DIGITS: usize = 13;

/// Any key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Key {
    /// It names one request, for ever.
    Dated(IdempotencyKey),
    /// It names a transfer, of which there may be several attempts.
    Undated(UndatedKey),
}

/// A key that says when it was made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdempotencyKey {
    text: String,
    id: RequestId,
}

/// Why a text is not a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// It could not be sent in a header.
    #[error("an idempotency key is 1 to {MAX_BYTES} visible ASCII characters")]
    Unprintable,
    /// The key within may have been used.
    #[error(
        "an idempotency key that begins with a quote must end with one, and have a backslash before \
         each quote or backslash within it, and nowhere else"
    )]
    Misquoted,
    /// Whoever wrote it means a dated key, and expects that to be remembered for ever.
    #[error(
        "this idempotency key begins like TIME/NAME, but TIME must be RFC 3339 with a zone, or 13 \
         digits of Unix milliseconds, and NAME must not be empty. If it is your own id, put a \
         letter before it"
    )]
    MalformedTime,
    /// Only a dated key will do.
    #[error(
        "this request's idempotency key must say when it was made: use a new UUIDv7, with its hyphens, or put \
         the payment's time of creation before your own name for it, as in \
         2027-05-31T09:00:00Z/invoice-42"
    )]
    Undated,
}

impl IdempotencyKey {
    /// For how long after its time a key can start a request.
    pub const LIFETIME_MS: u64 = 60_000;

    /// The id of its request. That id is itself a key for the same request.
    pub fn id(&self) -> RequestId {
        self.id
    }

    /// Whether an id is that of `TIME/name`, for a time that is one of these nanoseconds after the id's millisecond.
    pub fn is_named(id: RequestId, name: &str, nanoseconds: impl Iterator<Item = usize>) -> bool {
        let time_ns = u128::from(id.time_ms()) * 1_000_000;
        let hashes = NAME.hash_each(nanoseconds.map(|more| (time_ns + more as u128, name)));
        hashes.iter().any(|hash| dated(id.time_ms(), hash).into_bytes() == id.0)
    }

    /// The one request that this key makes of `action`.
    pub fn request(&self, submitter: CooperativeId, action: Action) -> Request {
        Request::new(submitter, self.id, Self::LIFETIME_MS, action)
    }
}

impl From<RequestId> for IdempotencyKey {
    fn from(id: RequestId) -> Self {
        Self { text: id.to_string(), id }
    }
}

impl FromStr for IdempotencyKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        match text.parse() {
            Ok(Key::Dated(key)) => Ok(key),
            Ok(Key::Undated(_)) | Err(KeyError::MalformedTime) => Err(KeyError::Undated),
            Err(error) => Err(error),
        }
    }
}

impl FromStr for Key {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let text = unquoted(text).ok_or(KeyError::Misquoted)?;
        let is_visible = text.bytes().all(|byte| byte.is_ascii_graphic());
        if !is_visible || !(1..=MAX_BYTES).contains(&text.len()) {
            return Err(KeyError::Unprintable);
        }
        match uuid_v7(&text).or_else(|| dated_name(&text)) {
            Some(uuid) => {
                Ok(Self::Dated(IdempotencyKey { text, id: RequestId(uuid.into_bytes()) }))
            }
            None if begins_like_a_time(&text) => Err(KeyError::MalformedTime),
            None => Ok(Self::Undated(UndatedKey(text))),
        }
    }
}

impl fmt::Display for IdempotencyKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

/// A key that begins with a quote is always taken to be quoted.
fn unquoted(text: &str) -> Option<String> {
    let Some(rest) = text.strip_prefix('"') else { return Some(text.to_owned()) };
    let (mut characters, mut key) = (rest.chars(), String::new());
    loop {
        match characters.next()? {
            '"' => return characters.next().is_none().then_some(key),
            '\\' => key.push(characters.next().filter(|it| ['"', '\\'].contains(it))?),
            character => key.push(character),
        }
    }
}

/// Hexadecimal without hyphens is more likely a hash, whose first bits are no time.
fn uuid_v7(text: &str) -> Option<Uuid> {
    let uuid = text.parse::<Hyphenated>().ok()?.into_uuid();
    (uuid.get_version_num() == 7 && uuid.get_variant() == Variant::RFC4122).then_some(uuid)
}

/// All spellings of one instant give one id.
fn dated_name(text: &str) -> Option<Uuid> {
    let (time, name) = text.split_once('/').filter(|(_, name)| !name.is_empty())?;
    let time = match time.parse() {
        Ok(unix_ms) if time.len() == MILLISECOND_DIGITS => Timestamp::from_millisecond(unix_ms),
        _ => time.parse(),
    };
    let time_ns = u128::try_from(time.ok()?.as_nanosecond()).ok()?;
    Some(dated((time_ns / 1_000_000) as u64, &NAME.hash(&(time_ns, name))))
}

/// Whether what comes before the first slash is a Unix time in any unit, or begins with a date of ISO 8601.
fn begins_like_a_time(text: &str) -> bool {
    let Some((time, _)) = text.split_once('/') else { return false };
    let time = time.strip_prefix(['+', '-']).unwrap_or(time).as_bytes();
    let digits = time.iter().take_while(|it| it.is_ascii_digit()).count();
    matches!(
        (digits, &time[digits..]),
        (10.., [] | [b'.', ..])
            | (8.., [b'T' | b't', ..])
            | (4 | 6, [b'-', b'0'..=b'9', b'0'..=b'9', b'-', b'0'..=b'9', b'0'..=b'9', ..])
    )
}

fn dated(time_ms: u64, hash: &Digest) -> Uuid {
    let bits = hash.0.first_chunk().expect("a hash is longer");
    Builder::from_unix_timestamp_millis(time_ms, bits).into_uuid()
}

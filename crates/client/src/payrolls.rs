//! The ids under which the ledger keeps notes of a payroll. The command writes those, and no lookup denies a key that has one.

use std::{ffi::OsStr, ops::RangeInclusive, os::unix::ffi::OsStrExt};

use futures::future::try_join_all;
use tallyport_protocol::{Domain, RequestId, RequestKey};

use crate::{Client, Error};

const NAME: Domain = Domain::new("tallyport payroll name");

const NAME_MASK: u64 = (1 << 46) - 1;

/// What makes an id a UUID.
const VARIANT: u128 = 0b10 << 62;

/// A payroll's runs are looked for from this long before its key's time, which allows for clocks.
pub const KEY_MARGIN_MS: u64 = 600_000;

/// A longer period has home remember each note for longer. A shorter one takes more lookups.
pub const PERIOD_MS: u64 = 30 * 86_400_000;

/// The period in which 2026 began. No program made a note before.
const FIRST_PERIOD: u64 = 681;

/// Those in which a note may have been made since a time. Another machine's clock may be in the next.
pub fn periods(since_ms: u64, now_ms: u64) -> RangeInclusive<u64> {
    let present = now_ms / PERIOD_MS;
    FIRST_PERIOD.min(present).max(since_ms / PERIOD_MS)..=present + 1
}

/// A payroll's name, as its ids have it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Name(u64);

impl Name {
    /// That of a `--name`, or of a `--key` as its id is written.
    pub fn of(name: &OsStr) -> Self {
        let hash = NAME.hash(name.as_bytes());
        Self(u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer")) & NAME_MASK)
    }

    /// The id of one of its notes. It is a UUIDv7, and so of no era.
    pub fn note(self, time_ms: u64, number: u16) -> RequestId {
        let [time_ms, name, number] = [time_ms, self.0, number.into()].map(u128::from);
        RequestId(((time_ms << 80) | (7 << 76) | VARIANT | (name << 16) | number).to_be_bytes())
    }

    /// The name and the number that such an id has.
    pub fn in_id(id: RequestId) -> (Self, u16) {
        let bits = u128::from_be_bytes(id.0);
        (Self((bits >> 16) as u64 & NAME_MASK), bits as u16)
    }

    /// The id of a note that is made in one of the [`periods`].
    pub fn in_period(self, period: u64, number: u16) -> RequestId {
        self.note((period + 1) * PERIOD_MS, number)
    }

    /// The same for a note of the cooperatives that pay.
    pub fn on_roll(self, period: u64, count: u16) -> RequestId {
        self.in_period(period, u16::MAX - count)
    }
}

impl Client {
    /// Whether a payroll has been run under an id that home [never decided](Error::NeverDecided).
    pub async fn is_payrolls_key(&self, key: RequestKey) -> Result<bool, Error> {
        let name = Name::of(key.id.to_string().as_ref());
        let since_ms = key.id.time_ms().saturating_sub(KEY_MARGIN_MS);
        let has_note = |period| async move {
            match self.find(RequestKey { id: name.on_roll(period, 0), ..key }).await {
                Err(Error::NeverDecided(_) | Error::Unknown { too_old: true, .. }) => Ok(false),
                found => found.map(|it| it.is_some()),
            }
        };
        let periods = periods(since_ms, self.shared.clock.unix_ms());
        Ok(try_join_all(periods.map(has_note)).await?.contains(&true))
    }
}

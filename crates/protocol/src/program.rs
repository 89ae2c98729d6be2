//! What a running program is, and which formats and wires it knows.

use std::{fmt, sync::OnceLock};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::Serialize;

use crate::{OLDEST_WIRE_VERSION, WIRE_VERSION, format, trial};

static VERSION: OnceLock<String> = OnceLock::new();

/// A program's account of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Program {
    /// Its release and commit.
    pub version: String,
    /// The formats in which it can run a shard.
    pub formats: Versions,
    /// The wires that it speaks.
    pub wires: Versions,
}

impl Program {
    const MAX_VERSION_BYTES: usize = 64;

    /// This one.
    pub fn own() -> Self {
        let version = VERSION.get().map_or(env!("CARGO_PKG_VERSION"), String::as_str).to_owned();
        Self { version, formats: Versions::of_formats(), wires: Versions::of_wires() }
    }

    /// Names this one's version, once. Only a binary knows its commit.
    pub fn set_version(version: String) {
        _ = VERSION.set(version);
    }

    /// Whether its version is short, and safe to print.
    pub fn is_plain(&self) -> bool {
        let is_plain = |it: u8| it.is_ascii_alphanumeric() || b".+-".contains(&it);
        self.version.len() <= Self::MAX_VERSION_BYTES && self.version.bytes().all(is_plain)
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (format {}, wire {})", self.version, self.formats, self.wires)
    }
}

/// Consecutive formats, or consecutive wires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Versions {
    /// The first.
    pub oldest: u8,
    /// The last.
    pub newest: u8,
}

impl Versions {
    /// The formats in which this program can run a shard.
    pub fn of_formats() -> Self {
        Self::between(format::FIRST as u8, format::NEWEST as u8)
    }

    /// The wires that this program speaks.
    pub fn of_wires() -> Self {
        Self::between(OLDEST_WIRE_VERSION, if trial::poses_as_old() { 8 } else { WIRE_VERSION })
    }

    /// Those of them in which replicas serve a client, while this format is in force. A client of wire 8 would misread
    /// format 3's proofs, and a payroll or an ISO 20022 message of its own would take no once-key.
    pub fn of_clients_in(format: u32) -> Self {
        Self { oldest: if format >= 3 { 9 } else { OLDEST_WIRE_VERSION }, ..Self::of_wires() }
    }

    fn between(oldest: u8, newest: u8) -> Self {
        Self { oldest, newest: newest + u8::from(trial::is_known()) }
    }

    /// Whether this is one of them.
    pub fn has(self, version: u32) -> bool {
        (self.oldest.into()..=self.newest.into()).contains(&version)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "{oldest}") } else { write!(f, "{oldest} to {newest}") }
    }
}

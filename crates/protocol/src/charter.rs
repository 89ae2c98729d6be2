//! Who may amend a network, and what they have allowed each cooperative.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Digest, Domain, Manifest, PublicKey};

const CHARTER: Domain = Domain::new("tallyport charter");

/// The manifest's `[charter]`. Its digest is the manifest's `plan`, and so is part of the network id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The digest of the deployment's plan, if several parties made the keys.
    pub plan: Option<Digest>,
    /// Who signs amendments.
    pub council: Council,
    /// The key of the settlement agent, which consents to issuing and redeeming money.
    pub agent: Option<PublicKey>,
    /// The currency's ISO 4217 code.
    pub currency: Option<String>,
    /// One for each cooperative, in order from 0.
    pub cooperatives: Vec<Founder>,
}

/// A cooperative's entry in the charter.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    /// The key that it keeps offline, to replace its signing key.
    pub recovery: PublicKey,
    /// What it may have.
    pub limits: Limits,
}

/// The keys that sign amendments.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Council {
    /// Each member's, in order from 0.
    pub keys: Vec<PublicKey>,
    /// How many must sign.
    pub threshold: u16,
}

impl Council {
    /// The most members.
    pub const MAX_MEMBERS: usize = 64;

    /// A council with the least threshold that is allowed. That is over two thirds, so that any two
    /// sets of signers share a correct member while fewer than a third lie.
    pub fn new(keys: Vec<PublicKey>) -> Self {
        Self { threshold: Self::least_threshold(keys.len()), keys }
    }

    /// That threshold, for so many members.
    pub fn least_threshold(members: usize) -> u16 {
        (2 * members / 3 + 1).try_into().unwrap_or(u16::MAX)
    }
}

/// What one cooperative may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// Accounts, closed ones included.
    pub accounts: u64,
    /// Returns and reservations that its shard remembers, together.
    pub records: u64,
    /// Money issued to its accounts, less what has been redeemed.
    pub issued: Amount,
}

impl Limits {
    /// The most accounts and records of one shard. At 64 bytes each they fit a snapshot.
    pub const SHARD_ROOM: u64 = (7 << 29) / 64;

    /// How much of [`Self::SHARD_ROOM`] they take.
    pub fn room(self) -> u64 {
        self.accounts.saturating_add(self.records)
    }

    /// The higher of each.
    pub(crate) fn max(self, other: Self) -> Self {
        Self {
            accounts: self.accounts.max(other.accounts),
            records: self.records.max(other.records),
            issued: self.issued.max(other.issued),
        }
    }
}

impl Charter {
    /// Whether this has the form of an ISO 4217 code.
    pub fn is_currency(code: &str) -> bool {
        code.len() == 3 && code.bytes().all(|it| it.is_ascii_uppercase())
    }

    /// What the manifest's `plan` holds.
    pub fn digest(&self) -> Digest {
        CHARTER.hash(self)
    }
}

impl Manifest {
    /// The same members under this charter, which makes it another network.
    #[must_use]
    pub fn with_charter(self, charter: Charter) -> Self {
        Self { plan: Some(charter.digest()), charter: Some(charter.into()), ..self }
    }

    /// The digest of the plan that the parties made their keys for, if several did.
    pub fn deployment_plan(&self) -> Option<Digest> {
        self.charter.as_ref().map_or(self.plan, |charter| charter.plan)
    }
}

//! A cooperative replaces its own signing key, by its recovery key and without the council.
//!
//! A [`Rekey`] proves itself and has no deadline, so it can be signed offline and carried by anyone. A
//! [`Network`] has those that its holder has heard of. A ledger's has exactly those that its blocks have had.

use std::ops::RangeInclusive;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::{CooperativeId, Digest, Directory, Domain, Network, PublicKey, SecretKey, Signature};

const REKEY: Domain = Domain::new("tallyport rekey");

/// The signing key and the recovery key that a directory lists for a cooperative.
type Listed = [PublicKey; 2];

type Place = (CooperativeId, Listed, u32);

/// A cooperative's new signing key.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rekey {
    /// Whose it is.
    pub cooperative: CooperativeId,
    /// It counts only while the directory lists this signing key and this recovery key. So the council can overrule it for good.
    pub listed: Listed,
    /// The highest counts, and the listed key has 0.
    pub number: u32,
    /// The new key.
    pub key: PublicKey,
    /// The recovery key's.
    pub signature: Signature,
}

/// Why a [`Rekey`] is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum RekeyError {
    #[error("it is not by the recovery key that the network lists for that cooperative")]
    Unlisted,
    #[error("its signature is false")]
    FalseSignature,
    #[error("the new key is an old one of that cooperative, or one that anyone can sign with")]
    UnfitKey,
    #[error("the cooperative has a later key")]
    Superseded,
    #[error(
        "a recovery key can replace at most {} keys, and then the council must replace it",
        Rekey::MAX_PER_RECOVERY_KEY
    )]
    TooMany,
}

impl Rekey {
    /// Every program keeps each rekey, so only the council can allow more than this.
    pub const MAX_PER_RECOVERY_KEY: usize = 16;

    /// Signs one. Its number is the date in seconds if that is high enough, so the signer need not know of earlier ones.
    pub fn sign(
        network: &Network,
        cooperative: CooperativeId,
        key: PublicKey,
        date_ms: u64,
        recovery: &SecretKey,
    ) -> Result<Self, RekeyError> {
        let listed = listed(network, cooperative).filter(|it| it[1] == recovery.public());
        let (listed, (present, _)) =
            listed.zip(network.signing_key(cooperative)).ok_or(RekeyError::Unlisted)?;
        let number = u32::try_from(date_ms / 1_000).unwrap_or(0).max(present.saturating_add(1));
        let unsigned = Self { cooperative, listed, number, key, signature: Signature([0; 64]) };
        let rekey = Self { signature: recovery.sign(&unsigned.digest(network)), ..unsigned };
        rekey.check(network).map(|()| rekey)
    }

    /// Checks that it would be its cooperative's present key in this network.
    pub fn check(&self, network: &Network) -> Result<(), RekeyError> {
        self.check_turn(network)?;
        self.check_signature(network)
    }

    /// The part of [that](Self::check) which can change.
    pub fn check_turn(&self, network: &Network) -> Result<(), RekeyError> {
        let earlier = || network.rekeys().of(self.cooperative, self.listed);
        if listed(network, self.cooperative) != Some(self.listed) {
            Err(RekeyError::Unlisted)
        } else if self.number <= earlier().next_back().map_or(0, |it| it.number) {
            Err(RekeyError::Superseded)
        } else {
            self.check_room(network)
        }
    }

    /// Checks that it may have counted in some epoch.
    pub(crate) fn check_past(&self, network: &Network) -> Result<(), RekeyError> {
        if network.epochs().all(|then| listed(then, self.cooperative) != Some(self.listed)) {
            return Err(RekeyError::Unlisted);
        }
        if self.number == 0 {
            return Err(RekeyError::Superseded);
        }
        self.check_room(network)?;
        self.check_signature(network)
    }

    fn check_room(&self, network: &Network) -> Result<(), RekeyError> {
        let count = network.rekeys().of(self.cooperative, self.listed).count();
        if count < Self::MAX_PER_RECOVERY_KEY { Ok(()) } else { Err(RekeyError::TooMany) }
    }

    fn check_signature(&self, network: &Network) -> Result<(), RekeyError> {
        if !self.listed[1].signed(&self.digest(network), &self.signature) {
            Err(RekeyError::FalseSignature)
        } else if self.key.is_weak() || self.listed.contains(&self.key) {
            Err(RekeyError::UnfitKey)
        } else {
            Ok(())
        }
    }

    fn digest(&self, network: &Network) -> Digest {
        REKEY.hash(&(network.id(), self.place(), self.key))
    }

    fn place(&self) -> Place {
        (self.cooperative, self.listed, self.number)
    }
}

fn listed(directory: &Directory, id: CooperativeId) -> Option<Listed> {
    Some([directory.cooperative(id)?.key, directory.membership(id)?.recovery?])
}

/// A set of them that only grows. Those that no longer count say who signed history's frames.
#[derive(Clone, Debug, Default)]
pub struct Rekeys(RedBlackTreeMapSync<Place, Rekey>);

impl Rekeys {
    /// How many there are.
    pub fn count(&self) -> u32 {
        self.0.size() as u32
    }

    /// All, each cooperative's in their order.
    pub fn iter(&self) -> impl Iterator<Item = &Rekey> {
        self.0.values()
    }

    /// Those that `other` lacks.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Rekey> {
        self.iter().filter(|it| !other.has_place_of(it))
    }

    /// Tells of their count, and of `some`.
    pub fn news<'a>(&self, some: impl IntoIterator<Item = &'a Rekey>) -> RekeyNews {
        RekeyNews { count: self.count(), rekeys: some.into_iter().cloned().collect() }
    }

    pub(crate) fn has_place_of(&self, rekey: &Rekey) -> bool {
        self.0.contains_key(&rekey.place())
    }

    pub(crate) fn present(&self, directory: &Directory, id: CooperativeId) -> Option<&Rekey> {
        if self.0.is_empty() { None } else { self.of(id, listed(directory, id)?).next_back() }
    }

    pub(crate) fn of(
        &self,
        id: CooperativeId,
        listed: Listed,
    ) -> impl DoubleEndedIterator<Item = &Rekey> {
        let places: RangeInclusive<Place> = (id, listed, 0)..=(id, listed, u32::MAX);
        self.0.range(places).map(|(_, rekey)| rekey)
    }
}

/// It checks nothing.
impl Extend<Rekey> for Rekeys {
    fn extend<T: IntoIterator<Item = Rekey>>(&mut self, rekeys: T) {
        rekeys.into_iter().for_each(|rekey| self.0.insert_mut(rekey.place(), rekey));
    }
}

/// What programs tell each other, until all have the same.
///
/// Whoever hears of a higher count [asks](Self::question) with a bare count, and a replica answers that with all that it has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct RekeyNews {
    /// How many the sender has.
    pub count: u32,
    /// Some of them.
    pub rekeys: Vec<Rekey>,
}

impl RekeyNews {
    /// The reply of a receiver that has learnt from it, and is still behind.
    pub fn question(&self, own: &Rekeys) -> Option<Self> {
        let is_all = self.rekeys.len() >= self.count as usize;
        (own.count() < self.count && !is_all).then(|| own.news([]))
    }

    /// The reply to such a question.
    pub fn answer(&self, own: &Rekeys) -> Option<Self> {
        (own.count() > self.count && self.rekeys.is_empty()).then(|| own.news(own.iter()))
    }
}

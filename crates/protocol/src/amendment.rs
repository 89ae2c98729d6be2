//! Amendments, which prove themselves, and the fences with which a council gives a proposal up.
//!
//! Any leader may put the next [`Step`] in a block, so a dead shard stops none. Two amendments with
//! one number would split the network, so a member signs one for each number and round. The next round
//! opens only when every shard has executed a [`Fence`] of the last. A fence that leaves a lost shard out takes the place of
//! a member's one signature. So no amendment of its round can ever have enough, and one shard's word for it opens the next.
//!
//! An amendment can so have all its signatures and still be given up. Whoever follows a running network
//! therefore believes only an [`Enactment`], in which a shard certifies that it has executed them.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    Amount, Bounds, Cap, CertifiedBooks, CooperativeId, Council, Digest, Domain, Limits, Network,
    NewShard, OnceTable, Order, Pacing, ProofError, PublicKey, QUORUM, REPLICAS, Rekey, RekeyError,
    ReplicaId, Resume, SecretKey, ShardId, Signature,
};

const AMENDMENT: Domain = Domain::new("tallyport amendment");
const LEFT_OUT: Domain = Domain::new("tallyport left out");
const FENCE: Domain = Domain::new("tallyport fence");
const NO_AMENDMENT: Domain = Domain::new("tallyport no amendment");

/// The most bytes of all of a network's amendments, if everyone had signed each. They travel in one frame.
pub const MAX_AMENDED_BYTES: usize = 2_000_000;

/// The most amendments of one network. Every program keeps a directory for each.
pub const MAX_AMENDMENTS: u32 = 4_000;

/// Changes that begin an epoch. They all apply, in order, or none does.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// Whose it is.
    pub network_id: Digest,
    /// The epoch that it begins.
    pub number: u32,
    /// How many proposals under this number were given up before it.
    pub round: u32,
    /// The digest of the amendment before it, or the network id.
    pub previous: Digest,
    /// What it does.
    pub changes: Vec<Change>,
}

/// One thing that an amendment does.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[borsh(use_discriminant = true)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[repr(u8)]
#[expect(missing_docs, reason = "the fields are those of the manifest and its charter")]
pub enum Change {
    /// Replaces the whole council.
    Council(Council) = 0,
    /// Replaces the auditor's key.
    Auditor { key: PublicKey } = 1,
    /// Names the settlement agent, or replaces its key.
    Agent { key: PublicKey } = 2,
    /// Names the currency, which can be done once.
    Currency { code: String } = 3,
    /// Replaces those rules that can change.
    Rules(Bounds) = 4,
    /// Replaces the timing.
    Timing(Pacing) = 5,
    /// Says where a replica is from now on.
    Address { seat: ReplicaId, address: String, site: String } = 6,
    /// Adds a cooperative, with the next number and no accounts.
    Admit { shard: ShardId, key: PublicKey, recovery: PublicKey, limits: Limits } = 7,
    /// Stops a cooperative's accounts from paying, being paid and changing.
    Suspend { cooperative: CooperativeId } = 8,
    /// Ends a suspension.
    Reinstate { cooperative: CooperativeId } = 9,
    /// Replaces both of a cooperative's keys.
    Keys { cooperative: CooperativeId, key: PublicKey, recovery: PublicKey } = 10,
    /// Replaces a cooperative's limits.
    Limits { cooperative: CooperativeId, limits: Limits } = 11,
    /// Names a seat's next holder, in place of any other learner. It follows the shard, and has no vote.
    Nominate { seat: ReplicaId, key: PublicKey, address: String, site: String } = 12,
    /// Gives a seat to the learner with this key, which begins a [term](crate::term) of its shard.
    Seat { seat: ReplicaId, key: PublicKey } = 13,
    /// Makes every shard refuse this one's slices, until it is resumed.
    Halt { shard: ShardId } = 14,
    /// Lets a halted shard go on from a block of its backup. It drops the shard's learners.
    Resume(Box<Resume>) = 15,
    /// Switches the next format on, which begins a [term](crate::term) of every shard.
    Format { format: u32 } = 16,
    /// States the most once-keys that one of a cooperative's tables may have. It needs format 3.
    KeyLimit { cooperative: CooperativeId, table: OnceTable, keys: u64 } = 17,
    /// Adds a shard, with the next number and no cooperative. It needs format 3.
    AddShard(Box<NewShard>) = 18,
    /// Has a cooperative's shard keep a copy of it on another, in place of any earlier copy. Naming its own shard ends that.
    Copy { cooperative: CooperativeId, to: ShardId } = 19,
    /// Makes the shard that has a cooperative's copy its home.
    Move { cooperative: CooperativeId } = 20,
    /// States one of a cooperative's caps, or with [`Cap::NONE`] lifts it. It needs format 3.
    Cap { cooperative: CooperativeId, cap: Cap, amount: Amount } = 21,
    /// Lets a cooperative send [names](crate::SealedNames), and have them sealed to this key. Without a key it ends that. It needs format 3.
    Names {
        cooperative: CooperativeId,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        key: Option<PublicKey>,
    } = 22,
}

impl Change {
    /// Whether it sets just what `earlier` has set, so that nothing of that would be left.
    pub fn overrides(&self, earlier: &Self) -> bool {
        use Change::*;
        match (self, earlier) {
            (Council(_), Council(_))
            | (Auditor { .. }, Auditor { .. })
            | (Agent { .. }, Agent { .. })
            | (Rules(_), Rules(_))
            | (Timing(_), Timing(_)) => true,
            (Address { seat: one, .. } | Seat { seat: one, .. }, Address { seat: other, .. })
            | (Nominate { seat: one, .. }, Nominate { seat: other, .. }) => one == other,
            (Keys { cooperative: one, .. }, Keys { cooperative: other, .. })
            | (Limits { cooperative: one, .. }, Limits { cooperative: other, .. })
            | (Names { cooperative: one, .. }, Names { cooperative: other, .. })
            | (Copy { cooperative: one, .. }, Copy { cooperative: other, .. })
            | (Suspend { cooperative: one }, Reinstate { cooperative: other })
            | (Reinstate { cooperative: one }, Suspend { cooperative: other }) => one == other,
            (
                KeyLimit { cooperative, table, .. },
                KeyLimit { cooperative: whose, table: which, .. },
            ) => (cooperative, table) == (whose, which),
            (Cap { cooperative, cap, .. }, Cap { cooperative: whose, cap: which, .. }) => {
                (cooperative, cap) == (whose, which)
            }
            _ => false,
        }
    }
}

/// Gives up the proposals of one round, and of the rounds before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fence {
    /// Whose it is.
    pub network_id: Digest,
    /// The proposals' number.
    pub number: u32,
    /// Their round.
    pub round: u32,
    /// The lost shards, which need not execute it.
    #[serde(default)]
    pub without: Vec<ShardId>,
}

/// What a header shows of its shard's [`Fence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Fenced {
    /// [`Fence::number`].
    pub number: u32,
    /// [`Fence::round`].
    pub round: u32,
    without: Digest,
}

impl Fenced {
    /// What a header shows of a fence of the amendment with this number.
    pub fn shown_by(books: &CertifiedBooks, number: u32) -> Option<Self> {
        // An earlier epoch's keys may be retired.
        let is_current = number.checked_sub(1) == Some(books.certified.header.epoch());
        books.roots.rest.fence.filter(|it| is_current && it.number == number)
    }

    /// Whether it leaves any shard out.
    pub fn leaves_out(&self) -> bool {
        self.without != LEFT_OUT.hash(&Vec::<ShardId>::new())
    }

    /// Whether it gives up this amendment's round.
    pub fn bars(&self, amendment: &Amendment) -> bool {
        self.number == amendment.number && self.round >= amendment.round
    }
}

impl Fence {
    /// What a shard keeps that has `earlier`, and executes this one in a block of `network`. It bars all that either does.
    ///
    /// From format 3 on, it leaves out only what a fence of its own round does. So a header that
    /// [leaves a shard out](Fenced::leaves_out) proves that the council has signed such a fence of that very round.
    #[must_use]
    pub fn joined(&self, earlier: Option<&Self>, network: &Network) -> Self {
        let both = || earlier.into_iter().chain([self]);
        let round = both().map(|it| it.round).fold(0, u32::max);
        let counts = |it: &&Self| it.round == round || !network.has_format_3();
        let without =
            BTreeSet::from_iter(both().filter(counts).flat_map(|it| &it.without).copied());
        Self { round, without: Vec::from_iter(without), ..*self }
    }

    /// Whether `other` adds nothing to it.
    pub fn covers(&self, other: &Self) -> bool {
        let is_within = || other.without.iter().all(|it| self.without.contains(it));
        let (own, others) = ((self.number, self.round), (other.number, other.round));
        own > others || (own == others && is_within())
    }

    /// Whether a shard that has it executes a barred amendment on this proof.
    pub fn yields_to(&self, enactment: &Enactment) -> bool {
        enactment.proof.iter().all(|it| !self.without.contains(&it.certified.header.shard))
    }

    /// What a header shows of it.
    pub fn shown(&self) -> Fenced {
        let without = LEFT_OUT.hash(&self.without);
        Fenced { number: self.number, round: self.round, without }
    }

    /// Whether a header shows a fence of its round that proves as much, or one of a later round.
    pub fn is_shown_by(&self, books: &CertifiedBooks) -> bool {
        let own = (self.round, !self.without.is_empty());
        Fenced::shown_by(books, self.number).is_some_and(|it| (it.round, it.leaves_out()) >= own)
    }
}

/// What a council signs.
pub trait Motion {
    /// What names it.
    fn digest(&self) -> Digest;

    /// What each member's key signs.
    fn signed_digest(&self, _: &Network) -> Digest {
        self.digest()
    }

    /// Checks that it is for the number that follows this network's epoch.
    fn check_turn(&self, network: &Network) -> Result<(), AmendmentError>;
}

impl Motion for Amendment {
    fn digest(&self) -> Digest {
        AMENDMENT.hash(self)
    }

    fn check_turn(&self, network: &Network) -> Result<(), AmendmentError> {
        self.fence().check_turn(network)?;
        let follows = self.previous == network.amendment_digest();
        if follows { Ok(()) } else { Err(AmendmentError::OtherPredecessor) }
    }
}

impl Motion for Fence {
    fn digest(&self) -> Digest {
        FENCE.hash(self)
    }

    /// A program that knows only format 2 signs a fence that leaves a shard out, and the round's amendment too.
    /// From format 3 on, its signature on such a fence must not count.
    fn signed_digest(&self, network: &Network) -> Digest {
        let is_only_choice = network.has_format_3() && !self.without.is_empty();
        if is_only_choice { NO_AMENDMENT.hash(self) } else { self.digest() }
    }

    fn check_turn(&self, network: &Network) -> Result<(), AmendmentError> {
        let (number, next) = (self.number, network.epoch() + 1);
        if self.network_id != network.id() {
            Err(AmendmentError::OtherNetwork)
        } else if number < next {
            Err(AmendmentError::Spent { number, next })
        } else if number > next {
            Err(AmendmentError::Early { number, next })
        } else if !self.without.is_sorted_by(|a, b| a < b)
            || self.without.last().is_some_and(|it| it.index() >= network.shards().len())
            || network.shards().all(|it| network.is_halted(it) || self.without.contains(&it))
        {
            Err(AmendmentError::LeftOut)
        } else {
            Ok(())
        }
    }
}

impl Amendment {
    /// The one that would follow `network`.
    pub fn after(network: &Network, round: u32, changes: Vec<Change>) -> Self {
        let (network_id, previous) = (network.id(), network.amendment_digest());
        Self { network_id, number: network.epoch() + 1, round, previous, changes }
    }

    /// What gives it up.
    pub fn fence(&self) -> Fence {
        Fence {
            network_id: self.network_id,
            number: self.number,
            round: self.round,
            without: Vec::new(),
        }
    }

    /// Whether a shard with this fence needs another shard's word for it.
    pub fn is_barred_by(&self, fence: Option<&Fence>) -> bool {
        fence.is_some_and(|fence| fence.shown().bars(self))
    }
}

/// A motion with signatures, which may be too few or false.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    /// What is signed.
    pub motion: T,
    /// Ascending by signer.
    pub signatures: Vec<Endorsement>,
}

/// One signature on a motion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    /// The signer's place among the [signers](crate::Directory::amendment_signers).
    pub signer: u16,
    /// On the motion's [digest](Motion::signed_digest).
    pub signature: Signature,
}

impl<T: Motion> Signed<T> {
    /// A motion that nobody has signed.
    pub fn by_nobody(motion: T) -> Self {
        Self { motion, signatures: Vec::new() }
    }

    /// A motion with these keys' signatures.
    pub fn by<'a>(
        motion: T,
        network: &Network,
        keys: impl IntoIterator<Item = &'a SecretKey>,
    ) -> Result<Self, AmendmentError> {
        let digest = motion.signed_digest(network);
        let mut signed = Self::by_nobody(motion);
        for key in keys {
            let signer = network.amendment_signer(&key.public())?;
            signed.add(Endorsement { signer, signature: key.sign(&digest) });
        }
        Ok(signed)
    }

    /// Adds a signature, in place of any of the same signer.
    pub fn add(&mut self, endorsement: Endorsement) {
        self.signatures.retain(|other| other.signer != endorsement.signer);
        self.signatures.push(endorsement);
        self.signatures.sort_by_key(|each| each.signer);
    }

    /// Checks that it is its turn, that every signature is true, and lastly that they are enough.
    pub fn check(&self, network: &Network) -> Result<(), AmendmentError> {
        self.motion.check_turn(network)?;
        if !self.signatures.is_sorted_by(|a, b| a.signer < b.signer) {
            return Err(AmendmentError::RepeatedSigner);
        }
        let (signers, digest) = (network.amendment_signers(), self.motion.signed_digest(network));
        for &Endorsement { signer, ref signature } in &self.signatures {
            if !signers.get(usize::from(signer)).is_some_and(|key| key.signed(&digest, signature)) {
                return Err(AmendmentError::FalseSignature(signer));
            }
        }
        if let Some(Council { threshold, .. }) = network.bylaws().council {
            let signed = self.signatures.len();
            let is_enough = signed >= threshold.into();
            return if is_enough {
                Ok(())
            } else {
                Err(AmendmentError::TooFew { signed, threshold })
            };
        }
        network.shards().try_for_each(|shard| {
            let is_its = |it: &&Endorsement| usize::from(it.signer) / REPLICAS == shard.index();
            let signed = self.signatures.iter().filter(is_its).count();
            if signed >= QUORUM {
                Ok(())
            } else {
                Err(AmendmentError::TooFewReplicas { signed, shard })
            }
        })
    }
}

/// Amendments, with a shard's word that it has executed them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Enactment {
    /// Those that the reader may lack, in order, up to the epoch of `proof`.
    pub amendments: Vec<Arc<Signed<Amendment>>>,
    /// Any shard's header of that epoch. Each amendment names the one before, so this vouches for all.
    /// An amendment that [resumes every shard](Network::has_just_resumed_all) has none.
    pub proof: Option<CertifiedBooks>,
}

impl Enactment {
    /// The epoch that it claims to prove.
    pub fn epoch(&self) -> u32 {
        let last = self.amendments.last().map_or(0, |it| it.motion.number);
        self.proof.as_ref().map_or(last, |it| it.certified.header.epoch())
    }
}

/// What a block changes of the network.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Step {
    /// Ends the epoch with this block.
    Amendment {
        /// The next amendment.
        signed: Arc<Signed<Amendment>>,
        /// What overrides a fence that lost a race with it. It has only the later amendments.
        executed_by: Option<Box<Enactment>>,
    },
    /// Bars a round's amendments.
    Fence(Signed<Fence>),
    /// Gives a cooperative another signing key. It begins no epoch.
    Rekey(Box<Rekey>),
    /// Does what the settlement agent has ordered, before the block's requests. It begins no epoch.
    Order(Box<Order>),
}

impl Step {
    /// Checks that a block of this network's epoch may have it.
    pub fn check(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), AmendmentError> {
        let (signed, executed_by) = match self {
            Self::Fence(signed) => return signed.check(network),
            Self::Rekey(rekey) => return Ok(rekey.check(network)?),
            Self::Order(order) => {
                return order.is_true(network).then_some(()).ok_or(AmendmentError::FalseOrder);
            }
            Self::Amendment { signed, executed_by } => (signed, executed_by),
        };
        let amended = network.amended(signed.clone())?;
        let Some(enactment) = executed_by else { return Ok(()) };
        let later = amended.enacted(enactment, rng)?.epoch() - amended.epoch();
        let is_padded = enactment.amendments.len() > later as usize;
        if is_padded { Err(AmendmentError::TooLong) } else { Ok(()) }
    }
}

/// Why an amendment or a fence is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum AmendmentError {
    #[error(transparent)]
    Rekey(#[from] RekeyError),
    #[error("it is not an order of the present settlement agent, in format 3")]
    FalseOrder,
    #[error("it is for another network")]
    OtherNetwork,
    #[error("number {number} has been used, and the next amendment is number {next}")]
    Spent { number: u32, next: u32 },
    #[error("it is number {number}, and amendment {next} must come first")]
    Early { number: u32, next: u32 },
    #[error("the shards that it leaves out must exist and ascend, and one that runs must be left")]
    LeftOut,
    #[error("it follows another amendment than the one in force")]
    OtherPredecessor,
    #[error("the key {0} is not one of those that sign this network's amendments")]
    Stranger(PublicKey),
    #[error("its signers are repeated, or not in ascending order")]
    RepeatedSigner,
    #[error("the signature of signer {0} is false")]
    FalseSignature(u16),
    #[error("it has {signed} of the {threshold} signatures that it needs")]
    TooFew { signed: usize, threshold: u16 },
    #[error(
        "it has {signed} of the {QUORUM} signatures that it needs from the replicas of shard {shard}"
    )]
    TooFewReplicas { signed: usize, shard: ShardId },
    #[error("a network may have {MAX_AMENDMENTS} amendments, of {MAX_AMENDED_BYTES} bytes in all")]
    TooLong,
    #[error("no shard is shown to have executed it: {0}")]
    Unproved(#[from] ProofError),
}

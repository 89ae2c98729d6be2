//! The places at which a shard's date has stepped back, or leapt ahead.
//!
//! History keeps only blocks that decide something, so it does not show how far the date had come before it stepped
//! back. A [`Jump`] shows that, and proves itself. So a set of them only grows, whoever adds to it, and a reader that
//! hears a quorum has all that a correct replica has.
//!
//! They decide where a period ends that is from before format 3, which has a [booked date](crate::booked) instead. Later
//! ones show how far the date has come, and so what may have been pruned, and how much of the time since the switch was a leap.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;

use crate::{
    Digest, Domain, FAULTS, Finality, Header, Network, ProofError, REPLICAS, ReplicaId, ShardId,
};

const JUMPS: Domain = Domain::new("tallyport jumps");

/// A replica's proof with more ancestors is passed over. A liar can prove any block through all the headers since.
const MOST_ANCESTORS: usize = 4 * Finality::USUAL_ANCESTORS;

/// A final block whose date is before its parent's, or far beyond it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Jump {
    /// The parent.
    pub from: Header,
    /// The block.
    pub to: Finality,
}

impl Jump {
    /// A longer step forward is a **leap**. It is more than a wrong time zone or a wrong day makes.
    pub const LEAP_MS: u64 = 2 * 86_400_000;

    /// Whether a block and its child make one. Genesis has no date.
    pub fn is_between(parent: &Header, child: &Header) -> bool {
        let step_ms = child.time_ms.checked_sub(parent.time_ms);
        parent.height > 0 && step_ms.is_none_or(|it| it > Self::LEAP_MS)
    }

    /// How far a period that was to end at `end_ms` is put off, if the leaps since the switch to format 3 count for nothing.
    pub fn leapt_ms<'a>(jumps: impl IntoIterator<Item = &'a Self>, end_ms: u64) -> u64 {
        let since = jumps.into_iter().filter(|it| it.to.header().has_format_3());
        since.fold(0, |leapt_ms: u64, it| match it.from.time_ms {
            from_ms if from_ms > end_ms.saturating_add(leapt_ms) => leapt_ms,
            from_ms => leapt_ms.saturating_add(it.to.header().time_ms).saturating_sub(from_ms),
        })
    }

    fn size_ms(&self) -> u64 {
        self.from.time_ms.abs_diff(self.to.header().time_ms)
    }

    fn verify(
        &self,
        network: &Network,
        shard: ShardId,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ProofError> {
        let child = self.to.header();
        if child.parent != self.from.digest() || !Self::is_between(&self.from, child) {
            return Err(ProofError::Chain);
        }
        self.to.check_chain()?;
        self.to.certified.verify(network, shard, rng)
    }
}

/// Those of one shard's jumps that are known to be true.
#[derive(Clone, Default)]
pub struct Jumps {
    /// By the parent's height.
    known: BTreeMap<u64, Jump>,
    digest: Digest,
    /// The blocks of the others that each replica last sent, which a retired key has signed.
    doubted: [BTreeSet<Digest>; REPLICAS],
}

impl Jumps {
    /// Beyond this many the smallest gives way, since it has the fewest cut-offs within it. Those of format 3
    /// have none, and go first.
    pub const MOST: usize = 4_096;

    /// Adds one that is true.
    pub fn insert(&mut self, jump: Jump) {
        if self.has(&jump) {
            return;
        }
        self.known.insert(jump.from.height, jump);
        if self.known.len() > Self::MOST {
            let worth = |it: &Jump| (!it.to.header().has_format_3(), it.size_ms());
            let smallest = self.known.iter().min_by_key(|(_, it)| worth(it));
            let height = *smallest.expect("there are many").0;
            self.known.remove(&height);
        }
        self.digest = JUMPS.hash(&Vec::from_iter(self.known.keys()));
    }

    /// Adds those that hold, of what a replica's own disk or store had.
    pub fn recall(
        &mut self,
        network: &Network,
        shard: ShardId,
        jumps: Vec<Jump>,
        rng: &mut impl CryptoRng,
    ) {
        for jump in jumps {
            if !self.has(&jump) && jump.verify(network, shard, rng).is_ok() {
                self.insert(jump);
            }
        }
    }

    /// Adds what a replica has sent. One that a retired key has signed counts once more than f replicas have sent it.
    pub fn hear(
        &mut self,
        network: &Network,
        from: ReplicaId,
        jumps: Vec<Jump>,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ProofError> {
        self.forget_undone(network);
        let seat = usize::from(from.index);
        self.doubted.get_mut(seat).ok_or(ProofError::Signers)?.clear();
        for jump in jumps.into_iter().take(Self::MOST) {
            if self.has(&jump) || jump.to.ancestors.len() > MOST_ANCESTORS {
                continue;
            }
            jump.verify(network, from.shard, rng)?;
            if jump.to.certified.is_in_doubt(network) {
                let block = jump.to.header().digest();
                self.doubted[seat].insert(block);
                if self.doubted.iter().filter(|it| it.contains(&block)).count() <= FAULTS {
                    continue;
                }
            }
            self.insert(jump);
        }
        Ok(())
    }

    /// Starts again, if a resume has undone any.
    pub fn forget_undone(&mut self, network: &Network) {
        if self.iter().any(|it| network.has_undone(&it.to.certified.header)) {
            *self = Self::default();
        }
    }

    /// All of them, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Jump> {
        self.known.values()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// What tells two sets apart.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// What to send to whoever has the set with this digest.
    pub fn news_for(&self, digest: Digest) -> Vec<Jump> {
        self.iter().filter(|_| digest != self.digest).cloned().collect()
    }

    fn has(&self, jump: &Jump) -> bool {
        self.known.contains_key(&jump.from.height)
    }
}

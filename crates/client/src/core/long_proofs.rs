//! Proofs with more than the [usual](Finality::USUAL_ANCESTORS) ancestors.
//!
//! A liar can prove an old block through every header since, which takes up to a whole frame. The
//! proof is true, and a correct replica's can be as long. So a long proof is at first only an *offer*,
//! of which the length is noted and nothing is kept, and the next replica is asked.
//!
//! | It is taken if | While all long proofs in use take less than |
//! |---|---|
//! | More than f replicas have offered one as long, so that a correct replica's is no shorter | [`SECONDED_BYTES`] |
//! | Nothing shorter has come for [`PATIENCE`] | [`LONE_BYTES`] |
//!
//! A proof is in use for as long as a wait or the client's caller holds it. A block needs only one.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use tallyport_protocol::{FAULTS, Finality, Header, REPLICAS, ReplicaId};

use crate::clock::Moment;

/// How long a shorter proof is waited for, before a long one is taken from a single replica.
const PATIENCE: Duration = Duration::from_secs(2);

/// Liars alone can fill only the first, which leaves room for the true proofs.
const LONE_BYTES: usize = 32 << 20;
const SECONDED_BYTES: usize = 64 << 20;

/// The long proofs of one decision that the replicas of its shard have offered.
pub struct Offers {
    since: Moment,
    /// By replica.
    ancestors: [usize; REPLICAS],
}

/// Why a long proof may be taken, the weaker reason first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Merit {
    Lone,
    Seconded,
}

impl Offers {
    pub fn new(now: Moment) -> Self {
        Self { since: now, ancestors: [0; REPLICAS] }
    }

    /// Returns whether this is the replica's first offer.
    pub fn note(&mut self, from: ReplicaId, ancestors: usize) -> bool {
        std::mem::replace(&mut self.ancestors[usize::from(from.index)], ancestors) == 0
    }

    /// Why a proof of this length may be taken, if it may.
    pub fn merit(&self, now: Moment, ancestors: usize) -> Option<Merit> {
        if self.ancestors.iter().filter(|&&offered| offered >= ancestors).count() > FAULTS {
            Some(Merit::Seconded)
        } else {
            (self.since + PATIENCE <= now).then_some(Merit::Lone)
        }
    }
}

/// The verified long proofs that are in use.
#[derive(Default)]
pub struct LongProofs(Vec<Weak<Finality>>);

impl LongProofs {
    pub fn of(&self, header: &Header) -> Option<Arc<Finality>> {
        self.in_use().find(|finality| finality.header() == header)
    }

    pub fn has_room(&self, merit: Merit) -> bool {
        let bytes: usize = self.in_use().map(|it| size_of_val(&*it.ancestors)).sum();
        bytes < if merit == Merit::Seconded { SECONDED_BYTES } else { LONE_BYTES }
    }

    pub fn add(&mut self, finality: &Arc<Finality>) {
        self.0.retain(|it| it.strong_count() > 0);
        self.0.push(Arc::downgrade(finality));
    }

    fn in_use(&self) -> impl Iterator<Item = Arc<Finality>> {
        self.0.iter().filter_map(Weak::upgrade)
    }
}

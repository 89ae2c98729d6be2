//! Whose word counts for a block that a retired key has signed.
//!
//! That key and two liars can go on with correct replicas that missed the end of a term. Those would
//! vouch for false blocks. So a replica must first have shown a final block of a later term.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use tallyport_protocol::{Digest, FAULTS, Header, ReplicaId, RequestKey, term, wire::MAX_ITEMS};

use crate::clock::Moment;

/// Beyond this many old headers, who has vouched for them is forgotten.
const MOST_VOUCHED: usize = 16_384;

/// The least time between two questions for one replica's tip.
const ASKING_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Vouchers {
    /// For some old headers, a bit for each replica that has [vouched](Self::vouch) for it.
    vouchers: BTreeMap<Digest, u8>,
    standings: BTreeMap<ReplicaId, Standing>,
}

#[derive(Default)]
struct Standing {
    /// The first view of the latest term in which it has shown a tip.
    term: u64,
    /// The ids for which its word came too early to count.
    put_off: BTreeSet<RequestKey>,
    next_question: Moment,
}

impl Vouchers {
    /// Notes who has sent a verified header. Returns whether a correct replica of its shard is among those.
    pub fn vouch(&mut self, from: ReplicaId, header: &Header) -> bool {
        if self.vouchers.len() >= MOST_VOUCHED {
            self.vouchers.clear();
        }
        let vouchers = self.vouchers.entry(header.digest()).or_default();
        *vouchers |= u8::from(from.shard == header.shard) << from.index;
        vouchers.count_ones() as usize > FAULTS
    }

    /// Whether a replica has shown a tip of a later term than this header's.
    pub fn is_past(&self, replica: ReplicaId, header: &Header) -> bool {
        self.standings.get(&replica).is_some_and(|it| header.view < it.term)
    }

    /// Notes the ids in the answer of a replica that has not. Returns whom to ask for their tips now.
    pub fn put_off(
        &mut self,
        now: Moment,
        from: ReplicaId,
        keys: impl Iterator<Item = RequestKey>,
    ) -> Vec<ReplicaId> {
        let put_off = &mut self.standings.entry(from).or_default().put_off;
        put_off.extend(keys.take(MAX_ITEMS - put_off.len()));
        let mut asked = Vec::new();
        for (&replica, standing) in self.standings.iter_mut().filter(|it| it.0.shard == from.shard)
        {
            if !standing.put_off.is_empty() && standing.next_question <= now {
                standing.next_question = now + ASKING_PAUSE;
                asked.push(replica);
            }
        }
        asked
    }

    /// Takes a replica's verified tip, which no retired key has signed. Returns the ids to ask it for again.
    pub fn shown(&mut self, from: ReplicaId, tip: &Header) -> BTreeSet<RequestKey> {
        let (standing, term) = (self.standings.entry(from).or_default(), term::start_of(tip.view));
        if term <= standing.term {
            return BTreeSet::new();
        }
        standing.term = term;
        mem::take(&mut standing.put_off)
    }

    /// A replica whose link has closed may come back with an older disk.
    pub fn left(&mut self, replica: ReplicaId) {
        self.standings.remove(&replica);
    }
}

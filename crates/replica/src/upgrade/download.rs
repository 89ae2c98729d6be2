//! Fetching a peer's handover.
//!
//! A handover can only be checked when it is whole, so a liar could send one that is slow or has no
//! end. Peers are therefore tried in turn, each within a budget of time and bytes. The budgets double
//! once more peers have failed than can be faulty. A part that is arriving is not asked for again.

use std::time::Duration;

use bytes::Bytes;
use tallyport_protocol::{FAULTS, REPLICAS};

use crate::messages::{
    Envelope, Post,
    upgrade::{Message, Offer},
};

/// The time and the bytes that one peer gets for its handover. Both double each time that three peers have been tried.
const FIRST_TIME_BUDGET: Duration = Duration::from_secs(4);
const FIRST_BYTE_BUDGET: u64 = 64 << 20;

/// That makes 8 GiB, which is twice the largest snapshot, in 512 s.
const MAX_DOUBLINGS: u32 = 7;

/// A question is put again after this part of the time budget. It may have been lost.
const REPEATS: u32 = 8;

#[derive(Default)]
pub(super) struct Download {
    current: Option<Try>,
    /// Who was tried last.
    peer: u8,
    tries: u32,
}

struct Try {
    bytes: Vec<u8>,
    total_bytes: u64,
    began: Duration,
    budget: Duration,
    asked: Duration,
}

impl Try {
    fn ask(&mut self, peer: u8, now: Duration) -> Envelope {
        self.asked = now;
        Envelope::to_peer(peer, Message::WantHandover(self.bytes.len() as u64).into())
    }
}

impl Download {
    /// Repeats the open question if that is due, or turns to the next peer that offers a handover.
    pub fn tick(
        &mut self,
        offers: &[Option<Offer>; REPLICAS],
        is_arriving: impl Fn(u8) -> bool,
        now: Duration,
    ) -> Option<Envelope> {
        self.current.take_if(|it| it.began + it.budget <= now);
        if let Some(current) = &mut self.current {
            if is_arriving(self.peer) {
                current.asked = now;
            }
            let is_due = current.asked + current.budget / REPEATS <= now;
            return is_due.then(|| current.ask(self.peer, now));
        }
        let mut in_turn = (1..=REPLICAS as u8).map(|step| (self.peer + step) % REPLICAS as u8);
        let (peer, total_bytes) = in_turn.find_map(|peer| match offers[usize::from(peer)]? {
            Offer::Handover(total_bytes) => Some((peer, total_bytes)),
            Offer::Nothing | Offer::GoneOn => None,
        })?;
        let doublings = (self.tries / (FAULTS as u32 + 1)).min(MAX_DOUBLINGS);
        (self.peer, self.tries) = (peer, self.tries.saturating_add(1));
        (total_bytes <= FIRST_BYTE_BUDGET << doublings).then_some(())?;
        let budget = FIRST_TIME_BUDGET * (1 << doublings);
        let next = Try { bytes: Vec::new(), total_bytes, began: now, budget, asked: now };
        Some(self.current.insert(next).ask(peer, now))
    }

    /// Takes a part, and asks for the next. Returns the whole, unchecked, which ends that peer's try.
    pub fn take(
        &mut self,
        post: &Post,
        peer: u8,
        offset: u64,
        part: Vec<u8>,
        now: Duration,
    ) -> Option<Bytes> {
        let is_next = |it: &&mut Try| peer == self.peer && offset == it.bytes.len() as u64;
        let current = self.current.as_mut().filter(is_next)?;
        current.bytes.extend(part);
        if (current.bytes.len() as u64) < current.total_bytes {
            post.deliver([current.ask(peer, now)]);
            return None;
        }
        self.current.take().map(|it| it.bytes.into())
    }
}

//! Whether the giver of a standing vote is known to be up. A pledge asks the same of its home.
//!
//! A giver that acknowledges a batch made a final block after home sent that batch. So its vote is
//! **fresh** for `standing_vote_ms` from the *sending* of the latest batch that it has acknowledged.
//! No two shards' clocks are compared, and a certificate that a liar kept back renews nothing.
//! A lapse only sends transfers to the full vote. It never frees the giver.
//!
//! An acknowledgement counts only once home has taken all that the giver had sent with it. A delivery
//! may be cut short, and a withdrawal may be among the rest.
//!
//! Nor can home's leaders stretch a lease by their dates. A sending is dated at most a quarter of a
//! lease after a time that a correct leader has seen, and a transfer is judged no earlier than the latest
//! such time, or than its id's. After a stall of home both are old, and the ledger cannot tell. So a
//! lease also has the view of its sending, and each replica knows for itself how long ago that was.
//!
//! Traffic renews the lease by itself. Each transfer keeps the pair **warm** for one more lease, up to a limit.
//! Where there is a pause, home sends a heartbeat, but only if the lease would otherwise lapse while the pair is warm. So a
//! transfer causes at most four heartbeats, and a lone one, which seldom has a successor in time, causes none.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_format_1::{self as format_1, commit::standing::lease::Lease as OldLease};
use tallyport_protocol::Short;

use crate::{stream::Stream, timers::Timers};

/// Heartbeats in one lease. What is left of it after one pause and one round trip outlasts a view
/// change on each side.
const HEARTBEATS: u64 = 4;

/// A pair is warm for at most this many leases after its last transfer.
const WARM_LEASES: u64 = 4;

/// Home's evidence on one giver. Its times are the books' timers'.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(super) struct Lease {
    ends_ms: u64,
    /// The view of the sending that it counts from.
    view: u64,
    /// What an acknowledgement could yet renew it by, oldest first.
    marks: Short<Mark, 3>,
    /// How many have been sent, and when the last was.
    sent: (u64, u64),
    warm_until_ms: u64,
}

/// So many batches had been sent by the block of this time and view.
#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
struct Mark {
    sent: u64,
    at_ms: u64,
    view: u64,
    /// How many batches the giver had sent when it acknowledged these, if it has.
    told: Option<u64>,
}

impl Lease {
    pub fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms < self.ends_ms
    }

    pub fn ends_ms(&self) -> u64 {
        self.ends_ms
    }

    pub fn view(&self) -> u64 {
        self.view
    }

    pub fn begin(&mut self, ends_ms: u64, view: u64) {
        (self.ends_ms, self.view) = (ends_ms, view);
    }

    /// All of it but its views.
    pub fn times(&self) -> impl BorshSerialize {
        let marks =
            Vec::from_iter(self.marks.iter().map(|mark| (mark.sent, mark.at_ms, mark.told)));
        (self.ends_ms, marks, self.sent, self.warm_until_ms)
    }

    /// Notes a transfer to the giver.
    pub fn warm(&mut self, now_ms: u64, lease_ms: u64) {
        let until_ms = self.warm_until_ms.max(now_ms) + lease_ms;
        self.warm_until_ms = until_ms.min(now_ms + WARM_LEASES * lease_ms);
    }

    /// Takes the giver's acknowledgement of so many batches, by when it had sent `told` of its own.
    pub fn acknowledge(&mut self, acknowledged: u64, told: u64) {
        for mark in self.marks.iter_mut().take_while(|mark| mark.sent <= acknowledged) {
            mark.told.get_or_insert(told);
        }
    }

    /// Counts the acknowledgements that came with no more batches than home has now taken.
    pub fn renew(&mut self, received: u64, lease_ms: u64) {
        while let Some(&Mark { at_ms, view, told: Some(told), .. }) = self.marks.first()
            && told <= received
        {
            (self.ends_ms, self.view) = (self.ends_ms.max(at_ms + lease_ms), view);
            self.marks.remove(0);
        }
    }

    /// Whether the block that is ending should send a heartbeat. A giver that owes several
    /// acknowledgements is not asked for more.
    pub fn wants_heartbeat(&self, stream: &Stream, now_ms: u64, lease_ms: u64) -> bool {
        now_ms.max(self.sent.1 + lease_ms) < self.warm_until_ms
            && self.sent.1 + lease_ms / HEARTBEATS <= now_ms
            && !stream.is_being_written()
            && (stream.batches().len() as u64) < HEARTBEATS
    }

    /// Notes how many batches have been sent by the end of a block.
    pub fn mark(&mut self, sent: u64, view: u64, timers: &Timers, lease_ms: u64) {
        if sent > self.sent.0 {
            self.sent = (sent, timers.elapsed_ms());
            let now_ms = timers.elapsed_ms().min(timers.witnessed_ms() + lease_ms / 4);
            self.marks.retain(|mark| now_ms < mark.at_ms + lease_ms);
            if self.marks.last().is_none_or(|mark| mark.at_ms < now_ms) {
                self.marks.push(Mark { sent, at_ms: now_ms, view, told: None });
            }
        }
    }
}

impl From<&OldLease> for Lease {
    fn from(OldLease { ends_ms, view, marks, sent, warm_until_ms, .. }: &OldLease) -> Self {
        format_1::recode(&(ends_ms, view, marks, sent, warm_until_ms))
    }
}

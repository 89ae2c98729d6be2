//! How much of a replica's time each asker may have.
//!
//! A question costs its asker a few bytes, and the replica a proof or up to a megabyte. So each
//! cooperative and each peer has a quota, and a question beyond it is refused or dropped. A client
//! then asks another replica, and a correct peer asks again.

use std::{collections::BTreeMap, time::Duration};

use tallyport_net::Rights;
use tallyport_protocol::{CooperativeId, REPLICAS, ReplicaId, Request, Timing};

use crate::{
    messages::{Errand, PeerMessage},
    notices,
};

/// What a client's question about one account or id uses up: 4,000 a second, at each replica.
const CLIENT_QUESTION: Duration = Duration::from_micros(250);

/// How much a cooperative can save up: enough to ask about a client's whole window.
const CLIENT_BURST: Duration = Duration::from_secs(4);

/// What each leg of a request uses up when it is passed on again: 20,000 a second.
const REPEATED_LEG: Duration = Duration::from_micros(50);

/// A client's frame uses up this much for each byte: about 16 MB a second, at each replica.
const CLIENT_BYTE: Duration = Duration::from_nanos(60);

/// Unless it is this short. Few such frames can be ahead of a vote, so they cannot hold it up.
const FREE_FRAME_BYTES: usize = 16 << 10;

/// What a large answer to a peer uses up. At most 40 a second, then, or about 40 MB.
const LARGE_ANSWER: Duration = Duration::from_millis(25);

/// What an answer that is usually small does.
const SMALL_ANSWER: Duration = Duration::from_millis(8);

/// How many frames about proofs a replica of another shard may send for each block: that block's
/// proofs and those that were asked for, a subscription, and the end of one.
const PROOF_FRAMES: u32 = 4;

/// How much of any other quota can be saved up.
const BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Quotas {
    cooperatives: BTreeMap<CooperativeId, Quota>,
    frames: BTreeMap<CooperativeId, Quota>,
    repeats: BTreeMap<CooperativeId, Quota>,
    peers: [Quota; REPLICAS],
    outsiders: BTreeMap<(ReplicaId, Errand), Quota>,
}

impl Quotas {
    /// Whether to answer a question about this cooperative's business. The auditor has no quota.
    pub fn allow(&mut self, asker: &Rights, about: CooperativeId, now: Duration) -> bool {
        if !asker.cooperatives.contains(&about) {
            return asker.auditor;
        }
        self.cooperatives.entry(about).or_default().spend(CLIENT_QUESTION, CLIENT_BURST, now)
    }

    /// Whether to decode a client's frame. Its first cooperative pays its part, and stands for the rest.
    pub fn allow_frame(&mut self, sender: &Rights, bytes: usize, now: Duration) -> bool {
        let payer = sender.cooperatives.first().filter(|_| bytes > FREE_FRAME_BYTES);
        let Some(&payer) = payer else { return bytes <= FREE_FRAME_BYTES || sender.auditor };
        let cost = CLIENT_BYTE * (bytes / sender.cooperatives.len()) as u32;
        self.frames.entry(payer).or_default().spend(cost, BURST, now)
    }

    /// Whether to pass on a request that is here already. New ones come no faster than blocks make
    /// room for them, but repeats could fill the links that votes must share.
    pub fn allow_repeat(&mut self, request: &Request, now: Duration) -> bool {
        let quota = self.repeats.entry(request.key.submitter).or_default();
        quota.spend(REPEATED_LEG * request.weight(), BURST, now)
    }

    /// Whether to heed a peer's message.
    pub fn allow_peer(&mut self, peer: u8, message: &PeerMessage, now: Duration) -> bool {
        let cost = match message {
            PeerMessage::WantChain(_) | PeerMessage::WantChunk(_) => LARGE_ANSWER,
            PeerMessage::WantBlock(_)
            | PeerMessage::WantHistory(..)
            | PeerMessage::WantIndex(..)
            | PeerMessage::WantArchived => SMALL_ANSWER,
            _ => return true,
        };
        self.peers[usize::from(peer)].spend(cost, BURST, now)
    }

    /// Whether to read a frame from another shard's replica. There are many liars among those, and
    /// a correct one sends us a slice for only a few of its blocks, so each may send one a block.
    /// Notices and proofs are counted apart, so that they never crowd a slice out.
    pub fn allow_outsider(
        &mut self,
        sender: ReplicaId,
        frame: &[u8],
        timing: &Timing,
        now: Duration,
    ) -> bool {
        let (errand, interval) =
            (Errand::of(frame), Duration::from_millis(timing.block_interval_ms.into()));
        let cost = match errand {
            Errand::Slice => interval,
            Errand::Notices => notices::SPACING * frame.len().div_ceil(FREE_FRAME_BYTES) as u32,
            Errand::Proofs => interval / PROOF_FRAMES,
        };
        self.outsiders.entry((sender, errand)).or_default().spend(cost, BURST, now)
    }
}

/// A quota is measured in time, and so refills by a second each second.
#[derive(Default)]
struct Quota {
    spent_until: Duration,
}

impl Quota {
    /// Takes `cost`, unless all of `burst` is spent.
    fn spend(&mut self, cost: Duration, burst: Duration, now: Duration) -> bool {
        let is_left = self.spent_until < now + burst;
        if is_left {
            self.spent_until = now.max(self.spent_until) + cost;
        }
        is_left
    }
}

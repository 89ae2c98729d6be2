//! Carries streams between shards.
//!
//! When a block is final, its proposer sends one slice to each shard that it wrote to, addressed to
//! that shard's likely next proposer. If the slice is lost, the next block's, which another replica
//! sends to another replica, repeats whatever is still unacknowledged.
//!
//! With its finalize vote each replica gives the proposer its [tags](Tags) on that vote, for those
//! shards. They go in the slices, and spare all but one of the receivers the certificate.
//!
//! Acknowledgements ride on slices going the other way. When there are none, the sender's repeat
//! fetches one: a slice with nothing new is answered with an empty slice.

use std::time::Duration;

use rand::RngExt;
use tallyport_protocol::{
    Digest, Header, Network, REPLICAS, ReplicaId, ShardId, Slice, SliceProof, Tags, Vote, leaders,
};

use crate::{inbox::is_news, messages::PeerMessage, node::Node};

/// The most weight in a slice.
const SLICE_WEIGHT: u32 = 8_192;

/// A slice has this many batches at most, and twice as many more as were last acknowledged at once.
/// A shard that has fallen behind would otherwise spend its time on reading what it cannot take yet.
const WINDOW: u64 = 8;

/// This much weight may go whatever the window, which a long round trip could otherwise fill.
const LIGHT_SLICE: u32 = 256;

/// The longest frame that a slice of that weight can need.
pub(crate) const SLICE_BYTES: usize = 2 << 20;

/// The longest frame whose slice is kept unchecked. A forgery that claims to be far ahead is never
/// chosen, so never found out, and liars can leave four for each shard.
const UNCHECKED_BYTES: usize = 16 << 10;

pub(crate) struct Courier {
    routes: Vec<Route>,
    /// Each replica's latest tags, ascending by shard, and the view of the vote that they are on.
    tags: [(u64, Vec<(ShardId, Tags)>); REPLICAS],
}

/// What has been sent to one shard, by whichever of us had the duty.
#[derive(Clone, Default)]
struct Route {
    /// The latest header seen from that shard. It only guides the choice of recipients.
    heard: Option<Header>,
    /// How many batches have been sent, and when the last of them was first sent.
    sent: (u64, Duration),
    /// How many have been acknowledged, and by how many that last rose.
    acknowledged: (u64, u64),
}

impl Courier {
    pub fn new(network: &Network) -> Self {
        Self { routes: vec![Route::default(); network.shards().len()], tags: Default::default() }
    }

    pub fn keep_tags(&mut self, sender: u8, view: u64, mut tags: Vec<(ShardId, Tags)>) {
        tags.truncate(self.routes.len());
        tags.shrink_to_fit();
        self.tags[usize::from(sender)] = (view, tags);
    }

    fn tags_for(&self, receiver: ShardId, view: u64) -> Vec<(u8, Tags)> {
        let current = (0..).zip(&self.tags).filter(|(_, (tagged, _))| *tagged == view);
        let found = current.filter_map(|(sender, (_, tags))| {
            let at = tags.binary_search_by_key(&receiver, |(shard, _)| *shard).ok()?;
            Some((sender, tags[at].1))
        });
        found.collect()
    }

    /// Notes where other shards are in their rotations, from proofs that have been verified.
    pub fn overhear(&mut self, proofs: &[SliceProof]) {
        for SliceProof { certified, .. } in proofs {
            let heard = &mut self.routes[certified.header.shard.index()].heard;
            if heard.as_ref().is_none_or(|old| old.height < certified.header.height) {
                *heard = Some(certified.header.clone());
            }
        }
    }
}

impl Node {
    /// Gives the leader our tags on a finalize vote, which must be on disk: they are as good as it.
    pub(crate) fn send_tags(&mut self, leader: u8, vote: &Vote, block: Digest) {
        let digest = vote.digest(&self.network);
        let tags = self.chain.on_branch(block, |state| {
            let receivers =
                self.network.shards().filter(|&shard| state.awaits_acknowledgement(shard));
            Vec::from_iter(receivers.map(|shard| (shard, self.tag_keys.tag(shard, &digest))))
        });
        match tags.filter(|tags| !tags.is_empty()) {
            Some(tags) if leader == self.me.index => {
                self.courier.keep_tags(leader, vote.view, tags)
            }
            Some(tags) => self.post.to_peers([leader], &PeerMessage::Tags(vote.view, tags)),
            None => {}
        }
    }

    /// Sends the latest final block's slices, if we proposed it, or if its proposer seems to have
    /// failed and we are next.
    pub(crate) fn send_slices(&mut self) {
        let Some(certificate) = self.chain.certificate() else { return };
        let (ledger, timing) = (self.chain.ledger(), self.network.timing());
        let Header { shard, view, absent, .. } = *ledger.header();
        let senders = if self.ballots.was_let_down_in(view) { 3 } else { 1 };
        let is_sender =
            leaders::upcoming(shard, view, absent).take(senders).any(|i| i == self.me.index);
        let (now, now_ms) = (self.clock.elapsed(), self.date_ms());
        // An acknowledgement takes a block there and a block here.
        let patience = (self.pace.interval() * 4).max(self.pace.heartbeat());

        for receiver in self.network.shards() {
            let (batches, route) =
                (ledger.unacknowledged(receiver), &mut self.courier.routes[receiver.index()]);
            if batches.start > route.acknowledged.0 {
                route.acknowledged = (batches.start, batches.start - route.acknowledged.0);
            }
            let is_new = batches.end > route.sent.0;
            if is_new {
                route.sent = (batches.end, now);
            }
            // Every proposer repeats what is overdue. A timer could always fall on a liar's turn.
            let is_overdue = route.sent.1 + patience <= now;
            if !is_sender || batches.is_empty() || !(is_new || is_overdue) {
                continue;
            }
            let index = match &route.heard {
                Some(heard) if is_new => {
                    leaders::expected(heard, now_ms.saturating_sub(heard.time_ms), timing)[0]
                }
                // A repeat must not depend on a guess that may be what went wrong.
                _ => self.rng.random_range(0..REPLICAS as u8),
            };
            let window = (WINDOW + 2 * route.acknowledged.1) as usize;
            let room =
                ledger.unacknowledged_weight(receiver, window).clamp(LIGHT_SLICE, SLICE_WEIGHT);
            let mut slice = Box::new(ledger.slice(receiver, room, certificate));
            slice.proof.tags = self.courier.tags_for(receiver, view);
            self.post.to_replica(receiver.replica(index), &PeerMessage::Slice(slice));
        }
    }

    pub(crate) fn on_slice(&mut self, sender: ReplicaId, slice: Box<Slice>, frame_bytes: usize) {
        let source = slice.delivery.source;
        let is_direct = sender.shard == source;
        let is_foreign = source != self.me.shard && source.index() < self.network.shards().len();
        if !is_foreign || !(is_direct || sender.shard == self.me.shard) || frame_bytes > SLICE_BYTES
        {
            return;
        }
        // A suspect in the source is a liar. One here may have been fooled by tags, and is still heard.
        let now = self.clock.elapsed();
        let is_suspect = self.inbox.suspects(sender, now);
        if is_direct && is_suspect {
            return;
        }
        let settled = self.chain.ledger().settled();
        if is_direct
            && !slice.delivery.batches.is_empty()
            && slice.delivery.end() <= settled.received(source)
            && let Some(certificate) = self.chain.certificate()
        {
            let acknowledgement = Box::new(self.chain.ledger().slice(source, 0, certificate));
            self.post.to_replica(sender, &PeerMessage::Slice(acknowledgement));
        }
        if is_news(&slice, settled) {
            let proposers @ [next, _] = self.next_proposers();
            let is_passed_on = is_direct && next != self.me.index;
            // A forgery passed on in our name would displace a true slice that we passed on.
            let keys = Some(&self.tag_keys).filter(|_| !is_suspect);
            if (is_passed_on || is_suspect || frame_bytes > UNCHECKED_BYTES)
                && !slice.convinces(&self.network, self.me.shard, keys, &mut self.rng)
            {
                return self.inbox.suspect(sender, now);
            }
            if is_passed_on {
                // Over a distance the next may have proposed before this reaches it.
                let copies = if self.pace.crossing().is_zero() { 1 } else { 2 };
                let takers = proposers.into_iter().take(copies);
                self.post.to_peers(takers, &PeerMessage::Slice(slice.clone()));
            }
            self.inbox.insert(sender, *slice);
        }
    }
}

//! Slices from other shards that wait for a block.
//!
//! A slice has everything that its source knows to be unacknowledged, so only the latest matters.
//! But certificates are not checked until a leader needs them, so the latest is kept *from each
//! sender*, and a liar's cannot displace a correct one. A false slice spoils a leader's batch of
//! signatures, so whoever sends one is a suspect for a good while.
//!
//! A liar can also cut a true slice at either end, and have a correct replica pass it on. So none is
//! passed on that leaves out the batch that is due, and none that was passed on replaces a longer one.

use std::{collections::BTreeMap, mem, time::Duration};

use rand::CryptoRng;
use tallyport_ledger::Branch;
use tallyport_protocol::{Batch, Delivery, Network, ReplicaId, ShardId, Slice, TagKeys};

use super::Mempool;
use crate::{
    host::Host,
    messages::{Envelope, PeerMessage, SLICE_BYTES, SLICE_WEIGHT},
    pacemaker::Schedule,
};

/// For how long the sender of a false slice is suspected.
const SUSPICION: Duration = Duration::from_secs(120);

/// The longest frame whose slice is kept unchecked. A forgery that claims to be far ahead is never
/// chosen, so never found out, and liars can leave four for each shard.
const UNCHECKED_BYTES: usize = 16 << 10;

/// The weight that a lighter slice counts as among leftovers, since its proof must be checked and sent.
const LEAST_LEFTOVER: u32 = 32;

/// A sender, and whether its slice is a bare acknowledgement. That leaves out the batches which are
/// still unacknowledged, and so must not displace them.
type Place = (ReplicaId, bool);

fn place(sender: ReplicaId, slice: &Slice) -> Place {
    (sender, slice.delivery.batches.is_empty())
}

/// Ranks the slices of one place, by how far their batches go and then by their acknowledgement.
fn extent(Slice { delivery, .. }: &Slice) -> (Option<u64>, u64) {
    (delivery.batches.last().map(|_| delivery.end()), delivery.acknowledged)
}

#[derive(Default)]
pub(super) struct Inbox {
    /// By source.
    slices: BTreeMap<ShardId, BTreeMap<Place, Slice>>,
    /// Until when each sender of a false slice is a suspect.
    suspects: BTreeMap<ReplicaId, Duration>,
}

impl Inbox {
    /// Keeps a slice whose source is another shard of the network.
    pub fn insert(&mut self, sender: ReplicaId, slice: Slice) {
        let (source, place) = (slice.delivery.source, place(sender, &slice));
        let slices = self.slices.entry(source).or_default();
        let is_passed_on = sender.shard != source;
        if !is_passed_on || slices.get(&place).is_none_or(|last| extent(last) <= extent(&slice)) {
            slices.insert(place, slice);
        }
    }

    /// Whether the sender's last slice of its kind was of this one's block, or of a later block.
    pub fn has_as_late(&self, sender: ReplicaId, slice: &Slice) -> bool {
        let last =
            self.slices.get(&slice.delivery.source).and_then(|its| its.get(&place(sender, slice)));
        last.is_some_and(|last| last.delivery.view >= slice.delivery.view)
    }

    pub fn suspect(&mut self, sender: ReplicaId, now: Duration) {
        self.suspects.insert(sender, now + SUSPICION);
    }

    pub fn suspects(&self, sender: ReplicaId, now: Duration) -> bool {
        self.suspects.get(&sender).is_some_and(|&until| now < until)
    }

    /// Drops what a final state has no use for.
    pub fn sweep(&mut self, settled: Branch<'_>) {
        self.slices.retain(|_, slices| {
            slices.retain(|_, slice| is_news(slice, settled));
            !slices.is_empty()
        });
    }

    /// Whether a child of `parent` could take a step of a transfer, or if it `is_idle` any message.
    /// An acknowledgement can always wait.
    pub fn has_batches(&self, parent: Branch<'_>, is_idle: bool) -> bool {
        self.slices.iter().any(|(&source, slices)| {
            let next = parent.received(source);
            let skipped = |slice: &Slice| next.checked_sub(slice.delivery.first);
            let new =
                slices.values().filter_map(|it| it.delivery.batches.get(skipped(it)? as usize..));
            new.flatten()
                .flat_map(|batch| &batch.messages)
                .any(|it| is_idle || it.is_of_a_transfer())
        })
    }

    /// The best slice of each source for a child of `parent`, ascending, within `room` of weight.
    /// `turn` says which source goes first.
    pub fn select(&self, parent: Branch<'_>, mut room: u32, turn: u64) -> Vec<Slice> {
        let mut offers = Vec::from_iter(self.slices.iter().filter_map(|(&source, slices)| {
            let next = parent.received(source);
            let usable = slices
                .values()
                .filter(move |slice| slice.delivery.epoch <= parent.next_network().epoch())
                .filter(move |slice| slice.delivery.first <= next && is_news(slice, parent));
            usable.clone().next().map(|_| (next, usable))
        }));
        let sources = offers.len().max(1);
        offers.rotate_left(super::opener(turn, sources));

        let share = (room / sources as u32).max(Batch::MAX_WEIGHT);
        let mut is_first = true;
        let mut chosen = Vec::from_iter(offers.into_iter().filter_map(|(next, usable)| {
            // Any batch must fit some block, so the source that goes first may overfill a small one.
            let due = |slice: &Slice| {
                slice
                    .delivery
                    .batches
                    .get((next - slice.delivery.first) as usize)
                    .map(|it| it.weight())
            };
            let first_batch =
                usable.clone().filter_map(due).max().filter(|_| mem::take(&mut is_first));
            let share = share.min(room).max(first_batch.unwrap_or(0).min(Batch::MAX_WEIGHT));
            let best = usable.max_by_key(|slice| merit(&slice.delivery, next, share))?;
            let slice = without_past(best, next, share);
            room = room.saturating_sub(slice.delivery.weight());
            is_news(&slice, parent).then_some(slice)
        }));
        chosen.sort_by_key(|slice| slice.delivery.source);
        chosen
    }

    /// For each source, the best slice that it sent us itself and that has a batch for a child of
    /// `parent`, until there is `room` of weight. They are to be passed on, and so are checked, and cut to that room or that batch.
    pub fn leftovers(
        &mut self,
        host: &Host,
        parent: Branch<'_>,
        mut room: u32,
        rng: &mut impl CryptoRng,
    ) -> Vec<Slice> {
        let mut leftovers = Vec::new();
        for (&source, slices) in &mut self.slices {
            let next = parent.received(source);
            let is_useful = |((sender, _), Slice { delivery, .. }): &(&Place, &Slice)| {
                sender.shard == source && (delivery.first..delivery.end()).contains(&next)
            };
            let best = slices.iter().filter(is_useful).max_by_key(|(_, slice)| extent(slice));
            let Some((&place, slice)) = best.filter(|_| room > 0) else { continue };
            let due = slice.delivery.batches[(next - slice.delivery.first) as usize].weight();
            let slice = without_past(slice, next, room.max(due));
            room = room.saturating_sub(slice.delivery.weight().max(LEAST_LEFTOVER));
            if slice.convinces(&host.network, host.me.shard, Some(&host.tag_keys), rng) {
                leftovers.push(slice);
            } else {
                slices.remove(&place);
                self.suspects.insert(place.0, host.clock.elapsed() + SUSPICION);
            }
        }
        leftovers
    }

    /// Checks every slice by itself, and drops the false ones.
    pub fn purge(
        &mut self,
        network: &Network,
        me: ShardId,
        keys: Option<&TagKeys>,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        for slices in self.slices.values_mut() {
            let lies = slices.extract_if(.., |_, slice| !slice.convinces(network, me, keys, rng));
            self.suspects.extend(lies.map(|((sender, _), _)| (sender, now + SUSPICION)));
        }
    }
}

/// A slice as it has come.
pub(crate) struct Arrived {
    pub sender: ReplicaId,
    pub slice: Box<Slice>,
    pub frame_bytes: usize,
    pub when: Duration,
}

impl Mempool {
    /// Whether a slice is one that its sender may send, and is to be looked at.
    pub fn hears_slice(&self, host: &Host, arrived: &Arrived) -> bool {
        let &Arrived { sender, ref slice, frame_bytes, when } = arrived;
        let source = slice.delivery.source;
        let is_direct = sender.shard == source;
        let is_foreign = source != host.me.shard && source.index() < host.network.shards().len();
        if !is_foreign || !(is_direct || sender.shard == host.me.shard) || frame_bytes > SLICE_BYTES
        {
            host.setbacks.dropped("malformed", 1);
            return false;
        }
        // A suspect in the source is a liar. One here may have been fooled by tags, and is still heard.
        if is_direct && self.inbox.suspects(sender, when) {
            host.setbacks.dropped("suspect_slice", 1);
            return false;
        }
        true
    }

    /// Keeps a slice that [is heard](Self::hears_slice), if it is news. Returns a copy if another
    /// replica proposes next.
    pub fn take_slice(
        &mut self,
        host: &Host,
        schedule: Schedule<'_>,
        settled: Branch<'_>,
        Arrived { sender, slice, frame_bytes, when }: Arrived,
        rng: &mut impl CryptoRng,
    ) -> Option<Envelope> {
        if !is_news(&slice, settled) {
            return None;
        }
        let source = slice.delivery.source;
        let (is_direct, is_suspect) = (sender.shard == source, self.inbox.suspects(sender, when));
        let slice = without_past(&slice, settled.received(source), SLICE_WEIGHT);
        // So a liar can have us pass on only one slice of each kind for each of its shard's blocks.
        let is_repeat = self.inbox.has_as_late(sender, &slice);
        if is_direct && is_repeat {
            return None;
        }
        let proposers @ [next, _] = schedule.reachable_proposers();
        let is_usable = slice.delivery.first <= settled.received(source);
        // One from a peer may have crossed our block, and would otherwise wait for its source to repeat it.
        let is_stray =
            is_direct || (!is_repeat && next != sender.index && schedule.has_just_proposed());
        let is_passed_on = is_stray && is_usable && next != host.me.index;
        // A forgery passed on in our name would displace a true slice that we passed on.
        let keys = Some(&host.tag_keys).filter(|_| !is_suspect);
        if (is_passed_on || is_suspect || frame_bytes > UNCHECKED_BYTES)
            && !slice.convinces(&host.network, host.me.shard, keys, rng)
        {
            host.setbacks.dropped("suspect_slice", 1);
            self.inbox.suspect(sender, when);
            return None;
        }
        let copy = is_passed_on.then(|| {
            // Over a distance a second try would miss the block after that too.
            let is_near = schedule.pace().crossing().is_zero();
            let copies = if is_near { 1 } else { 2 };
            Envelope::Peers(proposers[..copies].into(), PeerMessage::Slice(Box::new(slice.clone())))
        });
        self.inbox.insert(sender, slice);
        copy
    }
}

/// A slice cut down to `room`, and to as little as its proof allows of the batches before `next`.
/// A liar can pad a true slice with all of its stream's past.
fn without_past(slice: &Slice, next: u64, room: u32) -> Slice {
    let reach = slice.delivery.end().saturating_add(slice.proof.later.len() as u64);
    slice.trimmed(next.clamp(slice.delivery.first, reach), room).expect("it reaches so far")
}

/// Ranks deliveries that start by batch `next`. Batches count only if the first of them fits, so a
/// forgery that outranks a true slice goes into the block, where it is found out.
fn merit(delivery: &Delivery, next: u64, room: u32) -> (Option<u64>, u64) {
    let due = delivery.batches.get((next - delivery.first) as usize);
    (due.filter(|batch| batch.weight() <= room).map(|_| delivery.end()), delivery.acknowledged)
}

/// Whether a slice goes beyond what `state` has taken, in its batches or its acknowledgement, under keys that still count.
fn is_news(Slice { delivery, .. }: &Slice, state: Branch<'_>) -> bool {
    (delivery.end() > state.received(delivery.source)
        || delivery.acknowledged > state.acknowledged(delivery.source))
        && !delivery.is_outdated(state.next_network())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_ledger::Ledger;
    use tallyport_protocol::{
        AccountId, Action, Amount, Certificate, CooperativeId, Digest, Frame, Inputs, Item, Leg,
        Manifest, Message, Opening, Request, RequestId, Rules, Signature, Transfer, Verified,
    };

    use super::*;

    fn two_shards() -> ([Ledger; 2], Certificate) {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, keyring) = Manifest::generate(2, 2, opening, Rules::new(2, 1), 20_000, rng);
        let network = Arc::new(Network::new(manifest).unwrap());
        let ledgers =
            [0, 1].map(|shard| Ledger::genesis(network.clone(), ShardId(shard), None).unwrap());
        let signatures = [keyring.replicas[0].sign(&Digest::default()); _];
        (ledgers, Certificate { signers: 31, signatures })
    }

    /// An unsigned payment from one of the two cooperatives to the other.
    fn payment(payer: u32) -> Frame {
        let leg = |of| vec![Leg { account: AccountId::new(of, 0), amount: Amount(1) }].into();
        let (debits, credits) = (leg(payer), leg(1 - payer));
        let transfer = Transfer { debits, credits, ..Default::default() };
        let request = Request::new(
            CooperativeId(payer),
            RequestId([0; 16]),
            1_000,
            Action::Transfer(transfer),
        );
        let (submitter, home) = (CooperativeId(payer), ShardId(payer as u16));
        let (items, signature) = (vec![Item::Whole(request.into())], Signature([0; 64]));
        Frame { submitter, home, key_number: 0, start_by_ms: 1_000, items, signature, tags: None }
    }

    #[test]
    fn a_bare_acknowledgement_is_taken_though_its_source_has_missed_ours() {
        let (mut ledgers, certificate) = two_shards();
        // Each writes a batch, and then takes the other's. So the two slices have crossed.
        for view in [1, 2] {
            let slices =
                [0, 1].map(|to| ledgers[1 - to].slice(ShardId(to as u16), u32::MAX, &certificate));
            for ((me, ledger), slice) in (0..).zip(&mut ledgers).zip(slices) {
                let mut inputs = Inputs::default();
                match view {
                    1 => inputs.frames.push(payment(me)),
                    _ => inputs.deliveries.push(slice.delivery),
                }
                ledger.finalize(ledger.settled().execute(
                    view,
                    view,
                    Verified::vouched_by_quorum(&inputs),
                ));
            }
        }
        let bare = ledgers[0].slice(ShardId(1), 0, &certificate);
        let mut inbox = Inbox::default();
        inbox.insert(ShardId(0).replica(0), bare.clone());
        let taken = inbox.select(ledgers[1].settled(), Batch::MAX_WEIGHT, 0);
        assert_eq!(taken, [bare.trimmed(1, 0).unwrap()]);
    }

    #[test]
    fn a_bare_acknowledgement_does_not_displace_its_senders_batches() {
        let ([home, source], certificate) = two_shards();
        let bare = source.slice(ShardId(0), 0, &certificate);
        let (mut full, mut inbox) = (bare.clone(), Inbox::default());
        full.delivery.batches.push(Arc::new(Batch { messages: vec![Message::Heartbeat], paid: 0 }));
        [full, bare].into_iter().for_each(|slice| inbox.insert(ShardId(1).replica(0), slice));
        assert!(inbox.has_batches(home.settled(), true));
    }

    #[test]
    fn a_slice_that_is_passed_on_does_not_displace_a_longer_one() {
        let ([home, source], certificate) = two_shards();
        let mut long = source.slice(ShardId(0), 0, &certificate);
        let batch = Arc::new(Batch { messages: vec![Message::Heartbeat], paid: 0 });
        long.delivery.batches = vec![batch; 2];
        let (mut short, mut inbox) = (long.clone(), Inbox::default());
        short.delivery.batches.pop();
        [long.clone(), short].into_iter().for_each(|it| inbox.insert(ShardId(0).replica(1), it));
        assert_eq!(inbox.select(home.settled(), Batch::MAX_WEIGHT, 0), [long]);
    }

    #[test]
    fn a_forgery_that_fits_no_block_does_not_shadow_a_true_slice() {
        let ([home, source], certificate) = two_shards();
        let slice = |weights: &[u32]| {
            let mut slice = source.slice(ShardId(0), 0, &certificate);
            for &weight in weights {
                let messages = vec![Message::Heartbeat; 1 + weight as usize];
                slice.delivery.batches.push(Arc::new(Batch { messages, paid: 0 }));
            }
            slice
        };
        let mut inbox = Inbox::default();
        inbox.insert(ShardId(1).replica(0), slice(&[Batch::MAX_WEIGHT + 1, 1]));
        inbox.insert(ShardId(1).replica(1), slice(&[1]));
        assert_eq!(inbox.select(home.settled(), Batch::MAX_WEIGHT, 0), [slice(&[1])]);
    }
}

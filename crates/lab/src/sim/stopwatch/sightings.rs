//! What the frames tell of each transfer, and its path, which is worked out from that afterwards.
//!
//! A *parcel* is whatever a block takes in: a request, a preview, or a batch of messages from another
//! shard. A transfer's path is followed backwards. Its last proof came from some block. That block took
//! in a parcel about the transfer, which a client or an earlier block sent, and so on. Where a block took
//! in several, the one that reached its proposer last is the one that the transfer waited for.
//!
//! So nothing here knows how many blocks a commit takes, or in which order. Only [`Sightings::note`]
//! and [`Sightings::transfers_in`] know the messages.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    mem::{self, Discriminant},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tallyport_net::Peer;
use tallyport_protocol::{
    Batch, Delivery, Digest, Frame, Inputs, Message, Network, ReplicaId, ShardId, Ticket, VoteKind,
    decode, leaders,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::messages::{Channel, PeerMessage, read_vote};

use super::path::{Stage, Step};

/// A proposal that is further beyond its parent's is a liar's, for a view that never came.
const MOST_LOST_VIEWS: u64 = 10_000;

/// One frame's way from one process to another.
#[derive(Clone, Copy)]
pub struct Passage {
    pub from: Peer,
    pub to: Peer,
    pub sent: Duration,
    /// [`Duration::MAX`] for a frame that is lost, or held up for now.
    pub arrived: Duration,
}

/// Something on its way into a block of one shard.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Parcel {
    Request(Digest),
    Preview(Digest),
    /// Its source, and its number in that stream.
    Batch(ShardId, u64),
}

/// What is known of a parcel.
struct Journey {
    /// When it was first sent.
    sent: Duration,
    /// For a batch, the block whose certificate it then had.
    origin: Option<(ShardId, u64)>,
    /// The transfers that it is about, and what it is to each.
    contents: Vec<(Digest, &'static str)>,
    /// When it first reached each replica.
    arrivals: BTreeMap<ReplicaId, Duration>,
}

struct Proposal {
    proposer: ReplicaId,
    view: u64,
    at: Duration,
    parcels: Vec<Parcel>,
}

/// The first proof of one shard's decision to reach a client.
struct Proof {
    height: u64,
    passage: Passage,
}

/// A parcel about some transfer, in a block.
struct Visit {
    shard: ShardId,
    height: u64,
    parcel: Parcel,
    what: &'static str,
}

pub struct Sightings {
    network: Arc<Network>,
    /// By the shard that each is for.
    journeys: HashMap<(ShardId, Parcel), Journey>,
    /// When each request was first sent.
    submitted: HashMap<Digest, Duration>,
    /// By home and participant.
    tickets: HashMap<(ShardId, ShardId, Ticket), Digest>,
    /// Each replica's latest plan, until its header tells the height.
    plans: HashMap<ReplicaId, Proposal>,
    /// By shard, height and view.
    proposals: BTreeMap<(ShardId, u64, u64), Proposal>,
    /// The views in which anyone has voted to finalize.
    notarized: HashSet<(ShardId, u64)>,
    /// By shard and height, filled by [`Self::take`]. The latest notarized proposal is taken for the final one.
    blocks: BTreeMap<(ShardId, u64), Proposal>,
    proofs: HashMap<Digest, BTreeMap<ShardId, Proof>>,
    /// The name of each kind of message in streams, and how many were sent.
    messages: HashMap<Discriminant<Message>, (String, u64)>,
    /// When each relay was first sent proofs of each block, by its shard and height.
    relayed: HashMap<(Peer, ShardId, u64), Duration>,
    /// When each replica last sent a vote.
    votes: HashMap<ReplicaId, Duration>,
    /// Filled by [`Self::take`].
    visits: HashMap<Digest, Vec<Visit>>,
}

impl Sightings {
    pub fn new(network: Arc<Network>) -> Self {
        let (journeys, submitted, tickets, plans, blocks, proofs, messages, relayed, visits) =
            Default::default();
        Self {
            network,
            journeys,
            submitted,
            tickets,
            plans,
            proposals: BTreeMap::new(),
            notarized: HashSet::new(),
            blocks,
            proofs,
            messages,
            relayed,
            votes: HashMap::new(),
            visits,
        }
    }

    pub fn has_voted_since(&self, replica: ReplicaId, then: Duration) -> bool {
        self.votes.get(&replica).is_some_and(|&at| at >= then)
    }

    /// How many of each replica's turns to lead ended without a block.
    pub fn lost_turns(&self) -> BTreeMap<ReplicaId, u64> {
        let (mut lost, next) = (BTreeMap::new(), self.blocks.iter().skip(1));
        for ((&(shard, _), parent), (&(of, _), child)) in self.blocks.iter().zip(next) {
            if of != shard || child.view.saturating_sub(parent.view) > MOST_LOST_VIEWS {
                continue;
            }
            for view in (parent.view..child.view).skip(1) {
                *lost.entry(shard.replica(leaders::leader(shard, view))).or_default() += 1;
            }
        }
        lost
    }

    /// Notes a frame as it is sent.
    pub fn note(&mut self, passage: Passage, frame: &Bytes) {
        match (passage.from, passage.to) {
            (Peer::Client(_), _) => {
                if let Ok(ToReplica::Frames(frames) | ToReplica::SpareFrames(frames)) =
                    decode(frame)
                {
                    self.note_requests(passage, &frames);
                }
            }
            (_, Peer::Client(_)) => {
                let Ok(ToClient::Decisions { finality, proofs }) = ToClient::from_frame(frame)
                else {
                    return;
                };
                let (shard, height) = (finality.header().shard, finality.header().height);
                for proof in proofs {
                    let known = self.proofs.entry(proof.decision.request).or_default();
                    if known.get(&shard).is_none_or(|it| passage.arrived < it.passage.arrived) {
                        known.insert(shard, Proof { height, passage });
                    }
                }
            }
            (Peer::Replica(from), Peer::Replica(to)) => match decode(frame) {
                Ok(PeerMessage::Frames(frames)) => self.note_requests(passage, &frames),
                Ok(PeerMessage::Previews(previews)) => previews.iter().for_each(|preview| {
                    let digest = preview.request.digest(&self.network);
                    self.note_parcel(passage, Parcel::Preview(digest), None, |_| {
                        vec![(digest, "preview")]
                    });
                }),
                Ok(PeerMessage::Slice(slice)) => {
                    let source = slice.delivery.source;
                    let origin = Some((source, slice.proof.certified.header.height));
                    for (parcel, batch) in batches(&slice.delivery) {
                        let contents = |it: &mut Self| it.transfers_in(batch, source, to.shard);
                        self.note_parcel(passage, parcel, origin, contents);
                    }
                }
                Ok(PeerMessage::Proofs(blocks)) => blocks.iter().for_each(|block| {
                    let place = (passage.to, from.shard, block.finality.header().height);
                    self.relayed.entry(place).or_insert(passage.sent);
                }),
                Ok(PeerMessage::Engine(Channel::Votes, bytes)) => {
                    let vote = read_vote(from.shard, &bytes).map(|(_, vote, _)| vote);
                    let vote = vote.filter(|it| matches!(it.kind, VoteKind::Finalize { .. }));
                    self.notarized.extend(vote.map(|it| (from.shard, it.view)));
                    self.votes.insert(from, passage.sent);
                }
                // A plan goes to six peers, and is noted once.
                Ok(PeerMessage::Plan(plan)) if to.index == u8::from(from.index == 0) => {
                    let parcels = self.parcels_in(&plan.inputs);
                    self.plans.insert(
                        from,
                        Proposal { proposer: from, view: plan.view, at: passage.sent, parcels },
                    );
                }
                Ok(PeerMessage::Proposal(header)) => {
                    let place = (from.shard, header.height, header.view);
                    // A liar's latest plan may be for any view at all.
                    let proposal = self.plans.remove(&from).filter(|it| it.view == header.view);
                    self.proposals.extend(proposal.map(|it| (place, it)));
                }
                _ => {}
            },
        }
    }

    /// The view of a shard's highest proposal.
    pub fn latest_view(&self, shard: ShardId) -> u64 {
        let mut its = self.proposals.range((shard, 0, 0)..=(shard, u64::MAX, u64::MAX));
        its.next_back().map_or(0, |(_, it)| it.view)
    }

    /// Takes out all that has been noted, ready to be traced.
    pub fn take(&mut self) -> Self {
        let mut all = mem::replace(self, Self::new(self.network.clone()));
        for ((shard, height, view), proposal) in mem::take(&mut all.proposals) {
            if all.notarized.contains(&(shard, view)) {
                all.blocks.insert((shard, height), proposal);
            }
        }
        for (&(shard, height), block) in &all.blocks {
            for &parcel in &block.parcels {
                let contents = all.journeys.get(&(shard, parcel)).map(|it| &it.contents);
                for &(transfer, what) in contents.into_iter().flatten() {
                    all.visits.entry(transfer).or_default().push(Visit {
                        shard,
                        height,
                        parcel,
                        what,
                    });
                }
            }
        }
        all
    }

    /// How many messages of each kind were in streams.
    pub fn messages(&self) -> BTreeMap<String, u64> {
        self.messages.values().cloned().collect()
    }

    /// The steps of a transfer, in order. They add up to the time from `due` until `done`.
    pub fn trace(&self, transfer: Digest, due: Duration, done: Duration) -> Vec<Step> {
        let (mut steps, mut now) = (Vec::new(), done);
        let mut back_to = |time: Duration, stage, detail: String| {
            let time = time.clamp(due, now);
            let us = (mem::replace(&mut now, time).as_micros() - time.as_micros()) as u64;
            steps.push(Step { stage, us, detail });
        };
        let proofs = self.proofs.get(&transfer).into_iter().flatten();
        let in_time = proofs.filter(|(_, proof)| proof.passage.arrived <= done);
        let last = in_time.max_by_key(|(_, proof)| proof.passage.arrived);
        let mut origin = last.map(|(&shard, Proof { height, passage })| {
            back_to(passage.arrived, Stage::Client, "its last proof is verified".to_owned());
            back_to(
                passage.sent,
                Stage::Travel,
                format!("shard {shard}'s proof goes to the client"),
            );
            if let Some(&sent) = self.relayed.get(&(passage.from, shard, *height)) {
                back_to(sent, Stage::Travel, format!("shard {shard}'s proof goes to the relay"));
            }
            (shard, *height)
        });
        let mut first = (Stage::Unexplained, "no frame explains it");
        let mut next_proposed = Duration::MAX;
        while let Some((visit, arrived)) = origin.and_then(|it| self.awaited(transfer, it)) {
            let &Visit { shard, height, parcel, what } = visit;
            let journey = &self.journeys[&(shard, parcel)];
            let block = format!("block {height} of shard {shard}");
            let proposed = self.blocks[&(shard, height)].at;
            // Among liars, a batch can seem to come from a block that is later than the one that took it.
            if proposed >= mem::replace(&mut next_proposed, proposed) {
                break;
            }
            back_to(proposed, Stage::Consensus, format!("{block} becomes final, and says so"));
            back_to(arrived, Stage::Turn, format!("the {what} waits for {block}"));
            back_to(journey.sent, Stage::Travel, format!("the {what} goes to its proposer"));
            if let Parcel::Preview(_) = parcel
                && let Some(sent) = self.submitted.get(&transfer)
            {
                back_to(*sent, Stage::Travel, "the request goes to home".to_owned());
            }
            origin = journey.origin;
            if origin.is_none() {
                first = (Stage::Client, "it waits to be sent");
            }
        }
        back_to(due, first.0, first.1.to_owned());
        steps.into_iter().rev().filter(|step| step.us > 0).collect()
    }

    /// What the latest block up to this one was waiting for, and when its proposer had that.
    fn awaited(
        &self,
        transfer: Digest,
        (shard, height): (ShardId, u64),
    ) -> Option<(&Visit, Duration)> {
        let visits = self.visits.get(&transfer)?.iter();
        let visits = visits.filter(|visit| visit.shard == shard && visit.height <= height);
        let timed = visits.filter_map(|visit| {
            let proposer = self.blocks[&(shard, visit.height)].proposer;
            Some((visit, *self.journeys[&(shard, visit.parcel)].arrivals.get(&proposer)?))
        });
        timed.max_by_key(|&(visit, arrived)| (visit.height, arrived))
    }

    fn note_requests(&mut self, passage: Passage, frames: &[Frame]) {
        for signed in frames.iter().flat_map(Frame::requests) {
            let digest = signed.request.digest(&self.network);
            self.submitted.entry(digest).or_insert(passage.sent);
            self.note_parcel(passage, Parcel::Request(digest), None, |_| vec![(digest, "request")]);
        }
    }

    fn note_parcel(
        &mut self,
        Passage { to, sent, arrived, .. }: Passage,
        parcel: Parcel,
        origin: Option<(ShardId, u64)>,
        contents: impl FnOnce(&mut Self) -> Vec<(Digest, &'static str)>,
    ) {
        let Peer::Replica(to) = to else { return };
        let mut journey = self.journeys.remove(&(to.shard, parcel)).unwrap_or_else(|| Journey {
            sent,
            origin,
            contents: contents(self),
            arrivals: BTreeMap::new(),
        });
        journey.arrivals.entry(to).and_modify(|it| *it = arrived.min(*it)).or_insert(arrived);
        self.journeys.insert((to.shard, parcel), journey);
    }

    fn parcels_in(&self, inputs @ Inputs { deliveries, previews, .. }: &Inputs) -> Vec<Parcel> {
        let requests =
            inputs.requests().map(|it| Parcel::Request(it.request.digest(&self.network)));
        let previews = previews.iter().map(|it| Parcel::Preview(it.request.digest(&self.network)));
        let batches = deliveries.iter().flat_map(batches).map(|(parcel, _)| parcel);
        requests.chain(previews).chain(batches).collect()
    }

    fn transfers_in(
        &mut self,
        batch: &Batch,
        from: ShardId,
        to: ShardId,
    ) -> Vec<(Digest, &'static str)> {
        for message in &batch.messages {
            let name =
                || format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            self.messages.entry(mem::discriminant(message)).or_insert_with(|| (name(), 0)).1 += 1;
        }
        let transfer = |message: &Message| match message {
            &Message::Prepare { ticket, request, .. } => {
                self.tickets.insert((from, to, ticket), request);
                Some((request, "prepare"))
            }
            Message::Draw { ticket, signed } => {
                let request = signed.request.digest(&self.network);
                self.tickets.insert((from, to, *ticket), request);
                Some((request, "draw"))
            }
            &Message::Pledge(request) => Some((request, "pledge")),
            &Message::Vote { ticket, .. } => {
                Some((*self.tickets.get(&(to, from, ticket))?, "vote"))
            }
            &Message::Commit(ticket) => Some((*self.tickets.get(&(from, to, ticket))?, "commit")),
            &Message::Abort(ticket) => Some((*self.tickets.get(&(from, to, ticket))?, "abort")),
            Message::Credit(credit) => Some((credit.request, "credit")),
            Message::Standing(_)
            | Message::Heeded(_)
            | Message::Heartbeat
            | Message::Part(_)
            | Message::Pausing(_)
            | Message::Booked { .. }
            | Message::Release(_) => None,
        };
        batch.messages.iter().filter_map(transfer).collect()
    }
}

fn batches(delivery: &Delivery) -> impl Iterator<Item = (Parcel, &Batch)> {
    let numbered = (delivery.first..=u64::MAX).zip(&delivery.batches);
    numbered.map(|(number, batch)| (Parcel::Batch(delivery.source, number), &**batch))
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_protocol::{Amount, Manifest, Opening, Rules};

    use super::*;

    #[test]
    fn a_path_ends_where_a_batch_seems_to_come_from_a_later_block() {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, _) = Manifest::generate(2, 2, opening, Rules::new(2, 1), 1, rng);
        let mut sightings = Sightings::new(Network::new(manifest).unwrap().into());
        let (ms, transfer) = (Duration::from_millis, Digest::ZERO);
        for (shard, other, at) in [(0, 1, ms(10)), (1, 0, ms(20))] {
            let (shard, parcel) = (ShardId(shard), Parcel::Batch(ShardId(other), 0));
            let (proposer, origin) = (shard.replica(0), Some((ShardId(other), 1)));
            let (contents, arrivals) = (vec![(transfer, "credit")], [(proposer, at)].into());
            let journey = Journey { sent: at, origin, contents, arrivals };
            sightings.journeys.insert((shard, parcel), journey);
            let proposal = Proposal { proposer, view: 1, at, parcels: vec![parcel] };
            sightings.blocks.insert((shard, 1), proposal);
        }
        let from = Peer::Replica(ShardId(1).replica(0));
        let passage = Passage { from, to: from, sent: ms(30), arrived: ms(30) };
        sightings.proofs.insert(transfer, [(ShardId(1), Proof { height: 1, passage })].into());
        let steps = sightings.take().trace(transfer, ms(0), ms(30));
        assert_eq!(
            Vec::from_iter(steps.iter().map(|step| (step.stage, step.us / 1_000))),
            [(Stage::Unexplained, 10), (Stage::Consensus, 10), (Stage::Consensus, 10)]
        );
    }
}

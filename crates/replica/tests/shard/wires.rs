//! What lies between the replicas: their links, their clocks, and the lies of up to two of them.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tallyport_net::{Clock, Event, Links, Peer, TokioClock};
use tallyport_protocol::{
    Decision, Digest, Frame, Inputs, Keyring, Network, REPLICAS, ReplicaId, ShardId, Signature,
    SignedRequest, Slice, Vote, VoteKind, decode, encode, leaders,
    wire::{Status, ToClient},
};
use tallyport_replica::{
    Plan, Proposer,
    messages::{Channel, PeerMessage, Reach, read_vote, write_vote},
};
use tokio::{sync::mpsc, time::sleep};

pub const SHARD: ShardId = ShardId(0);

/// The true date on which every test begins.
const START_MS: u64 = 1_800_000_000_000;

pub struct Wires {
    pub network: Arc<Network>,
    pub keyring: Keyring,
    clock: TokioClock,
    crossing: Duration,
    state: Mutex<State>,
    tap: Mutex<Option<Tap>>,
}

/// Sees each message as it leaves one replica for another, and says whether it goes.
type Tap = Box<dyn FnMut(&Arc<Wires>, u8, u8, &PeerMessage) -> bool + Send>;

#[derive(Default)]
pub struct State {
    pub inboxes: [Option<mpsc::Sender<Event>>; REPLICAS],
    /// How far ahead of the true date each replica's clock is.
    pub skews_ms: [i64; REPLICAS],
    /// These keep the shard busy while it decides nothing. They vote to nullify every correct
    /// leader's view, and lead their own with empty blocks.
    pub liars: Vec<u8>,
    /// These leaders date their blocks so far ahead, whatever their clocks say. Those that go behind
    /// also deny that any time has passed.
    pub misdating: (Vec<u8>, i64),
    /// What the liars fill their blocks with. It decides nothing.
    pub padding: Inputs,
    /// What each leg of a block costs. A replica's monotonic clock leaps by that, so its loop runs late.
    pub leg_time: Duration,
    /// The same, for each signature that a replica says that it has checked.
    pub signature_time: Duration,
    worked: [Duration; REPLICAS],
    /// About how long a replica waits for a core, whenever it has something to do.
    pub core_wait: Duration,
    /// Until when each replica stands still.
    pub stalled_until: [Option<tokio::time::Instant>; REPLICAS],
    /// Nothing reaches these, or comes from them.
    pub cut_off: Vec<u8>,
    /// What has been sent to each replica of the other shard.
    pub slices: Vec<(u8, Slice)>,
    /// Which replica has asked which of the other shard's what it has seen.
    pub asked: Vec<(u8, u8)>,
    /// The answers to the other shard's questions of that kind.
    pub seen: Vec<Reach>,
    /// Which replica has told which of another shard's of an epoch.
    pub told: Vec<(u8, ReplicaId)>,
    /// The epochs that replicas have named to the client as their own.
    pub named_epochs: Vec<u32>,
    /// How many of the client's headers have been acknowledged.
    pub witnessed: usize,
    pub statuses: [Option<Status>; REPLICAS],
    pub decisions: Vec<Decision>,
    /// The blocks of the entries that clients have been sent.
    pub excerpted: Vec<Digest>,
    /// The date and the elapsed time of each block that was proposed, and the true date at which it was.
    proposed: BTreeMap<Digest, [u64; 3]>,
    /// The parent of the latest.
    extended: Digest,
}

impl Wires {
    pub fn new(network: Network, keyring: Keyring, round_trip: Duration) -> Arc<Self> {
        let (network, crossing) = (network.into(), (round_trip / 2).max(Duration::from_millis(1)));
        let (clock, state, tap) = Default::default();
        Arc::new(Self { network, keyring, clock, crossing, state, tap })
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn true_date_ms(&self) -> u64 {
        START_MS + self.clock.elapsed().as_millis() as u64
    }

    /// The shard's elapsed time, as a client that had seen a recent block would reckon it.
    pub fn elapsed_ms(&self) -> u64 {
        let state = self.state();
        let first = [0, u32::MAX.into(), self.true_date_ms()];
        let [_, elapsed_ms, then_ms] = *state.proposed.get(&state.extended).unwrap_or(&first);
        elapsed_ms + self.true_date_ms() - then_ms
    }

    /// New attempts at these requests, with nearly the latest deadline that the shard takes.
    pub fn frames(&self, requests: impl IntoIterator<Item = SignedRequest>) -> Vec<Frame> {
        self.keyring.frames(&self.network, self.elapsed_ms() + 9_000, requests)
    }

    fn note_proposal(&self, message: &PeerMessage) {
        let PeerMessage::Proposal(header) = message else { return };
        let mut state = self.state();
        let genesis = (header.height == 1).then_some([0; 3]);
        if let Some([date_ms, elapsed_ms, _]) =
            state.proposed.get(&header.parent).copied().or(genesis)
        {
            let step_ms = header.time_ms.saturating_sub(date_ms).min(u32::MAX.into());
            let times = [header.time_ms, elapsed_ms + step_ms, self.true_date_ms()];
            state.proposed.entry(header.digest()).or_insert(times);
            state.extended = header.parent;
        }
    }

    pub fn deliver(&self, to: u8, event: Event) {
        if let Some(inbox) = &self.state().inboxes[usize::from(to)] {
            _ = inbox.try_send(event);
        }
    }

    pub fn tap(&self, tap: impl FnMut(&Arc<Self>, u8, u8, &PeerMessage) -> bool + Send + 'static) {
        *self.tap.lock().unwrap() = Some(Box::new(tap));
    }

    pub fn untap(&self) {
        *self.tap.lock().unwrap() = None;
    }

    /// Has a liar's message arrive after `delay`, whatever the usual crossing.
    pub fn say(self: &Arc<Self>, liar: u8, to: u8, message: &PeerMessage, delay: Duration) {
        self.note_proposal(message);
        let wires = self.clone();
        let event = Event::Frame(Peer::Replica(SHARD.replica(liar)), encode(message).into());
        tokio::spawn(async move {
            sleep(delay).await;
            if !wires.state().cut_off.contains(&to) {
                wires.deliver(to, event);
            }
        });
    }

    /// A liar's signature on giving up a view.
    pub fn nullify_signature(&self, liar: u8, view: u64) -> Signature {
        self.keyring.replicas[usize::from(liar)].sign(&nullify(view).digest(&self.network))
    }

    pub fn nullify_vote(&self, liar: u8, view: u64) -> PeerMessage {
        let bytes = write_vote(liar, &nullify(view), self.nullify_signature(liar, view));
        PeerMessage::Engine(Channel::Votes, bytes)
    }

    fn lets_through(self: &Arc<Self>, from: u8, to: u8, frame: &Bytes) -> bool {
        let is_cut = self.state().cut_off.iter().any(|index| [from, to].contains(index));
        let mut tap = self.tap.lock().unwrap();
        !is_cut && tap.as_mut().is_none_or(|tap| tap(self, from, to, &decode(frame).unwrap()))
    }

    fn lies(&self, index: u8) -> bool {
        self.state().liars.contains(&index)
    }

    fn post(self: &Arc<Self>, from: u8, to: u8, frame: Bytes) {
        if !self.lets_through(from, to, &frame) {
            return;
        }
        let wires = self.clone();
        tokio::spawn(async move {
            sleep(wires.crossing).await;
            let is_snubbed = wires.lies(to) && !wires.lies(from);
            let message = decode(&frame).unwrap();
            wires.note_proposal(&message);
            match message {
                PeerMessage::Plan(plan) if is_snubbed => wires.nullify(to, plan.view),
                PeerMessage::Proposal(_) if is_snubbed => {}
                _ => wires.deliver(to, Event::Frame(Peer::Replica(SHARD.replica(from)), frame)),
            }
        });
    }

    fn nullify(self: &Arc<Self>, liar: u8, view: u64) {
        let message = self.nullify_vote(liar, view);
        let peers = (0..REPLICAS as u8).filter(|&peer| peer != liar);
        peers.for_each(|peer| self.post(liar, peer, encode(&message).into()));
    }

    /// Whether this is a vote for a correct leader's block.
    fn helps_the_shard(&self, frame: &Bytes) -> bool {
        let PeerMessage::Engine(Channel::Votes, bytes) = decode(frame).unwrap() else {
            return false;
        };
        let (_, vote, _) = read_vote(SHARD, &bytes).unwrap();
        vote.kind != VoteKind::Nullify && !self.lies(leaders::leader(SHARD, vote.view))
    }
}

pub fn nullify(view: u64) -> Vote {
    Vote { shard: SHARD, zero: 0, view, kind: VoteKind::Nullify }
}

/// The vote that a message carries, with its signature.
pub fn vote_in(message: &PeerMessage) -> Option<(Vote, Signature)> {
    let PeerMessage::Engine(Channel::Votes, bytes) = message else { return None };
    read_vote(SHARD, bytes).map(|(_, vote, signature)| (vote, signature))
}

/// One replica's end of the wires.
#[derive(Clone)]
pub struct End {
    pub wires: Arc<Wires>,
    pub index: u8,
}

impl Links for End {
    fn send(&self, to: Peer, frame: Bytes) {
        let Self { wires, index } = self;
        match to {
            Peer::Replica(to) if to.shard != SHARD => match decode(&frame).unwrap() {
                PeerMessage::Slice(slice) => wires.state().slices.push((to.index, *slice)),
                PeerMessage::WantReach => wires.state().asked.push((*index, to.index)),
                PeerMessage::Amended(_) => wires.state().told.push((*index, to)),
                PeerMessage::Seen(seen) => wires.state().seen.push(seen),
                _ => {}
            },
            Peer::Replica(_) if wires.lies(*index) && wires.helps_the_shard(&frame) => {}
            Peer::Replica(to) => wires.post(*index, to.seat().index, frame),
            Peer::Client(_) => match ToClient::from_frame(&frame).unwrap() {
                ToClient::Status(_, status) => {
                    wires.state().statuses[usize::from(*index)] = Some(*status);
                }
                ToClient::Witnessed => wires.state().witnessed += 1,
                ToClient::Amended(it) if it.amendments.is_empty() => {
                    wires.state().named_epochs.push(it.epoch())
                }
                ToClient::Pong(_, _, Some(books)) => {
                    let (header, mut state) = (&books.certified.header, wires.state());
                    let times = [header.time_ms, books.roots.rest.elapsed_ms, header.time_ms];
                    state.proposed.insert(header.digest(), times);
                    state.extended = header.digest();
                }
                ToClient::Entries(_, excerpt) => {
                    let blocks = excerpt.extracts.iter().map(|it| it.finality.header().digest());
                    wires.state().excerpted.extend(blocks);
                }
                ToClient::Decisions { proofs, .. } => {
                    wires.state().decisions.extend(proofs.iter().map(|proof| proof.decision));
                }
                _ => {}
            },
        }
    }

    fn connect(&self, _: ReplicaId) {}

    fn disconnect(&self, _: Peer) {}
}

impl Clock for End {
    fn unix_ms(&self) -> u64 {
        let skew_ms = self.wires.state().skews_ms[usize::from(self.index)];
        self.wires.true_date_ms().saturating_add_signed(skew_ms)
    }

    fn elapsed(&self) -> Duration {
        self.wires.clock.elapsed() + self.wires.state().worked[usize::from(self.index)]
    }

    fn sleep_until(&self, elapsed: Duration) -> BoxFuture<'static, ()> {
        let worked = self.wires.state().worked[usize::from(self.index)];
        self.wires.clock.sleep_until(elapsed.saturating_sub(worked))
    }

    fn worked(&self, legs: u32, signatures: usize) {
        let State { leg_time, signature_time, worked, .. } = &mut *self.wires.state();
        worked[usize::from(self.index)] += *leg_time * legs + *signature_time * signatures as u32;
    }
}

impl Proposer for End {
    /// Long blocks would otherwise follow each other at once, which only slows the test.
    fn delay(&mut self, _: u64) -> Duration {
        let is_padded = self.wires.lies(self.index) && self.wires.state().padding.weight() > 0;
        Duration::from_millis(if is_padded { 45 } else { 0 })
    }

    fn amend(&mut self, plan: &mut Plan) {
        if self.wires.lies(self.index) {
            (plan.inputs, plan.proofs) = (self.wires.state().padding.clone(), Vec::new());
        }
        let (leaders, skew_ms) = &self.wires.state().misdating;
        if leaders.contains(&self.index) {
            plan.time_ms = plan.time_ms.saturating_add_signed(*skew_ms);
            if *skew_ms < 0 {
                (plan.inputs.ahead_ms, plan.inputs.stale_view) = (u16::MAX, 0);
            }
        }
    }
}

//! The replica's one loop: take an event, then do whatever has become possible.

use std::{future::poll_fn, iter, mem, ops::Range, sync::Arc, task::Poll, time::Duration};

use futures::{
    FutureExt, StreamExt,
    channel::mpsc,
    future::{BoxFuture, pending, ready},
    stream::FuturesUnordered,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tallyport_archive::{
    Archive,
    history::{Entries, History, Lookup, Offer, Want, Wants},
};
use tallyport_ledger::Admission;
use tallyport_net::{ClientId, Clock, Event, Events, Links, Peer, Setbacks};
use tallyport_protocol::{
    Digest, Network, Nonce, REPLICAS, ReplicaId, ShardId, TagKeys, Work, decode,
};
use tallyport_store::{Disk, Log, Position};
use tokio::runtime::Handle;

use crate::{
    Error, Limits, Parts, Probes, Proposer, Signer,
    admission::{Accounts, HeldBack, Metered},
    chain::speculation::Speculations,
    chain::{Chain, Finalized},
    consensus::{
        Ballots, Consensus, Trust, Watch,
        engine::{self, Call, Engine, Journal},
    },
    mempool::inbox::Inbox,
    mempool::previews,
    mempool::{RequestQueues, Via},
    messages::{PeerMessage, Post},
    pacemaker::{Clocks, Pace, Reputation, Timeouts},
    relay::proofs::{Collector, Subscribers},
    relay::relayer::{Relayer, SLICE_BYTES},
    service::statements::Reading,
    service::{Pulse, Search, Session, Sessions},
    storage::backup::{Shipper, Step},
    storage::checkpoint::Checkpoints,
    storage::recovery::{self, Recovered},
    sync::{Downloads, Exports, Fetcher, Refill, Rejoin},
};

/// How often the slow timers are looked at.
const TICK: Duration = Duration::from_millis(100);

/// An alarm is not set again for less than this.
const ALARM_SLACK: Duration = Duration::from_millis(1);

/// In one turn, at most so many events are taken from the links, or so many bytes and one frame.
const BURST: usize = 256;
const BURST_BYTES: usize = 256 << 10;

/// How many such turns pass, at most, before the links get one.
const TURNS_BETWEEN_YIELDS: u64 = 16;

/// The most bursts that a proposal waits for.
const GATHERING_TURNS: usize = 16;

/// No block is executed while the disk is this far behind.
const MAX_LOG_BACKLOG_BYTES: u64 = 64 << 20;

/// Its methods are in the modules of the parts that they work on.
pub(crate) struct Node {
    pub network: Arc<Network>,
    pub me: ReplicaId,
    pub limits: Limits,
    pub clock: Arc<dyn Clock>,
    pub rng: ChaCha20Rng,
    pub post: Post,
    pub proposer: Box<dyn Proposer>,
    signer: Arc<dyn Signer>,
    pub tag_keys: TagKeys,

    pub disk: Arc<dyn Disk>,
    pub log: Log,
    pub journal: Journal,
    pub history: History,
    pub checkpoints: Checkpoints,
    pub shipper: Shipper,
    /// Whether this replica knows that it may have forgotten votes.
    pub amnesia: bool,

    pub chain: Chain,
    pub consensus: Consensus,
    pub speculations: Speculations,
    pub ballots: Ballots,
    pub trust: Trust,
    pub reputation: Reputation,
    pub pace: Pace,
    pub clocks: Clocks,
    pub timeouts: Timeouts,
    pub watch: Watch,
    pub mempool: RequestQueues,
    pub previews: previews::Incoming,
    pub outgoing_previews: previews::Outgoing,
    pub inbox: Inbox,
    /// The nonce of each peer that waits to rejoin.
    pub nonces: [Option<Nonce>; REPLICAS],
    pub relayer: Relayer,
    pub collector: Collector,
    pub subscribers: Subscribers,
    pub sessions: Sessions,
    pub pulse: Pulse,
    pub accounts: Accounts,
    pub setbacks: Setbacks,
    pub held_back: HeldBack,
    pub probes: Probes,
    pub work: Work,

    pub rejoin: Option<Rejoin>,
    pub fetcher: Fetcher,
    pub downloads: Downloads,
    pub exports: Exports,
    pub refill: Refill,

    /// Work that waits on the disk, and the engine itself.
    pub chores: FuturesUnordered<BoxFuture<'static, Result<Done, Error>>>,
    background: Option<Handle>,
    calls: mpsc::UnboundedSender<Call>,
    next_tick: Duration,
    /// The shards whose tag keys and links have not been prepared ahead of need.
    unprepared: Range<u16>,
}

/// A chore that has ended.
pub(crate) enum Done {
    Checkpoint { start: Position, height: u64, cured: bool },
    Amnesia,
    Backup(Step),
    Lookup(ClientId),
    Searched(Box<(Search, Lookup)>),
    Read(Box<(Reading, Entries)>),
    Chain(u8),
    Wanted(u8, Want, Wants),
    Offered(u8, Offer),
    Metered(Box<Metered>),
}

/// Recovers from the disk, rejoins the shard, and serves until something fails.
pub async fn serve(parts: Parts<impl Links>) -> Error {
    match Node::open(parts).await {
        Ok((node, events, calls)) => node.run(events, calls).await,
        Err(error) => error,
    }
}

impl Node {
    async fn open(
        parts: Parts<impl Links>,
    ) -> Result<(Self, Events, mpsc::UnboundedReceiver<Call>), Error> {
        let Parts { network, id: me, opening, limits, disk, clock, .. } = parts;
        let mut rng = ChaCha20Rng::from_seed(parts.seed);
        let began = clock.elapsed();
        recovery::claim(&disk, &network, me).await?;
        let archive = Archive::new(parts.store, network.clone(), me.shard);
        let (history, wants) =
            recovery::open_history(&archive, me, &limits, &disk, &clock, &mut rng).await?;
        let Recovered { chain, log, writer, journal, checkpoint, amnesia } =
            recovery::recover(&network, me, opening, &limits, &disk, &history, &mut rng).await?;
        let replayed_bytes = checkpoint.map(|start| log.end().bytes_since(start));
        let took_ms = (clock.elapsed() - began).as_millis() as u64;
        tracing::info!(height = chain.tip().height, amnesia, replayed_bytes, took_ms, "recovered");

        let logged_view = chain.latest_final_view().max(journal.latest_view());
        history.follow(chain.ledger().catalog());
        let (calls, called) = mpsc::unbounded();
        let setbacks = parts.links.setbacks();
        let mut node = Self {
            checkpoints: Checkpoints::new(checkpoint, &limits, &mut rng),
            rejoin: Some(Rejoin::new(logged_view, network.timing(), &mut rng)),
            shipper: Shipper::new(archive, me.index, clock.elapsed()),
            background: parts.background,
            held_back: HeldBack::default(),
            post: Post::new(me, parts.links),
            proposer: parts.proposer,
            signer: parts.signer,
            consensus: Consensus::default(),
            tag_keys: parts.tag_keys,
            speculations: Speculations::default(),
            ballots: Ballots::default(),
            trust: Trust::default(),
            reputation: Reputation::new(network.timing()),
            pace: Pace::new(&network, me.shard),
            clocks: Clocks::default(),
            timeouts: Timeouts::default(),
            watch: Watch::default(),
            mempool: RequestQueues::new(network.clone(), me.shard, limits.queue_weight),
            previews: Default::default(),
            outgoing_previews: Default::default(),
            inbox: Inbox::default(),
            nonces: [None; REPLICAS],
            relayer: Relayer::new(&network, me),
            collector: Collector::new(&network, me, setbacks.clone()),
            subscribers: Subscribers::default(),
            sessions: Sessions::new(),
            pulse: Pulse::new(me.index),
            probes: parts.probes,
            work: Work::default(),
            accounts: Accounts::new(),
            fetcher: Fetcher::default(),
            downloads: Downloads::default(),
            exports: Exports::default(),
            refill: Refill::default(),
            chores: FuturesUnordered::new(),
            next_tick: Duration::ZERO,
            unprepared: 0..network.shards().len() as u16,
            network,
            me,
            limits,
            clock,
            rng,
            disk,
            log,
            journal,
            history,
            amnesia,
            chain,
            calls,
            setbacks,
        };
        node.chores.push(writer.run().map(|error| Err(error.into())).boxed());
        node.in_background(node.history.clone().keep().map(|error| Err(error.into())).boxed());
        node.await_want(wants);
        Ok((node, parts.events, called))
    }

    async fn run(mut self, mut events: Events, mut calls: mpsc::UnboundedReceiver<Call>) -> Error {
        let mut alarm = (Duration::MAX, pending().boxed());
        for turn in 1_u64.. {
            // All that the engine has said is heard first, so that we agree on its view.
            while let Ok(call) = calls.try_recv() {
                self.on_call(call);
            }
            let wake = self.advance().min(self.accounts.due().unwrap_or(Duration::MAX));
            self.pace.expect_to_run(wake);
            if let Some(turn) = self.consensus.turn.take().or_else(|| self.turn_ahead()) {
                self.gather(&mut events).await;
                self.take_turn(turn).await;
                continue;
            }
            if alarm.0.abs_diff(wake) >= ALARM_SLACK {
                alarm = (wake, self.clock.sleep_until(wake));
            }
            let now = self.clock.elapsed();
            let quiet = self.coalesce_until().unwrap_or_default().min(wake).saturating_sub(now);
            self.post.coalesce_wakeups(quiet.min(self.longest_coalescing()));
            let is_busy = self.accounts.due().is_some_and(|due| due <= now);
            tokio::select! {
                biased;
                Some(call) = calls.next() => self.on_call(call),
                Some(done) = self.chores.next() => match done {
                    Ok(done) => self.on_done(done),
                    Err(error) => return error,
                },
                event = events.recv() => {
                    let Some(event) = event else { break };
                    self.take_events(Some(event), &mut events);
                }
                () = ready(()), if is_busy => {
                    self.handle_events();
                }
                () = &mut alarm.1 => alarm.0 = Duration::MAX,
            }
            if is_busy || turn % TURNS_BETWEEN_YIELDS == 0 {
                yield_now().await;
            }
        }
        Error::Stopped("network")
    }

    /// Queues a burst of the events that are waiting, handles some, and returns whether it did.
    fn take_events(&mut self, first: Option<Event>, events: &mut Events) -> bool {
        let mut bytes = 0;
        for event in first.into_iter().chain(iter::from_fn(|| events.try_recv().ok())).take(BURST) {
            bytes += if let Event::Frame(_, frame) = &event { frame.len() } else { 0 };
            self.receive(event);
            if bytes >= BURST_BYTES {
                break;
            }
        }
        self.handle_events()
    }

    /// Lets the links hand over what has reached the machine, until they have twice had nothing. A
    /// proposer that woke late would otherwise leave all that it slept through out of its block.
    async fn gather(&mut self, events: &mut Events) {
        let mut quiet_turns = 0;
        for _ in 0..GATHERING_TURNS {
            yield_now().await;
            quiet_turns = if self.take_events(None, events) { 0 } else { quiet_turns + 1 };
            if quiet_turns == 2 {
                break;
            }
        }
    }

    /// Starts a chore that keeps off the replica's thread, if there is another.
    pub(crate) fn in_background(&mut self, chore: BoxFuture<'static, Result<Done, Error>>) {
        self.chores.push(match &self.background {
            Some(runtime) => {
                runtime.spawn(chore).map(|it| it.unwrap_or(Err(Error::Broken))).boxed()
            }
            None => chore,
        });
    }

    pub(crate) fn on_done(&mut self, done: Done) {
        match done {
            Done::Checkpoint { start, height, cured } => {
                self.checkpoint_saved(start, height, cured)
            }
            Done::Amnesia => self.rejoin.iter_mut().for_each(Rejoin::marked),
            Done::Backup(step) => {
                let now = self.clock.elapsed();
                let work = self.shipper.step(step, &self.chain, &self.log, now, &mut self.rng);
                self.back_up(work);
            }
            Done::Lookup(client) => self.lookup_done(client),
            Done::Searched(searched) => self.searched(searched.0, searched.1),
            Done::Read(read) => self.entries_read(read.0, read.1),
            Done::Chain(peer) => self.chain_answered(peer),
            Done::Wanted(peer, want, wants) => self.ask_for_history(peer, want, wants),
            Done::Offered(peer, offer) => self.send_history(peer, offer),
            Done::Metered(metered) => self.on_metered(*metered),
        }
    }

    /// A frame that does not decode is dropped like one that was lost.
    pub(crate) fn on_event(&mut self, event: Event) {
        match event {
            Event::Joined(client, rights) => _ = self.sessions.insert(client, Session::new(rights)),
            Event::Left(Peer::Client(client)) => {
                self.sessions.remove(&client);
                self.pulse.left(client);
                self.collector.client_left(client);
            }
            Event::Left(Peer::Replica(peer)) if peer.shard == self.me.shard => {
                self.timeouts.hung_up(peer.index);
            }
            Event::Left(Peer::Replica(outsider)) => {
                self.subscribers.left(outsider);
                self.collector.source_left(outsider, self.clock.elapsed());
            }
            Event::Frame(Peer::Client(client), frame) => self.on_client(client, &frame),
            Event::Frame(Peer::Replica(sender), frame) if sender.shard != self.me.shard => {
                match (frame.len() <= SLICE_BYTES).then(|| decode(&frame)) {
                    Some(Ok(message)) => self.on_outsider(sender, message, frame.len()),
                    _ => self.setbacks.dropped("malformed", 1),
                }
            }
            Event::Frame(Peer::Replica(sender), frame) => {
                match decode(&frame).ok().filter(|_| sender != self.me) {
                    Some(message) => self.on_peer(sender.index, message, frame.len()),
                    None => self.setbacks.dropped("malformed", 1),
                }
            }
        }
    }

    fn on_outsider(&mut self, sender: ReplicaId, message: PeerMessage, frame_bytes: usize) {
        match message {
            PeerMessage::Slice(slice) => self.on_slice(sender, slice, frame_bytes),
            PeerMessage::Previews(previews) => self.on_previews(sender, previews),
            PeerMessage::Subscribe(subscription) => self.on_subscription(sender, subscription),
            PeerMessage::Proofs(blocks) => {
                self.collector.received(sender, blocks, self.clock.elapsed(), &mut self.rng);
            }
            _ => self.setbacks.dropped("malformed", 1),
        }
    }

    fn on_peer(&mut self, peer: u8, message: PeerMessage, frame_bytes: usize) {
        let now = self.clock.elapsed();
        match message {
            PeerMessage::Engine(channel, bytes) => self.on_engine_message(peer, channel, bytes),
            PeerMessage::Plan(plan) => self.on_plan(peer, plan, frame_bytes),
            PeerMessage::Proposal(header) => self.on_proposal(peer, *header),
            PeerMessage::Tags(view, tags) => self.relayer.keep_tags(peer, view, tags),
            PeerMessage::Requests(requests) => self.on_requests(Via::Peer(peer), requests),
            PeerMessage::SecondHand(requests) => self.on_requests(Via::SecondHand(peer), requests),
            PeerMessage::Rejoin(nonce) => {
                self.nonces[usize::from(peer)] = Some(nonce);
                self.post.to_peers([peer], &PeerMessage::Tip(self.chain.tip().view));
            }
            PeerMessage::Tip(view) => self.on_tip(peer, view),
            PeerMessage::WantBlock(digest) => self.on_want_block(peer, digest),
            PeerMessage::Block(block) => self.on_block(block),
            PeerMessage::WantChain(after) => self.on_want_chain(peer, after),
            PeerMessage::Chain(blocks) => self.on_chain(peer, blocks),
            PeerMessage::Custody(custody) => self.downloads.heard_custody(peer, custody),
            PeerMessage::Pruned => self.on_pruned(peer),
            PeerMessage::WantChunk(request) => {
                let chunk = self.exports.chunk(
                    Peer::Replica(self.me.shard.replica(peer)),
                    request,
                    &self.chain,
                    now,
                );
                self.post.to_peers([peer], &PeerMessage::Chunk(chunk));
            }
            PeerMessage::Chunk(chunk) => self.on_chunk(peer, chunk),
            PeerMessage::WantHistory(start, end) => {
                self.on_want_history(peer, Want::Blocks(start..end))
            }
            PeerMessage::History(blocks) => self.history.heard(peer, Offer::Blocks(blocks)),
            PeerMessage::WantIndex(carrier, digest) => {
                self.on_want_history(peer, Want::Index(carrier, digest))
            }
            PeerMessage::Index(index) => self.history.heard(peer, Offer::Index(index)),
            PeerMessage::WantArchived => self.on_want_history(peer, Want::Archived),
            PeerMessage::Archived(below) => self.history.heard(peer, Offer::Archived(below)),
            PeerMessage::Hearsay(signer, vote) => {
                self.watch.compare(&self.network, self.me.shard.replica(signer), vote);
            }
            PeerMessage::Pressure(wish_ms) => self.pace.pressure.heard(peer, wish_ms),
            PeerMessage::Clock(unix_ms) => {
                self.clocks.heard(peer, unix_ms, now, self.network.timing())
            }
            PeerMessage::Previews(previews) => {
                self.on_previews(self.me.shard.replica(peer), previews)
            }
            PeerMessage::Slice(slice) => {
                self.on_slice(self.me.shard.replica(peer), slice, frame_bytes)
            }
            PeerMessage::Subscribe(_) | PeerMessage::Proofs(_) => {}
        }
    }

    /// Does whatever has become possible, and returns when to look again.
    fn advance(&mut self) -> Duration {
        let now = self.clock.elapsed();
        self.pace.ran(now);
        if self.next_tick <= now {
            self.next_tick = now + TICK;
            self.tick(now);
        }
        if self.log.backlog_bytes() > MAX_LOG_BACKLOG_BYTES {
            return self.next_tick;
        }
        let mut missing = Vec::from_iter(self.apply_final_blocks());
        self.rejoin_if_ready();
        let wakes = [
            self.answer_engine(&mut missing),
            self.fetch(missing),
            self.chase_certificates(now),
            self.watch_view(now),
            self.send_previews(now),
            self.collect_proofs(now),
        ];
        // Blocks wake a replica that votes often enough, and each wake-up costs more than a tick.
        let tick =
            self.next_tick + if self.consensus.is_voting() { TICK * 2 } else { Duration::ZERO };
        wakes.into_iter().flatten().fold(tick, Duration::min)
    }

    fn tick(&mut self, now: Duration) {
        // A little at a time, so that neither the start nor the first busy block waits for it.
        // A replica that has restarted leads again within a second, and needs its links by then.
        for shard in self.unprepared.by_ref().take(5).map(ShardId) {
            self.tag_keys.prepare(shard);
            // A dial takes several round trips, and the first load would otherwise start them all.
            if !self.pace.crossing().is_zero() && shard != self.me.shard {
                shard.replicas().for_each(|replica| self.post.connect(replica));
            }
        }
        self.ask_to_rejoin();
        self.retell_clock(now);
        self.answer_waiting_reads();
        self.answer_waiting_readers();
        self.resume_lookups();
        self.answer_probes();
        self.tend_download(now);
        self.exports.expire(now);
        self.previews.expire(now);
        self.checkpoint_if_due();
        let work = self.shipper.tick(now);
        self.back_up(work);
    }

    fn back_up(&mut self, work: Option<BoxFuture<'static, Step>>) {
        if let Some(work) = work {
            self.in_background(work.map(|step| Ok(Done::Backup(step))).boxed());
        }
    }

    /// Applies every block that is known to be final, up to one that is missing, which it returns.
    fn apply_final_blocks(&mut self) -> Option<Digest> {
        let height = self.chain.tip().height;
        let missing = loop {
            match self.chain.finalize(Some(&self.log)) {
                Ok(blocks) if blocks.is_empty() => break None,
                Ok(blocks) => {
                    self.take_pulse(&blocks);
                    blocks.into_iter().for_each(|block| self.on_final(block));
                }
                Err(missing) => break Some(missing),
            }
        };
        if self.chain.tip().height > height {
            self.history.follow(self.chain.ledger().catalog());
            self.chain
                .certified()
                .iter()
                .for_each(|tip| self.watch.compare_all(&self.network, tip));
            if self.consensus.is_voting() {
                self.send_slices();
            }
            self.answer_waiting_reads();
            self.answer_waiting_readers();
            let latest_ms = self.date_ms().saturating_add(self.network.rules().id_lead_ms.into());
            self.mempool.sweep(self.chain.ledger().settled(), latest_ms, self.clock.elapsed());
            self.inbox.sweep(self.chain.ledger().settled());
        }
        missing
    }

    fn on_final(&mut self, finalized: Finalized) {
        self.watch_final(&finalized.block.header);
        let inputs = &finalized.block.inputs;
        match &mut self.rejoin {
            Some(rejoin) => rejoin.saw_final(&finalized.block),
            None => {
                self.announce(&finalized);
                self.relay_proofs(&finalized);
                self.count_work(&finalized);
                self.reputation.score(
                    &finalized.block.header,
                    inputs.weight(),
                    self.clock.elapsed(),
                );
            }
        }
        // A request that the block deferred is still fresh, and waits for another.
        let (settled, time_ms) = (self.chain.ledger().settled(), self.chain.tip().time_ms);
        let requests = inputs.requests.iter().map(|signed| &signed.request);
        let now = self.clock.elapsed();
        for request in requests {
            match settled.admission(request.key, time_ms) {
                Some(Admission::Fresh) => self.setbacks.deferred("window_full", 1),
                _ => self.mempool.remove(request, now),
            }
        }
        self.nonces.iter_mut().for_each(|nonce| _ = nonce.take_if(|n| inputs.nonces.contains(n)));
        recovery::record(&self.history, finalized);
    }

    pub(crate) fn start_engine(&mut self) -> &mut Engine {
        let setup = engine::Setup {
            network: self.network.clone(),
            me: self.me,
            signer: self.signer.clone(),
            clock: self.clock.clone(),
            post: self.post.clone(),
            journal: self.journal.clone(),
            calls: self.calls.clone(),
            seed: self.rng.random(),
        };
        let (engine, running) = Engine::start(setup, self.chain.tip(), self.chain.certificate());
        self.timeouts.entered = self.clock.elapsed();
        self.chores.push(running.map(|()| Err(Error::Stopped("consensus engine"))).boxed());
        self.consensus.start(engine, self.chain.tip().view)
    }
}

/// Lets the runtime's other tasks run, whatever the runtime.
pub(crate) async fn yield_now() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

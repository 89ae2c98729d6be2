//! The client's logic: calls, events and time go in, and frames and answers come out.
//!
//! | File | Knows |
//! |---|---|
//! | [`waits`] | Which decisions are awaited, and when to ask again |
//! | [`window`] | Whether a cooperative may send another request |
//! | [`backlog`] | Whether another would wait too long |
//! | [`questions`] | Which reads, status questions and chunks are unanswered |
//! | [`entries`] | Whether an answer has a cooperative's next entries |
//! | [`routes`] | Which replicas to follow, ask and avoid |
//! | [`outbox`] | When to cut a frame |
//! | [`verifier`] | Which headers are final |

mod backlog;
mod entries;
mod outbox;
mod questions;
mod routes;
mod verifier;
mod waits;
mod window;

use std::{sync::Arc, time::Duration};

use rand::rngs::StdRng;
use tallyport_net::{Event, Peer};
use tallyport_protocol::{
    AccountId, BalanceProof, Block, Certified, CooperativeId, DecisionProof, Finality, Network,
    ProofError, REPLICAS, ReplicaId, RequestId, RequestKey, ShardId, decode,
    wire::{Chunk, ChunkRequest, MAX_EXTRACTS, Serial, Status, ToClient},
};
use tokio::sync::oneshot;

pub(crate) use self::{entries::Reading, outbox::Output, waits::Submission};
use self::{
    questions::{Question, Questions},
    routes::Routes,
    verifier::Verifier,
    waits::Waits,
};
use crate::{Balance, Config, Decided, Error, Found, Heights, answers::Evidence, clock::Moment};

/// The longest wait for a replica's status.
const STATUS_PATIENCE: Duration = Duration::from_secs(2);

/// An answer to come. If there will be none, its sender is dropped.
pub(crate) type Answer<T> = oneshot::Receiver<T>;

/// What no correct replica would have said.
#[derive(Debug, thiserror::Error)]
enum Lie {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the block is older than was asked for")]
    Stale,
    #[error("it accuses a replica without proof")]
    Slander,
    #[error("it leaves out the cooperative's next entry")]
    Gap,
}

pub(crate) struct Core {
    network: Arc<Network>,
    deadline: Duration,
    rng: StdRng,
    heights: Heights,
    verifier: Verifier,
    routes: Routes,
    waits: Waits,
    questions: Questions,
    stopped: bool,
}

impl Core {
    pub fn new(network: Arc<Network>, config: Config, mut rng: StdRng) -> Self {
        Self {
            deadline: config.deadline,
            verifier: Verifier::new(network.clone()),
            routes: Routes::new(&network, &mut rng),
            waits: Waits::new(&network, &config),
            heights: config.heights,
            questions: Questions::default(),
            stopped: false,
            network,
            rng,
        }
    }

    pub fn heights(&self) -> &Heights {
        &self.heights
    }

    pub fn new_id(&mut self, now_ms: u64) -> RequestId {
        RequestId::new(now_ms, &mut self.rng)
    }

    pub fn warm_up(&mut self, now: Moment) {
        for shard in self.network.shards() {
            shard.replicas().for_each(|replica| self.routes.outbox.connect(replica));
            self.routes.follow(now, shard);
        }
    }

    pub fn has_room(&self, now: Moment, submitter: CooperativeId, shards: &[ShardId]) -> bool {
        self.waits.has_room(now, submitter, shards)
    }

    pub fn submit(
        &mut self,
        now: Moment,
        now_ms: u64,
        submission: Submission,
    ) -> Result<Answer<Result<Decided, Error>>, Error> {
        self.check_running(submission.key())?;
        self.waits.submit(now, now_ms, submission, &mut self.routes)
    }

    pub fn lookup(
        &mut self,
        now: Moment,
        home: ShardId,
        key: RequestKey,
    ) -> Result<Answer<Result<Found, Error>>, Error> {
        self.check_running(key)?;
        self.waits.lookup(now, home, key, &mut self.routes)
    }

    pub fn read(&mut self, now: Moment, shard: ShardId, account: AccountId) -> Answer<Balance> {
        let (reply, answer) = oneshot::channel();
        let min_height = self.heights.get(shard);
        let question = Question::Read { shard, account, min_height, reply };
        self.ask(now, question, now.saturating_add(self.deadline));
        answer
    }

    pub fn status(&mut self, now: Moment, replica: ReplicaId) -> Answer<Status> {
        let (reply, answer) = oneshot::channel();
        let deadline = now + STATUS_PATIENCE.min(self.deadline);
        self.ask(now, Question::Status { replica, reply }, deadline);
        answer
    }

    /// Asks for a chunk. Only its header is verified.
    pub fn chunk(
        &mut self,
        now: Moment,
        replica: ReplicaId,
        request: ChunkRequest,
        deadline: Moment,
    ) -> Answer<Chunk> {
        let (reply, answer) = oneshot::channel();
        self.ask(now, Question::Chunk { replica, request, reply }, deadline);
        answer
    }

    /// Asks for a block. None of it is verified.
    pub fn block(
        &mut self,
        now: Moment,
        replica: ReplicaId,
        height: u64,
        deadline: Moment,
    ) -> Answer<Arc<Block>> {
        let (reply, answer) = oneshot::channel();
        self.ask(now, Question::Block { replica, height, reply }, deadline);
        answer
    }

    /// A shard's replicas, the likeliest to answer first.
    pub fn ranked(&self, now: Moment, shard: ShardId) -> [ReplicaId; REPLICAS] {
        self.routes.ranked(now, shard)
    }

    /// Avoids a replica that has been caught lying.
    pub fn shun(&mut self, now: Moment, replica: ReplicaId) {
        self.routes.shun(now, replica);
        self.questions.give_up_on(now, replica, &mut self.routes);
    }

    /// Takes in what has happened, does what is due, and returns what the links must do.
    pub fn turn(&mut self, now: Moment, events: impl Iterator<Item = Event>) -> Vec<Output> {
        let messages = Vec::from_iter(events.filter_map(|event| self.open(now, event)));
        let mut needed = Vec::new();
        for (from, message) in &messages {
            let is_awaited = |serial: &Serial| self.questions.awaiting(*serial, *from).is_some();
            match message {
                ToClient::Decisions { finality, proofs }
                    if proofs.iter().any(|proof| self.waits.wants(from.shard, &proof.decision)) =>
                {
                    needed.push(&finality.certified);
                }
                ToClient::Balance(serial, proof) if is_awaited(serial) => {
                    needed.push(&proof.certified)
                }
                ToClient::Entries(serial, excerpt) if is_awaited(serial) => {
                    needed.push(&excerpt.latest.certified);
                    needed.extend(excerpt.extracts.iter().map(|proof| &proof.finality.certified));
                }
                _ => {}
            }
        }
        self.verifier.verify_together(needed.into_iter(), &mut self.rng);
        for (from, message) in messages {
            if let Err(lie) = self.hear(now, from, message) {
                tracing::warn!(replica = %from, "shunning a replica: {lie}");
                self.shun(now, from);
            }
        }
        self.waits.tick(now, &mut self.routes);
        self.questions.tick(now, &mut self.routes);
        self.routes.outbox.flush(now)
    }

    /// When the next turn is needed if nothing happens, unless nothing is outstanding.
    pub fn next_due(&self) -> Option<Moment> {
        let due = [self.waits.next_due(), self.questions.next_due(), self.routes.outbox.next_due()];
        due.into_iter().flatten().min()
    }

    /// Ends every wait, now and from now on.
    pub fn stop(&mut self) {
        self.stopped = true;
        self.waits.abandon();
        self.questions = Questions::default();
    }

    fn check_running(&self, key: RequestKey) -> Result<(), Error> {
        if self.stopped { Err(Error::Unknown { key, too_old: false }) } else { Ok(()) }
    }

    fn ask(&mut self, now: Moment, question: Question, deadline: Moment) {
        if !self.stopped {
            self.questions.ask(now, question, deadline, &mut self.routes);
        }
    }

    /// Returns the message in an event, if it has one that is worth hearing.
    fn open(&mut self, now: Moment, event: Event) -> Option<(ReplicaId, ToClient)> {
        match event {
            Event::Frame(Peer::Replica(from), frame) => match decode(&frame) {
                // These could spoil a batch of signatures unasked, again and again.
                Ok(ToClient::Decisions { .. } | ToClient::Balance(..))
                    if self.routes.is_shunned(now, from) => {}
                Ok(ToClient::Entries(_, excerpt)) if excerpt.extracts.len() > MAX_EXTRACTS => {
                    self.shun(now, from);
                }
                Ok(message) => return Some((from, message)),
                Err(_) => self.shun(now, from),
            },
            Event::Left(Peer::Replica(replica)) => {
                self.routes.left(now, replica);
                self.questions.give_up_on(now, replica, &mut self.routes);
            }
            _ => {}
        }
        None
    }

    fn hear(&mut self, now: Moment, from: ReplicaId, message: ToClient) -> Result<(), Lie> {
        match message {
            ToClient::Decisions { finality, proofs } => {
                self.on_decisions(now, from, finality, proofs)?;
            }
            ToClient::Balance(serial, proof) => self.on_balance(now, from, serial, *proof)?,
            ToClient::Status(serial, status) => self.on_status(now, from, serial, *status)?,
            ToClient::Snapshot(serial, chunk) => self.on_chunk(now, from, serial, *chunk)?,
            ToClient::Entries(serial, excerpt) => self.on_entries(now, from, serial, *excerpt)?,
            ToClient::EntriesGone(serial, kept_after) => {
                self.on_entries_gone(from, serial, kept_after)
            }
            ToClient::Block(serial, block) => self.on_block(from, serial, block),
            ToClient::TooOld(keys) => self.waits.too_old(now, from, &keys, &mut self.routes),
            ToClient::Busy(keys) => self.waits.busy(now, from, &keys),
            ToClient::Unavailable(serial) => {
                self.questions.declined(now, from, serial, &mut self.routes)
            }
        }
        Ok(())
    }

    fn on_decisions(
        &mut self,
        now: Moment,
        from: ReplicaId,
        mut finality: Finality,
        mut proofs: Vec<DecisionProof>,
    ) -> Result<(), Lie> {
        let height = finality.header().height;
        self.routes.delivered(from, height);
        proofs.retain(|proof| self.waits.wants(from.shard, &proof.decision));
        if proofs.is_empty() {
            return Ok(());
        }
        finality.check_chain()?;
        self.accept(now, from.shard, &mut finality.certified)?;
        let finality = Arc::new(finality);
        let mut news = None;
        for proof in proofs {
            proof.check(finality.header())?;
            let evidence = Evidence { finality: finality.clone(), proof };
            news = self.waits.record(now, from.shard, evidence, &mut self.routes).or(news);
        }
        self.routes.progressed(now, from.shard);
        if let Some(awaited) = news {
            self.routes.delivered_first(now, from, height, awaited);
        }
        Ok(())
    }

    fn on_balance(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        mut proof: BalanceProof,
    ) -> Result<(), Lie> {
        let Some(&Question::Read { shard, account, min_height, .. }) =
            self.questions.awaiting(serial, from)
        else {
            return Ok(());
        };
        let height = proof.certified.header.height;
        if height < min_height {
            return Err(Lie::Stale);
        }
        self.accept(now, shard, &mut proof.certified)?;
        let account = proof.check(&self.network, account)?;
        self.routes.favour(from);
        if let Some(Question::Read { reply, .. }) = self.questions.close(serial) {
            let _ = reply.send(Balance { account, shard, height, proof });
        }
        Ok(())
    }

    fn on_status(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        mut status: Status,
    ) -> Result<(), Lie> {
        if let Some(Question::Status { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Status { reply, .. }) = self.questions.close(serial)
        {
            if let Some(tip) = &mut status.tip {
                self.accept(now, from.shard, tip)?;
            }
            status.check_streams(&self.network)?;
            let proofs = &status.equivocations;
            if !proofs.is_sorted_by(|a, b| a.replica < b.replica)
                || proofs.iter().any(|proof| proof.replica.shard != from.shard)
                || proofs.iter().any(|proof| proof.verify(&self.network).is_err())
            {
                return Err(Lie::Slander);
            }
            let _ = reply.send(status);
        }
        Ok(())
    }

    fn on_chunk(
        &mut self,
        now: Moment,
        from: ReplicaId,
        serial: Serial,
        mut chunk: Chunk,
    ) -> Result<(), Lie> {
        if let Some(Question::Chunk { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Chunk { reply, .. }) = self.questions.close(serial)
        {
            self.accept(now, from.shard, &mut chunk.certified)?;
            let _ = reply.send(chunk);
        }
        Ok(())
    }

    fn on_block(&mut self, from: ReplicaId, serial: Serial, block: Arc<Block>) {
        if let Some(Question::Block { .. }) = self.questions.awaiting(serial, from)
            && let Some(Question::Block { reply, .. }) = self.questions.close(serial)
        {
            let _ = reply.send(block);
        }
    }

    /// Verifies a header and learns from it. Every answer passes here before its caller gets it, so
    /// a read that starts afterwards accepts nothing older.
    fn accept(
        &mut self,
        now: Moment,
        shard: ShardId,
        certified: &mut Certified,
    ) -> Result<(), ProofError> {
        self.verifier.verify(shard, certified, &mut self.rng)?;
        self.heights.raise(shard, certified.header.height);
        self.routes.saw(now, &certified.header);
        Ok(())
    }
}

/// Some of one shard's replicas.
#[derive(Clone, Copy, Default)]
struct ReplicaSet(u8);

impl ReplicaSet {
    fn contains(self, replica: ReplicaId) -> bool {
        self.0 & (1 << replica.index) != 0
    }

    /// Returns whether the replica is new to the set.
    fn insert(&mut self, replica: ReplicaId) -> bool {
        let new = !self.contains(replica);
        self.0 |= 1 << replica.index;
        new
    }

    fn len(self) -> usize {
        self.0.count_ones() as usize
    }
}

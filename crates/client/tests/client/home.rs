//! A home that keeps the rule of deadlines, and is otherwise as slow or as broken as a test wants.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyport_client::{Config, Decided, Error};
use tallyport_protocol::{
    LapseQuestion, Outcome, ReplicaId, RequestKey, SignedRequest,
    wire::{Serial, ToClient, ToReplica},
};
use tokio::{task::unconstrained, time::Instant};

use crate::stage::{HOME, Stage, frames_in};

/// The time from one block to the next.
pub const BLOCK_MS: u64 = 100;

pub struct Home {
    pub stage: Stage,
    /// How many requests a block starts. With none there is no quorum, and no block.
    pub speed: Option<usize>,
    /// Whether it starts the newest first.
    pub is_stack: bool,
    /// How many blocks pass from a start to its commit.
    pub blocks_to_decide: u64,
    /// The replicas that drop every frame.
    pub swallowers: Vec<ReplicaId>,
    /// How many copies of requests have been sent.
    pub copies: usize,
    /// The waiting requests, and the latest deadline of each.
    pub queue: VecDeque<SignedRequest>,
    pub deadlines_ms: BTreeMap<RequestKey, u64>,
    /// How long each call took to commit, or to lapse.
    pub committed: Vec<Duration>,
    pub lapsed: BTreeMap<RequestKey, Duration>,
    height: u64,
    used: BTreeSet<RequestKey>,
    started: VecDeque<(u64, SignedRequest)>,
    questions: Vec<(ReplicaId, Serial, LapseQuestion)>,
    calls: FuturesUnordered<BoxFuture<'static, (Duration, Result<Decided, Error>)>>,
}

impl Home {
    pub fn new(speed: usize) -> Self {
        Self {
            stage: Stage::with(Config { deadline: Duration::from_secs(60), ..Config::default() }),
            speed: Some(speed),
            is_stack: false,
            blocks_to_decide: 0,
            swallowers: Vec::new(),
            copies: 0,
            queue: VecDeque::new(),
            deadlines_ms: BTreeMap::new(),
            committed: Vec::new(),
            lapsed: BTreeMap::new(),
            height: 0,
            used: BTreeSet::new(),
            started: VecDeque::new(),
            questions: Vec::new(),
            calls: FuturesUnordered::new(),
        }
    }

    pub fn submit(&mut self, request: SignedRequest) {
        let (began, call) = (Instant::now(), self.stage.client.submit(request));
        self.calls.push(call.map(move |answer| (began.elapsed(), answer)).boxed());
    }

    /// For so many blocks' time, offers so many transfers to these payees in each.
    pub async fn run(&mut self, blocks: u64, offered: usize, payees: &[u32]) {
        for _ in 0..blocks {
            (0..offered).for_each(|_| self.submit(self.stage.transfer(payees)));
            self.listen(BLOCK_MS - 1).await;
            self.speed.inspect(|&speed| self.make_block(speed));
            self.listen(1).await;
        }
    }

    /// Lets every call end, checks that nothing starts which has lapsed, and returns the longest wait.
    pub async fn finish(&mut self) -> Duration {
        while !self.calls.is_empty() {
            self.run(1, 0, &[]).await;
        }
        let speed = self.speed.replace(usize::MAX);
        self.run(50, 0, &[]).await;
        self.speed = speed;
        assert!(self.lapsed.keys().all(|key| !self.used.contains(key)), "a lapsed attempt started");
        *self.committed.iter().chain(self.lapsed.values()).max().unwrap()
    }

    async fn listen(&mut self, ms: u64) {
        for (to, message) in self.stage.heard_after(ms).await.0 {
            for frame in frames_in(&message) {
                self.copies += frame.requests().count();
                for signed in frame.requests().filter(|_| !self.swallowers.contains(&to)) {
                    let deadline_ms =
                        self.deadlines_ms.entry(signed.request.key).or_insert_with(|| {
                            self.queue.push_back(signed.clone());
                            0
                        });
                    *deadline_ms = frame.start_by_ms.max(*deadline_ms);
                }
            }
            if let ToReplica::AskLapse(serial, question) = message {
                self.questions.push((to, serial, question));
            }
        }
        while let Some(Some((took, answer))) = unconstrained(self.calls.next()).now_or_never() {
            match answer {
                Ok(_) => self.committed.push(took),
                Err(Error::Lapsed { key, proof }) => {
                    assert!(proof.lapsed().any(|it| it == key));
                    self.lapsed.insert(key, took);
                }
                Err(error) => panic!("{error}"),
            }
        }
    }

    fn make_block(&mut self, speed: usize) {
        let (stage, clock_ms) = (&self.stage, self.stage.elapsed_ms());
        self.height += 1;
        stage.set_tip(self.height);
        self.deadlines_ms.retain(|key, it| clock_ms <= *it && !self.used.contains(key));
        self.queue.retain(|it| self.deadlines_ms.contains_key(&it.request.key));
        for _ in 0..speed.min(self.queue.len()) {
            let next = if self.is_stack { self.queue.pop_back() } else { self.queue.pop_front() };
            self.used.extend(next.iter().map(|it| it.request.key));
            self.started.extend(next.map(|it| (self.height + self.blocks_to_decide, it)));
        }
        let mut decided = BTreeMap::<_, Vec<_>>::new();
        while let Some((_, signed)) = self.started.pop_front_if(|it| it.0 <= self.height) {
            let commit = stage.shards.decision(&signed, Outcome::Committed);
            for shard in signed.request.shards(&stage.shards.network) {
                decided.entry(shard).or_default().push(commit);
            }
        }
        for (shard, decisions) in decided {
            stage.say(shard.replica(6), stage.shards.block(shard, self.height, &decisions));
        }
        for (from, serial, question) in self.questions.extract_if(.., |it| it.2.until_ms < clock_ms)
        {
            assert_eq!(from.shard, HOME);
            let answer =
                stage.shards.lapse_answer(from, &question, |key| !self.used.contains(&key));
            stage.say(from, ToClient::Lapsed(serial, answer));
        }
    }
}

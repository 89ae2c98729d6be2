//! A home that keeps the rule of deadlines, and is otherwise as slow or as broken as a test wants.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyport_client::{Config, Decided, Error};
use tallyport_protocol::{
    CooperativeId, Header, Outcome, Reason, ReplicaId, RequestKey, SignedRequest,
};
use tokio::{task::unconstrained, time::Instant};

use crate::stage::{HOME, Stage, frames_in};

/// The time from one block to the next.
pub const BLOCK_MS: u64 = 100;

pub const EXPIRED: Outcome = Outcome::Aborted { reason: Reason::Expired, leg: 0 };

pub struct Home {
    pub stage: Stage,
    /// How many requests a block starts. With none there is no quorum, and no block.
    pub speed: Option<usize>,
    /// Whether it starts the newest first.
    pub is_stack: bool,
    /// How many blocks pass from a start to its commit.
    pub blocks_to_decide: u64,
    /// A payee whose transfers take so many blocks instead.
    pub slow_payee: Option<(CooperativeId, u64)>,
    /// The replicas that drop every frame.
    pub swallowers: Vec<ReplicaId>,
    /// How many decisions its headers count for each block, with those of other cooperatives.
    pub decided_per_block: Option<u64>,
    /// How many copies of requests have been sent.
    pub copies: usize,
    /// The waiting requests, and the latest deadline of each.
    pub queue: VecDeque<SignedRequest>,
    pub deadlines_ms: BTreeMap<RequestKey, u64>,
    /// How long each call took to commit, or to be aborted after its lapse.
    pub committed: Vec<Duration>,
    pub lapsed: BTreeMap<RequestKey, Duration>,
    pub may_refuse: bool,
    pub refused: usize,
    /// The fewest calls that were open when one was refused.
    pub least_backlog_refused: usize,
    height: u64,
    used: BTreeSet<RequestKey>,
    started: VecDeque<(u64, SignedRequest)>,
    cancellations: Vec<SignedRequest>,
    calls: FuturesUnordered<BoxFuture<'static, (Duration, Result<Decided, Error>)>>,
}

impl Home {
    pub fn new(speed: usize) -> Self {
        Self {
            stage: Stage::with(Config { deadline: Duration::from_secs(60), ..Config::default() }),
            speed: Some(speed),
            is_stack: false,
            blocks_to_decide: 0,
            slow_payee: None,
            swallowers: Vec::new(),
            decided_per_block: None,
            copies: 0,
            queue: VecDeque::new(),
            deadlines_ms: BTreeMap::new(),
            committed: Vec::new(),
            lapsed: BTreeMap::new(),
            may_refuse: false,
            refused: 0,
            least_backlog_refused: usize::MAX,
            height: 0,
            used: BTreeSet::new(),
            started: VecDeque::new(),
            cancellations: Vec::new(),
            calls: FuturesUnordered::new(),
        }
    }

    pub fn submit(&mut self, request: SignedRequest) {
        let (began, call) = (Instant::now(), self.stage.client.submit(request));
        self.calls.push(call.map(move |answer| (began.elapsed(), answer)).boxed());
    }

    pub fn has_heard_of(&self, key: RequestKey) -> bool {
        self.used.contains(&key) || self.deadlines_ms.contains_key(&key)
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

    /// Lets every call end, and returns the longest wait.
    pub async fn finish(&mut self) -> Duration {
        while !self.calls.is_empty() {
            self.run(1, 0, &[]).await;
        }
        *self.committed.iter().chain(self.lapsed.values()).max().unwrap()
    }

    async fn listen(&mut self, ms: u64) {
        for (to, message) in self.stage.heard_after(ms).await.0 {
            for frame in frames_in(&message) {
                self.copies += frame.requests().count();
                for signed in frame.requests().filter(|_| !self.swallowers.contains(&to)) {
                    if signed.request.is_cancellation() {
                        self.cancellations.push(signed.clone());
                        continue;
                    }
                    let deadline_ms =
                        self.deadlines_ms.entry(signed.request.key).or_insert_with(|| {
                            self.queue.push_back(signed.clone());
                            0
                        });
                    *deadline_ms = frame.start_by_ms.max(*deadline_ms);
                }
            }
        }
        let refused = self.refused;
        while let Some(Some((took, answer))) = unconstrained(self.calls.next()).now_or_never() {
            match answer {
                Ok(it) if it.outcome() == EXPIRED => _ = self.lapsed.insert(it.request().key, took),
                Ok(_) => self.committed.push(took),
                Err(Error::Refused) if self.may_refuse => self.refused += 1,
                Err(error) => panic!("{error}"),
            }
        }
        if self.refused > refused {
            self.least_backlog_refused = self.least_backlog_refused.min(self.calls.len());
        }
    }

    fn make_block(&mut self, speed: usize) {
        let (stage, clock_ms) = (&self.stage, self.stage.elapsed_ms());
        self.height += 1;
        stage.set_tip(self.height);
        let mut decided = BTreeMap::<_, Vec<_>>::new();
        for signed in self.cancellations.drain(..).filter(|it| self.used.insert(it.request.key)) {
            decided.entry(HOME).or_default().push(stage.shards.decision(&signed, EXPIRED));
        }
        self.deadlines_ms.retain(|key, it| clock_ms <= *it && !self.used.contains(key));
        self.queue.retain(|it| self.deadlines_ms.contains_key(&it.request.key));
        for _ in 0..speed.min(self.queue.len()) {
            let next = if self.is_stack { self.queue.pop_back() } else { self.queue.pop_front() };
            self.used.extend(next.iter().map(|it| it.request.key));
            let pays = |it: &SignedRequest, payee| {
                it.request.transfer().unwrap().legs().any(|leg| leg.account.cooperative == payee)
            };
            self.started.extend(next.map(|it| {
                let slow = self.slow_payee.filter(|&(payee, _)| pays(&it, payee));
                (self.height + slow.map_or(self.blocks_to_decide, |it| it.1), it)
            }));
        }
        self.started.make_contiguous().sort_by_key(|it| it.0);
        while let Some((_, signed)) = self.started.pop_front_if(|it| it.0 <= self.height) {
            let commit = stage.shards.decision(&signed, Outcome::Committed);
            for shard in signed.request.shards(&stage.shards.network) {
                decided.entry(shard).or_default().push(commit);
            }
        }
        for (shard, decisions) in decided {
            let mut block = stage.shards.block(shard, self.height, &decisions);
            if let Some(count) = self.decided_per_block {
                let header =
                    Header { decided: count * self.height, ..block.finality.certified.header };
                block.finality.certified = stage.shards.certify(header);
            }
            stage.say(shard.replica(6), block);
        }
    }
}

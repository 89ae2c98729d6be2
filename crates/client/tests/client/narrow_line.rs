//! Late decisions draw no copies onto a line that is already full.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    iter,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tallyport_client::Error;
use tallyport_protocol::{
    Header, Outcome, ReplicaId, RequestKey, ShardId, SignedRequest, encode,
    wire::{ToClient, ToReplica},
};
use tokio::{task::unconstrained, time::Instant};

use crate::{
    relays::gateway,
    shards::{Block, Shards},
    stage::{HOME, Stage, requests_in},
};

const STEP_MS: u64 = 10;
const STEPS_PER_BLOCK: u64 = 6;
const BLOCK_ROOM: usize = 300;

/// Correct replicas that commit everything in the next block, behind one line whose width their links share evenly.
struct Line {
    stage: Stage,
    /// The shards' time at the start, and when that was.
    began: (u64, Instant),
    height: u64,
    bytes_per_step: isize,
    credit: isize,
    links: BTreeMap<ReplicaId, VecDeque<Vec<u8>>>,
    last_served: Option<ReplicaId>,
    followed: BTreeSet<ReplicaId>,
    relays: BTreeSet<ReplicaId>,
    waiting: BTreeMap<RequestKey, SignedRequest>,
    /// The blocks of home and of the payees' shard at each height, and the place of each decision there.
    blocks: BTreeMap<u64, [Block; 2]>,
    decided: BTreeMap<RequestKey, (u64, usize)>,
    /// The bytes of one copy of each block, and all that have been carried.
    useful: usize,
    carried: usize,
}

impl Line {
    async fn new(bytes_per_s: u64) -> Self {
        let (stage, relay, standby) = gateway(Shards::new(16)).await;
        let began = (stage.elapsed_ms(), Instant::now());
        stage.stop_telling_the_time();
        let (credit, links, last_served, waiting, blocks, decided, useful, carried) =
            Default::default();
        Self {
            stage,
            began,
            height: 0,
            bytes_per_step: (bytes_per_s * STEP_MS / 1_000) as isize,
            credit,
            links,
            last_served,
            followed: [relay, standby].into(),
            relays: [relay].into(),
            waiting,
            blocks,
            decided,
            useful,
            carried,
        }
    }

    fn now_ms(&self) -> u64 {
        self.began.0 + self.began.1.elapsed().as_millis() as u64
    }

    async fn step(&mut self, number: u64) {
        for (replica, message) in self.stage.heard_after(STEP_MS).await.0 {
            self.hear(replica, message);
        }
        if number.is_multiple_of(STEPS_PER_BLOCK) {
            self.make_blocks(1 + number / STEPS_PER_BLOCK);
        }
        self.credit = self.credit.min(0) + self.bytes_per_step;
        while self.credit > 0 {
            let busy = self.links.iter_mut().filter(|(_, queue)| !queue.is_empty());
            let next = busy.min_by_key(|(it, _)| Some(**it) <= self.last_served);
            let Some((&replica, queue)) = next else { return };
            let frame = queue.pop_front().unwrap();
            (self.last_served, self.carried) = (Some(replica), self.carried + frame.len());
            self.credit -= frame.len() as isize;
            self.stage.say_bytes(replica, frame);
        }
    }

    fn hear(&mut self, replica: ReplicaId, message: ToReplica) {
        let requests = requests_in(&message);
        let set = |all: &mut BTreeSet<_>, is_in| {
            _ = if is_in { all.insert(replica) } else { all.remove(&replica) }
        };
        match message {
            ToReplica::Follow(is_on) => set(&mut self.followed, is_on),
            ToReplica::Relay(is_on) => set(&mut self.relays, is_on),
            ToReplica::Lookup(keys) => self.answer(replica, keys.into_iter()),
            ToReplica::Frames(_) => self.answer(replica, requests.iter().map(|it| it.request.key)),
            ToReplica::Ping(serial) => {
                let now_ms = self.now_ms();
                let tip = self.stage.shards.clock(replica.shard, self.height, now_ms);
                let pong = encode(&ToClient::Pong(serial, now_ms, tip));
                self.links.entry(replica).or_default().push_back(pong);
            }
            _ => {}
        }
        let new = requests.into_iter().filter(|it| !self.decided.contains_key(&it.request.key));
        self.waiting.extend(new.map(|it| (it.request.key, it)));
    }

    fn answer(&mut self, replica: ReplicaId, keys: impl Iterator<Item = RequestKey>) {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for &(height, place) in keys.filter_map(|key| self.decided.get(&key)) {
            places.entry(height).or_default().push(place);
        }
        for (height, places) in places {
            for Block { finality, proofs } in &self.blocks[&height][replica.shard.index()..] {
                let proofs = places.iter().map(|&it| proofs[it].clone()).collect();
                let answer = ToClient::Decisions { finality: finality.clone(), proofs };
                self.links.entry(replica).or_default().push_back(encode(&answer));
            }
        }
    }

    fn make_blocks(&mut self, height: u64) {
        self.height = height;
        let (shards, oldest) = (&self.stage.shards, iter::from_fn(|| self.waiting.pop_first()));
        let requests = BTreeMap::from_iter(oldest.take(BLOCK_ROOM));
        let commits = requests.values().map(|it| shards.decision(it, Outcome::Committed));
        let commits = Vec::from_iter(commits);
        if commits.is_empty() {
            return;
        }
        let blocks = [HOME, ShardId(1)].map(|shard| {
            let mut block = shards.block(shard, height, &commits);
            let header = Header { time_ms: self.now_ms(), ..block.finality.certified.header };
            block.finality.certified = shards.certify(header);
            block
        });
        for (block, senders) in blocks.iter().zip([&self.followed, &self.relays]) {
            let frame = encode(&ToClient::from(block.clone()));
            self.useful += frame.len();
            senders
                .iter()
                .for_each(|&it| self.links.entry(it).or_default().push_back(frame.clone()));
        }
        self.blocks.insert(height, blocks);
        self.decided.extend(requests.keys().zip(0..).map(|(&key, place)| (key, (height, place))));
    }
}

/// The steady load takes about a third of the line, and the burst takes it for some seconds.
#[tokio::test(start_paused = true)]
async fn a_burst_is_over_once_the_line_has_carried_it() {
    let (mut line, mut calls) = (Line::new(600_000).await, FuturesUnordered::new());
    let (mut longest, mut last_refusal) = (Duration::ZERO, 0);
    for step in 0..3_000 {
        for _ in 0..if step == 200 { 3_500 } else { 2 } {
            let (began, call) =
                (Instant::now(), line.stage.client.submit(line.stage.transfer(&[1])));
            calls.push(call.map(move |answer| (began.elapsed(), answer)));
        }
        line.step(step).await;
        while let Some(Some((took, answer))) = unconstrained(calls.next()).now_or_never() {
            match answer {
                Err(Error::Refused) => last_refusal = step,
                _ => longest = longest.max(took),
            }
        }
    }
    let Line { useful, carried, .. } = line;
    let report = format!(
        "{carried} bytes for {useful}, a wait of {longest:?}, a refusal in step {last_refusal}, {} open",
        calls.len()
    );
    assert!(
        longest < Duration::from_secs(10) && last_refusal < 1_500 && calls.len() < 50,
        "{report}"
    );
    assert!(carried < useful * 3 / 2, "{report}");
}

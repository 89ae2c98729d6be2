//! What a shard has no use for yet is deferred in the client, and then either sent or refused.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyport_client::{Config, Credentials, Error, Holdback, Patience};
use tallyport_known_issue::known_issue;
use tallyport_protocol::{
    CooperativeId, FAULTS, Outcome, QUORUM, REPLICAS, RequestKey, ShardId, SignedRequest,
    allowance::{Advice, Grant},
    wire::{ToClient, ToReplica},
};
use tokio::{task::unconstrained, time::Instant};

use crate::{
    shards::Shards,
    stage::{HOME, Stage, payment},
};

const PATIENCE: Patience = Patience::Limited(tallyport_client::PATIENCE);

/// The speed that the manifest assumes: 25 simple transfers in a tenth of a second. A cooperative's burst is
/// then 125 of them at home, and 83 to one other shard.
const LEAST_LEGS_PER_S: u32 = 500;

/// A shard is behind once a request has waited this long for it.
const BEHIND: Duration = Duration::from_millis(700);

/// A client, and shards that commit only what has reached them, oldest first, and grant what they have spare.
struct Scene {
    stage: Stage,
    height: u64,
    arrived: BTreeSet<RequestKey>,
    /// How many copies of them have.
    copies: usize,
    /// Each request with the time from which it can commit.
    queue: VecDeque<(Instant, SignedRequest)>,
    /// Shards that every grant calls behind. If there are any, home itself has room.
    grants_behind: Vec<ShardId>,
    /// Requests take these in turn.
    latencies_ms: Vec<u64>,
    calls: FuturesUnordered<BoxFuture<'static, (RequestKey, Ending)>>,
    ended: BTreeMap<RequestKey, Ending>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Committed(Duration),
    Refused(Duration),
}

impl Scene {
    fn new() -> Self {
        Self::with(Config::default())
    }

    fn with(config: Config) -> Self {
        let (height, arrived, copies, queue, calls, ended) = Default::default();
        let (latencies_ms, grants_behind) = (vec![0], Vec::new());
        Self {
            stage: Stage::on(Shards::new(16).assumed_to_do(LEAST_LEGS_PER_S), config, 0),
            height,
            arrived,
            copies,
            queue,
            grants_behind,
            latencies_ms,
            calls,
            ended,
        }
    }

    /// Also returns, over and over, every three payees on three shards besides home.
    fn on_eight_shards() -> (Self, impl Iterator<Item = [u32; 3]>) {
        let stage = Stage::on(
            Shards::numbering(8, 16).assumed_to_do(3 * LEAST_LEGS_PER_S),
            Config::default(),
            0,
        );
        let triples = (1..8).flat_map(|a| (1..a).flat_map(move |b| (1..b).map(move |c| [a, b, c])));
        (Self { stage, ..Self::new() }, triples.cycle())
    }

    /// One whose client has been told that it is one of sixty.
    async fn crowded(seed: u64) -> Self {
        let shards = Shards::new(128).assumed_to_do(LEAST_LEGS_PER_S);
        let mut scene = Self { stage: Stage::on(shards, Config::default(), seed), ..Self::new() };
        scene.advise(REPLICAS, Advice::default().among(60)).await;
        scene
    }

    /// All of home's replicas give a request its turn.
    async fn give_turn(&mut self, signed: &SignedRequest) {
        HOME.replicas().for_each(|it| self.stage.say(it, ToClient::Turn(signed.request.key)));
        self.listen(100).await;
    }

    /// One whose client has known a rate of `usual` in each tenth of a second for six seconds.
    async fn used_to(usual: usize, payees: &[u32]) -> Self {
        let mut scene = Self::new();
        scene.run(60, (usual, payees), usize::MAX).await;
        scene
    }

    /// One whose client sent all that it may a fifth of a second ago, and has heard nothing.
    async fn waiting_for(payees: &[u32]) -> Self {
        let mut scene = Self::new();
        let burst = scene.burst(payees);
        scene.run(1, (burst, payees), 0).await;
        scene.listen(100).await;
        assert_eq!(scene.queue.len(), burst);
        scene
    }

    /// How many transfers to these payees use up a new client's allowance.
    fn burst(&self, payees: &[u32]) -> usize {
        let (network, shard) = (&self.stage.shards.network, ShardId(payees[0] as u16));
        (Grant::default().allowance(network, HOME, shard, 0) as usize).div_ceil(1 + payees.len())
    }

    /// So many of home's replicas give this advice.
    async fn advise(&mut self, replicas: usize, advice: Advice) {
        HOME.replicas().take(replicas).for_each(|it| self.stage.say(it, ToClient::Advice(advice)));
        self.listen(1).await;
    }

    fn call(&mut self, request: &SignedRequest, patience: Patience) {
        let (key, began) = (request.request.key, Instant::now());
        let answer = self.stage.client.submit_with_patience(request.clone(), patience);
        let ending = answer.map(move |answer| match answer {
            Ok(_) => (key, Ending::Committed(began.elapsed())),
            Err(Error::Refused) => (key, Ending::Refused(began.elapsed())),
            Err(error) => panic!("{error}"),
        });
        self.calls.push(ending.boxed());
    }

    fn offer(&mut self, payer: u32, payees: &[u32], patience: Patience) -> SignedRequest {
        let request = self.stage.client.sign(payment(payer, payees)).unwrap();
        self.call(&request, patience);
        request
    }

    /// In each of these tenths of a second `offered` are submitted, and at most `speed` commit.
    async fn run(&mut self, tenths: u32, (offered, payees): (usize, &[u32]), speed: usize) {
        for _ in 0..tenths {
            (0..offered).for_each(|_| _ = self.offer(0, payees, PATIENCE));
            self.listen(99).await;
            self.commit(speed);
            self.listen(1).await;
        }
    }

    async fn listen(&mut self, ms: u64) {
        for (_, message) in self.stage.heard_after(ms).await.0 {
            if let ToReplica::Submit(requests) = message {
                self.copies += requests.len();
                for new in requests.into_iter().filter(|it| self.arrived.insert(it.request.key)) {
                    self.latencies_ms.rotate_left(1);
                    let from = Instant::now() + Duration::from_millis(self.latencies_ms[0]);
                    self.queue.insert(self.queue.partition_point(|it| it.0 <= from), (from, new));
                }
            }
        }
        while let Some(Some((key, ending))) = unconstrained(self.calls.next()).now_or_never() {
            assert!(self.ended.insert(key, ending).is_none_or(|it| !it.is_refusal()));
        }
    }

    fn commit(&mut self, most: usize) {
        let Self { stage: Stage { shards, .. }, queue, .. } = self;
        let mut decided = BTreeMap::<_, Vec<_>>::new();
        let ready = queue.iter().take(most).take_while(|(from, _)| *from <= Instant::now()).count();
        for (_, signed) in queue.drain(..ready) {
            for shard in signed.request.shards(&shards.network) {
                decided
                    .entry(shard)
                    .or_default()
                    .push(shards.decision(&signed, Outcome::Committed));
            }
        }
        self.height += 1;
        // A shard is behind if the oldest request that is left needs it.
        let late = queue.front().filter(|(from, _)| *from + BEHIND <= Instant::now());
        let behind = late.into_iter().flat_map(|(_, it)| it.request.shards(&shards.network));
        let is_home_slow = self.grants_behind.is_empty();
        let fullness_percent = if is_home_slow { (100 * ready / most.max(1)) as u8 } else { 0 };
        let grant = Grant::new([fullness_percent; _], behind.chain(self.grants_behind.clone()));
        for (shard, decisions) in decided {
            let block = self.stage.shards.granting(grant, shard, self.height, &decisions);
            self.stage.say(shard.replica(6), block);
        }
    }

    /// Commits the oldest of those that need this shard.
    fn commit_on(&mut self, shard: ShardId, most: usize) {
        let network = self.stage.shards.network.clone();
        let (needing, others): (_, VecDeque<_>) =
            self.queue.drain(..).partition(|(_, it)| it.request.shards(&network).contains(&shard));
        self.queue = needing;
        self.commit(most);
        self.queue.extend(others);
        self.queue.make_contiguous().sort_by_key(|&(from, _)| from);
    }

    /// Offers a request as a gateway does: once it is accepted, it is never refused.
    fn accept(&mut self, payer: u32, payees: &[u32]) {
        let (client, began) = (self.stage.client.clone(), Instant::now());
        let request = client.sign(payment(payer, payees)).unwrap();
        let mut call = async move {
            let key = request.request.key;
            if client.reserve(&request.request).await.is_err() {
                return (key, Ending::Refused(began.elapsed()));
            }
            client.submit_with_patience(request, Patience::Promised).await.unwrap();
            (key, Ending::Committed(began.elapsed()))
        }
        .boxed();
        match unconstrained(&mut call).now_or_never() {
            Some((key, ending)) => _ = self.ended.insert(key, ending),
            None => self.calls.push(call),
        }
    }

    /// Checks the promise that every call ends within ten seconds.
    async fn finish_in_time(&mut self, speed: usize) {
        self.finish(speed).await;
        assert!(self.longest_wait() < Duration::from_secs(10), "{:?}", self.longest_wait());
    }

    /// Lets every call end, checks that what was refused never arrived, and counts the refusals.
    async fn finish(&mut self, speed: usize) -> usize {
        while !self.calls.is_empty() {
            self.run(1, (0, &[]), speed).await;
        }
        self.listen(5_000).await;
        assert!(!self.arrived.iter().any(|key| self.is_refused(key)));
        self.refusals()
    }

    fn refusals(&self) -> usize {
        self.ended.values().filter(|ending| ending.is_refusal()).count()
    }

    fn is_refused(&self, key: &RequestKey) -> bool {
        self.ended.get(key).is_some_and(|ending| ending.is_refusal())
    }

    fn has(&self, request: &SignedRequest) -> bool {
        self.arrived.contains(&request.request.key)
    }

    fn longest_wait(&self) -> Duration {
        let waits = self.ended.values().map(|&(Ending::Committed(it) | Ending::Refused(it))| it);
        waits.max().unwrap()
    }
}

impl Ending {
    fn is_refusal(self) -> bool {
        matches!(self, Self::Refused(_))
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_of_two_and_a_half_seconds_costs_no_request_and_the_shard_finds_only_what_it_allowed()
 {
    for payees in [&[0][..], &[1], &[1, 2]] {
        let mut scene = Scene::used_to(40, payees).await;
        scene.run(25, (40, payees), 0).await;
        assert!(
            scene.queue.len() <= 40 * 21 + scene.burst(&[0]),
            "{} were sent",
            scene.queue.len()
        );
        scene.run(20, (40, payees), usize::MAX).await;
        assert_eq!(scene.finish(usize::MAX).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_stops_with_nothing_to_spare_finds_only_a_second_of_work() {
    for payees in [&[0][..], &[1]] {
        let mut scene = Scene::used_to(40, payees).await;
        scene.run(10, (40, payees), 40).await;
        scene.run(15, (40, payees), 0).await;
        assert!(scene.queue.len() <= 40 * 11, "{} were sent", scene.queue.len());
        scene.run(20, (40, payees), usize::MAX).await;
        assert_eq!(scene.finish(usize::MAX).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_stops_for_good_has_nothing_refused_for_four_seconds_and_then_nearly_all_at_once()
 {
    let mut scene = Scene::used_to(20, &[0]).await;
    scene.run(40, (20, &[0]), 0).await;
    let sent = scene.queue.len();
    assert!(scene.refusals() == 0 && sent <= 20 * 21 + scene.burst(&[0]), "{sent} were sent");
    scene.run(10, (20, &[0]), 0).await;
    let at_once = |scene: &Scene| scene.stage.client.holdbacks()[&Holdback::LineFull];
    let before = at_once(&scene);
    scene.run(80, (20, &[0]), 0).await;
    assert!(at_once(&scene) - before >= 80 * 20 * 3 / 4);
    // The rest are refused when their patience ends.
    scene.run(19, (0, &[]), 0).await;
    assert_eq!(scene.queue.len(), sent);
    assert!(scene.refusals() >= 129 * 20 - sent, "{} were refused", scene.refusals());
    assert!(scene.longest_wait() <= Duration::from_millis(2_100), "{:?}", scene.longest_wait());
}

#[tokio::test(start_paused = true)]
async fn under_overload_the_excess_is_refused_and_home_is_neither_swamped_nor_idle() {
    let mut scene = Scene::new();
    for _ in 0..200 {
        scene.run(1, (40, &[0]), 20).await;
        assert!((20..=20 * 16).contains(&scene.queue.len()), "{} are queued", scene.queue.len());
    }
    scene.run(40, (10, &[0]), 20).await;
    let refusals = scene.refusals();
    scene.run(60, (10, &[0]), 20).await;
    assert_eq!(scene.finish(20).await, refusals, "the surge is over");
    assert!(scene.copies < scene.arrived.len() * 5 / 2, "{} copies were sent", scene.copies);
}

#[tokio::test(start_paused = true)]
async fn a_stop_at_home_is_allowed_as_long_when_most_of_the_load_is_across_shards() {
    let mut scene = Scene::new();
    for tenth in 0..95 {
        for payee in [0, 0, 1, 2].repeat(15).into_iter().chain([1].repeat(20)) {
            scene.offer(0, &[payee], PATIENCE);
        }
        scene.run(1, (0, &[]), if (60..75).contains(&tenth) { 0 } else { usize::MAX }).await;
    }
    assert_eq!(scene.finish(usize::MAX).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_surge_gives_a_shard_under_a_second_and_a_half_of_work_and_never_too_little() {
    for payees in [&[0][..], &[1]] {
        let mut scene = Scene::used_to(20, payees).await;
        for tenth in 0..120 {
            scene.run(1, (120, payees), 20).await;
            let queued = scene.queue.len();
            assert!((20..20 * 15).contains(&queued), "{queued} are queued in tenth {tenth}");
        }
        assert!(scene.calls.len() < 20 * 24, "{} are kept waiting", scene.calls.len());
        scene.finish(20).await;
        assert!(scene.longest_wait() < Duration::from_secs(4));
    }
}

#[tokio::test(start_paused = true)]
async fn two_homes_that_surge_into_one_shard_give_it_under_three_seconds_of_work() {
    let mut scene = Scene::new();
    for tenth in 0..160 {
        for payer in [0, 1].repeat(if tenth < 60 { 10 } else { 60 }) {
            scene.offer(payer, &[2], PATIENCE);
        }
        scene.run(1, (0, &[]), 20).await;
        assert!(scene.queue.len() < 20 * 30, "{} are queued", scene.queue.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_path_that_is_slow_and_has_no_queue_still_carries_its_load() {
    let mut scene = Scene::used_to(10, &[1]).await;
    for latency_ms in [200, 700, 1_100, 1_500] {
        scene.latencies_ms = vec![latency_ms];
        scene.run(60, (10, &[1]), usize::MAX).await;
    }
    assert_eq!(scene.finish(usize::MAX).await, 0);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_takes_three_seconds_and_counts_as_behind() {
    let mut scene = Scene::used_to(10, &[1]).await;
    scene.grants_behind = vec![ShardId(1)];
    for latency_ms in [700, 1_400, 2_200, 3_000] {
        scene.latencies_ms = vec![latency_ms];
        scene.run(100, (10, &[1]), usize::MAX).await;
    }
    assert_eq!(scene.finish(usize::MAX).await, 0);
}

#[tokio::test(start_paused = true)]
#[known_issue(T10)]
async fn so_does_such_a_path_from_a_cold_start() {
    let mut scene = Scene { latencies_ms: vec![3_000], ..Scene::new() };
    scene.run(100, (15, &[1]), usize::MAX).await;
    assert_eq!(scene.finish(usize::MAX).await, 0);
}

#[tokio::test(start_paused = true)]
async fn light_requests_follow_a_payroll_as_far_as_they_could_have_gone_before_it() {
    let shards = Shards::new(512).assumed_to_do(LEAST_LEGS_PER_S);
    let mut scene = Scene { stage: Stage::on(shards, Config::default(), 0), ..Scene::new() };
    scene.offer(0, &[0; 299], PATIENCE);
    scene.run(1, (200, &[0]), 0).await;
    assert_eq!(scene.queue.len(), scene.burst(&[0]));
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_others_make_slow_and_uneven_has_nothing_refused() {
    for payees in [&[0][..], &[1]] {
        let mut scene = Scene::used_to(100, payees).await;
        scene.latencies_ms = vec![200, 1_100, 1_200, 1_300, 1_400];
        scene.run(150, (100, payees), usize::MAX).await;
        assert_eq!(scene.finish(usize::MAX).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn what_is_sent_to_a_shard_that_falls_to_a_fifth_or_a_tenth_of_its_speed_is_still_decided_in_time()
 {
    for (payees, speed) in [(&[0][..], 10), (&[1], 10), (&[0], 20)] {
        let mut scene = Scene::used_to(100, payees).await;
        scene.run(120, (100, payees), speed).await;
        scene.finish(speed).await;
        assert!(scene.longest_wait() < Duration::from_secs(8), "{:?}", scene.longest_wait());
    }
}

/// A lying leader can see to that, and so can an abort at home, which needs no other shard.
#[tokio::test(start_paused = true)]
async fn it_is_also_decided_in_time_if_the_newest_request_always_jumps_the_queue() {
    for payees in [&[0][..], &[1]] {
        let mut scene = Scene::used_to(100, payees).await;
        for _ in 0..120 {
            scene.run(1, (100, payees), 9).await;
            scene.queue.rotate_right(1);
            scene.commit(1);
        }
        scene.finish_in_time(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn requests_that_are_stuck_on_a_dead_shard_do_not_shorten_the_stop_that_another_may_make() {
    let mut scene = Scene::used_to(40, &[1]).await;
    scene.run(1, (20, &[1, 2]), 0).await;
    let stuck = std::mem::take(&mut scene.queue);
    scene.run(70, (40, &[1]), usize::MAX).await;
    scene.run(15, (40, &[1]), 0).await;
    scene.run(20, (40, &[1]), usize::MAX).await;
    scene.queue.extend(stuck);
    assert_eq!(scene.finish(usize::MAX).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_sent_whole_on_top_of_a_trickle_and_behind_a_straggler() {
    let mut scene = Scene { stage: Stage::roomy(), ..Scene::new() };
    scene.run(60, (1, &[1]), usize::MAX).await;
    scene.run(1, (1, &[1]), 0).await;
    scene.listen(1_000).await;
    scene.run(1, (2_000, &[1]), 0).await;
    assert_eq!(scene.queue.len(), 2_001);
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_fifty_times_the_first_allowance_is_sent_within_half_a_second_while_there_is_room()
 {
    let mut scene = Scene::used_to(1, &[1]).await;
    let burst = 50 * scene.burst(&[1]);
    scene.run(1, (burst, &[1]), usize::MAX).await;
    scene.run(5, (0, &[]), usize::MAX).await;
    assert_eq!(scene.arrived.len(), 60 + burst);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_behind_is_sent_no_more_from_that_home_until_it_catches_up() {
    let mut scene = Scene::waiting_for(&[2]).await;
    scene.grants_behind = vec![ShardId(2)];
    scene.run(7, (0, &[]), 0).await;
    scene.run(1, (0, &[]), 10).await;
    let needing = [&[2][..], &[1, 2]].map(|payees| scene.offer(0, payees, PATIENCE));
    let avoiding = [(0, 0), (0, 1), (1, 0)].map(|(payer, to)| scene.offer(payer, &[to], PATIENCE));
    scene.listen(100).await;
    assert!(!needing.iter().any(|it| scene.has(it)) && avoiding.iter().all(|it| scene.has(it)));
    // With a third still to come, the line moves as soon as these are in.
    scene.listen(1).await;
    scene.commit(53);
    scene.listen(30).await;
    assert!(needing.iter().all(|it| scene.has(it)));
}

#[tokio::test(start_paused = true)]
async fn requests_that_wait_for_a_stalled_or_crawling_shard_defer_none_that_avoid_it() {
    for speed in [0, 1] {
        let mut scene = Scene::waiting_for(&[1, 2]).await;
        // Only home can tell which of the two they wait for. It says so with its next decision.
        scene.grants_behind = vec![ShardId(1)];
        scene.offer(0, &[0], PATIENCE);
        scene.listen(10).await;
        scene.queue.rotate_right(1);
        scene.commit(1);
        for _ in 0..15 {
            let [needing, avoiding] = [&[1, 2][..], &[2]].map(|to| scene.offer(0, to, PATIENCE));
            scene.run(1, (0, &[]), speed).await;
            assert!(scene.has(&avoiding) && !scene.has(&needing));
            scene.queue.rotate_right(1);
            scene.commit(1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_needs_two_shards_that_are_behind_waits_for_both() {
    for [first, second] in [[1, 2], [2, 1]] {
        let mut scene = Scene::new();
        scene.grants_behind = vec![ShardId(1), ShardId(2)];
        scene.run(1, (1, &[0]), 1_000).await;
        let allowed = scene.burst(&[1]).div_ceil(2);
        scene.run(1, (allowed, &[1]), 0).await;
        scene.run(1, (allowed, &[2]), 0).await;
        let request = scene.offer(0, &[1, 2], PATIENCE);
        for (shard, is_sent) in [(first, false), (second, true)] {
            scene.commit_on(ShardId(shard), usize::MAX);
            scene.listen(200).await;
            assert_eq!(scene.has(&request), is_sent);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn shards_that_are_all_behind_do_not_excuse_each_other() {
    let (mut scene, mut triples) = Scene::on_eight_shards();
    for _ in 0..2 {
        for payees in triples.by_ref().take(350) {
            scene.offer(0, &payees, PATIENCE);
        }
        scene.listen(300).await;
        assert_eq!(scene.queue.len(), 109, "the allowance for each of them is 186 legs");
    }
    // All are then overdrawn alike. The others may only draw level with the worst.
    scene.grants_behind = (1..8).map(ShardId).collect();
    scene.commit(1);
    scene.listen(100).await;
    assert!(scene.queue.len() <= 116, "{} were sent", scene.queue.len());
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_refused_late_or_given_up_on_frees_its_place() {
    let mut scene = Scene::with(Config { window: 225, ..Config::default() });
    (0..125).for_each(|_| drop(scene.stage.client.submit(scene.stage.transfer(&[0]))));
    scene.listen(200).await;
    scene.run(1, (100, &[0]), 0).await;
    scene.listen(1_000).await;
    assert!(scene.stage.client.check_room(&payment(0, &[1])).is_err());
    scene.listen(1_000).await;
    assert_eq!(scene.ended.len(), 100);
    scene.listen(13_000).await;
    scene.run(1, (225, &[0]), 0).await;
    assert_eq!((scene.queue.len(), scene.ended.len()), (250, 100));
}

#[tokio::test(start_paused = true)]
async fn when_its_patience_ends_a_request_is_refused_for_good_or_if_promised_is_sent() {
    let mut scene = Scene::waiting_for(&[0]).await;
    let [hasty, promised] = [PATIENCE, Patience::Promised].map(|it| scene.offer(0, &[0], it));
    scene.run(19, (0, &[]), 0).await;
    assert!(scene.ended.is_empty() && !scene.has(&promised));
    scene.run(2, (0, &[]), 0).await;
    assert!(scene.is_refused(&hasty.request.key) && scene.has(&promised));
    scene.run(50, (0, &[]), 0).await;
    assert_eq!(scene.finish(usize::MAX).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_deferred_request_that_may_apply_is_never_refused() {
    let mut scene = Scene::waiting_for(&[1]).await;
    let [repeated, decided] = [(); 2].map(|()| scene.offer(0, &[1], PATIENCE));
    scene.call(&repeated, Patience::Limited(Duration::ZERO));
    // An earlier client sent this one, and only its home has certified it so far.
    scene.stage.say(HOME.replica(6), scene.stage.shards.commit(HOME, 1_000, &decided));
    scene.run(30, (0, &[]), 0).await;
    assert_eq!(scene.finish(usize::MAX).await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_accepted_request_that_needs_two_busy_shards_is_decided_in_time() {
    let mut scene = Scene::new();
    for tenth in 0..300 {
        for shard in [1, 2] {
            for _ in 0..if tenth < 60 { 2 } else { 12 } {
                [&[1][..], &[2], &[1, 2], &[1, 2]].iter().for_each(|to| scene.accept(0, to));
            }
            scene.listen(49).await;
            scene.commit_on(ShardId(shard), 10);
            scene.listen(1).await;
        }
    }
    scene.finish_in_time(20).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_new_client_accepts_in_a_surge_is_decided_in_time() {
    let mut scene = Scene::new();
    for _ in 0..100 {
        (0..120).for_each(|_| scene.accept(0, &[0]));
        scene.run(1, (0, &[]), 20).await;
    }
    scene.finish_in_time(20).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_second_home_accepts_for_a_shard_that_is_behind_is_decided_in_time() {
    let mut scene = Scene::used_to(20, &[2]).await;
    for tenth in 0..140 {
        (0..120).for_each(|_| scene.accept(0, &[2]));
        (0..if tenth < 40 { 0 } else { 120 }).for_each(|_| scene.accept(1, &[2]));
        scene.run(1, (0, &[]), 20).await;
    }
    scene.finish_in_time(20).await;
}

#[tokio::test(start_paused = true)]
async fn a_second_home_adds_little_to_the_queue_of_a_shard_that_is_behind() {
    let mut scene = Scene::used_to(20, &[2]).await;
    scene.run(40, (120, &[2]), 20).await;
    for _ in 0..100 {
        for payer in [0, 1].repeat(120) {
            scene.offer(payer, &[2], PATIENCE);
        }
        scene.run(1, (0, &[]), 20).await;
        assert!(scene.queue.len() < 20 * 30, "{} are queued", scene.queue.len());
    }
    scene.finish_in_time(20).await;
}

#[tokio::test(start_paused = true)]
async fn a_surge_of_ten_times_that_lasts_a_minute_builds_no_longer_a_queue() {
    for payees in [&[0][..], &[1]] {
        let mut scene = Scene::used_to(20, payees).await;
        for _ in 0..600 {
            scene.run(1, (200, payees), 20).await;
            assert!((20..20 * 24).contains(&scene.queue.len()), "{} are queued", scene.queue.len());
        }
        scene.finish(20).await;
        assert!(scene.longest_wait() < Duration::from_secs(4), "{:?}", scene.longest_wait());
    }
}

#[tokio::test(start_paused = true)]
async fn a_reserved_request_keeps_its_place_if_the_allowance_is_used_up_before_it_comes() {
    let mut scene = Scene::new();
    let request = scene.stage.transfer(&[0]);
    scene.stage.client.reserve(&request.request).await.unwrap();
    scene.run(3, (200, &[0]), 0).await;
    assert_eq!(scene.queue.len(), scene.burst(&[0]) - 1);
    scene.call(&request, Patience::Promised);
    scene.listen(50).await;
    assert!(scene.has(&request));
}

#[tokio::test(start_paused = true)]
async fn a_reservation_that_nobody_claims_lapses() {
    let mut scene = Scene::new();
    for _ in 0..scene.burst(&[0]) {
        scene.stage.client.reserve(&scene.stage.transfer(&[0]).request).await.unwrap();
    }
    let request = scene.offer(0, &[0], PATIENCE);
    for (ms, is_sent) in [(400, false), (200, true)] {
        scene.listen(ms).await;
        assert_eq!(scene.has(&request), is_sent);
    }
}

#[tokio::test(start_paused = true)]
async fn a_promised_request_keeps_its_place_though_the_line_is_full() {
    let mut scene = Scene::waiting_for(&[0]).await;
    scene.run(25, (20, &[0]), 0).await;
    assert!(scene.stage.client.check_room(&payment(0, &[0])).is_err());
    let promised = scene.offer(0, &[0], Patience::Promised);
    scene.finish(usize::MAX).await;
    assert!(scene.has(&promised));
}

#[tokio::test(start_paused = true)]
async fn promised_requests_do_not_go_beyond_the_window() {
    let mut scene = Scene::with(Config { window: 100, ..Config::default() });
    (0..101).for_each(|_| _ = scene.offer(0, &[0], Patience::Promised));
    assert_eq!(scene.finish(usize::MAX).await, 1);
}

#[tokio::test(start_paused = true)]
async fn what_is_accepted_in_a_surge_across_many_shards_is_in_time_though_they_then_slow_to_a_third()
 {
    let (mut scene, mut triples) = Scene::on_eight_shards();
    for tenth in 0..260 {
        for payees in triples.by_ref().take(if tenth < 60 { 20 } else { 180 }) {
            scene.accept(0, &payees);
        }
        scene.run(1, (0, &[]), if tenth < 180 { 60 } else { 20 }).await;
    }
    scene.finish_in_time(20).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_has_become_slow_is_not_sent_again() {
    let mut scene = Scene::waiting_for(&[0]).await;
    let (queued, copies) = (scene.queue.len(), scene.copies);
    scene.run(30, (0, &[]), 0).await;
    scene.run(5, (0, &[]), 25).await;
    let repeats = scene.copies - copies;
    assert!(scene.queue.is_empty() && repeats < queued, "{repeats} repeats of {queued}");
}

#[tokio::test(start_paused = true)]
async fn requests_that_were_all_lost_are_sent_again_once_one_that_followed_them_is_decided() {
    let mut scene = Scene::waiting_for(&[0]).await;
    let lost = std::mem::take(&mut scene.queue).len();
    scene.arrived.clear();
    scene.run(10, (0, &[]), usize::MAX).await;
    assert_eq!(scene.ended.len(), lost);
}

#[tokio::test(start_paused = true)]
async fn a_share_is_divided_among_as_many_clients_as_more_than_f_replicas_have_seen() {
    for (advisers, is_divided) in [(FAULTS, false), (FAULTS + 1, true)] {
        let mut scene = Scene::new();
        scene.advise(advisers, Advice::default().among(26)).await;
        scene.run(1, (200, &[0]), 0).await;
        assert_eq!(scene.queue.len(), scene.burst(&[0]) / if is_divided { 25 } else { 1 });
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_stops_finds_only_what_the_floor_allows_however_fast_it_was() {
    let mut scene = Scene::used_to(400, &[0]).await;
    let advice = Advice::new(&scene.stage.shards.network, 400 * 2 * 5, false);
    scene.advise(REPLICAS, advice).await;
    scene.run(15, (400, &[0]), 0).await;
    let seconds = scene.queue.len() as f64 * 2.0 / f64::from(LEAST_LEGS_PER_S);
    assert!((2.5..3.5).contains(&seconds), "{} were sent", scene.queue.len());
    scene.finish_in_time(25).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_blocks_were_slow_because_they_were_full() {
    let mut scene = Scene::used_to(400, &[0]).await;
    let advice = Advice::new(&scene.stage.shards.network, 400 * 2 * 5, false);
    scene.advise(REPLICAS, advice.with_block_time(Duration::from_millis(300))).await;
    scene.run(1, (400, &[0]), 400).await;
    scene.run(15, (400, &[0]), 0).await;
    let seconds = scene.queue.len() as f64 * 2.0 / f64::from(LEAST_LEGS_PER_S);
    assert!(seconds < 3.5, "{seconds} s of the floor were sent");
    scene.finish_in_time(25).await;
}

/// The shard does three times the floor, and has just done twice that to make up for a few lost views.
#[tokio::test(start_paused = true)]
async fn the_ceiling_refuses_nothing_that_is_only_in_transit_through_blocks_that_have_become_slow()
{
    let mut scene = Scene::used_to(80, &[0]).await;
    let advice = Advice::new(&scene.stage.shards.network, 2 * 80 * 2 * 5, true);
    scene.advise(REPLICAS, advice.with_block_time(Duration::from_millis(300))).await;
    scene.latencies_ms = vec![300, 600, 900, 1_200];
    scene.run(60, (80, &[0]), usize::MAX).await;
    assert_eq!(scene.finish(usize::MAX).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_more_than_f_call_starved_is_sent_little_and_the_rest_is_soon_refused() {
    for (advisers, is_starved) in [(FAULTS, false), (FAULTS + 1, true)] {
        let mut scene = Scene::new();
        scene.advise(advisers, Advice { is_starved: true, ..Advice::default() }).await;
        scene.run(1, (200, &[0]), 0).await;
        scene.listen(500).await;
        let sent = scene.queue.len();
        assert_eq!(sent, scene.burst(&[0]).div_ceil(if is_starved { 32 } else { 1 }));
        assert_eq!(scene.ended.len(), if is_starved { 200 - sent } else { 0 });
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_follows_a_payroll_to_a_starved_shard() {
    let mut scene = Scene::new();
    scene.advise(REPLICAS, Advice { is_starved: true, ..Advice::default() }).await;
    scene.run(1, (1, &[0; 9]), 0).await;
    scene.run(1, (5, &[0]), 0).await;
    assert_eq!(scene.queue.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_strained_shard_is_asked_again_only_once_a_second_for_all_that_is_late() {
    let mut scene = Scene::new();
    scene.advise(FAULTS + 1, Advice { is_strained: true, ..Advice::default() }).await;
    for _ in 0..50 {
        scene.offer(0, &[0], PATIENCE);
        scene.listen(20).await;
    }
    scene.listen(200).await;
    let mut bursts = 0;
    for _ in 0..30 {
        let copies = scene.copies;
        scene.listen(100).await;
        bursts += usize::from(scene.copies > copies);
    }
    assert_eq!(bursts, 3);
}

#[tokio::test(start_paused = true)]
async fn sixty_clients_with_one_payroll_each_send_no_more_than_the_floor_does_in_ten_seconds() {
    let mut sent_legs = 0;
    for seed in 0..60 {
        let shards = Shards::new(128).assumed_to_do(LEAST_LEGS_PER_S);
        let mut scene = Scene { stage: Stage::on(shards, Config::default(), seed), ..Scene::new() };
        scene.advise(REPLICAS, Advice::default().among(60)).await;
        scene.run(1, (1, &[0; 99]), 0).await;
        sent_legs += 100 * scene.queue.len() as u32;
    }
    assert!(sent_legs <= 10 * LEAST_LEGS_PER_S, "{sent_legs} legs were sent");
}

#[tokio::test(start_paused = true)]
async fn such_a_payroll_goes_once_more_than_f_replicas_give_it_a_turn_and_then_gives_that_back() {
    let shards = Shards::new(128).assumed_to_do(LEAST_LEGS_PER_S);
    let mut scene = Scene { stage: Stage::on(shards, Config::default(), 0), ..Scene::new() };
    scene.advise(REPLICAS, Advice::default().among(60)).await;
    let payroll = scene.offer(0, &[0; 99], PATIENCE);
    let (key, heard) = (payroll.request.key, scene.stage.heard_after(10).await);
    assert_eq!(heard.by(|it| matches!(it, ToReplica::WantTurn { .. })).len(), REPLICAS);
    for replica in HOME.replicas().take(FAULTS + 1) {
        assert!(!scene.has(&payroll));
        scene.stage.say(replica, ToClient::Turn(key));
        scene.listen(100).await;
    }
    assert!(scene.has(&payroll));
    scene.commit(1);
    let heard = scene.stage.heard_after(10).await;
    assert_eq!(heard.by(|it| *it == ToReplica::EndTurn(key)).len(), REPLICAS);
}

#[tokio::test(start_paused = true)]
async fn what_stands_behind_a_payroll_that_got_no_turn_goes_once_that_is_refused() {
    let mut scene = Scene::crowded(0).await;
    scene.offer(0, &[0; 99], PATIENCE);
    scene.listen(500).await;
    for _ in 0..10 {
        scene.offer(0, &[0], PATIENCE);
        scene.run(10, (0, &[]), usize::MAX).await;
    }
    assert_eq!(scene.finish(usize::MAX).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_turn_is_asked_for_again_with_its_first_date_from_those_that_have_not_given_it() {
    let mut scene = Scene::crowded(0).await;
    let payroll = scene.offer(0, &[0; 99], PATIENCE);
    let mut heard = scene.stage.heard_after(10).await.0.into_iter().map(|it| it.1);
    let want = heard.find(|it| matches!(it, ToReplica::WantTurn { .. })).unwrap();
    for replica in HOME.replicas().take(FAULTS) {
        scene.stage.say(replica, ToClient::Turn(payroll.request.key));
    }
    let asked = scene.stage.heard_after(500).await.by(|it| *it == want);
    assert_eq!(asked, Vec::from_iter(HOME.replicas().skip(FAULTS)));
    scene.give_turn(&payroll).await;
    assert_eq!(scene.stage.heard_after(1_000).await.by(|it| *it == want), []);
}

#[tokio::test(start_paused = true)]
async fn it_is_asked_for_as_long_as_its_callers_patience_lasts() {
    let mut scene = Scene::crowded(0).await;
    scene.offer(0, &[0; 99], Patience::Limited(Duration::from_secs(8)));
    scene.listen(4_000).await;
    let heard = scene.stage.heard_after(1_000).await;
    assert_ne!(heard.by(|it| matches!(it, ToReplica::WantTurn { .. })), []);
}

/// Other clients' payrolls for that shard have all the turns that there are for it.
#[tokio::test(start_paused = true)]
async fn payrolls_that_get_no_turn_for_a_stopped_shard_cost_no_transfer_that_stays_at_home() {
    let mut scene = Scene::crowded(0).await;
    scene.grants_behind = vec![ShardId(1)];
    scene.run(1, (1, &[0]), usize::MAX).await;
    for _ in 0..8 {
        scene.offer(0, &[1; 99], PATIENCE);
        for _ in 0..2 {
            scene.offer(0, &[0], PATIENCE);
            scene.run(5, (0, &[]), usize::MAX).await;
        }
    }
    assert_eq!(scene.finish(usize::MAX).await, 8);
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_that_stood_in_line_before_it_stopped_and_each_still_goes_in_its_turn() {
    let mut scene = Scene::crowded(0).await;
    scene.run(1, (1, &[0]), 0).await;
    let payrolls = [(); 2].map(|()| scene.offer(0, &[1; 99], PATIENCE));
    let light = scene.offer(0, &[0], PATIENCE);
    scene.listen(100).await;
    assert!(!scene.has(&light));
    scene.grants_behind = vec![ShardId(1)];
    scene.run(2, (0, &[]), usize::MAX).await;
    assert!(scene.has(&light));
    for payroll in &payrolls {
        scene.run(2, (0, &[]), usize::MAX).await;
        scene.give_turn(payroll).await;
        assert!(scene.has(payroll));
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_lost_its_links_needs_a_turn_still_and_from_fewer_replicas() {
    for (reached, needed) in [(1, 1), (3, 1), (4, 2)] {
        let mut scene = Scene::crowded(0).await;
        HOME.replicas().skip(reached).for_each(|it| scene.stage.kill(it));
        scene.listen(10).await;
        let payroll = scene.offer(0, &[0; 99], PATIENCE);
        scene.listen(100).await;
        for replica in HOME.replicas().take(needed) {
            assert!(!scene.has(&payroll), "with {reached} replicas");
            scene.stage.say(replica, ToClient::Turn(payroll.request.key));
            scene.listen(300).await;
        }
        assert!(scene.has(&payroll), "with {reached} replicas");
    }
}

#[tokio::test(start_paused = true)]
async fn it_needs_none_once_the_replicas_are_back_and_say_nothing_of_a_crowd() {
    let mut scene = Scene::crowded(0).await;
    HOME.replicas().for_each(|it| scene.stage.kill(it));
    scene.listen(10).await;
    scene.stage.revive_all();
    HOME.replicas().for_each(|it| scene.stage.say(it, ToClient::Busy(Vec::new())));
    scene.listen(1_500).await;
    let payroll = scene.offer(0, &[0; 99], PATIENCE);
    scene.listen(300).await;
    assert!(scene.has(&payroll));
}

/// A replica keeps only the newest 16 of a client's claims, and the oldest is first in line.
#[tokio::test(start_paused = true)]
async fn of_many_payrolls_that_come_from_another_shards_line_only_the_first_asks_for_a_turn() {
    let mut scene = Scene::crowded(0).await;
    scene.run(1, (1, &[1; 9]), 0).await;
    let payrolls = Vec::from_iter((0..20).map(|_| scene.offer(0, &[1; 99], PATIENCE)));
    scene.listen(10).await;
    scene.commit(1);
    let wanted = scene.stage.heard_after(10).await.0.into_iter().filter_map(|(_, it)| match it {
        ToReplica::WantTurn { key, .. } => Some(key),
        _ => None,
    });
    assert_eq!(BTreeSet::from_iter(wanted), [payrolls[0].request.key].into());
}

#[tokio::test(start_paused = true)]
async fn another_shard_that_is_full_is_sent_no_more_than_it_has_decided_and_less_if_that_was_late()
{
    for (spare_percent, took_ms, earned_percent) in [(100, 200, 300), (0, 200, 100), (0, 2_000, 50)]
    {
        let mut scene = Scene::waiting_for(&[1]).await;
        scene.listen(took_ms - 200).await;
        let (burst, sent) = (scene.burst(&[1]), std::mem::take(&mut scene.queue));
        let shards = &scene.stage.shards;
        let decided =
            Vec::from_iter(sent.iter().map(|it| shards.decision(&it.1, Outcome::Committed)));
        for (shard, spare_percent) in [(HOME, 100), (ShardId(1), spare_percent)] {
            let block =
                scene.stage.shards.granting(Grant { spare_percent, behind: 0 }, shard, 9, &decided);
            scene.stage.say(shard.replica(6), block);
        }
        scene.listen(1).await;
        scene.run(1, (5 * burst, &[1]), 0).await;
        let expected = burst + burst * earned_percent / 100;
        assert!(scene.queue.len().abs_diff(expected) <= 2, "{} for {expected}", scene.queue.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_client_sends_little_until_a_quorum_has_advised_it_or_a_second_has_passed() {
    for (advisers, held_ms) in [(QUORUM, 0), (QUORUM - 1, 800)] {
        let shards = Shards::new(16).assumed_to_do(LEAST_LEGS_PER_S);
        let cooperatives = [(CooperativeId(0), shards.keyring.cooperatives[0].clone())].into();
        let credentials = Credentials { cooperatives, auditor: None };
        let stage = Stage::unadvised(credentials, shards, Config::default(), 0);
        let mut scene = Scene { stage, ..Scene::new() };
        scene.run(1, (100, &[0]), 0).await;
        assert_eq!(scene.queue.len(), 17);
        scene.advise(advisers, Advice::default()).await;
        scene.listen(held_ms).await;
        assert!(held_ms == 0 || scene.queue.len() == 17);
        scene.listen(400).await;
        assert_eq!(scene.queue.len(), 100);
    }
}

/// No replica gives a turn here. The payroll is offered just after home is back, or 1.5 s before.
#[tokio::test(start_paused = true)]
#[known_issue(T15)]
async fn sixty_clients_that_started_while_home_was_down_send_no_more_than_ten_seconds_of_the_floor()
{
    let mut sent_legs = [0; 2];
    for (seed, down_ms) in (0..120).zip([0, 1_500].into_iter().cycle()) {
        let shards = Shards::new(128).assumed_to_do(LEAST_LEGS_PER_S);
        let cooperatives = [(CooperativeId(0), shards.keyring.cooperatives[0].clone())].into();
        let credentials = Credentials { cooperatives, auditor: None };
        let stage = Stage::unadvised(credentials, shards, Config::default(), seed);
        let mut scene = Scene { stage, ..Scene::new() };
        HOME.replicas().for_each(|it| scene.stage.kill(it));
        scene.listen(10).await;
        scene.offer(0, &[0; 99], PATIENCE);
        if down_ms > 0 {
            scene.listen(down_ms).await;
        }
        scene.stage.revive_all();
        scene.listen(10).await;
        scene.advise(REPLICAS, Advice::default().among(60)).await;
        scene.listen(3_000).await;
        sent_legs[usize::from(down_ms > 0)] += 100 * scene.queue.len() as u32;
    }
    assert!(sent_legs.iter().all(|&it| it <= 10 * LEAST_LEGS_PER_S), "{sent_legs:?} were sent");
}

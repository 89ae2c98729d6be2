//! Between sites a gateway sends two frames for each block of home: one midway, and one just in time by its leader's clock.

use std::{
    collections::BTreeSet,
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use tallyport_client::{Config, Credentials, Nap};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, FAULTS, Leg, REPLICAS, SignedRequest, leaders,
    wire::{ToClient, ToReplica},
};
use tokio::time::Instant;

use crate::{
    shards::Shards,
    stage::{HOME, Stage, pass, requests_in},
};

const INTERVAL_MS: u64 = 40;

/// The slot of block 10, which is at the start. The client's own date is years from it.
const START_MS: u64 = 1_000_000 * INTERVAL_MS;

/// How far ahead each replica's clock is.
const SKEWS_MS: [i64; REPLICAS] = [0, 9, 3, 0, 12, 6, 1];

/// A frame of requests, with its receiver's index and what that replica's clock showed.
struct Frame {
    to: u8,
    date_ms: u64,
    requests: Vec<SignedRequest>,
}

/// A gateway that has sounded its home, and seen block 10 with this beat.
async fn gateway(skews_ms: [i64; REPLICAS], beat_ms: u16) -> (Stage, Receiver<Frame>) {
    let shards = Shards::new(16).apart(20);
    assert_eq!(u64::from(shards.network.timing().block_interval_ms), INTERVAL_MS);
    let cooperatives = [(CooperativeId(0), shards.keyring.cooperatives[0].clone())].into();
    let credentials = Credentials { cooperatives, auditor: None };
    let stage = Stage::acting_for(credentials, shards, Config::default(), 0);
    let (start, (frames, received)) = (Instant::now(), mpsc::channel());
    let clock = stage.shards.clock(HOME, 0, START_MS);
    stage.script(move |replica, message| {
        let (to, elapsed_ms) = (replica.index, start.elapsed().as_millis() as u64);
        let date_ms = (START_MS + elapsed_ms).saturating_add_signed(skews_ms[usize::from(to)]);
        if let &ToReplica::Ping(serial) = message {
            return Some(ToClient::Pong(serial, date_ms, clock.clone()));
        }
        let requests = requests_in(message);
        if !requests.is_empty() {
            frames.send(Frame { to, date_ms, requests }).unwrap();
        }
        None
    });
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    pass(50).await;
    decide(&stage, &request, beat_ms);
    call.await.unwrap();
    received.try_iter().for_each(drop);
    (stage, received)
}

/// What has been sent since the last call. Requests and spares that leave together share a packet.
fn writes(frames: &Receiver<Frame>) -> impl Iterator<Item = Frame> {
    let mut frames = Vec::from_iter(frames.try_iter());
    frames.dedup_by(|next, first| {
        let is_with = (next.to, next.date_ms) == (first.to, first.date_ms);
        first.requests.extend(next.requests.extract_if(.., |_| is_with));
        is_with
    });
    frames.into_iter()
}

fn decide(stage: &Stage, request: &SignedRequest, beat_ms: u16) {
    decide_without(0, stage, request, beat_ms);
}

/// The block has another height if any leaders are `absent`, so that it is news.
fn decide_without(absent: u8, stage: &Stage, request: &SignedRequest, beat_ms: u16) {
    let mut block = stage.shards.commit(HOME, 10, request);
    let mut header = block.finality.certified.header;
    (header.time_ms, header.beat_ms) = (START_MS, beat_ms);
    (header.absent, header.height) = (absent, header.height + u64::from(absent));
    block.finality.certified = stage.shards.certify(header);
    HOME.replicas().for_each(|replica| stage.say(replica, block.clone()));
}

/// Submits a request every 4 ms for 400 ms. Each is decided 80 ms later.
async fn flow(stage: &Stage) {
    let requests = Vec::from_iter((0..100).map(|_| stage.transfer(&[0])));
    for (number, request) in requests.iter().enumerate() {
        drop(stage.client.submit(request.clone()));
        number.checked_sub(20).inspect(|&old| decide(stage, &requests[old], INTERVAL_MS as u16));
        pass(4).await;
    }
}

/// The view of the block that a frame is in time for, and how early it is.
fn target(frame: &Frame) -> (u64, u64) {
    let slot_ms = frame.date_ms.next_multiple_of(INTERVAL_MS);
    (10 + (slot_ms - START_MS) / INTERVAL_MS, slot_ms - frame.date_ms)
}

/// Those of a [flow] after its first frame. It begins after the first block's midway frame, and ends before the last block's other one.
fn targets(views: impl Iterator<Item = u64>) -> Vec<(u64, u64)> {
    let both = Vec::from_iter(views.flat_map(|view| [(view, 5 + INTERVAL_MS / 2), (view, 5)]));
    both.into_iter().filter(|it| ![(12, 25), (22, 5)].contains(it)).collect()
}

#[tokio::test(start_paused = true)]
async fn each_leader_gets_a_frame_midway_and_one_just_before_its_slot_by_its_own_clock() {
    let (stage, frames) = gateway(SKEWS_MS, INTERVAL_MS as u16).await;
    flow(&stage).await;
    let frames = Vec::from_iter(writes(&frames));
    assert_eq!(frames[0].requests.len(), 1, "the first goes alone");
    assert!(frames.iter().all(|it| it.to == leaders::leader(HOME, target(it).0)));
    assert_eq!(Vec::from_iter(frames[1..].iter().map(target)), targets(12..=22));
}

#[tokio::test(start_paused = true)]
async fn a_midway_frame_has_no_spare_copy_of_what_the_last_leader_was_sent() {
    let (stage, frames) = gateway([0; REPLICAS], INTERVAL_MS as u16).await;
    for _ in 0..20 {
        drop(stage.client.submit(stage.transfer(&[0])));
        pass(4).await;
    }
    let frames = Vec::from_iter(writes(&frames));
    let sent_at = |when| &frames.iter().find(|it| target(it) == when).unwrap().requests;
    let [first, midway, last] = [(12, 5), (13, 25), (13, 5)].map(sent_at);
    assert!(first.iter().all(|it| !midway.contains(it) && last.contains(it)));
}

#[tokio::test(start_paused = true)]
async fn a_busy_gateway_keeps_to_two_frames_a_block_though_each_is_decided_before_the_next() {
    let (stage, frames) = gateway([0; REPLICAS], INTERVAL_MS as u16).await;
    let mut views = Vec::new();
    for _ in 0..100 {
        (0..2).for_each(|_| drop(stage.client.submit(stage.transfer(&[0]))));
        pass(4).await;
        for frame in writes(&frames) {
            frame.requests.iter().for_each(|it| decide(&stage, it, INTERVAL_MS as u16));
            views.push(target(&frame).0);
        }
    }
    assert_eq!(views[1..], Vec::from_iter((12..22).flat_map(|view| [view; 2])));
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_put_off_for_a_lull_still_makes_the_same_block() {
    let mut reached = Vec::new();
    for is_put_off in [false, true] {
        let (stage, frames) = gateway(SKEWS_MS, INTERVAL_MS as u16).await;
        let (mut leaders, mut lulls_ms) = (Vec::new(), Vec::new());
        for _ in 0..10 {
            let (request, lull) = (stage.transfer(&[0]), stage.client.lull());
            let lull_ms = lull.unwrap_or_default().as_millis() as u64;
            let delay_ms = if is_put_off { lull_ms } else { 0 };
            pass(delay_ms).await;
            drop(stage.client.submit(request.clone()));
            pass(INTERVAL_MS * 2 + 7 - delay_ms).await;
            let first = frames.try_iter().find(|frame| frame.requests.contains(&request));
            leaders.push(first.unwrap().to);
            lulls_ms.push(lull_ms);
            decide(&stage, &request, INTERVAL_MS as u16);
            pass(1).await;
        }
        assert!(lulls_ms.iter().any(|&lull_ms| lull_ms > INTERVAL_MS / 4), "{lulls_ms:?}");
        reached.push(leaders);
    }
    assert_eq!(reached[0], reached[1]);
}

#[tokio::test(start_paused = true)]
async fn every_request_soon_reaches_more_proposers_than_can_lie() {
    let (stage, frames) = gateway(SKEWS_MS, INTERVAL_MS as u16).await;
    let requests = Vec::from_iter((0..6).map(|_| stage.transfer(&[0])));
    for request in &requests {
        drop(stage.client.submit(request.clone()));
        pass(17).await;
    }
    pass(5 * INTERVAL_MS).await;
    let frames = Vec::from_iter(writes(&frames));
    for request in &requests {
        let trips = Vec::from_iter(frames.iter().filter(|it| it.requests.contains(request)));
        let soon = trips.iter().filter(|it| target(it).0 <= target(trips[0]).0 + 4);
        assert_eq!(BTreeSet::from_iter(soon.map(|it| it.to)).len(), FAULTS + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_request_that_is_decided_in_good_time_costs_one_frame() {
    let (stage, frames) = gateway(SKEWS_MS, INTERVAL_MS as u16).await;
    for _ in 0..2 {
        let request = stage.transfer(&[0]);
        drop(stage.client.submit(request.clone()));
        pass(1).await;
        assert_eq!(writes(&frames).count(), 1, "it does not wait");
        pass(70).await;
        decide(&stage, &request, INTERVAL_MS as u16);
        pass(8 * INTERVAL_MS - 71).await;
        assert_eq!(writes(&frames).count(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn liars_false_clocks_move_no_frame_but_their_own() {
    let (stage, frames) = gateway([0, 9, 3, 1 << 62, 12, -60_000, 1], INTERVAL_MS as u16).await;
    flow(&stage).await;
    let correct = writes(&frames).skip(1).filter(|frame| ![3, 5].contains(&frame.to));
    let views = (12..=22).filter(|&view| ![3, 5].contains(&leaders::leader(HOME, view)));
    assert_eq!(Vec::from_iter(correct.map(|it| target(&it))), targets(views));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_held_back_from_an_idle_shard_which_proposes_as_soon_as_it_has_work() {
    let (stage, frames) = gateway(SKEWS_MS, 200).await;
    for _ in 0..10 {
        let request = stage.transfer(&[0]);
        drop(stage.client.submit(request.clone()));
        pass(4).await;
        assert!(writes(&frames).any(|frame| frame.requests.contains(&request)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_with_other_payers_goes_at_once_to_a_proposer_and_to_a_replica_that_is_awake() {
    let (stage, frames) = gateway([0; REPLICAS], INTERVAL_MS as u16).await;
    // Each replica has its turn, the nearest too.
    for _ in 0..REPLICAS {
        let mut request = stage.transfer(&[0, 0]).request;
        let Action::Transfer(transfer) = &mut request.action else { unreachable!() };
        transfer.debits[0].amount = Amount(1);
        transfer.debits.push(Leg { account: AccountId::new(1, 0), amount: Amount(1) });
        let key_of = |payer: CooperativeId| stage.shards.keyring.cooperatives.get(payer.0 as usize);
        let signed = request.sign(&stage.shards.network, key_of).unwrap();
        drop(stage.client.submit(signed.clone()));
        pass(4).await;

        let sent = Vec::from_iter(writes(&frames).filter(|it| it.requests.contains(&signed)));
        let (view, _) = target(&sent[0]);
        let [next, second] = [view, view + 1].map(|view| leaders::leader(HOME, view));
        assert!(sent.iter().any(|frame| frame.to == next));
        assert!(sent.iter().any(|frame| ![next, second].contains(&frame.to)));
        pass(INTERVAL_MS - 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_request_waits_for_the_turn_of_a_liar_whose_clock_is_slow() {
    let mut skews_ms = SKEWS_MS;
    skews_ms[usize::from(leaders::leader(HOME, 12))] = -60_000;
    let (stage, frames) = gateway(skews_ms, INTERVAL_MS as u16).await;
    let requests = [(); 2].map(|()| stage.transfer(&[0]));
    requests.iter().for_each(|request| drop(stage.client.submit(request.clone())));
    pass(2 * INTERVAL_MS).await;
    assert!(writes(&frames).any(|frame| frame.requests.contains(&requests[1])));
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_all_but_the_absent_leaders_have_lost_goes_again_though_new_ones_keep_coming()
{
    let (stage, frames) = gateway([0; REPLICAS], INTERVAL_MS as u16).await;
    let (lost, mut copies) = (stage.transfer(&[0]), 0);
    drop(stage.client.submit(lost.clone()));
    for _ in 0..450 {
        (0..2).for_each(|_| drop(stage.client.submit(stage.transfer(&[0]))));
        pass(4).await;
        for request in writes(&frames).flat_map(|frame| frame.requests) {
            match request == lost {
                true => copies += 1,
                false => decide_without(0b11, &stage, &request, INTERVAL_MS as u16),
            }
        }
    }
    assert!(copies > REPLICAS - FAULTS, "{copies}");
}

/// A gateway whose home has had a round of busy blocks at this beat.
async fn busy_gateway(beat_ms: u16) -> (Stage, Receiver<Frame>) {
    let (stage, frames) = gateway([0; REPLICAS], INTERVAL_MS as u16).await;
    for height in 11..11 + REPLICAS as u64 {
        let request = stage.transfer(&[0]);
        let call = stage.client.submit(request.clone());
        pass(beat_ms.into()).await;
        let mut block = stage.shards.commit(HOME, height, &request);
        let mut header = block.finality.certified.header;
        (header.view, header.parent_view, header.decided) = (height, height - 1, 100 * height);
        (header.time_ms, header.beat_ms) = (START_MS + (height - 10) * u64::from(beat_ms), beat_ms);
        block.finality.certified = stage.shards.certify(header);
        HOME.replicas().for_each(|replica| stage.say(replica, block.clone()));
        call.await.unwrap();
    }
    frames.try_iter().for_each(drop);
    (stage, frames)
}

/// Submits a request every 4 ms.
async fn trickle(stage: &Stage, requests: u64) {
    for _ in 0..requests {
        drop(stage.client.submit(stage.transfer(&[0])));
        pass(4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_slower_a_busy_shard_gets_the_fewer_frames_it_is_sent() {
    let mut counts = Vec::new();
    for beat_ms in [120, 240, 400] {
        let (stage, frames) = busy_gateway(beat_ms).await;
        trickle(&stage, 30).await;
        counts.push(writes(&frames).count());
    }
    assert!(counts[0] <= 8 && counts.is_sorted_by(|a, b| a > b), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_of_a_pressed_shard_sleeps_deeply_and_sends_one_frame_when_it_has_read_its_calls()
{
    let (stage, frames) = busy_gateway(180).await;
    assert_eq!(stage.client.nap(true), None, "a lone caller would only be slowed");
    trickle(&stage, 2).await;
    pass(40).await;
    // The second time, a request of several payers forbids the next nap.
    for may_sleep in [true, false] {
        let Some(Nap::Deep(length)) = stage.client.nap(true) else { panic!("it stays awake") };
        tokio::time::sleep(length).await;
        frames.try_iter().for_each(drop);
        let requests = Vec::from_iter((0..5).map(|_| stage.transfer(&[0])));
        for request in &requests {
            drop(stage.client.submit(request.clone()));
            pass(1).await;
        }
        let is_new = |frame: &Frame| requests.iter().any(|it| frame.requests.contains(it));
        assert_eq!(writes(&frames).filter(is_new).count(), 0);
        assert_eq!(stage.client.nap(may_sleep), None);
        pass(1).await;
        let sent = Vec::from_iter(writes(&frames).filter(is_new));
        assert!(requests.iter().all(|it| sent[0].requests.contains(it)));
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_only_wait_for_a_slow_shard_do_not_keep_a_gateway_awake() {
    let (stage, _frames) = busy_gateway(400).await;
    // No window holds a cancellation back.
    for _ in 0..=Config::default().quiet_calls {
        drop(stage.client.submit(stage.transfer(&[0]).request.cancellation().into()));
        pass(4).await;
    }
    assert_eq!(stage.client.nap(true), Some(Nap::Deep(Duration::from_millis(150))));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_of_a_shard_that_keeps_time_wakes_for_every_decision() {
    let (stage, _frames) = busy_gateway(INTERVAL_MS as u16).await;
    for _ in 0..20 {
        trickle(&stage, 1).await;
        assert!(matches!(stage.client.nap(true), None | Some(Nap::Light(_))));
    }
}

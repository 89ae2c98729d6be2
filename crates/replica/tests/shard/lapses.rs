//! What a shard drops, and in which order it serves the rest.

use std::{sync::Arc, time::Duration};

use tallyport_archive::MemoryStore;
use tallyport_net::{ClientId, Event, Peer, Rights};
use tallyport_protocol::{
    CooperativeId, Frame, REPLICAS, SignedRequest, encode,
    wire::{EntriesRequest, Hindrance, ToReplica},
};
use tallyport_replica::Limits;
use tokio::time::sleep;

use crate::{puppets::MS, shard::Shard};

fn deadline_ms(shard: &Shard) -> u64 {
    shard.wires.elapsed_ms() + Frame::START_WITHIN_MS
}

fn attempt(shard: &Shard, signed: &SignedRequest, start_by_ms: u64) {
    let frames = shard.wires.keyring.frames(&shard.wires.network, start_by_ms, [signed.clone()]);
    shard.ask_all(&ToReplica::Frames(frames));
}

fn is_decided(shard: &Shard, signed: &SignedRequest) -> bool {
    shard.wires.state().decisions.iter().any(|it| it.key == signed.request.key)
}

#[tokio::test(start_paused = true)]
async fn a_lost_attempt_lapses_at_its_deadline_and_only_a_later_one_can_start() {
    let mut shard = Shard::new(0).await;
    shard.ask_all(&ToReplica::Follow(true));
    let [sent, lost] = [(); 2].map(|()| shard.transfer(shard.wires.true_date_ms(), 1));
    let start_by_ms = deadline_ms(&shard);
    attempt(&shard, &sent, start_by_ms);
    sleep(MS * 3_500).await;
    assert!(is_decided(&shard, &sent));

    for (later_ms, starts) in [(0, false), (5_000, true)] {
        attempt(&shard, &lost, start_by_ms + later_ms);
        sleep(MS * 1_000).await;
        assert_eq!(is_decided(&shard, &lost), starts);
    }
}

/// A distant shard with small blocks, which takes about a quarter of a [flood].
async fn slow_shard(queue_weight: u32) -> Shard {
    let limits = Limits { proposal_weight: 500, queue_weight, ..Limits::default() };
    let shard = Shard::with(100, limits, Arc::new(MemoryStore::default())).await;
    shard.ask_all(&ToReplica::Follow(true));
    shard
}

/// Sends 40,000 legs a second. Returns the first payroll of each tenth of a second.
async fn flood(shard: &mut Shard, length: Duration) -> Vec<SignedRequest> {
    let mut firsts = Vec::new();
    for _ in 0..length.as_millis() / 100 {
        let payrolls = [(); 40].map(|()| shard.transfer(shard.wires.true_date_ms(), 99));
        let (wires, start_by_ms) = (&shard.wires, deadline_ms(shard));
        firsts.push(payrolls[0].clone());
        shard.ask_all(&ToReplica::Frames(wires.keyring.frames(
            &wires.network,
            start_by_ms,
            payrolls,
        )));
        sleep(MS * 100).await;
    }
    firsts
}

#[tokio::test(start_paused = true)]
async fn a_queue_serves_its_oldest_first_and_goes_on_serving_while_others_lapse() {
    let mut shard = slow_shard(1 << 20).await;
    let early = flood(&mut shard, MS * 2_000).await;
    assert!(is_decided(&shard, &early[1]) && !early[10..].iter().any(|it| is_decided(&shard, it)));
    assert_eq!(shard.status(0).await.held_back, []);

    let waiting = [early, flood(&mut shard, MS * 4_000).await].concat();
    let decided = |shard: &Shard| waiting.iter().filter(|it| is_decided(shard, it)).count();
    let before = decided(&shard);
    flood(&mut shard, MS * 1_500).await;
    assert!(decided(&shard) >= before + 5, "{before}, and then {}", decided(&shard));
    assert_eq!(shard.status(0).await.held_back, [(CooperativeId(0), Hindrance::BlocksFull)]);

    sleep(MS * 6_000).await;
    assert_eq!(shard.status(0).await.held_back, [], "no backlog is left");
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_waits_behind_no_flood_of_its_own_cooperative() {
    let mut shard = slow_shard(16_000).await;
    flood(&mut shard, MS * 2_000).await;
    let cancellation =
        SignedRequest::from(shard.transfer(shard.wires.true_date_ms(), 1).request.cancellation());
    let payrolls = [(); 40].map(|()| shard.transfer(shard.wires.true_date_ms(), 999));
    shard.submit(payrolls);
    shard.ask_all(&ToReplica::Withdrawals(shard.wires.frames([cancellation.clone()])));
    flood(&mut shard, MS * 700).await;
    assert!(is_decided(&shard, &cancellation));
    assert_eq!(shard.status(0).await.held_back, [(CooperativeId(0), Hindrance::QueueFull)]);
}

#[tokio::test(start_paused = true)]
async fn a_queue_of_the_default_size_is_reported_full_once_it_is_and_no_sooner() {
    let queue_weight = Limits::default().queue_weight;
    for (percent, is_full) in [(90, false), (110, true)] {
        let mut shard = slow_shard(queue_weight).await;
        for _ in 0..queue_weight * percent / 100 / 1_000 {
            let payroll = shard.transfer(shard.wires.true_date_ms(), 999);
            shard.submit([payroll]);
        }
        sleep(MS * 500).await;
        let held_back = shard.status(0).await.held_back;
        assert_eq!(held_back.contains(&(CooperativeId(0), Hindrance::QueueFull)), is_full);
    }
}

#[tokio::test(start_paused = true)]
async fn cancellations_of_what_is_decided_draw_few_copies() {
    let mut shard = Shard::new(0).await;
    let sent = [(); 200].map(|()| shard.transfer(shard.wires.true_date_ms(), 1));
    shard.submit(sent.clone());
    sleep(MS * 1_000).await;
    shard.wires.state().decisions.clear();
    let cancellations = sent.map(|it| SignedRequest::from(it.request.cancellation()));
    shard.ask_all(&ToReplica::Withdrawals(shard.wires.frames(cancellations)));
    sleep(MS * 100).await;
    assert_eq!(shard.wires.state().decisions.len(), 32 * REPLICAS);
}

#[tokio::test(start_paused = true)]
async fn a_former_relay_stops_sending_entries_unasked() {
    let mut shard = Shard::new(0).await;
    let series = CooperativeId(0).into();
    let request = EntriesRequest { series, after: 0, until: u64::MAX, wait: true, sequels: 100 };
    shard.pay().await;
    shard.ask_all(&ToReplica::Entries(0, request));
    let mut counts = Vec::new();
    for is_relay in [true, false, false] {
        sleep(MS * 10).await;
        shard.ask_all(&ToReplica::Relay(is_relay));
        shard.wires.state().excerpted.clear();
        shard.pay().await;
        counts.push(shard.wires.state().excerpted.len().min(1));
    }
    assert_eq!(counts, [1, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn each_of_a_large_cooperatives_clients_is_sent_all_of_its_decisions() {
    let mut shard = Shard::new(0).await;
    let sent = [(); 3].map(|()| {
        Vec::from_iter((0..1_000).map(|_| shard.transfer(shard.wires.true_date_ms(), 1)))
    });
    for client in (1..=8).map(ClientId) {
        let rights = Rights { cooperatives: [CooperativeId(0)].into(), ..Rights::default() };
        let follow = encode(&ToReplica::Follow(true));
        shard.wires.deliver(0, Event::Joined(client, rights));
        shard.wires.deliver(0, Event::Frame(Peer::Client(client), follow.into()));
    }
    sleep(MS * 1_000).await;
    for some in sent {
        shard.ask_all(&ToReplica::SpareFrames(shard.wires.frames(some)));
    }
    sleep(MS * 1_000).await;
    assert_eq!(shard.wires.state().decisions.len(), 8 * 3_000);
}

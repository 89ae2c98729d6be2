//! Three replicas come back with old disks, beside two that were down, and some witness knows better.

use std::{
    collections::BTreeMap,
    mem,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_archive::{MemoryStore, Store};
use tallyport_ledger::Ledger;
use tallyport_net::{Event, Peer};
use tallyport_protocol::{
    Digest, Inputs, Outcome::Committed, Verified, Vote, VoteKind, catalog::SEGMENT_AGE_MS, decode,
    encode, leaders,
};
use tallyport_replica::{
    Limits,
    messages::{Channel, PeerMessage, Reach},
};
use tallyport_store::{Disk, MemoryDisk};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    archiving::Hanging,
    puppets::MS,
    replacements::Down,
    shard::{ALL, Shard},
    streams::{PARTICIPANT, Participant, transfer},
    wires::{SHARD, Wires, vote_in},
};

const ROLLED_BACK: Range<u8> = 0..3;
const BEHIND: Range<u8> = 3..5;
const INTACT: Range<u8> = 5..7;

/// Every replica has had its turn at the backup by then.
const ROUND: Duration = Duration::from_secs(8);

/// Stops the two that will be behind, and returns the disks of the three that will be rolled back.
fn take_images(shard: &mut Shard) -> Vec<MemoryDisk> {
    BEHIND.for_each(|index| shard.kill(index));
    ROLLED_BACK.map(|index| shard.disks[usize::from(index)].copy()).collect()
}

fn kill_the_rest(shard: &mut Shard) {
    ROLLED_BACK.chain(INTACT).for_each(|index| shard.kill(index));
}

fn start_five(shard: &mut Shard, images: Vec<MemoryDisk>) {
    shard.disks.iter_mut().zip(images).for_each(|(disk, image)| *disk = Arc::new(image));
    ROLLED_BACK.chain(BEHIND).for_each(|index| shard.start(index));
}

/// A shard that has committed a payment since the images were taken, and whose store has had time.
async fn stopped_after_a_commit() -> (Shard, Vec<MemoryDisk>, MemoryStore) {
    let store = MemoryStore::default();
    let mut shard = Shard::with(0, Limits::default(), Arc::new(store.clone())).await;
    let images = take_images(&mut shard);
    assert_eq!(shard.pay().await, Some(Committed));
    sleep(ROUND).await;
    kill_the_rest(&mut shard);
    (shard, images, store)
}

/// The shard decides nothing until the other two are back. Then it has all that they have.
async fn assert_waits_for_the_others(shard: &mut Shard) {
    assert_eq!(shard.pay().await, None, "the shard has forked");
    INTACT.for_each(|index| shard.start(index));
    sleep(Duration::from_secs(3)).await;
    let tip = async |index| shard.status(index).await.tip.unwrap().header;
    assert_eq!(tip(BEHIND.start).await.decided, tip(INTACT.start).await.decided);
    assert!(!ALL.into_iter().any(|index| shard.has_stopped(index)));
}

#[tokio::test(start_paused = true)]
async fn the_head_of_the_backup_keeps_them_from_undoing_a_commit() {
    let (mut shard, images, store) = stopped_after_a_commit().await;
    store.objects().retain(|name, _| name.ends_with("head"));
    start_five(&mut shard, images);
    assert_waits_for_the_others(&mut shard).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_a_log_upload_whose_head_is_spoiled() {
    let (mut shard, images, store) = stopped_after_a_commit().await;
    store.objects().retain(|name, _| name.contains("backup"));
    store.objects().iter_mut().filter(|it| it.0.ends_with("head")).for_each(|it| it.1.truncate(9));
    start_five(&mut shard, images);
    assert_waits_for_the_others(&mut shard).await;
}

/// A log upload is read a part at a time.
#[tokio::test(start_paused = true)]
async fn however_long_it_is() {
    let (mut shard, images, store) = stopped_after_a_commit().await;
    store.objects().retain(|name, _| name.contains("blocks"));
    for bytes in store.objects().values_mut() {
        let (count, padding) = (decode::<u32>(&bytes[..4]).unwrap(), (vec![0_u8; 999], false));
        *bytes = [&encode(&(count + 9_000)), &encode(&padding).repeat(9_000), &bytes[4..]]
            .concat()
            .into();
    }
    start_five(&mut shard, images);
    assert_waits_for_the_others(&mut shard).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_a_segment() {
    let store = MemoryStore::default();
    let mut shard = Shard::with(0, Limits::default(), Arc::new(store.clone())).await;
    let images = take_images(&mut shard);
    for _ in 0..2 {
        assert_eq!(shard.pay().await, Some(Committed));
        sleep(Duration::from_millis(SEGMENT_AGE_MS + 1_000)).await;
    }
    kill_the_rest(&mut shard);
    store.objects().retain(|name, _| name.contains("segments"));
    start_five(&mut shard, images);
    assert_waits_for_the_others(&mut shard).await;
}

#[tokio::test(start_paused = true)]
async fn one_slow_store_among_five_is_enough() {
    let (mut shard, images, store) = stopped_after_a_commit().await;
    shard.store = Arc::new(Down);
    start_five(&mut shard, images);
    let (is_up, told) = watch::channel(false);
    shard.store = Arc::new(Hanging(store, told));
    shard.kill(BEHIND.start);
    shard.start(BEHIND.start);
    sleep(MS * 1_400).await;
    is_up.send(true).unwrap();
    assert_waits_for_the_others(&mut shard).await;
}

#[tokio::test(start_paused = true)]
async fn so_is_one_peer() {
    let (mut shard, images, _) = stopped_after_a_commit().await;
    shard.store = Arc::new(Down);
    shard.start(INTACT.start);
    let lost = shard.status(INTACT.start).await.tip.unwrap().header;
    start_five(&mut shard, images);
    sleep(Duration::from_secs(10)).await;
    for index in BEHIND {
        assert_eq!(shard.status(index).await.tip.unwrap().header.decided, lost.decided);
    }
}

/// From now on these replicas of the other shard say so when they are asked.
pub fn testify(shard: &Shard, witnesses: Range<u8>, seen: Reach) {
    let (wires, frame) = (shard.wires.clone(), encode(&PeerMessage::Seen(seen)));
    tokio::spawn(async move {
        loop {
            let asked = mem::take(&mut wires.state().asked);
            for (asker, index) in asked.into_iter().filter(|(_, it)| witnesses.contains(it)) {
                let from = Peer::Replica(PARTICIPANT.replica(index));
                wires.deliver(asker, Event::Frame(from, frame.clone().into()));
            }
            sleep(MS * 10).await;
        }
    });
}

/// What these real replicas tell one of the other shard that has started.
async fn answers(shard: &Shard, asked: Range<u8>) -> Vec<Reach> {
    let (from, question) = (PARTICIPANT.replica(0), encode(&PeerMessage::WantReach));
    for to in asked {
        shard.wires.deliver(to, Event::Frame(Peer::Replica(from), question.clone().into()));
    }
    sleep(MS).await;
    mem::take(&mut shard.wires.state().seen)
}

/// The first shard of two, whose store fails for good as soon as a replica restarts.
async fn one_of_two() -> (Shard, Vec<MemoryDisk>) {
    let mut shard = Shard::one_of_two().await;
    let images = take_images(&mut shard);
    shard.store = Arc::new(Down);
    (shard, images)
}

/// Kills all the replicas as soon as one has sent the other shard a batch.
async fn send_a_batch_and_crash(shard: &mut Shard) {
    let payment = transfer(&shard.wires, (0, 1), 1, &mut StdRng::seed_from_u64(0));
    shard.submit([payment]);
    while shard.wires.state().slices.iter().all(|(_, it)| it.delivery.batches.is_empty()) {
        sleep(MS).await;
    }
    kill_the_rest(shard);
    // The block's certificate is still on the wires.
    sleep(MS * 10).await;
}

#[tokio::test(start_paused = true)]
async fn so_is_a_shard_that_has_taken_a_batch() {
    let (mut shard, images) = one_of_two().await;
    send_a_batch_and_crash(&mut shard).await;
    testify(&shard, 0..3, Reach { sent: 1, received: 0, view: 0 });
    start_five(&mut shard, images);
    assert_eq!(shard.pay().await, None, "the shard has forked");
}

#[tokio::test(start_paused = true)]
async fn or_one_whose_batch_was_acknowledged() {
    let (mut shard, images) = one_of_two().await;
    let view = Participant::new(&shard.wires).step_until_it_has_sent();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(shard.status(0).await.streams[1].received, 1);

    // This is the real shard's own answer to the same question.
    let seen = answers(&shard, 0..1).await;
    assert_eq!(seen, [Reach { sent: 1, received: 0, view }]);

    kill_the_rest(&mut shard);
    testify(&shard, 0..3, Reach { sent: 0, received: 1, view: 0 });
    start_five(&mut shard, images);
    assert_eq!(shard.pay().await, None, "the shard has forked");
}

/// Of the first five to answer, two were down when it took the batch, and two lie.
#[tokio::test(start_paused = true)]
async fn a_shard_is_heard_out_while_its_silent_replicas_could_still_object() {
    let (mut shard, images) = one_of_two().await;
    send_a_batch_and_crash(&mut shard).await;
    start_five(&mut shard, images);
    let (wires, began) = (shard.wires.clone(), Instant::now());
    while began.elapsed() < MS * 1_400 {
        let is_up = |index| index < 5 || began.elapsed() > MS * 1_200;
        let asked = mem::take(&mut wires.state().asked);
        for (asker, index) in asked.into_iter().filter(|&(_, index)| is_up(index)) {
            let seen = PeerMessage::Seen(Reach { sent: (index >= 4).into(), received: 0, view: 0 });
            let from = Peer::Replica(PARTICIPANT.replica(index));
            wires.deliver(asker, Event::Frame(from, encode(&seen).into()));
        }
        sleep(MS * 10).await;
    }
    assert_eq!(shard.pay().await, None, "the shard has forked");
}

#[tokio::test(start_paused = true)]
async fn one_of_its_liars_that_objects_and_one_that_is_silent_cost_no_time() {
    let (mut shard, _) = one_of_two().await;
    kill_the_rest(&mut shard);
    shard.store = Arc::new(MemoryStore::default());
    ALL.for_each(|index| shard.start(index));
    let lie = PeerMessage::Seen(Reach { sent: u64::MAX, received: u64::MAX, view: u64::MAX });
    let from = Peer::Replica(PARTICIPANT.replica(0));
    ALL.for_each(|to| shard.wires.deliver(to, Event::Frame(from, encode(&lie).into())));
    testify(&shard, 2..7, Reach::default());
    sleep(MS * 1_200).await;
    for index in ALL {
        assert!(shard.status(index).await.voting);
    }
}

/// Nobody knows any more that the block is final, and two of the five have never seen it.
#[tokio::test(start_paused = true)]
async fn intact_disks_go_on_though_another_shard_has_seen_a_block_whose_certificate_they_lost() {
    let (mut shard, _) = one_of_two().await;
    send_a_batch_and_crash(&mut shard).await;
    testify(&shard, ALL, Reach { sent: 1, received: 0, view: 0 });
    start_five(&mut shard, Vec::new());
    for index in ROLLED_BACK {
        assert_eq!(shard.status(index).await.streams[1].sent, 0, "it has kept the certificate");
    }
    assert_eq!(shard.pay_within(MS * 2_500).await, Some(Committed));
    assert!(shard.status(BEHIND.start).await.streams[1].sent > 0);
}

#[tokio::test(start_paused = true)]
async fn two_liars_of_another_shard_and_a_store_that_hangs_keep_no_intact_replica_out() {
    let (mut shard, _) = one_of_two().await;
    kill_the_rest(&mut shard);
    let (_is_up, told) = watch::channel(false);
    shard.store = Arc::new(Hanging(MemoryStore::default(), told));
    testify(&shard, 0..2, Reach { sent: u64::MAX, received: u64::MAX, view: u64::MAX });
    start_five(&mut shard, Vec::new());
    assert_eq!(shard.pay_within(MS * 3_000).await, Some(Committed));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_down_or_forges_costs_five_only_the_wait_and_one_replica_no_time() {
    let (mut shard, _, store) = stopped_after_a_commit().await;
    // These are the bytes of the head's height and view.
    for (_, head) in store.objects().iter_mut().filter(|it| it.0.ends_with("head")) {
        *head = [&head[..6], &[0x7f; 16], &head[22..]].concat().into();
    }
    let five = ROLLED_BACK.chain(INTACT);
    for store in [Arc::new(store) as Arc<dyn Store>, Arc::new(Down)] {
        shard.store = store;
        five.clone().for_each(|index| shard.start(index));
        sleep(MS * 2_000).await;
        for index in five.clone() {
            assert!(shard.status(index).await.voting);
            shard.restart(index).await;
            sleep(MS * 1_000).await;
            assert!(shard.status(index).await.voting);
        }
        assert_eq!(shard.pay().await, Some(Committed));
        kill_the_rest(&mut shard);
    }
}

/// Has the other shard take a batch, and returns the three disks as they were before they voted to finalize its block.
async fn lose_the_last_votes(shard: &mut Shard) -> Vec<MemoryDisk> {
    let (disks, images) = (shard.disks.clone(), Arc::new(Mutex::new(BTreeMap::new())));
    let (taken, mut busy_view) = (images.clone(), None);
    shard.wires.tap(move |_, from, _, message| {
        if let PeerMessage::Plan(plan) = message
            && !plan.inputs.frames.is_empty()
        {
            busy_view.get_or_insert(plan.view);
        }
        if vote_in(message).is_some_and(|(vote, _)| Some(vote.view) == busy_view) {
            taken.lock().unwrap().entry(from).or_insert_with(|| disks[usize::from(from)].copy());
        }
        true
    });
    send_a_batch_and_crash(shard).await;
    shard.wires.untap();
    testify(shard, ALL, Reach { sent: 1, received: 0, view: 0 });
    ROLLED_BACK.map(|index| images.lock().unwrap().remove(&index).unwrap()).collect()
}

/// The shard decides again, and has not gone on without the batch.
async fn assert_goes_on_with_the_batch(shard: &mut Shard) {
    assert_eq!(shard.pay().await, Some(Committed));
    assert!(shard.status(BEHIND.start).await.streams[1].sent > 0, "the shard has forked");
}

#[tokio::test(start_paused = true)]
async fn another_shard_is_a_witness_against_disks_that_have_lost_only_their_votes_to_finalize() {
    let (mut shard, _) = one_of_two().await;
    let images = lose_the_last_votes(&mut shard).await;
    start_five(&mut shard, images);
    assert_eq!(shard.pay().await, None, "the shard has forked");
    INTACT.for_each(|index| shard.start(index));
    assert_goes_on_with_the_batch(&mut shard).await;
}

/// The steps of the runbook, when only two of the other four have the block that another shard has seen.
#[tokio::test(start_paused = true)]
async fn another_shard_does_not_bar_the_way_out_of_three_lost_disks() {
    let (mut shard, _) = one_of_two().await;
    send_a_batch_and_crash(&mut shard).await;
    testify(&shard, ALL, Reach { sent: 1, received: 0, view: 0 });
    start_five(&mut shard, ROLLED_BACK.map(|_| MemoryDisk::default()).collect());
    INTACT.for_each(|index| shard.start(index));
    assert_eq!(shard.pay().await, None);
    assert_eq!(shard.status(0).await.streams[1].sent, 0, "a peer has kept the certificate");
    shard.kill(0);
    shard.disks[0].remove("amnesia").await.unwrap();
    shard.start(0);
    assert_goes_on_with_the_batch(&mut shard).await;
}

/// It has neither the block nor the news that the block is final.
async fn a_notarization_is_a_witness(restarts: bool) {
    let (mut shard, witness) = (Shard::new(0).await, BEHIND.start);
    shard.kill(witness + 1);
    let images = ROLLED_BACK.map(|index| shard.disks[usize::from(index)].copy());
    let images = Vec::from_iter(images);
    shard.wires.tap(move |_, from, to, message| {
        // The first byte tells a finalization from the other certificates.
        let is_heard =
            matches!(message, PeerMessage::Engine(Channel::Certificates, it) if it[0] != 2);
        from != witness && (to != witness || is_heard)
    });
    assert_eq!(shard.pay().await, Some(Committed));
    kill_the_rest(&mut shard);
    sleep(Duration::from_secs(5)).await;
    shard.wires.untap();
    shard.store = Arc::new(Down);
    if restarts {
        shard.restart(witness).await;
    }
    shard.disks.iter_mut().zip(images).for_each(|(disk, image)| *disk = Arc::new(image));
    ROLLED_BACK.chain([witness + 1]).for_each(|index| shard.start(index));
    assert_waits_for_the_others(&mut shard).await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_has_only_a_notarization_is_a_witness() {
    a_notarization_is_a_witness(false).await;
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_has_it_only_in_its_log() {
    a_notarization_is_a_witness(true).await;
}

#[tokio::test(start_paused = true)]
async fn forged_notarizations_keep_no_intact_replica_out() {
    let (mut shard, _) = one_of_two().await;
    let certificate = shard.status(0).await.tip.unwrap().certificate;
    kill_the_rest(&mut shard);
    start_five(&mut shard, Vec::new());
    let forged = decode(&encode(&(1_000_u64, 999_u64, Digest::ZERO, certificate))).unwrap();
    let forged = PeerMessage::Notarized(Box::new(forged));
    for (to, tick) in ALL.flat_map(|to| (0..30).map(move |tick| (to, tick))) {
        shard.wires.say(INTACT.start, to, &forged, MS * 100 * tick);
    }
    assert_eq!(shard.pay_within(MS * 3_000).await, Some(Committed));
}

/// Two of the five have none of the pile.
#[tokio::test(start_paused = true)]
async fn intact_disks_go_on_though_another_shard_has_seen_a_block_deep_in_a_pile() {
    let (mut shard, _) = one_of_two().await;
    shard.wires.tap(|_, _, _, message| {
        !vote_in(message).is_some_and(|(vote, _)| matches!(vote.kind, VoteKind::Finalize { .. }))
    });
    let payment = transfer(&shard.wires, (0, 1), 1, &mut StdRng::seed_from_u64(0));
    shard.submit([payment]);
    sleep(Duration::from_secs(90)).await;
    kill_the_rest(&mut shard);
    shard.wires.untap();
    testify(&shard, ALL, Reach { sent: 1, received: 0, view: 0 });
    start_five(&mut shard, Vec::new());
    assert_goes_on_with_the_batch(&mut shard).await;
}

/// What the other shard says once it has taken all that it has been sent.
fn seen_in_slices(shard: &Shard) -> Reach {
    let slices = &shard.wires.state().slices;
    let sent = slices.iter().map(|(_, it)| it.delivery.end()).max().unwrap_or(0);
    let view = slices.iter().map(|(_, it)| it.proof.certified.header.view).max().unwrap_or(0);
    Reach { sent, received: 0, view }
}

/// Has one replica alone learn that a block with a batch is notarized. The rest give up on its view, and the other shard
/// takes the batch of its rival. Returns the three disks as they were when they gave up.
async fn send_a_rival_batch_and_crash(shard: &mut Shard, loner: u8) -> Vec<MemoryDisk> {
    let (disks, images) = (shard.disks.clone(), Arc::new(Mutex::new(BTreeMap::new())));
    let (taken, (busy_view, mut told)) = (images.clone(), watch::channel(None));
    shard.wires.tap(move |_, from, to, message| {
        let (mut taken, busy) = (taken.lock().unwrap(), *busy_view.borrow());
        if from == loner || (to == loner && !taken.is_empty()) {
            return false;
        }
        if let PeerMessage::Plan(plan) = message
            && busy.is_none()
            && !plan.inputs.frames.is_empty()
        {
            busy_view.send_replace(Some(plan.view));
        }
        match vote_in(message).filter(|(vote, _)| Some(vote.view) == busy) {
            Some((vote, _)) if vote.kind == VoteKind::Nullify => {
                taken.entry(from).or_insert_with(|| disks[usize::from(from)].copy());
                true
            }
            Some((vote, _)) => to == loner || from == leaders::leader(vote.shard, vote.view),
            None => true,
        }
    });
    let payment = transfer(&shard.wires, (0, 1), 2, &mut StdRng::seed_from_u64(1));
    shard.submit([payment]);
    told.changed().await.unwrap();
    send_a_batch_and_crash(shard).await;
    shard.kill(loner);
    shard.wires.untap();
    ROLLED_BACK.map(|index| images.lock().unwrap().remove(&index).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn another_shard_is_a_witness_against_a_notarized_rival_with_as_many_batches() {
    meet_a_notarized_rival(seen_in_slices).await;
}

#[tokio::test(start_paused = true)]
async fn so_is_one_that_has_restarted_and_knows_only_its_state() {
    meet_a_notarized_rival(|shard| {
        let network = &shard.wires.network;
        let mut ledger = Ledger::genesis(network.clone(), PARTICIPANT, None).unwrap();
        for (view, (_, slice)) in (1..).zip(&shard.wires.state().slices) {
            let inputs = Inputs { deliveries: vec![slice.delivery.clone()], ..Inputs::default() };
            ledger.finalize(ledger.settled().execute(
                view,
                0,
                Verified::vouched_by_quorum(&inputs),
            ));
        }
        let restored =
            Ledger::restore(network.clone(), ledger.header().clone(), &ledger.snapshot());
        let restored = restored.unwrap();
        let state = restored.settled();
        let (sent, received) = (state.received(SHARD), state.acknowledged(SHARD));
        Reach { sent, received, view: state.seen_view(SHARD) }
    })
    .await;
}

/// Has the real shard take a batch, in a block that may become final or not. Returns the view of the batch's proof.
async fn take_a_batch(shard: &Shard, becomes_final: bool) -> u64 {
    shard.wires.tap(move |_, _, _, message| {
        let is_finalize = |(vote, _): (Vote, _)| matches!(vote.kind, VoteKind::Finalize { .. });
        becomes_final || !vote_in(message).is_some_and(is_finalize)
    });
    let view = Participant::new(&shard.wires).step_until_it_has_sent();
    sleep(Duration::from_secs(3)).await;
    view
}

/// Three are too few to make a block, so they have only their disks to go by.
#[tokio::test(start_paused = true)]
async fn a_real_shard_names_that_view_after_a_restart_even_if_it_has_lost_the_certificate() {
    for is_final in [true, false] {
        let mut shard = Shard::one_of_two().await;
        let view = take_a_batch(&shard, is_final).await;
        ALL.for_each(|index| shard.kill(index));
        ROLLED_BACK.for_each(|index| shard.start(index));
        sleep(MS * 100).await;
        let seen = answers(&shard, ROLLED_BACK).await;
        assert_eq!(seen, [Reach { sent: is_final.into(), received: 0, view }; 3]);
    }
}

fn resume_of_the_other(shard: &Shard) -> tallyport_protocol::Enactment {
    let genesis = Ledger::genesis(shard.wires.network.clone(), PARTICIPANT, None).unwrap();
    shard.enacted_by(SHARD, &shard.resumed(genesis.header()))
}

/// Two replicas have verified a proof of a block that is undone, and one liar would make them three.
#[tokio::test(start_paused = true)]
async fn a_proof_that_it_has_not_acted_on_is_not_held_against_a_shard_that_has_resumed() {
    let shard = Shard::one_of_two().await;
    take_a_batch(&shard, false).await;
    let news = resume_of_the_other(&shard);
    (0..2).for_each(|to| shard.wires.deliver(to, Event::Amended(news.clone().into())));
    assert_eq!(answers(&shard, 0..2).await, [Reach::default(); 2]);
}

/// Nor by a replica that logged it, was down during the resume, and has yet to catch up. Two liars would make it three.
#[tokio::test(start_paused = true)]
async fn nor_is_one_that_it_had_logged_before_it_got_the_new_manifest() {
    let mut shard = Shard::one_of_two().await;
    take_a_batch(&shard, false).await;
    ALL.for_each(|index| shard.kill(index));
    let resumed =
        shard.wires.network.enacted(&resume_of_the_other(&shard), &mut rand::rng()).unwrap();
    shard.wires = Wires::new(resumed, shard.wires.keyring.clone(), Duration::ZERO);
    shard.start(0);
    sleep(MS * 100).await;
    assert_eq!(answers(&shard, 0..1).await, [Reach::default()]);
}

/// `recalled` is what the other shard still knows of what it has seen.
async fn meet_a_notarized_rival(recalled: fn(&Shard) -> Reach) {
    let mut shard = Shard::one_of_two().await;
    shard.kill(BEHIND.start + 1);
    shard.store = Arc::new(Down);
    let images = send_a_rival_batch_and_crash(&mut shard, BEHIND.start).await;
    testify(&shard, ALL, recalled(&shard));
    start_five(&mut shard, images);
    assert_eq!(shard.pay().await, None, "the shard has forked");
    INTACT.for_each(|index| shard.start(index));
    assert_goes_on_with_the_batch(&mut shard).await;
    let slices = mem::take(&mut shard.wires.state().slices);
    let from_the_start = slices.iter().map(|(_, it)| &it.delivery).filter(|it| it.first == 0);
    let firsts = Vec::from_iter(from_the_start.filter_map(|it| it.batches.first()));
    assert!(firsts.iter().all(|it| *it == firsts[0]), "the stream has two first batches");
}

/// Five make a block with a batch, and are killed at some step of that. Two of them stay down, and two that were down start.
async fn kill_all_after(first: u8, busy: Duration, loses_power: bool) {
    let (mut shard, mut rng) = (Shard::one_of_two().await, StdRng::seed_from_u64(first.into()));
    let seven = Vec::from_iter(ALL.map(|it| (first + it) % ALL.end));
    seven[..2].iter().for_each(|&index| shard.kill(index));
    shard.store = Arc::new(Down);
    shard.submit([transfer(&shard.wires, (0, 1), 1, &mut rng)]);
    let (proposed, mut told) = watch::channel(());
    shard.wires.tap(move |_, _, _, message| {
        if matches!(message, PeerMessage::Plan(it) if !it.inputs.frames.is_empty()) {
            proposed.send_replace(());
        }
        true
    });
    told.changed().await.unwrap();
    sleep(busy).await;
    seven[2..].iter().for_each(|&index| shard.kill(index));
    for disk in shard.disks.iter_mut().filter(|_| loses_power) {
        *disk = Arc::new(disk.lose_power(&mut rng));
    }
    sleep(MS * 10).await;
    let seen = seen_in_slices(&shard);
    testify(&shard, ALL, seen);
    seven[..5].iter().for_each(|&index| shard.start(index));
    assert_eq!(shard.pay().await, Some(Committed), "from {first}, after {busy:?}");
    assert!(shard.status(first).await.streams[1].sent >= seen.sent, "the shard has forked");
    seven[..5].iter().for_each(|&index| shard.kill(index));
}

#[tokio::test(start_paused = true)]
async fn five_intact_disks_go_on_with_what_another_shard_has_seen_whenever_all_were_killed() {
    // A crossing takes 1 ms, and the slice leaves after about five.
    for (first, step) in ALL.flat_map(|first| (3..7).map(move |step| (first, step))) {
        kill_all_after(first, MS * step, (u32::from(first) + step) % 2 == 0).await;
    }
}

/// The latest proof is then of a block that has moved no count, and whose certificate the power cut may take.
#[tokio::test(start_paused = true)]
async fn they_also_go_on_when_it_has_seen_a_later_block_than_its_counts_show() {
    let (mut shard, _) = one_of_two().await;
    let mut rng = StdRng::seed_from_u64(0);
    shard.submit([transfer(&shard.wires, (0, 1), 1, &mut rng)]);
    sleep(MS * 500).await;
    let before = seen_in_slices(&shard);
    while seen_in_slices(&shard).view == before.view {
        sleep(MS).await;
    }
    kill_the_rest(&mut shard);
    shard.disks.iter_mut().for_each(|disk| *disk = Arc::new(disk.lose_power(&mut rng)));
    sleep(MS * 10).await;
    let seen = seen_in_slices(&shard);
    assert_eq!(seen.sent, before.sent);
    testify(&shard, ALL, seen);
    start_five(&mut shard, Vec::new());
    assert_eq!(shard.pay_within(MS * 3_000).await, Some(Committed));
}

/// A shard that needs the replica stands still meanwhile.
#[tokio::test(start_paused = true)]
async fn forty_shards_are_all_asked_in_the_time_that_a_nonce_is_given() {
    let mut shard = Shard::one_of(40).await;
    [5, 6].into_iter().for_each(|index| shard.kill(index));
    shard.restart(0).await;
    let wires = shard.wires.clone();
    wires.state().asked.clear();
    while wires.state().asked.is_empty() {
        sleep(MS).await;
    }
    sleep(MS * 2 * wires.network.timing().leader_timeout_ms).await;
    let asked = wires.state().asked.len();
    assert!(asked >= 39 * ALL.len(), "{asked}");
}

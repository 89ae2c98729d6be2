//! Clients show certified headers: true ones that old disks have lost, and every kind that must not count.

use std::{ops::Range, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use tallyport_net::{ClientId, Clock, Event, Peer, Rights};
use tallyport_protocol::{
    Block, Certificate, Certified, CooperativeId, Digest, Fork, Header, Inputs, Keyring, Network,
    Outcome::Committed, REPLICAS, ShardId, Vote, VoteKind, encode, wire::ToReplica,
};
use tallyport_replica::{Limits, format, messages::PeerMessage};
use tallyport_store::Disk;
use tokio::time::{Instant, sleep};

use crate::{
    puppets::MS,
    replacements::Down,
    shard::{ALL, Shard},
    wires::{End, Wires},
};

const ROLLED_BACK: Range<u8> = 0..3;
const BEHIND: Range<u8> = 3..5;
const INTACT: Range<u8> = 5..7;
const SECOND: Duration = Duration::from_secs(1);

async fn tip(shard: &Shard, index: u8) -> Certified {
    shard.status(index).await.tip.unwrap()
}

fn show(shard: &Shard, certified: &Certified) {
    shard.ask_all(&ToReplica::Witness(certified.clone().into()));
}

/// Five replicas start without a commit that no store has. Returns a header from `later` after it.
async fn lose_a_commit(later: Duration) -> (Shard, Certified) {
    let mut shard = Shard::with(0, Limits::default(), Arc::new(Down)).await;
    BEHIND.for_each(|index| shard.kill(index));
    let images = Vec::from_iter(ROLLED_BACK.map(|index| shard.disks[usize::from(index)].copy()));
    assert_eq!(shard.pay().await, Some(Committed));
    sleep(later).await;
    let lost = tip(&shard, INTACT.start).await;
    ROLLED_BACK.chain(INTACT).for_each(|index| shard.kill(index));
    shard.disks.iter_mut().zip(images).for_each(|(disk, image)| *disk = Arc::new(image));
    ROLLED_BACK.chain(BEHIND).for_each(|index| shard.start(index));
    (shard, lost)
}

/// The replica's proof of a fork, which must hold. It must not vote.
async fn proof(shard: &Shard, index: u8) -> Fork {
    let status = shard.status(index).await;
    let fork = *status.fork.expect("it has raised no alarm");
    fork.verify(&shard.wires.network, &mut StdRng::seed_from_u64(0)).unwrap();
    assert!(!status.voting);
    fork
}

/// A header with the signatures of the first five of these keys on `vote`.
fn signed(network: &Network, keyring: &Keyring, header: Header, vote: Vote) -> Certified {
    let keys = &keyring.replicas[vote.shard.index() * REPLICAS..];
    let signatures = std::array::from_fn(|index| keys[index].sign(&vote.digest(network)));
    Certified { header, certificate: Certificate { signers: 0b1_1111, signatures } }
}

fn certify(network: &Network, keyring: &Keyring, header: Header) -> Certified {
    signed(network, keyring, header.clone(), header.finalize_vote())
}

/// A header that could come so many blocks after this one.
fn beyond(header: &Header, blocks: u64) -> Header {
    let (height, view) = (header.height + blocks, header.view + blocks);
    Header { height, view, parent_view: view - 1, ..header.clone() }
}

/// The header comes as late as a gateway's may, and only once.
#[tokio::test(start_paused = true)]
async fn a_client_keeps_three_old_disks_from_undoing_its_commit() {
    let (mut shard, lost) = lose_a_commit(Duration::ZERO).await;
    sleep(MS * 450).await;
    show(&shard, &lost);
    sleep(SECOND).await;
    for index in ROLLED_BACK.chain(BEHIND) {
        assert!(!shard.status(index).await.voting, "replica {index} votes without the block");
    }
    assert_eq!(shard.pay().await, None, "the shard has forked");
    INTACT.for_each(|index| shard.start(index));
    sleep(SECOND * 3).await;
    for index in ALL {
        let status = shard.status(index).await;
        assert_eq!((status.tip.unwrap().header.decided, status.fork), (lost.header.decided, None));
    }
}

/// The two that are only behind have signed nothing that would tell them to wait.
#[tokio::test(start_paused = true)]
async fn none_that_has_been_shown_a_block_begins_to_vote_without_it() {
    let (shard, lost) = lose_a_commit(Duration::ZERO).await;
    sleep(MS * 450).await;
    show(&shard, &lost);
    let end = Instant::now() + SECOND * 5;
    while Instant::now() < end {
        for index in ROLLED_BACK.chain(BEHIND) {
            assert!(!shard.status(index).await.voting, "replica {index} votes without the block");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_header_from_another_client_does_not_hide_it() {
    let (mut shard, lost) = lose_a_commit(SECOND).await;
    let own = tip(&shard, 0).await;
    [&own, &lost, &own].into_iter().for_each(|certified| show(&shard, certified));
    assert_eq!(shard.pay().await, None, "the shard has forked");
}

#[tokio::test(start_paused = true)]
async fn a_header_that_comes_too_late_proves_the_fork_and_stops_the_shard_for_good() {
    let (mut shard, lost) = lose_a_commit(Duration::ZERO).await;
    // The tip is far on, and has as many decisions, so only the block of that height conflicts.
    sleep(SECOND * 5).await;
    assert_eq!(shard.pay().await, Some(Committed));
    assert!(!tip(&shard, 0).await.header.conflicts_with(&lost.header));
    show(&shard, &lost);
    sleep(MS * 10).await;
    assert_eq!(proof(&shard, 3).await.headers()[1], &lost.header);
    assert_eq!(shard.pay().await, None);

    shard.restart(3).await;
    sleep(SECOND * 3).await;
    proof(&shard, 3).await;
}

/// The lost branch is the longer one, so nothing conflicts with it until its blocks come.
#[tokio::test(start_paused = true)]
async fn replicas_that_vote_stop_for_a_block_that_they_cannot_get_and_prove_the_fork_with_it() {
    let (mut shard, lost) = lose_a_commit(SECOND * 5).await;
    sleep(SECOND * 2).await;
    assert!(shard.status(0).await.voting);
    show(&shard, &lost);
    sleep(SECOND * 2).await;
    assert_eq!(shard.pay().await, None);
    assert!(!shard.status(0).await.voting);

    INTACT.for_each(|index| shard.start(index));
    sleep(SECOND * 5).await;
    for index in ROLLED_BACK.chain(BEHIND) {
        proof(&shard, index).await;
    }
    assert!(!ALL.into_iter().any(|index| shard.has_stopped(index)));
}

#[tokio::test(start_paused = true)]
async fn a_fork_is_also_proved_when_the_tip_reaches_the_header() {
    let shard = Shard::new(0).await;
    let Wires { network, keyring, .. } = &*shard.wires;
    let rival = certify(network, keyring, beyond(&tip(&shard, 0).await.header, 5));
    show(&shard, &rival);
    sleep(SECOND).await;
    assert_eq!(proof(&shard, 0).await.headers()[1], &rival.header);
}

/// The other branch took fewer views for its blocks, so its next one can be no candidate here.
#[tokio::test(start_paused = true)]
async fn and_by_a_peers_blocks_though_the_first_is_of_no_later_view_than_the_tip() {
    let mut shard = Shard::new(0).await;
    (2..5).for_each(|index| shard.kill(index));
    sleep(SECOND).await;
    let (Wires { network, keyring, .. }, own) = (&*shard.wires, tip(&shard, 0).await);
    let inputs = Inputs::default();
    let (view, parent) = (own.header.view, Digest::ZERO);
    let first = Header { view, parent, inputs: inputs.digest(), ..beyond(&own.header, 1) };
    let last = Header { parent: first.digest(), ..beyond(&first, 1) };
    let true_one = certify(network, keyring, last.clone()).certificate;
    let block =
        |header: &Header| Arc::new(Block { header: header.clone(), inputs: inputs.clone() });
    for (certificate, is_true) in [(own.certificate, false), (true_one, true)] {
        let blocks = vec![(block(&first), None), (block(&last), Some(certificate))];
        shard.wires.say(1, 0, &PeerMessage::Chain(blocks), MS);
        sleep(MS * 10).await;
        assert_eq!(shard.status(0).await.fork.is_some(), is_true);
    }
    assert_eq!(proof(&shard, 0).await.headers()[1], &first);
}

#[tokio::test(start_paused = true)]
async fn one_that_was_only_cut_off_votes_again_once_it_has_the_block() {
    let mut shard = Shard::new(0).await;
    shard.wires.state().cut_off = vec![6];
    sleep(SECOND * 2).await;
    show(&shard, &tip(&shard, 0).await);
    sleep(SECOND * 2).await;
    assert!(!shard.status(6).await.voting);
    shard.wires.state().cut_off.clear();
    (0..2).for_each(|index| shard.kill(index));
    shard.must_pay(SECOND * 60).await;
}

/// How long a restarted replica that the shard needs takes to vote, while a client shows these headers.
async fn time_a_needed_restart(shard: &mut Shard, headers: &[Certified]) -> Duration {
    shard.restart(4).await;
    let began = Instant::now();
    while !shard.status(4).await.voting {
        assert!(began.elapsed() < SECOND * 10, "it does not vote");
        headers.iter().for_each(|certified| show(shard, certified));
    }
    began.elapsed()
}

/// The headers cost a shard that needs every vote nothing, whether a replica starts or votes.
async fn assert_stop_nothing(shard: &mut Shard, headers: &[Certified]) {
    INTACT.for_each(|index| shard.kill(index));
    let usual = time_a_needed_restart(shard, &[]).await;
    let took = time_a_needed_restart(shard, headers).await;
    assert!(took <= usual + MS * 100, "{took:?}, and not {usual:?}");
    headers.iter().for_each(|certified| show(shard, certified));
    sleep(SECOND * 3).await;
    shard.must_pay(SECOND * 60).await;
    for index in 0..INTACT.start {
        let status = shard.status(index).await;
        assert!(status.voting && status.fork.is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn no_other_kind_of_header_stops_a_shard() {
    let mut shard = Shard::one_of_two().await;
    let old = tip(&shard, 0).await;
    shard.must_pay(SECOND * 60).await;
    let (wires, own) = (shard.wires.clone(), tip(&shard, 0).await);
    let Wires { network, keyring, .. } = &*wires;
    let mut plan = network.manifest().clone();
    plan.rules.remembered_ids += 1;
    let other_network = Network::new(plan).unwrap();
    let rival = Header { inputs: Digest::ZERO, ..own.header.clone() };

    let mut headers = vec![old, own.clone()];
    for header in [beyond(&own.header, 10_000), rival] {
        let (parent_view, block) = (header.parent_view, header.digest());
        let kind = VoteKind::Notarize { parent_view, block };
        let whole = certify(network, keyring, header.clone());
        let [mut four, mut one_twice] = [whole.clone(), whole];
        four.certificate.signers = 0b1111;
        one_twice.certificate.signatures[4] = one_twice.certificate.signatures[0];
        headers.extend([
            four,
            one_twice,
            signed(network, keyring, header.clone(), Vote { kind, ..header.finalize_vote() }),
            certify(network, keyring, Header { shard: ShardId(1), ..header.clone() }),
            certify(network, keyring, Header { zero: 1, ..header.clone() }),
            certify(&other_network, keyring, header.clone()),
            Certified { header, certificate: own.certificate.clone() },
        ]);
    }
    let last = Header { height: u64::MAX, view: u64::MAX, parent_view: u64::MAX, ..own.header };
    headers.push(Certified { header: last, certificate: own.certificate });
    assert_stop_nothing(&mut shard, &headers).await;
}

/// The shard starts afresh under a manifest in which it resumed, and passes that view.
#[tokio::test(start_paused = true)]
async fn nor_does_one_from_before_a_resume() {
    let mut shard = Shard::with(0, Limits::default(), Arc::new(Down)).await;
    let kept = tip(&shard, 0).await;
    sleep(SECOND * 60).await;
    let lost = tip(&shard, 0).await;
    ALL.for_each(|index| shard.kill(index));
    let resumed = shard.resumed_of_old(&kept.header);
    shard.wires = Wires::new(resumed, shard.wires.keyring.clone(), Duration::ZERO);
    shard.disks = Default::default();
    for index in ALL {
        format(shard.disks[usize::from(index)].clone(), &Limits::default()).await.unwrap();
        shard.start(index);
    }
    sleep(SECOND * 10).await;

    // This one still verifies, and is of a branch that the resume gave up.
    let Wires { network, keyring, .. } = &*shard.wires;
    let given_up = certify(network, keyring, Header { inputs: Digest::ZERO, ..kept.header });
    assert!(given_up.header.view < tip(&shard, 0).await.header.view);
    assert_stop_nothing(&mut shard, &[lost, given_up]).await;
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_an_amendment_has_undone_even_before_the_shard_has_a_new_block() {
    let limits = Limits { snapshot_interval_bytes: 16 << 10, ..Limits::default() };
    let mut shard = Shard::with(0, limits, Arc::new(Down)).await;
    sleep(SECOND * 30).await;
    let snapshot = shard.disks[0].read("snapshot").await.unwrap().unwrap();
    let kept: Header = tallyport_protocol::decode_first(&mut &snapshot[..]).unwrap();
    sleep(SECOND * 60).await;
    let Wires { network, keyring, .. } = &*shard.wires;
    let undone = [
        tip(&shard, 0).await,
        certify(network, keyring, Header { inputs: Digest::ZERO, ..kept.clone() }),
    ];
    let mut keyring = keyring.clone();
    keyring.replicas = crate::amendments::fresh_keys().into();
    ALL.for_each(|index| shard.kill(index));
    shard.keys = crate::amendments::fresh_keys().into();
    shard.wires = Wires::new(shard.resumed(&kept), keyring, Duration::ZERO);
    shard.disks = Default::default();
    // Two of them get no backup, and must fetch the state.
    for index in ALL {
        let disk = &shard.disks[usize::from(index)];
        if index < 5 {
            disk.replace("snapshot", snapshot.clone()).await.unwrap();
        }
        format(disk.clone(), &limits).await.unwrap();
        shard.start(index);
    }
    undone.iter().for_each(|it| show(&shard, it));
    sleep(SECOND * 10).await;
    shard.redial();
    assert_eq!(shard.pay().await, Some(Committed));
    assert!(shard.status(6).await.voting);
    assert_stop_nothing(&mut shard, &undone).await;
}

/// Each header is true, and comes before the replica can have its block.
#[tokio::test(start_paused = true)]
async fn ever_later_headers_do_not_keep_a_replica_from_voting() {
    let mut shard = Shard::new(0).await;
    shard.wires.tap(|wires, from, to, message| {
        if to == 4 {
            wires.say(from, to, message, MS * 300);
        }
        to != 4
    });
    shard.restart(4).await;
    let began = Instant::now();
    while !shard.status(4).await.voting {
        assert!(began.elapsed() < SECOND * 5, "it does not vote");
        show(&shard, &tip(&shard, 0).await);
    }
}

/// Checking all of them would take 8 s. A cooperative may have half of a replica's time.
#[tokio::test(start_paused = true)]
async fn a_flood_of_false_headers_is_charged_to_its_sender() {
    let mut shard = Shard::one_of_two().await;
    INTACT.for_each(|index| shard.kill(index));
    shard.wires.state().signature_time = Duration::from_micros(100);
    let own = tip(&shard, 0).await;
    let false_one = Certified { header: beyond(&own.header, 10_000), ..own };
    let frame = encode(&ToReplica::Witness(false_one.into()));
    let (victim, flooder) = (End { wires: shard.wires.clone(), index: 0 }, ClientId(1));
    let rights = Rights { cooperatives: [CooperativeId(1)].into(), ..Rights::default() };
    victim.wires.deliver(0, Event::Joined(flooder, rights));
    let flood = tokio::spawn(async move {
        // Its clock leaps by the time that it works.
        let (began, by_its_clock) = (Instant::now(), victim.elapsed());
        for _ in 0..2_000 {
            let event = || Event::Frame(Peer::Client(flooder), frame.clone().into());
            (0..8).for_each(|_| victim.wires.deliver(0, event()));
            sleep(MS).await;
        }
        let all = victim.elapsed() - by_its_clock;
        (all - began.elapsed()).div_duration_f32(all)
    });
    shard.must_pay(SECOND * 60).await;
    let share = flood.await.unwrap();
    assert!((0.3..0.6).contains(&share), "the flood had {share} of its time");
}

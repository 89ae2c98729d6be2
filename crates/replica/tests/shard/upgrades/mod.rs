//! A shard of format 1 goes on in format 2, wherever it was stopped, and whoever fails meanwhile.

pub mod stopped;

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tallyport_net::{Event, Peer, TokioClock};
use tallyport_protocol::{
    BlockDecisions, Certified, Outcome, Vote, VoteKind, encode, leaders, term, wire::ToReplica,
};
use tallyport_replica::{
    Limits,
    messages::{
        Channel, PeerMessage, Reach, read_vote,
        upgrade::{Ending, Message, Offer, Standing},
        write_vote,
    },
    upgrade,
};
use tallyport_store::{Disk, MemoryDisk};
use tokio::time::{sleep, timeout};

use self::stopped::{Disks, Stopped};
use crate::{
    old_disks::testify,
    rolled_back::Deployed,
    shard::{ALL, Shard},
    streams::PARTICIPANT,
    wires::{SHARD, Wires},
};

/// Time enough to end format 1 past two silent leaders, and to rejoin.
const PAUSE: Duration = Duration::from_secs(15);

const MOMENT: Duration = Duration::from_millis(1);

/// A stopped shard with these disks, each of which has been through `tallyport upgrade`.
async fn upgraded(stopped: &Stopped, disks: Disks) -> Shard {
    let wires = Wires::new(stopped.network.clone(), stopped.keyring.clone(), Duration::ZERO);
    let shard = Shard::stopped(wires, disks);
    for index in ALL {
        prepare(&shard, index).await;
    }
    shard
}

async fn prepare(shard: &Shard, index: u8) -> bool {
    let disk: Arc<dyn Disk> = shard.disks[usize::from(index)].clone();
    let (limits, clock) = (Limits::default(), TokioClock::default());
    upgrade(&shard.wires.network, SHARD.replica(index), &limits, &disk, &clock).await.unwrap()
}

/// A shard that was stopped when only a client had the certificate of its last block, and that certificate.
async fn with_a_receipt(stopped: &Stopped) -> (Shard, Certified) {
    let receipt = stopped.deciding_blocks().into_iter().nth_back(2).unwrap();
    (upgraded(stopped, stopped.just_before(&receipt).await).await, receipt)
}

/// The replicas that have signed it, and the two that have not.
fn signers(certified: &Certified) -> (Vec<u8>, Vec<u8>) {
    ALL.partition(|index| certified.certificate.signers & (1 << index) != 0)
}

fn has(shard: &Shard, index: u8, file: &str) -> bool {
    shard.disks[usize::from(index)].files().iter().any(|(name, _)| name == file)
}

/// Checks that the shard pays, and that each of these replicas votes in format 2 and proves the receipt's block.
async fn assert_goes_on(
    shard: &mut Shard,
    replicas: impl IntoIterator<Item = u8>,
    receipt: &Certified,
) {
    sleep(PAUSE).await;
    shard.redial();
    assert_eq!(shard.pay().await, Some(Outcome::Committed));
    let rng = &mut StdRng::seed_from_u64(0);
    for index in replicas {
        let gauges = shard.gauges(index).await;
        assert!(gauges.voting && gauges.final_view > term::first_view(0), "{index}: {gauges:?}");
        assert_eq!(gauges.missing_segments, 0, "replica {index}");
        assert!(!has(shard, index, "handover") && !has(shard, index, "format-1"));
        let mut decided = 0;
        while decided < receipt.header.decided {
            let blocks = history(shard, index, decided, receipt.header.decided).await;
            let finality = &blocks.last().expect("its history has no gap").finality;
            finality.check_chain().unwrap();
            finality.certified.verify(&shard.wires.network, SHARD, rng).unwrap();
            decided = finality.header().decided;
            assert!(decided < receipt.header.decided || *finality.header() == receipt.header);
        }
    }
}

/// What a replica gives a peer that asks for these decisions.
async fn history(shard: &Shard, index: u8, start: u64, end: u64) -> Vec<BlockDecisions> {
    let found = Arc::new(Mutex::new(Vec::new()));
    let noted = found.clone();
    shard.wires.tap(move |_, from, _, message| match message {
        PeerMessage::History(blocks) if from == index => {
            noted.lock().unwrap().clone_from(blocks);
            false
        }
        _ => true,
    });
    shard.wires.say((index + 1) % 7, index, &PeerMessage::WantHistory(start, end), MOMENT);
    sleep(MOMENT * 100).await;
    shard.wires.untap();
    found.lock().unwrap().clone()
}

/// The vote of format 1 that a message carries.
fn old_vote(message: &PeerMessage) -> Option<Vote> {
    let PeerMessage::Upgrade(Message::Engine(Channel::Votes, bytes)) = message else { return None };
    Some(read_vote(SHARD, bytes)?.1)
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_was_killed_under_load_goes_on_from_its_snapshots_and_logs() {
    let stopped = Stopped::unpack().await;
    let mut shard = upgraded(&stopped, stopped.as_killed()).await;
    shard.store = stopped.store.clone();
    ALL.for_each(|index| shard.start(index));
    assert_goes_on(&mut shard, ALL, stopped.deciding_blocks().last().unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_block_whose_certificate_no_replica_has_saved_stays_final_and_gets_a_new_proof() {
    let stopped = Stopped::unpack().await;
    let receipts = stopped.deciding_blocks();
    assert!(receipts.len() > 20);
    for receipt in receipts.iter().rev().skip(1).step_by(4) {
        let mut shard = upgraded(&stopped, stopped.just_before(receipt).await).await;
        ALL.for_each(|index| shard.start(index));
        assert_goes_on(&mut shard, ALL, receipt).await;
        ALL.for_each(|index| shard.kill(index));
    }
}

/// Two of the receipt's signers lie, so its certificate cannot be made again, and only the repeat makes its block final.
#[tokio::test(start_paused = true)]
async fn two_liars_can_neither_end_format_1_early_nor_hold_it_up() {
    let stopped = Stopped::unpack().await;
    let earlier = stopped.deciding_blocks().into_iter().nth_back(3).unwrap();
    for offer in [Offer::GoneOn, Offer::Handover(1_000), Offer::Handover(u64::MAX)] {
        let (mut shard, receipt) = with_a_receipt(&stopped).await;
        let (signers, others) = signers(&receipt);
        let (liars, correct) = ([signers[0], signers[1]], [&signers[2..], &others[..]].concat());
        let Certified { header, certificate } = earlier.clone();
        let (view, parent_view) = (header.view, header.parent_view);
        let standing = Standing {
            latest: None,
            your_vote: Some((
                Vote { view: 1 << 20, ..header.finalize_vote() },
                certificate.clone(),
            )),
            ending: Some(Ending { last: header, view, parent_view, certificate }),
            offer,
        };
        shard.wires.tap(move |wires, from, to, message| {
            let say = |message: Message| wires.say(to, from, &message.into(), Duration::ZERO);
            match message {
                _ if !liars.contains(&to) => {}
                PeerMessage::Upgrade(Message::WantStanding) => {
                    say(Message::Standing(standing.clone().into()));
                }
                &PeerMessage::Upgrade(Message::WantHandover(at)) => {
                    say(Message::Handover(at, vec![0; 1_000]));
                }
                _ => {}
            }
            true
        });
        correct.iter().for_each(|&index| shard.start(index));
        assert_goes_on(&mut shard, correct.clone(), &receipt).await;
        let decided = receipt.header.decided;
        let proved = history(&shard, correct[0], earlier.header.decided, decided).await;
        assert_eq!(proved.last().unwrap().finality.certified.header.format(), 2);
        correct.iter().for_each(|&index| shard.kill(index));
    }
}

/// A quorum for it would pass for a repeat of that block, and end format 1 before a final one.
#[tokio::test(start_paused = true)]
async fn a_liar_that_proposes_an_earlier_block_again_gets_no_vote() {
    let stopped = Stopped::unpack().await;
    let block = stopped.deciding_blocks().into_iter().nth_back(3).unwrap().header.digest();
    let (mut shard, receipt) = with_a_receipt(&stopped).await;
    let kind = VoteKind::Notarize { parent_view: receipt.header.view, block };
    let turns = Arc::new(Mutex::new(0));
    let counted = turns.clone();
    // No correct leader's proposal arrives, so the liar's turn comes.
    shard.wires.tap(move |wires, from, to, message| {
        let Some(vote) = old_vote(message) else { return true };
        assert_ne!(vote.kind, kind, "replica {from} has voted for it");
        if to == 6 && leaders::leader(SHARD, vote.view + 1) == to {
            let vote = Vote { view: vote.view + 1, kind, ..vote };
            let signature = wires.keyring.replicas[6].sign(&vote.digest(&wires.network));
            let proposal = Message::Engine(Channel::Votes, write_vote(to, &vote, signature));
            wires.say(to, from, &proposal.into(), MOMENT * 200);
            *counted.lock().unwrap() += 1;
        }
        vote.kind == VoteKind::Nullify
    });
    (0..6).for_each(|index| shard.start(index));
    sleep(PAUSE * 2).await;
    shard.wires.untap();
    assert!(*turns.lock().unwrap() > 0);
    assert_goes_on(&mut shard, 0..6, &receipt).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_lack_the_last_block_fetch_a_handover_past_liars_and_are_needed_at_once() {
    let stopped = Stopped::unpack().await;
    let receipt = stopped.deciding_blocks().into_iter().nth_back(2).unwrap();
    let mut disks = stopped.just_before(&receipt).await;
    for index in [5, 6] {
        disks[index] = stopped.without_blocks(&disks[index]).await;
    }
    let mut shard = upgraded(&stopped, disks).await;
    shard.wires.tap(|wires, from, to, message| {
        let standing =
            Standing { latest: None, ending: None, your_vote: None, offer: Offer::Handover(99) };
        let answer = match (to, message) {
            (1 | 2, PeerMessage::Upgrade(Message::WantStanding)) => {
                Message::Standing(standing.into())
            }
            (2, PeerMessage::Upgrade(Message::WantHandover(_))) => {
                Message::Handover(0, vec![0; 99])
            }
            _ => return true,
        };
        wires.say(to, from, &answer.into(), MOMENT);
        false
    });
    let correct = [0, 3, 4, 5, 6];
    correct.into_iter().for_each(|index| shard.start(index));
    assert_goes_on(&mut shard, correct, &receipt).await;
}

#[tokio::test(start_paused = true)]
async fn latecomers_join_with_an_old_disk_or_an_empty_one() {
    let stopped = Stopped::unpack().await;
    let (mut shard, receipt) = with_a_receipt(&stopped).await;
    (0..5).for_each(|index| shard.start(index));
    assert_goes_on(&mut shard, 0..5, &receipt).await;
    shard.disks[5] = stopped.one_before(5, 20).await;
    shard.disks[6] = Arc::default();
    assert!(prepare(&shard, 5).await && !prepare(&shard, 6).await);
    (5..7).for_each(|index| shard.start(index));
    assert_goes_on(&mut shard, ALL, &receipt).await;
}

#[tokio::test(start_paused = true)]
async fn latecomers_that_the_shard_needs_join_without_a_nonce_whether_or_not_they_have_the_last_block()
 {
    let stopped = Stopped::unpack().await;
    let (mut shard, receipt) = with_a_receipt(&stopped).await;
    shard.disks[6] = stopped.without_blocks(&stopped.just_before(&receipt).await[6]).await;
    assert!(prepare(&shard, 6).await);
    (0..5).for_each(|index| shard.start(index));
    assert_goes_on(&mut shard, 0..5, &receipt).await;
    (0..2).for_each(|index| shard.kill(index));
    (5..7).for_each(|index| shard.start(index));
    assert_goes_on(&mut shard, 2..7, &receipt).await;
}

/// Liars could otherwise lead every correct replica over the last blocks, and their decisions would be lost.
#[tokio::test(start_paused = true)]
async fn a_replica_drops_unproved_decisions_for_a_snapshot_only_once_three_peers_hold_them() {
    let stopped = Stopped::unpack().await;
    let (mut shard, receipt) = with_a_receipt(&stopped).await;
    let (signers, others) = signers(&receipt);
    let (late, running) = (signers[0], [&signers[2..], &others[..]].concat());
    running.iter().for_each(|&index| shard.start(index));
    sleep(PAUSE * 2).await;
    shard.wires.tap(move |wires, from, to, message| match message {
        PeerMessage::Chain(_) if to == late => {
            wires.say(from, to, &PeerMessage::Pruned, MOMENT);
            false
        }
        PeerMessage::Custody(_) | PeerMessage::Landmark(..) | PeerMessage::Block(_) => to != late,
        _ => true,
    });
    shard.start(late);
    sleep(PAUSE).await;
    assert_eq!(shard.gauges(late).await.final_view, receipt.header.view);
    shard.wires.untap();
    assert_goes_on(&mut shard, [late], &receipt).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_log_has_lost_votes_casts_none_in_format_1() {
    let stopped = Stopped::unpack().await;
    let (mut shard, receipt) = with_a_receipt(&stopped).await;
    shard.disks[5] = stopped.one_before(5, 20).await;
    prepare(&shard, 5).await;
    shard.disks[6].remove("log").await.unwrap();
    shard.wires.tap(|_, from, _, message| {
        assert!(from < 5 || old_vote(message).is_none(), "replica {from} has voted");
        true
    });
    (1..7).for_each(|index| shard.start(index));
    sleep(PAUSE).await;
    assert!((0..7).all(|index| has(&shard, index, "format-1") && !shard.has_stopped(index)));
    shard.start(0);
    assert_goes_on(&mut shard, ALL, &receipt).await;
}

/// Every step of every write takes a millisecond, and each replica is cut off within a few of one stage's start.
#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_stage_of_the_handover_loses_nothing() {
    let stopped = Stopped::unpack().await;
    let stages: [fn(&Shard, u8) -> bool; 5] = [
        |_, _| true,
        |shard, index| has(shard, index, "ending"),
        |shard, index| has(shard, index, "handover"),
        |shard, index| !has(shard, index, "format-1"),
        |shard, index| has(shard, index, "snapshot"),
    ];
    for seed in 0..20 {
        let (rng, stage) = (&mut StdRng::seed_from_u64(seed), seed as usize % stages.len());
        let (mut shard, receipt) = with_a_receipt(&stopped).await;
        // Without two of its signers, the last block has no proof until format 2 has a block.
        let (signers, others) = signers(&receipt);
        let running = [&signers[2..], &others[..]].concat();
        for &index in &running {
            shard.disks[usize::from(index)].set_delay(|| sleep(MOMENT));
            shard.start(index);
        }
        let voted = Arc::new(Mutex::new(false));
        let noted = voted.clone();
        shard.wires.tap(move |_, _, _, message| {
            let is_repeat =
                |it: Vote| it.view > receipt.header.view && it.kind != VoteKind::Nullify;
            *noted.lock().unwrap() |= old_vote(message).is_some_and(is_repeat);
            true
        });
        let reached = async {
            while !(*voted.lock().unwrap() && running.iter().any(|&it| stages[stage](&shard, it))) {
                sleep(MOMENT).await;
            }
        };
        timeout(PAUSE * 2, reached).await.unwrap();
        for &index in &running {
            let disk = shard.disks[usize::from(index)].copy().lose_power(rng);
            shard.kill(index);
            shard.disks[usize::from(index)] = Arc::new(disk);
            sleep(MOMENT * rng.random_range(0..4)).await;
        }
        running.iter().for_each(|&index| shard.start(index));
        sleep(PAUSE).await;
        assert_goes_on(&mut shard, running.clone(), &receipt).await;
        running.iter().for_each(|&index| shard.kill(index));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_refuses_its_disk_until_the_command_has_run_to_its_end() {
    let stopped = Stopped::unpack().await;
    let (mut shard, receipt) = with_a_receipt(&stopped).await;
    shard.disks = stopped.just_before(&receipt).await;
    shard.disks[1].remove("identity").await.unwrap();
    let rng = &mut StdRng::seed_from_u64(0);
    for (index, slot) in ALL.zip(0..) {
        for steps in u32::from(index).. {
            shard.disks[slot].set_delay(|| sleep(MOMENT));
            _ = timeout(MOMENT * steps, prepare(&shard, index)).await;
            shard.disks[slot] = Arc::new(MemoryDisk::lose_power(&shard.disks[slot], rng));
            if has(&shard, index, "format-2") {
                break;
            }
            shard.start(index);
            assert!(shard.last_words(index).await.contains("run `tallyport upgrade"));
        }
        assert!(!prepare(&shard, index).await);
    }
    ALL.for_each(|index| shard.start(index));
    assert_goes_on(&mut shard, ALL, &receipt).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_was_started_and_never_made_a_block_goes_on_too() {
    let stopped = Stopped::unpack().await;
    let mut disks = Disks::default();
    for index in 0..6 {
        disks[usize::from(index)] = stopped.one_before(index, 1).await;
    }
    let mut shard = upgraded(&stopped, disks).await;
    ALL.for_each(|index| shard.start(index));
    sleep(PAUSE).await;
    shard.redial();
    assert_eq!(shard.pay().await, Some(Outcome::Committed));
    let newcomer = shard.gauges(6).await;
    assert!(newcomer.voting && newcomer.final_view > term::first_view(0));
}

/// Five are upgraded from disks that lack a receipt's block. The two that have it are late.
async fn with_old_disks(stopped: &Stopped) -> (Shard, Certified) {
    let mut disks = stopped.as_killed();
    for index in 0..5 {
        disks[usize::from(index)] = stopped.one_before(index, 20).await;
    }
    (upgraded(stopped, disks).await, stopped.deciding_blocks().pop().unwrap())
}

async fn assert_format_1_stays(shard: &Shard) {
    sleep(PAUSE).await;
    assert!((0..5).all(|index| !has(shard, index, "ending")), "it has ended without a final block");
}

#[tokio::test(start_paused = true)]
async fn a_store_keeps_old_disks_from_ending_format_1() {
    let stopped = Stopped::unpack().await;
    let (mut shard, _) = with_old_disks(&stopped).await;
    shard.store = stopped.store.clone();
    (0..5).for_each(|index| shard.start(index));
    assert_format_1_stays(&shard).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_a_gateway() {
    let stopped = Stopped::unpack().await;
    let (mut shard, receipt) = with_old_disks(&stopped).await;
    (0..5).for_each(|index| shard.start(index));
    sleep(MOMENT * 400).await;
    shard.ask_all(&ToReplica::Witness(receipt.clone().into()));
    assert_format_1_stays(&shard).await;
}

#[tokio::test(start_paused = true)]
async fn so_do_markers_of_votes_that_were_cast_since() {
    let stopped = Stopped::unpack().await;
    let (mut first, _) = with_a_receipt(&stopped).await;
    ALL.for_each(|index| first.start(index));
    sleep(PAUSE).await;
    ALL.for_each(|index| first.kill_process(index));

    let (mut shard, _) = with_a_receipt(&stopped).await;
    shard.markers = first.markers.clone().map(|marker| Arc::new(Deployed(marker)) as _);
    ALL.for_each(|index| shard.start(index));
    assert_format_1_stays(&shard).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_another_shard() {
    let stopped = Stopped::unpack().await;
    let (mut shard, receipt) = with_old_disks(&stopped).await;
    testify(&shard, 0..3, Reach { view: receipt.header.view, ..Reach::default() });
    (0..5).for_each(|index| shard.start(index));
    assert_format_1_stays(&shard).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_still_in_format_1_is_a_witness_for_another() {
    let stopped = Stopped::unpack().await;
    let mut shard = upgraded(&stopped, stopped.as_killed()).await;
    shard.start(0);
    let (from, question) = (Peer::Replica(PARTICIPANT.replica(0)), encode(&PeerMessage::WantReach));
    shard.wires.deliver(0, Event::Frame(from, question.into()));
    sleep(MOMENT * 100).await;
    assert!(matches!(shard.wires.state().seen[..], [Reach { sent: 1.., view: 1.., .. }]));
}

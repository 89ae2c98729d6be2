//! The pace of a busy shard whose replicas are 20 ms apart.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use tallyport_archive::MemoryStore;
use tallyport_protocol::{Block, Header, Inputs, Timing, VoteKind, leaders};
use tallyport_replica::{
    Limits,
    messages::{Channel, PeerMessage},
};
use tokio::time::sleep;

use crate::{
    shard::{ALL, Shard},
    wires::{SHARD, vote_in},
};

const ROUND_TRIP_MS: u16 = 20;
const CROSSING_MS: u64 = 10;
const INTERVAL_MS: u64 = 60;

/// The replica whose incoming messages are watched.
const WATCHED: u8 = 6;

/// What the others have sent it, with the true date and the sender.
type Heard = Arc<Mutex<Vec<(u64, u8, PeerMessage)>>>;

/// Gives the shard work for every block, for this long.
async fn keep_busy(shard: &mut Shard, duration_ms: u64) {
    for _ in 0..duration_ms / CROSSING_MS {
        let signed = shard.transfer(shard.wires.true_date_ms(), 1);
        shard.submit([signed]);
        sleep(Duration::from_millis(CROSSING_MS)).await;
    }
}

/// Lets the shard find its pace, and then starts to listen.
async fn listen(shard: &mut Shard) -> Heard {
    keep_busy(shard, 25 * INTERVAL_MS).await;
    let heard = Heard::default();
    let notes = heard.clone();
    shard.wires.tap(move |wires, from, to, message| {
        // Its own proposals go to everyone, so one peer's copy stands for them.
        if to == WATCHED || (from, to) == (WATCHED, 0) {
            notes.lock().unwrap().push((wires.true_date_ms(), from, message.clone()));
        }
        true
    });
    heard
}

/// When each message that `pick` accepts was sent, and by whom.
fn sent(heard: &Heard, pick: impl Fn(u8, &PeerMessage) -> bool) -> Vec<(u64, u8)> {
    let heard = heard.lock().unwrap();
    let picked = heard.iter().filter(|(_, from, message)| pick(*from, message));
    picked.map(|&(sent_ms, from, _)| (sent_ms, from)).collect()
}

fn proposals(heard: &Heard) -> Vec<(u64, u8)> {
    sent(heard, |_, message| matches!(message, PeerMessage::Plan(_)))
}

fn gaps_ms(heard: &Heard) -> Vec<u64> {
    proposals(heard).windows(2).map(|pair| pair[1].0 - pair[0].0).collect()
}

#[tokio::test(start_paused = true)]
async fn every_replica_votes_to_finalize_after_two_crossings_and_no_certificate_travels_alone() {
    let mut shard = Shard::new(ROUND_TRIP_MS).await;
    let heard = listen(&mut shard).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    let finalized = sent(&heard, |_, message| {
        vote_in(message).is_some_and(|(vote, _)| matches!(vote.kind, VoteKind::Finalize { .. }))
    });
    let proposals = proposals(&heard);
    assert!(proposals.len() >= 20);
    for &(proposed_ms, _) in &proposals[..proposals.len() - 1] {
        let due_ms = proposed_ms + 2 * CROSSING_MS;
        ALL.for_each(|voter| assert!(finalized.contains(&(due_ms, voter))));
    }
    let certificates =
        sent(&heard, |_, message| matches!(message, PeerMessage::Engine(Channel::Certificates, _)));
    assert_eq!(certificates, proposals);
}

#[tokio::test(start_paused = true)]
async fn a_light_block_leaves_with_its_leaders_vote_on_one_site_and_a_sync_sooner_between_sites() {
    for (round_trip_ms, sooner_ms) in [(0, 0), (ROUND_TRIP_MS, 2)] {
        let mut shard = Shard::new(round_trip_ms).await;
        for disk in &shard.disks {
            disk.set_delay(|| Box::pin(sleep(Duration::from_millis(1))));
        }
        let heard = listen(&mut shard).await;
        keep_busy(&mut shard, 40 * INTERVAL_MS).await;
        let votes = sent(&heard, |from, message| {
            vote_in(message).is_some_and(|(vote, _)| {
                matches!(vote.kind, VoteKind::Notarize { .. })
                    && leaders::leader(SHARD, vote.view) == from
            })
        });
        assert!(votes.len() >= 20);
        let proposals =
            proposals(&heard).into_iter().map(|(sent_ms, from)| (sent_ms + sooner_ms, from));
        assert_eq!(Vec::from_iter(proposals.take(votes.len())), votes);
    }
}

/// A block, its votes and the votes to skip two leaders take four crossings, and an interval has three.
#[tokio::test(start_paused = true)]
async fn a_leader_keeps_its_slot_while_the_views_before_its_own_are_still_being_skipped() {
    let timing = Timing { block_interval_ms: 30, ..Timing::for_round_trip(1, ROUND_TRIP_MS) };
    let mut shard =
        Shard::open(1, timing, Limits::default(), Arc::new(MemoryStore::default())).await;
    [2, 3].into_iter().for_each(|index| shard.kill(index));
    let heard = listen(&mut shard).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    let gaps_ms = gaps_ms(&heard);
    assert!(gaps_ms.len() >= 30 && gaps_ms.iter().all(|&it| it == 30), "{gaps_ms:?}");
}

/// Replicas 0 and 1 miss the votes and the certificates that finalize replica 3's blocks, which therefore seem late to them alone.
#[tokio::test(start_paused = true)]
async fn two_replicas_that_bench_a_leader_alone_go_on_voting_for_its_blocks() {
    let mut shard = Shard::new(ROUND_TRIP_MS).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    let seen = Arc::new(Mutex::new((BTreeSet::new(), BTreeSet::new())));
    let noted = seen.clone();
    shard.wires.tap(move |_, from, to, message| {
        let (opposers, quitters) = &mut *noted.lock().unwrap();
        if matches!(message, PeerMessage::Waiting(it) if it.is_out_of_time) {
            opposers.insert(from);
        }
        let is_certificate = matches!(message, PeerMessage::Engine(Channel::Certificates, _));
        let Some((vote, _)) = vote_in(message) else { return !(is_certificate && to <= 1) };
        quitters.extend((vote.kind == VoteKind::Nullify).then_some(from));
        let is_final = matches!(vote.kind, VoteKind::Finalize { .. });
        !(is_final && to <= 1 && leaders::leader(SHARD, vote.view) == 3)
    });
    keep_busy(&mut shard, 70 * INTERVAL_MS).await;
    assert_eq!(*seen.lock().unwrap(), (BTreeSet::from([0, 1]), BTreeSet::new()));
}

/// So it goes when one correct replica is out, and two liars abstain.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_block_came_in_time_and_found_no_quorum_keeps_its_next_turns() {
    let mut shard = Shard::new(ROUND_TRIP_MS).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    let lost = Arc::new(Mutex::new(BTreeSet::new()));
    let (noted, mut spoiled) = (lost.clone(), None);
    shard.wires.tap(move |_, from, _, message| match vote_in(message).map(|it| it.0) {
        Some(vote) if vote.kind == VoteKind::Nullify => {
            noted.lock().unwrap().insert(vote.view);
            true
        }
        Some(vote) if leaders::leader(SHARD, vote.view) == 3 => {
            from == 3 || *spoiled.get_or_insert(vote.view) != vote.view
        }
        _ => true,
    });
    keep_busy(&mut shard, 50 * INTERVAL_MS).await;
    assert_eq!(lost.lock().unwrap().len(), 1, "{lost:?}");
}

/// Replica 2 shows its block only to replica 3, which builds on it, and so does replica 4 on that if it can.
#[tokio::test(start_paused = true)]
async fn a_leader_whose_early_block_loses_its_parent_keeps_its_turn_with_a_second() {
    let limits = Limits { bench_ms: 0, ..Limits::default() };
    let mut shard = Shard::with(ROUND_TRIP_MS, limits, Arc::new(MemoryStore::default())).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    let seen = Arc::new(Mutex::new((BTreeSet::new(), BTreeSet::new())));
    let noted = seen.clone();
    shard.wires.tap(move |_, from, to, message| {
        let (blocks, given_up) = &mut *noted.lock().unwrap();
        if let (3, PeerMessage::Proposal(header)) = (from, message) {
            blocks.insert((header.view, header.view - header.parent_view));
        }
        let vote = vote_in(message).filter(|(vote, _)| vote.kind == VoteKind::Nullify);
        given_up.extend(vote.map(|(vote, _)| leaders::leader(SHARD, vote.view)));
        from != 2 || to == 3 || !matches!(message, PeerMessage::Plan(_) | PeerMessage::Proposal(_))
    });
    keep_busy(&mut shard, 50 * INTERVAL_MS).await;
    let (blocks, given_up) = &*seen.lock().unwrap();
    let twice = blocks.iter().filter(|&&(view, step)| step == 1 && blocks.contains(&(view, 2)));
    assert!(twice.count() >= 3, "{blocks:?}");
    assert_eq!(*given_up, [2].into());
}

/// One block of replica 2's finds no quorum. Replica 3 builds on it early, and that reaches the others only just before its second.
#[tokio::test(start_paused = true)]
async fn a_second_block_replaces_a_first_that_came_after_its_parent_had_failed() {
    let mut shard = Shard::new(ROUND_TRIP_MS).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    let seen = Arc::new(Mutex::new((0, BTreeSet::new())));
    let (noted, mut spoiled, mut held) = (seen.clone(), None, Vec::new());
    shard.wires.tap(move |wires, from, to, message| {
        let (released, given_up) = &mut *noted.lock().unwrap();
        let view = match (message, vote_in(message)) {
            (PeerMessage::Plan(plan), _) => plan.view,
            (PeerMessage::Proposal(header), _) => header.view,
            (_, Some((vote, _))) if vote.kind == VoteKind::Nullify => {
                given_up.insert(leaders::leader(SHARD, vote.view));
                return true;
            }
            (_, Some((vote, _))) if leaders::leader(SHARD, vote.view) == 2 => {
                return from == 2 || *spoiled.get_or_insert(vote.view) != vote.view;
            }
            _ => return true,
        };
        if spoiled != Some(view - 1) {
            return true;
        } else if given_up.is_empty() {
            held.push((to, message.clone()));
            return false;
        }
        for (delay_ms, (to, first)) in (1..).zip(held.extract_if(.., |it| it.0 == to)) {
            wires.say(from, to, &first, Duration::from_millis(delay_ms));
            *released += 1;
        }
        true
    });
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    assert_eq!(*seen.lock().unwrap(), (12, [2].into()));
}

/// Replica 3 sends no blocks until it is benched. Then replicas 4 and 5 fall silent, just after their own turns.
#[tokio::test(start_paused = true)]
async fn a_benched_leader_has_its_turn_again_as_soon_as_two_others_are_silent() {
    let mut shard = Shard::new(ROUND_TRIP_MS).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    shard.wires.tap(|_, from, _, message| {
        from != 3 || !matches!(message, PeerMessage::Plan(_) | PeerMessage::Proposal(_))
    });
    keep_busy(&mut shard, 50 * INTERVAL_MS).await;
    let given_up = Arc::new(Mutex::new([BTreeSet::new(), BTreeSet::new()]));
    let (noted, mut is_silent) = (given_up.clone(), false);
    shard.wires.tap(move |_, from, _, message| {
        if is_silent && [4, 5].contains(&from) {
            return false;
        }
        let leaders = &mut *noted.lock().unwrap();
        let vote = vote_in(message).filter(|(vote, _)| vote.kind == VoteKind::Nullify);
        leaders[usize::from(is_silent)]
            .extend(vote.map(|(vote, _)| leaders::leader(SHARD, vote.view)));
        is_silent |= from == 6 && !leaders[0].is_empty() && matches!(message, PeerMessage::Plan(_));
        true
    });
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    assert_eq!(*given_up.lock().unwrap(), [[3].into(), [4, 5].into()]);
}

/// Each of seven shards loses the same replica at another point of the rotation, and no link closes.
#[tokio::test(start_paused = true)]
async fn a_replica_that_falls_silent_well_before_its_turn_costs_one_slot_once() {
    let mut upsets_ms = Vec::new();
    for blocks in 0..7 {
        let mut shard = Shard::new(ROUND_TRIP_MS).await;
        let heard = listen(&mut shard).await;
        keep_busy(&mut shard, (2 + blocks) * INTERVAL_MS).await;
        shard.wires.state().cut_off = vec![3];
        keep_busy(&mut shard, 25 * INTERVAL_MS).await;
        upsets_ms.push(Vec::from_iter(gaps_ms(&heard).into_iter().filter(|&it| it != INTERVAL_MS)));
    }
    let smooth = upsets_ms.iter().filter(|gaps_ms| **gaps_ms == [2 * INTERVAL_MS]).count();
    let longest_ms = *upsets_ms.iter().flatten().max().unwrap();
    assert!(smooth >= 5 && longest_ms <= INTERVAL_MS + 120, "{upsets_ms:?}");
}

#[tokio::test(start_paused = true)]
async fn leaders_whose_clocks_differ_keep_one_timetable() {
    let mut shard = Shard::new(ROUND_TRIP_MS).await;
    shard.wires.state().skews_ms = [7, -8, 3, -2, 8, -6, 0];
    let heard = listen(&mut shard).await;
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    // Then four replicas' readings are held up on their way, once.
    for (from, to) in (0..4).flat_map(|from| ALL.map(move |to| (from, to))) {
        let skew_ms = shard.wires.state().skews_ms[usize::from(from)];
        let reading = PeerMessage::Clock(shard.wires.true_date_ms().saturating_add_signed(skew_ms));
        shard.wires.say(from, to, &reading, Duration::from_millis(3 * CROSSING_MS));
    }
    keep_busy(&mut shard, 25 * INTERVAL_MS).await;
    let gaps_ms = gaps_ms(&heard);
    assert!(gaps_ms.len() >= 20, "{gaps_ms:?}");
    assert!(gaps_ms.iter().all(|gap_ms| gap_ms.abs_diff(INTERVAL_MS) <= 1), "{gaps_ms:?}");
}

/// Replica 0 gives up each of its views at once, but first shows a block that claims to have work.
#[tokio::test(start_paused = true)]
async fn a_block_that_is_never_notarized_does_not_shorten_the_wait_for_the_next_leader() {
    const LIAR: u8 = 0;
    let mut shard = Shard::new(ROUND_TRIP_MS).await;
    let signed = shard.transfer(0, 1);
    let work = Inputs { frames: shard.wires.frames([signed]), ..Inputs::default() };
    let given_up = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = given_up.clone();
    shard.wires.tap(move |wires, from, to, message| {
        if let PeerMessage::Proposal(header) = message
            && to == LIAR
            && leaders::leader(SHARD, header.view + 1) == LIAR
        {
            let (view, height, parent) = (header.view + 1, header.height + 1, header.digest());
            let header = Header {
                view,
                height,
                parent,
                beat_ms: 0,
                inputs: work.digest(),
                ..(**header).clone()
            };
            let bait = PeerMessage::proposal(Block { header, inputs: work.clone() }, Vec::new());
            for lie in bait.iter().chain([&wires.nullify_vote(LIAR, view)]) {
                ALL.for_each(|peer| {
                    wires.say(LIAR, peer, lie, Duration::from_millis(3 * CROSSING_MS))
                });
            }
        }
        let vote = vote_in(message).filter(|(vote, _)| vote.kind == VoteKind::Nullify);
        noted.lock().unwrap().extend(vote.map(|(vote, _)| leaders::leader(SHARD, vote.view)));
        from != LIAR || !matches!(message, PeerMessage::Plan(_) | PeerMessage::Proposal(_))
    });
    sleep(Duration::from_secs(10)).await;
    assert_eq!(*given_up.lock().unwrap(), [LIAR].into());
}

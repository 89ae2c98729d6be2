//! How long a leader is waited for, after a spell in which blocks were slow or did not come.

use std::{collections::BTreeSet, sync::mpsc, time::Duration};

use tallyport_protocol::{Outcome::Committed, REPLICAS, VoteKind, leaders, wire::ToReplica};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    shard::{ALL, Shard},
    wires::{SHARD, vote_in},
};

const LIARS: [u8; 2] = [0, 1];
const VICTIM: u8 = 5;

/// The liars vote only to give up a view, after replica 2 has. They show their own blocks to three.
fn draw_views_out(shard: &Shard) {
    shard.wires.tap(|wires, from, to, message| match (vote_in(message), message) {
        (Some((vote, _)), _) if (from, vote.kind) == (2, VoteKind::Nullify) => {
            for liar in LIARS.into_iter().filter(|&liar| liar == to) {
                let vote = wires.nullify_vote(liar, vote.view);
                ALL.for_each(|peer| wires.say(liar, peer, &vote, Duration::from_millis(2)));
            }
            true
        }
        _ if !LIARS.contains(&from) => true,
        (Some((vote, _)), _) => {
            matches!(vote.kind, VoteKind::Notarize { .. })
                && leaders::leader(SHARD, vote.view) == from
        }
        (_, PeerMessage::Engine(..)) => false,
        (_, PeerMessage::Plan(_) | PeerMessage::Proposal(_)) => to < VICTIM,
        _ => true,
    });
}

/// The liars' votes to finalize come this late, and they share no certificate.
fn finalize_late(shard: &Shard, delay: Duration) {
    shard.wires.tap(move |wires, from, _, message| match vote_in(message) {
        _ if !LIARS.contains(&from) => true,
        Some((vote, _)) if matches!(vote.kind, VoteKind::Finalize { .. }) => {
            ALL.for_each(|peer| wires.say(from, peer, message, delay));
            false
        }
        Some(_) => true,
        None => !matches!(message, PeerMessage::Engine(..)),
    });
}

/// The victim comes back as the first liar's turn begins, and they use up whatever patience the
/// others have learnt without it.
async fn assert_recovers(shard: &mut Shard) {
    draw_views_out(shard);
    let turn = (shard.status(2).await.view + 1).next_multiple_of(REPLICAS as u64);
    let waiting = async { while shard.status(2).await.view < turn {} };
    timeout(Duration::from_secs(120), waiting).await.expect("views pass");
    shard.start(VICTIM);
    assert_eq!(shard.pay().await, Some(Committed));
}

#[tokio::test(start_paused = true)]
async fn views_that_liars_draw_out_leave_no_long_waits() {
    let mut shard = Shard::new(0).await;
    shard.kill(VICTIM);
    draw_views_out(&shard);
    sleep(Duration::from_secs(60)).await;
    assert_recovers(&mut shard).await;
}

#[tokio::test(start_paused = true)]
async fn nor_do_blocks_that_liars_are_slow_to_finalize() {
    let mut shard = Shard::new(0).await;
    shard.kill(VICTIM);
    finalize_late(&shard, Duration::from_secs(3));
    sleep(Duration::from_secs(60)).await;
    assert_recovers(&mut shard).await;
}

/// A shard whose disks turned slow 10 s ago. Saving a vote takes two steps.
async fn slow_shard(step: Duration) -> Shard {
    let shard = Shard::new(0).await;
    shard.disks.iter().for_each(|disk| disk.set_delay(move || sleep(step)));
    sleep(Duration::from_secs(10)).await;
    shard
}

/// Kills two others, so that the victim's vote is needed. Counts the live leaders' views that it ruins.
async fn views_given_up_by_the_victim(shard: &mut Shard) -> usize {
    let (views, heard) = mpsc::channel();
    shard.wires.tap(move |_, from, _, message| {
        let vote = vote_in(message).map(|(vote, _)| vote);
        let vote = vote.filter(|it| from == VICTIM && it.kind == VoteKind::Nullify);
        vote.into_iter().for_each(|vote| _ = views.send(vote.view));
        true
    });
    let first = shard.status(2).await.view + 1;
    LIARS.into_iter().for_each(|index| shard.kill(index));
    sleep(Duration::from_secs(5)).await;
    let is_live = |view: &u64| *view > first && !LIARS.contains(&leaders::leader(SHARD, *view));
    BTreeSet::from_iter(heard.try_iter().filter(is_live)).len()
}

#[tokio::test(start_paused = true)]
async fn replicas_learn_that_their_shard_has_become_far_slower() {
    let mut ruined = Vec::new();
    for step_ms in (50..=110).step_by(10) {
        let mut shard = slow_shard(Duration::from_millis(step_ms)).await;
        ruined.push(views_given_up_by_the_victim(&mut shard).await);
        (2..REPLICAS as u8).for_each(|index| shard.kill(index));
    }
    assert_eq!(ruined, [0; 7]);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_just_started_gives_a_slow_shard_its_time() {
    let mut shard = slow_shard(Duration::from_millis(40)).await;
    shard.restart(VICTIM).await;
    shard.wires.state().statuses = Default::default();
    while !shard.wires.state().statuses[usize::from(VICTIM)].as_ref().is_some_and(|it| it.voting) {
        shard.ask_all(&ToReplica::Status(0));
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(views_given_up_by_the_victim(&mut shard).await, 0);
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_has_heard_of_many_blocks_at_once() {
    let mut shard = slow_shard(Duration::from_millis(40)).await;
    let end = Instant::now() + Duration::from_secs(3);
    shard.wires.tap(move |wires, from, to, message| {
        if to == VICTIM {
            wires.say(from, to, message, end - Instant::now());
        }
        to != VICTIM
    });
    sleep_until(end).await;
    shard.wires.untap();
    sleep(Duration::from_millis(240)).await;
    assert_eq!(views_given_up_by_the_victim(&mut shard).await, 0);
}

/// All that these replicas send takes 2 s from now on.
async fn assert_goes_on_with(shard: &Shard, slow: Vec<u8>) {
    shard.wires.tap(move |wires, from, to, message| {
        if slow.contains(&from) {
            wires.say(from, to, message, Duration::from_secs(2));
        }
        !slow.contains(&from)
    });
    let height = async || shard.status(2).await.tip.unwrap().header.height;
    sleep(Duration::from_secs(60)).await;
    let before = height().await;
    sleep(Duration::from_secs(60)).await;
    assert!(height().await >= before + 3);
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_links_all_turn_very_slow_goes_on() {
    assert_goes_on_with(&Shard::new(0).await, ALL.collect()).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_needs_the_vote_of_one_very_slow_replica() {
    let mut shard = Shard::new(0).await;
    [0, 3].into_iter().for_each(|index| shard.kill(index));
    assert_goes_on_with(&shard, vec![VICTIM]).await;
}

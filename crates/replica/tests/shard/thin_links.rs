//! Links on which a block takes seconds, while a vote takes no longer than usual.

use std::time::Duration;

use tallyport_known_issue::known_issue;
use tallyport_protocol::{Outcome::Committed, REPLICAS, VoteKind, leaders};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{sleep, timeout};

use crate::{
    puppets::MS,
    shard::{ALL, Shard},
    wires::{SHARD, vote_in},
};

/// They are three places apart, so no four leaders in a row are correct.
const FAULTY: [u8; 2] = [0, 3];

/// Such a shard is too slow for the 10 s.
const LIMIT: Duration = Duration::from_secs(60);

/// What carries a block takes `delay` on the links that are thin. So may its leader's vote, which is sent behind it.
fn thin_out(shard: &Shard, delay: Duration, holds_up_vote: bool, is_thin: fn(u8, u8) -> bool) {
    shard.wires.tap(move |wires, from, to, message| {
        let is_long = match vote_in(message) {
            Some((vote, _)) => {
                holds_up_vote
                    && matches!(vote.kind, VoteKind::Notarize { .. })
                    && leaders::leader(SHARD, vote.view) == from
            }
            None => matches!(
                message,
                PeerMessage::Plan(_)
                    | PeerMessage::Proposal(_)
                    | PeerMessage::Block(_)
                    | PeerMessage::Chain(_)
            ),
        };
        let is_late = is_long && is_thin(from, to);
        if is_late {
            wires.say(from, to, message, delay);
        }
        !is_late
    });
}

/// Tries blocks that take a little longer than a leader is waited for, and much longer.
async fn assert_goes_on(fault: fn(&mut Shard), is_thin: fn(u8, u8) -> bool) {
    for (delay_ms, holds_up_vote) in [(1_200, false), (1_200, true), (4_000, false), (4_000, true)]
    {
        let mut shard = Shard::new(0).await;
        fault(&mut shard);
        thin_out(&shard, MS * delay_ms, holds_up_vote, is_thin);
        sleep(Duration::from_secs(30)).await;
        for _ in 0..2 {
            assert_eq!(shard.pay_within(LIMIT).await, Some(Committed), "{delay_ms} ms");
        }
        let running =
            Vec::from_iter(ALL.filter(|&it| shard.wires.state().inboxes[it as usize].is_some()));
        running.into_iter().for_each(|index| shard.kill(index));
    }
}

fn kill_two(shard: &mut Shard) {
    FAULTY.into_iter().for_each(|index| shard.kill(index));
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_blocks_are_slower_than_its_votes_goes_on() {
    assert_goes_on(|_| {}, |_, _| true).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_with_two_replicas_down() {
    assert_goes_on(kill_two, |_, _| true).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_in_which_only_the_blocks_of_two_liars_are_prompt() {
    let lie = |shard: &mut Shard| shard.wires.state().liars = FAULTY.to_vec();
    assert_goes_on(lie, |from, _| !FAULTY.contains(&from)).await;
}

/// No replica sees more than one leader that is late, and no block has five prompt votes.
#[tokio::test(start_paused = true)]
async fn so_does_one_in_which_each_leader_has_one_thin_link() {
    assert_goes_on(kill_two, |from, to| {
        [(1, 2), (2, 4), (4, 5), (5, 6), (6, 1)].contains(&(from, to))
    })
    .await;
}

/// Three replicas get every block at once, and hear no late vote, since the others never come to vote.
#[tokio::test(start_paused = true)]
async fn so_does_one_in_which_only_some_replicas_get_blocks_late() {
    assert_goes_on(|_| {}, |_, to| [1, 2, 4, 5].contains(&to)).await;
}

/// If a pulse took overtime away, the shard would stall until it had grown again.
#[tokio::test(start_paused = true)]
async fn a_shard_whose_blocks_stay_slow_does_not_stall_again_and_again() {
    let mut shard = Shard::new(0).await;
    kill_two(&mut shard);
    thin_out(&shard, MS * 4_000, false, |_, _| true);
    shard.pay_within(LIMIT * 2).await.expect("the waits grow");
    for _ in 0..6 {
        shard.must_pay(LIMIT * 2).await;
    }
}

/// The links turn quick as the first of two liars' turns begins. They vote as ever, but send no block.
#[tokio::test(start_paused = true)]
async fn liars_cannot_spend_waits_that_grew_for_links_which_have_turned_quick() {
    const LIARS: [u8; 2] = [0, 1];
    let mut shard = Shard::new(0).await;
    let view = async |shard: &Shard| shard.status(2).await.view;
    let first = view(&shard).await + REPLICAS as u64;
    shard.wires.tap(|wires, from, to, message| {
        let is_long = matches!(message, PeerMessage::Plan(_) | PeerMessage::Proposal(_));
        if is_long && !LIARS.contains(&from) {
            wires.say(from, to, message, MS * 4_000);
        }
        !is_long
    });
    let learning = async {
        while shard.status(2).await.tip.unwrap().header.view < first {}
        while !view(&shard).await.is_multiple_of(REPLICAS as u64) {}
    };
    timeout(LIMIT * 5, learning).await.expect("the waits grow");
    shard.wires.tap(|_, from, _, message| {
        !LIARS.contains(&from)
            || !matches!(message, PeerMessage::Plan(_) | PeerMessage::Proposal(_))
    });
    shard.must_pay(LIMIT).await;
}

/// Here they send their blocks for as long as the links are slow, so nothing tells them from the others.
async fn assert_not_spent_after_blocks_of(delay: Duration) {
    let mut shard = Shard::new(0).await;
    thin_out(&shard, delay, false, |_, _| true);
    sleep(LIMIT * 3).await;
    for is_their_turn in [false, true] {
        while shard.status(2).await.view.is_multiple_of(REPLICAS as u64) != is_their_turn {}
    }
    shard.wires.tap(|_, from, _, message| from > 1 || !matches!(message, PeerMessage::Proposal(_)));
    shard.must_pay(LIMIT).await;
}

#[tokio::test(start_paused = true)]
async fn nor_can_liars_that_have_sent_their_blocks_until_then() {
    assert_not_spent_after_blocks_of(MS * 4_000).await;
}

#[tokio::test(start_paused = true)]
#[known_issue(T26)]
async fn nor_can_they_if_those_blocks_took_six_seconds() {
    assert_not_spent_after_blocks_of(MS * 6_000).await;
}

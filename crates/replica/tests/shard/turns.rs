//! Liars that keep each correct leader from learning that its turn has come.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc,
    time::Duration,
};

use tallyport_net::{ClientId, Event, Peer};
use tallyport_protocol::{Header, QUORUM, Signature, VoteKind, leaders};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    comebacks::nullification,
    shard::{ALL, Shard},
    wires::{SHARD, vote_in},
};

pub const LIARS: [u8; 2] = [0, 1];

/// The liars are near everyone. As soon as three correct replicas have given up a view, they show the
/// quorum to all but the next leader. So the rest never vote, and that leader stays short of a quorum.
/// They keep their own blocks from the next leader too, and leave the client's requests out of them.
fn keep_leaders_in_the_dark(shard: &Shard) {
    let leaves = || Event::Left(Peer::Client(ClientId(0)));
    LIARS.into_iter().for_each(|liar| shard.wires.deliver(liar, leaves()));
    let mut votes = BTreeMap::<u64, BTreeMap<u8, Signature>>::new();
    shard.wires.tap(move |wires, from, to, message| {
        let is_told =
            |peer, view| peer != leaders::leader(SHARD, view + 1) || LIARS.contains(&peer);
        if let Some((vote, signature)) = vote_in(message)
            && vote.kind == VoteKind::Nullify
        {
            let own = |liar| (liar, wires.nullify_signature(liar, vote.view));
            let signed = votes.entry(vote.view).or_insert_with(|| LIARS.map(own).into());
            if signed.insert(from, signature).is_none() && signed.len() == QUORUM {
                let certificate = nullification(vote.view, signed);
                for peer in ALL.filter(|&peer| is_told(peer, vote.view)) {
                    let liar = LIARS[usize::from(peer == LIARS[0])];
                    wires.say(liar, peer, &certificate, Duration::ZERO);
                }
            }
        }
        // A vote that counts for nothing keeps them from being skipped as silent.
        if let Some((vote, _)) = vote_in(message).filter(|_| LIARS.contains(&to)) {
            wires.say(to, from, &wires.nullify_vote(to, vote.view + 1_000), Duration::ZERO);
        }
        let is_shown = |view| LIARS.contains(&leaders::leader(SHARD, view)) && is_told(to, view);
        match message {
            PeerMessage::Frames(_) => !LIARS.contains(&to),
            _ if LIARS.contains(&to) || !LIARS.contains(&from) => true,
            PeerMessage::Plan(plan) => is_shown(plan.view),
            PeerMessage::Proposal(header) => is_shown(header.view),
            _ => vote_in(message)
                .is_some_and(|(vote, _)| vote.kind != VoteKind::Nullify && is_shown(vote.view)),
        }
    });
}

/// While one replica is down only the liars' blocks become final, and every correct leader's turn is wasted.
#[tokio::test(start_paused = true)]
async fn turns_that_were_lost_without_a_pulse_put_nobody_on_the_bench() {
    let mut shard = Shard::new(0).await;
    shard.wires.state().liars = vec![1, 4];
    shard.kill(6);
    sleep(Duration::from_secs(15)).await;
    shard.wires.state().liars.clear();
    shard.start(6);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(shard.status(2).await.tip.unwrap().header.absent, 0);
}

#[tokio::test(start_paused = true)]
async fn attack_17_liars_keep_one_leader_after_another_from_seeing_its_view_begin() {
    for round_trip_ms in [20, 10, 0] {
        let mut shard = Shard::new(round_trip_ms).await;
        keep_leaders_in_the_dark(&shard);
        sleep(Duration::from_secs(5)).await;
        let end = Instant::now() + Duration::from_secs(60);
        while Instant::now() < end {
            assert!(shard.pay().await.is_some(), "no outcome in 10 s, {round_trip_ms} ms apart");
        }
    }
}

/// Drops every block of the liars, and the first of `unlucky`. Returns the views in which a liar got as far as proposing.
pub fn withhold_blocks(shard: &Shard, mut unlucky: Option<u8>) -> mpsc::Receiver<u64> {
    let ((wasted, turns), mut lost) = (mpsc::channel(), None);
    shard.wires.tap(move |_, from, _, message| {
        let view = match message {
            PeerMessage::Plan(plan) => plan.view,
            PeerMessage::Proposal(header) => header.view,
            _ => return true,
        };
        lost = lost.or(unlucky.take_if(|it| *it == from).map(|_| view));
        if LIARS.contains(&from) {
            _ = wasted.send(view);
        }
        !LIARS.contains(&from) && lost != Some(view)
    });
    turns
}

/// A third leader loses its first turn too, so one wasted turn would bench nobody who began with a clean score.
#[tokio::test(start_paused = true)]
async fn liars_that_were_absent_before_a_power_cut_waste_only_one_turn_after_it() {
    let mut shard = Shard::new(0).await;
    withhold_blocks(&shard, None);
    sleep(Duration::from_secs(3)).await;
    // The cut comes between the liars' turns and replica 6's.
    let is_time = |tip: Header| tip.absent == 0b11 && leaders::leader(SHARD, tip.view) == 4;
    let moment = async { while !is_time(shard.status(2).await.tip.unwrap().header) {} };
    timeout(Duration::from_secs(30), moment).await.unwrap();

    ALL.for_each(|index| shard.kill(index));
    let turns = withhold_blocks(&shard, Some(6));
    ALL.for_each(|index| shard.start(index));
    sleep(Duration::from_secs(6)).await;
    let turns = BTreeSet::from_iter(turns.try_iter());
    assert_eq!(turns.len(), LIARS.len(), "they were waited for in views {turns:?}");
}

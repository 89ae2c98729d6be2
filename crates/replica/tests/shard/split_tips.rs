//! Liars that give correct replicas different ideas of a pile of blocks.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use tallyport_protocol::{Inputs, VoteKind, leaders};
use tallyport_replica::messages::PeerMessage;
use tokio::time::sleep;

use crate::{
    puppets::{MS, News, Puppets, notarize},
    shard::Shard,
    wires::{SHARD, vote_in},
};

const LIARS: [u8; 2] = [0, 1];

/// It leads after the liars.
const VICTIM: u8 = 2;

/// Nobody hears it while the pile grows.
const UNHEARD: u8 = 5;

/// The liars complete each quorum but those to finalize, until the pile is deep and this leader's turn has come.
async fn pile_up(liars: &mut Puppets, leader: u8) {
    while liars.view < 170 || leaders::leader(SHARD, liars.view) != leader {
        if let News::Vote(vote) = liars.hear().await
            && liars.tally(&vote) == 4
            && !matches!(vote.kind, VoteKind::Finalize { .. })
        {
            let certificate = liars.certificate(vote);
            liars.correct().for_each(|to| liars.send(LIARS[0], to, &certificate, Duration::ZERO));
        }
    }
}

/// The liar before the victim has a block notarized once two replicas have given up on it, so it is not final.
/// The victim then pauses as leaders do on a pile.
async fn make_the_victim_pause(mut liars: Puppets, shown: Range<u8>) {
    let (leader, mut led) = (LIARS[1], 0);
    loop {
        if let News::Vote(vote) = liars.hear().await
            && matches!(vote.kind, VoteKind::Notarize { .. })
            && (vote.view, liars.tally(&vote)) == (led, 3)
        {
            let certificate = liars.certificate(vote);
            liars.correct().for_each(|to| liars.send(leader, to, &certificate, Duration::ZERO));
        }
        if leaders::leader(SHARD, liars.view) == leader && led < liars.view {
            led = liars.view;
            let block = liars.build(led, liars.date_ms() + 1_000, Inputs::default());
            liars.keep(&block);
            let vote = liars.vote(leader, notarize(&block));
            let [plan, header] = PeerMessage::proposal(block, Vec::new());
            for (message, delay_ms) in [(plan, 0), (header, 1_100), (vote, 1_100)] {
                shown.clone().for_each(|to| liars.send(leader, to, &message, MS * delay_ms));
            }
        }
    }
}

/// All but the victim are told that the pile is final. They put work in their blocks, which to the victim is too
/// deep. Nor do they wait out its pause.
#[tokio::test(start_paused = true)]
async fn a_replica_that_has_not_heard_a_pile_is_final_does_not_refuse_its_peers_blocks() {
    let mut shard = Shard::new(0).await;
    let tip = shard.status(VICTIM).await.tip.unwrap().header;
    let mut liars = Puppets::replace(&mut shard, LIARS);
    // The liars have all the votes that the unheard replica has, and could make its answer themselves.
    let finality = Arc::new(Mutex::new(None));
    let overheard = finality.clone();
    shard.wires.tap(move |_, from, _, message| {
        if from == UNHEARD && matches!(message, PeerMessage::Chain(_)) {
            *overheard.lock().unwrap() = Some(message.clone());
        }
        from != UNHEARD
    });
    pile_up(&mut liars, VICTIM + 1).await;
    liars.send(LIARS[0], UNHEARD, &PeerMessage::WantChain(tip.height), Duration::ZERO);
    // By then the victim has stopped repeating its last votes, which would be answered.
    sleep(MS * 1_200).await;
    let finality = finality.lock().unwrap().take().expect("it has answered");
    for to in liars.correct().filter(|&to| to != VICTIM) {
        liars.send(LIARS[0], to, &finality, Duration::ZERO);
    }
    shard.wires.untap();
    tokio::spawn(make_the_victim_pause(liars, VICTIM..VICTIM + 3));
    shard.must_pay(Duration::from_secs(120)).await;
}

/// The victim fetches its parent, so no proposal tells it or the other such replica that its pause is due.
#[tokio::test(start_paused = true)]
async fn a_leader_that_was_not_shown_the_top_of_a_pile_still_gets_its_turn() {
    let mut shard = Shard::new(0).await;
    let mut liars = Puppets::replace(&mut shard, LIARS);
    shard.wires.tap(|_, from, to, message| {
        let vote = vote_in(message).map(|(vote, _)| vote.kind);
        from != UNHEARD && !(to == UNHEARD && matches!(vote, Some(VoteKind::Finalize { .. })))
    });
    pile_up(&mut liars, LIARS[1]).await;
    shard.wires.untap();
    tokio::spawn(make_the_victim_pause(liars, VICTIM + 1..VICTIM + 4));
    shard.must_pay(Duration::from_secs(120)).await;
    let tip = shard.status(VICTIM).await.tip.unwrap().header;
    assert_eq!(tip.absent & (1 << VICTIM), 0, "it has lost its turn");
}

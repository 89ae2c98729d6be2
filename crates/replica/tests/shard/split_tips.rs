//! Liars that give correct replicas different ideas of a pile of blocks.

use std::{
    collections::BTreeMap,
    iter,
    ops::Range,
    sync::{Arc, Mutex, mpsc},
    time::Duration,
};

use tallyport_protocol::{Block, Certificate, Inputs, Vote, VoteKind, decode, leaders};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{sleep, timeout};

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
            liars
                .correct()
                .for_each(|to| liars.send(liars.liars[0], to, &certificate, Duration::ZERO));
        }
    }
}

/// The liar before the victim has a block notarized once two replicas have given up on it, so it is not final.
/// The victim then pauses as leaders do on a pile.
async fn make_the_victim_pause(liars: Puppets, shown: Range<u8>) {
    lead_late(liars, vec![LIARS[1]], shown.collect(), 1_100).await;
}

/// These liars show their blocks so late to three replicas, and have them notarized.
async fn lead_late(mut liars: Puppets, leading: Vec<u8>, shown: Vec<u8>, late_ms: u32) {
    let mut led = 0;
    loop {
        if let News::Vote(vote) = liars.hear().await
            && matches!(vote.kind, VoteKind::Notarize { .. })
            && (vote.view, liars.tally(&vote)) == (led, 3)
        {
            let certificate = liars.certificate(vote);
            liars.correct().for_each(|to| liars.send(leading[0], to, &certificate, Duration::ZERO));
        }
        let leader = leaders::leader(SHARD, liars.view);
        if leading.contains(&leader) && led < liars.view {
            led = liars.view;
            let block = liars.build(led, liars.date_ms() + 1_000, Inputs::default());
            liars.keep(&block);
            let vote = liars.vote(leader, notarize(&block));
            let [plan, header] = PeerMessage::proposal(block, Vec::new());
            for (message, delay_ms) in [(plan, 0), (header, late_ms), (vote, late_ms)] {
                shown.iter().for_each(|&to| liars.send(leader, to, &message, MS * delay_ms));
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

/// An answer that makes the pile final, out of what the liars were sent, and their own votes.
fn prove_final(liars: &mut Puppets, heard: impl Iterator<Item = PeerMessage>) -> PeerMessage {
    let (mut plans, mut blocks, mut top) = (BTreeMap::new(), BTreeMap::new(), None);
    for message in heard {
        let vote = vote_in(&message).map(|(vote, _)| vote);
        if let Some(vote @ Vote { kind: VoteKind::Finalize { block, .. }, .. }) = vote {
            top = Some((vote, block));
        } else if let PeerMessage::Plan(plan) = message {
            plans.insert(plan.view, plan);
        } else if let PeerMessage::Proposal(header) = message {
            let block = Block { inputs: plans[&header.view].inputs.clone(), header: *header };
            blocks.insert(block.header.digest(), Arc::new(block));
        }
    }
    let (vote, top) = top.unwrap();
    let lineage = iter::successors(blocks.get(&top), |block| blocks.get(&block.header.parent));
    let mut chain = Vec::from_iter(lineage.map(|block| (block.clone(), None)));
    let PeerMessage::Engine(_, bytes) = liars.certificate(vote) else { unreachable!() };
    chain[0].1 = decode(&bytes[bytes.len() - size_of::<Certificate>()..]).ok();
    chain.reverse();
    PeerMessage::Chain(chain)
}

/// It gives up on every leader that pauses. Its own turn is the last to come, and each liar makes the next leader pause.
#[tokio::test(start_paused = true)]
async fn a_replica_that_alone_has_heard_a_pile_is_final_does_not_cost_its_peers_their_turns() {
    const TOLD: u8 = 6;
    let mut shard = Shard::new(0).await;
    let mut liars = Puppets::replace(&mut shard, [1, 3]);
    let (sender, heard) = mpsc::channel();
    shard.wires.tap(move |_, from, to, message| {
        if from != UNHEARD && to == 1 {
            _ = sender.send(message.clone());
        }
        let vote = vote_in(message).map(|(vote, _)| vote.kind);
        from != UNHEARD && !(to == UNHEARD && matches!(vote, Some(VoteKind::Finalize { .. })))
    });
    pile_up(&mut liars, 0).await;
    // By then the unheard replica has stopped repeating its last vote.
    _ = timeout(MS * 1_000, async {
        loop {
            liars.hear().await;
        }
    })
    .await;
    let finality = prove_final(&mut liars, heard.try_iter());
    liars.send(1, TOLD, &finality, Duration::ZERO);
    sleep(MS * 10).await;
    let height = async |index| shard.status(index).await.tip.unwrap().header.height;
    assert!(height(TOLD).await > height(0).await + 64, "it has not heard");
    shard.wires.untap();
    tokio::spawn(lead_late(liars, vec![1, 3], vec![0, 2, 4], 2_100));
    shard.must_pay(Duration::from_secs(120)).await;
}

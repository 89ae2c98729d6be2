//! Liars that get every correct replica to jump over one block, each by another snapshot.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyport_archive::MemoryStore;
use tallyport_protocol::{QUORUM, Signature, VoteKind};
use tallyport_replica::messages::{Channel, PeerMessage};
use tokio::time::{Instant, sleep};

use crate::{
    comebacks::nullification,
    shard::{ALL, Shard},
    wires::{Wires, vote_in},
};

const LIARS: [u8; 2] = [0, 1];

/// Waits until the liars have two more final blocks.
async fn await_two_blocks(shard: &Shard) {
    let height = async || shard.status(LIARS[0]).await.tip.unwrap().header.height;
    let (before, deadline) = (height().await, Instant::now() + Duration::from_secs(120));
    while height().await < before + 2 && Instant::now() < deadline {
        sleep(Duration::from_millis(40)).await;
    }
}

/// The correct replicas are cut off from each other. The liars keep the views turning, show nobody
/// that a block is final, and show no block at all to those who have a bit in `shunned`.
fn stand_between(wires: &Wires, shunned: Arc<AtomicU8>) {
    const NOTARIZATION: u8 = 0;
    let mut votes = BTreeMap::<u64, BTreeMap<u8, Signature>>::new();
    wires.tap(move |wires, from, to, message| {
        if let Some((vote, signature)) = vote_in(message)
            && (vote.kind, to) == (VoteKind::Nullify, LIARS[0])
        {
            let own = |liar| (liar, wires.nullify_signature(liar, vote.view));
            let signed = votes.entry(vote.view).or_insert_with(|| LIARS.map(own).into());
            if signed.insert(from, signature).is_none() && signed.len() == QUORUM {
                let certificate = nullification(vote.view, signed);
                for peer in ALL {
                    let liar = LIARS[usize::from(peer == LIARS[0])];
                    wires.say(liar, peer, &certificate, Duration::from_millis(2));
                }
            }
        }
        if LIARS.contains(&to) {
            return LIARS.contains(&from) || !matches!(message, PeerMessage::Plan(_));
        }
        LIARS.contains(&from)
            && match message {
                PeerMessage::Plan(_) | PeerMessage::Block(_) => {
                    shunned.load(Relaxed) >> to & 1 == 0
                }
                PeerMessage::Engine(Channel::Certificates, bytes) => bytes[0] == NOTARIZATION,
                PeerMessage::Proposal(_) | PeerMessage::Chunk(_) => true,
                _ => vote_in(message)
                    .is_some_and(|(vote, _)| matches!(vote.kind, VoteKind::Notarize { .. })),
            }
    });
}

/// Three correct replicas vote for each block, so any two sets of voters share one. But that one can
/// jump too, by a third snapshot, and drop the blocks that it has executed and never saw final.
#[tokio::test(start_paused = true)]
async fn snapshots_cannot_take_an_outcome_from_every_correct_replica() {
    let mut shard = Shard::new(0).await;
    // The liars put nothing in the shard's archive.
    shard.store = Arc::new(MemoryStore::default());
    for liar in LIARS {
        shard.restart(liar).await;
        sleep(Duration::from_secs(3)).await;
    }
    let shunned = Arc::new(AtomicU8::new(0));
    let payment = shard.transfer(shard.wires.true_date_ms(), 1);
    let key = payment.request.key;
    let is_decided = |wires: &Wires| wires.state().decisions.iter().any(|it| it.key == key);

    stand_between(&shard.wires, shunned.clone());
    for jumpers in [&[5, 6][..], &[2, 3], &[4]] {
        shunned.store(jumpers.iter().map(|index| 1 << index).sum(), Relaxed);
        shard.submit([payment.clone()]);
        await_two_blocks(&shard).await;
        for &jumper in jumpers {
            shard.wires.say(LIARS[0], jumper, &PeerMessage::Pruned, Duration::ZERO);
        }
        sleep(Duration::from_millis(20)).await;
        shunned.store(0, Relaxed);
        await_two_blocks(&shard).await;
    }
    assert!(is_decided(&shard.wires), "the liars have it in a final block");

    LIARS.into_iter().for_each(|liar| shard.kill(liar));
    shard.wires.untap();
    sleep(Duration::from_secs(60)).await;
    assert!(shard.pay().await.is_some(), "the shard has recovered");
    shard.wires.state().decisions.clear();
    for _ in 0..60 {
        shard.submit([payment.clone()]);
        sleep(Duration::from_secs(1)).await;
    }
    assert!(
        is_decided(&shard.wires),
        "the transfer is applied, and no correct replica can prove it"
    );
}

//! A true proof can go through any number of headers, and a liar's takes the longest way.

use std::time::Duration;

use tallyport_client::Decided;
use tallyport_protocol::{Finality, Header, ShardId, SignedRequest, wire::ToClient};
use tokio::{spawn, time::Instant};

use crate::{
    relays::gateway,
    shards::{Block, Shards},
    stage::{HOME, Stage, is_a_question, pass, still_waits},
};

/// The same block, proved through so many headers.
pub fn padded(stage: &Stage, mut block: Block, ancestors: usize) -> Block {
    let mut header = block.finality.certified.header;
    for _ in 0..ancestors {
        let child = Header { height: header.height + 1, parent: header.digest(), ..header.clone() };
        block.finality.ancestors.push(std::mem::replace(&mut header, child));
    }
    block.finality.certified = stage.shards.certify(header);
    block
}

fn ancestors(decided: &Decided) -> usize {
    decided.receipt().proofs.iter().map(|proof| proof.finality.ancestors.len()).sum()
}

/// Home's replicas answer any question with a proof of the length that is given for each, if any.
/// Returns the length in the receipt, and how long that took.
async fn receipt_among(lengths: [Option<usize>; 7]) -> (usize, Duration) {
    let (stage, relay, standby) = gateway(Shards::new(16)).await;
    let request = stage.transfer(&[0]);
    let commit = stage.shards.commit(HOME, 10, &request);
    let proofs =
        lengths.map(|length| Some(ToClient::from(padded(&stage, commit.clone(), length?))));
    let others = HOME.replicas().filter(|it| ![relay, standby].contains(it));
    let order = Vec::from_iter([relay, standby].into_iter().chain(others));
    let (call, began) = (stage.client.submit(request), Instant::now());
    for (&replica, proof) in order.iter().zip(&proofs).take(2) {
        proof.iter().for_each(|proof| stage.say(replica, proof.clone()));
    }
    stage.script(move |replica, message| {
        let proof = &proofs[order.iter().position(|&it| it == replica)?];
        proof.clone().filter(|_| is_a_question(message))
    });
    let decided = call.await.unwrap();
    decided.receipt().verify(&stage.shards.network, &mut rand::rng()).unwrap();
    (ancestors(&decided), began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn two_liars_who_are_first_make_no_receipt_longer_than_a_correct_replicas() {
    for true_length in [0, 200] {
        let mut lengths = [Some(true_length); 7];
        lengths[..2].fill(Some(1_000));
        let (length, took) = receipt_among(lengths).await;
        assert_eq!(length, true_length);
        assert!(took < Duration::from_millis(100), "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_true_long_proof_gets_through_though_only_one_replica_has_it() {
    for holder in 0..7 {
        let mut lengths = [None; 7];
        lengths[holder] = Some(1_000);
        let (length, took) = receipt_among(lengths).await;
        assert!(length == 1_000 && took.as_secs() < 10, "{length} after {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_who_alone_answers_gets_only_so_many_bytes_kept_and_leaves_room_for_true_proofs() {
    const MIB: usize = (1 << 20) / size_of::<Header>() + 1;
    let (stage, liar, _) = gateway(Shards::new(16)).await;
    let long = |height, request: &SignedRequest| {
        padded(&stage, stage.shards.commit(HOME, height, request), 4 * MIB)
    };
    let requests = Vec::from_iter((0..12).map(|_| stage.transfer(&[0])));
    let calls = Vec::from_iter(requests.iter().map(|it| spawn(stage.client.submit(it.clone()))));
    let blocks = Vec::from_iter(requests.iter().zip(10..).map(|(it, height)| long(height, it)));
    for _ in 0..2 {
        blocks.iter().for_each(|block| stage.say(liar, block.clone()));
        pass(2_500).await;
    }
    assert_eq!(calls.iter().filter(|call| call.is_finished()).count(), 8);

    HOME.replicas().take(3).for_each(|replica| stage.say(replica, blocks[11].clone()));
    assert!(!still_waits(&calls[11]).await);
    // The room is free again once the caller has dropped the answers.
    let (taken, others): (Vec<_>, Vec<_>) = calls.into_iter().partition(|call| call.is_finished());
    drop(taken);
    blocks.iter().for_each(|block| stage.say(liar, block.clone()));
    pass(5).await;
    assert!(others.iter().all(|call| call.is_finished()));
}

/// Its certificate is checked in one batch with others, so a false one could spoil batch after batch.
#[tokio::test(start_paused = true)]
async fn a_liar_who_offers_a_long_proof_with_a_false_certificate_is_shunned() {
    let (stage, liar, _) = gateway(Shards::new(16)).await;
    let request = stage.transfer(&[0]);
    let call = spawn(stage.client.submit(request.clone()));
    let commit = stage.shards.commit(HOME, 10, &request);
    let mut forged = padded(&stage, commit.clone(), Finality::USUAL_ANCESTORS + 1);
    forged.finality.certified.certificate.signatures.swap(0, 1);
    stage.say(liar, forged);
    pass(5).await;
    stage.say(liar, commit);
    assert!(still_waits(&call).await, "it is still heard");
}

#[tokio::test(start_paused = true)]
async fn a_relay_passes_on_no_long_proof() {
    let (stage, relay, standby) = gateway(Shards::new(16)).await;
    let request = stage.transfer(&[1]);
    let call = spawn(stage.client.submit(request.clone()));
    let abroad = |length| padded(&stage, stage.shards.commit(ShardId(1), 10, &request), length);
    stage.say(relay, stage.shards.commit(HOME, 10, &request));
    stage.say(relay, abroad(Finality::USUAL_ANCESTORS + 1));
    assert!(still_waits(&call).await);
    stage.say(standby, abroad(Finality::USUAL_ANCESTORS));
    assert_eq!(ancestors(&call.await.unwrap().unwrap()), Finality::USUAL_ANCESTORS);
}

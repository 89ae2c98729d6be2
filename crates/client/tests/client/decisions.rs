//! What the client takes for a decision, and what it does not.

use std::{collections::BTreeMap, time::Duration};

use tallyport_client::{Config, Error};
use tallyport_protocol::{
    CooperativeId, Decision, Digest, FAULTS, Header, Outcome, QUORUM, Reason, Request, RequestKey,
    ShardId, SignedRequest, StreamHead,
    merkle::Tree,
    signatures_checked,
    wire::{Status, ToClient, ToReplica},
};
use tokio::{spawn, time::Instant};

use crate::{
    epochs,
    shards::{Block, Shards},
    stage::{HOME, Stage, is_a_question, pass, payment, still_waits},
};

const DECLINED: Outcome = Outcome::Aborted { reason: Reason::InsufficientFunds, leg: 0 };

#[tokio::test(start_paused = true)]
async fn a_commit_is_reported_only_once_every_shard_has_certified_it() {
    let stage = Stage::new();
    let request = stage.transfer(&[1, 2]);
    let call = spawn(stage.client.submit(request.clone()));
    for (shard, height) in [(ShardId(1), 11), (HOME, 10), (ShardId(2), 12)] {
        assert!(still_waits(&call).await);
        stage.say(shard.replica(0), stage.shards.commit(shard, height, &request));
    }
    let decided = call.await.unwrap().unwrap();
    let heights = BTreeMap::from([(HOME, 10), (ShardId(1), 11), (ShardId(2), 12)]);
    assert_eq!(decided.heights(), heights);
    assert_eq!(stage.client.heights(), heights.into_iter().collect());
    let verdict = decided.receipt().verify(&stage.shards.network, &mut rand::rng());
    assert_eq!(verdict.unwrap(), Outcome::Committed);
}

#[tokio::test(start_paused = true)]
async fn an_abort_needs_homes_certificate_and_no_other() {
    let stage = Stage::new();
    let request = stage.transfer(&[1]);
    let abort = [stage.shards.decision(&request, DECLINED)];
    let call = spawn(stage.client.submit(request));
    stage.say(ShardId(1).replica(0), stage.shards.block(ShardId(1), 3, &abort));
    assert!(still_waits(&call).await);
    stage.say(HOME.replica(0), stage.shards.block(HOME, 4, &abort));
    let receipt = call.await.unwrap().unwrap().receipt();
    assert_eq!(receipt.verify(&stage.shards.network, &mut rand::rng()).unwrap(), DECLINED);
}

#[tokio::test(start_paused = true)]
async fn no_forged_decision_is_believed() {
    type Forgery = fn(&Stage, &SignedRequest, &mut Block);
    let forgeries: [(&str, Forgery); 7] = [
        ("2f signers", |_, _, block| block.finality.certified.certificate.signers >>= 1),
        ("one signature twice", |_, _, block| {
            let signatures = &mut block.finality.certified.certificate.signatures;
            signatures[4] = signatures[3];
        }),
        ("a changed header", |_, _, block| block.finality.certified.header.height += 1),
        ("a changed outcome", |_, _, block| block.proofs[0].decision.outcome = DECLINED),
        ("another shard's block", |stage, request, block| {
            *block = stage.shards.commit(ShardId(1), 5, request);
        }),
        ("another transfer's proof", |stage, request, block| {
            *block = stage.shards.commit(HOME, 5, &stage.transfer(&[0]));
            block.proofs[0].decision.key = request.request.key;
        }),
        ("a chain that does not link", |stage, _, block| {
            block.finality.ancestors.push(block.finality.certified.header.clone());
            block.finality.certified = stage.shards.block(HOME, 6, &[]).finality.certified;
        }),
    ];
    for (name, forge) in forgeries {
        let stage = Stage::new();
        let request = stage.transfer(&[0]);
        let call = spawn(stage.client.submit(request.clone()));
        let genuine = stage.shards.commit(HOME, 5, &request);
        let mut forged = genuine.clone();
        forge(&stage, &request, &mut forged);
        stage.say(HOME.replica(0), forged);
        assert!(still_waits(&call).await, "{name} was believed");
        stage.say(HOME.replica(1), genuine);
        assert_eq!(call.await.unwrap().unwrap().outcome(), Outcome::Committed);
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_share_certificates_check_each_once_and_only_for_the_same_keys() {
    let config = Config::default();
    let strangers = Shards::new(16).edited(|mut it| {
        it.replicas.iter_mut().zip(0..).for_each(|(it, n)| it.key = epochs::key(n).public());
        it
    });
    let [first, second] = [(); 2].map(|()| Stage::with(config.clone()));
    let (request, stranger) = (first.transfer(&[0]), Stage::on(strangers, config, 1));
    let its_own = stranger.transfer(&[0]);
    let decisions = [(&first, &request), (&stranger, &its_own)]
        .map(|(stage, it)| stage.shards.decision(it, Outcome::Committed));
    let mut block = first.shards.block(HOME, 5, &decisions);
    for (stage, signatures) in [(&first, QUORUM), (&second, 0)] {
        let call = stage.client.submit(request.clone());
        pass(5).await;
        let before = signatures_checked();
        stage.say(HOME.replica(0), block.clone());
        let receipt = call.await.unwrap().receipt();
        assert_eq!(signatures_checked() - before, signatures as u64);
        receipt.verify(&stage.shards.network, &mut rand::rng()).unwrap();
        // The second must not put this in its receipt.
        block.finality.certified.certificate.signatures.reverse();
    }
    let call = spawn(stranger.client.submit(its_own));
    stranger.say(HOME.replica(0), block);
    assert!(still_waits(&call).await);
}

#[tokio::test(start_paused = true)]
async fn a_verified_header_cannot_stand_in_for_another_shards() {
    let stage = Stage::new();
    let request = stage.transfer(&[1]);
    let call = spawn(stage.client.submit(request.clone()));
    let at_home = stage.shards.commit(HOME, 5, &request);
    stage.say(HOME.replica(0), at_home.clone());
    stage.say(ShardId(1).replica(0), at_home);
    assert!(still_waits(&call).await);
}

#[tokio::test(start_paused = true)]
async fn every_shard_must_certify_the_same_decision() {
    let stage = Stage::new();
    let request = stage.transfer(&[1]);
    let commit = stage.shards.decision(&request, Outcome::Committed);
    let call = spawn(stage.client.submit(request));
    stage.say(HOME.replica(0), stage.shards.block(HOME, 5, &[commit]));
    let others =
        [Decision { request: Digest::ZERO, ..commit }, Decision { outcome: DECLINED, ..commit }];
    stage.say(ShardId(1).replica(0), stage.shards.block(ShardId(1), 5, &others));
    assert!(still_waits(&call).await);
}

#[tokio::test(start_paused = true)]
async fn a_block_can_be_final_through_a_descendant() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    let mut block = stage.shards.commit(HOME, 5, &request);
    let header = block.finality.certified.header;
    let child = stage.shards.block(HOME, 6, &[]).finality.certified.header;
    block.finality.certified = stage.shards.certify(Header { parent: header.digest(), ..child });
    block.finality.ancestors = vec![header];
    stage.say(HOME.replica(0), block);
    let decided = call.await.unwrap();
    assert_eq!(decided.heights()[&HOME], 5);
    decided.receipt().verify(&stage.shards.network, &mut rand::rng()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_bad_certificate_on_a_known_header_never_reaches_a_receipt() {
    let stage = Stage::new();
    let requests = [stage.transfer(&[0]), stage.transfer(&[0])];
    let decisions = requests.each_ref().map(|it| stage.shards.decision(it, Outcome::Committed));
    let calls = requests.map(|request| stage.client.submit(request));
    let mut first = stage.shards.block(HOME, 5, &decisions);
    let mut second = Block { proofs: first.proofs.split_off(1), ..first.clone() };
    second.finality.certified.certificate.signatures[0].0[0] ^= 1;
    stage.say(HOME.replica(0), first);
    stage.say(HOME.replica(1), second);
    for call in calls {
        call.await.unwrap().receipt().verify(&stage.shards.network, &mut rand::rng()).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgery_in_a_batch_of_certificates_fails_alone() {
    let stage = Stage::new();
    let requests = [(); 3].map(|()| stage.transfer(&[0]));
    let calls = requests.clone().map(|request| spawn(stage.client.submit(request)));
    for (index, request) in (0..).zip(&requests) {
        let mut block = stage.shards.commit(HOME, 1 + u64::from(index), request);
        block.finality.certified.header.time_ms += u64::from(index == 1);
        stage.say(HOME.replica(index), block);
    }
    pass(5).await;
    assert_eq!(calls.map(|call| call.is_finished()), [true, false, true]);
}

#[tokio::test(start_paused = true)]
async fn another_bodys_commit_under_the_same_id_is_not_ours() {
    let stage = Stage::new();
    let ours = stage.transfer(&[1]);
    let body = Request { action: payment(0, &[1, 1]), ..ours.request.clone() };
    let keys = &stage.shards.keyring.cooperatives;
    let theirs = body.sign(&stage.shards.network, |CooperativeId(c)| keys.get(c as usize)).unwrap();
    let (our_call, their_call) = (stage.client.submit(ours), stage.client.submit(theirs.clone()));
    for shard in [ShardId(1), HOME] {
        stage.say(shard.replica(0), stage.shards.commit(shard, 5, &theirs));
    }
    assert!(matches!(our_call.await, Err(Error::IdReused(key)) if key == theirs.request.key));
    assert_eq!(their_call.await.unwrap().outcome(), Outcome::Committed);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_one_shard_never_certifies_is_in_flight_at_the_deadline() {
    let stage = Stage::with(Config { deadline: Duration::from_secs(4), ..Config::default() });
    let (request, start) = (stage.transfer(&[1]), Instant::now());
    let call = stage.client.submit(request.clone());
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 5, &request));
    assert!(matches!(call.await, Err(Error::InFlight { shards, .. }) if shards == [ShardId(1)]));
    assert_eq!(start.elapsed().as_secs(), 4);
}

#[tokio::test(start_paused = true)]
async fn too_old_ends_a_wait_only_when_more_than_f_replicas_of_the_shard_say_it() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let too_old = ToClient::TooOld(vec![request.request.key]);
    let call = spawn(stage.client.submit(request));
    for from in [HOME.replica(0), HOME.replica(1), HOME.replica(1), ShardId(1).replica(2)] {
        stage.say(from, too_old.clone());
    }
    assert!(still_waits(&call).await);
    stage.say(HOME.replica(2), too_old);
    assert!(matches!(call.await.unwrap(), Err(Error::Unknown { too_old: true, .. })));
}

/// A shard's status long after home's commits, which were in its 7th batch. These shards have taken only six.
pub fn an_hour_later(stage: &Stage, shard: ShardId, behind: &[ShardId]) -> Box<Status> {
    let received = 7 - u64::from(behind.contains(&shard));
    let streams = vec![StreamHead { sent: 7, received, ..StreamHead::default() }; 3];
    let mut header = stage.shards.block(shard, 99, &[]).finality.certified.header;
    header.streams = Tree::new(StreamHead::leaves(streams.iter().copied())).root();
    Box::new(Status { tip: Some(stage.shards.certify(header)), streams, ..Status::default() })
}

/// Lets the client find out that no commit of home's is still on its way.
fn all_is_acknowledged(stage: &Stage) {
    let statuses = [0, 1, 2].map(|shard| an_hour_later(stage, ShardId(shard), &[]));
    stage.script(move |replica, message| match *message {
        ToReplica::Status(serial) => {
            Some(ToClient::Status(serial, statuses[replica.shard.index()].clone()))
        }
        _ => None,
    });
}

/// A shard says that an id is too old, and says so again when the client has had the time to check its stream.
async fn call_too_old(stage: &Stage, shard: ShardId, request: &SignedRequest) {
    for _ in 0..2 {
        shard
            .replicas()
            .for_each(|from| stage.say(from, ToClient::TooOld(vec![request.request.key])));
        pass(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_credit_that_is_held_up_beyond_the_retention_is_in_flight_and_not_too_old() {
    for is_held_up in [true, false] {
        let (stage, giver) = (Stage::new(), ShardId(1));
        let request = stage.transfer(&[1]);
        let (key, commit) = (request.request.key, stage.shards.commit(HOME, 9, &request));
        let behind = Vec::from_iter(is_held_up.then_some(giver));
        let statuses = [HOME, giver].map(|shard| an_hour_later(&stage, shard, &behind));
        stage.script(move |replica, message| match *message {
            // Two of home's replicas hide what they know.
            ToReplica::Status(serial) if usize::from(replica.index) >= FAULTS => {
                Some(ToClient::Status(serial, statuses[replica.shard.index()].clone()))
            }
            ToReplica::Lookup(_) if replica.shard == giver => Some(ToClient::TooOld(vec![key])),
            _ => None,
        });
        let call = spawn(stage.client.lookup(key));
        stage.say(HOME.replica(0), commit);
        stage.say(HOME.replica(0), body(&request));
        match call.await.unwrap() {
            Err(Error::InFlight { shards, .. }) => assert!(is_held_up && shards == [giver]),
            Err(Error::Unknown { too_old: true, .. }) => assert!(!is_held_up, "it is too old"),
            other => panic!("{:?}", other.err()),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn another_shards_too_old_counts_only_once_homes_commit_must_have_reached_it() {
    for home_commits_first in [true, false] {
        let stage = Stage::new();
        all_is_acknowledged(&stage);
        let request = stage.transfer(&[1]);
        let refuse = || call_too_old(&stage, ShardId(1), &request);
        let commit = || stage.say(HOME.replica(0), stage.shards.commit(HOME, 5, &request));
        let call = spawn(stage.client.submit(request.clone()));
        refuse().await;
        // Either the request is too young, or home has not committed.
        if home_commits_first {
            commit();
        }
        tokio::time::sleep(Duration::from_millis(if home_commits_first { 6_900 } else { 7_100 }))
            .await;
        refuse().await;
        assert!(still_waits(&call).await);
        commit();
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert!(still_waits(&call).await);
        refuse().await;
        assert!(matches!(call.await.unwrap(), Err(Error::Unknown { too_old: true, .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lookup_finds_the_decision_though_f_replicas_call_it_too_old() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let (key, block) = (request.request.key, stage.shards.commit(HOME, 9, &request));
    let mut liars = 0..2;
    let mut truth = [block.into(), body(&request)].into_iter().cycle();
    stage.script(move |_, message| {
        matches!(message, ToReplica::Lookup(_)).then(|| match liars.next() {
            Some(_) => ToClient::TooOld(vec![key]),
            None => truth.next().unwrap(),
        })
    });
    let found = stage.client.lookup(key).await.unwrap();
    assert_eq!(found.decision(), stage.shards.decision(&request, Outcome::Committed));
    assert_eq!(found.heights(), [(HOME, 9)].into());
}

#[tokio::test(start_paused = true)]
async fn a_lookup_reports_a_commit_only_when_every_shard_involved_has_certified_it() {
    let stage = Stage::new();
    let (request, others) = (stage.transfer(&[1, 2]), [ShardId(1), ShardId(2)]);
    let call = spawn(stage.client.lookup(request.request.key));
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 9, &request));
    stage.say(HOME.replica(0), body(&request));
    let asked = stage.heard_after(10).await.looked_up(&request);
    assert!(others.iter().all(|&shard| asked.iter().any(|replica| replica.shard == shard)));
    for from in [others[0].replica(0), others[0].replica(1), HOME.replica(1)] {
        stage.say(from, stage.shards.commit(from.shard, 9, &request));
    }
    assert!(still_waits(&call).await);
    stage.say(others[1].replica(0), stage.shards.commit(others[1], 4, &request));
    let heights = call.await.unwrap().unwrap().heights();
    assert_eq!(heights, [(HOME, 9), (others[0], 9), (others[1], 4)].into());
}

#[tokio::test(start_paused = true)]
async fn a_lookup_is_too_old_only_when_too_few_shards_are_left_to_ask() {
    let stage = Stage::new();
    all_is_acknowledged(&stage);
    let request = stage.transfer(&[2]);
    let call = spawn(stage.client.lookup(request.request.key));
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 9, &request));
    stage.say(HOME.replica(0), body(&request));
    for shard in [ShardId(1), ShardId(2)] {
        assert!(still_waits(&call).await);
        call_too_old(&stage, shard, &request).await;
    }
    assert!(matches!(call.await.unwrap(), Err(Error::Unknown { too_old: true, .. })));
}

#[tokio::test(start_paused = true)]
async fn a_receipt_is_collected_from_every_shard_without_sending_the_request() {
    let stage = Stage::new();
    let signed = stage.transfer(&[1]);
    let (client, request) = (stage.client.clone(), signed.request.clone());
    let call = spawn(async move { client.receipt(request).await });
    for shard in [HOME, ShardId(1)] {
        assert_eq!(stage.heard_after(2_000).await.submitted(&signed), []);
        assert!(still_waits(&call).await);
        stage.say(shard.replica(0), stage.shards.commit(shard, 7, &signed));
        stage.say(shard.replica(0), body(&signed));
    }
    let verdict = call.await.unwrap().unwrap().verify(&stage.shards.network, &mut rand::rng());
    assert_eq!(verdict.unwrap(), Outcome::Committed);
}

#[tokio::test(start_paused = true)]
async fn a_request_may_be_submitted_again_while_outstanding_and_long_after() {
    let stage = Stage::new();
    let request = stage.transfer(&[1]);
    let first = stage.client.submit(request.clone());
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 5, &request));
    pass(10).await;
    let (shards, asked) = (stage.shards.clone(), request.clone());
    stage.script(move |replica, message| {
        let asks = is_a_question(message);
        asks.then(|| shards.commit(replica.shard, 5, &asked).into())
    });
    let second = spawn(stage.client.submit(request.clone()));
    assert!(!still_waits(&second).await, "a repeat does not wait to become overdue");
    let receipt = first.await.unwrap().receipt();
    assert_eq!(second.await.unwrap().unwrap().receipt(), receipt);
    pass(100_000).await;
    assert_eq!(stage.client.submit(request).await.unwrap().receipt(), receipt);
}

#[tokio::test(start_paused = true)]
async fn no_call_hangs_once_the_driver_is_gone() {
    let stage = Stage::new();
    let before = stage.client.submit(stage.transfer(&[0]));
    stage.driver.abort();
    assert!(matches!(before.await, Err(Error::Unknown { .. })));
    assert!(matches!(stage.client.submit(stage.transfer(&[0])).await, Err(Error::Unknown { .. })));
    assert!(matches!(stage.client.status(HOME.replica(0)).await, Err(Error::Unavailable(HOME))));
}

#[tokio::test(start_paused = true)]
async fn the_driver_outlives_the_last_handle_only_while_something_is_outstanding() {
    let stage = Stage::new();
    let call = stage.client.submit(stage.transfer(&[0]));
    drop(stage.client);
    assert!(still_waits(&stage.driver).await);
    call.await.unwrap_err();
    assert!(!still_waits(&stage.driver).await);
}

pub fn body(signed: &SignedRequest) -> ToClient {
    ToClient::Requests(vec![signed.clone()])
}

#[tokio::test(start_paused = true)]
async fn a_lookup_takes_only_the_decided_body() {
    let stage = Stage::new();
    let signed = stage.transfer(&[0]);
    let call = spawn(stage.client.lookup(signed.request.key));
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 9, &signed));
    let mut other = signed.clone();
    other.request.expires_ms -= 1;
    HOME.replicas().for_each(|from| stage.say(from, body(&other)));
    assert!(still_waits(&call).await);
    stage.say(HOME.replica(6), body(&signed));
    let found = call.await.unwrap().unwrap();
    found.receipt().verify(&stage.shards.network, &mut rand::rng()).unwrap();
    assert_eq!(found.request(), &signed.request);
}

#[tokio::test(start_paused = true)]
async fn an_id_was_never_decided_only_on_the_word_of_a_quorum_of_its_home() {
    let stage = Stage::new();
    let request = stage.transfer(&[1]);
    let (key, never) = (request.request.key, ToClient::Never(vec![request.request.key]));
    let (submitted, looked_up) =
        (spawn(stage.client.submit(request)), spawn(stage.client.lookup(key)));
    let too_few = HOME.replicas().take(QUORUM - 1);
    for from in too_few.clone().chain(too_few).chain(ShardId(1).replicas()) {
        stage.say(from, never.clone());
    }
    assert!(still_waits(&submitted).await && still_waits(&looked_up).await);
    stage.say(HOME.replica(6), never);
    assert!(matches!(submitted.await.unwrap(), Err(Error::NeverDecided(it)) if it == key));
    assert!(matches!(looked_up.await.unwrap(), Err(Error::NeverDecided(it)) if it == key));
}

#[tokio::test(start_paused = true)]
async fn a_lookup_that_nobody_awaits_is_not_asked_again() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let lookup = stage.client.lookup(request.request.key);
    assert!(!stage.heard_after(2_000).await.looked_up(&request).is_empty());
    drop(lookup);
    assert_eq!(stage.heard_after(5_000).await.looked_up(&request), []);
}

#[tokio::test(start_paused = true)]
async fn many_lookups_of_old_ids_are_shared_out_and_each_goes_to_one_replica() {
    let stage = Stage::new();
    let recent = stage.transfer(&[0]).request.key;
    let _recent = [(); 2].map(|()| stage.client.lookup(recent));
    stage.heard_after(10).await;
    let old = (0..70).map(|second| {
        let mut id = recent.id;
        let time_ms = id.time_ms() - 3_600_000 + 1_000 * second;
        id.0[..6].copy_from_slice(&time_ms.to_be_bytes()[2..]);
        stage.client.lookup(RequestKey { id, ..recent })
    });
    let (_old, mut asked) = (Vec::from_iter(old), BTreeMap::<_, usize>::new());
    for (replica, message) in stage.heard_after(900).await.0 {
        let ToReplica::Lookup(keys) = message else { continue };
        *asked.entry(replica).or_default() += keys.iter().filter(|&&it| it != recent).count();
    }
    assert_eq!(Vec::from_iter(asked.into_values()), [10; 7]);
}

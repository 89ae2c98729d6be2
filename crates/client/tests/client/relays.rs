//! A client of one cooperative talks only to its home, which passes on the other shards' proofs.

use std::collections::BTreeSet;

use tallyport_client::{Config, Credentials};
use tallyport_protocol::{
    AccountId, CooperativeId, Outcome, REPLICAS, ReplicaId, RequestId, ShardId, SignedRequest,
    wire::{ToClient, ToReplica},
};
use tokio::{spawn, time::Instant};

use crate::{
    shards::{Block, Shards},
    stage::{HOME, Heard, Stage, pass, still_waits},
};

const ABROAD: ShardId = ShardId(1);

/// A client of cooperative 0 alone, with its relay and the other replica that it follows.
/// Over a distance, the test says who answers pings first.
pub async fn gateway(shards: Shards) -> (Stage, ReplicaId, ReplicaId) {
    let cooperatives = [(CooperativeId(0), shards.keyring.cooperatives[0].clone())].into();
    let credentials = Credentials { cooperatives, auditor: None };
    let stage = Stage::acting_for(credentials, shards, Config::default(), 0);
    if stage.shards.network.timing().round_trip_ms > 0 {
        stage.stop_telling_the_time();
    }
    stage.client.warm_up();
    let heard = stage.heard_after(600).await;
    let [relay, standby] = heard.followed(HOME).try_into().unwrap();
    assert_eq!(appointed(&heard), [relay]);
    (stage, relay, standby)
}

fn appointed(heard: &Heard) -> Vec<ReplicaId> {
    heard.by(|message| *message == ToReplica::Relay(true))
}

fn abroad(heard: &Heard) -> Vec<ReplicaId> {
    heard.0.iter().map(|&(replica, _)| replica).filter(|it| it.shard != HOME).collect()
}

/// A commit in a block of today's date, which a relay would still have in memory.
fn recent_commit(stage: &Stage, shard: ShardId, height: u64, request: &SignedRequest) -> Block {
    let mut block = stage.shards.commit(shard, height, request);
    block.finality.certified.header.time_ms = request.request.key.id.time_ms();
    block.finality.certified = stage.shards.certify(block.finality.certified.header);
    block
}

fn spoiled(mut block: Block) -> Block {
    block.finality.certified.certificate.signatures[0].0[0] ^= 1;
    block
}

#[tokio::test(start_paused = true)]
async fn a_receipt_with_each_shards_certificate_comes_from_home_alone() {
    let (stage, relay, _) = gateway(Shards::new(16)).await;
    let request = stage.transfer(&[1, 2]);
    let call = spawn(stage.client.submit(request.clone()));
    for (shard, height) in [(HOME, 10), (ShardId(2), 12), (ABROAD, 11)] {
        assert!(still_waits(&call).await);
        stage.say(relay, stage.shards.commit(shard, height, &request));
    }
    let receipt = call.await.unwrap().unwrap().receipt();
    assert_eq!(
        receipt.verify(&stage.shards.network, &mut rand::rng()).unwrap(),
        Outcome::Committed
    );
    assert_eq!([0, 1, 2].map(|shard| stage.client.height(ShardId(shard))), [10, 11, 12]);
    assert_eq!(abroad(&stage.heard_after(60_000).await), []);
}

#[tokio::test(start_paused = true)]
async fn an_overdue_proof_is_sought_through_home_and_whoever_brings_it_becomes_the_relay() {
    let (stage, relay, standby) = gateway(Shards::new(16)).await;
    let request = stage.transfer(&[1]);
    let call = stage.client.submit(request.clone());
    stage.say(relay, stage.shards.commit(HOME, 10, &request));
    assert_eq!(stage.heard_after(200).await.looked_up(&request), [standby]);
    stage.say(standby, stage.shards.commit(ABROAD, 11, &request));
    call.await.unwrap();
    let heard = stage.heard_after(5_000).await;
    assert_eq!(heard.by(|message| *message == ToReplica::Relay(false)), [relay]);
    assert_eq!((appointed(&heard), abroad(&heard)), (vec![standby], vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_proof_is_overdue_later_if_home_has_slowed_down_but_not_if_it_is_idle_or_two_leaders_dawdle()
 {
    for (slow_leaders, decisions, is_patient) in [(7, 100, true), (7, 1, false), (2, 100, false)] {
        let (stage, relay, _) = gateway(Shards::new(16)).await;
        let commit = |height, request: &SignedRequest| {
            let mut block = stage.shards.commit(HOME, height, request);
            let mut header = block.finality.certified.header;
            (header.view, header.parent_view) = (height, height - 1);
            header.decided = height * decisions;
            header.beat_ms = if height % 7 < slow_leaders { 200 } else { 1 };
            block.finality.certified = stage.shards.certify(header);
            stage.say(relay, block);
        };
        for height in 10..20 {
            let request = stage.transfer(&[0]);
            let call = stage.client.submit(request.clone());
            commit(height, &request);
            call.await.unwrap();
        }
        let request = stage.transfer(&[1]);
        let _call = stage.client.submit(request.clone());
        commit(20, &request);
        assert_eq!(stage.heard_after(500).await.looked_up(&request).is_empty(), is_patient);
        assert_ne!(stage.heard_after(1_000).await.looked_up(&request), []);
    }
}

/// A gateway that has seen blocks up to 20, each of them busy and this long after the last.
async fn gateway_at_beat(beat_ms: u16) -> (Stage, ReplicaId, ReplicaId) {
    let (stage, relay, standby) = gateway(Shards::new(16)).await;
    for height in 10..=20 {
        let request = stage.transfer(&[0]);
        let call = stage.client.submit(request.clone());
        stage.say(relay, busy_commit(&stage, (height, beat_ms), &request));
        call.await.unwrap();
    }
    (stage, relay, standby)
}

fn busy_commit(stage: &Stage, (height, beat_ms): (u64, u16), request: &SignedRequest) -> Block {
    let mut block = stage.shards.commit(HOME, height, request);
    let mut header = block.finality.certified.header;
    (header.view, header.parent_view) = (height, height - 1);
    (header.decided, header.beat_ms) = (100 * height, beat_ms);
    block.finality.certified = stage.shards.certify(header);
    block
}

#[tokio::test(start_paused = true)]
async fn the_relay_of_a_pressed_home_keeps_its_place_for_as_long_as_it_brings_proofs() {
    for brings_proofs in [true, false] {
        let (stage, relay, standby) = gateway_at_beat(200).await;
        let [late, other] = [(); 2].map(|()| stage.transfer(&[1]));
        let calls = [&late, &other].map(|it| stage.client.submit(it.clone()));
        stage.say(relay, busy_commit(&stage, (21, 200), &late));
        stage.say(relay, busy_commit(&stage, (22, 200), &other));
        assert_ne!(stage.heard_after(1_200).await.looked_up(&late), []);
        if brings_proofs {
            stage.say(relay, stage.shards.commit(ABROAD, 11, &other));
        }
        stage.say(standby, stage.shards.commit(ABROAD, 12, &late));
        assert_eq!(appointed(&stage.heard_after(5).await).is_empty(), brings_proofs);
        drop(calls);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_is_put_to_a_second_replica_later_if_home_is_pressed() {
    for (beat_ms, asked) in [(1, 2), (200, 1)] {
        let (stage, ..) = gateway_at_beat(beat_ms).await;
        let _read = spawn(stage.client.balance(AccountId::new(0, 0)));
        let heard = stage.heard_after(150).await;
        assert_eq!(heard.by(|it| matches!(it, ToReplica::Read { .. })).len(), asked);
    }
}

#[tokio::test(start_paused = true)]
async fn one_correct_replica_of_home_is_enough_to_relay_whichever_it_is() {
    for correct in HOME.replicas() {
        let (stage, relay, _) = gateway(Shards::new(16)).await;
        let request = stage.transfer(&[1]);
        let proof = stage.shards.commit(ABROAD, 11, &request);
        stage.script(move |replica, message| {
            (replica == correct && matches!(message, ToReplica::Lookup(_)))
                .then(|| proof.clone().into())
        });
        let call = stage.client.submit(request.clone());
        stage.say(relay, stage.shards.commit(HOME, 10, &request));
        assert_eq!(call.await.unwrap().outcome(), Outcome::Committed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_owes_a_block_soon_gives_way_and_its_successor_is_asked_for_what_is_awaited() {
    // The second block comes 62 ms after the first or, as the answers to lookups do, at once.
    for gap_ms in [62, 1] {
        let (stage, relay, _) = gateway(Shards::new(16)).await;
        let awaited = stage.transfer(&[1]);
        drop(stage.client.submit(awaited.clone()));
        stage.say(relay, stage.shards.commit(HOME, 1, &awaited));
        stage.heard_after(1).await;
        let late = [(); 2].map(|()| stage.transfer(&[0]));
        late.iter().for_each(|request| drop(stage.client.submit(request.clone())));
        let heard = stage.heard_after(61).await;
        let [standby] = heard.followed(HOME).try_into().unwrap();
        assert_eq!(heard.looked_up(&late[0]), [standby]);
        assert_eq!(heard.looked_up(&awaited), []);

        stage.say(standby, stage.shards.commit(HOME, 2, &late[0]));
        assert_eq!(appointed(&stage.heard_after(gap_ms).await), []);
        stage.say(standby, stage.shards.commit(HOME, 3, &late[1]));
        let heard = stage.heard_after(5).await;
        assert_eq!(appointed(&heard), [standby]);
        assert_eq!(heard.looked_up(&awaited).last(), Some(&standby));
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_relay_is_followed_while_decisions_come_on_time() {
    let (stage, relay, standby) = gateway(Shards::new(16)).await;
    for height in 1..=20 {
        // A transfer that waits for another shard's vote is not late.
        let (slow, quick) = (stage.transfer(&[1]), stage.transfer(&[0]));
        drop(stage.client.submit(slow));
        pass(1).await;
        drop(stage.client.submit(quick.clone()));
        pass(40).await;
        stage.say(relay, stage.shards.commit(HOME, height, &quick));
    }
    let heard = stage.heard_after(100).await;
    let unfollowed = heard.by(|message| *message == ToReplica::Follow(false));
    assert_eq!((unfollowed, heard.followed(HOME)), (vec![standby], vec![]));

    drop(stage.client.submit(stage.transfer(&[1])));
    assert_eq!(stage.heard_after(100).await.followed(HOME).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_leaves_is_succeeded_at_once() {
    let (stage, relay, standby) = gateway(Shards::new(16)).await;
    stage.kill(relay);
    assert_eq!(appointed(&stage.heard_after(1).await), [standby]);
}

#[tokio::test(start_paused = true)]
async fn the_nearest_replica_becomes_the_relay_unless_it_has_just_been_outdone() {
    let (stage, relay, standby) = gateway(Shards::new(16).apart(20)).await;
    let near = HOME.replicas().find(|it| ![relay, standby].contains(it)).unwrap();
    let survey = async |serial, lead_ms| {
        stage.say(near, ToClient::Pong(serial, 0, None));
        pass(lead_ms).await;
        [relay, standby]
            .into_iter()
            .for_each(|far| stage.say(far, ToClient::Pong(serial, 0, None)));
        appointed(&stage.heard_after(1).await)
    };
    assert_eq!(survey(1, 5).await, []);
    pass(1_000).await;
    stage.client.warm_up();
    assert_eq!(survey(2, 20).await, [near]);

    pass(4_000).await;
    let request = stage.transfer(&[1]);
    let call = stage.client.submit(request.clone());
    stage.say(near, stage.shards.commit(HOME, 10, &request));
    pass(400).await;
    stage.say(standby, stage.shards.commit(ABROAD, 11, &request));
    call.await.unwrap();
    assert_eq!(appointed(&stage.heard_after(1_000).await), [standby]);
    stage.client.warm_up();
    assert_eq!(survey(3, 20).await, []);
    pass(5_000).await;
    stage.client.warm_up();
    assert_eq!(survey(4, 20).await, [near]);
}

/// A new relay cannot be deposed for a while, so two that kept changing places never would be.
#[tokio::test(start_paused = true)]
async fn two_liars_cannot_hand_the_relays_place_to_and_fro_by_answering_one_ping_again_and_again() {
    let (stage, relay, standby) = gateway(Shards::new(16).apart(20)).await;
    let accomplice = HOME.replicas().find(|it| ![relay, standby].contains(it)).unwrap();
    for liar in [accomplice, relay].repeat(5) {
        stage.say(liar, ToClient::Pong(1, 0, None));
        pass(20).await;
    }
    assert_eq!(appointed(&stage.heard_after(1).await), [accomplice]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_is_told_of_a_false_certificate_and_shunned_for_one_that_it_must_have_checked() {
    let (stage, relay, standby) = gateway(Shards::new(16)).await;
    let request = stage.transfer(&[1]);
    let call = spawn(stage.client.submit(request.clone()));
    let forgery = spoiled(stage.shards.commit(ABROAD, 11, &request));
    stage.say(relay, stage.shards.commit(HOME, 10, &request));
    (0..2).for_each(|_| stage.say(relay, forgery.clone()));
    let heard = stage.heard_after(10).await;
    assert_eq!(heard.by(|message| *message == ToReplica::Distrust), [relay]);
    assert_eq!((heard.looked_up(&request), appointed(&heard)), (vec![relay], vec![]));

    pass(2_000).await;
    stage.say(relay, forgery);
    assert_eq!(appointed(&stage.heard_after(10).await), [standby]);
    assert!(still_waits(&call).await);
    assert_eq!(stage.client.height(ABROAD), 0);
}

#[tokio::test(start_paused = true)]
async fn a_header_of_home_does_not_pass_for_another_shards() {
    let (stage, relay, _) = gateway(Shards::new(16)).await;
    let request = stage.transfer(&[1]);
    let call = spawn(stage.client.submit(request.clone()));
    let at_home = stage.shards.commit(HOME, 10, &request);
    let mut renamed = at_home.clone();
    renamed.finality.certified.header.shard = ABROAD;
    let mut grafted = at_home.clone();
    grafted.finality.ancestors.push(renamed.finality.certified.header.clone());
    [at_home.clone(), at_home, renamed, grafted].into_iter().for_each(|it| stage.say(relay, it));
    assert!(still_waits(&call).await);
}

#[tokio::test(start_paused = true)]
async fn many_overdue_shards_are_dialled_late_a_few_at_a_time_and_hung_up_on() {
    let (stage, relay, _) = gateway(Shards::numbering(21, 16)).await;
    let requests = Vec::from_iter((1..21).map(|payee| stage.transfer(&[payee])));
    let calls = Vec::from_iter(requests.iter().map(|it| spawn(stage.client.submit(it.clone()))));
    requests.iter().for_each(|it| stage.say(relay, stage.shards.commit(HOME, 10, it)));
    let (shards, start) = (stage.shards.clone(), Instant::now());
    stage.script(move |replica, _| {
        let request = &requests[replica.shard.index().checked_sub(1)?];
        Some(shards.commit(replica.shard, 11, request).into())
    });

    assert_eq!(abroad(&stage.heard_after(1_400).await), []);
    while calls.iter().any(|call| !call.is_finished()) {
        let dialled = BTreeSet::from_iter(abroad(&stage.heard_after(200).await));
        assert!(dialled.len() <= 4 && stage.most_links() <= REPLICAS + 4);
    }
    assert!(start.elapsed().as_secs() < 5);
    pass(6_000).await;
    assert!(stage.links().iter().all(|replica| replica.shard == HOME));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_shard_draws_few_links_and_one_correct_replica_of_it_is_enough() {
    for correct in ABROAD.replicas() {
        let (stage, relay, _) = gateway(Shards::new(16)).await;
        let request = stage.transfer(&[1]);
        let proof = stage.shards.commit(ABROAD, 11, &request);
        stage.script(move |replica, _| (replica == correct).then(|| proof.clone().into()));
        let call = stage.client.submit(request.clone());
        stage.say(relay, stage.shards.commit(HOME, 10, &request));
        assert_eq!(call.await.unwrap().outcome(), Outcome::Committed);
        assert!(stage.most_links() <= REPLICAS + 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lookup_dials_at_once_only_for_a_commit_that_is_too_old_to_be_relayed() {
    for is_old in [false, true] {
        let (stage, relay, _) = gateway(Shards::new(16)).await;
        let request = stage.transfer(&[1]);
        let call = spawn(stage.client.lookup(request.request.key));
        let commit = |shard| match is_old {
            true => stage.shards.commit(shard, 10, &request),
            false => recent_commit(&stage, shard, 10, &request),
        };
        stage.say(relay, commit(HOME));
        stage.say(relay, ToClient::Requests(vec![request.clone()]));
        let dialled = abroad(&stage.heard_after(10).await);
        assert_eq!(dialled.len(), usize::from(is_old));
        stage.say(dialled.first().copied().unwrap_or(relay), commit(ABROAD));
        assert_eq!(call.await.unwrap().unwrap().heights().len(), 2);
        pass(6_000).await;
        assert!(stage.links().iter().all(|replica| replica.shard == HOME));
    }
}

/// Replicas relay only from memory, and a commit leaves that when its segment ends, however young it is.
#[tokio::test(start_paused = true)]
async fn a_repeat_of_a_young_commit_dials_as_soon_as_the_relay_has_failed_to_bring_its_proof() {
    let (stage, relay, _) = gateway(Shards::new(16)).await;
    let mut request = stage.transfer(&[1]).request;
    request.key.id = RequestId::new(request.key.id.time_ms() - 1_200, &mut rand::rng());
    let request = stage.client.sign_request(request, &[].into()).unwrap();
    let [home, away] = [HOME, ABROAD].map(|shard| recent_commit(&stage, shard, 10, &request));
    let call = spawn(stage.client.submit(request));
    stage.say(relay, home);
    assert_eq!(abroad(&stage.heard_after(10).await), []);
    let [dialled] = abroad(&stage.heard_after(200).await).try_into().unwrap();
    stage.say(dialled, away);
    assert_eq!(call.await.unwrap().unwrap().outcome(), Outcome::Committed);
}

#[tokio::test(start_paused = true)]
async fn the_clients_of_a_home_share_a_relay_only_among_many_shards() {
    for (shards, is_shared) in [(4, false), (16, true)] {
        let mut relays = BTreeSet::new();
        for seed in 0..8 {
            let shards = Shards::numbering(shards, 16);
            let cooperatives = [(CooperativeId(0), shards.keyring.cooperatives[0].clone())].into();
            let credentials = Credentials { cooperatives, auditor: None };
            let stage = Stage::acting_for(credentials, shards, Config::default(), seed);
            stage.client.warm_up();
            relays.extend(appointed(&stage.heard_after(600).await));
        }
        assert_eq!(relays.len() == 1, is_shared, "{relays:?}");
    }
}

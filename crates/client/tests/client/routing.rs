//! Whom the client follows and sends to, and what it does when they fail.

use std::{collections::BTreeSet, sync::mpsc};

use futures::future::try_join_all;
use tallyport_client::Config;
use tallyport_protocol::{
    Outcome, REPLICAS, ReplicaId, ShardId, leaders,
    wire::{MAX_ITEMS, ToReplica},
};
use tokio::time::Instant;

use crate::{
    shards::Shards,
    stage::{HOME, Stage, frames_in, is_a_question, pass, requests_in},
};

/// Commits one transfer at `height`, delivered by these replicas of home.
async fn commit(stage: &Stage, height: u64, deliverers: &[ReplicaId]) {
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    for &from in deliverers {
        stage.say(from, stage.shards.commit(HOME, height, &request));
    }
    call.await.unwrap();
}

async fn follow_home(stage: &Stage) -> [ReplicaId; 2] {
    stage.client.warm_up();
    stage.heard_after(1).await.followed(HOME).try_into().unwrap()
}

/// The same after 100 ms, which is late. So a second replica stays followed.
async fn commit_late(stage: &Stage, height: u64, deliverers: &[ReplicaId]) {
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    pass(100).await;
    for &from in deliverers {
        stage.say(from, stage.shards.commit(HOME, height, &request));
    }
    call.await.unwrap();
}

/// Returns the relay, and the replica that is followed beside it once block 1 has been late.
async fn follow_two(stage: &Stage) -> [ReplicaId; 2] {
    let [relay, _] = follow_home(stage).await;
    commit_late(stage, 1, &[relay]).await;
    [relay, *stage.heard_after(0).await.followed(HOME).last().unwrap()]
}

fn sorted(replicas: impl IntoIterator<Item = ReplicaId>) -> BTreeSet<ReplicaId> {
    replicas.into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn two_replicas_of_home_and_no_others_are_followed_before_the_request_is_sent() {
    let stage = Stage::new();
    let request = stage.transfer(&[2]);
    drop(stage.client.submit(request.clone()));
    let heard = stage.heard_after(1).await;
    assert_eq!([0, 1, 2].map(|shard| heard.followed(ShardId(shard)).len()), [2, 0, 0]);
    assert!(heard.0[..2].iter().all(|(_, message)| *message == ToReplica::Follow(true)));
    assert_eq!(heard.submitted(&request), [leader(1)]);
}

#[tokio::test(start_paused = true)]
async fn different_clients_follow_different_replicas() {
    let (shards, mut followed) = (Shards::new(16), BTreeSet::new());
    for seed in 0..30 {
        followed.extend(follow_home(&Stage::on(shards.clone(), Config::default(), seed)).await);
    }
    assert_eq!(followed.len(), REPLICAS);
}

fn leader(view: u64) -> ReplicaId {
    HOME.replica(leaders::leader(HOME, view))
}

/// Submits a request, and returns who gets it in the next `ms`, and after how many milliseconds.
async fn copies_sent(stage: &Stage, ms: u64) -> Vec<(ReplicaId, u64)> {
    let (request, start) = (stage.transfer(&[0]), Instant::now());
    let (copies, sent) = mpsc::channel();
    drop(stage.client.submit(request.clone()));
    stage.script(move |replica, message| {
        if requests_in(message).contains(&request) {
            copies.send((replica, start.elapsed().as_millis() as u64)).unwrap();
        }
        None
    });
    pass(ms).await;
    sent.try_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn a_request_goes_at_once_to_the_next_proposer_that_is_up_and_half_a_block_later_to_another()
{
    let stage = Stage::new();
    let followed = follow_home(&stage).await;
    commit(&stage, 10, &followed).await;
    let block_ms = u64::from(stage.shards.network.timing().block_interval_ms);
    let in_turn = |view| [(leader(view), 0), (leader(view + 1), block_ms / 2)];
    // Until just before the next block, by when each link has been quiet long enough to add nothing.
    assert_eq!(copies_sent(&stage, block_ms - 2).await, in_turn(11));
    stage.kill(leader(11));
    pass(1).await;
    assert_eq!(copies_sent(&stage, block_ms + 1).await, in_turn(12));
    // Two blocks have passed.
    assert_eq!(copies_sent(&stage, block_ms).await, in_turn(13));
}

#[tokio::test(start_paused = true)]
async fn a_distant_client_allows_for_the_blocks_that_pass_while_news_and_requests_travel() {
    let stage = Stage::on(Shards::new(16).apart(20).untimed(), Config::default(), 0);
    let followed = follow_home(&stage).await;
    commit(&stage, 10, &followed).await;
    // With a block every 40 ms, block 10 was 60 ms old when it came, and a request takes 10.
    assert_eq!(copies_sent(&stage, 25).await, [(leader(12), 0), (leader(13), 20)]);
    assert_eq!(copies_sent(&stage, 25).await, [(leader(13), 0), (leader(14), 20)]);
}

#[tokio::test(start_paused = true)]
async fn a_second_copy_does_not_wait_when_a_frame_goes_its_way_sooner() {
    let stage = Stage::new();
    let followed = follow_home(&stage).await;
    commit(&stage, 10, &followed).await;
    pass(4).await;
    let overtake = async {
        pass(1).await;
        stage.kill(leader(11));
        pass(1).await;
        drop(stage.client.submit(stage.transfer(&[0])));
    };
    let (copies, ()) = tokio::join!(biased; copies_sent(&stage, 10), overtake);
    assert_eq!(copies, [(leader(11), 0), (leader(12), 3)]);
}

#[tokio::test(start_paused = true)]
async fn a_steady_flow_of_requests_shares_frames() {
    let stage = Stage::new();
    for _ in 0..30 {
        drop(stage.client.submit(stage.transfer(&[0])));
        pass(1).await;
    }
    let heard = stage.heard_after(5).await;
    let mut signatures = BTreeSet::new();
    let frames = heard.0.iter().flat_map(|(_, message)| frames_in(message));
    let sizes = Vec::from_iter(
        frames.filter(|it| signatures.insert(it.signature.0)).map(|it| it.items.len()),
    );
    assert_eq!((sizes[0], sizes.iter().sum()), (1, 30), "the first goes alone, at once");
    assert!(sizes.len() <= 11, "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_cut_into_frames_that_replicas_accept() {
    let stage = Stage::new();
    stage.widen_windows(&[3; 999]).await;
    let payrolls = (0..100).map(|_| stage.transfer(&[3; 999]));
    let small = (0..2_500).map(|_| stage.transfer(&[0]));
    payrolls.chain(small).for_each(|request| drop(stage.client.submit(request)));
    let sizes = stage.heard_after(10).await.batch_sizes();
    assert_eq!(sizes.iter().sum::<usize>(), 2 * 2_600);
    assert!(sizes.iter().all(|&size| size <= MAX_ITEMS));
}

#[tokio::test(start_paused = true)]
async fn one_correct_replica_in_each_shard_is_enough_whichever_it_is() {
    for correct in 0..REPLICAS as u8 {
        let stage = Stage::new();
        let request = stage.transfer(&[1]);
        let (shards, asked) = (stage.shards.clone(), request.clone());
        stage.script(move |replica, message| {
            let asks = is_a_question(message);
            let answer = || shards.commit(replica.shard, 5, &asked).into();
            (asks && replica.index == correct).then(answer)
        });
        assert_eq!(stage.client.submit(request).await.unwrap().outcome(), Outcome::Committed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_followed_replica_that_leaves_is_replaced_and_what_it_owed_is_looked_up() {
    let stage = Stage::new();
    let request = stage.transfer(&[1]);
    drop(stage.client.submit(request.clone()));
    let followed = stage.heard_after(1).await.followed(HOME);
    stage.kill(followed[0]);
    let heard = stage.heard_after(5).await;
    let [replacement] = heard.followed(HOME)[..] else { panic!("one takes its place") };
    assert!(!followed.contains(&replacement));
    assert_eq!(sorted(heard.looked_up(&request)), sorted([followed[1], replacement]));
}

#[tokio::test(start_paused = true)]
async fn a_followed_replica_is_replaced_when_it_is_silent_but_not_when_it_is_second() {
    let stage = Stage::new();
    let [quick, slow] = follow_two(&stage).await;
    let unfollowed = async |heights: std::ops::Range<u64>, deliverers: &[ReplicaId]| {
        for height in heights {
            commit_late(&stage, height, deliverers).await;
        }
        let heard = stage.heard_after(1).await;
        (heard.by(|message| *message == ToReplica::Follow(false)), heard.followed(HOME).len())
    };
    assert_eq!(unfollowed(2..10, &[quick, slow]).await, (vec![], 0));
    assert_eq!(unfollowed(10..14, &[quick]).await, (vec![slow], 1));
}

#[tokio::test(start_paused = true)]
async fn both_followed_replicas_are_replaced_when_only_a_third_delivers() {
    let stage = Stage::new();
    let followed = follow_two(&stage).await;
    let third = HOME.replicas().find(|replica| !followed.contains(replica)).unwrap();
    for height in 2..=3 {
        commit_late(&stage, height, &[third]).await;
        pass(200).await;
    }
    let heard = stage.heard_after(1).await;
    assert_eq!(heard.by(|message| *message == ToReplica::Follow(false)), followed);
    assert!(sorted(heard.followed(HOME)).is_disjoint(&sorted(followed)));
}

#[tokio::test(start_paused = true)]
async fn two_followed_replicas_that_send_every_block_and_nothing_of_use_are_replaced() {
    let stage = Stage::new();
    let followed = follow_home(&stage).await;
    let third = HOME.replicas().find(|replica| !followed.contains(replica)).unwrap();
    for height in 1..=15 {
        commit(&stage, height, &[third]).await;
        followed.iter().for_each(|&liar| stage.say(liar, stage.shards.block(HOME, height, &[])));
        pass(100).await;
    }
    let heard = stage.heard_after(1).await;
    let unfollowed = heard.by(|message| *message == ToReplica::Follow(false));
    assert_eq!(sorted(unfollowed.into_iter().take(2)), sorted(followed));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lies_is_shunned_for_a_while() {
    let stage = Stage::new();
    let [forger, babbler] = follow_home(&stage).await;
    let request = stage.transfer(&[0]);
    drop(stage.client.submit(request.clone()));
    stage.heard_after(1).await;
    let mut forged = stage.shards.commit(HOME, 5, &request);
    forged.finality.certified.header.height = u64::MAX;
    stage.say(forger, forged);
    stage.say_bytes(babbler, vec![0xff; 9]);

    let liars = sorted([forger, babbler]);
    let asked = sorted(stage.heard_after(9_000).await.submitted(&request));
    assert_eq!(asked, &sorted(HOME.replicas()) - &liars);
    assert_eq!(stage.client.heights().get(HOME), 0);
    assert!(sorted(stage.heard_after(6_000).await.submitted(&request)).is_superset(&liars));
}

#[tokio::test(start_paused = true)]
async fn a_dead_shard_draws_few_frames_and_is_used_again_when_it_returns() {
    let stage = Stage::new();
    HOME.replicas().for_each(|replica| stage.kill(replica));
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    for _ in 0..1_000 {
        drop(stage.client.submit(stage.transfer(&[0])));
        pass(5).await;
    }
    // Each replica is tried about once a second, with a follow, a batch and a lookup.
    let heard = stage.heard_after(0).await;
    let appointments = heard.by(|message| *message == ToReplica::Relay(true)).len();
    assert!(appointments <= heard.followed(HOME).len());
    let frames = heard.0.len() - appointments;
    assert!(frames <= 6 * REPLICAS * 3, "{frames} frames");

    stage.revive_all();
    let block = stage.shards.commit(HOME, 5, &request);
    stage.script(move |_, message| {
        requests_in(message).contains(&request).then(|| block.clone().into())
    });
    call.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stalled_shard_is_only_probed_and_gets_its_whole_backlog_when_it_returns() {
    let stage = Stage::new();
    let backlog = (0..5_000).map(|_| stage.client.submit(stage.transfer(&[0])));
    let backlog = Vec::from_iter(backlog);
    stage.heard_after(2_000).await;
    let resent = stage.heard_after(3_000).await.batch_sizes().iter().sum::<usize>();
    assert!((1..2_000).contains(&resent), "{resent} requests");

    let (shards, mut heights, start) = (stage.shards.clone(), 1.., Instant::now());
    stage.script(move |_, message| {
        let requests = Some(requests_in(message)).filter(|it| !it.is_empty())?;
        let commits = requests.iter().map(|it| shards.decision(it, Outcome::Committed));
        Some(shards.block(HOME, heights.next()?, &Vec::from_iter(commits)).into())
    });
    try_join_all(backlog).await.unwrap();
    assert!(start.elapsed().as_secs() < 3);
}

#[tokio::test(start_paused = true)]
async fn what_an_outage_held_up_is_sent_again_as_soon_as_it_ends() {
    let stage = Stage::new();
    let mut held_up = Vec::new();
    for _ in 0..40 {
        let request = stage.transfer(&[0]);
        held_up.push((stage.client.submit(request.clone()), request));
        pass(100).await;
    }
    HOME.replicas().for_each(|replica| stage.kill(replica));
    pass(100).await;
    stage.revive_all();
    stage.heard_after(2_000).await;
    let (_, first) = held_up.remove(0);
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 10, &first));
    let heard = stage.heard_after(100).await;
    assert!(held_up.iter().all(|(_, request)| !heard.submitted(request).is_empty()));
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_once_a_request_is_decided() {
    let stage = Stage::new();
    let followed = follow_home(&stage).await;
    commit(&stage, 1, &followed).await;
    stage.heard_after(5).await;
    assert_eq!(stage.heard_after(60_000).await.0, []);
}

//! Showing replicas the latest certified header.

use tallyport_client::{Config, Credentials};
use tallyport_protocol::{
    Certified, CooperativeId, Finality, Fork, Header, ReplicaId, ShardId,
    wire::{Status, ToClient, ToReplica},
};

use crate::{
    shards::Shards,
    stage::{HOME, Heard, Stage},
};

fn header(shards: &Shards, shard: ShardId, height: u64) -> Certified {
    shards.block(shard, height, &[]).finality.certified
}

/// A gateway's client, which an earlier one has left this header.
fn gateway(shards: Shards, kept: Certified) -> Stage {
    let cooperatives = [(CooperativeId(0), shards.keyring.cooperatives[0].clone())].into();
    let config = Config { headers: vec![kept], stands_witness: true, ..Config::default() };
    Stage::acting_for(Credentials { cooperatives, auditor: None }, shards, config, 0)
}

/// Has replicas say that they vote, and give this status.
fn script(stage: &Stage, status: Status) {
    stage.script(move |_, message| match message {
        ToReplica::Witness(_) => Some(ToClient::Witnessed),
        ToReplica::Status(serial) => Some(ToClient::Status(*serial, status.clone().into())),
        _ => None,
    });
}

fn shown(heard: &Heard, replica: ReplicaId) -> Vec<u64> {
    let heights = heard.0.iter().filter_map(|(to, message)| match message {
        ToReplica::Witness(certified) if *to == replica => Some(certified.header.height),
        _ => None,
    });
    heights.collect()
}

#[tokio::test(start_paused = true)]
async fn the_latest_header_of_its_shard_is_the_first_frame_on_a_link() {
    let (stage, shard) = (Stage::new(), ShardId(1));
    for (index, height) in [(0, 7), (1, 5)] {
        let tip = Some(header(&stage.shards, shard, height));
        script(&stage, Status { tip, ..Status::default() });
        stage.client.status(shard.replica(index)).await.unwrap();
    }
    stage.heard_after(10).await;
    for _ in 0..2 {
        stage.client.status(shard.replica(2)).await.unwrap();
    }
    let heard = stage.heard_after(10_000).await;
    assert!(matches!(heard.0[0].1, ToReplica::Witness(_)));
    assert_eq!((shown(&heard, shard.replica(2)), heard.0.len()), (vec![7], 3));
}

#[tokio::test(start_paused = true)]
async fn a_gateway_shows_it_unasked_until_each_replica_votes_and_again_after_any_outage() {
    let shards = Shards::new(16);
    let stage = gateway(shards.clone(), header(&shards, HOME, 7));
    let heard = stage.heard_after(400).await;
    assert!(HOME.replicas().all(|replica| shown(&heard, replica) == [7, 7, 7]));
    script(&stage, Status::default());
    stage.heard_after(200).await;
    assert_eq!(stage.heard_after(60_000).await.0, []);

    stage.kill(HOME.replica(3));
    stage.heard_after(3_600_000).await;
    stage.revive_all();
    assert_eq!(shown(&stage.heard_after(151).await, HOME.replica(3)).first(), Some(&7));
}

#[tokio::test(start_paused = true)]
async fn a_later_header_does_not_displace_one_that_a_replica_has_yet_to_see() {
    let shards = Shards::new(16);
    let stage = gateway(shards.clone(), header(&shards, HOME, 7));
    stage.kill(HOME.replica(3));
    script(&stage, Status { tip: Some(header(&shards, HOME, 900)), ..Status::default() });
    stage.client.status(HOME.replica(0)).await.unwrap();
    stage.heard_after(1_000).await;
    stage.revive_all();
    assert_eq!(shown(&stage.heard_after(1_000).await, HOME.replica(3)), [7, 900]);
}

#[tokio::test(start_paused = true)]
async fn a_kept_header_that_does_not_verify_is_forgotten() {
    let shards = Shards::new(16);
    let mut torn = header(&shards, HOME, 7);
    torn.header.height = u64::MAX;
    let stage = gateway(shards, torn);
    assert_eq!((stage.heard_after(1_000).await.0, stage.client.latest(HOME)), (vec![], None));
}

#[tokio::test(start_paused = true)]
async fn a_status_is_returned_only_with_a_true_proof_of_a_fork() {
    let stage = Stage::new();
    let (own, foreign) = (header(&stage.shards, HOME, 7), header(&stage.shards, ShardId(1), 7));
    let rival = |of: &Certified| stage.shards.certify(Header { time_ms: 1, ..of.header.clone() });
    let child = Header { height: 8, parent: own.header.digest(), ..own.header.clone() };
    let cases = [
        ([own.clone(), rival(&own)], true),
        ([own.clone(), own.clone()], false),
        ([own.clone(), stage.shards.certify(child)], false),
        ([own.clone(), Certified { header: rival(&own).header, ..own.clone() }], false),
        ([own, foreign.clone()], false),
        ([rival(&foreign), foreign], false),
    ];
    for (index, (blocks, is_true)) in (0..).zip(cases) {
        let fork = Fork(blocks.map(|certified| Finality { ancestors: Vec::new(), certified }));
        script(&stage, Status { fork: Some(fork.into()), ..Status::default() });
        assert_eq!(stage.client.status(HOME.replica(index)).await.is_ok(), is_true, "{index}");
    }
}

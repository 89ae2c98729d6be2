//! Which of the replicas that say they vote are counted.

use tallyport_client::health::survey_shard;
use tallyport_protocol::{
    Header, Program, Versions,
    wire::{Status, ToClient, ToReplica},
};

use crate::stage::{HOME, Stage};

#[tokio::test(start_paused = true)]
async fn a_replica_is_not_counted_if_it_is_far_behind_or_lacks_the_format_in_force() {
    let stage = Stage::new();
    let first = stage.shards.ledger(HOME, 3).header().clone();
    let at = |height| Status {
        tip: Some(stage.shards.certify(Header { height, beat_ms: 60, ..first.clone() })),
        voting: true,
        program: Program::own(),
        ..Status::default()
    };
    let mut statuses = [1_000, 1_000, 1_000, 990, 600, 1_000, 1_000].map(at);
    let before = (stage.client.network().format() - 1).try_into().unwrap();
    statuses[5].program.formats = Versions { oldest: before, newest: before };
    statuses[6].voting = false;
    stage.script(move |replica, message| {
        let ToReplica::Status(serial) = *message else { return None };
        Some(ToClient::Status(serial, statuses[usize::from(replica.index)].clone().into()))
    });
    let health = survey_shard(&stage.client, HOME).await;
    assert_eq!((health.statuses().count(), health.voting()), (7, 4));
}

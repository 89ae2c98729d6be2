//! An id counts as unused only on a quorum's word.

use tallyport_client::Error;
use tallyport_protocol::{
    CooperativeId, ReplicaId, RequestId, RequestKey,
    wire::{ToClient, ToReplica},
};

use crate::stage::{HOME, Stage};

#[tokio::test(start_paused = true)]
async fn four_replicas_cannot_hide_a_decision_by_calling_its_id_unused() {
    for sayers in [4, 5] {
        let stage = Stage::new();
        stage.script(move |ReplicaId { index, .. }, message| {
            let ToReplica::IsUnused(serial, _) = *message else { return None };
            (index < sayers).then_some(ToClient::Unused(serial, 0))
        });
        let key = RequestKey { submitter: CooperativeId(0), id: RequestId::default() };
        match (sayers, stage.client.find(key).await) {
            (4, Err(Error::Unknown { .. })) | (5, Ok(None)) => {}
            other => panic!("{other:?}"),
        }
    }
}

/// Two liars and three correct replicas that lag are a quorum.
#[tokio::test(start_paused = true)]
async fn an_id_is_not_unused_as_of_an_older_block_than_the_client_has_seen() {
    let stage = Stage::new();
    let request = stage.transfer(&[0]);
    let call = stage.client.submit(request.clone());
    stage.say(HOME.replica(0), stage.shards.commit(HOME, 5, &request));
    call.await.unwrap();

    stage.script(|ReplicaId { index, .. }, message| {
        let ToReplica::IsUnused(serial, _) = *message else { return None };
        (index < 5).then_some(ToClient::Unused(serial, if index < 2 { u64::MAX } else { 4 }))
    });
    let found = stage.client.find(request.request.key).await;
    assert!(matches!(found, Err(Error::Unknown { .. })), "{found:?}");

    let mut heights = 0..;
    stage.script(move |_, message| {
        let ToReplica::IsUnused(serial, _) = *message else { return None };
        Some(ToClient::Unused(serial, heights.next()? / 7))
    });
    let other = RequestKey { id: RequestId::default(), ..request.request.key };
    assert!(stage.client.is_unused(other).await, "those who lag are asked until they catch up");
}

#[tokio::test(start_paused = true)]
async fn replicas_that_missed_or_declined_the_question_are_asked_again() {
    let stage = Stage::new();
    let well_from = tokio::time::Instant::now() + std::time::Duration::from_secs(3);
    stage.script(move |ReplicaId { index, .. }, message| {
        let ToReplica::IsUnused(serial, _) = *message else { return None };
        if tokio::time::Instant::now() < well_from {
            return (index < 3).then_some(ToClient::Unavailable(serial));
        }
        Some(ToClient::Unused(serial, 0))
    });
    let key = RequestKey { submitter: CooperativeId(0), id: RequestId::default() };
    assert!(matches!(stage.client.find(key).await, Ok(None)));
}

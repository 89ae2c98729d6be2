//! An id counts as unused only on a quorum's word.

use tallyport_client::Error;
use tallyport_protocol::{
    CooperativeId, ReplicaId, RequestId, RequestKey,
    wire::{ToClient, ToReplica},
};

use crate::stage::Stage;

#[tokio::test(start_paused = true)]
async fn four_replicas_cannot_hide_a_decision_by_calling_its_id_unused() {
    for sayers in [4, 5] {
        let stage = Stage::new();
        stage.script(move |ReplicaId { index, .. }, message| {
            let ToReplica::IsUnused(serial, _) = *message else { return None };
            (index < sayers).then_some(ToClient::Unused(serial))
        });
        let key = RequestKey { submitter: CooperativeId(0), id: RequestId::default() };
        match (sayers, stage.client.find(key).await) {
            (4, Err(Error::Unknown { .. })) | (5, Ok(None)) => {}
            other => panic!("{other:?}"),
        }
    }
}

//! An id counts as unused only on a quorum's word.

use futures::FutureExt;
use tallyport_client::Error;
use tallyport_protocol::{
    Absence, CooperativeId, Digest, OldResume, ReplicaId, RequestId, RequestKey, ShardId,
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

/// The first two replicas sign another id.
#[tokio::test(start_paused = true)]
async fn a_certificate_of_absence_takes_five_true_signatures_and_survives_no_change() {
    for signers in [6, 7] {
        let stage = Stage::new();
        let (network, keyring) = (stage.shards.network.clone(), stage.shards.keyring.clone());
        stage.script(move |replica, message| {
            let ToReplica::AttestAbsence(serial, mut key) = *message else { return None };
            key.id.0[0] ^= u8::from(replica.index < 2);
            let signature =
                keyring.replicas[usize::from(replica.index)].sign(&Absence::digest(&network, key));
            (replica.index < signers).then_some(ToClient::Absent(serial, signature))
        });
        let key = RequestKey { submitter: CooperativeId(0), id: RequestId::default() };
        let file = match (signers, stage.client.absence(key).await) {
            (6, Err(Error::Unavailable(HOME))) => continue,
            (7, Ok(absence)) => absence.to_file(),
            other => panic!("{other:?}"),
        };
        let is_valid = |file: &[u8]| {
            let absence = Absence::from_file(file);
            absence.and_then(|it| it.verify(&stage.shards.network, &mut rand::rng())).is_ok()
        };
        assert!(is_valid(&file));
        for bit in 0..8 * file.len() {
            let mut changed = file.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_valid(&changed) && !is_valid(&file[..bit / 8]), "bit {bit}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nobody_is_asked_about_an_id_once_its_finder_has_been_answered_or_has_left() {
    let stage = Stage::new();
    stage.script(|_, message| {
        let ToReplica::IsUnused(serial, _) = *message else { return None };
        Some(ToClient::Unused(serial, 0))
    });
    let [asked, left, awaited] = [(); 3].map(|()| stage.transfer(&[0]));
    let _lookup = stage.client.lookup(awaited.request.key);
    assert!(stage.client.find(left.request.key).now_or_never().is_none());
    for signed in [&asked, &awaited] {
        assert!(matches!(stage.client.find(signed.request.key).await, Ok(None)));
    }
    stage.heard_after(100).await;
    let heard = stage.heard_after(5_000).await;
    assert_eq!([heard.looked_up(&asked), heard.looked_up(&left)], [[], []]);
    assert_ne!(heard.looked_up(&awaited), []);
}

/// The blocks that closed the id may be among those that were lost.
#[tokio::test(start_paused = true)]
async fn a_certificate_of_absence_does_not_outlast_a_resume_of_its_home() {
    let stage = Stage::new();
    let (network, keyring) = (stage.shards.network.clone(), stage.shards.keyring.clone());
    stage.script(move |replica, message| {
        let ToReplica::AttestAbsence(serial, key) = *message else { return None };
        let signer = &keyring.replicas[usize::from(replica.index)];
        Some(ToClient::Absent(serial, signer.sign(&Absence::digest(&network, key))))
    });
    let key = RequestKey { submitter: CooperativeId(0), id: RequestId::default() };
    let absence = stage.client.absence(key).await.unwrap();
    for shard in [HOME, ShardId(1)] {
        let resume = OldResume { shard, height: 7, view: 9, block: Digest::ZERO, vouchers: vec![] };
        let resumed = stage.shards.network.edited(|it| it.resumes.push(resume)).unwrap();
        assert_eq!(absence.verify(&resumed, &mut rand::rng()).is_ok(), shard != HOME);
        let later = Stage::new();
        crate::epochs::resume(&later, shard).await;
        assert_eq!(absence.verify(later.client.network(), &mut rand::rng()).is_ok(), shard != HOME);
    }
}

//! What a dialler's grants can cost a replica.
//!
//! The replica shares the test's thread, and nothing else on it checks a grant.

use tallyport_protocol::{SecretKey, encode, signatures_checked};
use tokio::io::AsyncWriteExt;

use crate::{
    fixture::{A, Fixture},
    impostor::{Impostor, Pose, as_first, frame, grant},
};

const COOPERATIVES: u32 = 400;

/// The signatures that a replica checks before it refuses a dialler. `nth` makes each of its grants
/// from the true ones.
async fn checks_to_refuse(nth: impl Fn(&[Vec<u8>], usize) -> Vec<u8>) -> u64 {
    let fixture = Fixture::with_cooperatives(COOPERATIVES);
    let (_replica, session) = (fixture.replica(A).await, SecretKey::generate(&mut rand::rng()));
    let genuine = (0..COOPERATIVES).map(|id| grant(&fixture, id, fixture.network.id(), &session));
    let genuine = Vec::from_iter(genuine);
    // As many as fit in one record.
    let grants = Vec::from_iter((0..230).map(|number| nth(&genuine, number)));

    let before = signatures_checked();
    assert!(!Impostor::present(&fixture, A, &session, &grants).await.is_welcomed().await);
    signatures_checked() - before
}

#[tokio::test]
async fn forged_grants_cost_at_most_twice_as_many_checks_as_their_sender_has_keys() {
    for keys in [1, 5, 64] {
        let relabelled = |genuine: &[Vec<u8>], number: usize| {
            [&genuine[number][..5], &genuine[number.min(keys - 1)][5..]].concat()
        };
        let checks = checks_to_refuse(relabelled).await as usize;
        assert!((keys..=2 * keys).contains(&checks), "{checks} checks for {keys} keys");
    }
}

#[tokio::test]
async fn a_true_grant_is_not_checked_again_and_again() {
    assert_eq!(checks_to_refuse(|genuine, _| genuine[0].clone()).await, 1);
}

#[tokio::test]
async fn grants_cannot_be_spread_over_any_number_of_records() {
    let fixture = Fixture::new();
    let (_replica, session) = (fixture.replica(A).await, SecretKey::generate(&mut rand::rng()));
    let mut dialler = Impostor::dial(&fixture, A, Pose::honest(session.clone())).await.unwrap();
    let first = as_first(&grant(&fixture, 0, fixture.network.id(), &session));
    let records = [&first[..], &[], &frame(&encode(&0u32))].map(|record| dialler.seal(record));
    dialler.stream.write_all(&records.concat()).await.unwrap();
    assert!(!dialler.is_welcomed().await);
}

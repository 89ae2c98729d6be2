//! Bad input gets a clear error, and nothing is sent.

use tallyport_client::{Client, Config, Credentials, Error};
use tallyport_protocol::{AccountId, Action, Amount, CooperativeId, Leg, Malformed, Transfer};

use crate::{
    shards::Shards,
    stage::{HOME, Stage},
};

fn transfer(payers: &[u32], credited: u64) -> Action {
    let leg =
        |cooperative, units| Leg { account: AccountId::new(cooperative, 0), amount: Amount(units) };
    Action::Transfer(Transfer {
        debits: payers.iter().map(|&payer| leg(payer, 1)).collect(),
        credits: vec![leg(5, credited)].into(),
        ..Default::default()
    })
}

#[tokio::test(start_paused = true)]
async fn a_request_is_signed_by_every_co_payer_under_a_fresh_id() {
    let stage = Stage::new();
    let [first, second] = [(); 2].map(|()| stage.client.sign(transfer(&[2, 0], 2)).unwrap());
    assert_ne!(first.request.key, second.request.key);
    let (network, [signature]) = (&stage.shards.network, &first.signatures[..]) else {
        panic!("it has one co-payer")
    };
    assert!(
        network
            .cooperative(CooperativeId(0))
            .unwrap()
            .key
            .signed(&first.request.digest(network), signature)
    );
}

#[tokio::test(start_paused = true)]
async fn a_malformed_request_or_a_missing_key_is_named() {
    let Stage { client, .. } = Stage::new();
    let error = |payers, credited| client.sign(transfer(payers, credited)).unwrap_err();
    assert!(matches!(error(&[], 1), Error::Malformed(Malformed::OneSided)));
    assert!(matches!(error(&[0], 2), Error::Malformed(Malformed::Unbalanced { .. })));
    assert!(matches!(error(&[0, 4], 2), Error::NoKey(CooperativeId(4))));
}

#[tokio::test(start_paused = true)]
async fn a_handle_for_one_cooperative_has_no_use_of_the_clients_other_keys() {
    let stage = Stage::new();
    let (own, others) = (stage.client.only_for(CooperativeId(2)), stage.transfer(&[1]));
    let refusals = [
        own.sign(transfer(&[2, 0], 2)).unwrap_err(),
        own.submit(others.clone()).await.unwrap_err(),
        own.lookup(others.request.key).await.unwrap_err(),
        own.balance(AccountId::new(0, 0)).await.unwrap_err(),
        own.statement(CooperativeId(0), 0).await.unwrap_err(),
    ];
    assert!(refusals.iter().all(|it| matches!(it, Error::NoKey(CooperativeId(0)))), "{refusals:?}");
    assert_eq!(stage.heard_after(100).await.0, []);
    own.sign(transfer(&[2], 1)).unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_could_never_be_answered_is_not_sent() {
    let (shards, others) = (Shards::new(16), Stage::new().transfer(&[1]));
    let cooperatives = [(CooperativeId(1), shards.keyring.cooperatives[1].clone())].into();
    let credentials = Credentials { cooperatives, auditor: None };
    let stage = Stage::acting_for(credentials, shards, Config::default(), 0);
    let client = &stage.client;
    let mut unsigned = client.sign(transfer(&[1], 1)).unwrap();
    unsigned.request.action = transfer(&[1, 2], 2);

    assert!(matches!(client.submit(unsigned).await, Err(Error::Malformed(Malformed::Signatures))));
    assert!(matches!(client.lookup(others.request.key).await, Err(Error::NoKey(_))));
    assert!(matches!(client.submit(others).await, Err(Error::NoKey(CooperativeId(0)))));
    let read = |cooperative, member| client.balance(AccountId::new(cooperative, member));
    assert!(matches!(read(0, 0).await, Err(Error::NoKey(CooperativeId(0)))));
    assert!(matches!(read(6, 0).await, Err(Error::NoSuchCooperative(CooperativeId(6)))));
    assert!(matches!(client.status(HOME.replica(7)).await, Err(Error::NoSuchReplica)));
    assert!(matches!(tallyport_audit::state(client, HOME).await, Err(Error::NotAuditor)));
    assert_eq!(stage.heard_after(1_000).await.0, []);
}

#[tokio::test]
async fn a_wrong_key_is_reported_before_any_replica_is_dialled() {
    let Shards { network, keyring } = Shards::new(16);
    let cooperatives = [(CooperativeId(1), keyring.cooperatives[2].clone())].into();
    let client =
        Client::connect(network, Credentials { cooperatives, auditor: None }, Config::default());
    assert!(matches!(client, Err(Error::Credentials(_))));
}

//! What a correct replica does with a read. A client would hide a stale answer by asking another.

use tallyport_net::{Event, Links, Peer, tcp};
use tallyport_protocol::{
    AccountId, CooperativeId, OnceName, OnceRange, OnceTable, Series, decode, encode,
    wire::{EntriesRequest, ToClient, ToReplica},
};
use tokio::time::timeout;

use crate::arena::{Arena, HOME, PATIENCE, Setup, until};

#[tokio::test]
async fn a_replica_serves_no_balance_older_than_was_asked_for() {
    let arena = Arena::new(Setup::default()).await;
    let (network, credentials) = (arena.folder().network(), arena.folder().credentials());
    let (links, mut events) = tcp::client(network.clone(), &credentials.unwrap());
    let mut read = async |min_height| {
        let read = ToReplica::Read { serial: 0, account: AccountId::new(0, 7), min_height };
        links.send(Peer::Replica(HOME.replica(0)), encode(&read).into());
        let event = timeout(PATIENCE, events.recv()).await.unwrap();
        let Some(Event::Frame(_, frame)) = event else { panic!("{event:?}") };
        match decode(&frame).unwrap() {
            ToClient::Balance(_, proof) => Some(proof.certified.header.height),
            ToClient::Unavailable(_) => None,
            other => panic!("{other:?}"),
        }
    };
    until("a read waited for the next block", async || {
        let Some(height) = read(0).await else { return false };
        read(height + 1).await.inspect(|&next| assert!(next > height)).is_some()
    })
    .await;
    assert_eq!(read(u64::MAX).await, None);
}

#[tokio::test]
async fn a_replica_shows_a_cooperative_no_entries_but_its_own() {
    let arena = Arena::new(Setup::default()).await;
    let [own, neighbour] = [0, 2].map(CooperativeId);
    let credentials = arena.folder().credentials_of([own]).unwrap();
    let (links, mut events) = tcp::client(arena.folder().network().clone(), &credentials);
    let mut is_shown = async |cooperative| {
        let question = ToReplica::Entries(
            0,
            EntriesRequest {
                series: Series::from(cooperative),
                after: 0,
                until: u64::MAX,
                wait: false,
                sequels: 0,
            },
        );
        links.send(Peer::Replica(HOME.replica(0)), encode(&question).into());
        let event = timeout(PATIENCE, events.recv()).await.unwrap();
        let Some(Event::Frame(_, frame)) = event else { panic!("{event:?}") };
        decode::<ToClient>(&frame).unwrap() != ToClient::Unavailable(0)
    };
    until("it was shown its own", async || is_shown(own).await).await;
    assert!(!is_shown(neighbour).await);
}

#[tokio::test]
async fn a_replica_shows_a_cooperative_no_balances_but_its_own() {
    let arena = Arena::new(Setup::default()).await;
    let [own, neighbour] = [0, 2].map(|cooperative| AccountId::new(cooperative, 7));
    let credentials = arena.folder().credentials_of([own.cooperative]).unwrap();
    let (links, mut events) = tcp::client(arena.folder().network().clone(), &credentials);
    let mut is_shown = async |account| {
        let question = ToReplica::Read { serial: 0, account, min_height: 0 };
        links.send(Peer::Replica(HOME.replica(0)), encode(&question).into());
        let event = timeout(PATIENCE, events.recv()).await.unwrap();
        let Some(Event::Frame(_, frame)) = event else { panic!("{event:?}") };
        decode::<ToClient>(&frame).unwrap() != ToClient::Unavailable(0)
    };
    until("it was shown its own", async || is_shown(own).await).await;
    assert!(!is_shown(neighbour).await);
}

#[tokio::test]
async fn a_replica_shows_a_cooperative_no_once_keys_but_its_own_and_none_that_are_stale() {
    let arena = Arena::new(Setup::default()).await;
    let [own, neighbour] = [0, 2].map(CooperativeId);
    let credentials = arena.folder().credentials_of([own]).unwrap();
    let (links, mut events) = tcp::client(arena.folder().network().clone(), &credentials);
    let mut is_shown = async |cooperative, min_height| {
        let key = OnceName([0; 16]).line(0);
        let range = OnceRange { cooperative, table: OnceTable::Payments, first: key, last: key };
        let question = ToReplica::OnceKeys { serial: 0, range, min_height };
        links.send(Peer::Replica(HOME.replica(0)), encode(&question).into());
        let event = timeout(PATIENCE, events.recv()).await.unwrap();
        let Some(Event::Frame(_, frame)) = event else { panic!("{event:?}") };
        decode::<ToClient>(&frame).unwrap() != ToClient::Unavailable(0)
    };
    until("it was shown its own", async || is_shown(own, 0).await).await;
    assert!(!is_shown(neighbour, 0).await);
    assert!(!is_shown(own, u64::MAX).await);
}

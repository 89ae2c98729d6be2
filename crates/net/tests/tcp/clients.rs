//! Links between clients and replicas.

use std::{collections::BTreeSet, iter};

use bytes::Bytes;
use tallyport_net::{
    Credentials, CredentialsError, Event, Links, MAX_CLIENT_FRAME_BYTES, MAX_FRAME_BYTES, Peer,
    Rights, tcp,
};
use tallyport_protocol::{CooperativeId, SecretKey};
use tokio::time::{Duration, sleep};

use crate::{
    fixture::{A, B, End, FAR, Fixture, eventually, numbered},
    impostor::Impostor,
};

#[tokio::test]
async fn a_client_proves_400_cooperatives_and_the_auditor_before_its_first_frame() {
    let fixture = Fixture::with_cooperatives(400);
    let auditor = Some(fixture.keys.auditor.clone());
    let credentials = Credentials { auditor, ..fixture.credentials(0..400) };
    assert_eq!(credentials.check(&fixture.network), Ok(()));
    let mut client = fixture.client(&credentials);
    for id in [A, B] {
        let mut replica = fixture.replica(id).await;
        client.send(id, numbered(1, MAX_CLIENT_FRAME_BYTES));
        let (client_id, rights) = replica.joined().await;
        assert!(rights.auditor && rights.cooperatives.len() == 400);
        let peer = Peer::Client(client_id);
        assert!(replica.frame().await == (peer, numbered(1, MAX_CLIENT_FRAME_BYTES)));

        replica.links.send(peer, numbered(2, MAX_FRAME_BYTES));
        assert!(client.frame_from(id).await == numbered(2, MAX_FRAME_BYTES));
        drop(replica);
        assert_eq!(client.left().await, Peer::Replica(id));
    }
}

#[tokio::test]
async fn a_wrong_key_is_named_up_front_and_refused_by_replicas() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let with_foreign_key = |id| {
        let mut credentials = fixture.credentials([0, 1, 2]);
        credentials.cooperatives.insert(CooperativeId(id), fixture.key(B));
        credentials
    };
    let false_auditor = Credentials { auditor: Some(fixture.key(B)), ..fixture.credentials([0]) };
    for (credentials, error) in [
        (with_foreign_key(0), CredentialsError::WrongCooperativeKey(CooperativeId(0))),
        (with_foreign_key(2), CredentialsError::WrongCooperativeKey(CooperativeId(2))),
        (with_foreign_key(9), CredentialsError::UnknownCooperative(CooperativeId(9))),
        (false_auditor, CredentialsError::WrongAuditorKey),
        (Credentials::default(), CredentialsError::Empty),
    ] {
        assert_eq!(credentials.check(&fixture.network), Err(error));
        let mut client = fixture.client(&credentials);
        client.send(A, "let me in");
        assert_eq!(client.left().await, Peer::Replica(A));
    }
    replica.has_heard_nothing(&fixture, A).await;
}

#[tokio::test]
async fn a_replaced_keys_links_close_and_only_the_new_key_opens_more() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let [mut owner, bystander] = [1, 2].map(|it| fixture.client(&fixture.credentials([0, it])));
    for client in [&owner, &bystander] {
        client.links.connect(A);
        replica.joined().await;
    }
    let key = SecretKey::generate(&mut rand::rng());
    let next = fixture.network.followed_by(|manifest, _| {
        manifest.cooperatives[1].key = key.public();
        Ok(())
    });
    replica.links.follow(&tallyport_protocol::Contacts::of_client(next.unwrap().into()));
    replica.left().await;
    owner.left().await;
    owner.send(A, "let me in");
    owner.left().await;
    bystander.send(A, "still here");
    assert_eq!(replica.frame().await.1, "still here");

    let mut credentials = fixture.credentials([0]);
    credentials.cooperatives.insert(CooperativeId(1), key);
    owner.links.pass().renew(&credentials);
    eventually(async || {
        owner.links.connect(A);
        !replica.events.is_empty()
    })
    .await;
    assert_eq!(replica.joined().await.1, credentials.rights());
}

#[tokio::test]
async fn every_send_to_a_dead_replica_is_answered_with_left() {
    let fixture = Fixture::new();
    let mut client = fixture.client(&fixture.credentials([0]));
    for _ in 0..100 {
        client.send(A, "anyone?");
        assert_eq!(client.left().await, Peer::Replica(A));
    }
}

#[tokio::test]
async fn a_disconnected_client_comes_back_under_a_new_id() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let mut client = fixture.client(&fixture.credentials([0]));
    client.links.connect(A);
    let (first, _) = replica.joined().await;
    replica.links.disconnect(Peer::Client(first));
    assert_eq!(replica.left().await, Peer::Client(first));
    assert_eq!(client.left().await, Peer::Replica(A));

    client.links.connect(A);
    assert_ne!(replica.joined().await.0, first);
}

#[tokio::test]
async fn a_cooperative_with_too_many_connections_shuts_out_only_itself() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let mut seated = Vec::new();
    for _ in 0..64 {
        let client = fixture.client(&fixture.credentials([0]));
        client.links.connect(A);
        replica.joined().await;
        seated.push(client);
    }
    let mut extra = fixture.client(&fixture.credentials([0, 1]));
    extra.links.connect(A);
    assert_eq!(extra.left().await, Peer::Replica(A));
    replica.has_heard_nothing(&fixture, A).await;

    seated.pop();
    replica.left().await;
    eventually(async || {
        extra.links.connect(A);
        !replica.events.is_empty()
    })
    .await;
    assert_eq!(replica.joined().await.1, fixture.credentials([0, 1]).rights());
}

#[tokio::test]
async fn client_connections_are_bounded_in_all() {
    let fixture = Fixture::with_cooperatives(40);
    let mut replica = fixture.replica(A).await;
    let mut seated = Vec::new();
    for number in 0..2048 {
        let client = fixture.client(&fixture.credentials([number % 39]));
        client.links.connect(A);
        replica.joined().await;
        seated.push(client);
    }
    // The first twenty cooperatives have 53 seats each, and the others 52.
    for cooperative in [0, 38] {
        let mut extra = fixture.client(&fixture.credentials([cooperative]));
        extra.links.connect(A);
        assert_eq!(extra.left().await, Peer::Replica(A));
    }
    assert!(replica.events.is_empty(), "nobody joined or left");

    // One with none is seated, but only in place of the newest of those that have the most.
    let newcomer = fixture.client(&fixture.credentials([39]));
    newcomer.links.connect(A);
    assert_eq!(seated[2047].left().await, Peer::Replica(A));
    let events = [replica.next().await, replica.next().await];
    assert!(events.iter().any(|event| matches!(event, Event::Joined(..))));
    assert!(events.iter().any(|event| matches!(event, Event::Left(_))));

    let b = fixture.replica(B).await;
    b.send(A, "replicas need no seat");
    replica.frame_from(B).await;
}

#[tokio::test]
async fn idle_connections_of_other_cooperatives_cannot_shut_one_out() {
    let fixture = Fixture::with_cooperatives(40);
    let mut replica = fixture.replica(A).await;
    let mut seated = Vec::new();
    for number in 0..2048 {
        let client = fixture.client(&fixture.credentials([1 + number % 32]));
        client.links.connect(A);
        seated.push(client);
        tokio::select! {
            _ = replica.next() => {}
            _ = seated.last_mut().unwrap().next() => {}
        }
    }
    let mut victim = fixture.client(&fixture.credentials([0]));
    victim.send(A, "a payment");
    let is_heard = async { while !matches!(replica.next().await, Event::Frame(..)) {} };
    tokio::select! {
        () = is_heard => {}
        _ = victim.left() => panic!("a cooperative with no connection at all was turned away"),
    }
}

#[tokio::test]
async fn a_flooding_client_keeps_only_a_bounded_number_of_bytes_ahead_of_others() {
    for frame_bytes in [0, 1_000, 100_000] {
        let fixture = Fixture::new();
        let (mut replica, b) = (fixture.replica(A).await, fixture.replica(B).await);
        let flooder = fixture.client(&fixture.credentials([0]));
        flooder.links.connect(A);
        replica.joined().await;
        b.send(A, "connected");
        replica.frame_from(B).await;

        let frame = Bytes::from(vec![0; frame_bytes]);
        for _ in 0..20 {
            (0..(1 << 20) / (frame_bytes + 64)).for_each(|_| flooder.send(A, frame.clone()));
            sleep(Duration::from_millis(5)).await;
        }
        b.send(A, "my turn");
        sleep(Duration::from_millis(20)).await;

        let mut bytes_ahead = 0;
        while !matches!(replica.next().await, Event::Frame(Peer::Replica(B), _)) {
            bytes_ahead += frame_bytes + 64;
        }
        assert!((1..2 << 20).contains(&bytes_ahead), "{bytes_ahead} in frames of {frame_bytes}");
    }
}

#[tokio::test]
async fn a_cooperative_gets_no_further_ahead_of_others_by_flooding_on_many_connections() {
    let fixture = Fixture::new();
    let (mut replica, b) = (fixture.replica(A).await, fixture.replica(B).await);
    let flooders = Vec::from_iter((0..64).map(|_| fixture.client(&fixture.credentials([0]))));
    for flooder in &flooders {
        flooder.links.connect(A);
        replica.joined().await;
    }
    b.send(A, "connected");
    replica.frame_from(B).await;

    let frame = Bytes::from(vec![0; 1_000]);
    for flooder in &flooders {
        (0..256).for_each(|_| flooder.send(A, frame.clone()));
        sleep(Duration::from_millis(2)).await;
    }
    b.send(A, "my turn");
    sleep(Duration::from_millis(20)).await;

    let mut bytes_ahead = 0;
    while !matches!(replica.next().await, Event::Frame(Peer::Replica(B), _)) {
        bytes_ahead += frame.len();
    }
    assert!((1..2 << 20).contains(&bytes_ahead), "{bytes_ahead}");
}

#[tokio::test]
async fn a_cooperative_that_is_sent_too_much_at_once_loses_its_own_connections_and_no_others() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let mut bystander = fixture.client(&fixture.credentials([1]));
    bystander.links.connect(A);
    let to_bystander = Peer::Client(replica.joined().await.0);
    let (mut greedy, mut sockets) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        sockets.push(Impostor::join(&fixture, A, 0).await);
        greedy.push(Peer::Client(replica.joined().await.0));
    }

    // No link has a turn in between, so the bystander's frame is the one that has waited longest.
    let frame = numbered(1, 1 << 20);
    replica.links.send(to_bystander, "first".into());
    greedy.iter().for_each(|&peer| replica.links.send(peer, frame.clone()));
    assert_eq!(bystander.frame_from(A).await, "first");
    assert!(greedy.contains(&replica.left().await));
}

#[tokio::test]
async fn clients_that_do_not_read_are_dropped_beyond_32_mebibytes_and_one_that_reads_is_not() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let mut reader = fixture.client(&fixture.credentials([1]));
    reader.links.connect(A);
    let to_reader = Peer::Client(replica.joined().await.0);
    // Far more than the kernel takes, so it stays in the replica's memory until it is read.
    let frame = numbered(1, 10 << 20);
    let (mut deaf, mut sockets) = (Vec::new(), Vec::new());
    for _ in 0..8 {
        sockets.push(Impostor::join(&fixture, A, 0).await);
        deaf.push(Peer::Client(replica.joined().await.0));
    }
    for &peer in &deaf {
        replica.links.send(peer, frame.clone());
        replica.links.send(to_reader, frame.clone());
        assert!(reader.frame_from(A).await == frame);
    }

    // Without a pause, for the kernel would in the end give up on them all by itself.
    let left = iter::from_fn(|| match replica.events.try_recv().ok()? {
        Event::Left(peer) => Some(peer),
        other => panic!("{other:?}"),
    });
    let left = BTreeSet::from_iter(left);
    assert!(deaf[..6].iter().all(|peer| left.contains(peer)), "{left:?}");
    assert!(!left.contains(&to_reader) && !left.contains(&deaf[7]), "{left:?}");
}

#[tokio::test]
async fn an_operator_has_no_rights_and_is_heard_only_by_its_own_shard() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    let operator = |id, key| {
        let (links, events) = tcp::operator(fixture.network.clone(), id, &fixture.key(key));
        End { links, events }
    };
    for mut refused in [operator(FAR, FAR), operator(B, FAR)] {
        refused.send(A, "hello");
        assert_eq!(refused.left().await, Peer::Replica(A));
    }
    let neighbour = operator(B, B);
    neighbour.send(A, "hello");
    assert_eq!(a.joined().await.1, Rights::default());
}

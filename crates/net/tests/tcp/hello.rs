//! Ends that cannot talk to each other, and say why.

use tallyport_net::{
    Links, Peer, Rights,
    tcp::{Incompatible, probe},
};
use tallyport_protocol::{Contacts, OLDEST_WIRE_VERSION, SecretKey, WIRE_VERSION, encode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::{
    fixture::{A, B, Fixture},
    impostor::{Impostor, Pose, frame, grant, hello},
};

#[tokio::test]
async fn a_dialler_of_another_version_is_told_ours_and_nothing_more() {
    let fixture = Fixture::new();
    let _a = fixture.replica(A).await;
    let mut stream = TcpStream::connect(fixture.address(A)).await.unwrap();
    let opening = [hello(WIRE_VERSION + 1, fixture.network.id()), vec![7; 500]].concat();
    stream.write_all(&opening).await.unwrap();
    let mut answer = Vec::new();
    stream.read_to_end(&mut answer).await.unwrap();
    let mut ours = hello(OLDEST_WIRE_VERSION, fixture.network.id());
    *ours.last_mut().unwrap() = WIRE_VERSION;
    assert_eq!(answer, ours);
}

#[tokio::test]
async fn a_probe_names_the_version_or_the_network_that_it_finds() {
    let fixture = Fixture::new();
    let other = fixture.edited(|manifest| manifest.rules.id_lead_ms += 1);
    let newer = TcpListener::bind(fixture.address(A)).await.unwrap();
    let answer = async {
        let (mut stream, _) = newer.accept().await.unwrap();
        stream.write_all(&hello(WIRE_VERSION + 1, fixture.network.id())).await.unwrap();
        stream
    };
    let (probed, _stream) = tokio::join!(probe(&fixture.network, A), answer);
    let found = Incompatible::behind(&probed.unwrap_err());
    assert_eq!(found, Some(Incompatible::Version(WIRE_VERSION + 1)));
    drop(newer);

    let _a = fixture.replica(A).await;
    probe(&fixture.network, A).await.unwrap();
    let found = Incompatible::behind(&probe(&other.network, A).await.unwrap_err());
    assert_eq!(found, Some(Incompatible::Network(fixture.network.id())));
}

#[tokio::test]
async fn two_ends_talk_if_they_have_a_wire_in_common() {
    let fixture = Fixture::new();
    let other = TcpListener::bind(fixture.address(A)).await.unwrap();
    let ours = WIRE_VERSION;
    for (oldest, newest, refused) in
        [(ours, ours + 2, None), (ours + 1, ours + 2, Some(ours + 1)), (6, 6, Some(6))]
    {
        let answer = async {
            let (mut stream, _) = other.accept().await.unwrap();
            let mut hello = hello(oldest, fixture.network.id());
            *hello.last_mut().unwrap() = newest;
            stream.write_all(&hello).await.unwrap();
            stream
        };
        let (probed, _stream) = tokio::join!(probe(&fixture.network, A), answer);
        let found = probed.err().map(|it| Incompatible::behind(&it).unwrap());
        assert_eq!(found, refused.map(Incompatible::Version));
    }
}

#[tokio::test]
async fn format_3_ends_the_links_of_old_clients_and_tells_them_why() {
    let fixture = Fixture::new().edited(|it| *it = it.clone().in_format(2));
    let mut replica = fixture.replica(A).await;
    let session = SecretKey::generate(&mut rand::rng());
    let of_wire_8 = |key| Pose { newest: 8, ..Pose::honest(key) };
    let mut old = Impostor::dial(&fixture, A, of_wire_8(session.clone())).await.unwrap();
    old.first_grant(&grant(&fixture, 1, fixture.network.id(), &session)).await;
    old.record(&frame(&encode(&0_u32))).await;
    assert!(old.is_welcomed().await);
    let (old_id, rights) = replica.joined().await;
    let new = fixture.client(&fixture.credentials([2]));
    new.links.connect(A);
    replica.joined().await;
    assert_eq!([9, 8].map(|it| replica.links.older_clients(it)), [rights, Rights::default()]);

    let switched = fixture.network.followed_by(|_, bylaws| {
        bylaws.format = 3;
        Ok(())
    });
    let (switched, key) = (switched.unwrap().into(), fixture.key(A).public());
    replica.links.follow(&Contacts::of_replica(switched, A, &key, 0));
    assert_eq!(replica.left().await, Peer::Client(old_id));
    new.send(A, "still here");
    assert_eq!(replica.frame().await.1, "still here");

    // These are the hellos of a client of 0.2.0 and of one of wire 8, and then that of a probe.
    let key = &session.public().0[..];
    for (newest, key) in [(7, key), (8, key), (8, &[])] {
        let mut stream = TcpStream::connect(fixture.address(A)).await.unwrap();
        let opening = [&b"TLYP\x07"[..], &fixture.network.id().0, &[newest], key].concat();
        stream.write_all(&opening).await.unwrap();
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).await.unwrap();
        assert_eq!(answer, [&b"TLYP\x09"[..], &fixture.network.id().0, &[WIRE_VERSION]].concat());
    }
    // An old replica is still heard, so that it learns of the format and stops.
    let mut peer = Impostor::dial(&fixture, A, of_wire_8(fixture.key(B))).await.unwrap();
    assert!(peer.is_welcomed().await);
}

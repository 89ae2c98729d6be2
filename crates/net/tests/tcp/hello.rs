//! Ends that cannot talk to each other, and say why.

use tallyport_net::tcp::{Incompatible, probe};
use tallyport_protocol::{OLDEST_WIRE_VERSION, WIRE_VERSION};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::{
    fixture::{A, Fixture},
    impostor::hello,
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

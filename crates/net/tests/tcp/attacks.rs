//! Strangers, forgers and wiretaps. The attacks that a deadline would end anyway run with the clock
//! stopped, so that only the defence under test can end them.

use std::{sync::mpsc, time::Duration};

use rand::Rng;
use tallyport_net::{Links, MAX_CLIENT_FRAME_BYTES, MAX_CROSS_SHARD_FRAME_BYTES, Peer};
use tallyport_protocol::{Digest, SecretKey, WIRE_VERSION};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::{spawn_blocking, yield_now},
    time::sleep,
};

use crate::{
    fixture::{A, B, FAR, Fixture, PATIENCE, free_address},
    impostor::{Impostor, Pose, closed, frame, grant, hello},
};

fn new_key() -> SecretKey {
    SecretKey::generate(&mut rand::rng())
}

/// Holds tokio's clock still until the result is dropped, and fails the test if that takes too long.
fn stop_the_clock() -> impl Sized {
    let (guard, dropped) = mpsc::channel::<()>();
    tokio::time::pause();
    // A paused clock jumps ahead whenever the runtime is idle, unless a blocking task is running.
    spawn_blocking(move || {
        if dropped.recv_timeout(PATIENCE) == Err(mpsc::RecvTimeoutError::Timeout) {
            eprintln!("{:?} waited for something that never happened", std::thread::current());
            std::process::abort();
        }
    });
    guard
}

#[tokio::test]
async fn claiming_a_replicas_key_or_another_version_fails_the_handshake() {
    let fixture = Fixture::new();
    let _a = fixture.replica(A).await;
    let honest = || Pose::honest(fixture.key(B));
    assert!(Impostor::dial(&fixture, A, honest()).await.is_some());
    assert!(Impostor::dial(&fixture, A, Pose { key: new_key(), ..honest() }).await.is_none());
    assert!(
        Impostor::dial(&fixture, A, Pose { version: WIRE_VERSION + 1, ..honest() }).await.is_none()
    );
}

#[tokio::test]
async fn a_listener_with_another_key_hears_no_frame() {
    let fixture = Fixture::new();
    let squatters = fixture.moved(FAR, fixture.address(B).to_owned());
    let (mut a, mut squatter) = (fixture.replica(A).await, squatters.replica(FAR).await);
    a.send(B, "secret");
    assert_eq!(a.left().await, Peer::Replica(B));
    squatter.has_heard_nothing(&squatters, FAR).await;
}

#[tokio::test]
async fn the_same_keys_on_another_network_are_refused() {
    let fixture = Fixture::new();
    let other = fixture.edited(|manifest| manifest.rules.id_lead_ms += 1);
    let mut a = fixture.replica(A).await;
    for mut foreigner in [other.replica(B).await, other.client(&other.credentials([0]))] {
        foreigner.send(A, "hello");
        assert_eq!(foreigner.left().await, Peer::Replica(A));
    }
    a.has_heard_nothing(&fixture, A).await;
}

#[tokio::test]
async fn a_grant_works_only_for_its_own_session_network_and_cooperative() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    let (network, session) = (fixture.network.id(), new_key());
    let genuine = |cooperative| grant(&fixture, cooperative, network, &session);
    let replayed = grant(&fixture, 1, network, &new_key());
    let foreign = grant(&fixture, 1, Digest::ZERO, &session);
    let relabelled = [&genuine(1)[..5], &genuine(2)[5..]].concat();
    let promoted = [&[0], &genuine(2)[5..]].concat();

    for bad in [replayed, foreign, relabelled, promoted] {
        for grants in [[bad.clone(), genuine(0), genuine(2)], [genuine(0), genuine(2), bad]] {
            assert!(!Impostor::present(&fixture, A, &session, &grants).await.is_welcomed().await);
        }
    }
    let mut honest = Impostor::present(&fixture, A, &session, &[genuine(0), genuine(2)]).await;
    assert!(honest.is_welcomed().await);
    assert_eq!(a.joined().await.1, fixture.credentials([0, 2]).rights());
}

#[tokio::test]
async fn a_stranger_is_cut_off_at_its_first_grant() {
    let _clock = stop_the_clock();
    let fixture = Fixture::new();
    let _a = fixture.replica(A).await;
    let dial = async || Impostor::dial(&fixture, A, Pose::honest(new_key())).await.unwrap();

    let mut forger = dial().await;
    forger.first_grant(&grant(&fixture, 0, fixture.network.id(), &new_key())).await;
    closed(&mut forger.stream).await;

    let mut boaster = dial().await;
    boaster.stream.write_all(&255u16.to_le_bytes()).await.unwrap();
    closed(&mut boaster.stream).await;
}

#[tokio::test]
async fn a_length_over_the_senders_limit_ends_the_connection() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    for length in [MAX_CLIENT_FRAME_BYTES as u32 + 1, 1 << 30, u32::MAX] {
        let mut client = Impostor::join(&fixture, A, 0).await;
        client.record(&length.to_le_bytes()).await;
        let (id, _) = a.joined().await;
        assert_eq!(a.left().await, Peer::Client(id));
    }
    for (id, length) in [(FAR, MAX_CROSS_SHARD_FRAME_BYTES as u32 + 1), (B, 1 << 30)] {
        let mut liar = Impostor::dial(&fixture, A, Pose::honest(fixture.key(id))).await.unwrap();
        assert!(liar.is_welcomed().await);
        liar.record(&length.to_le_bytes()).await;
        assert_eq!(a.left().await, Peer::Replica(id));
    }
}

#[tokio::test]
async fn a_record_may_arrive_a_byte_at_a_time_but_not_twice_or_altered() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    for replay in [true, false] {
        let mut client = Impostor::join(&fixture, A, 0).await;
        let (id, _) = a.joined().await;
        let record = client.seal(&frame(b"pay"));
        for &byte in &record {
            client.stream.write_u8(byte).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(a.frame().await.1, "pay");

        let mut altered = client.seal(&frame(b"pay"));
        altered[7] ^= 1;
        client.stream.write_all(if replay { &record } else { &altered }).await.unwrap();
        assert_eq!(a.left().await, Peer::Client(id));
    }
}

#[tokio::test]
async fn a_wiretap_can_neither_read_a_connection_nor_replay_it() {
    let fixture = Fixture::new();
    let tapped = fixture.moved(A, free_address());
    let tap = TcpListener::bind(tapped.address(A)).await.unwrap();
    let (mut a, b) = (fixture.replica(A).await, tapped.replica(B).await);
    b.send(A, "the payroll");

    let mut dialler = tap.accept().await.unwrap().0;
    let mut listener = TcpStream::connect(fixture.address(A)).await.unwrap();
    let (mut recording, mut up, mut down) = (Vec::new(), [0; 512], [0; 512]);
    loop {
        tokio::select! {
            Ok(count) = dialler.read(&mut up) => {
                recording.extend(&up[..count]);
                listener.write_all(&up[..count]).await.unwrap();
            }
            Ok(count) = listener.read(&mut down) => dialler.write_all(&down[..count]).await.unwrap(),
            frame = a.frame_from(B) => break assert_eq!(frame, "the payroll"),
        }
    }
    assert!(!recording.windows(7).any(|window| window == b"payroll"));

    let mut replay = TcpStream::connect(fixture.address(A)).await.unwrap();
    replay.write_all(&recording).await.unwrap();
    closed(&mut replay).await;
    a.has_heard_nothing(&fixture, A).await;
}

#[tokio::test]
async fn garbage_ends_the_connection() {
    let _clock = stop_the_clock();
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    let mut garbage = vec![[0; 500]; 100];
    garbage[1] = [0xff; 500];
    garbage[2..].iter_mut().for_each(|bytes| rand::rng().fill_bytes(bytes));
    let greeted =
        |bytes: &[u8; 500]| [&hello(WIRE_VERSION, fixture.network.id()), &bytes[..]].concat();
    for bytes in garbage.iter().flat_map(|bytes| [bytes.to_vec(), greeted(bytes)]) {
        let mut stranger = TcpStream::connect(fixture.address(A)).await.unwrap();
        stranger.write_all(&bytes).await.unwrap();
        closed(&mut stranger).await;
    }
    a.has_heard_nothing(&fixture, A).await;
}

#[tokio::test]
async fn silence_at_any_step_of_opening_ends_the_connection() {
    let fixture = Fixture::new();
    let mut a = fixture.replica(A).await;
    let session = new_key();
    let grants = [grant(&fixture, 0, fixture.network.id(), &session)];
    let silent = [
        TcpStream::connect(fixture.address(A)).await.unwrap(),
        Impostor::dial(&fixture, A, Pose::honest(new_key())).await.unwrap().stream,
        Impostor::dial(&fixture, A, Pose::honest(fixture.key(B))).await.unwrap().stream,
        Impostor::present(&fixture, A, &session, &grants).await.stream,
    ];
    for mut stream in silent {
        closed(&mut stream).await;
    }
    a.has_heard_nothing(&fixture, A).await;
}

#[tokio::test]
async fn thousands_of_idle_strangers_are_evicted_oldest_first_and_keep_nobody_out() {
    let _clock = stop_the_clock();
    let fixture = Fixture::new();
    let (mut a, b) = (fixture.replica(A).await, fixture.replica(B).await);
    b.send(A, "before");
    a.frame_from(B).await;

    let mut strangers = Vec::new();
    for _ in 0..3_000 {
        strangers.push(TcpStream::connect(fixture.address(A)).await.unwrap());
        yield_now().await;
    }
    for evicted in &mut strangers[..3_000 - 1_024] {
        closed(evicted).await;
    }

    b.send(A, "after");
    assert_eq!(a.frame_from(B).await, "after");
    let client = fixture.client(&fixture.credentials([0]));
    client.links.connect(A);
    a.joined().await;
}

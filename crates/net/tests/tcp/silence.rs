//! A partition that nothing announces: packets vanish, and no reset comes.
#![cfg(target_os = "linux")]

use std::time::Duration;

use socket2::{SockFilter, SockRef};
use tallyport_net::{Links, Peer};

use crate::{
    fixture::{A, B, End, FAR, Fixture},
    impostor::{Impostor, Pose, frame},
};

/// A socket filter of one instruction, `ret 0`. The kernel then drops all that comes for the socket
/// before TCP sees it.
const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];

fn cut_off(peer: &Impostor) {
    let filtered = SockRef::from(&peer.stream).attach_filter(&DROP_ALL);
    filtered.expect("some kernels let only root filter a TCP socket");
}

async fn join(fixture: &Fixture, replica: &mut End) -> (Impostor, Peer) {
    (Impostor::join(fixture, A, 0).await, Peer::Client(replica.joined().await.0))
}

/// Cuts one of two links and does `meanwhile` to it. That one must close, and the other must not,
/// though it has been idle for longer.
async fn only_the_cut_link_closes(meanwhile: impl FnOnce(&End, Peer)) {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let (mut idle, idle_peer) = join(&fixture, &mut replica).await;
    let (cut, cut_peer) = join(&fixture, &mut replica).await;
    cut_off(&cut);
    meanwhile(&replica, cut_peer);

    assert_eq!(replica.left().await, cut_peer);
    idle.record(&frame(b"still here")).await;
    assert_eq!(replica.frame().await, (idle_peer, "still here".into()));
}

#[tokio::test]
async fn an_idle_link_closes_when_its_probes_vanish() {
    only_the_cut_link_closes(|_, _| {}).await;
}

#[tokio::test]
async fn a_busy_link_closes_when_its_frames_vanish() {
    only_the_cut_link_closes(|replica, peer| replica.links.send(peer, "anyone?".into())).await;
}

#[tokio::test]
async fn a_link_to_another_shard_is_left_unprobed_and_closes_when_its_frames_vanish() {
    let fixture = Fixture::new();
    let mut replica = fixture.replica(A).await;
    let mut cut = Vec::new();
    for id in [FAR, B] {
        let mut peer = Impostor::dial(&fixture, A, Pose::honest(fixture.key(id))).await.unwrap();
        assert!(peer.is_welcomed().await);
        peer.record(&frame(b"here")).await;
        replica.frame_from(id).await;
        cut_off(&peer);
        cut.push(peer);
        // So that the kernel's coarse timers could not put the two in the other order.
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(replica.left().await, Peer::Replica(B));
    replica.send(FAR, "anyone?");
    assert_eq!(replica.left().await, Peer::Replica(FAR));
}

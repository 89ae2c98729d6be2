//! A partition that nothing announces: packets vanish, and no reset comes.
#![cfg(target_os = "linux")]

use socket2::{SockFilter, SockRef};
use tallyport_net::{Links, Peer};

use crate::{
    fixture::{A, End, Fixture},
    impostor::{Impostor, frame},
};

/// A socket filter of one instruction, `ret 0`. The kernel then drops all that comes for the socket
/// before TCP sees it, and needs no privilege to be asked.
const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];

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
    SockRef::from(&cut.stream).attach_filter(&DROP_ALL).unwrap();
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

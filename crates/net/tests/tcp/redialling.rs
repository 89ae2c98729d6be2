//! How soon a client that keeps trying reaches a replica that is back.

use std::time::Duration;

use tallyport_net::{Links, Peer};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::{Instant, sleep, timeout},
};

use crate::fixture::{A, Fixture, numbered};

/// What a gateway does.
const PERIOD: Duration = Duration::from_millis(150);

/// What a replica that has started gives its gateways.
const GATEWAY_TIME: Duration = Duration::from_millis(500);

/// Holds what `occupy` returns at the replica's address for each outage, and then starts the replica.
/// The outages end at different points of the client's pauses. A busy machine may delay one.
async fn assert_heard_in_time<T>(occupy: impl AsyncFn(&str) -> T) {
    let outages = [1_050, 2_150, 3_050, 4_200, 6_400].map(async |outage_ms| {
        let fixture = Fixture::new();
        let occupant = occupy(fixture.address(A)).await;
        let mut client = fixture.client(&fixture.credentials([0]));
        let trying = tokio::spawn(async move {
            loop {
                client.links.send(Peer::Replica(A), numbered(1, 600));
                sleep(PERIOD).await;
                while client.events.try_recv().is_ok() {}
            }
        });
        sleep(Duration::from_millis(outage_ms)).await;
        drop(occupant);
        let mut replica = fixture.replica(A).await;
        let began = Instant::now();
        replica.joined().await;
        trying.abort();
        began.elapsed()
    });
    let times = futures::future::join_all(outages).await;
    println!("{times:?}");
    assert!(times.iter().filter(|&&time| time > GATEWAY_TIME).count() <= 1, "{times:?}");
}

#[tokio::test]
async fn after_its_port_was_closed() {
    assert_heard_in_time(async |_| ()).await;
}

/// A listener whose queue is full drops what comes, as a machine that is off does.
#[tokio::test]
async fn after_its_machine_was_silent() {
    assert_heard_in_time(async |address| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(address.parse().unwrap()).unwrap();
        let (listener, mut queued) = (socket.listen(1).unwrap(), Vec::new());
        while let Ok(stream) = timeout(PERIOD, TcpStream::connect(address)).await {
            queued.push(stream.unwrap());
        }
        (listener, queued)
    })
    .await;
}

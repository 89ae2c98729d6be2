//! Whole connections, in simulated time.

use axum::{
    Router,
    routing::{MethodRouter, get},
};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::TokioExecutor;
use tokio::io::duplex;

use super::*;
use crate::Tokens;

const ANSWER_BYTES: usize = 1 << 20;

/// A connection to a server of one route, and a spender's `Authorization`.
async fn visit_to(route: MethodRouter) -> (Arc<Visit>, String) {
    let folder = tempfile::tempdir().unwrap();
    let tokens = Tokens::open(folder.path()).unwrap();
    let bearer = format!("Bearer {}", tokens.first(Scope::Spend).unwrap());
    let tenant = Tenant::new(Router::new().route("/", route), tokens);
    let places = Places::new(vec![tenant.metrics.connections.clone()]);
    let server = Server::new(None, Tenants::new(vec![tenant]).unwrap(), Handle::current());
    (Visit::new(server, places.take(1, AbortHandle::new_pair().0).await), bearer)
}

/// A write ends its wait only once the caller has read much of what the kernel holds.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_holds_too_little_of_an_answer_to_hide_a_slow_callers_progress() {
    use futures::stream::repeat_with;
    use tokio::{io::AsyncWriteExt, net::TcpSocket};

    static MADE_BYTES: Mutex<usize> = Mutex::new(0);
    fn piece() -> io::Result<Vec<u8>> {
        *MADE_BYTES.lock() += 1 << 14;
        Ok(vec![0; 1 << 14])
    }
    let (visit, bearer) = visit_to(get(async || Body::from_stream(repeat_with(piece)))).await;
    let (listener, near) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpSocket::new_v4().unwrap());
    near.set_recv_buffer_size(1 << 16).unwrap();
    let mut near = near.connect(listener.local_addr().unwrap()).await.unwrap();
    let (far, _) = listener.accept().await.unwrap();
    tokio::spawn(visit.mover.clone().host(visit.attend(far).boxed()));
    let call = format!("GET / HTTP/1.1\r\nHost: gateway\r\nAuthorization: {bearer}\r\n\r\n");
    near.write_all(call.as_bytes()).await.unwrap();
    near.readable().await.unwrap();
    sleep(Duration::from_millis(500)).await;
    let made = *MADE_BYTES.lock();
    assert!((1..ANSWER_BYTES).contains(&made), "{made}");
}

/// How much of a long answer a caller gets who pauses for this long after each 100 KB.
async fn bytes_read(version: Version, pause: Duration) -> usize {
    let (visit, bearer) = visit_to(get(vec![0; ANSWER_BYTES])).await;
    let (near, far) = duplex(1 << 10);
    tokio::spawn(visit.mover.clone().host(async move { _ = visit.converse(far).await }.boxed()));

    let request = Request::get("http://gateway/").header("authorization", bearer);
    let (request, near) = (request.body(String::new()).unwrap(), TokioIo::new(near));
    let answer = if version == Version::HTTP_2 {
        let mut http = http2::Builder::new(TokioExecutor::new());
        let (mut sender, connection) =
            http.initial_stream_window_size(1 << 14).handshake(near).await.unwrap();
        tokio::spawn(connection);
        sender.send_request(request).await
    } else {
        let (mut sender, connection) = http1::handshake(near).await.unwrap();
        tokio::spawn(connection);
        sender.send_request(request).await
    };
    let (mut pieces, mut bytes) = (Body::new(answer.unwrap()).into_data_stream(), 0);
    while let Some(Ok(piece)) = futures::StreamExt::next(&mut pieces).await {
        if bytes / 100_000 < (bytes + piece.len()) / 100_000 {
            sleep(pause).await;
        }
        bytes += piece.len();
    }
    bytes
}

#[tokio::test(start_paused = true)]
async fn a_slow_caller_gets_all_of_an_answer_and_one_that_stops_reading_is_cut_off() {
    for version in [Version::HTTP_11, Version::HTTP_2] {
        assert_eq!(bytes_read(version, Duration::from_secs(40)).await, ANSWER_BYTES, "{version:?}");
        assert!(bytes_read(version, Duration::from_secs(110)).await < 200_000, "{version:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_outlasts_a_load_balancers_minute_and_is_closed_later() {
    let (visit, bearer) = visit_to(get("")).await;
    let (near, far) = duplex(1 << 10);
    tokio::spawn(visit.mover.clone().host(async move { _ = visit.converse(far).await }.boxed()));
    let (mut sender, connection) = http1::handshake(TokioIo::new(near)).await.unwrap();
    tokio::spawn(connection);
    for (idle_s, is_open) in [(0, true), (70, true), (80, false)] {
        sleep(Duration::from_secs(idle_s)).await;
        let request = Request::get("http://gateway/").header("authorization", &bearer);
        let answer = sender.send_request(request.body(String::new()).unwrap()).await;
        assert_eq!(answer.is_ok(), is_open, "after {idle_s} s");
    }
}

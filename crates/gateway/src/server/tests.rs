//! Whole connections, in simulated time.

use axum::{Router, routing::get};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::TokioExecutor;
use tokio::io::duplex;

use super::*;
use crate::Tokens;

const ANSWER_BYTES: usize = 1 << 20;

/// How much of a long answer a caller gets who pauses for this long after each 100 KB.
async fn bytes_read(version: Version, pause: Duration) -> usize {
    let folder = tempfile::tempdir().unwrap();
    let tokens = Tokens::open(folder.path()).unwrap();
    let bearer = format!("Bearer {}", tokens.first(Scope::Spend).unwrap());
    let tenant = Tenant::new(Router::new().route("/", get(vec![0; ANSWER_BYTES])), tokens);
    let places = Places::new(vec![tenant.metrics.connections.clone()]);
    let server = Server::new(None, Tenants::new(vec![tenant]).unwrap(), Handle::current());
    let visit = Visit::new(server, places.take(1, AbortHandle::new_pair().0).await);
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

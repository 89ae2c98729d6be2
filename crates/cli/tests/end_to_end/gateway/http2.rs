//! HTTP/2, whose connections carry many calls, and perhaps of many callers.

use std::{
    convert::Infallible,
    io::Write,
    net,
    process::{Command, Stdio},
    time::Duration,
};

use futures::{channel::mpsc, future::join_all, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Request, Response,
    body::{Bytes, Frame, Incoming},
    client::conn::http2::{Builder, SendRequest},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallyport::ports::Ports;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{
    access::start_with_tls,
    caller::{Caller, Process, payment},
    keys::uuid,
};
use crate::harness::{ONE_SHARD, OPENING, Scratch};

/// Only a hang takes this long. It is less than the gateway gives an idle connection.
const PATIENCE: Duration = Duration::from_secs(50);

pub struct Connection(SendRequest<String>);

impl Connection {
    pub async fn to(caller: &Caller) -> Self {
        Self::with_window(caller, 1 << 20).await
    }

    /// The gateway may send this much of each answer before it is read.
    async fn with_window(caller: &Caller, bytes: u32) -> Self {
        let stream = TcpStream::connect(caller.url.trim_start_matches("http://")).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let mut http = Builder::new(TokioExecutor::new());
        let shaken = http.initial_stream_window_size(bytes).handshake(TokioIo::new(stream));
        let (sender, connection) = shaken.await.unwrap();
        tokio::spawn(connection);
        Self(sender)
    }

    /// It is a `POST` if it has a body.
    pub async fn call(
        &self,
        caller: &Caller,
        path: &str,
        key: &str,
        body: String,
    ) -> hyper::Result<Response<Incoming>> {
        let request = Request::builder().method(if body.is_empty() { "GET" } else { "POST" });
        let mut request =
            request.uri(format!("{}{path}", caller.url)).header("idempotency-key", key);
        if let Some(token) = &caller.token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let answer = self.0.clone().send_request(request.body(body).unwrap());
        timeout(PATIENCE, answer).await.expect("there is no answer")
    }

    async fn get(&self, caller: &Caller, path: &str) -> Response<Incoming> {
        self.call(caller, path, "", String::new()).await.unwrap()
    }

    /// Pays 1, and repeats that while it is refused. Returns the status.
    pub async fn pay(&self, caller: &Caller) -> u16 {
        let (key, body) = (uuid(0), payment("1:1", "2:1", 1).to_string());
        loop {
            let answer =
                self.call(caller, "/v1/transfers?wait=40", &key, body.clone()).await.unwrap();
            let status = answer.status().as_u16();
            answer.collect().await.unwrap();
            if status != 429 {
                return status;
            }
            sleep(Duration::from_millis(200)).await;
        }
    }
}

#[test]
fn over_tls_a_caller_chooses_either_version() {
    let scratch = Scratch::new();
    scratch.create();
    let (_gateway, flags) = start_with_tls(&scratch);
    for (flag, version) in
        [("--http2", "http/2 "), ("--http1.1", "http/1.1 "), ("--http1.0", "http/1.0 ")]
    {
        let flags = [&flags[..], &[flag.to_owned()]].concat();
        let reader = Caller { flags, ..Caller::reading(&scratch, 1) };
        let reply = reader.get("/v1/network");
        assert!(reply.head.starts_with(version), "{}", reply.head);
        assert_eq!(reply.is(200)["cooperative"], 1);
        assert_eq!(Caller { token: None, ..reader }.get("/healthz").text(), "ok\n");
    }
}

#[test]
fn the_console_offers_a_browser_no_http_2() {
    let (scratch, port) = (Scratch::new(), Ports::reserve(1).unwrap());
    scratch.create();
    let (_gateway, flags) = start_with_tls(&scratch);
    let address = format!("127.0.0.1:{}", port.first());
    let console = format!("console --listen {address} --tls-cert cert.pem --tls-key key.pem");
    let mut console = scratch.command(&console).stdout(Stdio::null()).spawn().unwrap();
    let asked = Command::new("curl")
        .args("--http2 --silent --head --retry 50 --retry-delay 1 --retry-connrefused".split(' '))
        .args(flags)
        .arg(format!("https://{address}/"))
        .output();
    let _ = (console.kill(), console.wait());
    let head = String::from_utf8(asked.unwrap().stdout).unwrap();
    assert!(head.starts_with("HTTP/1.1 200"), "{head}");
}

#[tokio::test]
async fn one_connection_carries_many_payments_and_each_call_has_only_its_own_tokens_rights() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (spender, reader) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 1));
    let stranger = Caller { token: None, ..reader.clone() };
    let connection = Connection::to(&spender).await;
    let mut feed = connection.get(&reader, "/v1/feed").await;
    assert_eq!(join_all((0..300).map(|_| connection.pay(&spender))).await, [200; 300]);
    assert!(feed.frame().await.unwrap().unwrap().is_data());

    // Bodies that nobody reads must not use up the window that spenders need.
    for (caller, status) in [(&stranger, 401), (&reader, 403)] {
        let posts =
            (0..20).map(|_| connection.call(caller, "/v1/transfers", "", " ".repeat(300_000)));
        for answer in join_all(posts).await {
            assert_eq!(answer.unwrap().status(), status);
        }
    }
    let long = connection.call(&spender, "/v1/transfers", &uuid(0), " ".repeat(300_000)).await;
    assert_eq!(long.unwrap().status(), 400);
    assert_eq!(connection.pay(&spender).await, 200);
    assert_eq!(spender.balance("1:1"), OPENING - 301);
}

#[tokio::test]
async fn a_connection_without_a_token_has_few_calls_and_little_is_read_from_it() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let stranger = Caller { token: None, ..Caller::reading(&scratch, 1) };
    let connection = Connection::to(&stranger).await;
    let calls = (0..100).map(|_| connection.call(&stranger, "/healthz", "", String::new()));
    let answered = join_all(calls).await.into_iter().flatten().count();
    assert!((1..=16).contains(&answered), "{answered} were answered");
    let closed = async {
        while !connection.0.is_closed() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, closed).await.expect("the connection stays open");

    // Frames of an unknown type need no answer, so only the ration stops them.
    let mut stream = net::TcpStream::connect(stranger.url.trim_start_matches("http://")).unwrap();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").unwrap();
    stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let frame = [&b"\0\x40\0\xf0\0\0\0\0\0"[..], &[0; 1 << 14]].concat();
    let error = (0..8_192).find_map(|_| stream.write_all(&frame).err()).expect("128 MiB were read");
    assert_eq!(error.kind(), std::io::ErrorKind::WouldBlock);
}

/// They send a thousand calls of 12 bytes each, and read nothing. As many again send too few to be closed for that.
#[tokio::test]
async fn strangers_on_thousands_of_connections_take_little_memory() {
    const STRANGERS: usize = 4_000;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (gateway, spender) = (Process::start(&scratch, "--as 1"), Caller::spending(&scratch, 1));
    let process = procfs::process::Process::new(gateway.pid().as_raw_pid()).unwrap();
    let peak_mb = || process.status().unwrap().vmhwm.unwrap() / 1_000;
    let regular = Connection::to(&spender).await;
    assert_eq!(regular.pay(&spender).await, 200);

    let mut frames = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream in (1_u32..2_000).step_by(2) {
        frames.extend([&b"\0\0\x03\x01\x05"[..], &stream.to_be_bytes(), b"\x82\x86\x84"].concat());
    }
    let before_mb = peak_mb();
    let _strangers = Vec::from_iter((0..2 * STRANGERS).map(|number| {
        let mut stream =
            net::TcpStream::connect(spender.url.trim_start_matches("http://")).unwrap();
        let calls_left_out = if number < STRANGERS { 0 } else { 920 };
        stream.write_all(&frames[..frames.len() - 12 * calls_left_out]).unwrap();
        stream
    }));
    // The door takes connections in their order, so it has then seen them all.
    assert_eq!(Connection::to(&spender).await.pay(&spender).await, 200);
    assert_eq!(regular.pay(&spender).await, 200);
    assert!(peak_mb() < before_mb + 100, "it grew from {before_mb} MB to {}", peak_mb());
}

/// With a window of one byte each answer waits in its connection, although its task has ended.
#[tokio::test]
async fn readers_who_take_no_answers_use_up_only_their_own_places() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (spender, reader) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 1));
    let (mut connections, mut unread) = (Vec::new(), Vec::new());
    for _ in 0..8 {
        let connection = Connection::with_window(&reader, 1).await;
        unread.extend(join_all((0..1_024).map(|_| connection.get(&reader, "/healthz"))).await);
        connections.push(connection);
    }
    assert!(unread.iter().all(|answer| answer.status() == 200));

    let connection = Connection::to(&reader).await;
    assert_eq!(connection.get(&reader, "/v1/network").await.status(), 429);
    assert_eq!(connection.pay(&spender).await, 200);
    drop(unread);
    let served = async { while connection.get(&reader, "/v1/network").await.status() != 200 {} };
    timeout(PATIENCE, served).await.expect("the places are not given back");
}

#[tokio::test]
async fn a_readers_body_is_judged_as_it_is_over_http_1() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (reader, long) = (Caller::reading(&scratch, 1), "1".repeat(300_000));
    let connection = Connection::to(&reader).await;
    for (body, status) in [(r#"{"at_ms": 1}"#, 400), (&long, 400), ("{}", 200)] {
        let request = Request::get(format!("{}/v1/accounts/1:1", reader.url))
            .header("authorization", format!("Bearer {}", reader.token.as_ref().unwrap()));
        let answer = connection.0.clone().send_request(request.body(body.to_owned()).unwrap());
        assert_eq!(answer.await.unwrap().status(), status);
    }
}

/// A reader's connections make these calls without its token, since strangers would need over a thousand.
#[tokio::test]
async fn callers_who_take_no_answers_cannot_stop_a_health_check_or_a_scrape() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let reader = Caller::reading(&scratch, 1);
    let stranger = Caller { token: None, ..reader.clone() };
    let mut unread = Vec::new();
    for path in ["/nothing"; 5].into_iter().chain(["/healthz"; 17]) {
        let connection = Connection::with_window(&reader, 1).await;
        let first = connection.get(&reader, "/healthz").await;
        let calls = (0..1_000).map(|_| connection.call(&stranger, path, "", String::new()));
        unread.push((first, join_all(calls).await, connection));
    }
    assert!(unread.last().unwrap().1.iter().any(Result::is_err), "some places are left");

    for path in ["/healthz", "/metrics"] {
        assert_eq!(Connection::to(&stranger).await.get(&stranger, path).await.status(), 200);
    }
}

#[tokio::test]
async fn no_more_than_1024_batches_are_under_way() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let spender = Caller::spending(&scratch, 1);
    let post = async |connection: &Connection| {
        let body = r#"{"transfers": [7]}"#.to_owned();
        connection.call(&spender, "/v1/transfers/batch", "", body).await.unwrap()
    };
    let (stalled, mut unread) = (Connection::with_window(&spender, 0).await, Vec::new());
    let filled = async {
        while unread.len() < 1_024 {
            unread.extend(Some(post(&stalled).await).filter(|answer| answer.status() == 200));
        }
    };
    timeout(PATIENCE, filled).await.expect("fewer are taken");

    let connection = Connection::to(&spender).await;
    assert_eq!(post(&connection).await.status(), 429);
    assert_eq!(connection.pay(&spender).await, 200);
    drop(unread);
    let served = async { while post(&connection).await.status() != 200 {} };
    timeout(PATIENCE, served).await.expect("the places are not given back");
}

/// A caller that streams its bodies learns of each one's end only after it has sent the text.
#[tokio::test]
async fn many_short_bodies_that_end_in_frames_of_their_own_do_not_end_the_connection() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let spender = Caller::spending(&scratch, 1);
    let stream = TcpStream::connect(spender.url.trim_start_matches("http://")).await.unwrap();
    let shaken = Builder::new(TokioExecutor::new()).handshake(TokioIo::new(stream));
    let (sender, connection) = shaken.await.unwrap();
    tokio::spawn(connection);
    let post = async || {
        let request = Request::post(format!("{}/v1/transfers", spender.url))
            .header("authorization", format!("Bearer {}", spender.token.as_ref().unwrap()))
            .header("idempotency-key", uuid(0));
        let text = Frame::data(Bytes::from(payment("1:1", "2:1", 1).to_string()));
        let body = StreamBody::new(stream::iter([Ok::<_, Infallible>(text)]));
        let answer = sender.clone().send_request(request.body(body).unwrap()).await.unwrap();
        assert!([200, 202, 429].contains(&answer.status().as_u16()), "{answer:?}");
        answer.collect().await.unwrap();
    };
    post().await;
    timeout(PATIENCE, join_all((0..1_000).map(|_| post()))).await.expect("there is no answer");
}

#[tokio::test]
async fn bodies_that_come_after_their_refusals_do_not_end_the_connection() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let spender = Caller::spending(&scratch, 1);
    let stream = TcpStream::connect(spender.url.trim_start_matches("http://")).await.unwrap();
    stream.set_nodelay(true).unwrap();
    let shaken = Builder::new(TokioExecutor::new()).handshake(TokioIo::new(stream));
    let (sender, connection) = shaken.await.unwrap();
    tokio::spawn(connection);
    let post = async || {
        let request = Request::post(format!("{}/v1/transfers", spender.url))
            .header("authorization", format!("Bearer {}", spender.token.as_ref().unwrap()))
            .header("idempotency-key", "2027-05-31/misdated");
        let (body, frames) = mpsc::unbounded::<Result<_, Infallible>>();
        let request = request.body(StreamBody::new(frames)).unwrap();
        let answer = sender.clone().send_request(request).await.unwrap();
        assert!([400, 429].contains(&answer.status().as_u16()), "{answer:?}");
        answer.collect().await.unwrap();
        body
    };
    for _ in 0..8 {
        let bodies = timeout(PATIENCE, join_all((0..400).map(|_| post()))).await.unwrap();
        for body in bodies {
            let sent = body.unbounded_send(Ok(Frame::data(Bytes::from("{}"))));
            sent.expect(
                "the stream was reset, and a frame on its way would count against the connection",
            );
        }
    }
}

#[tokio::test]
async fn unread_answers_have_a_bound_in_bytes_that_holds_up_no_payment() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (spender, reader) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 1));
    let (mut connections, mut unread) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        let connection = Connection::with_window(&reader, 1).await;
        unread.extend(join_all((0..1_000).map(|_| connection.get(&reader, "/openapi.json"))).await);
        connections.push(connection);
    }
    let length = |it: &Response<Incoming>| {
        it.headers()["content-length"].to_str().unwrap().parse::<usize>().unwrap()
    };
    let kept: usize = unread.iter().filter(|it| it.status() == 200).map(length).sum();
    assert!((100 << 20..=128 << 20).contains(&kept), "{kept} bytes are kept");

    let connection = Connection::to(&reader).await;
    assert_eq!(connection.pay(&spender).await, 200);
    drop(unread);
    let served = async { while connection.get(&reader, "/openapi.json").await.status() != 200 {} };
    timeout(PATIENCE, served).await.expect("the room is not given back");
}

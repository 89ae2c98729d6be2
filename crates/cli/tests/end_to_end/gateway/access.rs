//! Who is let in. A refusal must also have moved no money.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    iter::repeat_with,
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    thread,
    time::Duration,
};

use serde_json::{Value, json};

use super::caller::{Caller, Process, leg, payment};
use crate::harness::{ONE_SHARD, OPENING, Scratch, eventually};

#[test]
fn a_missing_wrong_or_read_only_token_and_another_cooperatives_account_are_refused() {
    let scratch = Scratch::new();
    let dev = scratch.dev(ONE_SHARD);
    let (spender, reader) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 1));
    for shown in [&spender.url, spender.token.as_ref().unwrap(), reader.token.as_ref().unwrap()] {
        assert!(dev.output().contains(shown), "{}", dev.output());
    }
    let id = spender.pay("first", "1:1", "2:1", 100).is(200)["id"].clone();

    let routes = routes(&spender, id.as_str().unwrap());
    let body = payment("1:1", "2:1", 100);
    let call = |caller: &Caller, (method, path): &(String, String)| match method.as_str() {
        "post" if path.starts_with("/v1/accounts/") => caller.post(path, "second", &json!(null)),
        "post" => caller.post(path, "second", &body),
        _ => caller.get(path),
    };
    let cut_short = spender.token.as_ref().map(|token| token[..token.len() - 1].to_owned());
    for token in [None, Some(String::new()), cut_short, Caller::spending(&scratch, 2).token] {
        let stranger = Caller { token, ..spender.clone() };
        routes
            .iter()
            .for_each(|route| drop(call(&stranger, route).is_problem(401, "unauthorized")));
    }
    for route in routes.iter().filter(|(method, _)| method == "post") {
        call(&reader, route).is_problem(403, "read_only_token");
    }
    for (method, path) in routes.iter().filter(|(_, path)| path.contains("1:1")) {
        let route = (method.clone(), path.replace("1:1", "2:1"));
        call(&spender, &route).is_problem(403, "foreign_account");
    }
    spender.pay("third", "2:1", "1:1", 100).is_problem(403, "foreign_account");
    let neighbour = Caller::spending(&scratch, 2);
    neighbour
        .get(&format!("/v1/receipts/{}", id.as_str().unwrap()))
        .is_problem(404, "foreign_request");

    assert_eq!(reader.balance("1:1"), OPENING - 100);
    assert_eq!(neighbour.get("/v1/accounts/2:1").is(200)["status"], "open");
    let token = scratch.path("tallyport-dev/gateways/1/spend.token");
    assert_eq!(token.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

/// Every method and path under `/v1`, from the gateway's own description.
fn routes(caller: &Caller, id: &str) -> Vec<(String, String)> {
    let document = caller.get("/openapi.json").is(200);
    let guarded = document["paths"].as_object().unwrap().iter().filter(|p| p.0.starts_with("/v1"));
    let routes = Vec::from_iter(guarded.flat_map(|(path, methods): (_, &Value)| {
        let path =
            path.replace("{id}", id).replace("{account}", "1:1").replace("{change}", "freeze");
        methods.as_object().unwrap().keys().map(move |method| (method.clone(), path.clone()))
    }));
    assert!(routes.len() >= 12, "{routes:?}");
    routes
}

#[test]
fn a_gateway_signs_only_as_a_co_payer_and_only_for_now() {
    let scratch = Scratch::new();
    scratch.create();
    let _gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let proposal = |id: &str, expires_ms: u64, payers: [&str; 2]| {
        let debits = payers.map(|payer| leg(payer, 1));
        let proposal = json!({
            "id": id, "expires_ms": expires_ms, "debits": debits, "credits": [leg("4:1", 2)],
            "reference": ""
        });
        caller.post("/v1/signatures", "", &proposal)
    };
    let (past, future) =
        ("00000000-0001-7000-8000-000000000000", "7fffffff-ffff-7000-8000-000000000000");
    proposal(past, 2, ["2:1", "1:1"]).is(200);
    proposal(past, 2, ["1:1", "2:1"]).is_problem(403, "foreign_account");
    proposal(past, 2, ["2:1", "3:1"]).is_problem(403, "foreign_account");
    proposal(future, 1 << 47, ["2:1", "1:1"]).is_problem(400, "invalid_request");
}

/// A gateway that serves HTTPS, and the flags with which a caller trusts it.
pub fn start_with_tls(scratch: &Scratch) -> (Process, Vec<String>) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(scratch.path("cert.pem"), made.cert.pem()).unwrap();
    fs::write(scratch.path("key.pem"), made.signing_key.serialize_pem()).unwrap();
    let gateway = Process::start(scratch, "--as 1 --tls-cert cert.pem --tls-key key.pem");
    (gateway, vec!["--cacert".to_owned(), scratch.path("cert.pem").display().to_string()])
}

#[test]
fn beyond_the_loopback_it_needs_https() {
    let scratch = Scratch::new();
    scratch.create();
    scratch.run("gateway --as 1 --listen 192.0.2.1:8401").exits(2).says("--tls-cert");

    let (_gateway, flags) = start_with_tls(&scratch);
    let caller = Caller { flags, ..Caller::reading(&scratch, 1) };
    assert!(caller.url.starts_with("https://"));
    assert_eq!(caller.get("/v1/network").is(200)["cooperative"], 1);

    let plain = Caller { url: caller.url.replace("https", "http"), ..caller };
    assert!(plain.try_post("/v1/transfers", "key", &json!({})).is_none());
}

#[test]
fn a_certificate_is_renewed_in_place_and_the_command_can_call_by_its_name() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways --currency EUR"));
    let (_gateway, _) = start_with_tls(&scratch);
    let url = Caller::reading(&scratch, 1).url;
    let renewed = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    fs::write(scratch.path("key.pem"), renewed.signing_key.serialize_pem()).unwrap();
    thread::sleep(Duration::from_secs(3));
    scratch.shell(&format!("curl -sf --noproxy '*' --cacert cert.pem {url}/healthz")).exits(0);

    fs::write(scratch.path("cert.pem"), renewed.cert.pem()).unwrap();
    let named = url.replace("127.0.0.1", "localhost");
    crate::harness::eventually("it serves the new certificate", || {
        let call = format!("curl -sf --noproxy '*' --cacert cert.pem {named}/healthz");
        scratch.shell(&call).code == Some(0)
    });
    let statement = "SSL_CERT_FILE=cert.pem tallyport iso20022 statement 1:1 --url";
    scratch.shell(&format!("{statement} {named}")).exits(0).says("OPBD");
    scratch.shell(&format!("{statement} {}", named.replace("https", "http"))).exits(2);
}

/// The stranger has recorded a caller's first message, so only the gateway computes anything.
#[test]
fn a_stranger_that_begins_handshakes_without_pause_on_250_connections_stops_no_payment() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (_gateway, flags) = start_with_tls(&scratch);
    let caller = Caller { flags, ..Caller::spending(&scratch, 1) };
    caller.pay("before", "1:1", "2:1", 100).is(200);

    let hello = first_message_of(Caller::reading(&scratch, 1));
    let begin = |_| {
        let mut stream = TcpStream::connect(caller.url.trim_start_matches("https://")).unwrap();
        stream.write_all(&hello).unwrap();
        stream
    };
    let mut begun = Vec::from_iter((0..250).map(begin));
    thread::scope(|scope| {
        let payer = scope.spawn(|| {
            (0..5).for_each(|n| _ = caller.pay(&format!("rent-{n}"), "1:1", "2:1", 100).is(200));
        });
        for slot in (0..250).cycle().take(100_000).take_while(|_| !payer.is_finished()) {
            let mut kind = [0];
            begun[slot].read_exact(&mut kind).unwrap();
            assert_eq!(kind[0], hello[0], "the gateway goes on with the handshake");
            begun[slot] = begin(slot);
        }
    });
}

/// The first record of a caller's TLS handshake.
fn first_message_of(caller: Caller) -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let mut curl = Caller { url, ..caller }.curl("/").spawn().unwrap();
    let (mut stream, mut record) = (listener.accept().unwrap().0, vec![0; 5]);
    stream.read_exact(&mut record).unwrap();
    let length = u16::from_be_bytes([record[3], record[4]]);
    stream.take(length.into()).read_to_end(&mut record).unwrap();
    curl.wait().unwrap();
    record
}

/// With few files to open, it takes few connections to hold every place, or to use up every file.
#[test]
fn attack_23_a_stranger_holds_more_connections_than_a_gateway_has_places_or_files() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start_with_files(&scratch, "--as 1", 512);
    let flags = ["--max-time", "30"].map(str::to_owned).into();
    let caller = Caller { flags, ..Caller::spending(&scratch, 1) };
    let connect = || TcpStream::connect(caller.url.trim_start_matches("http://")).unwrap();

    let (mut regular, token) = (connect(), caller.token.as_ref().unwrap());
    let mut is_answered = || {
        let call = format!("HEAD /v1/network HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        regular.write_all(call.as_bytes()).unwrap();
        let head = BufReader::new(&regular).lines().map(Result::unwrap);
        Vec::from_iter(head.take_while(|line| !line.is_empty())).contains(&"HTTP/1.1 200 OK".into())
    };
    assert!(is_answered());
    let _held = Vec::from_iter(repeat_with(connect).take(600));
    caller.pay("rent", "1:1", "2:1", 100).is(200);
    assert!(is_answered(), "a connection that has shown a token keeps its place");
}

#[test]
fn a_read_token_that_opens_a_feed_in_every_place_keeps_no_payment_out() {
    // With so many files, a gateway has a quarter as many places.
    const FILES: u32 = 512;
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start_with_files(&scratch, "--as 1", FILES);
    let flags = ["--max-time", "20"].map(str::to_owned).into();
    let caller = Caller { flags, ..Caller::spending(&scratch, 1) };
    caller.pay("before", "1:1", "2:1", 100).is(200);

    let token = Caller::reading(&scratch, 1).token.unwrap();
    let call = format!("GET /v1/feed?start=now HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    let open_feed = |_| {
        let mut feed = TcpStream::connect(caller.url.trim_start_matches("http://")).unwrap();
        feed.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        feed.write_all(call.as_bytes()).unwrap();
        feed
    };
    let mut held = Vec::from_iter((0..FILES / 4).map(open_feed));
    _ = held.iter_mut().try_for_each(|feed| feed.read_exact(&mut [0]));
    (0..5).for_each(|number| _ = caller.pay(&number.to_string(), "1:1", "2:1", 100).is(200));
}

/// A proxy puts anybody's calls on the connections that it has.
#[test]
fn feeds_on_connections_that_have_shown_the_spending_token_keep_no_payment_out() {
    const FILES: u32 = 512;
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start_with_files(&scratch, "--as 1", FILES);
    let flags = ["--max-time", "20"].map(str::to_owned).into();
    let (caller, reader) =
        (Caller { flags, ..Caller::spending(&scratch, 1) }, Caller::reading(&scratch, 1));
    caller.pay("before", "1:1", "2:1", 100).is(200);

    let open_feed = |_| {
        let mut feed = TcpStream::connect(caller.url.trim_start_matches("http://")).unwrap();
        feed.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        let mut status_of = |start: &str, caller: &Caller| {
            let token = caller.token.as_ref().unwrap();
            let call = format!("{start} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
            feed.write_all(call.as_bytes()).unwrap();
            let head = BufReader::new(&feed).lines().map(Result::unwrap);
            Vec::from_iter(head.take_while(|line| !line.is_empty())).remove(0)
        };
        status_of("HEAD /v1/network", &caller);
        (status_of("GET /v1/feed", &reader), feed)
    };
    let held = Vec::from_iter((0..FILES / 4).map(open_feed));
    caller.pay("during", "1:1", "2:1", 100).is(200);
    assert_eq!(held.last().unwrap().0, "HTTP/1.1 429 Too Many Requests");
    reader.get("/v1/network").is_problem(429, "overloaded");
    drop(held);
    eventually("readers have room again", || reader.get("/v1/network").status == 200);
}

#[test]
fn a_folder_serves_one_gateway_of_one_cooperative() {
    let scratch = Scratch::new();
    let folder = scratch.create().path().join("gateways");
    let gateway = Process::start(&scratch, "--as 1");
    scratch.run("gateway --as 1 --listen 127.0.0.1:0").exits(2).says("another gateway");
    drop(gateway);
    fs::rename(folder.join("1"), folder.join("2")).unwrap();
    scratch.run("gateway --as 2 --listen 127.0.0.1:0").exits(2).says("another cooperative");
}

//! Many transfers in one call, each with the promises of a call of its own.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    process::Stdio,
    thread,
};

use serde_json::{Value, json};
use tallyport::ports::Ports;
use tallyport_client::unix_ms;

use super::{
    caller::{Caller, payment},
    keys::{new_gateway, uuid},
    outsiders::Nginx,
};
use crate::harness::{ONE_SHARD, OPENING, Scratch, eventually};

const ROUTE: &str = "/v1/transfers/batch";

pub fn keyed(key: &str, mut transfer: Value) -> Value {
    transfer["idempotency_key"] = json!(key);
    transfer
}

/// Transfers of 1, each with a new key.
fn many(count: usize, from: &str) -> Vec<Value> {
    Vec::from_iter((0..count).map(|_| keyed(&uuid(0), payment(from, "2:1", 1))))
}

/// A caller who posts this body, which may be too long for an argument.
fn posting(caller: &Caller, body: &str) -> Caller {
    let file = caller.scratch.join(uuid(0));
    fs::write(&file, body).unwrap();
    let flags = ["--header", "Expect:", "--data-binary", &format!("@{}", file.display())];
    Caller { flags: [&caller.flags[..], &flags.map(str::to_owned)].concat(), ..caller.clone() }
}

fn batch(transfers: &[Value]) -> String {
    json!({ "transfers": transfers }).to_string()
}

/// The lines in the order of their transfers, provided that each has one.
#[track_caller]
pub fn lines(caller: &Caller, transfers: &[Value]) -> Vec<Value> {
    let reply = posting(caller, &batch(transfers)).get(ROUTE);
    assert_eq!(reply.status, 200, "{}", reply.text());
    assert!(reply.head.contains("content-type: application/x-ndjson"), "{}", reply.head);
    let mut lines: Vec<Value> =
        reply.text().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    lines.sort_by_key(|line| line["index"].as_u64());
    assert!(lines.iter().map(|line| line["index"].as_u64().unwrap()).eq(0..transfers.len() as u64));
    lines
}

/// Repeats those that are told to, as a caller must, until all have committed.
fn pay_all(caller: &Caller, transfers: &[Value]) {
    let mut open = transfers.to_vec();
    eventually("all have committed", || {
        let mut lines = lines(caller, &open).into_iter();
        open.retain(|transfer| {
            let line = lines.next().unwrap();
            if line["retry"] != "same_key" {
                assert_eq!(line["id"], transfer["idempotency_key"], "{line}");
            }
            line["status"] != "committed"
        });
        open.is_empty()
    });
}

#[test]
fn a_line_says_what_its_own_call_says_and_a_bad_transfer_spoils_no_other() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let caller = Caller::spending(&scratch, 1);
    let used = uuid(0);
    caller.pay(&used, "1:1", "2:1", 5).is(200);
    let mut joint = payment("1:1", "2:1", 2);
    joint["debits"] = json!([{ "account": "1:1", "amount": 1 }, { "account": "3:1", "amount": 1 }]);
    let mut worded = payment("1:1", "2:1", 7);
    worded["reference"] = json!("two\nlines, \"quoted\" }");
    let cases = [
        (uuid(0), worded, 200),
        (uuid(0), payment("1:1", "2:1", OPENING + 1), 402),
        (uuid(0), joint, 202),
        (used, payment("1:1", "2:1", 6), 409),
        (uuid(0), payment("2:1", "1:1", 1), 403),
        (uuid(0), payment("1:1", "2:1", 0), 400),
        ("2027-05-31/misdated".to_owned(), payment("1:1", "2:1", 1), 400),
        (uuid(3_600), payment("1:1", "2:1", 1), 429),
    ];
    let mut transfers = Vec::from_iter(cases.iter().map(|(key, body, _)| keyed(key, body.clone())));
    transfers.extend([payment("1:1", "2:1", 1), keyed(&uuid(0), payment("x", "2:1", 1)), json!(7)]);
    let lines = lines(&caller, &transfers);

    for ((key, body, status), line) in cases.iter().zip(&lines) {
        let reply = caller.post_verbatim("/v1/transfers", key, body).unwrap();
        let (mut alone, mut line) = (reply.is(*status), line.as_object().unwrap().clone());
        assert_eq!(line.remove("http_status"), Some(json!(status)));
        assert!(line.remove("index").is_some() && line.remove("seen").unwrap().as_u64() > Some(0));
        assert_eq!(line.remove("retry_after_s").is_some(), reply.head.contains("retry-after:"));
        match line.remove("location") {
            Some(it) => {
                assert!(reply.head.contains(&format!("location: {}", it.as_str().unwrap())))
            }
            None => assert!(!reply.head.contains("location:")),
        }
        if *status == 429 {
            // It counts the seconds.
            alone["detail"] = line["detail"].clone();
        }
        assert_eq!(Value::Object(line), alone);
    }
    let codes = Vec::from_iter(lines[cases.len()..].iter().map(|line| &line["code"]));
    assert_eq!(codes, ["idempotency_key_missing", "invalid_request", "invalid_request"]);
    assert_eq!(self::lines(&caller, &transfers[..1])[0]["replayed"], true);
    assert_eq!(caller.balance("1:1"), OPENING - 12);
}

#[test]
fn a_body_that_is_no_batch_is_refused_whole() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (caller, good) = (Caller::spending(&scratch, 1), batch(&many(2, "1:1")));
    let bodies = [
        good[..good.len() - 2].to_owned(),
        format!("{good}{good}"),
        format!("{good}{}", " ".repeat(1 << 20)),
        many(1, "1:1")[0].to_string(),
        batch(&[]),
        batch(&many(1_001, "1:1")),
    ];
    for body in bodies {
        posting(&caller, &body).get(ROUTE).is_problem(400, "invalid_request");
    }
    posting(&caller, &good).get(&format!("{ROUTE}?wait=61")).is_problem(400, "invalid_request");
    posting(&Caller::reading(&scratch, 1), &good).get(ROUTE).is_problem(403, "read_only_token");
    caller.pay("after", "1:2", "2:1", 1).is(200);
    assert_eq!(caller.balance("1:1"), OPENING);
}

#[test]
fn a_batch_that_is_cut_off_repeated_and_sent_to_two_gateways_pays_nothing_twice() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let ((mut gateway, first), (_other, second)) =
        (new_gateway(&scratch, "first"), new_gateway(&scratch, "second"));
    let mut transfers = many(999, "1:1");
    transfers.push(transfers[0].clone());

    let mut curl = posting(&first, &batch(&transfers)).curl(ROUTE);
    let mut curl = curl.arg("--no-buffer").stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(curl.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    gateway.restart();
    curl.wait().unwrap();

    let second = Caller { flags: vec!["--http2-prior-knowledge".to_owned()], ..second };
    thread::scope(|scope| {
        scope.spawn(|| pay_all(&first, &transfers));
        pay_all(&second, &transfers);
    });
    pay_all(&first, &transfers);
    assert_eq!((first.balance("1:1"), second.balance("1:1")), (OPENING - 999, OPENING - 999));
}

/// In format 2 keys that are 50 s early are held, so their transfers keep their places.
#[test]
fn batches_together_have_a_bound_and_give_their_places_back_when_their_callers_leave() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --in-format 2"));
    let caller = Caller::spending(&scratch, 1);
    let held = keyed(&uuid(50), payment("1:2", "2:1", 1));
    let key = held["idempotency_key"].as_str().unwrap();
    caller.post("/v1/transfers?wait=0", key, &payment("1:2", "2:1", 1)).is(202);
    let (body, token) = (batch(&vec![held; 1_000]), caller.token.as_ref().unwrap());
    let call = format!(
        "POST {ROUTE}?wait=60 HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut waiting = Vec::new();
    eventually("32 batches have been taken", || {
        let mut connection = TcpStream::connect(caller.url.trim_start_matches("http://")).unwrap();
        connection.write_all(call.as_bytes()).unwrap();
        let status = BufReader::new(&connection).lines().next().unwrap().unwrap();
        waiting.extend(status.contains("200").then_some(connection));
        waiting.len() == 32
    });

    let further = posting(&caller, &batch(&many(769, "1:1")));
    further.get(ROUTE).is_problem(429, "overloaded");
    caller.pay("alone", "1:3", "2:1", 1).is(200);
    assert_eq!(caller.balance("1:1"), OPENING);
    drop(waiting);
    eventually("it has room again", || further.get(ROUTE).status == 200);
}

/// Format 2 holds a key that is 55 s early.
#[test]
fn a_line_comes_through_nginx_while_another_transfer_is_undecided() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --in-format 2"));
    let (direct, port) = (Caller::spending(&scratch, 1), Ports::reserve(1).unwrap());
    let _nginx = Nginx::start(&scratch, port.first(), &direct.url);
    let proxied = Caller { url: format!("http://127.0.0.1:{}", port.first()), ..direct };
    eventually("nginx listens", || proxied.curl("/healthz").output().unwrap().status.success());

    let (began_ms, keys) = (unix_ms(), [uuid(55), uuid(0)]);
    let transfers = keys.map(|key| keyed(&key, payment("1:1", "2:1", 1)));
    let mut curl = posting(&proxied, &batch(&transfers)).curl(&format!("{ROUTE}?wait=60"));
    let mut curl = curl.arg("--no-buffer").stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(curl.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(unix_ms() < began_ms + 30_000, "the proxy holds the line back");
    assert_eq!(proxied.balance("1:1"), OPENING - 1);
    let _ = (curl.kill(), curl.wait());
    let line: Value = serde_json::from_str(&line).unwrap();
    assert_eq!((&line["index"], &line["status"]), (&json!(1), &json!("committed")));
}

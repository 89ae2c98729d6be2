//! More callers than one thread takes, at a gateway that is short of CPU.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    thread::{self, sleep},
    time::Duration,
};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::json;
use tallyport_client::unix_ms;

use super::{
    caller::{Caller, Process, leg, payment},
    keys::new_gateway,
};
use crate::harness::{ONE_SHARD, OPENING, Scratch, eventually};

const CALLERS: usize = 400;

const REFUSED_FOR_CPU: &str = "tallyport_gateway_refused_for_cpu";

/// Pays 1 on each of many connections at once. Returns their keys, and how to await their statuses.
fn pay_together(caller: &Caller) -> (Vec<String>, impl FnOnce() -> Vec<u16> + use<>) {
    let keys = Vec::from_iter((0..CALLERS).map(|number| format!("{}/{number}", unix_ms())));
    let statuses = send_together(caller, &keys);
    (keys, statuses)
}

fn send_together(caller: &Caller, keys: &[String]) -> impl FnOnce() -> Vec<u16> + use<> {
    let (token, body) = (caller.token.as_ref().unwrap(), payment("1:1", "2:1", 1).to_string());
    let connections = Vec::from_iter(keys.iter().map(|key| {
        let mut connection = TcpStream::connect(caller.url.trim_start_matches("http://")).unwrap();
        let call = format!(
            "POST /v1/transfers?wait=60 HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
             Idempotency-Key: {key}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        connection.write_all(call.as_bytes()).unwrap();
        connection
    }));
    let status = |connection: TcpStream| {
        let line = BufReader::new(connection).lines().next().unwrap().unwrap();
        line.split(' ').nth(1).unwrap().parse().unwrap()
    };
    move || connections.into_iter().map(status).collect()
}

/// Gives it 5 ms at a time. The first stops are so long that its line has stood for long enough, however quick the machine is.
fn starve(gateway: &Process) {
    for stop_ms in [1_600, 1_600].into_iter().chain([300; 8]) {
        gateway.signal(Signal::CONT);
        sleep(Duration::from_millis(5));
        gateway.signal(Signal::STOP);
        sleep(Duration::from_millis(stop_ms));
    }
    gateway.signal(Signal::CONT);
}

#[test]
fn a_gateway_that_is_short_of_cpu_refuses_some_calls_unsent_and_serves_the_others() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    eventually("it is ready", || caller.get("/readyz").status == 200);

    let (mut paid, mut refused) = (0, Vec::new());
    eventually("it has refused a call for want of CPU", || {
        gateway.signal(Signal::STOP);
        let (keys, statuses) = pay_together(&caller);
        let statuses = thread::spawn(statuses);
        starve(&gateway);
        for (key, status) in keys.into_iter().zip(statuses.join().unwrap()) {
            match status {
                200 => paid += 1,
                429 => refused.push(key),
                _ => panic!("{key} got a {status}"),
            }
        }
        let metrics = caller.get("/metrics").text();
        let mut counts = metrics.lines().filter(|line| line.starts_with(REFUSED_FOR_CPU));
        !counts.next().unwrap().ends_with(" 0")
    });

    assert_eq!(caller.balance("1:1"), OPENING - paid);
    caller.pay(&refused[0], "1:1", "2:1", 1).is(200);
    assert_eq!(caller.balance("1:1"), OPENING - paid - 1);
}

/// Decides many keys, and repeats them at a gateway that has restarted since and is short of CPU.
fn assert_starved_repeats_get(scratch: &Scratch, status: u16) {
    let mut gateway = Process::start(scratch, "--as 1");
    let caller = Caller::spending(scratch, 1);
    let (keys, _) = pay_together(&caller);
    eventually("all are decided", || send_together(&caller, &keys)() == [status; CALLERS]);
    gateway.restart();
    eventually("it is ready", || caller.get("/readyz").status == 200);
    assert_eq!(send_starved(&gateway, &caller, &keys), [status; CALLERS]);
}

fn send_starved(gateway: &Process, caller: &Caller, keys: &[String]) -> Vec<u16> {
    gateway.signal(Signal::STOP);
    let statuses = thread::spawn(send_together(caller, keys));
    starve(gateway);
    statuses.join().unwrap()
}

#[test]
fn a_gateway_that_is_short_of_cpu_gives_repeats_of_decided_keys_their_outcomes() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    assert_starved_repeats_get(&scratch, 200);
}

#[test]
fn so_it_does_for_keys_that_another_gateway_has_paid_while_it_ran() {
    assert_starved_repeats_of_anothers_keys_are_paid(|number| format!("{}/{number}", unix_ms()));
}

#[test]
fn so_it_does_if_those_keys_have_no_date() {
    assert_starved_repeats_of_anothers_keys_are_paid(|number| format!("invoice-{number}"));
}

fn assert_starved_repeats_of_anothers_keys_are_paid(key: fn(usize) -> String) {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --gateways 1"));
    let (gateway, caller) = new_gateway(&scratch, "other");
    caller.get("/v1/entries/progress").is(200);
    let first = Caller::spending(&scratch, 1);
    let keys = Vec::from_iter((0..CALLERS).map(key));
    eventually("all have paid", || send_together(&first, &keys)() == [200; CALLERS]);
    eventually("it has followed them", || {
        caller.get("/v1/entries/progress").is(200)["copied"] == CALLERS
    });
    assert_eq!(send_starved(&gateway, &caller, &keys), [200; CALLERS]);
}

#[test]
fn so_it_does_for_keys_that_were_aborted() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("account freeze 1:1", 0);
    assert_starved_repeats_get(&scratch, 402);
}

/// The files are begun together, after a pulse, so that one round of the readers' thread is long.
#[test]
fn readers_who_keep_their_own_thread_busy_get_no_payment_refused() {
    const PAYMENTS: usize = 60;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let _gateway = Process::start(&scratch, "--as 1");
    let (caller, reader) = (Caller::spending(&scratch, 1), Caller::reading(&scratch, 1));
    let credits = Vec::from_iter((1..20).map(|member| leg(&format!("1:{member}"), 1)));
    let wages = json!({ "debits": [leg("1:0", 19)], "credits": credits });
    for number in 0..50 {
        caller.post("/v1/transfers", &number.to_string(), &wages).is(200);
    }

    let token = reader.token.as_ref().unwrap();
    let _readers = Vec::from_iter((0..2 * CALLERS).map(|number| {
        let path = if number % 8 == 0 { "accounts/1:1" } else { "statement.csv" };
        let call = format!("HEAD /v1/{path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
        let mut connection = TcpStream::connect(reader.url.trim_start_matches("http://")).unwrap();
        connection.write_all(call.repeat(100).as_bytes()).unwrap();
        connection
    }));
    let calls = Vec::from_iter((0..PAYMENTS).map(|number| {
        sleep(Duration::from_millis(50));
        send_together(&caller, &[format!("{}/{number}", unix_ms())])
    }));
    let statuses = Vec::from_iter(calls.into_iter().flat_map(|statuses| statuses()));
    assert_eq!(statuses, [200; PAYMENTS]);
}

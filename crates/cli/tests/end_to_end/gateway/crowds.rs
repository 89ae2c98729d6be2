//! More callers than one thread takes, at a gateway that is short of CPU.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    thread::{self, sleep},
    time::Duration,
};

use rustix::process::Signal;
use tallyport_client::unix_ms;
use tallyport_known_issue::known_issue;

use super::caller::{Caller, Process, payment};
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
        for _ in 0..10 {
            gateway.signal(Signal::CONT);
            sleep(Duration::from_millis(5));
            gateway.signal(Signal::STOP);
            sleep(Duration::from_millis(300));
        }
        gateway.signal(Signal::CONT);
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

#[test]
#[known_issue(T6)]
fn a_gateway_that_is_short_of_cpu_gives_repeats_of_decided_keys_their_outcomes() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let (keys, _) = pay_together(&caller);
    eventually("all have paid", || send_together(&caller, &keys)() == [200; CALLERS]);
    gateway.restart();
    eventually("it is ready", || caller.get("/readyz").status == 200);

    gateway.signal(Signal::STOP);
    let statuses = thread::spawn(send_together(&caller, &keys));
    for _ in 0..10 {
        gateway.signal(Signal::CONT);
        sleep(Duration::from_millis(5));
        gateway.signal(Signal::STOP);
        sleep(Duration::from_millis(300));
    }
    gateway.signal(Signal::CONT);
    assert_eq!(statuses.join().unwrap().iter().filter(|&&status| status != 200).count(), 0);
}

//! What a replica tells those who run it.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::Value;
use tallyport_client::{Client, Config, unix_ms};
use tallyport_net::{Credentials, Event, Links, Peer, tcp};
use tallyport_protocol::{
    CooperativeId, ShardId, decode, encode,
    wire::{ToClient, ToReplica},
};

use crate::{
    gateway::caller::Caller,
    harness::{ONE_SHARD, Scratch, eventually, replica},
};

/// The whole answer to a `GET`, or nothing if there was none.
pub fn get(address: &str, path: &str) -> String {
    let mut answer = String::new();
    if let Ok(mut stream) = TcpStream::connect(address) {
        write!(stream, "GET {path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n")
            .unwrap();
        _ = stream.read_to_string(&mut answer);
    }
    answer
}

#[test]
fn a_replica_counts_its_work_and_is_ready_only_while_its_shard_moves() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let monitor = format!("127.0.0.2:{}", scratch.port());
    let says = |path, words: &str| get(&monitor, path).contains(words);
    eventually("it is ready", || says("/readyz", "200 OK"));

    scratch.json("transfer --from 0:1=3.00 --to 1:1=3.00", 0);
    for name in ["requests_total", "decisions_total", "wait_seconds_count", "voting"] {
        let line = format!("tallyport_replica_{name}{{shard=\"0\",replica=\"0-0\"}} 1\n");
        eventually(&line, || says("/metrics", &line));
    }
    assert!(says("/metrics", "le=\"+Inf\"} 1\n"), "without it Prometheus has no quantiles");

    let replicas = scratch.replicas();
    ["0-4", "0-5", "0-6"].into_iter().for_each(|name| replicas.kill(replica(name)).unwrap());
    eventually("it is not ready", || says("/readyz", "503") && says("/readyz", "no recent block"));
    assert!(says("/healthz", "200 OK"));
    replicas.restart(replica("0-4")).unwrap();
    eventually("it is ready again", || says("/readyz", "200 OK"));
}

#[test]
fn a_replica_is_monitored_where_its_settings_say_and_logs_json() {
    let scratch = Scratch::new();
    let (folder, id) = (scratch.create(), replica("0-0"));
    let monitor = format!("127.0.0.3:{}", scratch.port());
    let settings = folder.replica_path(id).join("replica.toml");
    fs::write(settings, format!("monitor = \"{monitor}\"")).unwrap();
    let replicas = scratch.replicas();
    replicas.restart(id).unwrap();
    eventually("it is alive", || get(&monitor, "/healthz").contains("200 OK"));
    let alone = get(&monitor, "/readyz");
    replicas.stop();
    assert!(alone.contains("503") && alone.contains("not voting"), "{alone}");

    let log = fs::read_to_string(folder.log_path(id)).unwrap();
    let lines =
        Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let recovered = lines.iter().find(|line| line["message"] == "recovered").unwrap();
    assert_eq!((&recovered["level"], &recovered["height"]), (&"INFO".into(), &0.into()));
}

#[tokio::test]
async fn only_the_auditor_is_given_a_block() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let folder = scratch.replicas().folder().clone();
    let ask = async |credentials: Credentials, height| {
        let (links, mut events) = tcp::client(folder.network().clone(), &credentials);
        links.send(Peer::Replica(replica("0-0")), encode(&ToReplica::Block(7, height)).into());
        let Some(Event::Frame(_, frame)) = events.recv().await else { panic!("it hung up") };
        decode::<ToClient>(&frame).unwrap()
    };
    let auditor = || folder.auditor_credentials().unwrap();
    assert!(matches!(ask(auditor(), 1).await, ToClient::Block(7, b) if b.header.height == 1));
    let cooperative = folder.credentials_of([CooperativeId(0)]).unwrap();
    for (credentials, height) in [(cooperative, 1), (auditor(), 0), (auditor(), u64::MAX)] {
        assert_eq!(ask(credentials, height).await, ToClient::Unavailable(7));
    }
    let metrics = get(&format!("127.0.0.2:{}", scratch.port()), "/metrics");
    assert!(metrics.contains("fate=\"refused\",reason=\"not_permitted\"} 1.0\n"), "{metrics}");
}

#[tokio::test]
async fn a_pulse_is_newer_than_all_that_another_client_has_seen() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let replicas = scratch.replicas();
    ["0-2", "0-3"].into_iter().for_each(|name| replicas.kill(replica(name)).unwrap());
    let paid = scratch.json("transfer --from 0:1=3.00 --to 1:1=3.00", 0);
    let folder = replicas.folder();
    let credentials = folder.credentials_of([CooperativeId(1)]).unwrap();
    let client = Client::connect(folder.network().clone(), credentials, Config::default()).unwrap();
    let pulse = client.pulse(ShardId(0)).await.unwrap();
    assert!(pulse.height > paid["heights"]["0"].as_u64().unwrap());
    assert_eq!(pulse.ahead_ms / 1_000, 0);
}

#[test]
fn a_wait_is_not_counted_from_its_keys_time() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let key = format!("{}/rent", unix_ms() - 20_000);
    Caller::spending(&scratch, 1).pay(&key, "1:1", "2:1", 1).is(200);
    let metrics = || get(&format!("127.0.0.2:{}", scratch.port()), "/metrics");
    eventually("it is counted", || metrics().contains("le=\"+Inf\"} 1\n"));
    assert!(metrics().contains("le=\"10\"} 1\n"), "its wait is counted as over 10 s");
}

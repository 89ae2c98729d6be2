//! Hosts' names, with the system's real resolver. Each test runs again in a process with mounts of its own, which needs root.

use std::{
    env, fs,
    io::{self, Write},
    net::{Ipv4Addr, UdpSocket},
    process::Command,
    thread,
    time::Duration,
};

use tallyport_net::{Event, Links, tcp};
use tokio::{
    net::{TcpSocket, TcpStream},
    task::spawn_blocking,
    time::timeout,
};

use crate::fixture::{A, B, FAR, Fixture, eventually};

const INSIDE: &str = "TALLYPORT_TEST_HAS_OWN_NAMES";

const HOSTS: &str = "127.0.0.1 one.test two.test\n127.0.0.2 two.test\n127.0.0.2 two.test\n";

/// Runs a test with [`HOSTS`], and with a name server that is silent for `timeout_s` at each lookup.
/// `order` says which is asked first. The runtime has one thread for the disk.
fn with_names(order: &str, timeout_s: u32, test: impl Future<Output = ()>) {
    if env::var_os(INSIDE).is_some() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        return runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(test);
    }
    if !Command::new("unshare").args(["--mount", "true"]).status().is_ok_and(|it| it.success()) {
        return drop(writeln!(
            io::stderr(),
            "NOT RUN: a test of names, which needs root to mount."
        ));
    }
    let server = Ipv4Addr::from(0x7f40_0000 | std::process::id());
    let _silent = UdpSocket::bind((server, 53)).unwrap();
    let etc = tempfile::tempdir().unwrap();
    for (name, text) in [
        ("hosts", HOSTS.to_owned()),
        ("nsswitch.conf", format!("hosts: {order}\n")),
        (
            "resolv.conf",
            format!("nameserver {server}\nsearch .\noptions timeout:{timeout_s} attempts:1\n"),
        ),
    ] {
        fs::write(etc.path().join(name), text).unwrap();
    }
    let line =
        "for it in *; do mount --bind $it /etc/$it || exit; done; exec \"$0\" --exact \"$1\"";
    let mut again = Command::new("unshare");
    again.args(["--mount", "sh", "-c", line]).arg(env::current_exe().unwrap());
    again.arg(thread::current().name().unwrap()).envs([(INSIDE, "1"), ("RESOLV_MULTI", "on")]);
    let ran = again.current_dir(&etc).output().unwrap();
    let said = String::from_utf8_lossy(&ran.stdout);
    assert!(said.contains("ok. 1 passed"), "{said}{}", String::from_utf8_lossy(&ran.stderr));
}

fn port_of_a(fixture: &Fixture) -> &str {
    fixture.address(A).rsplit(':').next().unwrap()
}

fn with_a_at(fixture: &Fixture, host: &str) -> Fixture {
    fixture.moved(A, format!("{host}:{}", port_of_a(fixture)))
}

/// A replica and a client that look for `A` at `host` both reach it where it listens.
async fn assert_is_reached(fixture: &Fixture, host: &str) {
    let (mut a, named) = (fixture.replica(A).await, with_a_at(fixture, host));
    for (end, word) in [(named.replica(B).await, "B"), (named.client(&named.credentials([1])), "1")]
    {
        eventually(async || {
            end.send(A, word);
            let event = timeout(Duration::from_millis(100), a.events.recv()).await;
            matches!(event, Ok(Some(Event::Frame(_, frame))) if frame == word)
        })
        .await;
    }
    tcp::probe(&named.network, A).await.unwrap();
}

#[test]
fn lookups_that_get_no_answer_leave_the_disk_its_threads() {
    with_names("files dns", 30, async {
        let fixture = Fixture::new().moved(B, "b.lost.test:1".into());
        let mut a = fixture.moved(FAR, "far.lost.test:1".into()).replica(A).await;
        a.links.connect(B);
        a.links.connect(FAR);
        a.left().await;
        let disk = timeout(Duration::from_secs(10), spawn_blocking(|| ())).await;
        assert!(disk.is_ok(), "the disk's work waits behind a lookup");
    });
}

#[test]
fn a_name_that_takes_longer_than_a_dial_is_reached() {
    with_names("dns files", 4, async { assert_is_reached(&Fixture::new(), "one.test").await });
}

#[test]
fn a_probe_waits_for_a_slow_name() {
    with_names("dns files", 4, async {
        let fixture = Fixture::new();
        let _a = fixture.replica(A).await;
        tcp::probe(&with_a_at(&fixture, "one.test").network, A).await.unwrap();
    });
}

#[test]
fn a_name_keeps_its_last_good_address_and_follows_a_new_one() {
    with_names("files", 1, async {
        let fixture = with_a_at(&Fixture::new(), "one.test");
        let a = fixture.replica(A).await;
        fs::write("hosts", "").unwrap();
        tokio::time::sleep(Duration::from_millis(1_100)).await;
        tcp::probe(&fixture.network, A).await.unwrap();

        drop(a);
        eventually(async || tcp::probe(&fixture.network, A).await.is_err()).await;
        let _moved = with_a_at(&fixture, "127.0.0.2").replica(A).await;
        fs::write("hosts", "127.0.0.2 one.test\n").unwrap();
        eventually(async || tcp::probe(&fixture.network, A).await.is_ok()).await;
    });
}

#[test]
fn an_address_that_cannot_be_bound_does_not_stop_a_replica_that_has_another() {
    with_names("files", 1, async {
        fs::write("hosts", "127.0.0.1 local.test\nfe80::1 local.test\n").unwrap();
        let fixture = with_a_at(&Fixture::new(), "local.test");
        let _a = fixture.replica(A).await;
        tcp::probe(&fixture.network, A).await.unwrap();
    });
}

#[test]
fn a_replica_listens_on_every_address_of_its_name() {
    with_names("files", 1, async {
        let fixture = Fixture::new();
        let _a = with_a_at(&fixture, "two.test").replica(A).await;
        for address in ["127.0.0.1", "127.0.0.2"] {
            tcp::probe(&with_a_at(&fixture, address).network, A).await.expect(address);
        }
    });
}

/// A listener whose queue is full drops what comes, as a firewall does.
#[test]
fn a_silent_first_address_does_not_hide_the_second() {
    with_names("files", 1, async {
        let fixture = Fixture::new();
        let name = format!("two.test:{}", port_of_a(&fixture));
        let addresses = Vec::from_iter(tokio::net::lookup_host(name).await.unwrap());
        let first = addresses[0];
        let second = addresses.iter().find(|&&it| it != first).unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(first).unwrap();
        let (_listener, mut queued) = (socket.listen(1).unwrap(), Vec::new());
        while let Ok(stream) = timeout(Duration::from_millis(500), TcpStream::connect(first)).await
        {
            queued.push(stream.unwrap());
        }
        assert_is_reached(&fixture.moved(A, second.to_string()), "two.test").await;
    });
}

//! What an operator's tools say, and start, after a change that was made elsewhere.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    process::{Child, Stdio},
    sync::Arc,
};

use rustix::process::Signal;
use tallyport::{folder::read_manifest, ports::Ports};
use tallyport_archive::{Archive, open_store};
use tallyport_protocol::ShardId;
use tallyport_replica::backup::Findings;
use tokio::runtime::Runtime;

use crate::{
    amendments::{all_vote_in_epoch, amend_without_shard_1, console, party},
    archive::load::{self, Load},
    gateway::caller::Caller,
    harness::{ONE_SHARD, Scratch, TWO_SHARDS, eventually},
};

/// Its replicas end with it.
const SUPERVISE: &str = "supervise --dir machine";

/// A command that runs until this is dropped.
struct Service(Child);

impl Service {
    fn start(scratch: &Scratch, line: &str) -> Self {
        Self(scratch.command(line).stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.0.kill().and(self.0.wait());
    }
}

fn move_to_machine(scratch: &Scratch, seat: &str) {
    let copy = "mkdir -p machine/replicas && cp tallyport-dev/network.toml machine";
    scratch.shell(&format!("{copy} && mv tallyport-dev/replicas/{seat} machine/replicas")).exits(0);
}

fn fail_the_store(scratch: &Scratch) {
    let fail =
        "rm -rf tallyport-dev/archive; touch tallyport-dev/archive; test -f tallyport-dev/archive";
    eventually("the store fails", || scratch.shell(fail).code == Some(0));
}

fn listens(port: u16) -> bool {
    TcpStream::connect(("127.0.0.1", port)).is_ok()
}

fn says_serving(console: &Caller, gauge: u8) -> bool {
    console.get("/metrics").text().contains(&format!("shard_serving{{shard=\"0\"}} {gauge}"))
}

#[test]
fn a_shard_without_room_for_its_history_is_not_called_serving() {
    let scratch = Scratch::new();
    let folder = load::create(&scratch, &[("unarchived_bytes", 16 << 10)]);
    let dev = scratch.dev("");
    let console = console(&scratch, &dev);
    fail_the_store(&scratch);
    let _load = Load::start(&folder);
    eventually("status names the cause", || {
        let ran = scratch.run("status");
        ran.code == Some(1) && ran.stdout.contains("until its stores take its history")
    });
    eventually("the console calls a shard stalled", || {
        let metrics = console.get("/metrics").text();
        metrics.lines().any(|it| it.starts_with("tallyport_shard_serving") && it.ends_with(" 0"))
    });
    drop(_load);

    fs::remove_file(scratch.path("tallyport-dev/archive")).unwrap();
    eventually("it serves again", || scratch.run("status").code == Some(0));
}

#[test]
fn status_does_not_call_a_network_down_that_turns_its_key_away() {
    let scratch = Scratch::new();
    let dev = scratch.dev(ONE_SHARD);
    party(&scratch, "stale", 1);
    scratch.json("amend rekey 1", 0);
    eventually("it names the key", || {
        let ran = scratch.run("status --dir stale --json");
        ran.code == Some(3) && ran.stdout.contains("turn this folder's key away")
    });
    drop(dev);
    scratch.run("status --dir stale").exits(1).says("Down");
}

#[test]
fn a_console_goes_on_without_a_key_that_was_replaced_elsewhere_and_takes_up_the_new_one() {
    let scratch = Scratch::new();
    let dev = scratch.dev(ONE_SHARD);
    let console = console(&scratch, &dev);
    party(&scratch, "elsewhere", 3);
    party(&scratch, "stale", 3);
    scratch.json("amend --dir elsewhere rekey 3 --recovery-key tallyport-dev/recovery/3.key", 0);
    eventually("no replica takes the old key", || {
        scratch.run("status --dir stale").code != Some(0)
    });
    scratch.json("transfer --from 1:1=1.00 --to 3:1=1.00", 0);
    let shows = |account: &str, balance: &str| {
        console.get(&format!("/api/accounts/{account}")).text().contains(balance)
    };
    eventually("it reads another's account", || shows("1:1", "9999.00"));
    eventually("it sees the shard", || says_serving(&console, 1));

    scratch.shell("cp elsewhere/cooperatives/3.key tallyport-dev/cooperatives").exits(0);
    eventually("it has the new key", || shows("3:1", "10001.00"));
}

#[test]
fn a_supervisor_that_runs_starts_a_new_learner() {
    let scratch = Scratch::new();
    let (_dev, port) = (scratch.dev(TWO_SHARDS), Ports::reserve(1).unwrap());
    scratch.replicas().kill(ShardId(0).replica(0)).unwrap();
    move_to_machine(&scratch, "0-0");
    let _supervisor = Service::start(&scratch, SUPERVISE);
    all_vote_in_epoch(&scratch, 0);

    let made = scratch.json("amend --dir machine new-replica 1-0", 0);
    let (key, port) = (made["key"].as_str().unwrap(), port.first());
    scratch.json(&format!("amend nominate 1-0 --key {key} --address 127.0.0.1:{port}"), 0);
    scratch.shell("cp tallyport-dev/network.toml machine").exits(0);
    eventually("the learner listens", || listens(port));
}

#[test]
fn a_replica_whose_peers_are_all_down_hears_of_its_move_from_another_shard() {
    let scratch = Scratch::new();
    let (_dev, port) = (scratch.dev(TWO_SHARDS), Ports::reserve(1).unwrap());
    ShardId(1).replicas().for_each(|id| scratch.replicas().kill(id).unwrap());
    move_to_machine(&scratch, "1-0");
    amend_without_shard_1(&scratch, &format!("address 1-0 --address 127.0.0.1:{}", port.first()));

    let _squatter = TcpListener::bind(("127.0.0.1", scratch.port() + 7)).unwrap();
    let _supervisor = Service::start(&scratch, SUPERVISE);
    eventually("it listens at its new address", || listens(port.first()));
}

#[test]
fn a_backup_that_is_made_just_after_an_amendment_proves_itself_from_genesis() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(ONE_SHARD);
    let genesis = Arc::new(read_manifest(&scratch.path("tallyport-dev/network.toml")).unwrap());
    // The amendments also reach the store by themselves, every 2 s.
    for epoch in 1..=3 {
        scratch.json(&format!("amend limits 1 --accounts {epoch}00"), 0);
        dev.end(Signal::TERM);
        drop(dev);
        let store = open_store(scratch.path("tallyport-dev/archive").to_str().unwrap()).unwrap();
        let archives = [Archive::new(store, genesis.clone(), ShardId(0))];
        let (runtime, rng) = (Runtime::new().unwrap(), &mut rand::rng());
        let stored = runtime.block_on(archives[0].follow(rng)).unwrap();
        let found = runtime.block_on(Findings::of(&archives, rng)).unwrap();
        assert_eq!(found.spoiled, [""; 0]);
        assert!(found.latest.is_none_or(|it| it.epoch() <= stored), "amendment {epoch} is missing");
        dev = scratch.dev("");
    }
}

#[test]
fn a_shard_in_which_two_replicas_have_room_is_not_called_stalled() {
    let scratch = Scratch::new();
    let folder = load::create(&scratch, &[("unarchived_bytes", 16 << 10)]);
    let roomy = "sed -i '/^unarchived_bytes/s/=.*/= 1000000000/' tallyport-dev/replicas/?-[01]";
    scratch.shell(&format!("{roomy}/replica.toml")).exits(0);
    let dev = scratch.dev("");
    let console = console(&scratch, &dev);
    fail_the_store(&scratch);
    let _load = Load::start(&folder);
    eventually("status does not know", || {
        let ran = scratch.run("status");
        ran.code == Some(3) && ran.stdout.contains("may be stalled")
    });
    eventually("the console says that it serves, with two sound replicas", || {
        let metrics = console.get("/metrics").text();
        let says =
            |name, shard, value| metrics.contains(&format!("{name}{{shard=\"{shard}\"}} {value}"));
        folder.network().shards().any(|it| says("serving", it, 1) && says("sound_replicas", it, 2))
    });
}

#[test]
fn a_console_whose_only_key_is_turned_away_calls_no_shard_stalled() {
    let scratch = Scratch::new();
    let (_dev, port) = (scratch.dev(ONE_SHARD), Ports::reserve(1).unwrap());
    party(&scratch, "stale", 1);
    scratch.json("amend rekey 1", 0);
    let address = format!("127.0.0.1:{}", port.first());
    let _console =
        Service::start(&scratch, &format!("console --dir stale --as 1 --listen {address}"));
    let scrape = || scratch.shell(&format!("curl -sw ' %{{http_code}}' {address}/metrics")).stdout;
    eventually("it names the key", || scrape().ends_with("put the new one here 503"));
    scratch.shell("cp tallyport-dev/cooperatives/1.key stale/cooperatives").exits(0);
    eventually("it sees the shard", || scrape().contains("shard_serving{shard=\"0\"} 1"));
}

#[test]
fn a_restart_leaves_out_a_key_that_is_not_yet_or_no_longer_nominated() {
    let scratch = Scratch::new();
    let (_dev, ports) = (scratch.dev(TWO_SHARDS), Ports::reserve(2).unwrap());
    scratch.replicas().kill(ShardId(1).replica(0)).unwrap();
    move_to_machine(&scratch, "1-0");
    let _supervisor = Service::start(&scratch, SUPERVISE);
    all_vote_in_epoch(&scratch, 0);
    let restart = || {
        let ran = scratch.run("deploy restart --dir machine").exits(0);
        ran.says("0-0 is left out").says("1-0 votes again").says("1 replica.");
    };

    party(&scratch, "other", 1);
    let made = ["machine", "other"]
        .map(|it| scratch.json(&format!("amend --dir {it} new-replica 0-0"), 0));
    restart();
    for (made, port) in made.iter().zip(ports.first()..) {
        let key = made["key"].as_str().unwrap();
        scratch.json(&format!("amend nominate 0-0 --key {key} --address 127.0.0.1:{port}"), 0);
    }
    restart();
}

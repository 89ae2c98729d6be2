//! The gateway is killed, and its caller does what the problems tell it to.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::Stdio,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use rustix::process::{Resource, getrlimit, prlimit};
use serde_json::{Value, json};

use super::{
    caller::{Caller, Process, leg, payment},
    entries::{create_with_short_history, pay_everyone},
    keys::{new_gateway, uuid},
};
use crate::harness::{OPENING, Scratch, TWO_SHARDS, eventually, replica};

#[test]
fn a_transfer_that_is_pending_when_the_gateway_dies_is_no_failure_and_pays_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1");
    let (caller, replicas) = (Caller::spending(&scratch, 1), scratch.replicas());
    eventually("it is ready", || caller.get("/readyz").status == 200);

    let stalled = ["1-0", "1-1", "1-2"].map(replica);
    stalled.iter().for_each(|&id| replicas.pause(id).unwrap());
    let pending =
        caller.post("/v1/transfers?wait=0.5", "rent", &payment("1:1", "2:1", 100)).is(202);
    assert_eq!(pending["status"], "pending");
    gateway.kill();
    stalled.iter().for_each(|&id| replicas.resume(id).unwrap());

    gateway.restart();
    eventually("the payee is paid", || scratch.balance("2:1") == (OPENING + 100, 0));
    assert_eq!(caller.pay("rent", "1:1", "2:1", 100).is(200)["id"], pending["id"]);
    assert_eq!(scratch.balance("1:1"), (OPENING - 100, 0));
}

#[test]
fn a_transfer_that_was_accepted_and_never_sent_is_sent_after_a_restart_unasked() {
    let scratch = Scratch::new();
    scratch.create();
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let pending = caller.post("/v1/transfers?wait=0", "rent", &payment("1:1", "3:1", 100)).is(202);
    gateway.kill();

    // If the network is slow to start, the transfer expires. That too is an outcome.
    let _dev = scratch.dev("--no-gateways");
    gateway.restart();
    let lookup = format!("lookup {} --as 1 --json", pending["id"].as_str().unwrap());
    assert_ne!(scratch.run(&lookup).json()["outcome"].as_str().unwrap(), "unknown");
}

/// The power fails during a long write, of which the disk has all but one sector. Nobody was answered.
#[test]
fn a_gateway_starts_with_what_it_had_accepted_although_its_last_write_is_torn() {
    let scratch = Scratch::new();
    let journal = scratch.create().path().join("gateways/1/data/requests/0.jnl");
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let pay = |name, body| caller.post("/v1/transfers?wait=0", name, &body).is(202);
    let rent = pay("rent", payment("1:1", "2:1", 100));
    let answered = journal.with_file_name("answered");
    let before = fs::read(&answered).unwrap();
    let credits = Vec::from_iter((0..90).map(|member| leg(&format!("2:{member}"), 1)));
    pay("wages", json!({ "debits": [leg("1:1", 90)], "credits": credits }));
    gateway.kill();
    fs::write(answered, before).unwrap();
    let mut bytes = fs::read(&journal).unwrap();
    let end = (bytes.iter().rposition(|&byte| byte != 0).unwrap() - 64) / 512 * 512;
    bytes[end - 512..end].fill(0);
    fs::write(&journal, bytes).unwrap();

    gateway.restart();
    caller.get(&format!("/v1/transfers/{}", rent["id"].as_str().unwrap())).is(200);
    pay("fees", payment("1:1", "2:1", 1));
}

/// The damage is to the last write, to an earlier one, or to a sector on which `fjall` would end the journal.
#[test]
fn a_gateway_does_not_start_as_if_it_had_never_accepted_what_its_disk_has_spoiled() {
    let damages: [fn(&mut [u8]); 3] = [
        |journal| journal[journal.len() - 100] ^= 1,
        |journal| journal[512..1_024].fill(0),
        |journal| journal[12_288..12_800].fill(0),
    ];
    for damage in damages {
        let scratch = Scratch::new();
        let journal = scratch.create().path().join("gateways/1/data/requests/0.jnl");
        let mut gateway = Process::start(&scratch, "--as 1");
        let caller = Caller::spending(&scratch, 1);
        for name in 0..8 {
            let body = payment("1:1", "2:1", 1);
            caller.post("/v1/transfers?wait=0", &format!("rent{name}"), &body).is(202);
        }
        gateway.kill();
        assert_damage_is_noticed(&scratch, &journal, damage);
    }
}

/// The gateway is killed after its journal's sync, and before it has counted that write. A repeat finds the request on file.
#[test]
fn nor_if_the_202_was_for_a_repeat_after_a_restart() {
    let scratch = Scratch::new();
    let journal = scratch.create().path().join("gateways/1/data/requests/0.jnl");
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let credits = Vec::from_iter((0..90).map(|member| leg(&format!("2:{member}"), 1)));
    let (key, body) = (uuid(0), json!({ "debits": [leg("1:1", 90)], "credits": credits }));
    let answered = journal.with_file_name("answered");
    let before = fs::read(&answered).unwrap();
    caller.post("/v1/transfers?wait=0", &key, &body).is(202);
    gateway.kill();
    fs::write(answered, before).unwrap();

    gateway.restart();
    caller.post("/v1/transfers?wait=0", &key, &body).is(202);
    gateway.kill();
    assert_damage_is_noticed(&scratch, &journal, |journal| journal[512..].fill(0));
}

/// The journal is split before its last write, as if a new one had been begun there. So the count is whole.
#[test]
fn nor_if_the_damage_is_to_a_journal_that_another_has_followed() {
    let scratch = Scratch::new();
    let journal = scratch.create().path().join("gateways/1/data/requests/0.jnl");
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let written = || {
        let mut bytes = fs::read(&journal).unwrap();
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        bytes
    };
    let [older, both] = ["rent", "fees"].map(|key| {
        caller.post("/v1/transfers?wait=0", key, &payment("1:1", "2:1", 100)).is(202);
        written()
    });
    gateway.kill();
    fs::write(&journal, &older).unwrap();
    fs::write(journal.with_file_name("1.jnl"), &both[older.len()..]).unwrap();
    assert_damage_is_noticed(&scratch, &journal, |journal| journal[512..].fill(0));
}

/// The journal still takes writes, as one does whose last block has room.
#[test]
fn a_request_gets_no_202_while_the_disk_refuses_its_count() {
    let scratch = Scratch::new();
    let answered = scratch.create().path().join("gateways/1/data/requests/answered");
    let mut gateway = Process::start(&scratch, "--as 1");
    gateway.kill();
    fs::remove_file(&answered).unwrap();
    std::os::unix::fs::symlink("/dev/full", &answered).unwrap();
    gateway.restart();
    let caller = Caller::spending(&scratch, 1);
    let pay = || caller.post("/v1/transfers?wait=0", "rent", &payment("1:1", "2:1", 100));
    for _ in 0..2 {
        pay().is(503);
    }

    fs::remove_file(&answered).unwrap();
    eventually("it is accepted", || pay().status == 202);
}

fn assert_damage_is_noticed(scratch: &Scratch, journal: &Path, damage: fn(&mut [u8])) {
    let mut bytes = fs::read(journal).unwrap();
    let last = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    damage(&mut bytes[..=last]);
    fs::write(journal, bytes).unwrap();

    for _ in 0..2 {
        let mut command = scratch.command("gateway --as 1 --listen 127.0.0.1:0");
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let said = BufReader::new(child.stdout.take().unwrap()).lines().next();
        child.kill().unwrap();
        let log = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
        assert!(said.is_none() && log.contains("has lost requests"), "{said:?} {log}");
    }
}

/// Under the usual rules, that takes a minute and 16,384 ids.
#[test]
fn a_transfer_that_was_accepted_gets_a_receipt_though_home_has_since_forgotten_its_time() {
    let scratch = Scratch::new();
    scratch.create_with_rules(|rules| (rules.remembered_ids, rules.outage_grace_ms) = (4, 0));
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let [before, key, after] = [-51, -50, -49].map(uuid);
    caller.post("/v1/transfers?wait=0", &key, &payment("1:1", "2:1", 100)).is(202);
    gateway.kill();

    let _dev = scratch.dev("--no-gateways");
    let (_other, other) = new_gateway(&scratch, "other");
    eventually("it is ready", || other.get("/readyz").status == 200);
    let pay = |key: &str| other.post("/v1/transfers?wait=60", key, &payment("1:2", "2:2", 1));
    [before, after].iter().for_each(|key| assert!([200, 402].contains(&pay(key).status)));
    // By then all three keys have expired.
    thread::sleep(Duration::from_secs(12));
    (0..8).for_each(|_| _ = pay(&uuid(0)).is(200));

    gateway.restart();
    let repeated = caller.post("/v1/transfers?wait=30", &key, &payment("1:1", "2:1", 100));
    let receipt = caller.get(&format!("/v1/receipts/{key}"));
    assert_eq!(receipt.status, 200, "it has no receipt, and ended in {}", repeated.text());
    fs::write(scratch.path("receipt"), receipt.body).unwrap();
    scratch.run("verify receipt").exits(1);
}

/// A limit on the size of files stands for a quota: writes fail, though the disk says that it has room.
#[test]
fn a_gateway_starts_over_its_quota_and_goes_on_with_what_it_had_accepted_once_it_may_write() {
    let scratch = Scratch::new();
    scratch.create();
    let quota = "trap '' XFSZ; exec 2>/dev/null; if [ -e over ]; then ulimit -S -f 0; fi";
    let mut gateway = Process::start_after(&scratch, "--as 1", quota);
    let caller = Caller::spending(&scratch, 1);
    let key = uuid(0);
    caller.post("/v1/transfers?wait=0", &key, &payment("1:1", "2:1", 100)).is(202);
    fs::write(scratch.path("over"), "").unwrap();
    gateway.restart();

    let _dev = scratch.dev("--no-gateways");
    caller.pay("rent", "1:2", "2:2", 1).is(200);
    caller.get("/readyz").is_problem(503, "unavailable");
    prlimit(Some(gateway.pid()), Resource::Fsize, getrlimit(Resource::Fsize)).unwrap();
    eventually("it is ready", || caller.get("/readyz").status == 200);
    caller.get(&format!("/v1/transfers/{key}")).is(200);
}

#[test]
fn transfers_repeated_through_many_kills_pay_once_each() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);

    let (stop, next) = (AtomicBool::new(false), AtomicU64::new(0));
    let pay_on = || {
        let keys = std::iter::from_fn(|| (!stop.load(SeqCst)).then(|| next.fetch_add(1, SeqCst)));
        Vec::from_iter(keys.map(|key| (key, insist(&caller, key))))
    };
    let paid = thread::scope(|scope| {
        let payers = [(); 8].map(|()| scope.spawn(pay_on));
        for _ in 0..5 {
            let before = next.load(SeqCst);
            eventually("more have been paid", || next.load(SeqCst) >= before + 16);
            gateway.restart();
        }
        stop.store(true, SeqCst);
        Vec::from_iter(payers.into_iter().flat_map(|payer| payer.join().unwrap()))
    });

    gateway.restart();
    assert!(paid.iter().all(|(key, transfer)| insist(&caller, *key) == *transfer));
    let count = BTreeSet::from_iter(paid.iter().map(|(_, made)| made["id"].as_str())).len() as u64;
    assert_eq!(count, next.into_inner());
    assert_eq!(scratch.balance("1:1"), (OPENING - count, 0));
    assert_eq!(scratch.balance("2:1"), (OPENING + count, 0));
}

/// Putting the gateway's data back is a kill just before the outcome came, at a moment of our choice.
#[test]
fn a_transfer_whose_outcome_a_gateway_lost_long_ago_is_found_and_not_paid_again() {
    let scratch = Scratch::new();
    create_with_short_history(&scratch);
    let _dev = scratch.dev("--gateways 1");
    let mut gateway = Process::start(&scratch, "--as 3");
    let (caller, replicas) = (Caller::spending(&scratch, 3), scratch.replicas());
    let pay = |wait| {
        caller.post(&format!("/v1/transfers?wait={wait}"), "rent", &payment("3:1", "3:2", 1))
    };
    replicas.folder().replicas().for_each(|id| replicas.pause(id).unwrap());
    pay(0).is(202);
    gateway.kill();
    scratch.shell("cp -a tallyport-dev/gateways/3/data pending").exits(0);
    replicas.folder().replicas().for_each(|id| replicas.resume(id).unwrap());
    gateway.restart();
    pay(60).is(200);

    gateway.kill();
    pay_everyone(&Caller::spending(&scratch, 1), 2, 20);
    scratch
        .shell("rm -r tallyport-dev/gateways/3/data; mv pending tallyport-dev/gateways/3/data")
        .exits(0);
    gateway.restart();
    assert_eq!(pay(60).is(200)["status"], "committed");
    assert_eq!(caller.balance("3:1"), OPENING - 1);
}

#[test]
fn a_gateway_that_is_killed_at_any_step_of_its_first_start_can_start_again() {
    let scratch = Scratch::new();
    let data = scratch.create().path().join("gateways/1/data");
    drop(Process::start(&scratch, "--as 1"));
    let (steps, url) = (count_files(&data), data.with_file_name("url"));
    for step in 1..steps {
        fs::remove_dir_all(&data).unwrap();
        fs::remove_file(&url).unwrap();
        let mut command = scratch.command("gateway --as 1 --listen 127.0.0.1:0");
        let mut first = command.stdout(Stdio::null()).spawn().unwrap();
        while count_files(&data) < step && !url.exists() {
            assert!(first.try_wait().unwrap().is_none(), "the gateway ended");
        }
        first.kill().unwrap();
        first.wait().unwrap();
        drop(Process::start(&scratch, "--as 1"));
    }
}

/// How many files and folders there are in a folder, at any depth.
fn count_files(folder: &Path) -> usize {
    folder.read_dir().into_iter().flatten().flatten().map(|it| 1 + count_files(&it.path())).sum()
}

/// Pays 1, and repeats the request until it is committed.
fn insist(caller: &Caller, key: u64) -> Value {
    let mut reply = None;
    eventually("there is an outcome", || {
        reply = caller.try_post("/v1/transfers", &key.to_string(), &payment("1:1", "2:1", 1));
        reply.as_ref().is_some_and(|reply| ![202, 429, 503].contains(&reply.status))
    });
    reply.unwrap().is(200)
}

/// Replicas that have all been put back to their beginning are as stale as replicas can be. Their store
/// goes back with them, since none would vote while it proved a later block.
#[test]
fn after_a_restart_no_balance_is_older_than_a_transfer_that_was_shown() {
    let scratch = Scratch::new();
    let replicas = scratch.create().path().join("replicas");
    scratch.shell("cp -a tallyport-dev/replicas new-replicas").exits(0);
    let dev = scratch.dev("--no-gateways");
    let mut gateway = Process::start(&scratch, "--as 1");
    let caller = Caller::spending(&scratch, 1);
    let mut heights = (0..).map(|key| insist(&caller, key)["heights"]["0"].as_u64().unwrap());
    let shown = heights.find(|&height| height > 40).unwrap();
    gateway.kill();
    drop(dev);

    fs::remove_dir_all(&replicas).unwrap();
    fs::remove_dir_all(replicas.with_file_name("archive")).unwrap();
    fs::rename(scratch.path("new-replicas"), replicas).unwrap();
    // A store that has a later block would keep them from voting.
    scratch.shell("rm -rf tallyport-dev/archive").exits(0);
    // So would the gateway's header. A file of the first release has only the height.
    scratch.shell("truncate -s 16 tallyport-dev/gateways/1/data/height").exits(0);
    gateway.restart();
    let _dev = scratch.dev("--no-gateways");
    let reply = caller.get("/v1/accounts/1:1");
    assert!(
        reply.status == 503 || reply.is(200)["height"].as_u64() >= Some(shown),
        "{}",
        reply.text()
    );
}

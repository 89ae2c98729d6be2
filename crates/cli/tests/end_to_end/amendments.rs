//! Amendments to a network of real processes, and everyone following them.

use std::fs;

use futures::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config};
use tallyport_net::tcp::MAX_CLIENTS_PER_GRANTOR;
use tallyport_protocol::{CooperativeId, Network};

use crate::{
    archive::load::{self, Load},
    deployment::Deployment,
    format_1,
    gateway::caller::{Caller, Process},
    harness::{Dev, ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually, replica},
};

pub const MANUAL: &str = include_str!("../../../../docs/amendments.md");

/// Makes a folder with one cooperative's present key, and the manifest of genesis.
pub fn party(scratch: &Scratch, name: &str, cooperative: u32) {
    let manifest = fs::read_to_string(scratch.path("tallyport-dev/network.toml")).unwrap();
    let key = format!("cooperatives/{cooperative}.key");
    scratch
        .shell(&format!("mkdir -p {name}/cooperatives && cp tallyport-dev/{key} {name}/{key}"))
        .exits(0);
    let genesis = Network::from_toml(&manifest).unwrap().at_genesis().to_toml();
    fs::write(scratch.path(&format!("{name}/network.toml")), genesis).unwrap();
}

/// The console that `dev` runs.
pub fn console(scratch: &Scratch, dev: &Dev) -> Caller {
    let output = dev.output();
    let link = output.lines().find_map(|line| line.strip_prefix("The console is at ")).unwrap();
    let (url, token) = link.split_once("/#token=").unwrap();
    Caller { url: url.into(), token: Some(token.into()), ..Caller::spending(scratch, 1) }
}

pub const RESUBMIT: &str = "submit tallyport-dev/council/proposal.toml";

/// Amends while shard 1 is down, and returns the answer in which no other shard lags. Each run waits
/// its whole timeout for shard 1, so that is short until shard 0 has missed it.
#[track_caller]
pub fn amend_without_shard_1(scratch: &Scratch, mut arguments: &str) -> Value {
    for timeout_s in [4, 8, 16] {
        let answer = scratch.json(&format!("amend --timeout {timeout_s} {arguments}"), 3);
        match &answer["lagging_shards"] {
            // It ran out of time before it had submitted anything.
            Value::Null => {}
            lagging if *lagging == json!([0, 1]) && arguments.starts_with("submit") => {}
            lagging if *lagging == json!([0, 1]) => arguments = RESUBMIT,
            lagging => {
                assert_eq!(*lagging, json!([1]));
                return answer;
            }
        }
    }
    panic!("shard 0 never showed the amendment");
}

pub fn all_vote_in_epoch(scratch: &Scratch, epoch: u64) {
    eventually("every replica votes in the epoch", || {
        let status = scratch.run("status --json").json();
        let is_there =
            |it: &Value| it["voting"] == 7 && it["epoch"] == epoch && it["serving"] == true;
        status["epoch"] == epoch && status["shards"].as_array().unwrap().iter().all(is_there)
    });
}

#[test]
fn each_change_is_one_command_and_the_gateways_follow() {
    let scratch = Scratch::new();
    let dev = scratch.dev(TWO_SHARDS);
    let gateway = Caller::spending(&scratch, 1);
    gateway.pay("before", "1:0", "2:0", 1).is(200);
    scratch.json("transfer --from 0:0=1.00 --to 1:1=1.00 --receipt old.receipt", 0);

    assert_eq!(scratch.json("amend suspend 2", 0)["epoch"], 1);
    gateway.pay("suspended", "1:0", "2:0", 1).is_problem(402, "cooperative_suspended");
    assert_eq!(
        scratch.abort_reason("transfer --from 2:0=1.00 --to 0:0=1.00"),
        "cooperative_suspended"
    );
    assert_eq!(scratch.balance("2:0"), (OPENING + 1, 0));
    scratch.json("amend reinstate 2", 0);
    gateway.pay("reinstated", "1:0", "2:0", 1).is(200);

    party(&scratch, "thief", 1);
    let _stolen = Process::start(&scratch, "--dir thief --as 1");
    let thief = Caller::with(&scratch, "thief", 1, "spend.token");
    assert_eq!(thief.balance("1:5"), OPENING);
    scratch.json("amend replace-key 1", 0);
    gateway.pay("rekeyed", "1:0", "2:0", 1).is(200);
    assert_ne!(thief.get("/v1/accounts/1:5").status, 200);
    assert_ne!(
        scratch.run("transfer --dir thief --timeout 2 --from 1:5=1.00 --to 3:5=1.00").code,
        Some(0)
    );
    assert_eq!(scratch.balance("1:5"), (OPENING, 0));

    scratch.json("amend auditor", 0);
    console(&scratch, &dev).get("/api/accounts/1:5").is(200);
    scratch.json("amend currency EUR", 0);
    scratch.run("amend currency CHF").exits(2).says("EUR for good");
    scratch.json("audit", 0);
    scratch.run("status").exits(0).says("in epoch 5");
    eventually("the console shows the amended charter", || {
        let shown = console(&scratch, &dev).get("/api/network").is(200);
        let charter = &shown["picture"]["charter"];
        assert_eq!(charter["members"].as_array().unwrap().len(), 4);
        charter["epoch"] == 5 && charter["currency"] == "EUR" && charter["pending_on"] == json!([])
    });
    scratch.run("amend show").exits(0).says("Cooperative 2 is suspended");
    scratch.json("transfer --from 0:0=1.00 --to 1:1=1.00 --receipt new.receipt", 0);
    scratch.json("verify old.receipt", 0);
    scratch.json("verify new.receipt", 0);
    party(&scratch, "offline", 0);
    scratch
        .run("verify --network offline/network.toml new.receipt")
        .exits(1)
        .says("may lack an amendment");
}

#[test]
fn a_cooperative_joins_and_a_gateway_that_slept_through_ten_amendments_pays_it() {
    let scratch = Scratch::new();
    let dev = scratch.dev(TWO_SHARDS);
    party(&scratch, "sleeper", 3);
    let sleeper = Process::start(&scratch, "--dir sleeper --as 3");
    let payer = Caller::with(&scratch, "sleeper", 3, "spend.token");
    payer.pay("early", "3:0", "4:1", 500).is_problem(402, "unknown_account");
    sleeper.signal(Signal::STOP);
    for number in 4..14 {
        assert_eq!(scratch.json("amend admit-cooperative", 0)["cooperative"], number);
    }
    party(&scratch, "newcomer", 4);
    let _newcomer = Process::start(&scratch, "--dir newcomer --as 4");
    let payee = Caller::with(&scratch, "newcomer", 4, "spend.token");
    scratch.json("account open 4:1", 0);
    sleeper.signal(Signal::CONT);
    payer.pay("welcome", "3:0", "4:1", 500).is(200);
    payee.pay("thanks", "4:1", "1:0", 200).is(200);
    assert_eq!(payee.get("/v1/statement").is(200)["data"].as_array().unwrap().len(), 2);

    party(&scratch, "clerk", 1);
    scratch.json("transfer --dir clerk --from 1:1=1.00 --to 4:1=1.00 --receipt paid.receipt", 0);
    scratch.json("verify --network clerk/network.toml paid.receipt", 0);
    assert_eq!(scratch.balance("4:1"), (400, 0));
    console(&scratch, &dev).get("/api/accounts/4:1").is(200);
    for command in [
        "statement 4",
        "balance 4:1",
        "audit",
        "archive export --balances-only --live --archive tallyport-dev/archive --out out",
    ] {
        party(&scratch, "auditor", 0);
        scratch.shell("cp tallyport-dev/auditor.key auditor").exits(0);
        scratch.json(&format!("{command} --dir auditor"), 0);
    }
}

#[test]
fn amendments_under_load_survive_restarts_an_empty_disk_and_are_in_the_archive() {
    let scratch = Scratch::new();
    let folder = load::create(&scratch, &[]);
    let mut dev = scratch.dev("--no-gateways");
    let (mut load, replicas) = (Load::start(&folder), scratch.replicas());
    load.commit(200);
    for name in ["0-1", "1-4"] {
        replicas.kill(replica(name)).unwrap();
    }
    fs::remove_dir_all(scratch.path("tallyport-dev/replicas/1-4/data")).unwrap();
    for change in
        ["suspend 2", "reinstate 2", "admit-cooperative", "agent", "limits 1 --accounts 500"]
            .repeat(2)
    {
        scratch.json(&format!("amend {change}"), 0);
        load.commit(50);
    }
    for name in ["0-1", "1-4"] {
        replicas.restart(replica(name)).unwrap();
    }
    all_vote_in_epoch(&scratch, 10);
    load.commit(200);
    replicas.stop();
    dev.end(Signal::TERM);
    drop(dev);
    let _dev = scratch.dev("--no-gateways");
    load.commit(200);
    load.stop();
    load.assert_nothing_is_lost();
    scratch.json("audit", 0);

    party(&scratch, "reader", 0);
    let report = scratch.json("archive verify --dir reader --archive tallyport-dev/archive", 0);
    assert_eq!([0, 1].map(|shard| &report["shards"][shard]["amendments"]), [10, 10]);
}

#[test]
fn a_shard_that_was_down_takes_the_amendments_from_the_others() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let (replicas, down) = (scratch.replicas(), tallyport_protocol::ShardId(1).replicas());
    down.clone().for_each(|id| replicas.kill(id).unwrap());
    for change in ["suspend 1", "suspend 3", "reinstate 1"] {
        amend_without_shard_1(&scratch, change);
    }
    down.for_each(|id| replicas.restart(id).unwrap());
    all_vote_in_epoch(&scratch, 3);
    assert_eq!(
        scratch.abort_reason("transfer --from 1:0=1.00 --to 3:0=1.00"),
        "cooperative_suspended"
    );
    scratch.json("transfer --from 1:0=1.00 --to 0:0=1.00", 0);
    replicas.stop();
}

#[test]
fn a_split_council_gives_its_round_up_and_no_false_proposal_changes_anything() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    party(&scratch, "offline", 0);
    fs::remove_dir_all(scratch.path("offline/cooperatives")).unwrap();
    let sign = |file: &str, member: u16| {
        scratch.run(&format!(
            "amend --dir offline sign {file} --key tallyport-dev/council/{member}.key"
        ))
    };
    let edit = |from: &str, to: &str, old: &str, new: &str| {
        let text = fs::read_to_string(scratch.path(from)).unwrap();
        assert!(text.contains(old), "{text}");
        fs::write(scratch.path(to), text.replace(old, new)).unwrap();
    };
    scratch.run("amend suspend 9 --propose none").exits(2).says("no cooperative 9");
    scratch.run("amend admit-cooperative --propose none").exits(2).says("needs --key");
    scratch.run("amend limits 0 --accounts 99000000").exits(2).says("shard 0's limits add up");
    scratch.run("amend suspend 0 --propose a").exits(0).says("Cooperative 0 is suspended");
    scratch.run("amend suspend 1 --propose b").exits(0);
    for (old, new, why) in [
        ("number = 1", "number = 2", "amendment 1 must come first"),
        ("round = 0", "round = 1", "does not prove that shard 0 has given round 0 up"),
        ("cooperative = 0", "cooperative = 9", "no cooperative 9"),
    ] {
        edit("a", "edited", old, new);
        sign("edited", 0).exits(2).says(why);
    }
    scratch
        .run("amend sign a --key tallyport-dev/auditor.key")
        .exits(2)
        .says("is not one of those that sign");
    for (file, member) in [("a", 0), ("a", 0), ("a", 1), ("b", 2)] {
        sign(file, member).exits(0);
    }
    sign("b", 1).exits(2).says("has signed another amendment 1 in round 0");
    scratch.run("amend submit a").exits(2).says("2 of the 3 signatures");
    scratch.run("amend submit a b").exits(2).says("different proposals");
    sign("a", 3).exits(0).says("it can be submitted");
    edit("a", "edited", "cooperative = 0", "cooperative = 2");
    scratch.run("amend submit edited").exits(2).says("is false");

    scratch.run("amend give-up").exits(0).says("Given up");
    scratch.run("amend submit a").exits(2).says("has been given up");
    assert_eq!(scratch.json("status", 0)["epoch"], 0);
    scratch.run("amend suspend 1 --propose c").exits(0).says("round 1");
    scratch.run("amend suspend 3 --propose c").exits(0).says("Cooperative 1 is suspended");
    fs::copy(scratch.path("c"), scratch.path("copy")).unwrap();
    for (file, member) in [("c", 0), ("c", 1), ("copy", 2)] {
        sign(file, member).exits(0);
    }
    scratch.run("amend submit c copy").exits(0).says("in epoch 1");
    scratch.run("amend submit c copy").exits(0).says("in epoch 1");
    scratch.run("amend submit a").exits(2).says("number 1 has been used");
    assert_eq!(scratch.json("amend show", 0)["suspended"], json!([1, 3]));
    scratch.run("amend reinstate 1 --propose d").exits(0);
    sign("d", 0).exits(0).says("amendment 2");
}

/// A fence bars every earlier round too, so one of the last round would bar all amendments for good.
#[test]
fn a_member_gives_up_only_a_round_that_has_opened() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    scratch.run("amend give-up --propose fence").exits(0);
    let text = fs::read_to_string(scratch.path("fence")).unwrap();
    let last = text.replace("round = 0", &format!("round = {}", u32::MAX));
    fs::write(scratch.path("last"), last).unwrap();
    scratch.run("amend sign last").exits(2).says("does not prove that shard 0 has given round");

    scratch.run("amend give-up").exits(0).says("Given up");
    scratch.run("amend give-up").exits(0).says("Given up");
    scratch.run("amend suspend 1 --propose next").exits(0).says("round 2");
}

#[test]
fn a_folder_with_too_few_members_or_a_stopped_network_signs_nothing() {
    let scratch = Scratch::new();
    drop(scratch.dev(ONE_SHARD));
    scratch.run("amend suspend 1").exits(3).says("nothing was signed");
    scratch.shell("rm tallyport-dev/council/[01].key").exits(0);
    scratch.run("amend suspend 1").exits(2).says("--propose FILE");
    assert!(!scratch.path("tallyport-dev/council/2.key.signed").exists());
}

#[test]
fn an_upgraded_folder_gets_its_council_with_its_first_change() {
    let scratch = Scratch::new();
    format_1::unpack(&scratch);
    scratch.run("upgrade").exits(0);
    let _dev = scratch.dev("");
    let newcomer = scratch.json("amend admit-cooperative", 0)["cooperative"].clone();
    scratch.json(&format!("account open {newcomer}:1"), 0);
    scratch.json(&format!("transfer --from 1:1=0.01 --to {newcomer}:1=0.01"), 0);
    scratch.json(&format!("amend suspend {newcomer}"), 0);
    let shown = scratch.json("amend show", 0);
    assert_eq!((&shown["epoch"], &shown["council"]["threshold"]), (&json!(2), &json!(3)));
    scratch.run("verify commit.receipt").exits(0);
    scratch.json("audit", 0);
    // The backup still has a snapshot of format 1, which knows nothing of the newcomer.
    scratch.json("archive verify --live", 0);
}

#[test]
fn the_manual_gives_a_deployment_a_council_a_new_member_and_a_new_key() {
    let mut deployment = Deployment::before("## Upgrading");
    deployment.wait_until_all_vote();
    deployment.follow(MANUAL);
    let host = deployment.hosts[0].clone();
    deployment.stop(&host);
    deployment.start(&host);
    deployment.wait_until_all_vote();
}

#[test]
fn each_party_to_a_charter_makes_its_own_keys() {
    let deployment = Deployment::before("## 2.");
    let run = |line: &str| deployment.scratch.shell(&format!("tallyport {line}"));
    run("deploy plan --machines machines.csv --shards 2 --cooperatives 2 --council 2 --agent --currency EUR").exits(0).says("any 2 can");
    let mut parties = Vec::from_iter(deployment.hosts.iter().map(|host| format!("--host {host}")));
    parties
        .extend(["--cooperative 0-1", "--auditor --agent", "--council-member 0"].map(String::from));
    for (number, flags) in parties.iter().enumerate() {
        run(&format!("deploy keygen --dir party-{number} {flags}")).exits(0);
    }
    let assemble = "deploy assemble --round-trip-ms 20 party-*/part.toml";
    run(assemble).exits(2).says("no part has a key for council member 1");
    run("deploy keygen --dir party-last --council-member 2").exits(2).says("no place for");
    run("deploy keygen --dir party-last --council-member 1").exits(0);
    run("deploy keygen --dir rightful --council-member 1").exits(0);
    run(assemble).exits(0);
    run("deploy join --dir rightful")
        .exits(2)
        .says("the key that was made here for council member 1");
    run("deploy join --dir party-last").exits(0).says("Its currency is EUR");
    run("deploy join --dir party-8").exits(0).says("the recovery of cooperative 1");

    run("amend --dir party-last suspend 1 --propose a").exits(0);
    run("amend --dir party-last suspend 0 --propose b").exits(0);
    run("amend --dir party-last sign a").exits(0).says("signed by member 1");
    run("deploy restore --dir restored --from party-last").exits(0);
    run("amend --dir restored sign b").exits(2).says("has signed another");
}

#[test]
fn money_is_issued_and_redeemed_once_for_each_consent() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let opening = scratch.json("audit", 0)["total"].as_u64().unwrap();
    let issued = scratch.json("amend issue 1:7=5.00 --receipt issue.receipt", 0);
    assert_eq!(scratch.json("verify issue.receipt", 0)["purpose"], "issue");
    for verb in ["retry", "lookup"] {
        scratch.json(&format!("{verb} {}", issued["name"].as_str().unwrap()), 0);
    }
    scratch.json("amend redeem 1:7=2.00", 0);
    scratch.run("amend issue 1:7=2000000000.00").exits(1).says("the council's limit");

    party(&scratch, "own", 1);
    scratch.shell("mkdir agent && cp tallyport-dev/agent.key own/network.toml agent").exits(0);
    scratch.run("amend issue 1:7=1.00 --dir own").exits(2).says("agent");
    let key = scratch.json("key", 0)["key"].as_str().unwrap().to_owned();
    let signed =
        scratch.json(&format!("amend issue 1:7=1.00 --key {key} --dir agent --sign-only"), 0);
    let flags = format!("--key {key} --dir own --consent {}", signed["consent"].as_str().unwrap());
    scratch.run(&format!("amend issue 1:7=9.00 {flags}")).exits(3).says("sent nothing");
    for _ in 0..2 {
        scratch.json(&format!("amend issue 1:7=1.00 {flags}"), 0);
        fs::remove_dir_all(scratch.path("own/client")).unwrap();
    }

    assert_eq!(scratch.balance("1:7"), (OPENING + 400, 0));
    let audit = scratch.json("audit", 0);
    assert_eq!((&audit["total"], &audit["issued"]), (&json!(opening + 400), &json!(400)));
    scratch.run("statement 1:7").exits(0).says("5.00").says("2.00");
    scratch.json("archive export --live --balances-only --out closing", 0);
    let gateway = Caller::spending(&scratch, 1);
    gateway.get(&format!("/v1/transfers/{key}")).is(200);
    let statement = gateway.get("/v1/accounts/1:7/statement").is(200);
    assert_eq!(statement["data"].as_array().unwrap().len(), 3);
}

#[test]
fn attack_a4_a_cooperative_shuts_out_a_thief_who_holds_all_of_its_seats() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let (gateway, replicas) = (Caller::spending(&scratch, 1), scratch.replicas());
    gateway.pay("before", "1:0", "2:0", 1).is(200);
    party(&scratch, "thief", 1);
    replicas.kill(replica("0-3")).unwrap();
    let stolen = NetworkFolder::open(&scratch.path("thief")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let squat = |_| {
        let credentials = stolen.credentials_of([CooperativeId(1)]).unwrap();
        let config = Config { stands_witness: true, ..Config::default() };
        Client::connect(stolen.network().clone(), credentials, config).unwrap()
    };
    let squatters = Vec::from_iter((0..=MAX_CLIENTS_PER_GRANTOR).map(squat));
    let seated = |at| {
        let answers = runtime.block_on(join_all(squatters.iter().map(|it| it.status(at))));
        answers.iter().flatten().count()
    };
    eventually("the thief has the seats", || seated(replica("1-0")) >= MAX_CLIENTS_PER_GRANTOR - 2);

    scratch.run("amend --dir thief rekey 1 --recovery-key thief/cooperatives/1.key").exits(2);
    assert_eq!(scratch.json("amend rekey 1", 0)["cooperative"], 1);
    assert_eq!(seated(replica("1-0")), 0);
    gateway.pay("after", "1:0", "2:0", 1).is(200);
    scratch.json("transfer --from 0:0=1.00 --from 1:1=1.00 --to 2:1=2.00", 0);
    let theft = scratch.run("transfer --dir thief --timeout 2 --from 1:5=1.00 --to 3:5=1.00");
    assert_ne!(theft.code, Some(0));
    assert_eq!(scratch.balance("1:5"), (OPENING, 0));

    // A new recovery key would void the rekey.
    let old = stolen.network().cooperative(CooperativeId(1)).unwrap().key;
    scratch.run(&format!("amend replace-key 1 --key {old}")).exits(2).says("may be stolen");

    // Another machine needs only the new key, and a replica that was down hears of it.
    party(&scratch, "branch", 1);
    scratch.json("transfer --dir branch --from 1:5=1.00 --to 2:5=1.00", 0);
    replicas.restart(replica("0-3")).unwrap();
    all_vote_in_epoch(&scratch, 0);
    assert_eq!(seated(replica("0-3")), 0);
    scratch.json("audit", 0);
}

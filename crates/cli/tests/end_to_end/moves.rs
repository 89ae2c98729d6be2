//! Cooperatives that move to other shards of a network of real processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    iter,
    process::Stdio,
    sync::{
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use itertools::Itertools;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyport_client::unix_ms;
use tallyport_protocol::{STAY_HEIGHTS, ShardId};

use crate::{
    amendments::party,
    archive::{
        load::{self, Load},
        way_back::webhook_receiver,
    },
    gateway::{
        caller::{Caller, Process, Reply, payment},
        entries::Feed,
        iso20022::write_payment,
        transfers::propose,
    },
    harness::{OPENING, PATIENCE, Scratch, TWO_SHARDS, eventually, replica},
};

const AMEND: &str = "amend --timeout 100";

fn seen(reply: &Reply) -> u64 {
    let value = reply.head.lines().find_map(|it| it.strip_prefix("tallyport-seen: "));
    value.unwrap().parse().unwrap()
}

/// Repeats a call for as long as it has no outcome, as the manual says.
fn insist(mut call: impl FnMut() -> Reply) -> Reply {
    let mut reply = None;
    eventually("it has an outcome", || ![202, 429, 503].contains(&reply.insert(call()).status));
    reply.unwrap()
}

/// Sets its flag when it is dropped, so that a failure ends the other threads.
pub struct Ending<'a>(pub &'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Pays 1 from 1:99, which nobody else touches, at each gateway in turn. The other one must then show it.
fn pay_and_read(gateways: [&Caller; 2], paid: &AtomicU64, is_ending: &AtomicBool) {
    let mut highest = 0;
    for turn in (0..).take_while(|_| !is_ending.load(Relaxed)) {
        let reply = insist(|| gateways[turn % 2].pay(&format!("turn-{turn}"), "1:99", "0:99", 1));
        assert!([200, 402].contains(&reply.status), "{}", reply.text());
        paid.fetch_add((reply.status == 200).into(), Relaxed);
        highest = seen(&reply).max(highest);

        let mut reader = gateways[(turn + 1) % 2].clone();
        reader.flags = vec!["--header".into(), format!("Tallyport-Seen: {highest}")];
        let reply = insist(|| reader.get("/v1/accounts/1:99"));
        assert_eq!(reply.is(200)["balance"], OPENING - paid.load(Relaxed));
        assert!(seen(&reply) >= highest);
        highest = seen(&reply);
    }
}

/// Runs the command until it has said this, and kills it.
fn kill_after(scratch: &Scratch, arguments: &str, words: &str) {
    let mut run = scratch.command(arguments).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(lines.any(|it| it.unwrap().contains(words)), "it never said {words}");
    run.kill().unwrap();
    run.wait().unwrap();
}

#[test]
fn a_cooperative_moves_to_a_new_shard_and_back_under_load() {
    let scratch = Scratch::new();
    let folder = load::create(&scratch, &[]);
    let _dev = scratch.dev("--gateways 1");
    party(&scratch, "second", 1);
    let (url, posts) = webhook_receiver();
    scratch.json(&format!("webhook set {url} --dir second --as 1 --after-entry 0"), 0);
    let mut process = Process::start(&scratch, "--dir second --as 1");
    let first = Caller::spending(&scratch, 1);
    let second = Caller::with(&scratch, "second", 1, "spend.token");
    let (mut load, replicas) = (Load::start(&folder), scratch.replicas());
    let (paid, is_ending) = (AtomicU64::new(0), AtomicBool::new(false));
    let patient = Caller { flags: vec!["--max-time".into(), "3600".into()], ..first.clone() };
    let (mut feed, (fed, entries)) = (Feed::after(&patient, 0), mpsc::channel());
    thread::spawn(move || feed.try_for_each(|it| fed.send(it)));
    let go_on = || {
        let wanted = paid.load(Relaxed) + 4;
        load.commit(200);
        eventually("the gateways pay", || paid.load(Relaxed) >= wanted);
    };

    thread::scope(|scope| {
        let _ending = Ending(&is_ending);
        scope.spawn(|| pay_and_read([&first, &second], &paid, &is_ending));
        go_on();
        scratch.json(&format!("{AMEND} add-shard"), 0);
        ["1-0", "2-3"].into_iter().for_each(|it| replicas.kill(replica(it)).unwrap());
        let there = format!("{AMEND} move 1 --to 2");
        kill_after(&scratch, &there, "Copied cooperative 1");
        scratch.json(&there, 0);
        go_on();
        assert_eq!(first.get("/v1/network").is(200)["shard"], 2);
        ["1-0", "2-3"].into_iter().for_each(|it| replicas.restart(replica(it)).unwrap());
        let back = scratch.json(&format!("{AMEND} move 1 0 --to 1"), 0);
        let handed = back["handovers"].as_array().unwrap().iter().map(|it| &it["cooperatives"]);
        assert!(handed.eq(&[json!([0]), json!([1])]), "{back}");
        go_on();
    });
    load.stop();

    // The feed and the webhook have stayed open through both moves.
    let paid = paid.into_inner();
    let is_last = |it: &Value| it["account"] == "1:99" && it["balance"] == OPENING - paid;
    let entries = iter::repeat_with(|| entries.recv_timeout(PATIENCE).unwrap());
    let entries = Vec::from_iter(entries.take_while_inclusive(|it| !is_last(it)));
    let (number, numbers) = (|it: &Value| it["cursor"].as_u64().unwrap(), 1..=entries.len() as u64);
    assert!(entries.iter().map(number).eq(numbers.clone()));
    let heights = Vec::from_iter(entries.iter().map(|it| it["height"].as_u64().unwrap()));
    assert!(heights.is_sorted() && heights[heights.len() - 1] / STAY_HEIGHTS == 2);
    let posted = iter::repeat_with(|| posts.recv_timeout(PATIENCE).unwrap())
        .map(|it| number(&serde_json::from_str::<Value>(&it).unwrap()["data"]));
    assert!(posted.unique().take(entries.len()).eq(numbers));

    process.restart();
    insist(|| second.pay("turn-0", "1:99", "0:99", 1));
    assert_eq!(
        [second.balance("1:99"), scratch.balance("0:99").0],
        [OPENING - paid, OPENING + paid]
    );
    load.assert_nothing_is_lost_beside(2 * paid as usize);
    scratch.json("audit", 0);
}

#[test]
fn a_payroll_a_reservation_and_a_credit_are_finished_on_the_new_shard() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1"));
    // These two share a client, which has two homes after the move.
    let _provider = Process::start(&scratch, "--as 0,2");
    let (mover, other) = (Caller::spending(&scratch, 0), Caller::spending(&scratch, 1));
    let mut reservation = payment("0:7", "1:7", 500);
    reservation["expires_in_s"] = 3_600.into();
    let reserved = mover.post("/v1/reservations", "reserve", &reservation).is(200)["id"].take();
    other.pay("credit", "1:5", "0:5", 300).is(200);
    let credit = mover.get("/v1/accounts/0:5/statement").is(200)["data"][0]["transfer"].take();
    let undated = || mover.post_verbatim("/v1/transfers", "ORDER", &payment("0:6", "1:6", 9));
    let order = undated().unwrap().is(200);

    let lines = String::from_iter((0..6_000).map(|it| format!("0:1,{}:2,7\n", it % 4)));
    fs::write(scratch.path("pay.csv"), format!("from,to,amount\n{lines}")).unwrap();
    let pay = format!("{} --line-by-line --timeout 600", scratch.payroll("pay.csv", "0:1", "may"));
    // The move is signed first, so that it comes in the midst of the payroll.
    for file in ["copy", "move"] {
        scratch.json(&format!("{AMEND} move 0 --to 1 --propose {file}"), 0);
        scratch.json(&format!("amend sign {file}"), 0);
        if file == "copy" {
            scratch.json(&format!("{AMEND} submit copy"), 0);
        }
    }
    let run = scratch.command(&format!("{pay} --json")).stdout(Stdio::piped()).spawn().unwrap();
    eventually("the payroll has begun", || scratch.balance("0:1").0 < OPENING);
    scratch.json(&format!("{AMEND} submit move"), 0);
    let answer: Value = serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(answer["committed"], 6_000, "{}", answer["error"]);
    assert_eq!(scratch.json(&pay, 0)["paid_before"], 6_000);
    assert_eq!(scratch.balance("0:1"), (OPENING - 42_000, 0));

    assert_eq!(undated().unwrap().is(200)["id"], order["id"]);
    let accept = format!("/v1/reservations/{}/accept", reserved.as_str().unwrap());
    other.post(&accept, "accept", &json!({})).is(200);
    let back = json!({ "transfer": credit, "account": "0:5", "amount": 300, "reason": "AC04" });
    mover.post("/v1/returns", "return", &back).is(200);
    mover.post("/v1/returns", "twice", &back).is_problem(402, "not_returnable");
    Caller::spending(&scratch, 2).pay("stayer", "2:5", "0:8", 1).is(200);
    assert_eq!(mover.balance("0:8"), OPENING + 1);
    let balances = ["0:5", "0:6", "0:7"].map(|it| scratch.balance(it));
    assert_eq!(balances, [(OPENING, 0), (OPENING - 9, 0), (OPENING - 500, 0)]);
    scratch.json("audit", 0);
}

#[test]
fn what_was_signed_or_paid_before_a_move_is_paid_once() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2,3 --currency EUR"));
    let [one, two, three] = [1, 2, 3].map(|it| Caller::spending(&scratch, it));
    let send_message = || {
        eventually("it is settled", || scratch.run("iso20022 send pay.xml --as 1").code == Some(0));
    };
    write_payment(&scratch, "T-1", unix_ms());
    send_message();
    // One co-payer is parted from the submitter, and the other joins it.
    let (made, signatures) = propose(&one, &["1:1", "2:1", "3:1"]);
    let [early, late] =
        [&two, &three].map(|it| it.post("/v1/signatures", "", &made["proposal"]).is(200));
    one.post(&signatures, "", &early).is(202);
    scratch.json(&format!("{AMEND} move 1 --to 0"), 0);
    one.post(&signatures, "", &late).is(200);
    send_message();
    let balances = [one.balance("1:1"), two.balance("2:1"), three.balance("3:1")];
    assert_eq!((balances, one.balance("1:7")), ([OPENING - 10; 3], OPENING - 1_250));
    assert_eq!(scratch.json("positions", 0)["net"], 0);
}

#[test]
fn programs_that_have_missed_a_move_find_the_new_shard() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let dirs = ["asleep", "stopped", "new", "command"];
    dirs.iter().for_each(|dir| party(&scratch, dir, 0));
    let start = |dir| Process::start(&scratch, &format!("--dir {dir} --as 0"));
    let caller = |dir| Caller::with(&scratch, dir, 0, "spend.token");
    let (asleep, mut stopped) = (start("asleep"), start("stopped"));
    for dir in &dirs[..2] {
        caller(dir).pay(&format!("before-{dir}"), "0:1", "1:1", 1).is(200);
    }
    asleep.signal(Signal::STOP);
    stopped.kill();
    scratch.json(&format!("{AMEND} move 0 --to 1"), 0);
    scratch.json("transfer --from 0:1=0.01 --to 2:1=0.01", 0);

    asleep.signal(Signal::CONT);
    stopped.restart();
    let _new = start("new");
    for (paid, dir) in (4..).zip(&dirs[..3]) {
        caller(dir).pay(&format!("after-{dir}"), "0:1", "2:1", 1).is(200);
        caller(dir).pay("before-asleep", "0:1", "1:1", 1).is(200);
        assert_eq!(caller(dir).balance("0:1"), OPENING - paid);
    }
    scratch.json("transfer --dir command --from 0:1=0.01 --to 1:1=0.01", 0);
    let statement = scratch.json("statement 0:1 --dir command", 0);
    assert_eq!(statement["entries"].as_array().unwrap().len(), 7);
}

#[test]
fn one_command_moves_cooperatives_to_several_shards_with_one_handover_for_each_source() {
    let scratch = Scratch::new();
    let _dev =
        scratch.dev("--shards 3 --cooperatives 9 --accounts-per-cooperative 20 --no-gateways");
    let moved = scratch.json(&format!("{AMEND} move 0=1 3=2 1 --to 0"), 0);
    let handed = moved["handovers"].as_array().unwrap().iter().map(|it| &it["cooperatives"]);
    assert!(moved["epoch"] == 3 && handed.eq(&[json!([0, 3]), json!([1])]), "{moved}");
    for (payer, shard) in [(0, "1"), (3, "2"), (1, "0")] {
        let pay = format!("transfer --timeout 100 --from {payer}:1=1.00 --to {payer}:2=1.00");
        assert!(scratch.json(&pay, 0)["heights"][shard].is_u64());
    }
    scratch.json("audit", 0);
}

#[test]
fn a_signed_move_is_given_up_without_a_shard_that_is_lost() {
    let scratch = Scratch::new();
    let _dev =
        scratch.dev("--shards 3 --cooperatives 6 --accounts-per-cooperative 20 --no-gateways");
    scratch.json(&format!("{AMEND} move 0 --to 1 --propose copy"), 0);
    scratch.json("amend sign copy", 0);
    scratch.json(&format!("{AMEND} submit copy"), 0);
    scratch.json(&format!("{AMEND} move 0 --to 1 --propose move"), 0);
    scratch.json("amend sign move", 0);
    ShardId(2).replicas().for_each(|it| scratch.replicas().kill(it).unwrap());

    scratch.run("amend --timeout 2 move 0 --to 1").exits(3).says("makes no blocks");
    scratch.run("amend --timeout 2 submit move").exits(3);
    scratch.run("amend --timeout 2 give-up --without 2").exits(2);
    // Each run waits its whole timeout for the lost shard.
    eventually("it is given up", || {
        scratch.run("amend --timeout 2 give-up").stdout.contains("Given up")
    });
    // One shard's fence proves nothing without the whole of the move's signatures.
    scratch.json("amend halt 2 --propose halt", 0);
    let mut halt: toml::Table = fs::read_to_string(scratch.path("halt")).unwrap().parse().unwrap();
    halt["given_up_move"]["signatures"].as_array_mut().unwrap().truncate(1);
    fs::write(scratch.path("halt"), halt.to_string()).unwrap();
    scratch.run("amend sign halt").exits(2).says("does not prove that shard 2");
    assert_eq!(scratch.json(&format!("{AMEND} halt 2"), 0)["round"], 1);
    scratch.run("amend move 0 --to 1").exits(2).says("shard 2 is halted");
    let paid = scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00 --timeout 100", 0);
    assert!(paid["heights"]["0"].is_u64(), "{paid}");
}

#[test]
fn a_move_that_would_leave_a_cooperative_short_of_once_keys_is_refused() {
    let scratch = Scratch::new();
    let _dev =
        scratch.dev("--shards 2 --cooperatives 3000 --accounts-per-cooperative 3 --no-gateways");
    fs::write(
        scratch.path("pay.csv"),
        "from,to,amount\n".to_owned() + &"1:1,1:2,1\n".repeat(4_100),
    )
    .unwrap();
    let pay = scratch.payroll("pay.csv", "1:1", "may");
    scratch.json(&format!("{pay} --line-by-line --timeout 600"), 0);
    // One that arrives is held to it, and so is a resident.
    for wish in ["1 --to 0", "0 --to 1"] {
        let refused = scratch.run(&format!("{AMEND} move {wish}")).exits(2);
        refused.says("cooperative 1 has 410").says("could have 4996");
    }
    scratch.json(&format!("{AMEND} limits 1 --payroll-keys 5000"), 0);
    assert_eq!(scratch.json(&format!("{AMEND} move 1 --to 0"), 0)["epoch"], 3);
}

#[test]
fn a_move_that_cannot_be_made_is_refused_and_a_copy_can_be_dropped() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways --in-format 2"));
    scratch.run("amend move 0 --to 1").exits(2).says("only after `amend format 3`");
    scratch.json(&format!("{AMEND} format 3"), 0);
    scratch.run("amend move 4 --to 1").exits(2).says("there is no cooperative 4");
    scratch.run("amend move 0 --to 2").exits(2).says("there is no shard 2");
    scratch.run("amend move 0=1 2").exits(2).says("name cooperative 2's new shard");
    scratch.run("amend move 0=1 0=0").exits(2).says("cooperative 0 is given two shards");
    scratch.run("amend move 0 --to 0 --propose it").exits(2).says("nothing left to move");
    assert_eq!(scratch.json(&format!("{AMEND} move 0 --to 0"), 0)["epoch"], 1);

    kill_after(&scratch, &format!("{AMEND} move 0 --to 1"), "Cop");
    scratch.json(&format!("{AMEND} give-up"), 0);
    scratch.json(&format!("{AMEND} move 0 --to 0"), 0);
    let proposed = scratch.json(&format!("{AMEND} move 0 --to 1 --propose it"), 0);
    assert_eq!(proposed["changes"][0]["kind"], "copy");
    scratch.json("audit", 0);
}

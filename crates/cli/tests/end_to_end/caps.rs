//! Caps, settlements and blocked accounts on real replicas, through the command and the gateway.

use std::{fs, thread};

use serde_json::{Value, json};
use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config, Error, unix_ms};
use tallyport_net::{Event, Links, Peer, tcp};
use tallyport_protocol::{
    AccountId, CooperativeId, ShardId, encode,
    wire::{ToClient, ToReplica, TrailRequest},
};

use crate::{
    format_2::{clock_after_the_kill, unpack},
    gateway::{
        caller::{Caller, Reply, payment},
        days::follow,
        iso20022::write_payment,
    },
    harness::{ONE_SHARD, OPENING, Ran, Scratch, TWO_SHARDS, eventually},
};

/// Runs a command again, as its user would, while its outcome is unknown.
#[track_caller]
fn insist(scratch: &Scratch, arguments: &str, code: i32) -> Value {
    let mut last = None;
    eventually("it has an outcome", || {
        last.insert(scratch.run(&format!("{arguments} --json"))).code != Some(3)
    });
    last.unwrap().exits(code).json()
}

/// The same for a call. Its key has no date, so an attempt that a busy machine aborts does not use it up.
fn post(caller: &Caller, path: &str, key: &str, body: &Value) -> Reply {
    let mut last = None;
    eventually("it has an outcome", || {
        last = caller.post_verbatim(path, key, body);
        last.as_ref().is_some_and(|it| !matches!(it.status, 202 | 429 | 503))
    });
    last.unwrap()
}

fn pay(caller: &Caller, key: &str, from: &str, to: &str, amount: u64) -> Reply {
    post(caller, "/v1/transfers", key, &payment(from, to, amount))
}

fn position(scratch: &Scratch, cooperative: u32) -> Value {
    insist(scratch, &format!("caps show {cooperative}"), 0)["data"][0].take()
}

fn amend(scratch: &Scratch, arguments: &str) {
    scratch.json(&format!("amend --timeout 120 {arguments}"), 0);
}

#[test]
fn the_example_prints_what_its_page_shows() {
    follow(include_str!("../../../../docs/caps.md"));
}

#[test]
fn an_agent_with_only_its_key_settles_once_and_lowers_a_cap_through_a_move_and_a_restart() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1"));
    scratch
        .shell("mkdir agent && cp tallyport-dev/network.toml tallyport-dev/agent.key agent")
        .exits(0);
    let agent =
        |arguments: &str, code| insist(&scratch, &format!("caps {arguments} --dir agent"), code);
    amend(&scratch, "limits 1 --net-debit-cap 10.00");
    let own = Caller::spending(&scratch, 1);
    let statuses = thread::scope(|scope| {
        let own = &own;
        let race = |it: u32| {
            scope.spawn(move || pay(own, &format!("race-{it}"), "1:1", "3:1", 200).status)
        };
        Vec::from_iter((0..8).map(race))
            .into_iter()
            .map(|it| it.join().unwrap())
            .collect::<Vec<_>>()
    });
    assert_eq!(
        [200, 402].map(|status| statuses.iter().filter(|&&it| it == status).count()),
        [5, 3]
    );
    eventually("the alert's gauge shows it", || {
        own.get("/metrics").text().contains("tallyport_gateway_net_debit_cap_used 1.0\n")
    });
    let all = agent("show", 0);
    assert_eq!([0, 1, 2, 3].map(|it| &all["data"][it]["net_debit"]), [0, 1_000, 0, -1_000]);

    let settle = "settle 1 --number 1 --paid-in 4.00";
    thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(|| agent(settle, 0))));
    assert_eq!(agent("settle 1 --number 1 --paid-out 4.00", 1)["headroom"], 400);
    agent("settle 1 --number 3 --paid-in 4.00", 2);
    assert_eq!(agent("lower 1 --net-debit-cap 7.00", 0)["headroom"], 100);

    amend(&scratch, "move 1 --to 0");
    drop(dev);
    let _dev = scratch.dev("--gateways 1");
    let own = Caller::spending(&scratch, 1);
    assert_eq!(agent(settle, 0)["headroom"], 100);
    pay(&own, "over", "1:1", "2:1", 101).is_problem(402, "over_net_debit_cap");
    pay(&own, "fits", "1:1", "2:1", 100).is(200);
    assert_eq!(agent("lower 1 --net-debit-cap none", 0)["headroom"], 300);
    assert_eq!(agent("settle 1 --number 2 --paid-out 1.00", 0)["settled"], 300);
    eventually("it says what it cannot tell", || {
        let ran = scratch.run(&format!("caps {settle} --dir agent"));
        ran.code == Some(3) && ran.stdout.contains("All 2 add up to 3.00 paid in")
    });
    assert_eq!(position(&scratch, 1)["headroom"], 200);
    insist(&scratch, "audit", 0);

    for bad in ["lower 1", "lower 9 --max-payment 1.00", "settle 1 --number 3", "show 1 --as 2"] {
        scratch.run(&format!("caps {bad}")).exits(2);
    }
    scratch.run("amend limits 1").exits(2);
}

#[test]
fn the_largest_amount_is_no_cap_and_takes_no_figure_beyond_what_json_can_have() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --gateways 1"));
    let (own, most) = (Caller::spending(&scratch, 1), (1_i64 << 53) - 1);
    insist(&scratch, "caps lower 1 --net-debit-cap 5.00", 0);
    pay(&own, "paid", "1:1", "2:1", 100).is(200);
    for (number, way, sign) in [(1, "out", 1), (2, "in", 0), (3, "in", -1)] {
        let settle = format!("caps settle 1 --number {number} --paid-{way} 90071992547409.91");
        let shown = insist(&scratch, &settle, 0);
        if sign == 0 {
            insist(&scratch, "transfer --timeout 120 --from 2:1=3.00 --to 1:1=3.00", 0);
            continue;
        }
        let mut served = Value::Null;
        eventually("the gateway answers", || {
            let reply = own.get("/v1/caps");
            (reply.status == 200).then(|| served = reply.is(200)).is_some()
        });
        let headroom = if sign == 1 { 400 - most } else { most };
        for it in [shown, served] {
            let figures = ["net_debit", "headroom", "settled"].map(|name| it[name].clone());
            assert_eq!(figures, [sign * most, headroom, -sign * most]);
        }
    }
    for command in ["caps lower 1", "amend limits 1"] {
        for flag in ["--net-debit-cap", "--max-payment"] {
            scratch.run(&format!("{command} {flag} 90071992547409.91")).exits(2).says("`none`");
        }
    }
    let set = insist(&scratch, "caps lower 1 --net-debit-cap 90071992547409.90", 0);
    assert_eq!(set["net_debit_cap"], most - 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_shows_the_agent_no_account_and_a_cooperative_no_other_position() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let folder = NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap();
    let (network, key, whose) = (folder.network(), folder.agent_key().unwrap(), CooperativeId(1));
    let (serial, min_height) = (7, 0);
    let position = ToReplica::Position { serial, cooperative: whose, min_height };
    let account = ToReplica::Read { serial, account: AccountId::new(1, 0), min_height };
    let of =
        |id| tcp::client(network.clone(), &folder.credentials_of([CooperativeId(id)]).unwrap());
    let own_account = ToReplica::Read { serial, account: AccountId::new(2, 0), min_height };
    let [trail, own_trail] = [whose, CooperativeId(2)].map(|cooperative| {
        ToReplica::Trail(serial, TrailRequest { cooperative, newest: 1, after: 0, most: 1 })
    });
    for ((links, mut events), allowed, forbidden) in [
        (tcp::agent(network.clone(), &key), &position, &account),
        (tcp::agent(network.clone(), &key), &position, &trail),
        (of(2), &own_account, &position),
        (of(2), &own_trail, &trail),
    ] {
        let mut is_answered = async |question: &ToReplica| loop {
            links.send(Peer::Replica(ShardId(0).replica(0)), encode(question).into());
            while let Some(event) = events.recv().await {
                match event {
                    Event::Frame(_, frame) => {
                        return ToClient::from_frame(&frame).unwrap()
                            != ToClient::Unavailable(serial);
                    }
                    Event::Left(_) => break,
                    _ => {}
                }
            }
        };
        // A replica that does not vote yet declines everything.
        while !is_answered(allowed).await {}
        assert!(!is_answered(forbidden).await);
    }
    let agent = Client::connect_as_agent(folder.live_network().clone(), &key, Config::default());
    assert!(matches!(agent.balance(AccountId::new(1, 0)).await, Err(Error::NoKey(_))));
}

#[test]
fn a_cap_declines_a_payroll_and_a_message_and_a_successor_inherits_it() {
    let (old, new) = (Scratch::new(), Scratch::new());
    let dev = old.dev(&format!("{ONE_SHARD} --gateways 1 --currency EUR"));
    amend(&old, "limits 1 --max-payment 12.00 --net-debit-cap 25.00");
    let wages = "from,to,amount\n1:7,2:1,1000\n1:7,2:2,1000\n1:7,2:3,1000\n1:7,2:4,1300\n";
    [&old, &new].iter().for_each(|it| fs::write(it.path("pay.csv"), wages).unwrap());
    let payroll = old.payroll("pay.csv", "1:7", "may") + "' EUR' --line-by-line";
    assert_eq!(["committed", "aborted"].map(|it| insist(&old, &payroll, 1)[it].take()), [2, 2]);

    let reject = |id, code| {
        write_payment(&old, id, unix_ms());
        eventually("it has an outcome", || old.run("iso20022 send pay.xml --as 1").code != Some(3));
        old.run("iso20022 send pay.xml --as 1").exits(1).says("RJCT").says(code);
    };
    reject("large", "AM02");
    amend(&old, "limits 1 --max-payment 12.50");
    reject("beyond", "AM23");
    insist(&old, "caps settle 1 --number 1 --paid-in 8.00", 0);
    // There is room now, and no decline is tried again by itself.
    reject("beyond", "AM23");
    assert_eq!(insist(&old, &payroll, 1)["paid_now"], 0);

    let closing = old.path("out/closing.csv");
    eventually("the shards are at rest", || {
        insist(&old, "archive export --balances-only --live --out out", 0);
        closing.exists()
    });
    let mut before = position(&old, 1);
    drop(dev);
    let _dev = new.dev(&format!(
        "--shards 2 --no-gateways --currency EUR --opening-csv {}",
        closing.display()
    ));
    let mut after = insist(&new, "caps settle 1 --number 1 --paid-in 8.00", 0);
    _ = [&mut before, &mut after].map(|it| it["height"].take());
    assert_eq!(after, before);
    eventually("it has opened", || new.run("account open 2:99").code == Some(0));
    eventually("the line that fits is paid", || {
        insist(&new, &format!("{payroll} --retry-declined"), 1)["committed"] == 3
    });
    assert_eq!(position(&new, 1)["headroom"], 300);
}

#[test]
fn a_network_of_format_2_has_no_caps_or_blocks_and_switches_with_what_it_holds() {
    let scratch = Scratch::new();
    let clock = clock_after_the_kill(&unpack(&scratch));
    let _dev = scratch.dev_with_clock("", &clock);
    let run = |arguments: &str| {
        Ran::of(scratch.command_with_clock(&format!("{arguments} --timeout 120"), &clock))
    };
    for early in ["amend limits 1 --net-debit-cap 1.00", "account block 1:1", "caps show 1"] {
        eventually("it is refused", || {
            let ran = run(early);
            assert!(matches!(ran.code, Some(2 | 3)), "{ran:?}");
            ran.code == Some(2) && ran.stderr.contains("format 3")
        });
    }
    eventually("the gateway says so", || {
        Caller::reading(&scratch, 1).get("/v1/caps").status == 404
    });
    run("amend format 3").exits(0);
    eventually("only the open reservation is held", || {
        let ran = run("caps show 1 --json");
        ran.code == Some(0) && ran.json()["data"][0]["held"] == 8_000
    });
}

#[test]
fn a_blocked_account_is_paid_cannot_pay_and_returns_a_credit_as_a_frozen_one_does() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1,2"));
    let [own, other] = [1, 2].map(|it| Caller::spending(&scratch, it));
    let change = |it: &str| {
        let key = format!("Idempotency-Key: {}", scratch.run("key").stdout.trim());
        let mut call = own.curl(&format!("/v1/accounts/1:5/{it}?wait=60"));
        Reply::to(call.args(["-X", "POST", "-H", &key])).unwrap().is(200)
    };
    assert_eq!(change("block")["change"], "block");
    pay(&own, "debit", "1:5", "2:9", 1_000).is_problem(402, "account_blocked");
    pay(&other, "wages", "2:9", "1:5", 1_000).is(200);
    assert_eq!(scratch.json("balance 1:5", 0)["status"], "blocked");

    let credit = own.get("/v1/accounts/1:5/statement").is(200)["data"][0]["transfer"].take();
    let back = json!({ "transfer": credit, "account": "1:5", "amount": 400, "reason": "FRAD" });
    post(&own, "/v1/returns", "blocked", &back).is(200);
    change("freeze");
    post(&own, "/v1/returns", "frozen", &back).is(200);
    post(&own, "/v1/returns", "more", &back).is_problem(402, "not_returnable");
    pay(&own, "frozen-debit", "1:5", "2:9", 1).is_problem(402, "account_frozen");
    scratch.json("account block 1:5 --timeout 120", 0);
    eventually("the gateway shows it", || {
        own.get("/v1/accounts/1:5").is(200)["status"] == "blocked"
    });
    change("unfreeze");
    pay(&own, "free", "1:5", "2:9", 200).is(200);
    assert_eq!(own.balance("1:5"), OPENING);
}

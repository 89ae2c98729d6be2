//! Who is busiest, and the plan that balances the load.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use serde_json::{Value, json};
use tallyport_protocol::ShardId;

use crate::{
    amendments::console,
    gateway::caller::Caller,
    harness::{Scratch, TWO_SHARDS, eventually},
    moves::Ending,
};

/// Runs the command until its answer is as wanted. A busy machine may decide nothing while it watches.
fn until(scratch: &Scratch, command: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
    let mut answer = Value::Null;
    eventually(command, || {
        answer = scratch.run(&format!("{command} --json")).json();
        is_wanted(&answer)
    });
    answer
}

/// Shard 0 has cooperatives 0 and 2, of which the first has two legs of every transfer and the second one. Shard 1 is idle.
#[test]
fn the_busiest_cooperatives_are_named_and_the_plan_parts_them() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 0,1"));
    let idle = until(&scratch, "amend plan --seconds 1", |it| it["fits"] == true);
    assert_eq!((&idle["commands"], &idle["legs_per_s"]["now"]), (&json!([]), &json!([0, 0])));

    let (payer, is_ending) = (Caller::spending(&scratch, 0), AtomicBool::new(false));
    let leg = |account, amount| json!({ "account": account, "amount": amount });
    let transfer = json!({ "debits": [leg("0:1", 2)], "credits": [leg("0:2", 1), leg("2:2", 1)] });
    thread::scope(|scope| {
        let _ending = Ending(&is_ending);
        scope.spawn(|| {
            for turn in (0..).take_while(|_| !is_ending.load(Relaxed)) {
                payer.post("/v1/transfers", &format!("turn-{turn}"), &transfer);
            }
        });
        let is_named = |answer: &Value| {
            let busiest = answer["loads"][0]["busiest"].as_array().into_iter().flatten();
            busiest.map(|it| &it["cooperative"]).eq(&[json!(0), json!(2)])
        };
        until(&scratch, "status", is_named);
        eventually("it is in words", || scratch.run("status").stdout.contains("%), 2 ("));
        assert_eq!(
            until(&scratch, "status --as 0", |it| it["serving"] == true)["loads"],
            json!([])
        );

        let operator = console(&scratch, &dev);
        let metric = r#"tallyport_busiest_legs_per_second{shard="0",cooperative="2"}"#;
        eventually("the console names them", || is_named(&operator.get("/api/network").is(200)));
        eventually("so do its metrics", || operator.get("/metrics").text().contains(metric));
        let stranger = Caller { token: None, ..operator };
        assert_eq!(stranger.get("/api/network").is(200)["loads"], json!([]));
        assert!(!stranger.get("/metrics").text().contains("cooperative=\""));

        let crowded = until(&scratch, "amend plan --seconds 1 --capacity 1", |it| {
            it["too_large"] == json!([0, 2])
        });
        assert_eq!(crowded["shards"], 2);
        let plan = until(&scratch, "amend plan --seconds 2", |it| {
            it["commands"] == json!(["move 2 --to 1"])
        });
        assert_eq!(plan["legs_per_s"]["then"][1], plan["moves"][0]["legs_per_s"]);
        eventually("it is in words", || {
            let said = scratch.run("amend plan --seconds 2 --shards 3").stdout;
            said.contains("amend add-shard --count 1\n") && said.contains("amend move 2 --to 1\n")
        });
        scratch.json("amend --timeout 100 move 2 --to 1", 0);
        until(&scratch, "amend plan --seconds 2", |it| {
            it["commands"] == json!([]) && it["legs_per_s"]["now"][1].as_u64() > Some(0)
        });
    });

    scratch.run("amend plan --shards 1").exits(2).says("--shards must be from 2 to 66");
    scratch.run("amend plan --as 0").exits(2).says("the auditor's key");
    ShardId(1).replicas().for_each(|it| scratch.replicas().kill(it).unwrap());
    eventually("it does not guess", || {
        let ran = scratch.run("amend plan --seconds 1");
        assert_eq!(ran.code, Some(3));
        ran.stderr.contains("the load of shard 1 is unknown")
    });
}

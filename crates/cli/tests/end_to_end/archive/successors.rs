//! A successor network loses nothing of a shard or a cooperative that has no accounts left.

use std::fs;

use tallyport::deploy::Plan;
use tallyport_client::unix_ms;

use crate::harness::{Ran, Scratch, eventually};

const PLAN: &str = "deploy plan --machines machines.csv --opening-csv out/closing.csv";

fn export(scratch: &Scratch) {
    scratch.shell("(echo host,site; seq 7 | sed 's/.*/m&,s&/') > machines.csv").exits(0);
    eventually("the shards are at rest", || {
        scratch.run("archive export --balances-only --live --out out");
        scratch.path("out/closing.csv").exists()
    });
}

#[test]
fn a_plan_that_would_drop_a_debtors_position_is_refused() {
    let scratch = Scratch::new();
    let _dev =
        scratch.dev("--shards 1 --cooperatives 2 --accounts-per-cooperative 1 --no-gateways");
    scratch.json("transfer --from 1:0=10000.00 --to 0:0=10000.00", 0);
    scratch.json("account close 1:0", 0);
    export(&scratch);
    scratch.shell("sed -i /,closed,/d out/closing.csv").exits(0);
    scratch.run(&format!("{PLAN} --shards 1")).exits(2).says("--cooperatives 2 or more");
    scratch.run(&format!("{PLAN} --shards 1 --cooperatives 2")).exits(0);
}

#[test]
fn a_successor_opens_after_the_last_payment_of_a_shard_that_a_move_has_emptied() {
    let scratch = Scratch::new();
    let _dev =
        scratch.dev("--shards 1 --cooperatives 2 --accounts-per-cooperative 2 --no-gateways");
    let paid_ms = unix_ms();
    scratch.json("transfer --from 1:0=1.00 --to 1:1=1.00", 0);
    scratch.json("amend --timeout 100 add-shard", 0);
    scratch.json("amend --timeout 100 move 0 1 --to 1", 0);
    export(&scratch);
    let lead_ms = u64::from(scratch.replicas().folder().network().rules().id_lead_ms);
    let opens_after_it = |flags| {
        let plan = scratch.command_with_clock(&format!("{PLAN} --shards 1 {flags}"), "-1d");
        Ran::of(plan).exits(0);
        let opened_ms = Plan::read(&scratch.path("plan.toml")).unwrap().opened_ms.unwrap();
        // Block time may trail this clock a little.
        assert!(opened_ms > paid_ms + lead_ms / 2, "{opened_ms} with {flags}");
    };
    opens_after_it("");

    // An earlier release marked these lines with the time of their own shard, which has decided nothing.
    scratch.shell("cp out/closing.csv .; sed -i 's|/.*|/60001|' out/closing.csv").exits(0);
    opens_after_it("--without-once-keys");
    fs::rename(scratch.path("closing.csv"), scratch.path("out/closing.csv")).unwrap();
    fs::remove_file(scratch.path("out/once-keys.txt")).unwrap();
    opens_after_it("--without-once-keys");
}

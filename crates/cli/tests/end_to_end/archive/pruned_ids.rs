//! A gateway does not tell a caller to wait for what has been pruned.

use super::past::{Past, days_ago, transfer};
use crate::{
    gateway::caller::Caller,
    harness::{Scratch, eventually},
};

#[test]
fn a_lookup_of_a_pruned_transfer_says_unknown() {
    let scratch = Scratch::new();
    let mut past = Past::of(scratch.create_with_rules(|rules| rules.retention_days = 1_000), 0);
    let id = past.block(days_ago(1_105), [transfer("1:7", &["2:9"], 50, "")])[0].request.key.id;
    past.pay_within((1..=1_100).rev().step_by(5).map(days_ago));
    past.snapshot();
    scratch.json("archive prune --network-ended --yes", 0);
    (0..7).for_each(|index| _ = scratch.json(&format!("archive seed 0-{index}"), 0));
    let _dev = scratch.dev("--gateways 1");
    let caller = Caller::reading(&scratch, 1);
    eventually("it is ready", || caller.get("/readyz").status == 200);
    for path in [format!("/v1/transfers/{id}"), format!("/v1/transfers?key={id}")] {
        eventually("it is answered", || caller.get(&path).status != 503);
        let answer = caller.get(&path).is(200);
        assert!(answer["status"] == "unknown" && answer["id"] == id.to_string(), "{answer}");
    }
}

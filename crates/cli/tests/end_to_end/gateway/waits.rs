//! `wait` bounds how long a stalled shard keeps a call.

use std::time::{Duration, Instant};

use serde_json::json;

use super::{
    caller::{Caller, Process, payment},
    keys::uuid,
};
use crate::harness::{ONE_SHARD, Scratch};

/// Makes a call to a gateway that has just started in an outage.
fn ends_within(limit: Duration, call: impl FnOnce(&Caller)) {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let replicas = scratch.replicas();
    replicas.folder().replicas().take(3).for_each(|id| replicas.pause(id).unwrap());
    let _gateway = Process::start(&scratch, "--as 1");
    let (caller, began) = (Caller::spending(&scratch, 1), Instant::now());
    call(&caller);
    assert!(began.elapsed() < limit, "it took {:?}", began.elapsed());
}

#[test]
fn a_call_for_notices_on_a_stalled_shard_keeps_to_its_wait() {
    ends_within(Duration::from_secs(8), |caller| {
        caller.get("/v1/notices?wait=1").is_problem(503, "unavailable");
    });
}

#[test]
fn so_does_a_transfer() {
    ends_within(Duration::from_secs(10), |caller| {
        caller.post("/v1/transfers?wait=6", &uuid(0), &payment("1:1", "2:1", 1)).is(202);
    });
}

#[test]
fn so_does_a_lookup() {
    ends_within(Duration::from_secs(6), |caller| {
        caller.get(&format!("/v1/transfers/{}?wait=1", uuid(0))).is_problem(503, "unavailable");
    });
}

#[test]
fn so_does_the_search_before_a_return() {
    ends_within(Duration::from_secs(7), |caller| {
        let body = json!({ "transfer": uuid(0), "account": "1:1", "reason": "AC04" });
        caller.post("/v1/returns?wait=1", &uuid(0), &body).is_problem(503, "unavailable");
    });
}

#[test]
fn so_does_the_search_before_an_acceptance() {
    ends_within(Duration::from_secs(7), |caller| {
        let route = format!("/v1/reservations/{}/accept?wait=1", uuid(0));
        caller.post(&route, &uuid(0), &json!({})).is_problem(503, "unavailable");
    });
}

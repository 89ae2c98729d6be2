//! What is said of a transfer that home has committed on the standing vote of a shard that is out.

use serde_json::json;
use tallyport_client::unix_ms;
use tallyport_known_issue::known_issue;

use super::{
    caller::{Caller, Process, payment},
    keys::{new_folder, uuid},
};
use crate::harness::{OPENING, Scratch, eventually, replica};

#[test]
fn a_commit_that_an_outage_catches_is_in_flight_everywhere_and_lands_when_that_ends() {
    let scratch = Scratch::new();
    // However slow the machine, the vote is still fresh when the transfers are sent.
    scratch.create_shards(2, |rules| rules.standing_vote_ms = 600_000);
    let _dev = scratch.dev("");
    let (caller, replicas) = (Caller::spending(&scratch, 2), scratch.replicas());
    scratch.json("transfer --from 0:1=1.00 --to 1:1=1.00", 0);
    scratch.json("account open 0:5000", 0);
    scratch.json("transfer --from 1:3=1.00 --to 0:3=1.00", 0);
    let out = ["1-0", "1-3", "1-4"].map(replica);
    out.iter().for_each(|&id| replicas.pause(id).unwrap());

    let posted = caller.post("/v1/transfers?wait=0", "rent", &payment("2:2", "1:2", 700)).is(202);
    let path = format!("/v1/transfers/{}", posted["id"].as_str().unwrap());
    eventually("the gateway says that it is in flight", || {
        let request = caller.get(&path).is(200);
        request["status"] == "pending" && request["in_flight_to"] == json!([1])
    });
    let sent = scratch.json("transfer --from 0:1=3.00 --to 1:1=3.00 --timeout 12", 3);
    assert_eq!((&sent["outcome"], &sent["in_flight_to"]), (&json!("in_flight"), &json!([1])));
    assert_eq!(scratch.balance("0:1"), (OPENING - 400, 0));

    let careful = "transfer --from 0:1=5.00 --to 1:1=5.00 --full-vote";
    assert_eq!(scratch.abort_reason(careful), "shard_unavailable");
    scratch.run("account close 0:5000").exits(1).says("shard 1, which could still pay");

    // A shard that has no quorum still has its state, until all of it is away.
    let rest = ["1-1", "1-2", "1-5", "1-6"].map(replica);
    rest.iter().for_each(|&id| replicas.kill(id).unwrap());
    out.iter().for_each(|&id| replicas.kill(id).unwrap());
    let audit = |timeout_s| scratch.json(&format!("audit --timeout {timeout_s}"), 3);
    let owed = [1, 4, 16, 64].into_iter().find_map(|it| audit(it)["in_flight_to"]["1"].as_u64());
    assert_eq!(owed, Some(1_000));

    out.iter().chain(&rest).for_each(|&id| replicas.restart(id).unwrap());
    assert_eq!(caller.get(&format!("{path}?wait=60")).is(200)["status"], "committed");
    scratch.json(&format!("retry {}", sent["id"].as_str().unwrap()), 0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 400, 0));
    assert_eq!(scratch.json("audit", 0)["in_flight"], 0);
    scratch.json("account close 0:5000", 0);
}

#[test]
fn a_repeat_of_a_transfer_in_flight_needs_no_room() {
    let scratch = Scratch::new();
    scratch.create_shards(2, |rules| rules.standing_vote_ms = 600_000);
    let _dev = scratch.dev("--gateways 1");
    new_folder(&scratch, "full");
    let _gateway = Process::start(&scratch, "--as 1 --dir full --max-disk-gib 0");
    let (one, full) =
        (Caller::spending(&scratch, 1), Caller::with(&scratch, "full", 1, "spend.token"));
    eventually("it has no room", || full.pay(&uuid(0), "1:5", "1:6", 1).status == 503);
    scratch.json("transfer --from 0:3=1.00 --to 1:3=1.00", 0);
    scratch.json("transfer --from 1:3=1.00 --to 0:3=1.00", 0);
    let (replicas, out) = (scratch.replicas(), ["0-0", "0-3", "0-4"].map(replica));
    out.iter().for_each(|&id| replicas.pause(id).unwrap());

    let key = uuid(0);
    let post = |caller: &Caller, amount| {
        caller.post("/v1/transfers?wait=0", &key, &payment("1:1", "0:1", amount))
    };
    eventually("it is in flight", || post(&one, 700).is(202)["in_flight_to"] == json!([0]));
    let latest_ms = post(&one, 700).is(202)["expires_ms"].as_u64().unwrap() - 5_000;
    (0..2).for_each(|_| drop(post(&full, 701).is_problem(503, "unavailable")));
    eventually("the full gateway says so too", || {
        assert!(unix_ms() < latest_ms, "once the key has expired, any repeat needs no room");
        let reply = post(&full, 700);
        reply.status == 202 && reply.is(202)["in_flight_to"] == json!([0])
    });
    out.iter().for_each(|&id| replicas.resume(id).unwrap());
    assert_eq!(full.get(&format!("/v1/transfers/{key}?wait=60")).is(200)["status"], "committed");
}

#[test]
#[known_issue(N17)]
fn no_payer_is_shown_debited_while_the_payees_shard_is_down() {
    let scratch = Scratch::new();
    scratch.create_shards(2, |rules| rules.standing_vote_ms = 600_000);
    let _dev = scratch.dev("");
    scratch.json("transfer --from 0:3=1.00 --to 1:3=1.00", 0);
    scratch.json("transfer --from 1:3=1.00 --to 0:3=1.00", 0);
    let replicas = scratch.replicas();
    ["1-0", "1-3", "1-4"].into_iter().for_each(|id| replicas.kill(replica(id)).unwrap());
    scratch.json("transfer --from 0:1=3.00 --to 1:1=3.00 --timeout 4", 3);
    assert_eq!(scratch.balance("0:1").0, OPENING);
}

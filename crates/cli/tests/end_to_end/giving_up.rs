//! A council that gives a proposal up, around the outage of a shard.

use tallyport::local::LocalNetwork;
use tallyport_protocol::{Network, ShardId};

use crate::{
    amendments::{RESUBMIT, all_vote_in_epoch, amend_without_shard_1, party},
    harness::{BINARY, ONE_SHARD, Ran, Scratch, TWO_SHARDS, eventually},
};

fn stop(scratch: &Scratch, shard: u16) {
    ShardId(shard).replicas().for_each(|id| scratch.replicas().kill(id).unwrap());
}

fn start(scratch: &Scratch, shard: u16) {
    ShardId(shard).replicas().for_each(|id| scratch.replicas().restart(id).unwrap());
    eventually("the shard is back", || {
        scratch.run("status --json").json()["shards"][usize::from(shard)]["voting"] == 7
    });
}

/// Makes every member in a folder faulty, so that it signs what its records would forbid.
pub fn lose_the_records(scratch: &Scratch, folder: &str) {
    scratch.shell(&format!("rm -r {folder}/council/*.signed")).exits(0);
}

fn sign(scratch: &Scratch, file: &str, member: usize) -> Ran {
    scratch.run(&format!("amend sign {file} --key tallyport-dev/council/{member}.key"))
}

#[test]
fn a_proposal_that_was_given_up_without_a_shard_is_refused_when_that_is_back() {
    let scratch = Scratch::new();
    let (_dev, replicas) = (scratch.dev(TWO_SHARDS), scratch.replicas());
    party(&scratch, "unaware", 1);
    scratch.json("amend suspend 3 --propose old", 0);
    scratch.json("amend sign old", 0);
    lose_the_records(&scratch, "tallyport-dev");
    stop(&scratch, 1);
    scratch.json("amend give-up --without 1", 0);
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    all_vote_in_epoch(&scratch, 0);

    scratch.run("amend --dir unaware submit old").exits(2).says("has been given up");
    all_vote_in_epoch(&scratch, 0);
    replicas.stop();
}

#[test]
fn the_council_goes_on_when_a_shard_that_it_left_out_is_back() {
    let scratch = Scratch::new();
    let (_dev, replicas) = (scratch.dev(TWO_SHARDS), scratch.replicas());
    stop(&scratch, 1);
    scratch.json("amend give-up --without 1", 0);
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    all_vote_in_epoch(&scratch, 0);

    scratch.json("amend give-up", 0);
    assert_eq!(scratch.json("amend suspend 0", 0)["round"], 2);
    all_vote_in_epoch(&scratch, 1);
    replicas.stop();
}

/// Gives so many rounds up while shard 1 is down, and another when it is back.
fn give_up_around_an_outage(scratch: &Scratch, replicas: &LocalNetwork, rounds: usize) {
    ShardId(1).replicas().for_each(|id| replicas.kill(id).unwrap());
    (0..rounds).for_each(|_| _ = scratch.json("amend give-up --without 1", 0));
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    all_vote_in_epoch(scratch, 0);
    for step in ["give-up --propose", "sign", "submit"] {
        scratch.json(&format!("amend {step} again"), 0);
    }
}

#[test]
fn the_council_goes_on_when_a_shard_that_missed_two_give_ups_is_back() {
    let scratch = Scratch::new();
    let (_dev, replicas) = (scratch.dev(TWO_SHARDS), scratch.replicas());
    give_up_around_an_outage(&scratch, &replicas, 2);
    assert_eq!(scratch.json("amend suspend 0", 0)["round"], 3);
    replicas.stop();
}

#[test]
fn a_later_give_up_can_leave_another_shard_out() {
    let scratch = Scratch::new();
    scratch.create_shards(3, |_| {});
    let (_dev, replicas) = (scratch.dev("--no-gateways"), scratch.replicas());
    give_up_around_an_outage(&scratch, &replicas, 1);
    stop(&scratch, 2);
    scratch.json("amend give-up --without 2", 0);
    assert_eq!(scratch.json("amend halt 2", 0)["round"], 3);
    replicas.stop();
}

#[test]
fn a_shard_that_was_once_left_out_is_followed_if_it_beats_a_later_give_up() {
    let scratch = Scratch::new();
    // A gateway, a console or a shared manifest would tell shard 0 of the amendment.
    let replicas = LocalNetwork::start(BINARY.as_ref(), &scratch.create_shards(2, |_| {})).unwrap();
    all_vote_in_epoch(&scratch, 0);
    give_up_around_an_outage(&scratch, &replicas, 1);
    party(&scratch, "unaware", 0);
    party(&scratch, "submitter", 1);
    for (motion, file) in [("suspend 3", "proposal"), ("give-up", "fence")] {
        scratch.json(&format!("amend {motion} --propose {file}"), 0);
        scratch.json(&format!("amend sign {file}"), 0);
    }
    ShardId(0).replicas().for_each(|id| replicas.kill(id).unwrap());
    eventually("shard 1 is amended", || {
        scratch.run("amend --dir submitter --timeout 3 submit proposal");
        scratch.run("status --dir submitter --json").json()["shards"][1]["epoch"] == 1
    });
    ShardId(1).replicas().for_each(|id| replicas.kill(id).unwrap());
    ShardId(0).replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("shard 0 is back", || {
        scratch.run("status --dir unaware --json").json()["shards"][0]["serving"] == true
    });

    scratch.run("amend --dir unaware --timeout 3 submit fence").exits(3);
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    all_vote_in_epoch(&scratch, 1);
    replicas.stop();
}

#[test]
fn an_outage_after_a_give_up_stops_no_amendment() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    party(&scratch, "unaware", 0);
    scratch.json("amend give-up", 0);
    stop(&scratch, 1);

    let unproved = scratch.run("amend --dir unaware suspend 0 --propose file");
    unproved.exits(2).says("no proof of that from shard 1");
    amend_without_shard_1(&scratch, "suspend 0");
    assert_eq!(amend_without_shard_1(&scratch, RESUBMIT)["epoch"], 1);
    let reason = scratch.abort_reason("transfer --from 0:1=1.00 --to 2:1=1.00");
    assert_eq!(reason, "cooperative_suspended");
}

#[test]
fn status_is_up_only_while_all_shards_are_in_one_epoch() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    party(&scratch, "unaware", 1);
    scratch.json("amend suspend 3 --propose old", 0);
    scratch.json("amend sign old", 0);
    lose_the_records(&scratch, "tallyport-dev");
    stop(&scratch, 1);
    scratch.json("amend give-up --without 1", 0);
    stop(&scratch, 0);
    start(&scratch, 1);
    scratch.run("amend submit old").exits(2).says("has been given up");
    scratch.run("amend --dir unaware submit old");
    start(&scratch, 0);
    scratch.run("status").exits(1).says("still in epoch 0");
    scratch.replicas().stop();
}

#[test]
fn a_signed_proposal_cannot_be_given_up_without_a_shard_and_then_applies_everywhere() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    party(&scratch, "unaware", 1);
    scratch.json("amend suspend 3 --propose old", 0);
    scratch.json("amend sign old", 0);
    stop(&scratch, 1);
    scratch.run("amend give-up --without 1").exits(2).says("could still execute that");
    scratch.run("amend --timeout 2 give-up").exits(3).says("was not submitted");
    stop(&scratch, 0);
    start(&scratch, 1);
    scratch.run("amend --dir unaware submit old");
    start(&scratch, 0);
    all_vote_in_epoch(&scratch, 1);
    scratch.replicas().stop();
}

#[test]
fn a_proposal_that_was_given_up_applies_nowhere_though_nobody_can_tell_of_that() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    party(&scratch, "unaware", 1);
    scratch.json("amend suspend 3 --propose old", 0);
    sign(&scratch, "old", 0).exits(0);
    stop(&scratch, 1);
    scratch.json("amend give-up --without 1 --propose fence", 0);
    sign(&scratch, "fence", 0).exits(2).says("could still execute that");
    (1..4).for_each(|member| _ = sign(&scratch, "fence", member).exits(0));
    scratch.json("amend submit fence", 0);
    stop(&scratch, 0);
    start(&scratch, 1);
    (1..4).for_each(|it| _ = sign(&scratch, "old", it).exits(2).says("signs no amendment"));
    scratch.run("amend --dir unaware submit old").exits(2).says("1 of the 3 signatures");
    start(&scratch, 0);
    all_vote_in_epoch(&scratch, 0);

    assert_eq!(scratch.json("amend suspend 0", 0)["round"], 1);
    all_vote_in_epoch(&scratch, 1);
    scratch.replicas().stop();
}

#[test]
fn a_half_signed_proposal_is_finished_from_a_members_copy_while_a_shard_is_lost() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    scratch.json("amend suspend 3 --propose mislaid", 0);
    (2..4).for_each(|member| _ = sign(&scratch, "mislaid", member).exits(0));
    scratch.shell("rm mislaid").exits(0);
    stop(&scratch, 1);
    // Had members 0 and 1 signed either of these, no proposal of the round could be completed.
    scratch.run("amend give-up --without 1").exits(2).says("A copy is in");
    scratch.run("amend halt 1").exits(2).says("A copy is in");

    let signed = scratch.json("amend show", 0)["signed"].clone();
    assert_eq!(signed.as_array().unwrap().len(), 2);
    std::fs::copy(signed[0].as_str().unwrap(), scratch.path("found")).unwrap();
    scratch.json("amend sign found", 0);
    amend_without_shard_1(&scratch, "submit found");
    assert_eq!(scratch.json("amend halt 1", 0)["epoch"], 2);
}

#[test]
fn status_shows_a_halted_shard_that_runs_and_no_newcomer_is_put_there() {
    let scratch = Scratch::new();
    let (_dev, replicas) = (scratch.dev(TWO_SHARDS), scratch.replicas());
    stop(&scratch, 0);
    scratch.json("amend halt 0", 0);
    ShardId(0).replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("it makes blocks", || {
        scratch.run("status --json").json()["shards"][0]["clock_ahead_ms"].is_i64()
    });

    scratch.run("status").exits(1).says("halted");
    assert_eq!(scratch.json("status", 1)["shards"][0]["halted"], true);
    assert_eq!(scratch.json("amend admit-cooperative", 0)["changes"][0]["shard"], 1);
}

#[test]
fn each_change_of_a_proposal_builds_on_those_before_it() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    for change in [
        "limits 1 --issued 100.00",
        "rules --retention-days 7300",
        "limits 1 --accounts 50000",
        "rules --silence-limit-ms 4000",
        "suspend 2",
    ] {
        scratch.json(&format!("amend {change} --propose all"), 0);
    }
    scratch.json("amend keygen one", 0);
    scratch.json("amend keygen two", 0);
    let agent = |name| format!("tallyport amend agent --key $(cat {name}.pub) --propose all");
    scratch.shell(&agent("one")).exits(0);
    let second = scratch.shell(&agent("two"));
    scratch.json("amend sign all", 0);
    scratch.json("amend submit all", 0);

    let manifest = std::fs::read_to_string(scratch.path("tallyport-dev/network.toml")).unwrap();
    let network = Network::from_toml(&manifest).unwrap();
    let (limits, rules) = (network.bylaws().memberships[1].limits.unwrap(), network.rules());
    assert_eq!((limits.issued.0, limits.accounts), (10_000, 50_000));
    assert_eq!((rules.retention_days, rules.silence_limit_ms), (7_300, 4_000));
    second.exits(2).says("would undo an earlier one");
}

/// Programs that know only format 2 keep no record of such a give-up, and its shards keep the list for later rounds.
#[test]
fn no_give_up_leaves_a_shard_out_in_format_2() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --in-format 2"));
    stop(&scratch, 1);
    scratch.run("amend give-up --without 1").exits(2).says("only from format 3 on");
    assert_eq!(scratch.json("amend halt 1", 0)["round"], 0);
}

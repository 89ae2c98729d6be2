//! What is new after a move needs neither the former home, nor what the new one had before.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use tallyport_client::unix_ms;
use tallyport_known_issue::known_issue;
use tallyport_protocol::ShardId;

use crate::{
    archive::past::Past,
    gateway::{
        caller::{Caller, payment},
        iso20022::write_payment,
        keys::{new_gateway, uuid},
    },
    harness::{Scratch, TWO_SHARDS, eventually},
};

/// Moves cooperative 1 to shard 0, and kills shard 1.
fn leave_a_dead_home(scratch: &Scratch) {
    scratch.json("amend --timeout 100 move 1 --to 0", 0);
    // A block's date can be a little ahead of the clock.
    let later_ms = unix_ms() + 2_000;
    ShardId(1).replicas().for_each(|it| scratch.replicas().kill(it).unwrap());
    eventually("new ids are dated after the move", || unix_ms() > later_ms);
}

#[test]
fn a_new_reservation_is_accepted_and_a_new_credit_returned_while_the_former_home_is_down() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 0,1"));
    let (payer, old) = (Caller::spending(&scratch, 0), Caller::spending(&scratch, 1));
    let commit = |caller: &Caller, path: &str, body| {
        let key = uuid(0);
        eventually(path, || caller.post(path, &key, &body).status == 200);
        format!("0.{key}")
    };
    let pay_and_reserve = || {
        let mut reservation = payment("0:1", "1:1", 5);
        reservation["expires_in_s"] = json!(3_600);
        let paid = commit(&payer, "/v1/transfers", payment("0:1", "1:1", 5));
        (paid, commit(&payer, "/v1/reservations", reservation))
    };
    (0..5).for_each(|_| _ = pay_and_reserve());
    leave_a_dead_home(&scratch);

    let (_process, fresh) = new_gateway(&scratch, "fresh");
    for payee in [fresh, old] {
        let (paid, reserved) = pay_and_reserve();
        commit(&payee, &format!("/v1/reservations/{reserved}/accept"), json!({}));
        assert_eq!(
            payee.get(&format!("/v1/reservations/{reserved}")).is(200)["status"],
            "accepted"
        );
        commit(
            &payee,
            "/v1/returns",
            json!({ "transfer": paid, "account": "1:1", "reason": "AC04" }),
        );
    }
    scratch.json(&format!("reservation accept 1 {} --timeout 100", pay_and_reserve().1), 0);
}

#[test]
#[known_issue(H111)]
fn a_network_that_began_in_format_2_pays_a_new_payroll_while_the_former_home_is_down() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways --in-format 2"));
    scratch.json("transfer --timeout 100 --from 1:1=1.00 --to 2:1=1.00", 0);
    scratch.json("amend --timeout 100 format 3", 0);
    leave_a_dead_home(&scratch);
    scratch.json("transfer --timeout 100 --from 1:1=1.00 --to 2:1=1.00", 0);
    fs::write(scratch.path("pay.csv"), "from,to,amount\n1:1,2:1,400\n").unwrap();
    scratch.json(&(scratch.payroll("pay.csv", "1:1", "may") + " --timeout 15"), 0);
}

#[test]
fn an_iso_payment_that_waits_for_the_former_home_names_it() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --gateways 1 --in-format 2 --currency EUR"));
    scratch.json("amend --timeout 100 format 3", 0);
    leave_a_dead_home(&scratch);
    write_payment(&scratch, "T-1", unix_ms());
    eventually("it has paid, or says why not", || {
        let sent = scratch.run("iso20022 send pay.xml --as 1");
        sent.code == Some(0) || sent.stdout.contains("former shard 1")
    });
}

#[test]
fn a_chain_of_exports_follows_a_move_to_a_shard_whose_earlier_history_is_gone() {
    let scratch = Scratch::new();
    let earlier = Past::of(scratch.create_shards(2, |_| {}), 0).segment_path(0);
    let mut dev = scratch.dev("--no-gateways");
    let pay =
        |own| scratch.json(&format!("transfer --timeout 100 --from {own}:1=1 --to {own}:2=1"), 0);
    let has_one_payment = |flags: &str| {
        let exported = scratch.run(&format!("archive export --cooperative 1 --json {flags}"));
        exported.code == Some(0) && exported.json()["entries"] == 2
    };
    _ = [0, 1].map(pay);
    eventually("the first is exported", || earlier.exists() && has_one_payment("--out first"));
    scratch.json("amend --timeout 100 move 1 --to 0", 0);
    pay(1);
    eventually("the second is exported", || has_one_payment("--after first --out second"));
    dev.end(Signal::TERM);

    fs::remove_file(earlier).unwrap();
    assert!(has_one_payment("--after first --out third"));
    assert_eq!(
        scratch.json("archive export --cooperative 1 --after third --out last", 0)["entries"],
        0
    );
}

//! A command's answer is about the request that it was asked about, and is a "no" only with a proof.

use std::fs;

use serde_json::{Value, json};
use tallyport_client::unix_ms;

use crate::harness::{ONE_SHARD, OPENING, Ran, Scratch};

const SOME_ID: &str = "01a2b3c4-d5e6-7f00-8000-000000000000";

/// Runs the `lookup` or the `retry` that an answer has printed.
fn follow(scratch: &Scratch, answer: &Value, verb: &str) -> Ran {
    scratch.shell(&format!("{} --json", answer[verb].as_str().unwrap()))
}

#[test]
fn each_printed_command_means_its_own_body_and_a_bare_id_is_not_guessed_at() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let (key, replicas) = (scratch.run("key").stdout.trim().to_owned(), scratch.replicas());
    replicas.folder().replicas().for_each(|id| replicas.kill(id).unwrap());
    let [wrong, corrected, neighbours] =
        [("0:1", 500), ("0:1", 5), ("2:1", 7)].map(|(payer, sum)| {
            let pay =
                format!("transfer --from {payer}={sum} --to 1:1={sum} --key {key} --timeout 0.1");
            scratch.json(&pay, 3)
        });
    replicas.folder().replicas().for_each(|id| replicas.restart(id).unwrap());

    for bare in [format!("retry {key} --as 0"), format!("lookup {key}")] {
        scratch.run(&bare).exits(3).says("Say which one is meant");
    }
    for (answer, debit) in [(&corrected, json!(["0:1", 500])), (&neighbours, json!(["2:1", 700]))] {
        let paid = follow(&scratch, answer, "retry").exits(0).json();
        assert_eq!(paid["debits"][0], debit);
        assert_eq!(follow(&scratch, answer, "lookup").exits(0).json(), paid);
    }
    for verb in ["retry", "lookup"] {
        follow(&scratch, &wrong, verb).exits(2).says("a different request");
    }
    // A printed lookup needs no file to know its body.
    fs::remove_dir_all(scratch.path("tallyport-dev/client")).unwrap();
    follow(&scratch, &wrong, "lookup").exits(2).says("a different request");
    follow(&scratch, &corrected, "lookup").exits(0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 1_200, 0));
}

#[test]
fn a_bare_lookup_neither_confirms_nor_denies_a_body_that_is_not_on_file() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let key = scratch.run("key").stdout;
    let pay = |amount| format!("transfer --from 0:1={amount} --to 1:1={amount} --key {key}");
    let paid = scratch.json(&pay(1), 0);
    fs::remove_dir_all(scratch.path("tallyport-dev/client")).unwrap();
    scratch.json(&pay(2), 2);

    let asked = scratch.run(&format!("lookup {key}")).exits(3);
    let first = asked.stderr.lines().find(|line| line.contains(" --body ")).unwrap();
    assert_eq!(scratch.shell(&format!("{first} --json")).exits(0).json(), paid);
}

/// Each of these keys and ids may have paid from another machine.
#[test]
fn what_keeps_a_repeat_from_being_sent_is_not_its_outcome() {
    let scratch = Scratch::new();
    fs::remove_file(scratch.create().path().join("cooperatives/4.key")).unwrap();
    let key = format!("--key {}/rent", unix_ms());
    let pay = format!("transfer --from 1:7=1.00 --to 2:9=1.00 {key}");
    let before = scratch.contents();
    for (arguments, words) in [
        (format!("{pay} --receipt missing/receipt"), "cannot write a receipt"),
        (format!("{pay} --dir elsewhere"), "there is no network in elsewhere"),
        (format!("account open 4:5000 {key}"), "cannot read cooperative 4's key"),
        (format!("lookup {SOME_ID}"), "--as"),
        (format!("retry {SOME_ID}"), "not on file"),
    ] {
        assert_eq!(scratch.run(&arguments).exits(3).says(words).stdout, "");
        let error = scratch.json(&arguments, 3);
        assert!(error["error"].as_str().unwrap().contains(words), "{arguments}: {error}");
        assert_eq!(error["outcome"], "unknown");
    }
    assert!(scratch.contents() == before, "a command that sent nothing changed a file");
}

#[test]
fn a_clock_that_forbids_sending_a_key_leaves_its_outcome_unknown() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = |made_ms| format!("transfer --from 0:1=1 --to 1:1=1 --key {made_ms}/rent");
    Ran::of(scratch.command_with_clock(&pay(unix_ms()), "-3m")).exits(3).says("clock is wrong");
    scratch.run(&pay(unix_ms() + 600_000)).exits(3).says("behind the key's time");
    assert_eq!(scratch.balance("1:1"), (OPENING, 0));
}

#[test]
fn a_command_that_cannot_even_start_leaves_a_keys_outcome_unknown() {
    let scratch = Scratch::new();
    scratch.create();
    let pay = format!("tallyport transfer --from 1:7=1 --to 2:9=1 --key {}/rent", unix_ms());
    scratch.shell(&format!("exec 3>&-; ulimit -n 4; {pay}")).exits(3).says("Too many open files");
}

/// A script that passes the seconds which it has left comes to `--timeout 0` only after earlier calls.
#[test]
fn a_wrong_flag_on_a_repeat_is_not_its_outcome() {
    let scratch = Scratch::new();
    let key = format!("{}/rent", unix_ms());
    let pay = "transfer --from 1:7=1.00 --to 2:9=1.00";
    for (arguments, words, code) in [
        (format!("{pay} --timeout 0 --key {key}"), "seconds", 3),
        (format!("--json {pay} --key={key} --hurry"), "--hurry", 3),
        (format!("account open 1:5000 --key {key} --as one"), "--as", 3),
        (format!("retry {SOME_ID} --body 17"), "16 hexadecimal digits", 3),
        (format!("lookup {SOME_ID} --timeout 0"), "seconds", 3),
        (format!("lookup {} --timeout 0", SOME_ID.replace("-7f00-", "-8f00-")), "seconds", 3),
        (format!("{pay} --key {key} --line-by-line"), "--line-by-line", 3),
        (format!("--dir net {pay} --key {key}"), "--dir", 3),
        (format!("--dir dev {pay} --key {key}"), "--dir", 3),
        (format!("--timeout 5 retry {SOME_ID}"), "--timeout", 3),
        (format!("{pay} --idempotency-key={key}"), "--idempotency-key", 3),
        (format!("--dir transfer retry {}", SOME_ID.replace("-7f00-", "-8f00-")), "--dir", 3),
        (format!("tranfser --from 1:7=1.00 --to 2:9=1.00 --key {key}"), "tranfser", 3),
        (format!("account --dir freeze 1:7 --key {key}"), "1:7", 3),
        ("payroll pay.csv --timeout 0".to_owned(), "seconds", 3),
        ("payroll - --name may --hurry".to_owned(), "--hurry", 3),
        ("transfer --cvs pay.csv --line-by-line".to_owned(), "--cvs", 3),
        (format!("--dir net balance {SOME_ID}"), "--dir", 2),
        (format!("transfer --from 1:7=1,50 --to 2:9=1,50 --key {key}"), "not an amount", 2),
        (format!("transfer --from 1:7=1.00 --key {key}"), "--to", 2),
        (format!("account melt 1:7 --key {key}"), "melt", 2),
        (format!("balance {SOME_ID} --timeout 0"), "not an account", 2),
    ] {
        scratch.run(&arguments).exits(code).says(words);
    }
    // A network with three decimals may have paid this, so only its manifest can rule that out.
    let too_fine = format!("transfer --from 1:7=1.005 --to 2:9=1.005 --key {key}");
    scratch.run(&too_fine).exits(3);
    scratch.create();
    scratch.run(&too_fine).exits(2).says("not an amount");
}

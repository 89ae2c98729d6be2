//! Exit code 2 is a final no, so it never comes for a key that has paid, or after an amendment has passed.

use crate::harness::{ONE_SHARD, Scratch};

#[test]
fn no_slip_outside_the_body_refuses_a_key_that_has_paid() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.json("amend agent", 0);
    let issue = format!("amend issue 1:1=1.00 --key {}", scratch.run("key").stdout);
    scratch.json(&issue, 0);
    let mut slips = vec![format!("{issue} --propose file")];
    for key in ["CBS-000123".to_owned(), scratch.run("key").stdout] {
        let pay = format!("transfer --from 1:7=12.50 --to 2:9=12.50 --key {key}");
        scratch.json(&pay, 0);
        slips.extend([
            format!("{pay} --payer-name {}", "x".repeat(141)),
            format!("{pay} --key {key}"),
            format!("retry {key}"),
            format!("lookup {key} --as 1"),
        ]);
        // A body that no replica would take has never paid.
        scratch.json(&format!("transfer --from 1:7=12.505 --to 2:9=12.505 --key {key}"), 2);
    }
    slips.retain(|slip| !matches!(scratch.run(slip).code, Some(0 | 3)));
    assert_eq!(slips, [""; 0]);
}

#[test]
fn a_command_that_fails_after_its_change_has_passed_says_so() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    // The new key is in force, and then cannot be put in its place.
    scratch.shell("cd tallyport-dev/cooperatives && rm 1.key && mkdir -p 1.key/full").exits(0);
    scratch.run("amend rekey 1").exits(3).says("had submitted a new key of cooperative 1");
}

#[test]
fn a_rekey_says_that_the_tokens_still_pay() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.run("amend rekey 1").exits(0).says("delete its *.token files in gateways/1");
}

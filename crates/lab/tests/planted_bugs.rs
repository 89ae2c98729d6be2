//! Keeps the planted bugs from rotting, without the cost of running them.

use std::process::Command;

#[test]
fn every_planted_bug_still_applies_and_names_a_test_that_exists() {
    let run = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/planted-bugs/run");
    let output = Command::new(run).arg("--check").output().unwrap();
    let [table, errors] = [output.stdout, output.stderr].map(|b| String::from_utf8(b).unwrap());
    assert!(output.status.success() && table.contains("applies"), "{table}{errors}");
}

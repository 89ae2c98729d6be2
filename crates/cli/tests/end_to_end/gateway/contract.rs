//! The gateway does what its OpenAPI document and the README say.

use std::{fs, process::Command};

use super::caller::Caller;
use crate::{
    harness::{ONE_SHARD, Scratch},
    quick_start::{matches, steps},
};

#[test]
fn the_curl_examples_print_what_the_readme_shows() {
    let scratch = Scratch::new();
    let _dev = scratch.dev("");
    let (mut variables, mut calls) = (String::new(), 0);
    for (command, shown) in steps("shell-session") {
        let ran = scratch.shell(&format!("{variables}{command}"));
        assert!(matches(shown, &ran.stdout), "the README shows\n{shown}\nbut {ran:#?}");
        if command.starts_with("export ") {
            variables += &format!("{command}\n");
        }
        calls += usize::from(command.contains("curl "));
    }
    assert!(calls >= 3);
}

#[test]
fn schemathesis_finds_no_server_error_and_no_answer_that_is_not_documented() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let Caller { url, token, .. } = Caller::spending(&scratch, 1);
    let checks = "not_a_server_error,status_code_conformance,content_type_conformance,\
        response_schema_conformance,negative_data_rejection,ignored_auth,unsupported_method";
    // A batch refuses a bad transfer in its line, under a 200. `batches.rs` checks those lines.
    let batch = "[[operations]]\ninclude-path = '/v1/transfers/batch'\n\
        checks.negative_data_rejection.expected-statuses = [200, 400, 401]";
    // A call for notices would wait for up to a minute. With `wait` fixed, a call that was to have a bad one is valid.
    let notices = "[[operations]]\ninclude-path = '/v1/notices'\nparameters = { wait = 0 }\n\
        checks.negative_data_rejection.enabled = false";
    fs::write(scratch.path("schemathesis.toml"), format!("{batch}\n{notices}")).unwrap();
    let ran = Command::new("schemathesis")
        .args(["run", &format!("{url}/openapi.json"), "--checks", checks, "--seed", "1"])
        .args(["--header", &format!("Authorization: Bearer {}", token.unwrap())])
        // The feed never ends.
        .args(["--exclude-path", "/v1/feed", "--max-examples", "30", "--no-color"])
        .current_dir(scratch.path(""))
        .output()
        .expect("schemathesis is not on the path; ./test.sh installs it in target/venv/bin");
    let said = [ran.stdout, ran.stderr].concat();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&said));
    println!("{}", String::from_utf8_lossy(&said));
}

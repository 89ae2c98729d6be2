//! Bad input gets a clear error and exit code 2, and changes nothing.

use std::{fs, net::TcpListener};

use crate::harness::{ONE_SHARD, Scratch};

const PAY: &str = "transfer --from 1:7=1.00 --to 2:9=1.00";

/// Checks that each command is refused with its words, in text and in JSON, and writes nothing.
#[track_caller]
pub fn assert_refused(scratch: &Scratch, cases: &[(&str, &str)]) {
    let before = scratch.contents();
    for (arguments, words) in cases {
        assert_eq!(scratch.run(arguments).exits(2).says(words).stdout, "");
        let error = scratch.json(arguments, 2);
        assert!(error["error"].as_str().unwrap().contains(words), "{arguments}: {error}");
    }
    assert!(scratch.contents() == before, "a refused command changed a file");
}

#[test]
fn a_malformed_request_is_refused() {
    let scratch = Scratch::new();
    scratch.create();
    let most = "184467440737095516.15";
    let payees = String::from_iter((0..1_000).map(|member| format!(" --to 2:{member}=0.01")));
    assert_refused(
        &scratch,
        &[
            ("transfer --from 1:7=1.00 --to 2:9=1.01", "1.00 is debited and 1.01 credited"),
            ("transfer --from 1:7=1.00", "--to"),
            ("transfer --from 1:7 --to 2:9=1.00", "such as 1:7=12.50"),
            ("transfer --from 1-7=1.00 --to 2:9=1.00", "not an account"),
            ("transfer --from 1:7=1.005 --to 2:9=1.005", "not an amount"),
            ("transfer --from 1:7=-1 --to 2:9=-1", "not an amount"),
            ("transfer --from 1:7=0 --to 2:9=0", "is zero"),
            ("transfer --from 1:7=1 --to 1:7=1", "named twice"),
            ("transfer --from 40:7=1 --to 1:7=1", "there is no cooperative 40"),
            (&format!("transfer --from 1:7={most} --from 1:8=1 --to 2:9=1"), "add up to more"),
            (&format!("transfer --from 1:7=10.00{payees}"), "at most 1000 legs"),
            (&format!("{PAY} --reference {}", "x".repeat(141)), "at most 140 bytes"),
            (&format!("{PAY} --timeout 0"), "seconds"),
            (&format!("{PAY} --timeout 1e300"), "seconds"),
            (&format!("{PAY} --receipt missing/receipt"), "cannot write a receipt"),
            (&format!("{PAY} --receipt tallyport-dev"), "cannot write a receipt"),
            (&format!("{PAY} --dir elsewhere"), "there is no network in elsewhere"),
            ("balance 40:7", "there is no cooperative 40"),
            ("balance 1:18446744073709551616", "not an account"),
            ("account open 1:18446744073709551616", "not an account"),
            ("account melt 1:7", "melt"),
            ("verify missing.receipt", "cannot read missing.receipt"),
        ],
    );
}

#[test]
fn another_cooperatives_account_is_refused() {
    let scratch = Scratch::new();
    scratch.create();
    let words = "account 1:7 belongs to cooperative 1";
    assert_refused(
        &scratch,
        &[
            (&format!("{PAY} --as 2"), words),
            ("transfer --from 2:1=1 --from 1:7=1 --to 3:1=2 --as 2", words),
            ("balance 1:7 --as 2", words),
            ("account freeze 1:7 --as 2", words),
        ],
    );
}

#[test]
fn a_wrong_key_is_refused() {
    let scratch = Scratch::new();
    let dir = scratch.create().path().to_owned();
    for key in ["cooperatives/1.key", "auditor.key", "replicas/0-0/key"] {
        fs::copy(dir.join("cooperatives/2.key"), dir.join(key)).unwrap();
    }
    fs::write(dir.join("cooperatives/3.key"), "3").unwrap();
    fs::remove_file(dir.join("cooperatives/4.key")).unwrap();
    assert_refused(
        &scratch,
        &[
            (PAY, "1.key is the wrong key"),
            ("balance 3:0", "3.key is not a key"),
            ("account open 4:5000", "cannot read cooperative 4's key"),
            ("audit", "auditor.key is the wrong key"),
            ("replica tallyport-dev/replicas/0-0", "key"),
        ],
    );
}

#[test]
fn a_broken_manifest_is_refused() {
    let scratch = Scratch::new();
    let path = scratch.create().manifest_path();
    let manifest = fs::read_to_string(&path).unwrap();
    for (broken, words) in [
        (manifest[..100].to_owned(), "the manifest cannot be read"),
        (manifest.replace("balance = 1000000", "balance = 2000000"), "the manifest was altered"),
        (manifest.replace("\"0-6\"", "\"0-5\""), "each shard needs 7 replicas"),
    ] {
        fs::write(&path, broken).unwrap();
        let replica = "replica tallyport-dev/replicas/0-0";
        let commands = ["dev", replica, "status", PAY, "balance 1:7", "audit", "verify r"];
        assert_refused(&scratch, &commands.map(|command| (command, words)));
    }
}

#[test]
fn a_network_that_cannot_be_is_not_created() {
    let scratch = Scratch::new();
    fs::write(scratch.path("twice.csv"), "account,balance\n0:1,5\n0:1,6\n").unwrap();
    fs::write(scratch.path("major.csv"), "account,balance\n0:1,5.50\n").unwrap();
    fs::write(scratch.path("far.csv"), "account,balance\n9:1,5\n").unwrap();
    assert_refused(
        &scratch,
        &[
            ("dev --shards 0", "1 to 4096 shards"),
            ("dev --cooperatives 0", "cooperatives"),
            ("dev --accounts-per-cooperative 4000000000", "at most"),
            ("dev --opening-balance 18446744073709551615", "add up to more"),
            ("dev --port 65530", "28 ports in a row"),
            ("dev --opening-csv twice.csv", "account 0:1 is listed twice"),
            ("dev --opening-csv major.csv", "whole minor units"),
            ("dev --opening-csv far.csv --cooperatives 9", "only 9 cooperatives"),
            ("dev --opening-csv far.csv --opening-balance 1", "cannot be used with"),
            (&format!("dev --dir . --port {}", scratch.port()), "is not empty"),
        ],
    );
}

#[test]
fn a_file_with_a_quote_that_is_never_closed_is_refused_with_its_line() {
    let scratch = Scratch::new();
    scratch.create();
    for (name, text) in [
        ("pay.csv", "from,to,amount,reference\n1:7,2:1,1,Ann\n1:7,2:2,1,\"Bob\n1:7,2:3,1,Cy\n"),
        ("opening.csv", "account,balance,name\n0:0,1,Ann\n0:1,1,\"Bob\n0:2,1,Cy\n"),
        ("machines.csv", "host,site\na1,aberdeen\nb1,\"bergen\nc1,cork\n"),
    ] {
        fs::write(scratch.path(name), text).unwrap();
    }
    let commands = [
        "deploy plan --machines machines.csv",
        "deploy plan --machines machines.csv --opening-csv opening.csv",
        &scratch.payroll("pay.csv", "1:7", "may"),
        &(scratch.payroll("pay.csv", "1:7", "may") + " --line-by-line"),
        "dev --dir imported --opening-csv opening.csv",
    ];
    assert_refused(&scratch, &commands.map(|it| (it, "line 3: a cell that begins with a quote")));
}

#[test]
fn flags_that_contradict_the_folder_are_refused() {
    let scratch = Scratch::new();
    scratch.create();
    assert_refused(
        &scratch,
        &[
            ("dev --shards 4", "made with --shards 1, not --shards 4"),
            ("dev --cooperatives 41", "made with --cooperatives 40"),
            ("dev --accounts-per-cooperative 1", "made with --accounts-per-cooperative 1000"),
            ("dev --opening-balance 1", "made with --opening-balance 1000000"),
            ("dev --port 1024", "made with --port"),
        ],
    );
}

#[test]
fn a_port_in_use_is_refused() {
    let scratch = Scratch::new();
    let port = scratch.port() + 3;
    let _squatter = TcpListener::bind(("127.0.0.1", port)).unwrap();
    let words = format!("the port of replica 0-3, 127.0.0.1:{port}, is in use");
    let dev = format!("dev --port {}", scratch.port());
    assert_refused(&scratch, &[(&dev, &words)]);
    scratch.create();
    assert_refused(&scratch, &[(&dev, &words)]);
    scratch.run("replica tallyport-dev/replicas/0-3").exits(2).says(&port.to_string());
}

#[test]
fn a_second_process_on_one_folder_is_refused() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let pids = scratch.replicas().pids();
    scratch.run("dev").exits(2).says("another process is running the network");
    scratch.run("replica tallyport-dev/replicas/0-0").exits(2).says("process");
    assert_eq!(scratch.replicas().pids(), pids);
    scratch.json("transfer --from 1:7=1.00 --to 2:9=1.00", 0);
}

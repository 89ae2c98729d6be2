//! No output takes the place of another file, and no earlier receipt passes for a later run's.

use std::{collections::BTreeSet, fs};

use rustix::process::Signal;

use crate::{
    archive::past::{Past, days_ago, transfer},
    bad_input::assert_refused,
    deployment::Deployment,
    harness::{ONE_SHARD, OPENING, Scratch},
};

const RENT: &str = "transfer --from 0:1=1.00 --to 1:1=1.00";

/// The contents of every file whose name begins so, in a folder.
fn kept(scratch: &Scratch, folder: &str, start: &str) -> BTreeSet<Vec<u8>> {
    let entries = fs::read_dir(scratch.path(folder)).unwrap().map(Result::unwrap);
    let files = entries.filter(|it| it.file_name().to_str().unwrap().starts_with(start));
    files.map(|it| fs::read(it.path()).unwrap()).collect()
}

#[test]
fn a_receipt_replaces_no_input_or_key_by_any_name_and_nothing_is_sent() {
    let scratch = Scratch::new();
    scratch.create();
    fs::write(scratch.path("pay.csv"), "from,to,amount\n0:1,1:1,100\n").unwrap();
    let key = "tallyport-dev/cooperatives/0.key";
    let links = format!("ln {key} hard && ln -s {key} soft && ln -s tallyport-dev through");
    scratch.shell(&links).exits(0);
    let before = scratch.contents();
    let id = scratch.run("key").stdout;
    for file in ["pay.csv", key, "hard", "soft", "through/auditor.key", "through/network.toml"] {
        for (command, code) in [
            (RENT, 2),
            ("account freeze 0:1", 2),
            (&format!("{RENT} --key {id}"), 3),
            (&format!("lookup {id} --as 0"), 3),
        ] {
            let ran = scratch.run(&format!("{command} --timeout 1 --receipt {file}"));
            ran.exits(code).says("cannot write a receipt");
        }
    }
    // A request is put on file before it is sent.
    assert!(scratch.contents() == before);
}

#[test]
fn a_plan_or_a_manifest_replaces_only_an_earlier_one_and_keeps_that() {
    let deployment = Deployment::before("## 4. Choose");
    let scratch = &deployment.scratch;
    scratch.shell("ln machines.csv hard && ln -s auditor/auditor.key soft").exits(0);
    let plan = "deploy plan --machines machines.csv --out";
    let parts = Vec::from_iter(deployment.hosts.iter().map(|it| format!("{it}.part"))).join(" ");
    let assemble = format!(
        "deploy assemble --round-trip-ms 30 {parts} cooperatives/part.toml auditor/part.toml --out"
    );
    for file in ["machines.csv", "hard", "soft", "cooperatives/cooperatives/0.key"] {
        let [plan, assemble] = [plan, &assemble].map(|it| format!("{it} {file}"));
        assert_refused(scratch, &[(&plan, "cannot write"), (&assemble, "cannot write")]);
    }
    assert_refused(scratch, &[(&format!("{plan} network.toml"), "holds something else")]);
    for file in ["plan.toml", "auditor/part.toml", "auditor/joined.toml", "auditor/network.toml"] {
        assert_refused(scratch, &[(&format!("{assemble} {file}"), "cannot write a manifest")]);
    }
    for (command, file) in [(&*assemble, "network.toml"), (plan, "plan.toml")] {
        let first = fs::read(scratch.path(file)).unwrap();
        (0..2).for_each(|_| drop(scratch.run(&format!("{command} {file}")).exits(0)));
        let second = fs::read(scratch.path(file)).unwrap();
        assert!(first != second && kept(scratch, ".", file) == [first, second].into());
    }
}

#[test]
fn an_earlier_receipt_is_never_lost_nor_left_in_the_file_of_a_run_without_one() {
    let scratch = Scratch::new();
    let mut dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let read = |file: &str| fs::read(scratch.path(file)).ok();

    // An abort's receipt and another commit's each take the file, and the same again adds none.
    let key = scratch.run("key").stdout;
    let (paid, mut receipts) = (format!("{RENT} --key {key}"), BTreeSet::new());
    fs::write(scratch.path("rent"), "").unwrap();
    let overdrawn = format!("transfer --from 0:1={OPENING} --to 1:1={OPENING}");
    for (command, code) in [(RENT, 0), (&overdrawn, 1), (&paid, 0)] {
        scratch.json(&format!("{command} --receipt rent"), code);
        receipts.extend(read("rent"));
        assert_eq!(kept(&scratch, ".", "rent"), receipts);
    }
    scratch.json(&format!("lookup {key} --receipt rent"), 0);
    assert_eq!(scratch.shell("ls rent* | wc -l").stdout, "3\n");

    dev.end(Signal::TERM);

    let (rent, other) = (read("rent").unwrap(), scratch.run("key").stdout);
    for (command, code, stays) in [
        (format!("{RENT} --timeout 0.1"), 3, false),
        ("account freeze 0:1 --timeout 0.1".to_owned(), 3, false),
        (format!("{RENT} --key {other} --dir unmounted"), 3, false),
        (format!("{RENT} --key {other} --timeout 0"), 3, false),
        (format!("transfer --from 0:1=2 --to 1:1=2 --key {key} --timeout 0.1"), 3, false),
        (format!("lookup {other} --as 0 --timeout 0.1"), 3, false),
        (format!("retry {other}"), 3, false),
        (format!("{paid} --timeout 0.1"), 3, true),
        (format!("{RENT} --dir unmounted"), 2, true),
    ] {
        scratch.shell("rm -f next*; cp rent next").exits(0);
        scratch.run(&format!("{command} --receipt next")).exits(code);
        assert_eq!(read("next").is_some(), stays, "{command}");
        assert_eq!(kept(&scratch, ".", "next"), [rent.clone()].into(), "{command}");
    }
}

#[test]
fn an_export_replaces_only_an_earlier_export_and_keeps_the_balances_that_may_have_opened_a_network()
{
    let scratch = Scratch::new();
    let mut past = Past::of(scratch.create(), 0);
    let mut pay = |days| {
        past.block(days_ago(days), [transfer("2:7", &["4:9"], 5, "")]);
        _ = past.snapshot();
    };
    pay(2);
    let export = "archive export --out out";
    for name in ["closing.csv", "export.json", "legs.parquet", "balances.parquet"] {
        let own = format!("rm -rf out; mkdir out; ln tallyport-dev/auditor.key out/{name}");
        scratch.shell(&own).exits(0);
        assert_refused(&scratch, &[(export, "holds something else")]);
    }
    scratch.shell("rm -r out").exits(0);
    scratch.json(export, 0);
    let first = kept(&scratch, "out", "closing.csv");
    pay(1);
    scratch.json(export, 0);
    let both = kept(&scratch, "out", "closing.csv");
    assert!(both.len() == 2 && both.is_superset(&first));
    let listing = || scratch.shell("ls out").stdout;
    let before = listing();
    scratch.json(export, 0);
    assert_eq!((listing(), kept(&scratch, "out", "closing.csv")), (before, both));

    // The second had all the rows of the first. One cooperative's export does not, and nor does a later period's.
    let mut entries = kept(&scratch, "out", "entries.parquet");
    assert_eq!(entries.len(), 1);
    let later = jiff::Timestamp::from_millisecond(days_ago(2) as i64).unwrap();
    for flags in ["--cooperative 2", &format!("--cooperative 2 --from {later}")] {
        scratch.run(&format!("{export} {flags}")).exits(0).says("The earlier entries.parquet");
        let now = kept(&scratch, "out", "entries.parquet");
        assert!(now.is_superset(&entries), "{flags}");
        entries = now;
    }
}

#[test]
fn a_rebuild_replaces_only_what_an_earlier_one_wrote_and_keeps_that() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([days_ago(5)]);
    past.snapshot();
    let rebuild = "archive rebuild --shard 0 --out out";
    scratch.shell("mkdir out; ln tallyport-dev/auditor.key out/0.backup").exits(0);
    scratch.run(rebuild).exits(2).says("holds something else");
    assert_eq!(scratch.shell("ls out; rm -r out").stdout.trim(), "0.backup");

    scratch.run(rebuild).exits(0);
    let first = kept(&scratch, "out", "0.backup");
    past.pay_at([days_ago(4)]);
    past.snapshot();
    scratch.run(rebuild).exits(0);
    let both = kept(&scratch, "out", "0.backup");
    assert!(both.len() == 2 && both.is_superset(&first));
}

//! What a later version wrote gets an error of its own, and is left as it is.

use std::fs;

use tallyport_protocol::{WIRE_VERSION, format::NEWEST};

use crate::{format_1::unpack, harness::Scratch};

#[test]
fn data_of_a_later_format_is_named_as_that_and_never_touched() {
    let scratch = Scratch::new();
    unpack(&scratch);
    scratch.run("upgrade").exits(0);
    let (dev, shard) = ("tallyport-dev", "$(echo tallyport-dev/archive/*/0)");
    // Whatever a later format has in its files, this one cannot read it.
    let later =
        |folder: &str, file: &str| format!("touch {folder}/format-5; echo new >{folder}/{file}");
    let renumber = |file: &str| format!("sed -i '1s/ 1$/ 5/' {file}");
    let cases = [
        (
            later(&format!("{dev}/replicas/0-0/data"), "snapshot"),
            "replica tallyport-dev/replicas/0-0",
        ),
        ("true".to_owned(), "archive seed 0-0"),
        ("true".to_owned(), "upgrade"),
        (later(&format!("{dev}/gateways/1/data"), "height"), "gateway --as 1 --listen 127.0.0.1:0"),
        (renumber("commit.receipt"), "verify commit.receipt"),
        ("true".to_owned(), "archive rebuild --shard 0 --out rebuilt --receipt commit.receipt"),
        // Its checksum covers that number. With the old checksum, a 5 would be a flipped bit.
        (format!("sed -i '1s/ 1$/ 5\\nnew/' {shard}/segments/000000/000/000"), "archive verify"),
        ("true".to_owned(), "archive export --out ."),
        (later(&format!("{shard}/backup"), "head"), "archive rebuild --shard 0 --out rebuilt"),
        ("true".to_owned(), "archive seed 0-1"),
        (later(&format!("{dev}/client"), "heights.json"), "balance 1:1"),
        ("printf 'version = 5\\nnew = 1' >plan.toml".to_owned(), "deploy keygen --dir k --auditor"),
    ];
    let files = || scratch.shell("find . -type f ! -name pid -printf '%p %s %T@\\n' | sort").stdout;
    for (change, command) in cases {
        scratch.shell(&change).exits(0);
        let before = files();
        let ran = scratch.shell(&format!("timeout 60 tallyport {command}")).says("is of format 5");
        assert!(matches!(ran.code, Some(2 | 3)), "{ran:#?}");
        assert!(
            !["damaged", "spoiled", "another network"].iter().any(|it| ran.stderr.contains(it))
        );
        assert_eq!(files(), before, "{command}");
    }
}

#[test]
fn a_part_names_its_format_and_one_that_names_none_is_of_the_first() {
    let scratch = Scratch::new();
    let hosts = (1..8).map(|it| format!("127.0.0.{it},site{it}\n"));
    fs::write(scratch.path("machines.csv"), format!("host,site\n{}", String::from_iter(hosts)))
        .unwrap();
    scratch.run("deploy plan --machines machines.csv --shards 1 --cooperatives 1").exits(0);
    scratch.run("deploy keygen --dir a --auditor").exits(0);
    let (path, assemble) =
        (scratch.path("a/part.toml"), "deploy assemble --round-trip-ms 1 a/part.toml");
    let part = fs::read_to_string(&path).unwrap();
    let rest = part.strip_prefix("version = 4\n").unwrap();
    for (start, answer) in [("", "no part has a key"), ("version = 5\nnew = 1\n", "is of format 5")]
    {
        fs::write(&path, format!("{start}{rest}")).unwrap();
        scratch.run(assemble).exits(2).says(answer);
    }
}

#[test]
fn the_version_names_the_commit_and_the_formats() {
    let ran = Scratch::new().run("--version").exits(0).says("(commit ");
    ran.says(&format!("data format 2 to {NEWEST},"))
        .says(&format!("wire format 7 to {WIRE_VERSION})"));
}

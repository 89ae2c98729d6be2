//! Payrolls and openings as spreadsheets save them, and the flags that say how to read them.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    bad_input::assert_refused,
    harness::{ONE_SHARD, OPENING, Scratch},
};

/// Only the reading of the file is tested, which is the same in a run that pays.
const BY_LINE: &str = "payroll pay.csv --line-by-line --dry-run";

fn write(scratch: &Scratch, text: impl AsRef<[u8]>) {
    fs::write(scratch.path("pay.csv"), text).unwrap();
}

fn dry_run(scratch: &Scratch, text: &str, flags: &str) -> Value {
    write(scratch, text);
    scratch.json(&format!("{BY_LINE} {flags}"), 0)
}

#[test]
fn the_same_payments_in_another_spelling_are_the_same_payroll() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "from,to,amount,reference\n0:1,0:2,125000,Maí\n0:1,0:3,980,Maí\n");
    let plan = scratch.json("payroll pay.csv --dry-run", 0);
    assert_eq!((&plan["count"], &plan["total"]), (&json!(2), &json!(125_980)));
    assert_eq!(scratch.balance("0:2").0, OPENING);
    let pay = scratch.payroll("pay.csv", "0:1", "may");
    let id = scratch.json(&pay, 0)["id"].clone();

    let saved = "\u{feff}Wages;;;\r\n\r\nName;TO;From ;Amount;Reference\r\nAnn;0:2;0:1;1.250,00;Maí\r\n\
                 Bo;0:3;0:1;9,8;Maí\r\n;;;;\r\nTotal;;;1.259,80;";
    write(&scratch, Vec::from_iter(saved.encode_utf16().flat_map(u16::to_le_bytes)));
    let flags = "--units major --expect-count 2 --json";
    let again = scratch.run(&format!("{pay} {flags}")).exits(0);
    assert_eq!(again.json()["id"], id);
    assert!(again.stderr.contains("these columns are not read: \"Name\""));
    let piped = format!("cat pay.csv | tallyport {} {flags}", pay.replace("pay.csv", "-"));
    assert_eq!(scratch.shell(&piped).exits(0).json()["id"], id);
    assert_eq!(
        (scratch.balance("0:2").0, scratch.balance("0:3").0),
        (OPENING + 125_000, OPENING + 980)
    );
}

#[test]
fn a_comma_that_may_have_split_an_amount_refuses_the_payroll() {
    let scratch = Scratch::new();
    scratch.create();
    write(&scratch, "from,to,amount,reference\n1:7,2:9,1,250\n1:7,3:4,980,00\n1:7,3:5,7,Ann\n");
    assert_refused(
        &scratch,
        &[
            (BY_LINE, "line 2: \"1,250\" is ambiguous"),
            (BY_LINE, "line 3: \"980,00\" is ambiguous"),
            (&format!("{BY_LINE} --units major --expect-total 2237"), "line 2: \"1,250\""),
        ],
    );
    // Numbers can be references too.
    let text = "from,to,amount,reference\n1:7,2:9,500,101\n";
    assert_eq!(dry_run(&scratch, text, "--expect-total 5.00")["lines"][0]["reference"], "101");
    for row in ["500,\"101\"", "125000,101", "500,1001", "500,12 May"] {
        dry_run(&scratch, &format!("from,to,amount,reference\n1:7,2:9,{row}\n"), "");
    }
}

#[test]
fn a_line_that_may_not_be_due_or_cannot_be_decoded_refuses_the_payroll() {
    let scratch = Scratch::new();
    scratch.create();
    write(&scratch, b"from,to,amount,reference,Canceled\n1:7,2:9,5,a,yes\n1:7,2:8,5,M\xe4rz,\n");
    let undecoded = "line 3: its cell under \"reference\" is not text";
    assert_refused(&scratch, &[(BY_LINE, "line 2: \"yes\" under"), (BY_LINE, undecoded)]);
}

#[test]
fn a_last_line_that_could_be_cut_needs_to_be_borne_out() {
    let scratch = Scratch::new();
    scratch.create();
    let with_total = format!("{BY_LINE} --expect-total 15.00");
    for (text, arguments, words) in [
        ("from,to,amount\n1:7,2:9,1000\n1:7,3:4,50", BY_LINE, "as --expect-total"),
        ("from,to,amount\n1:7,2:9,1000\n1:7,3:4,50", &with_total, "its total is 10.50"),
        ("amount,from,to\n1500,1:8,2:34", &with_total, "cannot bear this line out"),
        ("from,to,amount,reference\n1:7,2:9,1500", &with_total, "cannot bear this line out"),
        ("from,to,amount,reference\n1:7,2:9,1000,May\n1:7,3:4,500,Ma", &with_total, "cut short"),
        ("from,to,amount,end_to_end\n1:7,2:9,1000,E-1\n1:7,3:4,500,E-", &with_total, "cut short"),
        ("from,to,amount\n1:7,2:9,1500\n", &format!("{BY_LINE} --expect-count 2"), "is 1, but"),
        ("from,to,amount\n1:7,2:9,15\n", &with_total, "a hundred times"),
    ] {
        write(&scratch, text);
        assert_refused(&scratch, &[(arguments, words)]);
    }
    for text in [
        "from,to,amount\n1:7,2:9,1500",
        "from,to,amount,reference\n1:7,2:9,1500,May",
        "from,to,amount,end_to_end\n1:7,2:9,1000,E-1\n1:7,3:4,500,E-2",
    ] {
        assert_eq!(dry_run(&scratch, text, "--expect-total 15")["total"], 1_500);
    }
}

/// A reference is part of what a payroll's name stands for, so no reader may spell one anew.
#[test]
fn a_reference_is_read_as_it_always_was() {
    let scratch = Scratch::new();
    let cells =
        [" a b\u{a0}", "\" a, \"\"b\"\" \" ", " \"a\"", " \"a", "5\" nails", "a;b\tc", "\"\""];
    let rows = String::from_iter(cells.map(|cell| format!("1:7,2:9,5,{cell}\n")));
    let read = dry_run(&scratch, &format!("from,to,amount,reference\n{rows}"), "--reference May");
    let lines = read["lines"].as_array().unwrap();
    let references = Vec::from_iter(lines.iter().map(|line| line["reference"].as_str().unwrap()));
    assert_eq!(references, ["a b", "a, \"b\"", "\"a\"", "\"a", "5\" nails", "a;b\tc", "May"]);
}

#[test]
fn the_flags_of_a_file_are_refused_without_one() {
    let scratch = Scratch::new();
    scratch.create();
    for flag in ["--dry-run", "--units major", "--expect-total 5", "--expect-count 1"] {
        let legs = format!("transfer --from 0:1=5 --to 1:1=5 {flag}");
        assert_refused(&scratch, &[(&legs, "unexpected argument")]);
    }
    assert_refused(&scratch, &[("dev --dir other --units major", "go with --opening-csv")]);
}

#[test]
fn a_network_opens_from_a_spreadsheet_and_starts_from_any_plain_file() {
    let scratch = Scratch::new();
    let machines = String::from_iter((1..=7).map(|it| format!("m{it}\ts{it}\n")));
    fs::write(scratch.path("machines.csv"), format!("Host\tSite\n{machines}")).unwrap();
    fs::write(scratch.path("books.csv"), "Books\nAccount;Balance\n0:3;1250,00\n0:0;0,5").unwrap();
    let file = "--shards 1 --opening-csv books.csv --units major";
    let before = scratch.contents();
    for command in ["dev", "deploy plan --machines machines.csv"] {
        assert_refused(&scratch, &[(&format!("{command} {file}"), "line 4: it has no line end")]);
        let dry = scratch.json(&format!("{command} {file} --expect-total 1250.50 --dry-run"), 0);
        assert_eq!((&dry["accounts"], &dry["total"]), (&json!(2), &json!(125_050)));
    }
    assert!(scratch.contents() == before, "a dry run changed a file");

    let mut dev = scratch.dev(&format!("{file} --expect-total 1250.50 --no-gateways"));
    assert_eq!(scratch.balance("0:3").0, 125_000);
    dev.end(Signal::TERM);
    let kept = scratch.path("tallyport-dev/opening.csv");
    assert_eq!(fs::read_to_string(&kept).unwrap(), "account,balance\n0:0,50\n0:3,125000\n");
    fs::write(&kept, "\u{feff}balance, account\r\n\"125000\",00:03\r\n50,0:0").unwrap();
    let _dev = scratch.dev(&format!("{file} --no-gateways"));
    assert_eq!(scratch.balance("0:0").0, 50);
}

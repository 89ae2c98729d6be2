//! What a payroll's command advises never leads to a second payment.

use std::fs;

use crate::{
    bad_input::assert_refused,
    harness::{ONE_SHARD, OPENING, Ran, Scratch, TWO_SHARDS},
};

/// Writes `pay.csv`, and returns the arguments that pay it as one transfer.
fn write(scratch: &Scratch, employer: &str, name: &str, lines: &str) -> String {
    fs::write(scratch.path("pay.csv"), format!("from,to,amount\n{lines}")).unwrap();
    scratch.payroll("pay.csv", employer, name)
}

/// The same for a transfer for each line, and the employer 0:1.
fn write_lines(scratch: &Scratch, name: &str, lines: &str) -> String {
    write(scratch, "0:1", name, lines) + " --line-by-line"
}

fn correct(pay: &str, unpaid: &str) -> String {
    format!("{pay} --correction --expect-unpaid {unpaid}")
}

/// Every clock is put forward, which is the same as waiting.
#[test]
fn weeks_later_a_decline_stands_and_a_correction_pays_only_the_rest() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let pay = write_lines(&scratch, "may", "0:1,1:98,3\n0:1,1:1,100\n0:1,1:99,20\n");
    let first = scratch.json(&pay, 1);
    scratch.json("account open 1:99", 0);
    drop(dev);

    let later = |pay: &str| Ran::of(scratch.command_with_clock(&format!("{pay} --json"), "+40d"));
    let _dev = scratch.dev_with_clock("--no-gateways", "+40d");
    fs::remove_dir_all(scratch.path("tallyport-dev/client")).unwrap();
    let again = later(&pay).exits(1).json();
    assert_eq!(again["lines"], first["lines"]);
    assert_eq!(again["paid_now"], 0);

    let pay = write_lines(&scratch, "may", "0:1,1:1,100\n0:1,1:99,20\n0:1,1:2,3\n");
    // By now it may be next month's file.
    later(&pay).exits(2).says("add --correction");
    let corrected = later(&correct(&pay, "0.23")).exits(1).json();
    assert_eq!([&corrected["paid_before"], &corrected["paid_now"]], [1, 1]);
    assert_eq!(corrected["lines"][1]["id"], first["lines"][2]["id"]);
    later(&format!("{pay} --retry-declined")).exits(0);
    assert_eq!(scratch.balance("0:1"), (OPENING - 123, 0));
}

#[test]
fn a_repeat_says_first_that_it_paid_nothing_and_a_corrected_copy_is_refused() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for (payer, mode) in [("0:1", ""), ("2:1", " --line-by-line")] {
        let lines = |amount| format!("{payer},1:1,100\n{payer},1:2,{amount}\n");
        let pay = write(&scratch, payer, "july", &lines(20)) + mode;
        assert_eq!(scratch.json(&pay, 0)["already_paid"], false);

        let text = scratch.run(&pay).exits(0).stdout;
        let headline = text.lines().next().unwrap();
        assert!(
            headline.starts_with("Nothing was paid now.") && headline.ends_with("Z."),
            "{text}"
        );
        let json = scratch.json(&pay, 0);
        assert!(json["already_paid"] == true && json["paid_before_ms"].is_u64(), "{json}");

        let edited = write(&scratch, payer, "july", &lines(21)) + mode;
        scratch.run(&edited).exits(2).says("the file was edited");
        assert_eq!(scratch.balance(payer), (OPENING - 120, 0));
    }
}

#[test]
fn next_weeks_file_of_the_same_name_does_not_pay_the_newcomer_alone() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.run(&write_lines(&scratch, "week", "0:1,1:1,100\n0:1,1:2,20\n")).exits(0);
    let next = |name| write_lines(&scratch, name, "0:1,1:3,3\n0:1,1:1,100\n0:1,1:2,20\n");
    scratch.run(&next("week")).exits(2).says("add --correction").says("A new --name");
    for (unpaid, words) in [("1.23", "less"), ("0.04", "less"), ("0.02", "more")] {
        let refusal = scratch.run(&correct(&next("week"), unpaid)).exits(2);
        // The figure must come from the books.
        assert!(!refusal.says(&format!("add up to {words} than")).stderr.contains("0.03"));
    }
    assert_eq!(scratch.json(&next("week-2"), 0)["paid_now"], 3);
    assert_eq!(scratch.balance("0:1"), (OPENING - 243, 0));
}

#[test]
fn a_run_that_pays_only_the_new_lines_says_first_what_it_did_not_pay() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    // One correction adds a line, and the other mends a decline.
    for (payer, last, code) in [("0:1", "", 0), ("2:1", "2:1,1:99,3\n", 1)] {
        let pay = |last: &str| {
            let lines = format!("{payer},1:1,100\n{payer},1:2,20\n{last}");
            write(&scratch, payer, "week", &lines) + " --line-by-line"
        };
        scratch.run(&pay(last)).exits(code);
        let text = scratch.run(&correct(&pay(&format!("{payer},1:3,3\n")), "0.03")).exits(0).stdout;
        assert_eq!(scratch.balance(payer), (OPENING - 123, 0));
        assert!(text.starts_with("This run did not pay 2 transfers"), "{text}");
        assert_eq!(text.matches("committed earlier").count(), 2, "{text}");
        assert!(text.contains("another occasion"), "{text}");
    }
}

#[test]
fn a_file_that_two_payrolls_have_paid_between_them_is_sent_to_neither() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    scratch.run(&write_lines(&scratch, "july", "0:1,1:1,100\n0:1,1:99,20\n")).exits(1);
    scratch.run(&write_lines(&scratch, "rest", "0:1,1:2,20\n")).exits(0);
    for name in ["july", "rest"] {
        let pay = write_lines(&scratch, name, "0:1,1:1,100\n0:1,1:2,20\n");
        scratch.run(&pay).exits(2).says("take out any line").says("unpaid under this name");
        scratch.run(&format!("{pay} --correction")).exits(2).says("--expect-unpaid");
        // By the books, nothing is owed.
        scratch.run(&correct(&pay, "0")).exits(2).says("take out any line");
    }
    assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
}

#[test]
fn a_second_correction_that_lacks_a_line_which_the_first_has_paid_is_refused() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let with = |line: &str| write_lines(&scratch, "wages", &format!("0:1,2:1,100\n{line},50\n"));
    scratch.run(&with("0:1,2:99")).exits(1);
    let paid = scratch.json(&correct(&with("0:2,2:3"), "0.50"), 0);
    fs::remove_dir_all(scratch.path("tallyport-dev/client")).unwrap();
    let lookup = format!("lookup 0.{}", paid["lines"][1]["id"].as_str().unwrap());
    scratch.run(&correct(&with("0:1,2:4"), "0.50")).exits(2).says(&lookup);
    scratch.run(&lookup).exits(0).says("2:3");
    assert_eq!(["2:3", "2:4"].map(|it| scratch.balance(it).0 - OPENING), [50, 0]);
}

#[test]
fn employers_can_share_a_name_and_a_payee_each_with_only_its_own_key() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for round in 0..2 {
        for (payer, amount) in [("0:1", 100), ("0:2", 20), ("0:3", 100), ("2:1", 100)] {
            let pay = write(&scratch, payer, "may", &format!("{payer},1:1,{amount}\n"));
            let answer = scratch.json(&format!("{pay} --as {}", &payer[..1]), 0);
            assert_eq!(answer["already_paid"], round > 0);
            assert_eq!(scratch.balance(payer), (OPENING - amount, 0));
        }
    }
    // The same payment from another of an employer's accounts is no other employer's.
    scratch.run(&write(&scratch, "0:1", "may", "0:4,1:1,100\n")).exits(2).says("has been used");
}

#[test]
fn a_file_that_is_sorted_and_given_another_payer_pays_nobody_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for (name, mode) in [("whole", ""), ("lines", " --line-by-line")] {
        let pay = |lines| scratch.run(&(write(&scratch, "0:1", name, lines) + mode));
        pay("0:1,1:1,100\n0:1,1:2,100\n").exits(0);
        pay("0:1,1:2,100\n0:1,1:1,100\n").exits(0).says("Nothing was paid now");
        pay("0:2,1:2,100\n0:2,1:3,7\n0:2,1:1,100\n").exits(2).says("--correction");
    }
    assert_eq!(scratch.balance("0:2"), (OPENING, 0));
}

#[test]
fn a_payroll_needs_its_employer_its_name_its_date_and_its_total() {
    let scratch = Scratch::new();
    scratch.create();
    let pay = write(&scratch, "0:1", "may", "0:1,1:1,100\n");
    let words = Vec::from_iter(pay.split(' '));
    assert_eq!(words.len(), 10);
    for flag in [2, 4, 6, 8] {
        let without = [&words[..flag], &words[flag + 2..]].concat().join(" ");
        assert_refused(&scratch, &[(&without, words[flag])]);
    }
    // That may have paid it.
    scratch.run("transfer --csv pay.csv --name may").exits(3).says("tallyport payroll");
}

#[test]
fn payers_that_move_pay_only_the_rest_and_never_through_another_cooperative() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    scratch.json(&write_lines(&scratch, "july", "0:1,2:1,100\n0:1,2:2,20\n0:1,2:99,3\n"), 1);
    let moved = |to: &str| {
        write_lines(&scratch, "july", &format!("{to},2:3,3\n{to},2:1,100\n{to},2:2,20\n"))
    };
    for flags in ["", "--as 1", "--as 1 --correction --expect-unpaid 0.03"] {
        scratch.run(&format!("{} {flags}", moved("1:1"))).exits(2).says("employer's cooperative");
    }
    let pay = moved("0:2");
    scratch.run(&pay).exits(2).says("add --correction");
    scratch.run(&correct(&pay.replace("july", "juli"), "0.03")).exits(2).says("nothing to correct");
    let corrected = scratch.json(&correct(&pay, "0.03"), 0);
    assert_eq!([&corrected["paid_before"], &corrected["paid_now"]], [2, 1]);
    assert_eq!(corrected["lines"][1]["from"], "0:1");
    assert_eq!(["0:1", "0:2", "1:1"].map(|it| OPENING - scratch.balance(it).0), [120, 3, 0]);
}

#[test]
fn a_file_that_was_cut_at_a_lines_end_or_owes_less_than_its_amounts_is_refused() {
    let scratch = Scratch::new();
    scratch.create();
    // The books have 1.20.
    let pay = write(&scratch, "0:1", "july", "0:1,1:1,100\n0:1,1:2,20\n");
    for text in [
        "from,to,amount\n0:1,1:1,100\n",
        "from,to,amount,release\n0:1,1:1,120,released\n0:1,1:2,640,withheld\n",
        "from,to,amount,after_tax\n0:1,1:1,160,\"120\"\n",
    ] {
        fs::write(scratch.path("pay.csv"), text).unwrap();
        assert_refused(&scratch, &[(&pay, "but --expect-total is 1.20")]);
    }
}

#[test]
fn a_new_end_to_end_id_lifts_no_decline_and_repeats_no_payment() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let export = |id: &str| {
        let text = format!("from,to,amount,end_to_end\n0:1,1:99,100,{id}\n");
        fs::write(scratch.path("pay.csv"), text).unwrap();
        scratch.payroll("pay.csv", "0:1", "july")
    };
    scratch.run(&export("EXPORT-1")).exits(1);
    scratch.json("account open 1:99", 0);
    scratch.run(&export("EXPORT-2")).exits(2).says("add --correction");
    scratch.run(&correct(&export("EXPORT-2"), "1")).exits(1);
    scratch.run(&correct(&export("EXPORT-3"), "1")).exits(1);
    scratch.run(&correct(&export("EXPORT-3"), "1 --retry-declined")).exits(0);
    scratch.run(&correct(&export("EXPORT-4"), "0")).exits(0).says("Nothing was paid now");
    assert_eq!(scratch.balance("1:99"), (100, 0));
}

#[test]
fn a_rehearsals_receipts_do_not_count_on_another_network() {
    let (test, real) = (Scratch::new(), Scratch::new());
    let dev = test.dev(&format!("{ONE_SHARD} --no-gateways"));
    let key = test.run("key").stdout;
    let pays = [
        write_lines(&test, "a", "0:1,1:1,100\n") + " --receipts out",
        format!("transfer --from 0:1=1 --to 1:1=1 --receipt out/c.receipt --key {key}"),
    ];
    pays.iter().for_each(|pay| _ = test.json(pay, 0));
    drop(dev);

    real.create();
    let from = test.path("").display().to_string();
    real.shell(&format!("cp -r {from}/out {from}/pay.csv .")).exits(0);
    for pay in &pays {
        assert!(real.json(&format!("{pay} --timeout 0.1"), 3)["receipts"].is_null());
    }
    assert!(!real.path("out/c.receipt").exists());
    let _dev = real.dev("--no-gateways");
    assert_eq!(real.json(&pays[0], 0)["paid_now"], 1);
    assert_eq!(real.balance("1:1"), (OPENING + 100, 0));
}

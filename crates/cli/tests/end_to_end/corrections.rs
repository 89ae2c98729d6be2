//! What a payroll's command advises never leads to a second payment.

use std::fs;

use crate::harness::{ONE_SHARD, OPENING, Ran, Scratch, TWO_SHARDS};

fn write(scratch: &Scratch, file: &str, lines: &str) {
    fs::write(scratch.path(file), format!("from,to,amount\n{lines}")).unwrap();
}

fn lose_records(scratch: &Scratch) {
    fs::remove_dir_all(scratch.path("tallyport-dev/client")).unwrap();
}

/// Every clock is put forward, which is the same as waiting.
#[test]
fn days_later_and_without_a_record_a_decline_stands_and_a_correction_pays_only_the_rest() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    write(&scratch, "pay.csv", "0:1,1:98,3\n0:1,1:1,100\n0:1,1:99,20\n");
    let pay = "transfer --csv pay.csv --line-by-line --json";
    let first = scratch.run(pay).exits(1).json();
    scratch.json("account open 1:99", 0);
    drop(dev);

    let later = |arguments: &str, days: &str| Ran::of(scratch.command_with_clock(arguments, days));
    let dev = scratch.dev_with_clock("--no-gateways", "+40d");
    lose_records(&scratch);
    let again = later(pay, "+40d").exits(1).json();
    assert_eq!(again["lines"], first["lines"]);
    assert_eq!(again["paid_now"], 0);
    drop(dev);

    let _dev = scratch.dev_with_clock("--no-gateways", "+41d");
    write(&scratch, "pay.csv", "0:1,1:1,100\n0:1,1:99,20\n0:1,1:2,3\n");
    // By now it may be next month's file.
    assert!(later(pay, "+41d").exits(2).stdout.contains("--name pay.csv"));
    let corrected = later(&format!("{pay} --name pay.csv"), "+41d").exits(1).json();
    assert_eq!([&corrected["paid_before"], &corrected["paid_now"]], [1, 1]);
    assert_eq!(corrected["lines"][1]["id"], first["lines"][2]["id"]);
    later(&format!("{pay} --retry-declined"), "+41d").exits(0);
    assert_eq!(scratch.balance("0:1"), (OPENING - 123, 0));
}

#[test]
fn a_repeat_says_first_that_it_paid_nothing_and_a_corrected_copy_is_refused() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for (payer, mode) in [("0:1", ""), ("2:1", "--line-by-line")] {
        let pay = |file: &str| format!("transfer --csv {payer}-{file} {mode}");
        let lines = |amount| format!("{payer},1:1,100\n{payer},1:2,{amount}\n");
        write(&scratch, &format!("{payer}-july.csv"), &lines(20));
        assert_eq!(scratch.json(&pay("july.csv"), 0)["already_paid"], false);

        let text = scratch.run(&pay("july.csv")).exits(0).stdout;
        let headline = text.lines().next().unwrap();
        assert!(
            headline.starts_with("Nothing was paid now.") && headline.ends_with("Z."),
            "{text}"
        );
        let json = scratch.json(&pay("july.csv"), 0);
        assert!(json["already_paid"] == true && json["paid_before_ms"].is_u64(), "{json}");

        write(&scratch, &format!("{payer}-july-2.csv"), &lines(21));
        scratch.run(&pay("july-2.csv")).exits(2).says(&format!("{payer}-july.csv"));
        assert_eq!(scratch.balance(payer), (OPENING - 120, 0));
    }
}

#[test]
fn next_weeks_file_of_the_same_name_does_not_pay_the_newcomer_alone() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = "transfer --csv pay.csv --line-by-line";
    write(&scratch, "pay.csv", "0:1,1:1,100\n0:1,1:2,20\n");
    scratch.run(pay).exits(0);
    write(&scratch, "pay.csv", "0:1,1:3,3\n0:1,1:1,100\n0:1,1:2,20\n");
    for _ in 0..2 {
        scratch.run(pay).exits(2).says("--name pay.csv").says("A new --name");
        lose_records(&scratch);
    }
    assert_eq!(scratch.json(&format!("{pay} --name week-2"), 0)["paid_now"], 3);
    assert_eq!(scratch.balance("0:1"), (OPENING - 243, 0));
}

#[test]
fn a_run_that_pays_only_the_new_lines_says_first_what_it_did_not_pay() {
    let scratch = Scratch::new();
    let dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = |payer: &str, name: &str, last: &str| {
        write(
            &scratch,
            &format!("{payer}.csv"),
            &format!("{payer},1:1,100\n{payer},1:2,20\n{last}"),
        );
        format!("transfer --csv {payer}.csv --line-by-line {name}")
    };
    // One name for two weeks, and no name but a file that mends last week's decline.
    scratch.run(&pay("0:1", "--name week", "")).exits(0);
    scratch.run(&pay("2:1", "", "2:1,1:99,3\n")).exits(1);
    drop(dev);
    let _dev = scratch.dev_with_clock("--no-gateways", "+7d");
    for (payer, name) in [("0:1", "--name week"), ("2:1", "")] {
        let next = pay(payer, name, &format!("{payer},1:3,3\n"));
        let text = Ran::of(scratch.command_with_clock(&next, "+7d")).exits(0).stdout;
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
    let pay = |file: &str| scratch.run(&format!("transfer --line-by-line --csv {file}"));
    write(&scratch, "july.csv", "0:1,1:1,100\n0:1,1:99,20\n");
    pay("july.csv").exits(1);
    write(&scratch, "rest.csv", "0:1,1:2,20\n");
    pay("rest.csv").exits(0);
    for file in ["final.csv", "july.csv"] {
        write(&scratch, file, "0:1,1:1,100\n0:1,1:2,20\n");
        let refused = pay(file).exits(2).says("Take out");
        assert!(!refused.stderr.contains("add --name"), "{}", refused.stderr);
    }
    assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
}

#[test]
fn a_name_belongs_to_the_accounts_that_pay() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for round in 0..3 {
        for (member, payer) in ["0:1", "0:2", "2:1"].into_iter().enumerate() {
            write(&scratch, "pay.csv", &format!("{payer},1:{member},100\n"));
            assert_eq!(scratch.json("transfer --csv pay.csv", 0)["already_paid"], round > 0);
            assert_eq!(scratch.balance(payer), (OPENING - 100, 0));
        }
        if round == 1 {
            lose_records(&scratch);
        }
    }
    // The same payment from another account is no other employer's.
    write(&scratch, "pay.csv", "0:3,1:0,100\n");
    scratch.run("transfer --csv pay.csv").exits(2).says("the file was edited");
}

#[test]
fn a_file_that_is_sorted_and_given_another_payer_pays_nobody_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for (name, flags) in [("whole.csv", ""), ("lines.csv", "--line-by-line")] {
        let pay = format!("transfer --csv {name} {flags}");
        let amount = 100 + flags.len();
        write(&scratch, name, &format!("0:1,1:1,{amount}\n0:1,1:2,{amount}\n"));
        scratch.run(&pay).exits(0);
        write(&scratch, name, &format!("0:2,1:2,{amount}\n0:2,1:3,7\n0:2,1:1,{amount}\n"));
        scratch.run(&pay).exits(2).says("the file was edited");
    }
    assert_eq!(scratch.balance("0:2"), (OPENING, 0));
}

#[test]
fn a_payroll_from_a_pipe_needs_a_name() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "pay.csv", "0:1,1:1,100\n");
    let pay = "cat pay.csv | tallyport transfer --csv /dev/stdin";
    scratch.shell(pay).exits(2).says("give --name").says("Each occasion");
    scratch.shell(&format!("{pay} --name may")).exits(0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

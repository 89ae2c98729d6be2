//! What a payroll's command advises never leads to a second payment.

use std::{
    fs,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use tallyport_known_issue::known_issue;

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
    let pay = "transfer --csv pay.csv --name may --line-by-line --json";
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
    assert!(later(pay, "+41d").exits(2).stdout.contains("add --correction"));
    let corrected = later(&format!("{pay} --correction"), "+41d").exits(1).json();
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
        let pay = |file: &str| format!("transfer --csv {payer}-{file} --name july-{payer} {mode}");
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
        scratch.run(&pay("july-2.csv")).exits(2).says("the file was edited");
        assert_eq!(scratch.balance(payer), (OPENING - 120, 0));
    }
}

#[test]
fn next_weeks_file_of_the_same_name_does_not_pay_the_newcomer_alone() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = "transfer --csv pay.csv --line-by-line --name week";
    write(&scratch, "pay.csv", "0:1,1:1,100\n0:1,1:2,20\n");
    scratch.run(pay).exits(0);
    write(&scratch, "pay.csv", "0:1,1:3,3\n0:1,1:1,100\n0:1,1:2,20\n");
    for _ in 0..2 {
        scratch.run(pay).exits(2).says("add --correction").says("A new --name");
        lose_records(&scratch);
    }
    assert_eq!(scratch.json(&format!("{pay}-2"), 0)["paid_now"], 3);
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
    // One correction adds a line, and the other mends a decline.
    scratch.run(&pay("0:1", "--name week", "")).exits(0);
    scratch.run(&pay("2:1", "--name bonus", "2:1,1:99,3\n")).exits(1);
    drop(dev);
    let _dev = scratch.dev_with_clock("--no-gateways", "+7d");
    for (payer, name) in [("0:1", "--name week --correction"), ("2:1", "--name bonus --correction")]
    {
        let next = pay(payer, name, &format!("{payer},1:3,3\n"));
        let text = Ran::of(scratch.command_with_clock(&next, "+7d")).exits(0).stdout;
        assert_eq!(scratch.balance(payer), (OPENING - 123, 0));
        assert!(text.starts_with("This run did not pay 2 transfers"), "{text}");
        assert_eq!(text.matches("committed earlier").count(), 2, "{text}");
        assert!(text.contains("another occasion"), "{text}");
    }
}

#[test]
#[known_issue(W125)]
fn a_file_that_two_payrolls_have_paid_between_them_is_sent_to_neither() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay =
        |name: &str| scratch.run(&format!("transfer --line-by-line --csv pay.csv --name {name}"));
    write(&scratch, "pay.csv", "0:1,1:1,100\n0:1,1:99,20\n");
    pay("july").exits(1);
    write(&scratch, "pay.csv", "0:1,1:2,20\n");
    pay("rest").exits(0);
    write(&scratch, "pay.csv", "0:1,1:1,100\n0:1,1:2,20\n");
    for name in ["july", "rest"] {
        pay(name).exits(2).says("take out any line");
    }
    assert_eq!(scratch.balance("0:1"), (OPENING - 120, 0));
}

#[test]
#[known_issue(U11)]
fn employers_that_pay_one_person_different_amounts_can_share_a_name() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for line in ["0:1,1:1,100\n", "0:2,1:1,20\n"] {
        write(&scratch, "pay.csv", line);
        scratch.run("transfer --csv pay.csv --name may").exits(0);
    }
    assert_eq!(scratch.balance("1:1"), (OPENING + 120, 0));
}

#[test]
fn employers_with_no_account_in_common_can_share_a_name() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for round in 0..3 {
        for (member, payer) in ["0:1", "0:2", "2:1"].into_iter().enumerate() {
            write(&scratch, "pay.csv", &format!("{payer},1:{member},100\n"));
            let pay = "transfer --csv pay.csv --name may";
            assert_eq!(scratch.json(pay, 0)["already_paid"], round > 0);
            assert_eq!(scratch.balance(payer), (OPENING - 100, 0));
        }
        if round == 1 {
            lose_records(&scratch);
        }
    }
    // The same payment from another account is no other employer's.
    write(&scratch, "pay.csv", "0:3,1:0,100\n");
    scratch.run("transfer --csv pay.csv --name may").exits(2).says("has been used");
}

#[test]
fn a_file_that_is_sorted_and_given_another_payer_pays_nobody_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    for (name, flags) in [("whole.csv", ""), ("lines.csv", "--line-by-line")] {
        let pay = format!("transfer --csv {name} --name {name} {flags}");
        let amount = 100 + flags.len();
        write(&scratch, name, &format!("0:1,1:1,{amount}\n0:1,1:2,{amount}\n"));
        scratch.run(&pay).exits(0);
        write(&scratch, name, &format!("0:2,1:2,{amount}\n0:2,1:3,7\n0:2,1:1,{amount}\n"));
        scratch.run(&pay).exits(2).says("--correction");
    }
    assert_eq!(scratch.balance("0:2"), (OPENING, 0));
}

#[test]
fn a_payroll_needs_its_occasion_and_a_pipe_its_total_or_count() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "pay.csv", "0:1,1:1,100\n");
    scratch.run("transfer --csv pay.csv").exits(2).says("a payroll and all its corrections");
    let pay = "cat pay.csv | tallyport transfer --csv /dev/stdin --name may";
    scratch.shell(pay).exits(2).says("give --expect-total or --expect-count");
    scratch.shell(&format!("{pay} --expect-count 1")).exits(0);
    assert_eq!(scratch.balance("1:1"), (OPENING + 100, 0));
}

/// Two of three lines are paid, and every line is then given a payer at another cooperative.
fn move_the_payer(scratch: &Scratch) -> &'static str {
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let pay = "transfer --csv pay.csv --name july --line-by-line --json";
    write(scratch, "pay.csv", "0:1,2:1,100\n0:1,2:2,20\n0:1,2:99,3\n");
    scratch.run(pay).exits(1);
    write(scratch, "pay.csv", "1:1,2:3,3\n1:1,2:1,100\n1:1,2:2,20\n");
    pay
}

#[test]
fn a_payer_of_another_cooperative_pays_only_the_rest_and_only_as_a_correction() {
    let scratch = Scratch::new();
    let pay = move_the_payer(&scratch);
    let _dev = scratch.dev_with_clock("--no-gateways", "+1d");
    let later = |flags| Ran::of(scratch.command_with_clock(&format!("{pay} {flags}"), "+1d"));
    later("--as 1").exits(2).says("has paid through cooperative 0");
    lose_records(&scratch);
    later("--as 1 --correction").exits(2).says("nothing to correct");
    later("").exits(2).says("add --correction");
    let corrected = later("--correction").exits(0).json();
    assert_eq!([&corrected["paid_before"], &corrected["paid_now"]], [2, 1]);
    assert_eq!(corrected["lines"][1]["from"], "0:1");
    assert_eq!(["0:1", "1:1"].map(|it| OPENING - scratch.balance(it).0), [120, 3]);
}

#[test]
#[known_issue(N8)]
fn nor_does_it_pay_again_where_the_first_payers_key_and_record_are_missing() {
    let scratch = Scratch::new();
    let pay = move_the_payer(&scratch);
    let _dev = scratch.dev_with_clock("--no-gateways", "+1d");
    lose_records(&scratch);
    Ran::of(scratch.command_with_clock(&format!("{pay} --as 1"), "+1d"));
    assert_eq!(scratch.balance("2:1"), (OPENING + 100, 0));
}

#[test]
#[known_issue(N23)]
fn a_file_that_was_cut_at_a_lines_end_is_refused_without_a_total() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&scratch, "whole.csv", "0:1,1:1,100\n0:1,1:2,20\n");
    scratch.shell("head -2 whole.csv > pay.csv").exits(0);
    scratch.run("transfer --csv pay.csv --name july").exits(2);
}

#[test]
fn a_new_end_to_end_id_lifts_no_decline_and_repeats_no_payment() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    let pay = |id: &str, flags: &str| {
        let text = format!("from,to,amount,end_to_end\n0:1,1:99,100,{id}\n");
        fs::write(scratch.path("pay.csv"), text).unwrap();
        scratch.run(&format!("transfer --csv pay.csv --name july {flags}"))
    };
    pay("EXPORT-1", "").exits(1);
    scratch.json("account open 1:99", 0);
    pay("EXPORT-2", "").exits(2).says("add --correction");
    pay("EXPORT-2", "--correction").exits(1);
    lose_records(&scratch);
    pay("EXPORT-3", "--correction").exits(1);
    pay("EXPORT-3", "--correction --retry-declined").exits(0);
    pay("EXPORT-4", "--correction").exits(0).says("Nothing was paid now");
    assert_eq!(scratch.balance("1:99"), (100, 0));
}

#[test]
fn a_rehearsals_receipts_and_record_do_not_count_on_another_network() {
    let (test, real) = (Scratch::new(), Scratch::new());
    let dev = test.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(&test, "pay.csv", "0:1,1:1,100\n");
    let key = test.run("key").stdout;
    let pays = [
        "transfer --csv pay.csv --name a --line-by-line --receipts out",
        "transfer --csv pay.csv --name b --receipt out/b.receipt",
        &format!("transfer --from 0:1=1 --to 1:1=1 --receipt out/c.receipt --key {key}"),
    ];
    pays.iter().for_each(|pay| _ = test.json(pay, 0));
    drop(dev);

    real.create();
    let from = test.path("").display().to_string();
    real.shell(&format!("cp -r {from}/out {from}/pay.csv .")).exits(0);
    pays.iter().for_each(|pay| _ = real.json(&format!("{pay} --timeout 0.1"), 3));
    assert_eq!(real.shell("ls out | grep -v earlier").stdout, "");

    // Its receipts are as void here as those of blocks that a resume has undone.
    real.shell(&format!("cp -r {from}/tallyport-dev/client/payrolls tallyport-dev/client"))
        .exits(0);
    let _dev = real.dev("--no-gateways");
    assert_eq!(real.json(pays[0], 0)["paid_now"], 1);
    assert_eq!(real.balance("1:1"), (OPENING + 100, 0));
}

#[test]
fn last_months_receipts_go_all_at_once_and_before_the_file_is_read() {
    kill_while_clearing(&Scratch::new());
}

#[test]
#[known_issue(W57)]
fn they_also_go_at_once_from_a_folder_with_other_files() {
    let scratch = Scratch::new();
    scratch.shell("mkdir out && touch out/earlier-notes.txt").exits(0);
    kill_while_clearing(&scratch);
}

fn kill_while_clearing(scratch: &Scratch) {
    let _dev = scratch.dev(&format!("{ONE_SHARD} --no-gateways"));
    write(scratch, "pay.csv", &"0:1,1:1,1\n".repeat(500));
    let pay = "transfer --line-by-line --receipts out --expect-count 500";
    scratch.json(&format!("{pay} --csv pay.csv --name june"), 0);

    let first = fs::read_dir(scratch.path("out")).unwrap().next().unwrap().unwrap().path();
    let mut july = scratch.command(&format!("{pay} --csv - --name july"));
    let (mut july, began) = (july.stdin(Stdio::piped()).spawn().unwrap(), Instant::now());
    while first.exists() && began.elapsed() < Duration::from_secs(60) {
        thread::yield_now();
    }
    july.kill().unwrap();
    july.wait().unwrap();
    assert_eq!(scratch.shell("ls out | grep -v earlier").stdout, "");

    scratch.json(&format!("{pay} --csv pay.csv --name july"), 0);
    assert_eq!(scratch.shell("ls out | grep -c earlier").stdout, "500\n");
}

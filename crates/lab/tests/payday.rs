//! Every cooperative sends the longest payrolls, far faster than the shards can take them.

use clap::Parser;
use tallyport_known_issue::known_issue;
use tallyport_lab::{
    sim::overload::{Report, Scenario},
    size::{Account, Size},
    trace::{Action, Operation, Trace, Transfer},
};

const SECONDS: u64 = 14;

/// The payrolls that the two shards commit in a second.
const CAPACITY: usize = 28;

/// Each cooperative sends one payroll a second. Half of its lines pay members on the other shard.
fn play(cooperatives: u32) -> Report {
    let size =
        Size { shards: 2, cooperatives, accounts_per_cooperative: 600, opening_balance: 9_999 };
    let flags = format!("overload --speed 30000 --seconds {SECONDS} --until {SECONDS}");
    let report = Scenario::parse_from(flags.split(' ')).play_with(size, |_| {
        let mut trace = Trace::new(size)?;
        for (second, payer) in (0..SECONDS).flat_map(|s| (0..cooperatives).map(move |c| (s, c))) {
            let credit = |line: u32| {
                let cooperative = (payer + line % 2) % cooperatives;
                (Account { cooperative, member: 100 + u64::from(line / 2) }, 1)
            };
            let debits = [(Account { cooperative: payer, member: second }, 999)].into();
            let transfer = Transfer { debits, credits: (0..999).map(credit).collect() };
            let at_us = second * 1_000_000 + u64::from(payer * (1_000_000 / cooperatives));
            trace.push(Operation { at_us, action: Action::Transfer(transfer) })?;
        }
        Ok(trace)
    });
    report.unwrap()
}

/// Checks that the shards stay busy, and that at most one payroll is aborted for so many commits.
#[track_caller]
fn assert_refused_and_not_aborted(report: &Report, commits_per_abort: usize) {
    assert!(report.unknown == 0 && report.latency_ms.max < Some(10_000.0), "{report}");
    let committed = report.latency_ms.count - report.latency_ms.failed;
    let aborted = report.latency_ms.failed - report.refused;
    assert!(committed >= CAPACITY * SECONDS as usize * 9 / 10, "{report}");
    assert!(aborted * commits_per_abort <= committed, "{report}");
}

#[test]
fn twice_what_the_shards_can_take_is_refused_and_not_aborted() {
    assert_refused_and_not_aborted(&play(60), 20);
}

/// The cooperatives' first payrolls alone take the shards over 4 s, and leave before any client has seen a queue.
#[test]
#[known_issue(T87)]
fn so_is_four_times_as_much_with_under_one_abort_in_a_hundred() {
    assert_refused_and_not_aborted(&play(120), 100);
}

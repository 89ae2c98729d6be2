//! A cooperative loses its gateways and their disks, and loses nothing else.

use serde_json::Value;
use tallyport_lab::{evidence::Evidence, trace::Action};

use super::Bench;

fn count(report: &Value, name: &str) -> usize {
    report["drill"][name].as_u64().unwrap() as usize
}

/// The numbers of the drilled cooperative's transfers, and of its repeats.
fn transfers_and_repeats(Evidence { trace, only_feed, .. }: &Evidence) -> (usize, usize) {
    let own = (0..).zip(trace.operations()).filter(|&(op, _)| trace.cooperative(op) == *only_feed);
    let of_kind =
        |test: fn(&Action) -> bool| own.clone().filter(|(_, it)| test(&it.action)).count();
    (
        of_kind(|it| matches!(it, Action::Transfer(_))),
        of_kind(|it| matches!(it, Action::Retry { .. })),
    )
}

#[test]
fn every_key_has_one_outcome_at_two_gateways_that_are_killed_and_wiped_among_liars() {
    let (report, evidence) = Bench::new().clean_run(
        "--drill twin-gateways --faults liars --workload clearing --rate 100 --seconds 8 \
         --shards 2 --cooperatives 4",
    );
    // Each transfer was sent to the second gateway at once, and to both at the end.
    let (transfers, repeats) = transfers_and_repeats(&evidence);
    assert!(transfers > 200 && repeats == 3 * transfers, "{report}");
    assert!(count(&report, "past_receipts") > transfers, "{report}");
    assert!(count(&report, "wipes") >= 2 && count(&report, "past_entries") > transfers, "{report}");
    assert!(report["reads"]["read"].as_u64() > Some(200), "{report}");
}

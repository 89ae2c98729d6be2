//! A cooperative loses its gateways and their disks, and loses nothing else.

use std::{process::Output, thread};

use serde_json::Value;
use tallyport_lab::{
    check::Verdict,
    evidence::Evidence,
    trace::{Action, Operation},
};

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

/// A replica keeps each file for some seconds, whatever its cap. So these are long, and run side by side.
#[test]
fn a_new_gateway_has_the_whole_past_after_history_has_turned_over_ten_times() {
    let bench = Bench::new();
    let drill = |faults: &str| {
        let run = |seconds: u64| {
            let out = format!("{faults}-{seconds}");
            let mut lab = bench.command(&format!(
                "run --json --out {out} --drill lost-gateway --faults {faults} --history-mib 0.03125 \
                 --segment-kib 4 --workload clearing --rate 200 --seconds {seconds} --shards 2 \
                 --cooperatives 8"
            ));
            let Output { status, stdout, stderr } = lab.output().unwrap();
            let [printed, said] = [stdout, stderr].map(|it| String::from_utf8(it).unwrap());
            let verdict: Verdict = serde_json::from_str(&printed).expect(&said);
            assert!(verdict.is_clean(), "{out}: {verdict}\n{printed}{said}");
            assert!(matches!(status.code(), Some(0 | 3)), "{out}: {status}\n{printed}{said}");
            // A transfer without an outcome exits 3 too, and earns no second run.
            let report: Value = serde_json::from_str(&printed).unwrap();
            assert_eq!(report["outcomes"]["unknown"], 0, "{out}: {printed}");
            status.success().then(|| (bench.clean_files(&out, &printed), out, seconds))
        };
        // On a busy machine history turns over too slowly for the shorter run, which then exits 3.
        let ((report, evidence), out, seconds) =
            [60, 150].into_iter().find_map(run).expect("history turns over too slowly");
        assert!(count(&report, "history_turnovers") >= 10, "{report}");
        let operations = evidence.trace.operations().iter().zip(0..);
        let is_past = |(it, op): &(&Operation, _)| {
            matches!(it.action, Action::Transfer(_))
                && it.at_us < seconds * 1_000_000 / 5
                && evidence.trace.cooperative(*op) == evidence.only_feed
        };
        let past = operations.filter(is_past).count();
        assert!(past > 500 && count(&report, "past_transfers") == past, "{report}");
        assert!(count(&report, "past_receipts") > past / 2, "{report}");
        assert!(count(&report, "past_entries") > past && count(&report, "first_payment_ms") > 0);
        assert!(report["footprint"]["archive_bytes_per_transfer"].as_f64() > Some(0.0), "{report}");
        assert!(!bench.path(&out).join("network/archive").exists());
    };
    thread::scope(|scope| {
        scope.spawn(|| drill("liars"));
        drill("amnesia");
    });
}

#[test]
fn a_drill_that_ends_before_history_has_turned_over_does_not_pass() {
    let traffic = "--workload uniform --rate 20 --seconds 2 --shards 1 --cooperatives 2";
    let printed = Bench::new().lab(&format!("run --out out --drill lost-gateway {traffic}"), 3);
    assert!(printed.contains("no violations") && printed.contains("TOO FEW"), "{printed}");
}

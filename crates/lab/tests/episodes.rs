//! The figures of an outage, a surge, a flood and a long run, from histories written by hand.

use tallyport_lab::{
    episodes::{Neighbours, Outage, Surge},
    faults::{Absence, Flood, Harm},
    history::{
        Outcome::{self, *},
        Reason, Record,
    },
    run::Trend,
    size::Size,
    trace::{Action, Operation, Trace, Transfer},
};

/// When a transfer was due, its payer and payee, its wait, its outcome, and its height at home.
type Line = (u64, &'static str, &'static str, u64, Outcome, u64);

/// Times are in ms. Cooperative `c` is on shard `c mod 3`, and whatever did not commit failed.
fn played(lines: &[Line]) -> (Trace, Vec<Record>) {
    let size = Size { shards: 3, cooperatives: 6, accounts_per_cooperative: 9, opening_balance: 9 };
    let mut trace = Trace::new(size).unwrap();
    let play = |&(at_ms, payer, payee, wait_ms, outcome, height): &Line| {
        let [debits, credits] =
            [payer, payee].map(|account| [(account.parse().unwrap(), 1)].into());
        let (at_us, transfer) = (at_ms * 1_000, Transfer { debits, credits });
        let heights = vec![(transfer.home(&size).unwrap(), height)];
        let op = trace.push(Operation { at_us, action: Action::Transfer(transfer) }).unwrap();
        let record = Record::new(op, at_us, at_us + wait_ms * 1_000, outcome);
        let heights = if record.is_decision() { heights } else { Vec::new() };
        Record { heights, reason: (outcome == Aborted).then_some(Reason::Expired), ..record }
    };
    let history = lines.iter().map(play).collect();
    (trace, history)
}

/// Shard 2 is out from 10 s to 30 s.
const AROUND_AN_OUTAGE: [Line; 11] = [
    (1_000, "0:1", "1:1", 100, Committed, 1),
    (2_000, "0:5", "1:5", 120, Committed, 2),
    // Home decides it at once, and only its receipt waits.
    (9_990, "0:2", "2:2", 20_500, Committed, 10),
    (10_100, "0:6", "1:6", 150, Committed, 11),
    (11_000, "0:1", "2:1", 5_200, Aborted, 60),
    (12_000, "0:1", "1:1", 130, Committed, 20),
    (13_000, "2:3", "1:3", 19_000, Committed, 7),
    (20_000, "0:1", "1:1", 140, Committed, 70),
    (21_000, "0:7", "2:7", 50, Aborted, 71),
    (22_000, "0:8", "2:8", 0, Refused, 0),
    (40_000, "0:4", "2:4", 900, Committed, 90),
];

fn outage(lines: &[Line], out: u8) -> Option<Outage> {
    let (trace, history) = played(lines);
    let (from_us, until_us) = (10_000_000, Some(30_000_000));
    let absence =
        |index| Absence { shard: 2, index, harm: Harm::Pause, from_us, started_us: None, until_us };
    Outage::measure(&trace, &history, &Vec::from_iter((0..out).map(absence)))
}

#[test]
fn an_outage_is_measured_on_the_transfers_that_avoid_it_and_on_those_that_it_caught() {
    assert_eq!(outage(&AROUND_AN_OUTAGE, 2), None);
    let outage = outage(&AROUND_AN_OUTAGE, 3).unwrap();
    assert_eq!((outage.avoiding.during.count, outage.avoiding.p99_ratio), (3, Some(1.25)));
    let same = &outage.avoiding_on_stuck_accounts;
    assert_eq!((same.during.count, same.during.p99), (1, Some(130.0)));
    assert_eq!((same.outside.count, same.outside.p99), (1, Some(100.0)));
    assert_eq!((outage.caught, outage.stuck, outage.caught_with_healthy_home), (4, 3, 3));
    assert_eq!((outage.left_waiting, outage.last_left_waiting_ms), (1, Some(0.0)));
    assert_eq!((outage.longest_hold_ms, outage.resolved_after_ms), (Some(5_200.0), Some(2_000.0)));
}

#[test]
fn a_transfer_that_an_outage_leaves_unknown_is_never_resolved() {
    let mut lines = AROUND_AN_OUTAGE;
    lines[4].4 = Unknown;
    let outage = outage(&lines, 3).unwrap();
    assert_eq!((outage.longest_hold_ms, outage.resolved_after_ms), (None, None));
}

#[test]
fn a_surge_is_over_when_every_later_second_is_normal() {
    let lines = [
        (0, 100, Committed),
        (1_000, 500, Committed),
        (1_100, 500, Committed),
        (1_200, 0, Refused),
        (1_300, 7_000, Aborted),
        (2_000, 600, Committed),
        (2_900, 700, Committed),
        (3_000, 201, Committed),
        (4_000, 100, Committed),
        (5_000, 0, Refused),
        (6_000, 200, Committed),
    ];
    let surge = |count| {
        let lines =
            lines.map(|(at_ms, wait_ms, outcome)| (at_ms, "0:0", "0:1", wait_ms, outcome, 1));
        let (trace, history) = played(&lines[..count]);
        Surge::measure(&trace, &history, &(1_000_000..3_000_000))
    };
    let whole = surge(11);
    assert_eq!((whole.offered_per_s, whole.committed_per_s), (3.0, 1.5));
    assert_eq!((whole.least_committed_per_s, whole.longest_wait_ms), (Some(1), Some(7_000.0)));
    assert_eq!((whole.refused, whole.sent.during.failed), (1, 1));
    assert_eq!([11, 10, 9, 8].map(|n| surge(n).normal_after_s), [Some(3), None, Some(1), None]);
}

#[test]
fn a_flood_comes_from_the_busiest_shard_and_is_measured_on_the_others_there() {
    let (trace, history) = played(&[
        (0, "4:0", "0:1", 100, Committed, 1),
        (1_000, "4:0", "4:1", 300, Committed, 2),
        (1_500, "1:0", "1:1", 9_000, Committed, 3),
        (2_000, "0:0", "4:1", 5_000, Committed, 4),
        (3_000, "4:0", "4:1", 150, Committed, 5),
    ]);
    let [flood] = Flood::against(&trace, 4_000_000, 10, 1).unwrap().try_into().unwrap();
    assert_eq!((flood.cooperative, flood.from_us, flood.until_us), (1, 1_000_000, 3_000_000));
    let theirs = Neighbours::measure(&trace, &history, &[flood]).unwrap().transfers;
    let p99s = [theirs.before, theirs.during, theirs.after].map(|latency| latency.p99.unwrap());
    assert_eq!((p99s, theirs.p99_ratio), ([100.0, 300.0, 150.0], Some(2.0)));
    assert_eq!(theirs.p99_ratio_to_calmer, Some(3.0));
}

#[test]
fn a_figure_that_still_grows_in_the_last_quarter_is_not_level() {
    let is_level = |quarters: [f64; 4]| Trend::new(quarters.map(Some)).is_level;
    assert!(is_level([1.0, 9.0, 7.0, 9.5]));
    assert!(!is_level([1.0, 2.0, 3.0, 4.0]));
    assert!(!Trend::new([Some(1.0), Some(1.0), Some(1.0), None]).is_level);
}

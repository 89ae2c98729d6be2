//! Overload in the simulator, where work takes time and every cooperative has a client of its own.

use clap::Parser;
use tallyport_lab::{
    sim::overload::{Report, Scenario, Second},
    size::{Account, Size},
    trace::{Action, Operation, Trace, Transfer},
};

/// What two shards of the usual speed can sustain, in transfers a second of `clearing`.
const SUSTAINABLE: usize = 4_500;

/// While shards keep their speed, the client's line, the queues and the blocks take under half of the 10 s.
const LONGEST_STEADY_WAIT_MS: f64 = 4_720.0;

const ONE_MERCHANT: &str = "--workload one-merchant --rate 300 --surge 13500 --until 4 --seconds 9";

fn play(flags: &str) -> Report {
    play_on(2, flags)
}

fn play_on(shards: u16, flags: &str) -> Report {
    let size = Size {
        shards,
        cooperatives: 40,
        accounts_per_cooperative: 1_000,
        opening_balance: 1_000_000,
    };
    Scenario::parse_from(["overload"].into_iter().chain(flags.split(' '))).play(size).unwrap()
}

/// Checks that all that was sent was decided in time, and that the last second was a usual one.
#[track_caller]
fn assert_in_time(report: &Report) {
    assert!(report.unknown == 0 && report.latency_ms.max < Some(10_000.0), "{report}");
    let last = &report.seconds.last().unwrap().latency_ms;
    assert!(last.failed == 0 && last.p99 < Some(600.0), "{report}");
}

#[test]
fn three_times_the_sustainable_rate_from_a_cold_start_is_decided_in_time_and_at_full_speed() {
    let report = play(&format!("--rate 300 --surge {} --until 4 --seconds 9", 3 * SUSTAINABLE));
    assert_in_time(&report);
    let is_fast = |second: &Second| second.committed > SUSTAINABLE * 85 / 100;
    assert!(report.latency_ms.failed > 0 && report.seconds[1..4].iter().all(is_fast), "{report}");
    assert!(report.latency_ms.max < Some(LONGEST_STEADY_WAIT_MS), "{report}");
}

#[test]
fn what_was_sent_is_decided_in_time_though_every_replica_falls_to_a_quarter_of_its_speed() {
    assert_in_time(&play("--speed 60000 --rate 200 --surge 20000 --until 4 --seconds 12 --slump"));
}

#[test]
fn transfers_that_all_pay_one_merchant_are_decided_in_time() {
    assert_in_time(&play(ONE_MERCHANT));

    // Three homes that each have room must not swamp the merchant's shard together.
    let report = play_on(4, ONE_MERCHANT);
    assert_in_time(&report);
    assert_eq!(
        report.latency_ms.failed,
        report.refused + report.withdrawn,
        "some were aborted as unavailable\n{report}"
    );
    assert!(report.latency_ms.max < Some(LONGEST_STEADY_WAIT_MS), "{report}");
}

/// Any change of timing makes a seed another run, so one seed cannot show a margin.
#[test]
fn so_they_are_with_other_seeds() {
    for seed in 1..3 {
        let report = play_on(4, &format!("{ONE_MERCHANT} --seed {seed}"));
        assert_in_time(&report);
        assert!(report.latency_ms.max < Some(LONGEST_STEADY_WAIT_MS), "seed {seed}\n{report}");
    }
}

/// The longest payroll, to members of one cooperative.
fn payroll(payer: Account, cooperative: u32) -> Action {
    let credits = (1_000..1_999).map(|member| (Account { cooperative, member }, 1)).collect();
    Action::Transfer(Transfer { debits: [(payer, 999)].into(), credits })
}

/// Sixty clients of one cooperative get so many of the longest payrolls at once. If they are `known` to
/// their shard, they have had 2 s of light traffic before.
fn play_payrolls(count: u32, flags: &str, known: bool) -> Report {
    let size = Size {
        shards: 1,
        cooperatives: 1,
        accounts_per_cooperative: 2_000,
        opening_balance: 9_999,
    };
    let flags = format!("overload --gateways 60 --rate 200 --until 2 --seconds 2 {flags}");
    let report = Scenario::parse_from(flags.split(' ')).play_with(size, |light| {
        let mut trace = if known { light } else { Trace::new(size)? };
        for payer in 0..count {
            let action = payroll(Account { cooperative: 0, member: u64::from(payer) }, 0);
            trace.push(Operation { at_us: 2_000_000 + u64::from(payer) * 100, action })?;
        }
        Ok(trace)
    });
    report.unwrap()
}

/// To refuse all 180 would also be in time.
#[track_caller]
fn assert_payrolls_in_time(report: &Report, commits: usize) {
    assert!(report.unknown == 0 && report.latency_ms.max < Some(10_000.0), "{report}");
    assert!(report.latency_ms.failed <= 180 - commits, "{report}");
}

/// The tests below, but for the 10 s.
#[test]
fn each_payroll_that_sixty_clients_send_to_a_slow_shard_is_decided_and_enough_commit() {
    let starts = [
        ("", true, 20),
        ("", false, 20),
        (" --from 1 --stall-ms 990", false, 20),
        (" --from 1 --stall-ms 2500", false, 14),
    ];
    for (flags, known, commits) in starts {
        let report = play_payrolls(180, &format!("--speed 8000{flags}"), known);
        // After the long stall, the clients' own 15 s are over first.
        assert!(report.unknown == 0 || commits < 20, "{report}");
        assert!(report.latency_ms.failed <= 180 - commits, "{report}");
    }
}

#[test]
fn as_many_of_them_commit_if_they_have_waited_for_home() {
    let report = play_payrolls(180, "--speed 8000 --from 1 --stall-ms 2500", false);
    let commits = 180 - report.latency_ms.failed;
    assert!(commits >= 20, "{commits} commits: {report}");
}

/// That is three times what the shard starts in a client's patience.
#[test]
fn eighty_such_payrolls_are_decided_in_time() {
    let report = play_payrolls(80, "--speed 8000", true);
    assert!(report.unknown == 0 && report.latency_ms.max < Some(10_000.0), "{report}");
    assert!((1..=60).contains(&report.latency_ms.failed), "{report}");
}

#[test]
fn the_payrolls_that_sixty_clients_send_to_a_slow_shard_are_decided_in_time() {
    let report = play_payrolls(180, "--speed 8000", true);
    assert_payrolls_in_time(&report, 20);
}

#[test]
fn so_they_are_if_the_clients_have_only_just_started() {
    let report = play_payrolls(180, "--speed 8000", false);
    assert_payrolls_in_time(&report, 20);
}

/// Home stops at 1 s. The payrolls are offered just after it is back, or 1.5 s before.
#[test]
fn so_they_are_if_the_clients_started_while_home_was_stopped() {
    // The wait for home takes 1.5 of the 5 s in which a payroll can start, and so 6 of the 20 commits.
    for (stall_ms, commits) in [(990, 20), (2_500, 14)] {
        let flags = format!("--speed 8000 --from 1 --stall-ms {stall_ms}");
        assert_payrolls_in_time(&play_payrolls(180, &flags, false), commits);
    }
}

#[test]
fn a_quick_shard_refuses_none_of_forty_such_payrolls() {
    let report = play_payrolls(40, "--speed 300000", true);
    assert_eq!(report.latency_ms.failed, 0, "{report}");
}

#[test]
fn payrolls_that_wait_for_a_stopped_shard_keep_no_turn_from_those_that_avoid_it() {
    let size = Size {
        shards: 2,
        cooperatives: 2,
        accounts_per_cooperative: 2_000,
        opening_balance: 9_999,
    };
    let flags =
        "overload --gateways 60 --speed 300000 --from 1 --until 2 --seconds 4 --stall-ms 6000";
    let report = Scenario::parse_from(flags.split(' ')).play_with(size, |_| {
        let mut trace = Trace::new(size)?;
        for member in 0..25 {
            let (at_us, payees) = if member < 20 { (1_500_000, 0) } else { (3_000_000, 1) };
            let action = payroll(Account { cooperative: 1, member }, payees);
            trace.push(Operation { at_us: at_us + member * 100, action })?;
        }
        Ok(trace)
    });
    let report = report.unwrap();
    let at_home = &report.seconds[3].latency_ms;
    assert!(at_home.failed == 0 && at_home.max < Some(1_000.0), "{report}");
}

#[test]
fn ten_cooperatives_that_ignore_their_allowances_get_nothing_of_their_neighbours_refused() {
    let report = play("--rate 300 --from 1 --until 3 --seconds 4 --flooders 10 --flood-rate 1000");
    assert!(report.latency_ms.failed == 0 && report.latency_ms.max < Some(2_000.0), "{report}");
}

#[test]
fn a_flood_that_fills_every_block_at_most_doubles_its_neighbours_latency() {
    for seed in 0..3 {
        let flood = "--from 3 --until 6 --seconds 6 --flooders 10";
        let report = play(&format!("--speed 90000 --rate 2000 {flood} --seed {seed}"));
        let p99 = |second: usize| report.seconds[second].latency_ms.p99.unwrap();
        assert!(p99(4).max(p99(5)) <= 2.0 * p99(1), "seed {seed}\n{report}");
    }
}

/// Its shards seem quick while idle, and then do far less than the manifest assumes.
#[test]
fn a_surge_on_a_starved_machine_is_decided_in_time_and_commits_resume_within_a_second() {
    let machine = "--round-trip-ms 0 --speed 50000 --cores 1";
    let report =
        play(&format!("{machine} --rate 500 --surge 10000 --from 2 --until 6 --seconds 12"));
    assert_in_time(&report);
    assert!(report.seconds[3..6].iter().all(|second| second.committed > 250), "{report}");
}

#[test]
fn nothing_is_refused_while_there_is_room() {
    for flags in ["--workload sale", "--workload lopsided", "--from 1 --stall-ms 2000"] {
        let report = play(&format!("--rate 1000 --until 8 --seconds 8 {flags}"));
        assert_eq!(report.latency_ms.failed, 0, "{flags}\n{report}");
    }
}

#[test]
fn a_countrys_jump_and_its_moving_hot_account_wait_for_no_window() {
    let report = play_on(
        10,
        "--workload national --rate 60000 --seconds 3 --until 3 --speed 450000 --round-trip-ms 40",
    );
    assert!(report.latency_ms.failed == 0 && report.latency_ms.p99 < Some(520.0), "{report}");
}

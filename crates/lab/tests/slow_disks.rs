//! Shards that have their quorums and little load, on disks whose syncs are slow. Time is simulated.

use tallyport_known_issue::known_issue;
use tallyport_lab::{
    faults::Faults,
    liars::Strategy,
    sim::stopwatch::{Conditions, Geography, Timed, Trouble, time_under},
    size::{Account, Size},
    trace::{Action, Operation, Trace, Transfer},
    workload::Workload,
};

fn size(shards: u16, cooperatives: u32) -> Size {
    Size { shards, cooperatives, accounts_per_cooperative: 1_000, opening_balance: 1_000_000 }
}

fn play(trace: &Trace, geography: Geography, trouble: Trouble, seed: u64) -> Timed {
    time_under(Conditions { trouble, ..Conditions::default() }, geography, trace, seed).unwrap()
}

/// Five a second for a minute. Each has a payer on three shards, and a payee on the other three.
fn joint_transfers() -> Trace {
    let mut trace = Trace::new(size(6, 12)).unwrap();
    for member in 0..300_u32 {
        let leg = |step| (Account { cooperative: (member + step) % 12, member: member.into() }, 3);
        let [debits, credits] = [0..3, 3..6].map(|steps| steps.map(leg).collect());
        let action = Action::Transfer(Transfer { debits, credits });
        trace.push(Operation { at_us: u64::from(member) * 200_000, action }).unwrap();
    }
    trace
}

#[track_caller]
fn assert_joint_transfers_are_in_time(trouble: Trouble) {
    assert_in_time_with_syncs_of(150_000, trouble, 1);
}

#[track_caller]
fn assert_in_time_with_syncs_of(fsync_us: u32, trouble: Trouble, seed: u64) {
    assert_in_time_under(Conditions { trouble, ..Conditions::default() }, fsync_us, seed);
}

#[track_caller]
fn assert_in_time_under(conditions: Conditions, fsync_us: u32, seed: u64) {
    let geography = Geography {
        round_trip_ms: 20,
        sites: 4,
        regions: false,
        fsync_us,
        block_interval_ms: None,
    };
    let Timed { latency_ms, reasons, .. } =
        time_under(conditions, geography, &joint_transfers(), seed).unwrap();
    let explained =
        reasons.iter().filter(|(reason, _)| !reason.is_decline()).map(|(_, count)| count);
    let unknown = latency_ms.failed - explained.sum::<usize>();
    assert!(
        unknown == 0 && latency_ms.max < Some(10_000.0),
        "seed {seed}: {latency_ms:?}, {reasons:?}"
    );
}

#[test]
fn transfers_across_six_shards_are_decided_in_time() {
    assert_joint_transfers_are_in_time(Trouble::default());
}

#[test]
fn so_they_are_though_two_liars_in_each_shard_waste_their_turns() {
    let (faults, strategies) = (Some(Faults::Colluders), vec![Strategy::Swallow, Strategy::Stall]);
    assert_joint_transfers_are_in_time(Trouble { faults, strategies, ..Trouble::default() });
}

#[test]
fn so_they_are_among_such_liars_though_syncs_take_200_ms() {
    let (faults, strategies) = (Some(Faults::Colluders), vec![Strategy::Swallow, Strategy::Stall]);
    assert_in_time_with_syncs_of(200_000, Trouble { faults, strategies, ..Trouble::default() }, 2);
}

/// Another format gives the network another id, and so the same seed another run.
#[track_caller]
fn assert_in_time_among_such_liars(format: u32, fsync_us: u32, seed: u64) {
    let (faults, strategies) = (Some(Faults::Colluders), vec![Strategy::Swallow, Strategy::Stall]);
    let trouble = Trouble { faults, strategies, ..Trouble::default() };
    let conditions = Conditions { trouble, format: Some(format), ..Conditions::default() };
    assert_in_time_under(conditions, fsync_us, seed);
}

#[test]
fn whichever_replicas_those_liars_are() {
    (3..=18).for_each(|seed| assert_in_time_among_such_liars(3, 200_000, seed));
}

/// The one seed of those whose run in format 4 is late.
const LATE_SEED: u64 = 15;

#[test]
fn whichever_replicas_they_are_in_format_4() {
    let seeds = (3..=18).filter(|&seed| seed != LATE_SEED);
    seeds.for_each(|seed| assert_in_time_among_such_liars(4, 200_000, seed));
}

#[test]
#[known_issue(T57)]
fn and_on_the_remaining_seed_too() {
    assert_in_time_among_such_liars(4, 200_000, LATE_SEED);
}

#[test]
fn and_though_they_take_250_ms() {
    assert_in_time_among_such_liars(3, 250_000, 2);
}

#[test]
#[known_issue(T57)]
fn and_though_they_take_250_ms_in_format_4() {
    assert_in_time_among_such_liars(4, 250_000, 2);
}

#[test]
fn no_transfer_is_refused_or_aborted_as_unavailable_while_every_shard_has_its_quorum_and_room() {
    let trace = Workload::Clearing.generate(size(2, 8), 150.0, 40.0, 201).unwrap();
    let cases = [(None, 200_000), (Some(Faults::LeaderChurn), 100_000)];
    let ends = cases.map(|(faults, fsync_us)| {
        let geography = Geography {
            round_trip_ms: 0,
            sites: 1,
            regions: false,
            fsync_us,
            block_interval_ms: None,
        };
        let timed = play(&trace, geography, Trouble { faults, ..Trouble::default() }, 201);
        (timed.latency_ms.failed, timed.reasons)
    });
    assert!(ends.iter().all(|(failed, _)| *failed == 0), "{ends:?}");
}

#[test]
fn so_it_is_on_other_seeds_while_leaders_fail() {
    assert_in_time_while_leaders_fail(100_000);
}

#[test]
#[known_issue(T57)]
fn so_it_is_while_leaders_fail_though_syncs_take_200_ms() {
    assert_in_time_while_leaders_fail(200_000);
}

fn assert_in_time_while_leaders_fail(fsync_us: u32) {
    for seed in 202..=204 {
        let trace = Workload::Clearing.generate(size(2, 8), 150.0, 40.0, seed).unwrap();
        let geography = Geography {
            round_trip_ms: 0,
            sites: 1,
            regions: false,
            fsync_us,
            block_interval_ms: None,
        };
        let trouble = Trouble { faults: Some(Faults::LeaderChurn), ..Trouble::default() };
        let Timed { latency_ms, reasons, .. } = play(&trace, geography, trouble, seed);
        let is_kept = latency_ms.failed == 0 && latency_ms.max < Some(10_000.0);
        assert!(is_kept, "seed {seed}: {latency_ms:?}, {reasons:?}");
    }
}

#[test]
fn nor_is_one_at_four_times_that_rate() {
    let trace = Workload::Clearing.generate(size(2, 8), 600.0, 10.0, 201).unwrap();
    let geography = Geography {
        round_trip_ms: 0,
        sites: 1,
        regions: false,
        fsync_us: 200_000,
        block_interval_ms: None,
    };
    let Timed { latency_ms, reasons, .. } = play(&trace, geography, Trouble::default(), 201);
    assert_eq!(latency_ms.failed, 0, "{reasons:?}");
}

/// Blocks come 110 ms apart, as they might for want of CPU, and each is final after 330 ms. Most transfers need only one.
#[test]
fn between_sites_most_requests_of_a_busy_shard_make_its_next_block() {
    let size = Size { accounts_per_cooperative: 10_000, ..size(2, 4) };
    let trace = Workload::Clearing.generate(size, 6_000.0, 8.0, 1).unwrap();
    let geography = Geography {
        round_trip_ms: 20,
        sites: 4,
        regions: false,
        fsync_us: 100_000,
        block_interval_ms: None,
    };
    let Timed { latency_ms, .. } = play(&trace, geography, Trouble::default(), 1);
    assert!(latency_ms.p50.is_some_and(|ms| ms < 2.0 * 330.0), "{latency_ms:?}");
}

/// Every quorum needs that disk, and a block outlasts a standing vote's lease. So each transfer across shards takes the full vote.
#[test]
fn with_two_replicas_down_and_one_disk_that_takes_a_second_transfers_are_in_time() {
    assert_in_time_with_a_disk_that_takes_a_second(false);
}

#[test]
#[known_issue(T60)]
fn so_they_are_if_both_of_their_shards_are_in_that_state() {
    assert_in_time_with_a_disk_that_takes_a_second(true);
}

#[track_caller]
fn assert_in_time_with_a_disk_that_takes_a_second(slow_disk_in_each_shard: bool) {
    let geography = Geography {
        round_trip_ms: 0,
        sites: 1,
        regions: false,
        fsync_us: 1_000,
        block_interval_ms: None,
    };
    for seed in 1..=3 {
        let trace = Workload::Uniform.generate(size(2, 4), 3.0, 90.0, seed).unwrap();
        let (faults, slow_disk_ms) = (Some(Faults::TwoDown), Some(1_000));
        let trouble =
            Trouble { faults, slow_disk_ms, slow_disk_in_each_shard, ..Trouble::default() };
        let Timed { latency_ms, reasons, .. } = play(&trace, geography, trouble, seed);
        let is_kept = latency_ms.failed <= 1 && latency_ms.max < Some(10_000.0);
        assert!(is_kept, "seed {seed}: {latency_ms:?}, {reasons:?}");
    }
}

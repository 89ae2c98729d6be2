//! The rotation of leaders, and guesses at who is next.

use proptest::prelude::*;
use tallyport_protocol::{Header, REPLICAS, ShardId, Timing, decode, leaders};

fn header(view: u64, absent: u8) -> Header {
    Header { view, absent, ..decode(&[0; 250]).unwrap() }
}

#[test]
fn every_replica_leads_in_turn_and_shards_start_apart() {
    let turns = |shard| Vec::from_iter((0..8).map(|view| leaders::leader(ShardId(shard), view)));
    assert_eq!(turns(0), [0, 1, 2, 3, 4, 5, 6, 0]);
    assert_eq!(turns(9), [2, 3, 4, 5, 6, 0, 1, 2]);
}

#[test]
fn a_leader_is_absent_from_a_missed_turn_until_its_next_block() {
    assert_eq!(leaders::absent(&header(0, 0), 3), 0b000_0110);
    assert_eq!(leaders::absent(&header(7, 0b000_0110), 8), 0b000_0100);
    assert_eq!(leaders::absent(&header(0, 0), 700), 0b111_1110);
}

#[test]
fn work_goes_to_the_next_two_leaders_that_are_present() {
    let timing = Timing { block_interval_ms: 50, ..Timing::local(4) };
    assert_eq!(leaders::expected(&header(0, 0b000_0100), 0, &timing), [1, 3]);
    assert_eq!(leaders::expected(&header(0, 0b000_0100), 100, &timing), [4, 5]);
}

/// The next three turns after a block of shard 0, whose slots are the multiples of 40 ms.
fn turns(time_ms: u64, beat_ms: u16, arrival_ms: u64) -> Vec<(u8, u64)> {
    let timing = Timing { block_interval_ms: 40, ..Timing::local(4) };
    let turns = leaders::turns(&Header { time_ms, beat_ms, ..header(0, 0) }, &timing, arrival_ms);
    turns.take(3).map(|turn| (turn.leader, turn.due_ms)).collect()
}

#[test]
fn the_blocks_after_a_late_one_catch_up_with_the_timetable() {
    assert_eq!(turns(425, 65, 0), [(1, 455), (2, 485), (3, 520)]);
    assert_eq!(turns(425, 65, 560), [(5, 600), (6, 640), (0, 680)]);
    assert_eq!(turns(435, 75, 0), [(1, 480), (2, 520), (3, 560)]);
}

#[test]
fn a_shard_that_is_idle_or_short_of_cpu_is_expected_at_its_last_beat() {
    assert_eq!(turns(400, 200, 650), [(2, 800), (3, 1_000), (4, 1_200)]);
    assert_eq!(turns(415, 65, 0), [(1, 480), (2, 545), (3, 610)]);
}

proptest! {
    #[test]
    fn a_message_is_in_time_for_its_first_turn_and_too_late_for_the_one_before(
        time_ms in 1_000..2_000_u64, beat_ms in 0..300_u16, age_ms in 0..1_000_u64,
    ) {
        let timing = Timing::for_round_trip(40, 20);
        let (header, arrival_ms) = (Header { time_ms, beat_ms, ..header(0, 4) }, time_ms + age_ms);
        let first = leaders::turns(&header, &timing, 0).find(|turn| turn.due_ms > arrival_ms);
        prop_assert_eq!(leaders::turns(&header, &timing, arrival_ms).next(), first);
    }

    #[test]
    fn any_header_names_two_different_replicas(view: u64, absent: u8, age_ms: u64) {
        let [first, second] = leaders::expected(&header(view, absent), age_ms, &Timing::local(4));
        prop_assert!(first != second && usize::from(first.max(second)) < REPLICAS);
    }
}

#[test]
fn after_an_outage_work_also_goes_to_the_leaders_that_it_has_made_absent() {
    assert_eq!(leaders::expected(&header(0, 0b001_1110), 0, &Timing::local(4)), [1, 2]);
}

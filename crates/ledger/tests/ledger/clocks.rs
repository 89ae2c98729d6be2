//! The steady clock and the booked date of format 3, and what format 2 does in their place.

use proptest::prelude::*;
use tallyport_protocol::{Change, Header, Inputs, InvalidInputs, ShardId, Verified, leaders};

use crate::{
    amendments::chartered_in,
    harness::{START_MS, World, rng},
};

const HOME: ShardId = ShardId(0);
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;

const RESERVE: &str = "send r reserve 60 0:0=30 -> 0:1=30";
const A_TURN_EACH: &str = "block 0 0 0 0 0 0 0";
const IS_HELD: &str = "block 0 0 0 \n expect 0:0 has 100 held 30";
const IS_RELEASED: &str = "block 0 0 0 \n expect 0:0 has 100";

impl World {
    fn home_tip(&self) -> Header {
        self.tip(HOME).header.clone()
    }

    fn block_after(&mut self, step_ms: i64) -> Header {
        self.now_ms = self.now_ms.saturating_add_signed(step_ms);
        self.block(HOME, &[], &[]);
        self.home_tip()
    }
}

#[test]
fn no_swings_of_the_date_take_any_time_from_a_reservation() {
    let mut world = World::new();
    world.play(A_TURN_EACH).play(RESERVE);
    for swing_ms in [HOUR_MS, 8_000, 10_000, 10_001, 400 * DAY_MS].repeat(8) {
        world.play(&format!("jump {swing_ms}")).play(IS_HELD);
        world.play(&format!("rewind {swing_ms}")).play(IS_HELD).play("restart 0");
    }
    world.play("run 59999 0").play(IS_HELD).play("wait 1").play(IS_RELEASED).aftermath();
}

/// The date takes these steps, in seconds, three times over. The reservation then has just its whole minute left.
fn assert_no_time_is_taken(before: &str, steps: &[i64]) {
    let mut world = World::new();
    world.play(A_TURN_EACH).play(before).play("block 0").play(RESERVE);
    for step in steps.repeat(3) {
        world.jump(1_000 * step);
        world.play("block 0 \n restart 0");
    }
    world.play(A_TURN_EACH);
    world.play("run 59999 0").play(IS_HELD).play("wait 1").play(IS_RELEASED).aftermath();
}

#[test]
fn nor_do_jumps_that_are_taken_back_by_steps_of_other_sizes() {
    for before in ["block 0", "wait 15000", "wait 3600000"] {
        for steps in [&[7, 7, -14][..], &[7, 20, -27], &[20, 7, -27], &[7, 7, -14, 20, -20]] {
            assert_no_time_is_taken(before, steps);
        }
    }
    for steps in [&[-14, 7, 7][..], &[-3_600, 3_600]] {
        assert_no_time_is_taken(&format!("run 3600000 0 \n {A_TURN_EACH}"), steps);
    }
}

#[test]
fn nor_do_short_jumps_that_add_up_to_the_rest_of_its_time() {
    assert_no_time_is_taken("block 0", &[9, 9, 9, 9, 9, 9, 9, -63]);
}

#[test]
fn nor_do_jumps_that_are_never_taken_back() {
    for steps in [&[9; 20][..], &[2; 20], &[11; 20], &[-60], &[-61], &[-1_800], &[3_600, 9]] {
        assert_no_time_is_taken("block 0", steps);
    }
}

#[test]
fn a_later_reservation_is_none_the_longer_for_them() {
    assert_no_time_is_taken(&("jump 9000 \n block 0 \n".repeat(20) + "run 120000 0"), &[]);
}

/// Leaders 0 and 1 tell these readings, and the others true ones. A block comes every 500 ms.
fn held_for_ms(lie: fn(u64) -> Option<u64>, jump_ms: i64) -> u64 {
    let mut world = World::new();
    let start_ms = world.play(A_TURN_EACH).play(RESERVE).stopwatch_ms();
    while world.account("0:0".parse().unwrap()).held.0 > 0 {
        world.play("wait 500").jump(jump_ms);
        let (view, true_ms) = (world.ledgers[0].header().view + 1, world.stopwatch_ms());
        let is_liar = leaders::leader(HOME, view) < 2;
        let stopwatch_ms = if is_liar { lie(true_ms) } else { Some(true_ms) };
        let (inputs, ledger) =
            (Inputs { stopwatch_ms, ..Inputs::default() }, &mut world.ledgers[0]);
        let inputs = Verified::vouched_by_quorum(&inputs);
        ledger.finalize(ledger.settled().execute(view, world.now_ms, inputs));
    }
    world.stopwatch_ms() - start_ms
}

#[test]
fn two_leaders_readings_neither_hasten_a_reservation_nor_put_it_off() {
    let lies: [fn(u64) -> Option<u64>; 5] =
        [|_| None, |_| Some(0), |_| Some(u64::MAX), |it| Some(9 * it), |it| Some(it % 7_777)];
    for (lie, jump_ms) in lies.into_iter().flat_map(|it| [(it, 0), (it, 4_000)]) {
        let held_ms = held_for_ms(lie, jump_ms);
        assert!((60_000..=62_000).contains(&held_ms), "{held_ms} ms, with jumps of {jump_ms}");
    }
}

#[test]
fn format_3_takes_no_reading() {
    let inputs = Inputs { stopwatch_ms: Some(0), ..Inputs::default() };
    let verdict = inputs.verify(&chartered_in(3).network, HOME, &[], &mut rng());
    assert_eq!(verdict.err(), Some(InvalidInputs::Stopwatch));
}

#[test]
fn a_shard_whose_blocks_are_all_far_apart_still_ends_a_reservation() {
    let mut world = World::new();
    world.play(RESERVE).play(&"wait 11000 \n block 0 \n".repeat(6)).play(IS_HELD);
    world.play("run 10000 0").play(IS_RELEASED).aftermath();
}

#[test]
fn in_format_3_a_moment_of_a_wrong_date_takes_ten_seconds_from_a_reservation() {
    let mut world = chartered_in(3);
    world.play(RESERVE).play("wait 3600000").play(IS_HELD).play("rewind 3600000").play(IS_HELD);
    world.play("restart 0 \n run 49999 0").play(IS_HELD).play("wait 1").play(IS_RELEASED);
    world.aftermath();
}

#[test]
fn in_format_2_it_ends_the_reservation() {
    chartered_in(2).play(RESERVE).play("wait 3600000").play(IS_RELEASED).aftermath();
}

#[test]
fn a_reservation_that_is_open_at_the_switch_ends_on_time() {
    let mut world = chartered_in(2);
    world.play("wait 864000000 \n block 0 1 2").play(RESERVE).play("wait 25000").play(IS_HELD);
    world.amend(&[0, 1, 2], Change::Format { format: 3 }).restart(HOME);
    assert!(world.home_tip().has_format_3());
    world.play("run 34999 0").play(IS_HELD).play("wait 1").play(IS_RELEASED).aftermath();
}

#[test]
fn an_idle_shard_is_asked_for_a_block_before_its_steady_clock_loses_count() {
    let mut world = World::new();
    let is_wanted = |world: &World, after_ms| {
        world.ledgers[0].settled().has_reservations_to_time(world.now_ms + after_ms)
    };
    assert!(!is_wanted(&world, HOUR_MS));
    world.play(RESERVE);
    assert_eq!([4_999, 5_000].map(|it| is_wanted(&world, it)), [false, true]);
    world.play("run 59000 0 \n block 0");
    assert_eq!([999, 1_000].map(|it| is_wanted(&world, it)), [false, true]);
}

#[test]
fn the_booked_date_follows_an_outage_of_two_days_at_once_and_a_longer_one_at_sixty_times() {
    let mut world = World::new();
    let after = world.block_after(2 * DAY_MS as i64);
    assert_eq!(after.booked_ms(), after.time_ms);
    // A day takes 24 minutes. Each block gains 59 times its step, and the last takes the two days that are left.
    let mut blocks = 0;
    let mut tip = world.block_after(3 * DAY_MS as i64);
    while tip.booked_ms() < tip.time_ms {
        (tip, blocks) = (world.block_after(10_000), blocks + 1);
    }
    assert_eq!(blocks, 147);
}

#[test]
fn a_wrong_first_date_is_booked_near_the_plans() {
    for (planned_ms, booked_ms) in [
        (START_MS - 365 * DAY_MS, START_MS - 365 * DAY_MS + 600_999),
        (START_MS - HOUR_MS, START_MS),
        (START_MS + 365 * DAY_MS, START_MS + 365 * DAY_MS),
    ] {
        let world = World::with(|manifest| manifest.planned_ms = Some(planned_ms));
        assert_eq!(world.home_tip().booked_ms(), booked_ms);
    }
}

/// Steps of every order of magnitude up to decades, either way, among ordinary ones.
fn steps() -> impl Strategy<Value = Vec<i64>> {
    let any_size = (0..40_u32, -1_000..1_000_i64).prop_map(|(bits, it)| (it << bits) / 1_000);
    prop::collection::vec(prop_oneof![0..3_000_i64, -7_000..12_000_i64, any_size], 1..40)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_dates_reopen_a_period_or_hasten_a_reservation(steps in steps(), switch in 0..8_usize) {
        let mut world = chartered_in(2);
        world.play(RESERVE);
        let (mut parent, mut counted_ms) = (world.home_tip(), 0);
        for (place, step_ms) in steps.into_iter().enumerate() {
            if place == switch {
                world.amend(&[0, 1, 2], Change::Format { format: 3 });
                let tip = world.home_tip();
                counted_ms += tip.time_ms.saturating_sub(parent.time_ms);
                parent = tip;
            }
            let block = world.block_after(step_ms);
            let forward_ms = block.time_ms.saturating_sub(parent.time_ms);
            counted_ms += if block.has_format_3() { forward_ms.min(10_000) } else { forward_ms };
            let is_held = world.account("0:0".parse().unwrap()).held.0 > 0;
            prop_assert!(is_held || counted_ms >= 60_000);

            let (before_ms, booked_ms) = (parent.booked_ms(), block.booked_ms());
            // A header has no room for a booked date beyond the year 2106.
            if block.has_format_3() && before_ms + 3 * DAY_MS < 1_000 << 32 {
                match block.time_ms.checked_sub(before_ms) {
                    None => prop_assert!((before_ms..before_ms + 1_000).contains(&booked_ms)),
                    Some(lag_ms) if lag_ms <= 2 * DAY_MS => prop_assert_eq!(booked_ms, block.time_ms),
                    Some(_) => {
                        let least_ms = before_ms + 60 * forward_ms.min(10_000);
                        prop_assert!((least_ms..least_ms + 1_000).contains(&booked_ms));
                    }
                }
            }
            parent = block;
        }
        // Once the date runs evenly again, it ends after the rest of its time.
        world.now_ms = parent.time_ms;
        world.play(&format!("run {} 0", 60_000_u64.saturating_sub(counted_ms))).play(IS_RELEASED);
    }
}

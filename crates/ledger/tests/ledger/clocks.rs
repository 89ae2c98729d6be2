//! The steady clock and the booked date of format 3, and what format 2 does in their place.

use tallyport_protocol::{Change, Header, ShardId};

use crate::{amendments::chartered_in, harness::World};

const HOME: ShardId = ShardId(0);
const HOUR_MS: u64 = 3_600_000;

const RESERVE: &str = "send r reserve 60 0:0=30 -> 0:1=30";
const IS_HELD: &str = "block 0 0 0 \n expect 0:0 has 100 held 30";
const IS_RELEASED: &str = "block 0 0 0 \n expect 0:0 has 100";

impl World {
    fn home_tip(&self) -> Header {
        self.tip(HOME).header.clone()
    }
}

#[test]
fn a_moment_of_a_wrong_date_takes_ten_seconds_from_a_reservation() {
    let mut world = World::new();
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

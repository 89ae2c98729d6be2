//! Where the booked date of a new network, shard or cooperative begins. Format 3 is shown beside format 4, where it differs.

use std::array;

use tallyport_protocol::{Change, CooperativeId, REPLICAS, ShardId};

use crate::{
    amendments::key,
    harness::{
        START_MS, World,
        council::{LIMITS, chartered_in, step, with_charter},
    },
};

const DAY_MS: u64 = 86_400_000;
const OLD: &[u16] = &[0, 1, 2];
const ALL: &[u16] = &[0, 1, 2, 3];

impl World {
    fn booked_ms(&self, shard: u16) -> u64 {
        self.tip(ShardId(shard)).header.booked_ms()
    }

    /// Whether cooperative 6 can open an account now.
    fn serves_the_newcomer(&mut self) -> bool {
        let open = self.signed("open 6:1");
        self.submit(std::slice::from_ref(&open));
        self.outcome(open.request.key).is_some()
    }

    fn pass_days(&mut self, days: u64, shards: &str) -> &mut Self {
        (0..days).for_each(|_| _ = self.play(&format!("wait {DAY_MS} \n block {shards}")));
        self
    }
}

fn launched(format: u32, planned_ms: u64, opened_ms: Option<u64>) -> World {
    World::with(|manifest| {
        *manifest = manifest.clone().in_format(format);
        (manifest.planned_ms, manifest.opened_ms) = (Some(planned_ms), opened_ms);
    })
}

#[test]
fn the_first_payment_of_a_late_launch_is_booked_when_it_is_made_on_each_of_its_shards() {
    for (format, is_right) in [(3, false), (4, true)] {
        let mut world = launched(format, START_MS - 10 * DAY_MS, None);
        world.play("restart 0 1 \n send a 0:0=30 -> 1:0=30 \n settle \n expect a committed");
        for shard in [0, 1] {
            let mut paying = world.history[shard].iter().filter(|it| !it.decisions.is_empty());
            let header = paying.next().unwrap().finality.header();
            assert_eq!(header.booked_ms() == START_MS, is_right);
        }
    }
}

#[test]
fn no_leap_is_believed_on_the_replicas_word_alone_or_after_a_year_or_once_the_shard_has_begun() {
    let mut unborne = launched(4, START_MS - 10 * DAY_MS, None);
    unborne.play("sign a 0:0=1 -> 0:1=1 \n wait 864000000 \n submit a");
    assert!(unborne.booked_ms(0) < START_MS - 9 * DAY_MS);

    let mut far = launched(4, START_MS - 367 * DAY_MS, None);
    far.play("send a 0:0=1 -> 0:1=1 \n expect a committed");
    assert!(far.booked_ms(0) < START_MS - 366 * DAY_MS);

    let mut begun = launched(4, START_MS - DAY_MS, None);
    begun.play("wait 864000000 \n send a 0:0=1 -> 0:1=1 \n expect a committed");
    assert!(begun.booked_ms(0) < START_MS + DAY_MS);
}

#[test]
fn no_block_is_booked_before_the_opening() {
    let opened_ms = START_MS - 5 * DAY_MS / 2;
    for (format, is_right) in [(3, false), (4, true)] {
        let world = launched(format, START_MS - 3 * DAY_MS, Some(opened_ms));
        assert_eq!(world.booked_ms(0) >= opened_ms, is_right);
    }
}

#[test]
fn the_proposers_clock_does_not_decide_how_an_added_shard_books() {
    for planned_ms in [START_MS - 3 * DAY_MS, START_MS + 365 * DAY_MS] {
        for (format, is_right) in [(3, false), (4, true)] {
            let mut world = chartered_in(format);
            world.add_shard(planned_ms).admit_to(ALL, 3).play("restart 0 3 \n settle");
            assert!(world.serves_the_newcomer());
            assert_eq!(world.booked_ms(3) == START_MS, is_right);
        }
    }
}

#[test]
fn a_newcomer_on_an_empty_shard_waits_to_hear_from_any_one_other_shard() {
    let mut world = chartered_in(4);
    world.add_shard(0).pass_days(5, "0 1 2").admit_to(ALL, 3).play("block 3 \n restart 3");
    assert!(!world.serves_the_newcomer());
    assert!(world.play("deliver 2>3").serves_the_newcomer());
    assert_eq!(world.booked_ms(3), START_MS + 5 * DAY_MS);
}

#[test]
fn a_newcomer_pays_into_no_day_that_wrong_clocks_have_closed_and_inherits_no_wrong_date() {
    let mut world = chartered_in(4);
    world.pass_days(1, "0 1 2").pass_days(1, "0").play(&format!("rewind {}", 2 * DAY_MS));
    world.play("block 0 1 2").add_shard(0).admit_to(ALL, 3).play("settle");
    assert!(!world.serves_the_newcomer());
    assert_eq!(world.booked_ms(3), START_MS);
    assert!(world.pass_days(1, "3").serves_the_newcomer());
    assert_eq!(world.booked_ms(3), START_MS + DAY_MS);
}

#[test]
fn a_newcomer_waits_while_its_shard_catches_up_after_an_outage_and_the_others_do_not() {
    let mut world = chartered_in(4);
    world.play(&format!("wait {} \n block 0 1 2", 2 * DAY_MS + 3_600_000)).admit_to(OLD, 1);
    assert!(!world.serves_the_newcomer());
    world.play("send a 1:0=1 -> 1:1=1 \n expect a committed \n run 80000 1 \n block 1");
    assert!(world.serves_the_newcomer());
    assert_eq!(world.booked_ms(1), world.now_ms);
}

#[test]
fn a_newcomer_may_be_the_first_to_use_a_shard_that_was_launched_late() {
    let mut world = World::with(|manifest| {
        manifest.planned_ms = Some(START_MS - 10 * DAY_MS);
        with_charter(manifest, LIMITS);
    });
    assert!(world.admit_to(OLD, 1).serves_the_newcomer());
    assert_eq!(world.booked_ms(1), START_MS);
}

#[test]
fn so_it_may_on_an_added_shard_that_is_told_a_date_which_lags() {
    let mut world = chartered_in(4);
    world.play(&format!("wait {} \n block 0 1 2", 30 * DAY_MS));
    world.add_shard(0).admit_to(ALL, 3);
    // A moment in 1970 neither ends its launch, nor wastes what it is told meanwhile.
    let now_ms = std::mem::replace(&mut world.now_ms, 86_400_000);
    world.play("block 3 \n deliver 0>3 1>3 2>3").now_ms = now_ms;
    assert!(world.play("settle \n block 3").serves_the_newcomer());
    assert_eq!(world.booked_ms(3), world.now_ms);
}

#[test]
fn a_launch_ends_with_the_first_payment_though_that_is_booked_ahead() {
    let mut world = launched(4, START_MS + 3_600_000, None);
    world.play("send a 0:0=1 -> 0:1=1 \n wait 864000000 \n send b 0:0=1 -> 0:1=1");
    assert!(world.play("expect b committed").booked_ms(0) < START_MS + DAY_MS);
}

#[test]
fn a_cooperative_moves_to_an_added_shard_at_once_and_brings_its_date() {
    let mut world = chartered_in(4);
    world.add_shard(START_MS + 365 * DAY_MS).pass_days(5, "0 1 2");
    world.copy(1, 3).play("settle").finish_move(1);
    world.play("send a 1:0=1 -> 1:1=1 \n expect a committed");
    // The shards rest for five seconds after their long step.
    assert_eq!(world.booked_ms(3), START_MS + 5 * DAY_MS + 5_000);
}

#[test]
fn newcomers_on_a_shard_that_resumes_from_before_their_admission_are_served() {
    let (mut world, lost) = (chartered_in(4), ShardId(3));
    world.add_shard(0).admit_to(OLD, 3).admit_to(OLD, 3).amend(OLD, Change::Halt { shard: lost });
    let keys: [_; REPLICAS] = array::from_fn(|index| key(700 + index as u64));
    let public = keys.each_ref().map(|it| it.public());
    world.amend(OLD, Change::resume(world.ledgers[3].header(), public));
    world.keys.replicas[3 * REPLICAS..].clone_from_slice(&keys);
    world.restart(lost);
    world.play("block 3 \n block 0 1 2 \n deliver 2>3 \n block 3");
    assert!(world.serves_the_newcomer());
}

/// A network that is launched so many days after its plan, and in which only shard 1 has had a payment.
fn launched_late(days: u64) -> World {
    let mut world = World::with(|manifest| {
        manifest.planned_ms = Some(START_MS - days * DAY_MS);
        with_charter(manifest, LIMITS);
    });
    world.play("send a 1:0=1 -> 1:1=1 \n expect a committed");
    world
}

#[test]
fn a_cooperative_moves_at_once_to_a_shard_that_is_launching_and_pays_into_no_day_that_is_over() {
    let mut world = launched_late(10);
    assert!(world.booked_ms(1) == START_MS && world.booked_ms(2) < START_MS - 9 * DAY_MS);
    // This id is too old to lift any booked date as far as the source's.
    world.play("sign b 1:0=1 -> 1:1=1 \n wait 1000");
    world.copy(1, 2).play("settle").finish_move(1);
    assert_eq!(world.booked_ms(2), START_MS + 1_000);
    world.play("submit b \n expect b committed");
    assert_eq!(world.booked_ms(2), START_MS + 1_000);
}

#[test]
fn a_shard_that_is_launching_takes_no_date_beyond_its_own_or_a_year_after_the_plan() {
    for (days, rewind_ms) in [(10, 2 * DAY_MS), (365, 0)] {
        let mut world = launched_late(days);
        world.pass_days(2, "1").play(&format!("rewind {rewind_ms}")).copy(1, 2).play("settle");
        world.play("block 0 1 2").play(&"wait 1000 \n block 0 1 2 \n".repeat(5));
        let moving = step(&world.amendment(0, Change::Move { cooperative: CooperativeId(1) }));
        world.try_step(1, moving).unwrap();
        assert!(world.ledgers[1].move_progress().is_paused);
        assert!(!world.play("settle").ledgers[1].move_progress().is_paused);
        assert!(world.booked_ms(2) < START_MS - 9 * DAY_MS);
    }
}

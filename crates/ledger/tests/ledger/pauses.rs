//! The pause before a move, its commit point, and what the move does to votes and deadlines.
//!
//! Cooperative 1 moves from shard 1 to shard 2, beside shard 0.

use std::sync::Arc;

use tallyport_protocol::{
    Amendment, Change, CooperativeId, Fence, Message, Pausing, ShardId, Signed, Step,
};

use crate::harness::{
    World,
    council::{chartered, step},
};

const ONE: CooperativeId = CooperativeId(1);

/// Every shard has the others' standing votes, and shard 2 a whole copy.
fn copied() -> World {
    let mut world = chartered();
    for payer in 0..3 {
        let [next, last] = [1, 2].map(|it| (payer + it) % 3);
        world.play(&format!("send - {payer}:9=2 -> {next}:9=1 {last}:9=1"));
    }
    world.play("settle").copy(1, 2).play("settle");
    world
}

impl World {
    fn move_in(&self, round: u32) -> Arc<Signed<Amendment>> {
        self.amendment(round, Change::Move { cooperative: ONE })
    }

    /// Gives the source a block with the move, and returns whether that has executed it.
    fn offer_move(&mut self) -> bool {
        let signed = self.move_in(0);
        self.try_step(1, step(&signed)).unwrap();
        let has_moved = self.next_epochs()[1] > self.network.epoch();
        if has_moved {
            self.network = Arc::new(self.network.amended(signed).unwrap());
        }
        has_moved
    }

    fn begin_pause(&mut self) -> &mut Self {
        assert!(!self.offer_move() && self.are_paused()[1]);
        self
    }

    /// Lets some seconds pass, with a block of these shards in each, so that they have no outage.
    fn idle(&mut self, seconds: usize, shards: &str) -> &mut Self {
        self.play(&format!("wait 1000 \n block {shards} \n").repeat(seconds))
    }

    fn are_paused(&self) -> [bool; 3] {
        [0, 1, 2].map(|it| self.ledgers[it].move_progress().is_paused)
    }

    /// Lets all that is under way arrive, and then the cooperative.
    fn end_move(&mut self) -> &mut Self {
        assert!(self.play("settle").offer_move());
        self.follow_move(1).play("settle")
    }

    /// Gives a shard the fence of the move, and returns whether it has executed that.
    fn fence_move(&mut self, shard: u16) -> bool {
        let fence = self.passed::<Fence>(self.move_in(0).motion.fence());
        self.try_step(shard, Step::Fence(fence)).unwrap();
        self.ledgers[usize::from(shard)].settled().fence().is_some()
    }
}

#[test]
fn a_pause_holds_back_just_the_requests_that_name_the_cooperative_and_no_cancellation() {
    let mut world = copied();
    world.begin_pause().play(
        "
        settle
        restart 0 1 2
        send from 1:0=5 -> 0:0=5
        send to 0:1=5 -> 1:1=5
        send shared 2:2=5 1:2=5 -> 0:2=10
        send change freeze 1:3
        sign ended 1:4=5 -> 0:4=5
        cancel ended
        submit ended
        send other 4:0=5 -> 0:0=5
        sign pledged 0:5=5 4:5=5 -> 2:5=10
        preview pledged
        expect 4:5 has 100 held 5
        submit pledged
        settle
        expect from undecided
        expect to undecided
        expect shared undecided
        expect change undecided
        expect ended expired at leg 0
        expect other committed
        expect pledged committed
        ",
    );
    world.end_move();
    for name in ["from", "to", "shared", "change"] {
        world.play(&format!("submit {name} \n settle \n expect {name} committed"));
    }
    world.aftermath();
}

#[test]
fn a_move_waits_for_a_credit_between_two_other_shards() {
    let mut world = copied();
    world.play("send a 0:0=10 -> 1:0=5 2:0=5 \n expect a committed").begin_pause();
    assert!(!world.play("deliver 1>0 1>2 2>0 0>1 2>1").offer_move());
    world.end_move().aftermath();
}

#[test]
fn it_waits_for_a_transfer_that_is_undecided() {
    let mut world = copied();
    world.play("sign a 0:0=10 -> 1:0=5 2:0=5 \n insist a \n submit a").begin_pause();
    assert!(!world.play("deliver 1>0 0>1 0>2 1>2 2>0 0>1 0>2 2>1").offer_move());
    world.end_move().play("expect a committed").aftermath();
}

#[test]
fn it_waits_for_a_close() {
    let mut world = copied();
    world.play("send - 1:0=100 -> 1:1=100 \n send a close 1:0 \n expect a undecided").begin_pause();
    assert!(!world.said(1, 0).iter().any(|it| matches!(it, Message::Pausing(Pausing::Flushed(_)))));
    world.end_move().play("expect a committed \n expect 1:0 has 0 closed").aftermath();
}

/// The pledge says that the transfer has three shards, and after the move it has two.
#[test]
fn it_waits_for_a_pledge_that_is_on_its_way() {
    let mut world = copied();
    world.play("sign a 2:0=5 0:0=5 -> 1:0=10 \n preview a \n expect 0:0 has 100 held 5");
    assert!(!world.begin_pause().play("deliver 1>0 1>2 2>0 0>1 2>1").offer_move());
    world.end_move().play("submit a \n settle \n expect a committed").aftermath();
}

#[test]
fn no_pledge_names_the_cooperative_in_a_pause() {
    let mut world = copied();
    world.begin_pause().play("settle \n sign a 2:0=5 0:0=5 -> 1:0=10 \n preview a");
    assert!(world.offer_move());
    world
        .follow_move(1)
        .play("deliver 1>2 \n submit a \n settle \n expect a committed")
        .aftermath();
}

#[test]
fn no_expiry_names_it_in_a_pause_though_the_money_is_released() {
    let mut world = copied();
    world.play("send - reserve 1 0:0=30 -> 1:0=30 \n send - reserve 1 1:1=30 -> 0:1=30 \n settle");
    world.play("wait 900").begin_pause().play("settle \n wait 200 \n block 0 0 0 1 1 1");
    assert!(world.play("expect 0:0 has 100 \n expect 1:1 has 100").offer_move());
    assert_eq!([world.said(0, 1), world.said(1, 0)], [[], []]);
    world.follow_move(1).play("settle \n wait 2000 \n block 0 0 0 2 2 2").aftermath();
}

#[test]
fn only_the_source_times_out_and_it_rests_before_it_tries_again() {
    let mut world = copied();
    world.begin_pause().play("settle \n wait 60000 \n block 0 0 0 2 2 2");
    assert_eq!(world.are_paused(), [true; 3]);
    world.play("block 1 1 1 \n settle \n send a 0:0=5 -> 1:0=5 \n settle \n expect a committed");
    assert!(!world.idle(4, "0 1 2").play("wait 900").offer_move());
    assert_eq!(world.are_paused(), [false; 3]);
    world.play("wait 100").begin_pause().end_move().aftermath();
}

/// A shard is away for five seconds. As it comes back the move is offered, and then a transfer that has waited for it.
fn pay_just_after_an_outage(others: &str, is_awaited: bool) {
    let mut world = copied();
    world.play(if is_awaited { "send - 1:0=5 -> 0:0=5" } else { "" });
    world.play("sign waited 0:1=5 -> 1:1=5").idle(5, others).play("settle");
    assert!(!world.offer_move());
    world.play("settle \n submit waited \n settle \n expect waited committed");
    world.finish_move(1).aftermath();
}

/// Between distant sites such a transfer needs most of its ten seconds, and a move takes two more.
#[test]
fn no_move_holds_back_a_transfer_that_has_waited_through_an_outage() {
    pay_just_after_an_outage("1 2", true);
}

#[test]
fn nor_if_the_source_has_not_noticed_that_outage() {
    pay_just_after_an_outage("1 2", false);
}

#[test]
fn nor_if_it_was_the_sources_own() {
    pay_just_after_an_outage("0 2", false);
}

#[test]
fn another_shard_whose_outages_recur_puts_a_move_off_only_once() {
    let mut world = copied();
    assert!(!world.idle(5, "1 2").begin_pause().play("settle").offer_move());
    world.idle(9, "1 2").begin_pause().end_move().aftermath();
}

#[test]
fn a_source_whose_blocks_are_slow_waits_longer_but_never_over_three_seconds() {
    let mut world = copied();
    world.play("wait 500 \n block 1").begin_pause().play("wait 2999 \n block 1 1 1");
    assert!(world.are_paused()[1]);
    assert!(!world.play("wait 1 \n block 1 1 1").are_paused()[1]);
}

#[test]
fn an_answer_to_one_try_does_not_count_for_the_next() {
    let mut world = copied();
    world.begin_pause().play("deliver 1>0 1>2 0>2 2>0 \n wait 1000 \n block 1 1 1");
    world.play("record answer 0>1 \n record other 2>1 \n deliver 1>0 1>2");
    world.play("send a 0:0=5 -> 1:0=5 \n wait 2900 \n block 0 1 2 \n wait 100");
    assert!(!world.begin_pause().play("replay answer other").offer_move());
    world.end_move().play("expect a committed").aftermath();
}

#[test]
fn no_try_begins_before_the_copy_is_whole_or_while_a_shard_is_silent_or_halted() {
    let mut silent = copied();
    silent.play("send - 4:0=5 -> 0:0=5").play(&"wait 1000 \n block 1 \n".repeat(5));
    let mut halted = copied();
    halted.amend(&[1, 2], Change::Halt { shard: ShardId(0) });
    let mut unsent = chartered();
    unsent.amend(&[], Change::Copy { cooperative: ONE, to: ShardId(2) });
    unsent.try_step(1, step(&unsent.network.amendment().unwrap().clone())).unwrap();
    for mut world in [silent, halted, unsent] {
        assert!(!world.offer_move());
        assert_eq!(world.are_paused(), [false; 3]);
    }
}

#[test]
fn no_other_shard_is_the_first_to_execute_a_move() {
    let mut world = copied();
    world.begin_pause().play("settle");
    [0, 2].into_iter().for_each(|shard| world.try_step(shard, step(&world.move_in(0))).unwrap());
    assert_eq!(world.next_epochs(), [1; 3]);
}

#[test]
fn nothing_that_names_the_cooperative_starts_until_it_has_arrived() {
    let mut world = copied();
    world.commit_move(1).follow_move(1).play(
        "
        restart 0 1 2
        send a 0:0=5 -> 1:0=5
        send b 4:0=5 -> 1:0=5
        send c 2:0=5 -> 1:0=5
        sign ended 1:4=5 -> 0:4=5
        cancel ended
        submit ended
        deliver 0>2 2>0 1>2 2>1
        expect a undecided
        expect b undecided
        expect c undecided
        expect ended undecided
        deliver 2>0
        submit a
        expect a committed
        ",
    );
    world.aftermath();
}

#[test]
fn a_shard_that_has_fenced_a_move_ends_each_try_at_once() {
    for fenced in 0..3 {
        let mut world = copied();
        assert!(world.begin_pause().fence_move(fenced));
        assert!(!world.play("block 1 \n settle").offer_move());
        assert_eq!(world.are_paused(), [false; 3]);
        assert!(!world.play("wait 10000").offer_move() && !world.play("settle").offer_move());
        world.play("send a 0:0=5 -> 1:0=5 \n settle \n expect a committed").aftermath();
    }
}

#[test]
fn a_shard_that_has_answered_executes_no_fence_until_the_try_is_over() {
    let mut world = copied();
    assert!(!world.begin_pause().play("settle").fence_move(0));
    assert!(world.clone().offer_move());
    assert!(world.play("wait 1000 \n block 1 1 1 \n settle").fence_move(0));
}

/// The source has missed the give-up, and goes on with its own round.
#[test]
fn another_shards_move_of_a_later_round_takes_over_from_a_try() {
    let mut world = copied();
    assert!(world.copy(0, 2).play("settle").begin_pause().fence_move(0));
    let signed = world.amendment(1, Change::Move { cooperative: CooperativeId(0) });
    world.try_step(0, step(&signed)).unwrap();
    assert!(!world.play("deliver 0>2 1>2 \n settle").offer_move());
    world.try_step(0, step(&signed)).unwrap();
    assert_eq!(world.next_epochs(), [3, 2, 2]);
}

#[test]
fn a_vote_from_an_earlier_stay_covers_no_account_that_has_closed_since() {
    let mut world = copied();
    world.finish_move(1).play("send - 1:0=100 -> 1:1=100 \n send - close 1:0 \n settle");
    world.copy(1, 1).commit_move(1).follow_move(2);
    // The first shard's new vote must wait for the answer to this cancellation.
    world.play("send - freeze 4:0 \n deliver 2>1 1>0 \n send a 0:0=5 -> 1:0=5 \n settle");
    world.play("expect a account_closed at leg 1").aftermath();
}

#[test]
fn a_standing_vote_comes_with_the_arrival() {
    copied().finish_move(1).play("send a 0:0=5 -> 1:0=5 \n expect a committed").aftermath();
}

#[test]
fn a_reservation_has_its_whole_time_on_a_shard_whose_clock_is_ahead_or_behind() {
    for ahead in [1, 2] {
        let mut world = copied();
        world.play(&format!("run 500000 {ahead} \n send r reserve 60 1:0=30 -> 4:0=30 \n settle"));
        world.play("run 15000 1 \n block 0 1 2").idle(5, "0 1 2");
        world.play("block 1 1 1").finish_move(1).play(
            "
            restart 2
            run 39999 2
            block 2 2 2
            expect 1:0 has 100 held 30
            wait 1
            block 2 2 2
            expect 1:0 has 100
            ",
        );
        world.aftermath();
    }
}

#[test]
fn so_has_a_once_key() {
    let mut world = copied();
    world.play("run 500000 2 \n sign a 1:0=5 -> 1:1=5 \n once a rent for 60000 \n submit a");
    world.finish_move(1).play("wait 100000 \n block 2 2 2 2 \n rewind 100000");
    world.play("sign b 1:0=5 -> 1:1=5 \n once b rent for 61000 \n submit b");
    world.play("expect b void: held by a");
}

#[test]
fn so_has_a_credit_that_may_be_returned() {
    const DAY_MS: u64 = 86_400_000;
    let mut world = copied();
    world.run(ShardId(2), DAY_MS / 2);
    world.play("block 2 \n send wages 0:0=30 -> 1:0=30 \n settle");
    world.run(ShardId(1), DAY_MS);
    world.play("block 1 1 1").finish_move(1);
    // The source's thirty-first day would end half a day after the destination's.
    world.run(ShardId(2), 29 * DAY_MS + 3 * DAY_MS / 4);
    world.play("return a wages 1:0=1 \n block 0 2 \n deliver 2>0 0>2 \n submit a \n settle");
    world.play("expect a committed").run(ShardId(2), DAY_MS / 2);
    world.play("return b wages 1:0=1 \n submit b \n expect b not_returnable at leg 0");
}

#[test]
fn a_destination_books_nothing_before_the_sources_last_block() {
    let mut world = copied();
    world.play("wait 2000 \n block 1 \n wait 2000 \n block 1 \n rewind 4000").finish_move(1);
    assert!(world.tip(ShardId(2)).header.booked_ms() >= world.now_ms + 4_000);
    assert_eq!(world.tip(ShardId(2)).header.time_ms, world.now_ms);
}

#[test]
fn a_departure_names_the_furthest_date_that_its_shard_has_had() {
    let mut world = copied();
    let furthest_ms = world.now_ms + 864_000_000;
    world
        .play("wait 864000000 \n block 1 \n rewind 864000000 \n block 1 \n wait 600000")
        .finish_move(1);
    let departures = world.ledgers[2].departures(ONE);
    assert!(departures[0].last_ms.abs_diff(furthest_ms) < 10_000, "{departures:?}");
}

#[test]
fn it_declines_a_move_that_would_end_its_other_cooperatives_days_early() {
    let mut world = copied();
    world.play("wait 3600000 \n block 1").idle(5, "1").play("rewind 3605000").begin_pause();
    assert!(!world.play("settle").offer_move());
    assert_eq!(world.are_paused(), [false; 3]);
    world.play("wait 3605000 \n block 0 1 2").idle(5, "0 1 2").begin_pause().end_move().aftermath();
}

#[test]
fn it_does_so_though_its_own_date_has_leapt_as_far() {
    let mut world = copied();
    world.play(&"wait 86400000 \n block 1 \n".repeat(5)).play("block 0 1 1 2");
    world.idle(5, "0 1 2");
    assert!(!world.begin_pause().play("settle").offer_move());
    assert_eq!(world.are_paused(), [false; 3]);
}

#[test]
fn or_has_leapt_further_than_a_source_that_is_one_day_ahead() {
    let mut world = copied();
    world.play("wait 86400000 \n block 1").idle(5, "1").begin_pause();
    world.play("wait 864000000 \n block 0 2").idle(5, "0 2");
    world.play("deliver 1>0 1>2 0>2 2>0 \n rewind 864005000 \n deliver 0>1 2>1");
    assert!(!world.offer_move());
    assert!(!world.are_paused()[1]);
}

#[test]
fn a_source_whose_date_jumps_after_the_answers_hands_nothing_over() {
    let mut world = copied();
    world.begin_pause().play("settle \n wait 86400000");
    assert!(!world.offer_move());
    assert_eq!(world.play("rewind 86400000 \n settle").are_paused(), [false; 3]);
    assert!(world.tip(ShardId(2)).header.booked_ms() < world.now_ms + 10_000);
}

#[test]
fn shards_that_catch_up_side_by_side_after_a_long_outage_can_move_a_cooperative() {
    let mut world = copied();
    world.play("wait 2592000000 \n block 0 1 2").idle(5, "0 1 2");
    world.play("wait 2000 \n block 1").begin_pause();
    world.play("wait 500").end_move().aftermath();
    assert!(world.tip(ShardId(2)).header.booked_ms() < world.now_ms - 2_500_000_000);
}

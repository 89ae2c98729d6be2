//! An account that is blocked for debits, and what a blocked or frozen one may return.

use tallyport_protocol::{InvalidInputs, Malformed, ShardId};

use crate::{
    harness::{
        World,
        council::{chartered, chartered_in},
    },
    standing_votes::INTRODUCED,
};

#[test]
fn a_blocked_account_pays_in_no_way_and_is_paid_in_every_way() {
    let script = "
        send - block 1:0
        restart 1
        send own 1:0=1 -> 1:1=1
        send kept reserve 60 1:0=1 -> 0:0=1
        sign joint 0:0=1 1:0=1 -> 2:0=2
        preview joint
        expect 1:0 has 100 blocked
        submit joint
        send near 4:0=1 -> 1:0=1
        sign asked 0:0=2 -> 1:0=2
        insist asked
        submit asked
        send offered reserve 60 0:0=4 -> 1:0=4
        settle
        send - accept offered 0:0=4 -> 1:0=4
        settle
        expect own account_blocked at leg 0
        expect kept account_blocked at leg 0
        expect joint account_blocked at leg 1
        expect 1:0 has 107 blocked
        send - unfreeze 1:0
        send free 1:0=107 -> 1:1=107
        expect free committed";
    chartered().play(script).aftermath();
}

#[test]
fn a_block_keeps_the_standing_vote_and_gives_back_the_one_that_a_freeze_took() {
    let script = "
        send - block 1:0
        settle
        send wages 0:0=5 -> 1:0=5
        expect wages committed
        send - freeze 1:0
        settle
        send bounced 0:0=5 -> 1:0=5
        settle
        expect bounced account_frozen at leg 1
        send - block 1:0
        send - 0:0=5 -> 1:0=5
        settle
        send again 0:0=5 -> 1:0=5
        expect again committed";
    chartered().play(INTRODUCED).play(script).aftermath();
}

#[test]
fn a_block_takes_back_no_yes_and_no_reservation() {
    let script = "
        send kept reserve 60 1:0=10 -> 0:0=10
        settle
        send joint 0:0=1 1:0=5 -> 2:0=6
        deliver 0>1
        send - block 1:0
        send - accept kept 1:0=10 -> 0:0=10
        settle
        expect 1:0 has 85 blocked";
    chartered().play(script).aftermath();
}

#[test]
fn a_blocked_account_closes_only_once_no_standing_vote_covers_it() {
    let script = "
        send - 1:0=100 -> 1:1=100
        send - block 1:0
        send shut close 1:0
        send late 0:0=5 -> 1:0=5
        settle
        expect late committed
        expect shut account_in_use at leg 0
        expect 1:0 has 5 blocked";
    chartered().play(INTRODUCED).play(script).aftermath();
}

fn stopped(format: u32, change: &str) -> World {
    let mut world = chartered_in(format);
    world.play("send loot 0:0=50 -> 1:0=50 \n settle \n send - 1:0=120 -> 1:1=120");
    world.play(&format!("send - {change} 1:0"));
    world
}

#[test]
fn a_blocked_or_frozen_account_returns_what_it_still_has_of_a_credit_even_after_a_move() {
    for (change, status) in [("block", "blocked"), ("freeze", "frozen")] {
        let mut world = stopped(3, change);
        world.play("return a loot 1:0=10 \n submit a \n settle").copy(1, 2).finish_move(1);
        let script = format!(
            "
            return b loot 1:0=21
            return c loot 1:0=20
            send other 1:0=1 -> 0:0=1
            submit b c
            settle
            expect b insufficient_funds at leg 0
            expect other account_{status} at leg 0
            expect 1:0 has 0 {status}
            expect 0:0 has 80"
        );
        world.play(&script).aftermath();
    }
}

#[test]
fn format_2_has_neither() {
    let mut world = stopped(2, "freeze");
    world.play("return a loot 1:0=10 \n submit a \n expect a account_frozen at leg 0");
    let (block, refusal) =
        (world.signed("block 1:1"), Err(InvalidInputs::Malformed(Malformed::BlocksOff)));
    assert_eq!(world.preview(ShardId(0), vec![block.clone()]), refusal);
    assert_eq!(world.try_block(ShardId(1), &[block], &[]), refusal);
}

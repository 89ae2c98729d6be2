//! The three-block commit: what a notice brings about, and what it cannot.

use tallyport_protocol::{InvalidInputs, Message, Notice, ShardId, Ticket};

use crate::harness::{World, play};

#[test]
fn with_notices_a_commit_takes_three_blocks_in_a_row() {
    play(
        "
        send a 0:0=30 -> 1:0=10 4:0=10 2:0=10
        notify a                       # side by side with home's first block
        deliver 1>0
        expect a undecided
        deliver 2>0
        expect a committed
        deliver 0>1 0>2
        expect 4:0 has 110
        expect 2:0 has 110
        ",
    );
}

#[test]
fn a_home_that_is_late_starts_and_decides_in_one_block() {
    let mut world = World::new();
    world.play("sign a 0:0=10 -> 1:0=10 \n notify a");
    let (request, slice) = (world.named["a"].clone(), world.slice(ShardId(1), ShardId(0)));
    world.block(ShardId(0), &[request], &[slice]);
    assert!(matches!(world.said(0, 1)[..], [Message::Prepare { .. }, Message::Commit(_)]));
    world.play("expect a committed \n deliver 0>1 \n expect 1:0 has 110").aftermath();
}

#[test]
fn a_prepare_that_crosses_an_early_vote_needs_no_answer() {
    let mut world = World::new();
    world.play("send a 0:0=10 -> 1:0=10 \n notify a \n deliver 0>1");
    assert!(matches!(world.said(1, 0)[..], [Message::EarlyVote(_)]));
    world.play("wait 5000 \n deliver 1>0 \n expect a committed").aftermath();
}

#[test]
fn an_early_vote_that_comes_too_soon_is_dropped_and_the_prepare_is_answered() {
    let mut world = World::new();
    world.play("sign a 0:0=10 -> 1:0=10 \n notify a \n deliver 1>0 \n submit a \n deliver 0>1");
    assert_eq!(world.said(1, 0), [Message::Vote { ticket: Ticket(1), refusal: None }]);
    world.play("expect a undecided \n settle \n expect a committed").aftermath();
}

#[test]
fn home_still_releases_its_payer_by_itself() {
    play(
        "
        send a 0:0=20 -> 1:0=10 2:0=10
        notify a
        settle 0 1                     # shard 2 has voted, and is cut off before anyone hears
        wait 5000
        block 0
        expect a shard_unavailable at leg 2
        expect 0:0 has 100
        settle
        expect 2:0 has 100
        ",
    );
}

#[test]
fn a_freeze_does_not_take_back_an_early_vote_but_prevents_one() {
    play(
        "
        send a 0:0=10 -> 1:0=10
        send b 0:0=10 -> 1:0=10
        notify a
        send - freeze 1:0
        notify b
        deliver 1>0
        expect a committed
        restart 1
        settle
        expect b account_frozen at leg 1
        expect 1:0 has 110 frozen
        ",
    );
}

#[test]
fn an_account_cannot_close_until_home_has_dropped_its_early_vote() {
    play(
        "
        send - open 1:10
        sign never 0:0=10 -> 1:10=10
        notify never
        send - freeze 1:10             # so that no further notice can keep it open
        send first close 1:10
        expect first account_in_use at leg 0
        settle
        notify never
        send second close 1:10
        expect second committed
        ",
    );
}

#[test]
fn an_acknowledgement_that_overtakes_the_prepare_does_not_free_the_voter() {
    let mut world = World::new();
    world.play("send - open 1:10 \n send a 0:0=10 -> 1:10=10 \n notify a \n deliver 1>0");
    let cut_short = world.slice(ShardId(0), ShardId(1)).trimmed(0, 0).unwrap();
    world.block(ShardId(1), &[], &[cut_short]);
    assert_eq!(world.said(1, 0), []);
    world.play(
        "
        expect a committed
        restart 1
        send closing close 1:10
        expect closing account_in_use at leg 0
        send - freeze 1:10
        settle
        expect 1:10 has 10 frozen
        ",
    );
    world.aftermath();
}

#[test]
fn a_notice_counts_only_if_it_names_exactly_the_credits_of_a_shard_without_debits() {
    play(
        "
        send fewer 0:0=2 -> 1:0=1 1:10=1
        notify fewer of 1:0
        send others 0:0=1 -> 1:10=1
        notify others of 1:0
        send elsewhere 0:0=1 -> 1:10=1
        notify elsewhere of 2:0
        send debit 0:0=1 1:0=101 -> 3:0=102
        notify debit of 1:0
        send more 0:0=1 -> 1:0=1
        notify more of 1:0 1:1
        deliver 1>0 2>0
        expect more undecided
        settle
        expect fewer unknown_account at leg 2
        expect others unknown_account at leg 1
        expect elsewhere unknown_account at leg 1
        expect debit insufficient_funds at leg 1
        expect more committed
        ",
    );
}

#[test]
fn junk_notices_fill_only_their_own_room_in_a_stream() {
    let mut world = World::with(|manifest| manifest.rules.stream_weight = 8);
    world.play("sign junk 0:0=1 -> 1:0=1");
    let (shard, junk) = world.notices(&world.named["junk"].request).remove(0);
    let most = (Notice::block_limit(&world.network) / junk.weight()) as usize;
    assert_eq!(world.notify(shard, vec![junk.clone(); most + 1]), Err(InvalidInputs::TooLarge));
    for _ in 0..2 {
        world.notify(shard, vec![junk.clone(); most]).unwrap();
    }
    let weight = world.slice(shard, ShardId(0)).delivery.weight();
    assert_eq!(weight, Notice::stream_limit(&world.network));

    world.play("send a 1:0=1 -> 0:0=1 \n settle \n expect a committed");
    world.play("send b 0:0=1 -> 1:0=1 \n notify b \n deliver 1>0 \n expect b committed");
    world.aftermath();
}

#[test]
fn a_home_that_has_gone_silent_is_given_no_early_votes() {
    let mut world = World::new();
    world.play("send - 1:0=1 -> 0:0=1").play(&"wait 1000 \n block 1 \n".repeat(3));
    world.play("send - open 1:10 \n sign junk 0:0=1 -> 1:10=1 \n notify junk");
    world.play("send closing close 1:10 \n expect closing committed").aftermath();
}

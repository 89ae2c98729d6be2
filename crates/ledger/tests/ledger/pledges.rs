//! Payers on several shards in three blocks: what a preview brings about, and how its hold ends.

use tallyport_protocol::{Inputs, InvalidInputs, Message, ShardId};

use crate::{
    harness::{World, play},
    standing_votes::introduced,
};

#[test]
fn with_previews_a_commit_takes_three_blocks_in_a_row() {
    play(
        "
        send a 0:0=10 1:0=20 2:0=30 -> 0:1=50 4:0=10
        preview a                      # side by side with home's first block
        expect 1:0 has 100 held 20
        deliver 1>0
        expect a undecided
        deliver 2>0
        expect a committed
        deliver 0>1 0>2
        expect 1:0 has 80
        expect 2:0 has 70
        expect 4:0 has 110
        ",
    );
}

#[test]
fn a_home_that_is_late_starts_and_decides_in_one_block() {
    let mut world = World::new();
    world.play("sign a 0:0=10 1:0=10 -> 0:1=20 \n preview a");
    let (request, slice) = (world.named["a"].clone(), world.slice(ShardId(1), ShardId(0)));
    world.block(ShardId(0), &[request], &[slice]);
    assert!(matches!(world.said(0, 1)[..], [Message::Draw { .. }, Message::Commit(_)]));
    world.play("expect a committed \n deliver 0>1 \n expect 1:0 has 90").aftermath();
}

#[test]
fn a_draw_that_crosses_a_pledge_takes_over_its_hold_and_needs_no_answer() {
    let mut world = World::new();
    world.play("send a 0:0=10 1:0=60 -> 0:1=70 \n preview a \n deliver 0>1");
    assert!(matches!(world.said(1, 0)[..], [Message::Pledge(_)]));
    world.play("expect 1:0 has 100 held 60 \n deliver 1>0 \n expect a committed").aftermath();
}

#[test]
fn a_pledge_that_comes_too_soon_is_released_and_the_draw_is_judged_afresh() {
    play(
        "
        sign a 0:0=10 1:0=60 -> 0:1=70
        sign b 0:0=10 1:1=60 -> 0:1=70
        preview a
        preview b
        deliver 1>0 0>1
        expect 1:0 has 100
        send spend 1:0=50 -> 1:2=50
        submit a b
        settle
        expect a insufficient_funds at leg 1
        expect b committed
        ",
    );
}

#[test]
fn home_releases_a_pledge_for_a_transfer_that_it_refused_by_itself() {
    play(
        "
        send a 0:0=101 1:0=60 -> 0:1=161
        expect a insufficient_funds at leg 0
        preview a
        expect 1:0 has 100 held 60
        deliver 1>0 0>1
        expect 1:0 has 100
        ",
    );
}

#[test]
fn a_release_that_follows_an_abort_frees_nothing_twice() {
    play(
        "
        send a 0:0=10 1:0=30 -> 0:1=40
        send other 2:0=1 1:0=30 -> 2:1=31
        deliver 2>1
        preview a
        wait 5000
        block 0 0 0
        expect a shard_unavailable at leg 1
        deliver 1>0 0>1                # a draw, an abort and a release
        expect 1:0 has 100 held 30
        ",
    );
}

#[test]
fn home_releases_a_pledge_whose_id_went_to_another_body_or_was_cancelled() {
    let mut world = World::new();
    world.play("sign a 0:0=10 1:0=60 -> 0:1=70 \n sign b 0:0=10 1:1=60 -> 0:1=70");
    let mut other = world.signed("0:0=10 1:0=30 -> 0:1=40").request;
    other.key = world.named["a"].request.key;
    let cancellation = world.named["b"].request.clone().cancellation();
    world.submit(&[world.sign(other), world.sign(cancellation)]);
    world.play("preview a \n preview b \n deliver 1>0 \n expect a undecided \n settle");
    world.play("expect 1:0 has 70 \n expect 1:1 has 100").aftermath();
}

#[test]
fn a_pledge_waits_an_hour_for_home_and_outlives_a_restart_and_a_freeze() {
    play(
        "
        send a 0:0=10 1:0=60 -> 0:1=70
        preview a
        deliver 1>0
        expect a committed
        send stop freeze 1:0
        wait 3600000
        block 1 1 1 1 1 1 1 1
        restart 1
        expect 1:0 has 100 held 60 frozen
        deliver 0>1
        expect 1:0 has 40 frozen
        ",
    );
}

#[test]
fn an_account_that_a_pledge_credits_cannot_close() {
    play(
        "
        send empty 1:1=100 -> 1:2=100
        send a 0:0=10 1:0=10 -> 1:1=20
        preview a
        send early close 1:1
        expect early account_in_use at leg 0
        settle
        expect 1:1 has 20
        ",
    );
}

#[test]
fn a_preview_that_would_be_refused_holds_nothing_and_leaves_the_no_to_the_draw() {
    let mut world = World::new();
    world.play("send a 0:0=10 1:0=10 4:0=101 -> 0:1=121 \n preview a \n expect 1:0 has 100");
    assert_eq!(world.said(1, 0), []);
    world.play("settle \n expect a insufficient_funds at leg 2").aftermath();
}

#[test]
fn nothing_is_pledged_to_a_home_that_has_begun_to_fall_silent() {
    play(
        "
        send a 0:0=10 1:0=10 -> 0:1=20
        send b 0:0=10 1:1=10 -> 0:1=20
        preview a
        wait 1000
        block 1
        wait 500
        preview b
        expect 1:0 has 100 held 10
        expect 1:1 has 100
        ",
    );
}

#[test]
fn pledges_take_half_of_a_stream_at_most_and_give_it_back() {
    let mut world = World::with(|manifest| manifest.rules.stream_weight = 12);
    for _ in 0..2 {
        let previews = Vec::from_iter((0..5).map(|_| world.signed("0:0=1 1:0=1 -> 0:1=2")));
        world.preview(ShardId(1), previews).unwrap();
        world.play("expect 1:0 has 100 held 2 \n settle \n expect 1:0 has 100");
    }
}

#[test]
fn a_block_has_a_bounded_weight_of_previews() {
    let mut world = World::new();
    let signed = world.signed("0:0=1 1:0=1 -> 0:1=2");
    let most = (Inputs::preview_limit(&world.network) / Inputs::preview_cost(&signed)) as usize;
    let too_many = world.preview(ShardId(1), vec![signed.clone(); most + 1]);
    assert_eq!(too_many, Err(InvalidInputs::TooLarge));
    world.preview(ShardId(1), vec![signed; most]).unwrap();
    world.play("expect 1:0 has 100 held 1").aftermath();
}

#[test]
fn a_standing_vote_speaks_for_the_payees_shard_in_the_block_that_counts_the_pledge() {
    let mut world = introduced();
    world.play("send a 0:0=10 1:0=10 -> 2:0=20 \n preview a");
    assert_eq!(world.said(0, 2), []);
    world.play("deliver 1>0 \n expect a committed");
    assert!(matches!(world.said(0, 2)[..], [Message::Credit(_)]));
    world.play("deliver 0>2 \n expect 2:0 has 120").aftermath();
}

#[test]
fn a_standing_vote_that_is_withdrawn_before_the_pledge_arrives_does_not_count() {
    introduced()
        .play(
            "
            send empty 2:0=100 -> 2:1=100
            send a 0:0=10 1:0=10 -> 2:0=20
            preview a
            send end close 2:0
            settle 0 2
            expect end committed
            deliver 1>0
            expect a undecided
            settle
            expect a account_closed at leg 2
            ",
        )
        .aftermath();
}

#[test]
fn a_standing_vote_that_lapses_before_the_pledge_arrives_gives_way_to_a_prepare() {
    let mut world = introduced();
    world.play("send a 0:0=10 1:0=10 -> 2:0=20 \n preview a \n wait 2000 \n deliver 1>0");
    assert!(world.said(0, 2).iter().any(|message| matches!(message, Message::Prepare { .. })));
    world.play("expect a undecided \n settle \n expect a committed").aftermath();
}

#[test]
fn a_shard_that_was_never_asked_hears_nothing_of_an_abort() {
    let mut world = introduced();
    world.play("send a 0:0=10 1:0=101 -> 2:0=111 \n deliver 0>1 1>0");
    world.play("expect a insufficient_funds at leg 1");
    assert_eq!(world.said(0, 2), []);
    world.aftermath();
}

//! What a leader can do with a cooperative's frames, and when an attempt has lapsed for good.

use std::slice;

use tallyport_protocol::{
    CooperativeId, Digest, Frame, InvalidInputs, Item, Malformed, Outcome, ProofError, ShardId,
};

use crate::harness::World;

const HOME: ShardId = ShardId(0);

/// A frame of three transfers, which are named `a`, `b` and `c`.
fn frame(world: &mut World) -> Frame {
    world.play(
        "sign a 0:0=10 -> 0:1=10 \n sign b 0:0=20 -> 1:1=20 \n sign c 0:0=1 1:0=29 -> 2:1=30",
    );
    world.frames(&["a", "b", "c"].map(|name| world.named[name].clone())).remove(0)
}

fn propose(world: &mut World, frame: &Frame) {
    world.try_frames(slice::from_ref(frame)).unwrap();
}

/// Whether a replica would sign that all of the frame's attempts have lapsed.
fn has_lapsed(world: &World, frame: &Frame) -> bool {
    let home = world.ledgers[HOME.index()].settled();
    home.has_passed(frame.start_by_ms) && frame.requests().all(|it| home.is_unused(it.request.key))
}

#[test]
fn an_item_that_a_leader_leaves_out_can_start_later_and_none_starts_twice() {
    let mut world = World::new();
    let whole = frame(&mut world);
    let cut = whole.only(&world.network, |place, _| place == 1);
    propose(&mut world, &cut);
    world.play("settle \n expect a undecided \n expect b committed \n expect c undecided");
    world.try_frames(&[whole.clone(), cut, whole.clone()]).unwrap();
    propose(world.play("settle"), &whole);
    world
        .play("settle \n expect a committed \n expect c committed \n expect 0:0 has 69")
        .aftermath();
}

#[test]
fn a_leader_can_change_nothing_else_of_a_frame() {
    let mut world = World::new();
    let (genuine, other) = (frame(&mut world), world.signed("0:0=99 -> 3:0=99"));
    let edits: [&dyn Fn(&mut Frame); 7] = [
        &|it| it.start_by_ms += 1,
        &|it| it.items.swap(0, 1),
        &|it| drop(it.items.pop()),
        &|it| it.items.push(Item::Whole(other.clone())),
        &|it| it.items[0] = Item::Whole(other.clone()),
        &|it| it.items[0] = Item::LeftOut(Digest::ZERO),
        &|it| *it = Frame { submitter: CooperativeId(3), ..it.only(&world.network, |_, _| false) },
    ];
    for edit in edits {
        let mut forged = genuine.clone();
        edit(&mut forged);
        assert_eq!(world.clone().try_frames(&[forged]), Err(ProofError::Signature.into()));
    }
}

#[test]
fn no_block_holds_a_frame_that_is_malformed_though_its_submitter_signed_it() {
    let mut world = World::new();
    let (genuine, close) = (frame(&mut world), Item::Whole(world.signed("close 0:0")));
    let edits: [&dyn Fn(&mut Frame); 5] = [
        &|it| it.items.clear(),
        &|it| it.items.resize(Frame::MAX_ITEMS + 1, Item::LeftOut(Digest::ZERO)),
        &|it| it.items = vec![close.clone(); 8],
        &|it| it.key_number = 1,
        &|it| it.home = ShardId(1),
    ];
    for edit in edits {
        let mut frame = genuine.clone();
        edit(&mut frame);
        frame.signature = world.keys.cooperatives[0].sign(&frame.digest(&world.network));
        let verdict = world.try_frames(&[frame]);
        assert!(
            matches!(verdict, Err(InvalidInputs::Malformed(Malformed::Frame(_)))),
            "{verdict:?}"
        );
    }
}

#[test]
fn a_leader_that_reorders_two_attempts_and_a_cancellation_leaves_the_id_one_outcome() {
    for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0], [0, 2, 1]] {
        let mut world = World::new();
        let signed = world.signed("0:0=10 -> 1:0=10");
        let cancellation = world.sign(signed.request.clone().cancellation());
        let frames = [&signed, &signed, &cancellation]
            .map(|it| world.play("wait 100").frames(slice::from_ref(it)).remove(0));
        order.into_iter().for_each(|at| propose(&mut world, &frames[at]));
        let is_paid = world.play("settle").outcome(signed.request.key) == Some(Outcome::Committed);
        assert_eq!((is_paid, world.decisions(HOME).count()), (order[0] != 2, 1));
        world.aftermath();
    }
}

#[test]
fn an_attempt_starts_exactly_until_it_has_lapsed() {
    for (wait_ms, lapses) in [(Frame::START_WITHIN_MS, false), (Frame::START_WITHIN_MS + 1, true)] {
        let mut world = World::new();
        let attempt = frame(&mut world);
        world.play(&format!("wait {wait_ms} \n block 0 0 0"));
        assert_eq!(has_lapsed(&world, &attempt), lapses);
        propose(&mut world, &attempt);
        assert_eq!(world.decisions(HOME).count(), usize::from(!lapses));
        world.play("submit a \n expect a committed").aftermath();
    }
}

#[test]
fn a_lapsed_attempt_stays_so_when_the_date_steps_back() {
    let mut world = World::new();
    let attempt = frame(&mut world);
    world.play("wait 8000 \n block 0 0 0 \n rewind 8000 \n restart 0");
    for _ in 0..8 {
        propose(&mut world, &attempt);
        assert!(has_lapsed(&world, &attempt));
    }
    world.play("submit a \n expect a committed").aftermath();
}

#[test]
fn two_leaders_that_date_their_blocks_ahead_make_no_attempt_lapse() {
    let mut world = World::new();
    let attempt = frame(&mut world);
    world.play("wait 1000 \n block 0 0 0 \n wait 2500 \n block 0 0 \n rewind 2500 \n block 0 0 0");
    assert!(!has_lapsed(&world, &attempt));
    propose(&mut world, &attempt);
    world.play("expect a committed");
}

#[test]
fn a_frame_whose_deadline_is_far_off_waits_until_it_is_near() {
    let mut world = World::new();
    let usual = frame(&mut world);
    let start_by_ms = usual.start_by_ms - Frame::START_WITHIN_MS + Frame::MAX_LEAD_MS + 1;
    let far = world.keys.frames(&world.network, start_by_ms, usual.requests().cloned()).remove(0);
    propose(&mut world, &far);
    propose(world.play("expect a undecided \n wait 1"), &far);
    world.play("expect a committed");
}

/// The other shard never answers. A far deadline cannot lengthen a co-payer's hold either.
#[test]
fn votes_are_late_two_seconds_after_the_deadline_and_within_two_to_five_of_the_start() {
    for (left_ms, late_after_ms) in [(1_000, 3_000), (-20_000, 2_000), (9_000, 5_000)] {
        let mut world = World::new();
        world.play("sign a 0:0=1 -> 1:0=1 \n wait 30000");
        let start_by_ms =
            world.ledgers[0].settled().elapsed_ms(world.now_ms).strict_add_signed(left_ms);
        let attempt = world.keys.frames(&world.network, start_by_ms, [world.named["a"].clone()]);
        propose(&mut world, &attempt[0]);
        world.play(&format!(
            "wait {} \n block 0 0 0 \n expect 0:0 has 100 held 1",
            late_after_ms - 1
        ));
        world.play("wait 1 \n block 0 0 0 \n expect a shard_unavailable at leg 1").aftermath();
    }
}

#[test]
fn a_frame_from_before_an_outage_of_home_can_start_only_in_its_first_two_blocks() {
    for (blocks, outcome) in [("block 0", "committed"), ("block 0 0", "undecided")] {
        let mut world = World::new();
        let attempt = frame(&mut world);
        propose(world.play("wait 20000").play(blocks), &attempt);
        world.play(&format!("expect a {outcome}"));
    }
}

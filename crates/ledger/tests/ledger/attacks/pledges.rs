//! The replays again, with previews and pledges. Anyone can replay a preview, at any time.

use std::sync::Arc;

use tallyport_protocol::{Action, InvalidInputs, Message, ProofError, ShardId};

use crate::harness::{World, play};

#[test]
fn attack_01_a_no_races_a_later_pledge() {
    play(
        "
        send - freeze 1:0
        send a 0:0=10 1:0=10 2:0=10 -> 0:1=30
        deliver 0>1                    # shard 1 says no, and so makes no promise
        send - unfreeze 1:0
        preview a
        expect 1:0 has 100
        deliver 2>0 1>0
        expect a account_frozen at leg 1
        ",
    );
}

#[test]
fn attack_02_a_preview_that_was_refused_aborts_a_valid_transfer() {
    play(
        "
        send - freeze 1:0
        sign a 0:0=10 1:0=10 -> 0:1=20
        preview a
        send - unfreeze 1:0
        submit a
        settle
        expect a committed
        ",
    );
}

#[test]
fn attack_03_an_old_pledge_stands_in_for_a_fresh_no() {
    play(
        "
        sign a 0:0=10 1:0=10 -> 0:1=20
        preview a
        record yes 1>0
        settle
        send - freeze 1:0
        submit a
        replay yes yes
        preview a
        settle
        expect a account_frozen at leg 1
        ",
    );
}

#[test]
fn attack_04_a_preview_and_its_commit_are_replayed() {
    play(
        "
        send a 0:0=10 1:0=10 -> 0:1=20
        preview a
        preview a
        deliver 1>0
        record commit 0>1
        replay commit
        preview a
        submit a
        replay commit
        expect 1:0 has 90
        ",
    );
}

#[test]
fn attack_05_a_pledge_arrives_after_the_abort() {
    play(
        "
        send a 0:0=10 1:0=10 -> 0:1=20
        preview a
        wait 5000
        block 0 0 0
        settle
        preview a
        expect a shard_unavailable at leg 1
        expect 1:0 has 100
        ",
    );
}

#[test]
fn attack_06_a_client_shows_home_a_pledge_of_its_own_making() {
    let mut world = World::new();
    world.play("send a 0:0=10 1:0=101 -> 0:1=111 \n send b 0:0=10 1:0=10 -> 0:1=20 \n preview b");
    let wanted = world.named["a"].request.digest(&world.network);
    let mut slice = world.slice(ShardId(1), ShardId(0));
    Arc::make_mut(&mut slice.delivery.batches[0]).messages = vec![Message::Pledge(wanted)];
    assert_eq!(world.try_block(ShardId(0), &[], &[slice]), Err(ProofError::Path.into()));
    world.play("settle \n expect a insufficient_funds at leg 1").aftermath();
}

#[test]
fn attack_07_the_client_vanishes_after_its_previews() {
    play("sign a 0:0=10 1:0=10 -> 0:1=20 \n preview a \n settle \n expect 1:0 has 100");
}

#[test]
fn attack_08_a_slices_count_of_batches_is_forged() {
    let mut world = World::new();
    world.play("send a 0:0=10 1:0=10 -> 0:1=20 \n preview a \n deliver 1>0");
    for sent in [0, 1, 3, u64::MAX] {
        let mut slice = world.slice(ShardId(0), ShardId(1)).trimmed(0, 0).unwrap();
        slice.delivery.sent = sent;
        assert_eq!(world.try_block(ShardId(1), &[], &[slice]), Err(ProofError::Path.into()));
    }
    world.aftermath();
}

#[test]
fn attack_09_previews_are_replayed_after_a_restart_and_the_ids_retention() {
    let mut world = World::with(|manifest| manifest.rules.remembered_ids = 1);
    world.play(
        "send a 0:0=10 1:0=10 -> 0:1=20 \n preview a \n record yes 1>0 \n restart 0 1 \n settle",
    );
    let forget = "wait 3600000 \n send - open 0:10 \n send - open 0:11";
    for upheaval in ["restart 0 1", forget, "restart 0 1"] {
        world
            .play(upheaval)
            .play("preview a \n expect 1:0 has 90 \n submit a \n replay yes \n settle");
    }
    world.play("expect 0:0 has 90 \n expect 1:0 has 90").aftermath();
}

/// Such a block would be too long for the answer that brings a peer up to date.
#[test]
fn a_leader_cannot_fill_a_block_with_the_reference_of_a_malformed_preview() {
    let mut world = World::new();
    let mut junk = world.signed("0:0=1 1:0=1 -> 0:1=2");
    let Action::Transfer(transfer) = &mut junk.request.action else { panic!("no transfer") };
    transfer.reference = "x".repeat(15 << 20);
    assert_eq!(world.preview(ShardId(1), vec![junk]), Err(InvalidInputs::TooLarge));
}

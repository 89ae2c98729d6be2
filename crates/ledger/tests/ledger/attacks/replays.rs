//! Attacks with genuine messages, recorded and played again. They need no faulty replica, and every
//! replayed slice here verifies: it is the ledger that must make nothing of it.

use std::sync::Arc;

use tallyport_protocol::{
    Batch, Malformed, Message, ProofError, RequestId, ShardId, Slice, Ticket,
};

use crate::harness::{World, action, play, request};

#[test]
fn attack_01_an_old_no_races_a_fresh_yes() {
    play(
        "
        send - freeze 1:0
        send first 0:0=20 -> 1:0=10 2:0=10
        deliver 0>1
        record no 1>0
        settle
        send - unfreeze 1:0
        submit first                   # S-BAC would vote on the same transfer again
        send second 0:0=20 -> 1:0=10 2:0=10
        deliver 0>1 0>2 2>0
        replay no
        deliver 0>2 1>0
        replay no
        settle
        expect first account_frozen at leg 1
        expect second committed
        expect 1:0 has 110
        expect 2:0 has 110
        ",
    );
}

#[test]
fn attack_02_old_no_votes_abort_a_valid_transfer() {
    play(
        "
        send first 0:0=20 -> 1:10=10 2:10=10
        deliver 0>1 0>2
        record no_1 1>0
        record no_2 2>0
        deliver 1>0                    # shard 2's no is withheld, so home has never seen it
        send - open 1:10
        send - open 2:10
        send second 0:0=20 -> 1:10=10 2:10=10
        replay no_1 no_2
        expect second undecided
        settle
        expect second committed
        ",
    );
}

#[test]
fn attack_03_an_old_yes_stands_in_for_a_fresh_no() {
    play(
        "
        send first 0:0=1 1:0=100 -> 3:0=101
        deliver 0>1
        record yes 1>0                 # withheld, so home has never seen it
        wait 5000
        block 0 0 0
        deliver 0>1
        send - 1:0=100 -> 4:0=100
        send second 0:0=1 1:0=100 -> 3:0=101
        replay yes yes
        expect second undecided
        settle
        expect second insufficient_funds at leg 1
        ",
    );
}

#[test]
fn attack_04_a_commit_is_replayed_to_a_credit_only_shard() {
    play(
        "
        send a 0:0=10 -> 1:0=10
        record prepare 0>1
        deliver 0>1 1>0
        record commit 0>1
        replay commit commit prepare commit
        settle
        replay prepare commit
        expect 1:0 has 110
        ",
    );
}

#[test]
fn attack_05_a_commit_is_replayed_after_an_abort_and_an_abort_after_a_commit() {
    play(
        "
        send paid 0:0=10 1:0=10 -> 4:0=20
        record prepare_paid 0>1
        deliver 0>1 1>0
        record commit 0>1
        settle
        send failed 0:0=10 1:0=10 -> 4:0=20
        record prepare_failed 0>1
        deliver 0>1
        wait 5000
        block 0 0 0
        record abort 0>1
        replay commit abort prepare_failed commit prepare_paid commit
        expect 1:0 has 90
        settle
        send third 0:0=10 1:0=10 -> 4:0=20
        deliver 0>1 1>0
        replay abort
        expect 1:0 has 90 held 10
        ",
    );
}

/// The client holds every payer's key and all traffic, but only home's quorum can sign a decision.
#[test]
fn attack_06_a_client_shows_commit_to_one_shard_and_abort_to_another() {
    let mut world = World::new();
    world.play("send a 0:0=10 1:0=10 -> 2:0=20 \n deliver 0>1 0>2 1>0 2>0 0>2");
    let mut slice = world.slice(ShardId(0), ShardId(1));
    assert_eq!(slice.delivery.batches[0].messages, [Message::Commit(Ticket(1))]);
    slice.delivery.batches[0] =
        Arc::new(Batch { messages: vec![Message::Abort(Ticket(1))], paid: 0 });
    assert_eq!(world.try_block(ShardId(1), &[], &[slice]), Err(ProofError::Path.into()));

    // Nor can it start the transfer at a second coordinator.
    let transfer = [world.named["a"].clone()];
    assert_eq!(
        world.try_block(ShardId(1), &transfer, &[]),
        Err(Malformed::Frame("its home is another shard").into())
    );
    world.play("settle \n expect 1:0 has 90 \n expect 2:0 has 120").aftermath();
}

#[test]
fn attack_07_the_client_vanishes_after_the_first_phase() {
    play(
        "
        send a 0:0=10 1:0=10 -> 4:0=20
        send b 0:1=10 1:1=10 -> 2:0=20
        deliver 0>1
        expect 1:1 has 100 held 10
        settle 0 1                     # no more is heard from the client, or from shard 2
        expect a committed
        wait 5000
        block 0 0 0
        settle 0 1
        expect 0:1 has 100
        expect 1:1 has 100
        ",
    );
}

#[test]
fn attack_08_a_sequence_number_is_pushed_to_overflow() {
    let mut world = World::new();
    world.play("send a 0:0=10 -> 1:0=10");
    let edits: [fn(&mut Slice); 4] = [
        |slice| slice.delivery.first = u64::MAX,
        |slice| slice.delivery.first = u64::MAX - 1,
        |slice| slice.delivery.acknowledged = u64::MAX,
        |slice| {
            slice.delivery.first = u64::MAX;
            slice.proof.later = vec![slice.proof.link; 2];
        },
    ];
    for edit in edits {
        let mut slice = world.slice(ShardId(0), ShardId(1));
        edit(&mut slice);
        assert_eq!(world.try_block(ShardId(1), &[], &[slice]), Err(ProofError::Path.into()));
    }

    // The only number that a client chooses is its id. The greatest would put every other id
    // forgotten, if it were ever admitted.
    let mut greatest = request(world.now_ms, 0, action("0:1=1 -> 3:0=1"));
    greatest.key.id = RequestId([0xff; 16]);
    world.submit(&[world.sign(greatest.clone())]);
    assert_eq!(world.outcome(greatest.key), None);
    world.play("send b 0:0=10 -> 1:0=10 \n settle \n expect b committed").aftermath();
}

#[test]
fn attack_09_replays_follow_a_restart_pruning_and_the_ids_retention() {
    let mut world = World::with(|manifest| manifest.rules.remembered_ids = 1);
    let replays = "submit paid failed \n replay prepares votes decisions votes prepares decisions";
    world.play(
        "
        send paid 0:0=10 -> 1:0=10
        send failed 0:0=10 -> 1:10=10
        record prepares 0>1
        deliver 0>1
        record votes 1>0
        deliver 1>0
        record decisions 0>1
        settle                         # acknowledged batches are pruned
        send - open 1:10
        ",
    );
    let forget = "wait 3600000 \n send - open 0:10 \n send - open 0:11";
    for upheaval in ["restart 0 1", forget, "restart 0 1"] {
        world.play(upheaval).play("send fresh 0:1=1 1:1=1 -> 4:0=2 \n deliver 0>1");
        world.play(replays).play("settle \n expect fresh committed");
    }
    world.play("expect 0:0 has 90 \n expect 1:0 has 110 \n expect 1:10 has 0").aftermath();
}

//! Streams that are full, silent, far behind or cut to fit a block.

use tallyport_protocol::{Amount, Batch, Opening, ShardId};

use crate::harness::{World, play};

#[test]
fn a_full_stream_starts_no_new_transfers_but_carries_votes_and_decisions() {
    // A prepare of one leg weighs 2.
    let mut world = World::with(|manifest| manifest.rules.stream_weight = 4);
    world.play(
        "
        send a 0:0=1 -> 1:0=1
        send b 0:0=1 -> 1:0=1
        send c 1:0=1 -> 0:0=1
        send d 1:0=1 -> 0:0=1
        send there 0:0=2 -> 2:0=1 1:0=1
        send back 1:0=1 -> 0:0=1
        expect 1:0 has 100 held 2
        expect 0:0 has 100 held 2
        send elsewhere 0:0=1 -> 2:0=1
        settle                         # both ways are full, and neither waits for the other
        expect b committed
        expect d committed
        expect elsewhere committed
        expect there undecided
        submit there
        submit back
        settle
        expect there committed
        expect back committed
        ",
    );
    world.aftermath();
}

#[test]
fn a_shard_silent_for_three_seconds_is_not_asked_until_it_answers() {
    play(
        "
        send first 0:0=1 -> 1:0=1
        wait 1000
        block 0
        wait 1000
        block 0
        wait 999
        send second 0:0=1 -> 1:0=1
        expect second undecided
        wait 1
        send third 0:0=1 -> 1:0=1
        expect 0:0 has 100 held 2
        expect third undecided
        deliver 0>1 1>0
        submit third
        settle
        expect third committed
        ",
    );
}

#[test]
fn a_transfer_waits_for_a_silent_shard_only_while_its_silence_is_recent() {
    let mut world = World::new();
    world.play("send first 0:0=1 -> 1:0=1");
    world.play(&"wait 1000 \n block 0 \n".repeat(2)).play(
        "
        wait 500
        sign old 0:1=1 -> 1:0=1
        wait 500
        submit old
        wait 1000
        block 0
        wait 999
        block 0 0
        submit old
        expect old undecided
        wait 1
        block 0 0
        wait 499
        send new 0:1=1 -> 1:0=1
        expect new undecided
        wait 1
        submit old new
        expect old shard_unavailable at leg 1
        expect new shard_unavailable at leg 1
        expect 0:1 has 100
        ",
    );
    world.aftermath();
}

#[test]
fn neither_idleness_nor_homes_own_outage_counts_as_the_other_shards_silence() {
    play(
        "
        wait 1000
        block 0
        wait 1000
        block 0
        wait 1000
        send a 0:0=1 -> 1:0=1
        expect a undecided
        wait 3600000
        send b 0:0=1 -> 1:0=1
        settle
        expect b committed
        ",
    );
}

#[test]
fn a_shard_returns_from_an_hour_away_to_a_short_backlog() {
    let mut world = World::new();
    world.play(
        "
        send decided 0:1=10 1:1=10 -> 3:0=20
        deliver 0>1 1>0
        send its_own 1:2=10 0:2=10 -> 4:0=20
        deliver 1>0
        sign unsent 1:3=10 -> 0:3=10
        ",
    );
    for _ in 0..360 {
        world.play("wait 10000 \n send lost 0:0=1 -> 1:0=1 \n send fine 0:4=1 -> 2:0=1");
        world.play("settle 0 2 \n expect fine committed \n send back 2:0=1 -> 0:4=1 \n settle 0 2");
    }
    assert!(world.ledgers[0].unacknowledged(ShardId(1)).count() < 10);
    world.play(
        "
        expect lost shard_unavailable at leg 1
        expect 0:0 has 100
        expect 0:2 has 100 held 10
        submit unsent
        expect unsent expired at leg 0
        block 1 1
        settle
        expect its_own shard_unavailable at leg 1
        expect 1:1 has 90
        send again 0:0=1 -> 1:0=1
        settle
        expect again committed
        ",
    );
    world.aftermath();
}

#[test]
fn a_backlog_larger_than_a_block_drains_in_pieces() {
    let mut world = World::with(|manifest| manifest.rules.block_weight = Batch::MAX_WEIGHT);
    let payees = String::from_iter((0..10).map(|member| format!("1:{member}=1 4:{member}=1 ")));
    for payer in 0..10 {
        let payroll = format!("0:{payer}=10 3:{payer}=10 -> {payees}");
        let requests = Vec::from_iter((0..10).map(|_| world.signed(&payroll)));
        world.submit(&requests);
    }
    let slice = world.slice(ShardId(0), ShardId(1));
    assert_eq!((slice.delivery.batches.len(), slice.proof.later.len()), (9, 1));
    world.play("settle \n expect 4:9 has 200").aftermath();
}

#[test]
fn a_block_that_sends_much_splits_it_into_batches_that_fit_any_block() {
    let opening = Opening::Generated { accounts_per_cooperative: 10, balance: Amount(5_000) };
    let mut world = World::with(|manifest| manifest.opening = opening);
    let payees = String::from_iter((0..999).map(|member| format!("1:{member}=1 ")));
    let transfer = format!("0:0=999 -> {payees}");
    let requests = Vec::from_iter((0..3).map(|_| world.signed(&transfer)));
    world.submit(&requests);
    let batches = world.slice(ShardId(0), ShardId(1)).delivery.batches;
    assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.weight())), [1_000; 3]);
    world.aftermath();
}

#[test]
fn a_slice_can_be_cut_anywhere_and_still_verifies() {
    let mut world = World::new();
    world.play(&"send - 0:0=1 -> 1:0=1\n".repeat(4));
    let whole = world.slice(ShardId(0), ShardId(1));
    for (next, room) in (0..=4).flat_map(|next| (0..=9).map(move |room| (next, room))) {
        let cut = whole.trimmed(next, room).unwrap();
        assert_eq!(cut.delivery.first..cut.delivery.end(), next..4.min(next + u64::from(room / 2)));
        assert!(world.draft(ShardId(1), &[], &[], &[cut]).is_ok());
    }
    assert_eq!(whole.trimmed(5, 9), None);
    assert_eq!(whole.trimmed(2, 9).unwrap().trimmed(1, 9), None);
}

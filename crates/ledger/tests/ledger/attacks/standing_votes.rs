//! Attacks on standing votes, by those who carry slices and by a shard that has been captured.

use std::sync::Arc;

use tallyport_protocol::{
    Amount, Batch, Cover, Credit, Delivery, Digest, Inputs, Message, Posting, ShardId, Side,
    Verified,
};

use crate::{
    harness::World,
    standing_votes::{introduced, with_standing_votes},
};

#[test]
fn a_replayed_credit_pays_once() {
    introduced()
        .play(
            "
            send a 0:0=30 -> 1:0=30
            record credit 0>1
            replay credit credit
            settle
            replay credit
            expect 1:0 has 130
            ",
        )
        .aftermath();
}

#[test]
fn a_replayed_standing_vote_does_not_undo_its_withdrawal() {
    World::with(with_standing_votes)
        .play(
            "
            send hello 0:9=1 -> 1:9=1
            deliver 0>1
            record vote 1>0
            settle
            send empty 1:0=100 -> 1:1=100
            send c close 1:0
            settle
            replay vote
            send a 0:0=5 -> 1:0=5
            settle
            expect a account_closed at leg 1
            ",
        )
        .aftermath();
}

#[test]
fn a_certificate_that_was_kept_back_does_not_make_a_shard_seem_up() {
    introduced()
        .play(
            "
            send a 0:0=5 -> 1:0=5
            deliver 0>1
            record last 1>0         # and then shard 1 stops
            wait 2000
            replay last
            send b 0:0=5 -> 1:0=5
            expect b undecided
            ",
        )
        .aftermath();
}

#[test]
fn an_acknowledgement_that_overtakes_a_credit_does_not_end_the_handshake() {
    let mut world = introduced();
    world.play(
        "
        send empty 1:0=100 -> 1:1=100
        send c close 1:0
        send a 0:0=5 -> 1:0=5
        deliver 1>0
        ",
    );
    let whole = world.slice(ShardId(0), ShardId(1));
    world.block(ShardId(1), &[], &[whole.trimmed(whole.delivery.first, 0).unwrap()]);
    assert!(world.ledgers[1].unacknowledged(ShardId(0)).is_empty());
    world.play("expect c undecided \n settle \n expect c account_in_use at leg 0").aftermath();
}

#[test]
fn the_answer_to_one_vote_does_not_pass_for_the_answer_to_the_next() {
    let mut world = introduced();
    world.play(
        "
        send empty 4:0=100 -> 4:1=100
        sign f freeze 1:0
        sign c close 4:0
        submit f c
        ",
    );
    let votes = world.ledgers[1].unacknowledged_messages(ShardId(0));
    let numbers = Vec::from_iter(votes.filter_map(|message| match message {
        Message::Standing(vote) => Some(vote.number),
        _ => None,
    }));
    let decided = |number| captured(&world, Message::Heeded(number));
    assert_eq!(Vec::from_iter(numbers.into_iter().map(decided)), [0, 1]);
}

#[test]
fn a_cover_cannot_be_widened_on_the_way() {
    let mut world = introduced();
    world.play("send f freeze 1:0");
    let mut slice = world.slice(ShardId(1), ShardId(0));
    let batch = Arc::make_mut(&mut slice.delivery.batches[0]);
    let Message::Standing(vote) = &mut batch.messages[0] else { panic!("it is no standing vote") };
    vote.cover = Arc::new(Cover::new(vote.cover.cooperative(), 0..10));
    assert!(world.try_block(ShardId(0), &[], &[slice]).is_err());
}

#[test]
fn a_captured_home_can_neither_debit_by_a_credit_nor_stop_the_giver() {
    let mut world = introduced();
    let key = world.signed("0:0=1 -> 1:0=1").request.key;
    let applied = |side, account: &str| {
        let posting =
            Posting { leg: 1, side, account: account.parse().unwrap(), amount: Amount(1) };
        let (request, postings, reference) = (Digest::ZERO, vec![posting].into(), String::new());
        captured(&world, Message::Credit(Credit { key, request, shards: 2, postings, reference }))
    };
    assert_eq!(applied(Side::Credit, "1:0"), 1);
    assert_eq!(applied(Side::Debit, "1:0"), 0);
    for uncovered in ["1:10", "1:4000000000", "2:0", "99:0"] {
        assert_eq!(applied(Side::Credit, uncovered), 0);
    }
}

/// How many decisions shard 1 would record if shard 0 certified this message.
fn captured(world: &World, message: Message) -> u64 {
    let (source, state) = (ShardId(0), world.ledgers[1].settled());
    let (first, batches) =
        (state.received(source), vec![Arc::new(Batch { messages: vec![message], paid: 0 })]);
    let delivery = Delivery { source, first, batches, acknowledged: 0, sent: first + 1 };
    let inputs = Inputs { deliveries: vec![delivery], ..Inputs::default() };
    let header = state.header();
    let draft = state.execute(header.view + 1, world.now_ms, Verified::vouched_by_quorum(&inputs));
    draft.header().decided - header.decided
}

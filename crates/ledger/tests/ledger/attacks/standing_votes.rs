//! Attacks on standing votes: by those who carry slices, by leaders, by cooperatives, and by a shard
//! that has been captured.

use std::sync::Arc;

use tallyport_protocol::{
    Amount, Batch, Cover, Credit, Delivery, Digest, Inputs, Manifest, Memo, Message, Opening,
    Posting, ShardId, Side, Verified,
};

use crate::{
    harness::{World, with_standing_votes},
    standing_votes::{INTRODUCED, introduced},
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
fn attack_09_a_credit_and_its_request_are_replayed_after_a_restart_and_the_ids_retention() {
    let mut world = World::with(|manifest| {
        with_standing_votes(manifest);
        manifest.rules.remembered_ids = 1;
    });
    world.play(INTRODUCED).play("send a 0:0=10 -> 1:0=10 \n expect a committed");
    world.play("record credit 0>1 \n restart 0 1 \n settle");
    let forget = "wait 3600000 \n send - open 0:10 \n send - open 0:11";
    for upheaval in ["restart 0 1", forget, "restart 0 1"] {
        world.play(upheaval).play(INTRODUCED).play("submit a \n replay credit \n settle");
    }
    world.play("expect 0:0 has 90 \n expect 1:0 has 110").aftermath();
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

/// Shard 1 takes a transfer that shard 0 sends two seconds from now, and so acknowledges it.
const ACKNOWLEDGED_LATER: &str = "
    wait 2000
    block 0
    block 0
    block 0
    send later 0:1=1 -> 1:1=1
    deliver 0>1
";

/// Gives shard 0 all that shard 1 has acknowledged, but only the batches before `end`.
fn deliver_up_to(world: &mut World, end: u64) {
    let whole = world.slice(ShardId(1), ShardId(0));
    let first = whole.delivery.first;
    let room = whole.delivery.batches[..(end - first) as usize].iter().map(|it| it.weight()).sum();
    world.block(ShardId(0), &[], &[whole.trimmed(first, room).unwrap()]);
}

#[test]
fn an_acknowledgement_that_overtakes_a_withdrawal_renews_no_lease() {
    for change in ["freeze", "close"] {
        let mut world = introduced();
        world.play("send empty 1:0=100 -> 1:1=100");
        let end = world.ledgers[1].unacknowledged(ShardId(0)).end;
        world.play(&format!("send f {change} 1:0")).play(ACKNOWLEDGED_LATER);
        deliver_up_to(&mut world, end);
        world.play("send a 0:0=5 -> 1:0=5 \n expect a undecided").aftermath();
    }
}

#[test]
fn nor_is_one_renewed_past_a_withdrawal_that_waits_for_the_answer_to_another() {
    for change in ["freeze 1:0", "close 1:0"] {
        for earlier in ["1:5", "4:5"] {
            introduced()
                .play(&format!("send empty 1:0=100 -> 1:1=100 \n send e freeze {earlier}"))
                .play(&format!("send f {change}"))
                .play(ACKNOWLEDGED_LATER)
                .play("restart 1 \n deliver 1>0")
                .play("send a 0:0=5 -> 1:0=5 \n expect a undecided")
                .play("send neighbour 0:2=5 -> 4:0=5 \n expect neighbour committed")
                .aftermath();
        }
    }
}

#[test]
fn a_suspended_vote_comes_back_even_if_the_freeze_was_undone_meanwhile() {
    introduced()
        .play("send e freeze 4:5 \n send f freeze 1:0")
        .play("send - 0:1=1 -> 1:1=1 \n deliver 0>1 \n send u unfreeze 1:0 \n settle")
        .play("send a 0:0=5 -> 1:0=5 \n expect a committed")
        .aftermath();
}

#[test]
fn a_home_that_sends_and_never_answers_is_told_twice_however_many_accounts_are_frozen() {
    let mut world = introduced();
    for member in 0..9 {
        world.play(&format!("send f freeze 1:{member} \n send - 0:0=1 -> 4:0=1 \n deliver 0>1"));
    }
    let votes = world.said(1, 0).into_iter().filter(|it| matches!(it, Message::Standing(_)));
    assert_eq!(votes.count(), 2);
    world.aftermath();
}

#[test]
fn a_home_that_is_always_a_batch_behind_a_shard_with_many_freezes_keeps_its_lease() {
    let mut world = introduced();
    for round in 0..20 {
        let end = world.ledgers[1].unacknowledged(ShardId(0)).end;
        world.play("wait 200 \n send a 0:0=1 -> 4:0=1 \n expect a committed \n deliver 0>1");
        let change = ["freeze", "unfreeze"][round % 2];
        world.play(&format!("send f {change} 1:0 \n send - 1:1=1 -> 0:1=1"));
        deliver_up_to(&mut world, end);
    }
    world.aftermath();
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
        let (request, postings, memo) = (Digest::ZERO, vec![posting].into(), Memo::default());
        captured(
            &world,
            Message::Credit(Credit { key, request, shards: 2, postings, payer: None, memo }),
        )
    };
    assert_eq!(applied(Side::Credit, "1:0"), 1);
    assert_eq!(applied(Side::Debit, "1:0"), 0);
    for uncovered in ["1:10", "1:4000000000", "2:0", "99:0"] {
        assert_eq!(applied(Side::Credit, uncovered), 0);
    }
}

#[test]
fn a_leader_that_dates_its_block_ahead_does_not_stretch_a_lease() {
    let mut world = introduced();
    world.play(
        "
        wait 2500                   # by the liar's word
        send a 0:0=5 -> 1:0=5
        rewind 2500
        settle                      # and then shard 1 stops
        ",
    );
    (0..10).for_each(|_| _ = world.play("wait 200 \n block 0"));
    world.play("send b 0:1=7 -> 1:0=7 \n expect b undecided").aftermath();
}

#[test]
fn a_leader_that_dates_its_block_back_does_not_stretch_a_lease() {
    introduced()
        .play(
            "
            wait 2000                   # in which neither shard makes a block
            sign a 0:0=5 -> 1:0=5
            rewind 1999
            submit a
            expect a undecided
            ",
        )
        .aftermath();
}

#[test]
fn leaders_that_keep_the_date_ahead_do_not_keep_a_lease_from_being_renewed() {
    let mut world = introduced();
    for round in 0..10 {
        world.play("wait 2500 \n block 0 \n rewind 2500");
        for _ in 0..2 {
            world.play("wait 200 \n send a 0:0=1 -> 1:0=1");
            assert!(round == 0 || world.outcome(world.named["a"].request.key).is_some());
            world.play("settle");
        }
    }
    world.aftermath();
}

/// Shard 0 has four cooperatives and a window of 125 at shard 1.
fn with_payrolls() -> World {
    let mut world = World::among(12, |manifest: &mut Manifest| {
        with_standing_votes(manifest);
        (manifest.rules.block_weight, manifest.rules.member_limit) = (2_000, 1_024);
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: 1_000, balance: Amount(1_000) };
    });
    world.play(INTRODUCED);
    world
}

/// Credits of 1 to so many accounts of shard 1.
fn payees(count: u32) -> String {
    Vec::from_iter((0..count).map(|member| format!("1:{member}=1"))).join(" ")
}

#[test]
fn a_flood_that_waits_for_a_third_shard_counts_against_the_window_once_it_is_sent() {
    let mut world = with_payrolls();
    for payer in 10..15 {
        world.play(&format!("send p 0:{payer}=899 2:{payer}=1 -> {}", payees(900)));
    }
    world.play("settle 0 2");
    world.play("send small 3:0=1 -> 1:0=1 \n expect small committed");
    world.play(&format!("send p 0:15=899 2:15=1 -> {} \n expect 0:15 has 1000", payees(900)));
    world.play("deliver 0>1 1>0 0>1 1>0");
    world.play(&format!("send neighbour 3:0=700 -> {} \n expect neighbour committed", payees(700)));
    world.aftermath();
}

#[test]
fn cooperatives_in_league_cannot_fill_a_window_against_a_small_transfer() {
    let mut world = with_payrolls();
    for payer in ["0:10", "0:11", "0:12", "6:10", "9:10"] {
        world.play(&format!("send p {payer}=999 -> {}", payees(999)));
    }
    world.play("send neighbour 3:0=1 -> 1:0=1 \n expect neighbour committed").aftermath();
}

/// How many decisions shard 1 would record if shard 0 certified this message.
fn captured(world: &World, message: Message) -> u64 {
    let (source, state) = (ShardId(0), world.ledgers[1].settled());
    let (first, batches) =
        (state.received(source), vec![Arc::new(Batch { messages: vec![message], paid: 0 })]);
    let delivery =
        Delivery { source, first, batches, acknowledged: 0, sent: first + 1, view: 0, epoch: 0 };
    let inputs = Inputs { deliveries: vec![delivery], ..Inputs::default() };
    let header = state.header();
    let draft = state.execute(header.view + 1, world.now_ms, Verified::vouched_by_quorum(&inputs));
    draft.header().decided - header.decided
}

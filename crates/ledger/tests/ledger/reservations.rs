//! Reservations. Every aftermath checks that each had one end, and that both sides have notices of it.
//!
//! A deadline has passed once three leaders have seen it pass, hence `block 0 0 0`.

use std::time::Instant;

use tallyport_protocol::{
    AccountId, Action, Amount, Binding, Change, CooperativeId, Inputs, Limits, Message, Opening,
    Outcome, Purpose, Request, RequestKey, Series, ShardId, Transfer, Unprovable, Verified,
};

use crate::{
    amendments::chartered,
    harness::{World, play, start_by_ms, unsigned_frames, with_standing_votes},
};

const ALL: &[u16] = &[0, 1, 2];

/// Reserves 30 of `0:0` for a minute as `r`, and goes on with a script. `PAYEE` is in turn of the same cooperative, on
/// the same shard, and on another, with standing votes and without.
fn after_reserving(script: &str) {
    for payee in ["0:1", "3:0", "1:0"] {
        for mut world in [World::new(), World::with(with_standing_votes)] {
            let start = "
                send out 0:5=1 -> 1:5=1
                settle
                send r reserve 60 0:0=30 -> PAYEE=30
                settle
                restart 0 1
                expect r committed
                expect 0:0 has 100 held 30
                expect PAYEE has 100";
            assert_eq!(world.play(&start.replace("PAYEE", payee)).audit().reserved, 30);
            world.play(&script.replace("PAYEE", payee)).aftermath();
        }
    }
}

#[test]
fn reserved_money_cannot_be_spent_and_an_acceptance_of_part_releases_the_rest() {
    after_reserving(
        "send spend 0:0=71 -> 0:2=71
         expect spend insufficient_funds at leg 0
         send part accept r 0:0=20 -> PAYEE=20
         settle
         expect 0:0 has 80
         expect PAYEE has 120
         send rest accept r 0:0=10 -> PAYEE=10
         settle
         expect rest no_such_reservation at leg 0",
    );
}

#[test]
fn a_rejection_releases_all_and_pays_nothing() {
    after_reserving(
        "send no reject r 0:0=30 -> PAYEE=30
         settle
         expect no committed
         expect 0:0 has 100
         expect PAYEE has 100
         send yes accept r 0:0=30 -> PAYEE=30
         settle
         expect yes no_such_reservation at leg 0",
    );
}

#[test]
fn it_expires_once_three_leaders_have_seen_its_deadline_and_no_sooner() {
    after_reserving(
        "run 59999 0
         block 0 0 0
         wait 1
         block 0 0
         expect 0:0 has 100 held 30
         block 0
         expect 0:0 has 100
         send late accept r 0:0=30 -> PAYEE=30
         settle
         expect late no_such_reservation at leg 0",
    );
}

#[test]
fn only_its_payee_can_take_it_and_only_from_its_payer_and_no_more_than_it_holds() {
    after_reserving(
        "send more accept r 0:0=31 -> PAYEE=31
         send thief accept r 0:0=30 -> 2:0=30
         send neighbour accept r 0:0=30 -> 1:7=30
         send victim accept r 0:2=30 -> PAYEE=30
         send invented accept out 0:5=1 -> 1:5=1
         send some reject r 0:0=29 -> PAYEE=29
         send payer reject r 0:0=30 -> 0:9=30
         settle
         expect more insufficient_funds at leg 0
         expect thief no_such_reservation at leg 0
         expect neighbour no_such_reservation at leg 0
         expect victim no_such_reservation at leg 0
         expect invented no_such_reservation at leg 0
         expect some no_such_reservation at leg 0
         expect payer no_such_reservation at leg 0
         send all accept r 0:0=30 -> PAYEE=30
         settle
         expect PAYEE has 130",
    );
}

/// The payer signs no answer, and knows its debit by these texts.
#[test]
fn its_payee_cannot_write_other_texts_into_the_payers_statement() {
    let edits: [fn(&mut Transfer); 2] = [|it| it.reference.push('1'), |it| it.end_to_end.push('1')];
    for payee in ["3:0", "1:0"] {
        let mut world = World::new();
        world.play(&format!("send r reserve 60 0:0=30 -> {payee}=30 \n settle"));
        for (verb, edit) in ["accept", "reject"].into_iter().flat_map(|it| edits.map(|e| (it, e))) {
            world.play(&format!("sign forged {verb} r 0:0=30 -> {payee}=30"));
            let forged = &mut world.named.get_mut("forged").unwrap().request.action;
            let Action::Transfer(transfer) = forged else { unreachable!() };
            edit(transfer);
            world.play("submit forged \n settle \n expect forged no_such_reservation at leg 0");
        }
        world.play(&format!("send yes accept r 0:0=30 -> {payee}=30"));
        world.play("settle \n expect 0:0 has 70").aftermath();
    }
}

#[test]
fn a_freeze_of_the_payee_stops_an_acceptance_and_one_of_the_payer_does_not() {
    after_reserving(
        "send f freeze 0:0
         send c close 0:0
         expect c account_in_use at leg 0
         send g freeze PAYEE
         send first accept r 0:0=30 -> PAYEE=30
         expect first account_frozen at leg 1
         send h unfreeze PAYEE
         send second accept r 0:0=30 -> PAYEE=30
         settle
         expect 0:0 has 70 frozen",
    );
}

#[test]
fn a_reservation_for_an_account_that_has_closed_can_still_be_rejected_or_expire() {
    let closing = "
        send empty PAYEE=100 -> 2:2=100
        settle
        send c close PAYEE
        settle
        send yes accept r 0:0=30 -> PAYEE=30
        expect yes account_closed at leg 1";
    for end in ["send no reject r 0:0=30 -> PAYEE=30", "run 60000 0 \n block 0 0 0"] {
        after_reserving(&format!("{closing} \n {end} \n settle \n expect 0:0 has 100"));
    }
}

#[test]
fn a_reservation_is_refused_as_a_payment_would_be() {
    play(
        "send poor reserve 60 0:0=101 -> 1:0=101
         send nobody reserve 60 0:0=30 -> 1:10=30
         settle
         expect poor insufficient_funds at leg 0
         expect nobody unknown_account at leg 1",
    );
}

#[test]
fn a_promise_stands_against_the_deadline_and_against_another_answer_and_its_abort() {
    play(
        "send r reserve 1 0:0=30 -> 1:0=30
         settle
         send yes accept r 0:0=20 -> 1:0=20
         send no reject r 0:0=30 -> 1:0=30
         send more accept r 0:0=10 -> 1:0=10
         deliver 1>0
         restart 0
         wait 2000
         block 0 0 0
         expect 0:0 has 100 held 30
         settle
         expect yes committed
         expect no funds_held at leg 0
         expect more funds_held at leg 0",
    );
}

#[test]
fn an_acceptance_that_times_out_opens_the_reservation_again() {
    let timeout = "
        send r reserve 60 0:0=30 -> 1:0=30
        settle
        send slow accept r 0:0=20 -> 1:0=20
        deliver 1>0
        wait 10000
        block 0 1 1 1
        expect slow shard_unavailable at leg 0
        settle
        expect 0:0 has 100 held 30";
    play(&format!(
        "{timeout} \n send again accept r 0:0=30 -> 1:0=30 \n settle \n expect 0:0 has 70"
    ));
    play(&format!("{timeout} \n run 50000 0 \n block 0 0 0 \n expect 0:0 has 100"));
}

#[test]
fn an_acceptance_that_arrives_with_the_deadline_loses() {
    play(
        "send r reserve 1 0:0=30 -> 1:0=30
         settle
         send yes accept r 0:0=30 -> 1:0=30
         wait 1000
         block 0 0
         settle
         expect yes no_such_reservation at leg 0",
    );
}

#[test]
fn thirty_days_pass_with_nothing_on_any_stream_and_a_step_back_of_the_date_takes_none_away() {
    let mut world = World::new();
    world.play(
        "send r reserve 2592000 0:0=30 -> 1:0=30
         settle
         run 2591999000 0
         block 0 0 0 1
         rewind 86400000
         block 0 0 0 1",
    );
    assert_eq!([world.said(0, 1), world.said(1, 0)], [[], []]);
    world.play("expect 0:0 has 100 held 30 \n wait 1000 \n block 0 0 0").aftermath();
}

#[test]
fn the_payers_money_is_released_on_time_while_the_payees_shard_is_out_and_its_stream_is_full() {
    let mut world = World::with(|manifest| manifest.rules.stream_weight = 8);
    for _ in 0..20 {
        world.play("send r reserve 60 0:0=5 -> 1:0=5 \n settle");
    }
    world.play("run 60000 0 \n block 0 0 0 \n expect 0:0 has 100 \n restart 0");
    assert_eq!(world.said(0, 1).iter().filter(|it| matches!(it, Message::Credit(_))).count(), 2);
    world.play(
        "send late accept r 0:0=5 -> 1:0=5 \n settle \n expect late no_such_reservation at leg 0",
    );
    for _ in 0..9 {
        world.play("wait 1000 \n block 0 0 0 \n settle");
    }
    world.aftermath();
}

#[test]
fn notices_that_are_put_off_keep_no_other_reservations_money_held() {
    let mut world = World::with(|manifest| manifest.rules.stream_weight = 8);
    for member in 0..800 {
        world.play(&format!("send r reserve 60 0:{}=1 -> 1:0=1 \n settle", member % 8));
    }
    world.play("run 60000 0 \n block 0 0 0 0 0 0 0");
    assert_eq!(world.audit().reserved, 0);
    world.play(
        "send r reserve 2 0:8=100 -> 3:0=100 \n block 0 \n expect 0:8 has 100 held 100
         wait 2000 \n block 0 0 0 \n expect 0:8 has 100 \n restart 0",
    );
}

#[test]
fn a_block_ends_only_so_many_and_no_cooperatives_pile_holds_up_anothers() {
    let mut world = World::new();
    for member in 0..300 {
        world.play(&format!("send r reserve 60 0:{}=1 -> 3:9=1", member % 9));
    }
    world.play(
        "send r reserve 60 3:0=1 -> 3:9=1 \n run 60000 0 \n block 0 0 0 \n expect 3:0 has 100",
    );
    assert_eq!(world.audit().reserved, 300 - 128);
    world.play("block 0").aftermath();
}

#[test]
fn a_cooperative_has_no_more_open_than_its_limit_even_if_they_start_together() {
    let (mut world, cooperative) = (chartered(), CooperativeId(0));
    let limits = Limits { records: 1, ..world.network.limits(cooperative).unwrap() };
    world.amend(ALL, Change::Limits { cooperative, limits });
    world.play(
        "sign a reserve 60 0:0=1 -> 1:0=1
         sign b reserve 60 0:0=2 -> 1:0=2
         insist a
         insist b
         submit a b
         settle
         expect b limit_reached at leg 0
         send c reserve 60 0:0=3 -> 0:1=3
         expect c limit_reached at leg 0
         send no reject a 0:0=1 -> 1:0=1
         settle
         send d reserve 60 0:0=4 -> 0:1=4
         expect 0:0 has 100 held 4",
    );
}

#[test]
fn a_suspension_of_the_payee_stops_an_acceptance_and_one_of_the_payer_does_not() {
    let (mut world, cooperative) = (chartered(), CooperativeId(0));
    let limits = Limits { records: 2, ..world.network.limits(cooperative).unwrap() };
    world.amend(ALL, Change::Limits { cooperative, limits });
    world.play("send r reserve 60 0:0=30 -> 1:0=30 \n send s reserve 60 0:0=5 -> 2:0=5 \n settle");
    for suspended in [0, 2] {
        world.amend(ALL, Change::Suspend { cooperative: CooperativeId(suspended) });
    }
    world.play(
        "send new reserve 60 0:0=1 -> 1:0=1
         expect new cooperative_suspended at leg 0
         send barred accept s 0:0=5 -> 2:0=5
         expect barred cooperative_suspended at leg 1
         send no reject s 0:0=5 -> 2:0=5
         send yes accept r 0:0=30 -> 1:0=30
         settle
         expect 0:0 has 70",
    );
}

#[test]
fn a_preview_of_an_acceptance_holds_nothing() {
    let mut world = World::new();
    world.play("sign r reserve 60 0:0=30 -> 1:0=30 \n sign yes accept r 0:0=30 -> 1:0=30");
    world.preview(ShardId(0), vec![world.named["yes"].clone()]).unwrap();
    world.play("expect 0:0 has 100");
}

#[test]
fn no_cooperative_can_submit_an_expiry_or_use_up_its_id() {
    let mut world = World::new();
    let made = world.play("send r reserve 60 0:0=30 -> 0:1=30").named["r"].request.clone();
    let transfer =
        Transfer { purpose: Purpose::Expire { of: made.key }, ..made.transfer().unwrap().clone() };
    let squatter =
        Request { key: Request::expiry(made.key, world.now_ms, transfer.clone()).key, ..made };
    for request in [world.request(Action::Transfer(transfer)), squatter] {
        assert!(world.try_block(ShardId(0), &[request.into()], &[]).is_err());
    }
}

#[test]
fn a_notice_cannot_pass_for_a_credit() {
    let (mut world, payee) = (World::new(), CooperativeId(1));
    world.play("send r reserve 60 0:0=30 -> 1:0=30 \n settle");
    let mut proof = world.extract(Series::notices(payee), 1).unwrap();
    assert!(matches!(proof.binding, Binding::Group { .. }) && proof.check().is_ok());
    assert_eq!(proof.credit(1), Err(Unprovable::NoSuchEntry));
    proof.extract.series = payee.into();
    assert!(proof.check().is_err());
    assert_ne!(proof.credit(1).unwrap().books(), Some(proof.finality.header().books));
}

#[test]
#[ignore = "it is a measurement"]
fn reservation_costs() {
    let mut world = World::with(|manifest| {
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: 10, balance: Amount(1 << 20) };
    });
    let mut keys = Vec::new();
    let mut time = |what: &str,
                    blocks: usize,
                    purpose: &dyn Fn(&mut Vec<RequestKey>) -> Purpose| {
        let mut times = Vec::from_iter((0..blocks).map(|_| {
            world.now_ms += 1;
            let requests = Vec::from_iter((0..100).map(|_| {
                let purpose = purpose(&mut keys);
                let transfer = Transfer::between(
                    AccountId::new(0, 0),
                    AccountId::new(3, 0),
                    Amount(1),
                    purpose,
                );
                let request = world.request(Action::Transfer(transfer));
                keys.extend(matches!(purpose, Purpose::Reserve { .. }).then_some(request.key));
                request.into()
            }));
            let ledger = &mut world.ledgers[0];
            let frames =
                unsigned_frames(ShardId(0), start_by_ms(ledger.settled(), world.now_ms), requests);
            let (inputs, began) = (Inputs { frames, ..Inputs::default() }, Instant::now());
            let view = ledger.header().view + 1;
            let made = ledger.finalize(ledger.settled().execute(
                view,
                world.now_ms,
                Verified::vouched_by_quorum(&inputs),
            ));
            assert_eq!(made.list.iter().filter(|it| it.outcome == Outcome::Committed).count(), 100);
            began.elapsed() / 100
        }));
        times.sort();
        println!(
            "{what}: {:?} each in the median block, and then {} are open",
            times[blocks / 2],
            keys.len()
        );
    };
    time("payments", 200, &|_| Purpose::Payment);
    time("reservations", 1_000, &|_| Purpose::Reserve { seconds: 3_600 });
    time("payments", 200, &|_| Purpose::Payment);
    time("acceptances", 1_000, &|keys| Purpose::Accept {
        of: keys.swap_remove(2_654_435_761 % keys.len()),
    });
    time("payments", 200, &|_| Purpose::Payment);
}

//! The commit protocol, step by step.

use tallyport_protocol::{Amount, MAX_LEGS, Opening, Outcome, Reason, ReceiptError};

use crate::harness::{World, play, rng};

#[test]
fn a_transfer_on_one_shard_commits_in_one_block() {
    play(
        "
        send a 0:0=30 3:1=100 -> 0:9=125 3:0=5
        expect a committed
        expect 0:0 has 70
        expect 3:1 has 0
        expect 0:9 has 225
        ",
    );
}

#[test]
fn a_payroll_commits_only_when_every_shard_has_said_yes() {
    play(
        "
        send a 0:0=60 -> 3:0=10 1:0=20 2:0=30
        expect 0:0 has 100 held 60
        deliver 0>1 0>2 1>0
        expect a undecided
        expect 3:0 has 100
        deliver 2>0
        expect a committed
        expect 0:0 has 40
        expect 3:0 has 110
        expect 1:0 has 100             # the commit is still on its way
        deliver 0>1 0>2
        expect 1:0 has 120
        expect 2:0 has 130
        ",
    );
}

#[test]
fn a_commit_has_no_receipt_until_every_shard_has_applied_it() {
    let mut world = World::new();
    world.play("send a 0:0=2 -> 1:0=1 2:0=1 \n deliver 0>1 0>2 1>0 2>0 0>1");
    let request = world.named["a"].request.clone();
    let verify = |world: &World| world.receipt(&request).verify(&world.network, &mut rng());
    assert!(matches!(verify(&world), Err(ReceiptError::Shards)));
    assert_eq!(verify(world.play("deliver 0>2")).unwrap(), Outcome::Committed);
}

#[test]
fn each_payer_is_held_on_its_own_shard() {
    play(
        "
        send a 0:0=10 1:0=20 2:0=30 -> 4:0=60
        deliver 0>1 0>2
        expect 1:0 has 100 held 20
        expect 2:0 has 100 held 30
        settle
        expect a committed
        expect 1:0 has 80
        expect 4:0 has 160
        ",
    );
}

#[test]
fn any_shard_can_refuse_and_the_abort_names_the_reason_and_the_leg() {
    // Members 1, 2 and 3 of cooperatives 0 and 1 are frozen, closed and wholly held.
    let mut world = World::new();
    world.play(
        "
        send - freeze 0:1
        send - freeze 1:1
        send - 0:2=100 -> 0:9=100
        send - 1:2=100 -> 1:9=100
        send - close 0:2
        send - close 1:2
        send - 0:3=100 -> 2:0=100
        send - 1:3=100 -> 2:0=100
        ",
    );
    let table = "
        0:0=101       -> 3:0=101        | insufficient_funds at leg 0
        0:0=101       -> 1:0=101        | insufficient_funds at leg 0
        0:0=1 1:0=101 -> 3:0=102        | insufficient_funds at leg 1
        0:3=101       -> 1:0=101        | insufficient_funds at leg 0
        0:3=1         -> 1:0=1          | funds_held at leg 0
        0:0=1 1:3=1   -> 4:0=2          | funds_held at leg 1
        0:10=1        -> 1:0=1          | unknown_account at leg 0
        0:0=2         -> 1:0=1 0:10=1   | unknown_account at leg 2
        0:0=2         -> 1:0=1 1:10=1   | unknown_account at leg 2
        0:0=2         -> 1:64=1 1:0=1   | unknown_account at leg 1
        0:0=1         -> 1:4294967295=1 | unknown_account at leg 1
        0:0=2         -> 1:0=1 6:0=1    | unknown_account at leg 2
        0:0=1 6:0=1   -> 1:0=2          | unknown_account at leg 1
        0:1=1         -> 1:0=1          | account_frozen at leg 0
        0:0=1         -> 0:1=1          | account_frozen at leg 1
        0:0=1 1:1=1   -> 1:0=2          | account_frozen at leg 1
        0:0=1         -> 1:1=1          | account_frozen at leg 1
        0:2=1         -> 1:0=1          | account_closed at leg 0
        0:0=1         -> 0:2=1          | account_closed at leg 1
        0:0=2         -> 3:0=1 1:2=1    | account_closed at leg 2";
    for (transfer, outcome) in table.lines().filter_map(|row| row.split_once('|')) {
        world.play(&format!("send a {transfer} \n settle 0 1 \n expect a {outcome}"));
    }
    world.play("expect 0:0 has 100 \n expect 1:0 has 100").aftermath();
}

#[test]
fn one_no_aborts_at_once_and_releases_the_shards_that_said_yes() {
    play(
        "
        send a 0:0=10 1:0=20 -> 2:10=30
        deliver 0>2 2>0
        expect a unknown_account at leg 2
        expect 0:0 has 100
        deliver 0>1                    # the prepare and its abort arrive together
        expect 1:0 has 100
        ",
    );
}

#[test]
fn a_hold_reserves_an_amount_and_locks_nothing() {
    play(
        "
        send slow 0:0=60 -> 1:0=60
        send fits 0:0=40 -> 3:0=40
        send over 0:0=1 -> 3:0=1
        send paid 3:0=5 -> 0:0=5
        expect fits committed
        expect over funds_held at leg 0
        expect paid committed
        expect 0:0 has 65 held 60
        ",
    );
}

#[test]
fn a_pending_credit_cannot_be_spent() {
    play(
        "
        send a 0:0=50 -> 1:0=50
        deliver 0>1
        send b 1:0=101 -> 4:0=101
        expect b insufficient_funds at leg 0
        ",
    );
}

#[test]
fn transfers_that_want_each_others_money_abort_and_do_not_deadlock() {
    play(
        "
        send a 0:0=60 1:0=60 -> 2:0=120
        send b 1:0=60 0:0=60 -> 2:1=120
        deliver 0>1 1>0
        expect a funds_held at leg 1
        settle
        expect b funds_held at leg 1
        send again 0:0=60 1:0=60 -> 2:0=120
        settle
        expect again committed
        ",
    );
}

#[test]
fn a_hot_account_pays_and_is_paid_by_every_shard_at_once_without_an_abort() {
    let mut world = World::new();
    for cooperative in 1..6 {
        let payments = (0..200).map(|n| format!("{cooperative}:{}=1 -> 0:0=1", n % 10));
        let refunds = (0..20).map(|_| format!("0:0=1 -> {cooperative}:0=1"));
        for texts in [Vec::from_iter(payments), Vec::from_iter(refunds)] {
            let requests = Vec::from_iter(texts.iter().map(|text| world.signed(text)));
            world.submit(&requests);
        }
    }
    world.play("settle \n expect 0:0 has 1000").aftermath();
    let mut decisions = world.network.shards().flat_map(|shard| world.decisions(shard));
    assert!(decisions.all(|decision| decision.outcome == Outcome::Committed));
}

#[test]
fn a_thousand_legs_commit_or_abort_as_one() {
    let mut world = World::with(|manifest| {
        manifest.rules.member_limit = 256;
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: 200, balance: Amount(2_000) };
    });
    let payees = (0..MAX_LEGS - 2).map(|n| format!("{}:{}=1 ", 1 + n % 5, n / 5));
    let payees = String::from_iter(payees);
    world.play(&format!(
        "
        send good 0:0=999 -> {payees} 5:199=1
        send bad 0:0=999 -> {payees} 5:200=1
        settle
        expect good committed
        expect 0:0 has 1001
    "
    ));
    let blamed = Outcome::Aborted { reason: Reason::UnknownAccount, leg: 999 };
    assert_eq!(world.outcome(world.named["bad"].request.key), Some(blamed));
    world.aftermath();
}

#[test]
fn home_aborts_when_a_vote_is_five_seconds_late_and_blames_the_silent_shard() {
    play(
        "
        send a 0:0=30 -> 1:0=10 2:0=20
        settle 0 1
        wait 4999
        block 0 0 0
        expect a undecided
        send other 0:0=70 -> 1:1=70    # the same payer's other transfers go on
        settle 0 1
        expect other committed
        wait 1
        block 0 0 0
        expect a shard_unavailable at leg 2
        expect 0:0 has 30
        ",
    );
}

#[test]
fn two_leaders_that_date_their_blocks_ahead_do_not_make_a_vote_late() {
    play(
        "
        sign old 0:0=30 1:0=30 -> 4:0=60
        wait 8000
        submit old
        wait 2500                      # by the liars' word
        block 0 0
        rewind 2400
        block 0 0 0 0 0
        expect old undecided
        settle
        expect old committed
        ",
    );
}

#[test]
fn two_leaders_whose_dates_pass_a_votes_deadline_abort_nothing() {
    play(
        "
        send a 0:0=30 1:0=30 -> 4:0=60
        wait 4000
        block 0 0 0
        wait 2500                      # by the liars' word
        block 0 0
        rewind 2400
        block 0 0 0 0 0
        expect a undecided
        settle
        expect a committed
        ",
    );
}

#[test]
fn a_vote_in_the_block_that_passes_the_deadline_is_not_late() {
    play(
        "
        send a 0:0=30 -> 1:0=30
        deliver 0>1
        wait 9000
        block 0 0
        deliver 1>0
        expect a committed
        ",
    );
}

#[test]
fn a_yes_after_the_timeout_changes_nothing() {
    play(
        "
        send a 0:0=30 1:0=30 -> 4:0=60
        deliver 0>1
        wait 5000
        block 0 0 0
        deliver 1>0
        expect a shard_unavailable at leg 1
        expect 1:0 has 100 held 30
        deliver 0>1
        expect 1:0 has 100
        ",
    );
}

#[test]
fn a_shard_that_voted_yes_waits_an_hour_for_home() {
    play(
        "
        send a 0:0=30 1:0=30 -> 3:0=60
        deliver 0>1 1>0
        expect a committed
        wait 3600000
        block 1 1 1 1 1 1 1 1
        expect 1:0 has 100 held 30
        deliver 0>1
        expect 1:0 has 70
        ",
    );
}

#[test]
fn tickets_of_different_homes_do_not_meet() {
    play(
        "
        send a 0:0=10 2:0=10 -> 3:0=20     # each is its home's first ticket
        send b 1:0=20 2:0=20 -> 4:0=40
        deliver 0>2 1>2 2>0 0>2
        expect 2:0 has 90 held 20
        ",
    );
}

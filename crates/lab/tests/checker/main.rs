//! The checker passes what a correct network can do, and catches each way of breaking a promise.

mod feeds;
mod gateways;
mod moves;
mod refusals;
mod story;

use story::{SECOND_US, Story};
use tallyport_lab::{
    balances::{Balance, Opening, Status},
    check::{Kind::*, check},
    evidence::Evidence,
    faults::{Flood, Harm},
    history::{Outcome, Reason::*},
};

/// One of everything. The tests below refer to its operations by number.
fn good() -> Story {
    let mut story = Story::new();
    story.commit("0:0=30 > 3:1=30", &[(0, 5)]);
    story.commit("0:0=50 1:0=10 > 2:0=60", &[(0, 9), (1, 7), (2, 8)]);
    story.abort("0:0=21 > 0:1=21", InsufficientFunds, (0, 10));
    story.abort("1:1=5 > 2:9=5", UnknownAccount, (1, 9));
    story.read("0:0", 0, 10, 20, 0);
    story.retry(1);
    story.retry(2);
    story.refuse("0:2=1 > 0:3=1", Overloaded);
    story.refuse("0:2=2 > 0:3=1", Malformed);
    story.refuse("9:0=1 > 0:3=1", UnknownAccount);
    let read = story.read("2:9", 2, 8, 0, 0);
    story.line(read).reason = Some(UnknownAccount);
    story
}

fn spoiled(spoil: impl FnOnce(&mut Story)) -> Story {
    let mut story = good();
    spoil(&mut story);
    story
}

#[test]
fn a_good_run_passes_in_any_order() {
    good().assert_finds(&[]);
    spoiled(|story| story.evidence.history.reverse()).assert_finds(&[]);
    spoiled(|story| story.evidence.balances.reverse()).assert_finds(&[]);
}

#[test]
fn evidence_reads_back_as_it_was_written() {
    let folder = tempfile::tempdir().unwrap();
    let mut story = good();
    story.take_out(1, 2, Some(5));
    let generated = story.evidence.opening.clone();
    for opening in [Opening::Recorded(generated.iter().collect()), generated] {
        story.evidence.opening = opening;
        story.evidence.has_room ^= true;
        story.evidence.write(folder.path()).unwrap();
        assert_eq!(Evidence::read(folder.path()).unwrap(), story.evidence);
    }
}

#[test]
fn every_operation_needs_exactly_one_line_that_fits_it() {
    let spoilers: [fn(&mut Story); 7] = [
        |story| drop(story.evidence.history.remove(4)),
        |story| story.evidence.history.push(story.evidence.history[0].clone()),
        |story| story.line(4).op = 99,
        |story| story.line(4).outcome = Outcome::Committed,
        |story| story.line(4).held = None,
        |story| story.line(3).reason = None,
        |story| story.line(3).done_us = 0,
    ];
    spoilers.into_iter().for_each(|spoil| spoiled(spoil).assert_finds(&[BadHistory]));
}

#[test]
fn an_answer_needs_the_height_of_every_shard_that_certifies_it() {
    for heights in [&[(1, 20)][..], &[(1, 20), (0, 20)], &[(0, 20), (1, 20), (2, 20)]] {
        spoiled(|story| _ = story.commit("1:2=1 > 2:2=1", heights)).assert_finds(&[Uncertified]);
    }
    spoiled(|story| story.line(3).heights = vec![(2, 9)]).assert_finds(&[Uncertified]);
    spoiled(|story| story.line(4).heights.clear()).assert_finds(&[Uncertified]);
}

#[test]
fn a_retry_must_have_the_same_outcome_and_heights() {
    spoiled(|story| story.line(5).heights[1].1 += 1).assert_finds(&[TwoOutcomes]);
    spoiled(|story| story.line(6).heights[0].1 += 1).assert_finds(&[TwoOutcomes]);
    spoiled(|story| story.line(6).reason = Some(Expired)).assert_finds(&[TwoOutcomes]);
    spoiled(|story| {
        (story.line(5).outcome, story.line(5).reason) = (Outcome::Aborted, Some(Expired));
    })
    .assert_finds(&[TwoOutcomes]);
}

#[test]
fn a_retry_may_be_the_first_to_send_a_transfer() {
    spoiled(|story| {
        let op = story.retry(7);
        let retry = story.line(op);
        (retry.outcome, retry.reason, retry.heights) = (Outcome::Committed, None, vec![(0, 20)]);
        story.apply("0:2=1 > 0:3=1");
    })
    .assert_finds(&[]);
}

#[test]
fn a_transfer_applies_once_if_it_committed_and_otherwise_never() {
    for wrongly in ["0:0=1 > 3:1=1", "3:1=30 > 0:0=30", "1:0=10 > 2:0=10", "0:2=1 > 0:3=1"] {
        spoiled(|story| story.apply(wrongly)).assert_finds(&[WrongBalance]);
    }
}

#[test]
fn a_half_applied_transfer_creates_or_destroys_money() {
    for half in ["2:0=60 >", "> 1:0=10"] {
        spoiled(|story| story.apply(half)).assert_finds(&[WrongBalance, NotConserved]);
    }
}

#[test]
fn the_final_balances_are_of_exactly_the_accounts_that_exist() {
    let ghost = Balance { account: "2:9".parse().unwrap(), balance: 0, held: 0 };
    spoiled(|story| story.evidence.balances.push(ghost)).assert_finds(&[WrongAccounts]);
    spoiled(|story| _ = story.evidence.balances.pop()).assert_finds(&[WrongAccounts, NotConserved]);
    spoiled(|story| story.evidence.balances.push(story.evidence.balances[7]))
        .assert_finds(&[WrongAccounts, NotConserved]);
}

#[test]
fn nothing_may_be_held_at_the_end() {
    spoiled(|story| story.evidence.balances[5].held = 1).assert_finds(&[StillHeld]);
}

#[test]
fn a_commit_may_not_be_malformed_or_name_an_account_that_does_not_exist() {
    for text in ["1:2=5 > 1:9=5", "1:2=5 > 9:0=5", "1:2=5 > 1:3=6"] {
        spoiled(|story| _ = story.commit(text, &[(1, 20)]))
            .assert_finds(&[InvalidCommit, NotConserved]);
    }
    spoiled(|story| _ = story.commit("1:2=5 > 1:2=5", &[(1, 20)])).assert_finds(&[InvalidCommit]);
}

#[test]
fn money_may_not_be_spent_before_the_block_that_brings_it() {
    for (paid_at, found) in [(20, &[][..]), (21, &[Overdrawn])] {
        let mut story = Story::new();
        story.commit("1:0=150 > 1:1=150", &[(1, 20)]);
        story.commit("1:2=50 > 1:0=50", &[(1, paid_at)]);
        story.assert_finds(found);
    }
}

#[test]
fn a_read_shows_the_balance_at_its_own_height() {
    for (height, balance) in [(4, 100), (5, 70), (8, 70), (9, 20)] {
        spoiled(|story| _ = story.read("0:0", 5, height, balance, 0)).assert_finds(&[]);
        let other = if balance == 70 { 20 } else { 70 };
        spoiled(|story| _ = story.read("0:0", 5, height, other, 0)).assert_finds(&[WrongRead]);
    }
    spoiled(|story| story.line(10).balance = Some(100)).assert_finds(&[WrongRead]);
    spoiled(|story| story.line(4).reason = Some(UnknownAccount)).assert_finds(&[WrongRead]);
}

#[test]
fn what_a_read_shows_as_held_is_some_of_the_transfers_then_undecided() {
    let read = |height, balance, held| {
        let mut story = Story::new();
        story.commit("3:0=1 > 3:1=1", &[(0, 4)]);
        for (text, heights) in [
            ("0:0=10 > 1:0=10", &[(0, 9), (1, 9)][..]),
            ("0:0=25 > 2:0=25", &[(0, 12), (2, 9)]),
            ("0:0=7 > 0:1=7", &[(0, 13)]),
        ] {
            let op = story.commit(text, heights);
            story.linger(op);
        }
        story.read("0:0", 5, height, balance, held);
        story
    };
    for (height, balance, held) in [(5, 100, 10), (5, 100, 25), (8, 100, 35), (9, 90, 25)] {
        read(height, balance, held).assert_finds(&[]);
    }
    // Before they were sent; no combination; never held; too much; after their commits.
    for (height, balance, held) in
        [(4, 100, 10), (5, 100, 20), (5, 100, 7), (5, 100, 36), (9, 90, 10), (12, 65, 25)]
    {
        read(height, balance, held).assert_finds(&[WrongRead]);
    }
}

#[test]
fn no_more_is_held_than_there_is() {
    let mut story = Story::new();
    for text in ["0:0=60 > 1:0=60", "0:0=70 > 1:1=70"] {
        let op = story.abort(text, ShardUnavailable, (0, 50));
        story.linger(op);
    }
    let read = story.read("0:0", 0, 10, 100, 70);
    story.assert_finds(&[]);
    story.line(read).held = Some(130);
    story.assert_finds(&[WrongRead]);
}

#[test]
fn another_shards_hold_may_outlast_an_abort_but_not_for_ever() {
    for (later_us, found) in [(SECOND_US, &[][..]), (11 * SECOND_US, &[WrongRead])] {
        let mut story = Story::new();
        story.abort("0:0=5 1:0=9 > 2:0=14", ShardUnavailable, (0, 50));
        story.wait(later_us);
        story.commit("1:2=1 > 1:3=1", &[(1, 70)]);
        story.read("1:0", 1, 70, 100, 9);
        story.assert_finds(found);
    }
}

#[test]
fn what_expired_may_have_been_pledged_for_a_while_but_was_never_held_at_home() {
    for (payer, held, later_us, found) in [
        (1, 9, SECOND_US, &[][..]),
        (1, 9, 11 * SECOND_US, &[WrongRead]),
        (0, 5, SECOND_US, &[WrongRead]),
    ] {
        let mut story = Story::new();
        story.abort("0:0=5 1:0=9 > 2:0=14", Expired, (0, 80));
        story.wait(later_us);
        story.commit("1:2=1 > 1:3=1", &[(1, 70)]);
        story.read(&format!("{payer}:0"), 4, 70, 100, held);
        story.assert_finds(found);
    }
}

#[test]
fn a_pledge_may_come_before_its_shards_no_but_does_not_outlast_it() {
    for (height, found) in [(69, &[][..]), (71, &[WrongRead])] {
        let mut story = Story::new();
        let op = story.abort("0:0=5 1:0=60 > 2:0=65", InsufficientFunds, (0, 80));
        story.line(op).leg = Some(1);
        story.linger(op);
        story.commit("1:0=50 > 1:3=50", &[(1, 70)]);
        story.wait(SECOND_US);
        story.commit("1:3=50 > 1:0=50", &[(1, 71)]);
        story.read("1:0", 4, height, 100, 60);
        story.assert_finds(found);
    }
}

#[test]
fn a_read_is_no_older_than_what_its_cooperative_has_seen() {
    // Cooperative 0 has seen its commit at height 7 of shard 1, and cooperative 4 nothing.
    spoiled(|story| _ = story.read("1:3", 0, 7, 100, 0)).assert_finds(&[]);
    spoiled(|story| _ = story.read("1:3", 0, 6, 100, 0)).assert_finds(&[StaleRead]);
    spoiled(|story| _ = story.read("1:3", 4, 6, 100, 0)).assert_finds(&[]);
    for (overlapping, found) in [(true, &[][..]), (false, &[StaleRead])] {
        let mut story = Story::new();
        let first = story.read("1:3", 4, 30, 100, 0);
        story.read("1:2", 4, 29, 100, 0);
        if overlapping {
            story.linger(first);
        }
        story.assert_finds(found);
    }
}

#[test]
fn insufficient_funds_at_home_must_be_true_at_some_moment_of_the_aborting_block() {
    let declined_at = |height| {
        let mut story = Story::new();
        story.commit("0:0=60 > 0:1=60", &[(0, 10)]);
        story.commit("0:2=60 > 0:0=60", &[(0, 12)]);
        story.abort("0:0=41 > 1:0=41", InsufficientFunds, (0, height));
        story
    };
    [10, 11, 12].into_iter().for_each(|height| declined_at(height).assert_finds(&[]));
    [9, 13].into_iter().for_each(|height| declined_at(height).assert_finds(&[FalseDecline]));
    spoiled(|story| _ = story.abort("0:0=20 > 0:1=20", InsufficientFunds, (0, 11)))
        .assert_finds(&[FalseDecline]);
}

#[test]
fn another_shards_decline_must_be_true_between_the_heights_that_clients_saw() {
    let decline =
        |story: &mut Story| story.abort("0:0=1 1:0=150 > 2:0=151", InsufficientFunds, (0, 5));
    for (overlapping, found) in [(true, &[][..]), (false, &[FalseDecline])] {
        let mut filled_before = Story::new();
        let first = filled_before.commit("1:1=50 > 1:0=50", &[(1, 10)]);
        decline(&mut filled_before);

        let mut emptied_after = Story::new();
        emptied_after.commit("1:1=50 > 1:0=50", &[(1, 10)]);
        let second = decline(&mut emptied_after);
        emptied_after.commit("1:0=50 > 1:1=50", &[(1, 20)]);

        for (mut story, op) in [(filled_before, first), (emptied_after, second)] {
            if overlapping {
                story.linger(op);
            }
            story.assert_finds(found);
        }
    }
}

#[test]
fn what_different_clocks_cannot_order_is_not_held_against_the_network() {
    let decline =
        |story: &mut Story| story.abort("0:0=1 1:0=150 > 2:0=151", InsufficientFunds, (0, 5));
    for (apart_us, found) in [(49_000, &[][..]), (51_000, &[FalseDecline])] {
        let mut filled_before = Story::new();
        filled_before.commit("1:1=50 > 1:0=50", &[(1, 10)]);
        filled_before.wait(apart_us);
        decline(&mut filled_before);

        let mut emptied_after = Story::new();
        emptied_after.commit("1:1=50 > 1:0=50", &[(1, 10)]);
        emptied_after.wait(SECOND_US);
        decline(&mut emptied_after);
        emptied_after.wait(apart_us);
        emptied_after.commit("1:0=50 > 1:1=50", &[(1, 20)]);

        for mut story in [filled_before, emptied_after] {
            story.assert_finds(&[FalseDecline]);
            story.evidence.clock_error_us = 50_000;
            story.assert_finds(found);
        }
    }
}

#[test]
fn a_stale_read_is_judged_by_its_own_cooperatives_clock_and_so_without_allowance() {
    let mut story = spoiled(|story| _ = story.read("1:3", 0, 6, 100, 0));
    story.evidence.clock_error_us = SECOND_US;
    story.assert_finds(&[StaleRead]);
}

#[test]
fn funds_held_needs_a_balance_that_would_do_and_holds_that_prevent_it() {
    let declined = |amount, height| {
        let mut story = Story::new();
        let holder = story.commit("0:0=60 > 1:0=60", &[(0, 10), (1, 10)]);
        story.linger(holder);
        story.abort(&format!("0:0={amount} > 2:0={amount}"), FundsHeld, (0, height));
        story
    };
    for (amount, height) in [(41, 8), (100, 8), (41, 10)] {
        declined(amount, height).assert_finds(&[]);
    }
    for (amount, height) in [(40, 8), (101, 8), (40, 10), (41, 11), (30, 11)] {
        declined(amount, height).assert_finds(&[FalseDecline]);
    }
}

#[test]
fn a_decline_must_be_true_of_the_leg_that_it_blames() {
    spoiled(|story| story.line(3).leg = Some(1)).assert_finds(&[]);
    spoiled(|story| story.line(3).leg = Some(0)).assert_finds(&[FalseDecline]);
    spoiled(|story| story.line(2).leg = Some(1)).assert_finds(&[FalseDecline]);
}

#[test]
fn a_decline_or_a_refusal_of_a_good_transfer_is_false() {
    for reason in [UnknownAccount, AccountFrozen, AccountBlocked, AccountClosed] {
        spoiled(|story| _ = story.abort("1:2=1 > 2:2=1", reason, (1, 20)))
            .assert_finds(&[FalseDecline]);
    }
    for reason in [UnknownAccount, InsufficientFunds, Malformed] {
        spoiled(|story| _ = story.refuse("1:2=1 > 2:2=1", reason)).assert_finds(&[FalseDecline]);
    }
}

#[test]
fn a_used_network_is_judged_from_its_recorded_opening() {
    let mut story = Story::new();
    let mut rows = Vec::from_iter(story.evidence.opening.iter());
    (rows[0].balance, rows[1].status) = (500, Status::Frozen);
    story.apply("> 0:0=400");
    story.commit("0:0=450 > 0:2=450", &[(0, 900)]);
    story.abort("0:0=1 > 0:1=1", AccountFrozen, (0, 901));
    assert!(!check(&story.evidence).is_clean());
    story.evidence.opening = Opening::Recorded(rows);
    story.assert_finds(&[]);
    story.commit("0:0=1 > 0:1=1", &[(0, 902)]);
    story.assert_finds(&[InvalidCommit]);
}

#[test]
fn a_blocked_account_is_paid_and_does_not_pay() {
    let mut story = Story::new();
    let mut rows = Vec::from_iter(story.evidence.opening.iter());
    rows[1].status = Status::Blocked;
    story.evidence.opening = Opening::Recorded(rows);
    story.commit("0:0=1 > 0:1=1", &[(0, 900)]);
    story.abort("0:1=1 > 0:0=1", AccountBlocked, (0, 901));
    story.assert_finds(&[]);
    story.commit("0:1=1 > 0:0=1", &[(0, 902)]);
    story.assert_finds(&[InvalidCommit]);
}

#[test]
fn an_outcome_is_due_ten_seconds_after_its_shards_have_quorums() {
    let answered_at = |done_s: u64, out: Option<(u16, u8)>| {
        let mut story = Story::new();
        let op = story.commit("0:0=1 > 1:0=1", &[(0, 5), (1, 5)]);
        story.line(op).done_us = done_s * SECOND_US;
        out.inspect(|&(shard, count)| story.take_out(shard, count, Some(20 * SECOND_US)));
        story
    };
    answered_at(10, None).assert_finds(&[]);
    answered_at(11, None).assert_finds(&[Late]);
    answered_at(30, Some((1, 3))).assert_finds(&[]);
    answered_at(31, Some((1, 3))).assert_finds(&[Late]);
    answered_at(11, Some((1, 2))).assert_finds(&[Late]);
    answered_at(11, Some((2, 3))).assert_finds(&[Late]);
}

#[test]
fn only_a_flooder_may_be_kept_waiting_and_only_until_its_flood_has_drained() {
    let late = &[Late][..];
    for (cooperative, sent_s, found) in
        [(0, 8, late), (0, 11, &[]), (0, 20, &[]), (0, 44, &[]), (0, 45, late), (3, 20, late)]
    {
        let mut story = Story::new();
        story.wait(sent_s * SECOND_US);
        let op = story.commit("0:0=1 > 3:0=1", &[(0, 5)]);
        story.line(op).done_us += 11 * SECOND_US;
        let (from_us, until_us) = (20 * SECOND_US, 30 * SECOND_US);
        story.evidence.floods = vec![Flood { cooperative, from_us, until_us, per_s: 1 }];
        story.assert_finds(found);
    }
}

#[test]
fn a_flooders_read_may_be_older_than_the_floods_commits_and_no_others() {
    for (cooperative, is_floods, found) in
        [(0, true, &[][..]), (0, false, &[StaleRead]), (3, true, &[BadHistory])]
    {
        let mut story = Story::new();
        let op = story.commit("0:0=1 > 3:0=1", &[(0, 5)]);
        story.line(op).flood = is_floods;
        story.read("0:0", 0, 4, 100, 0);
        story.evidence.floods = vec![Flood { cooperative, from_us: 0, until_us: 1, per_s: 1 }];
        story.assert_finds(found);
    }
}

#[test]
fn a_replica_that_restarts_with_its_disk_is_not_excused_until_it_votes() {
    let answered_at = |done_s: u64, harm, started_us| {
        let mut story = Story::new();
        let op = story.commit("0:0=1 > 1:0=1", &[(0, 5), (1, 5)]);
        story.line(op).done_us = done_s * SECOND_US;
        story.take_out(1, 3, Some(20 * SECOND_US));
        let third = &mut story.evidence.absences[2];
        (third.harm, third.started_us) = (harm, started_us);
        story
    };
    answered_at(12, Harm::Kill, Some(2 * SECOND_US)).assert_finds(&[]);
    answered_at(13, Harm::Kill, Some(2 * SECOND_US)).assert_finds(&[Late]);
    answered_at(10, Harm::Restart, None).assert_finds(&[]);
    answered_at(11, Harm::Restart, None).assert_finds(&[Late]);
}

#[test]
fn an_unknown_outcome_is_late_unless_a_quorum_never_came_back() {
    for (until_us, found) in [(None, &[][..]), (Some(90 * SECOND_US), &[Late])] {
        let mut story = Story::new();
        story.unknown("0:0=1 > 1:0=1");
        story.take_out(1, 3, until_us);
        story.assert_finds(found);
    }
}

#[test]
fn unknown_transfers_apply_wholly_or_not_at_all() {
    let unknowns = ["0:0=3 > 1:0=3", "0:0=5 > 1:0=5", "0:0=7 > 1:0=7", "0:1=2 > 1:1=1 1:2=1"];
    let with = |applied: &[&str]| {
        let mut story = Story::new();
        story.take_out(1, 3, None);
        unknowns.iter().for_each(|text| _ = story.unknown(text));
        applied.iter().for_each(|text| story.apply(text));
        story
    };
    for subset in 0..16 {
        let chosen = (0..4).filter(|index| subset & (1 << index) != 0);
        with(&Vec::from_iter(chosen.map(|index| unknowns[index]))).assert_finds(&[]);
    }
    for wrongly in ["0:0=9 > 1:0=9", "0:0=16 > 1:0=16", "0:1=1 > 1:1=1", "1:0=3 > 0:0=3"] {
        with(&[wrongly]).assert_finds(&[WrongBalance]);
    }
}

#[test]
fn every_violation_is_counted_though_few_are_described() {
    let mut story = Story::new();
    (0..25).for_each(|_| _ = story.read("0:0", 0, 1, 99, 0));
    (0..25).for_each(|_| _ = story.read("1:0", 0, 1, 99, 0));
    let verdict = check(&story.evidence);
    assert_eq!((verdict.violations, verdict.violation_examples.len()), (50, 10));
}

//! What only a gateway's caller can record: a transfer that never paid, and a gateway that was away.

use tallyport_lab::{
    check::Kind::*,
    history::{Outcome, Reason::*},
};

use crate::story::{SECOND_US, Story};

const PAYMENT: &str = "0:0=30 > 1:0=30";
const JOINT_PAYMENT: &str = "0:0=5 1:0=9 > 2:0=14";

/// A transfer whose repeat is told that it never paid, and never will.
fn voided(first: impl FnOnce(&mut Story) -> u32) -> Story {
    let mut story = Story::new();
    let first = first(&mut story);
    story.wait(60 * SECOND_US);
    let repeat = story.retry(first);
    let line = story.line(repeat);
    (line.outcome, line.reason, line.heights) = (Outcome::Refused, Some(Expired), Vec::new());
    story
}

#[test]
fn a_transfer_that_never_paid_has_no_other_outcome_and_moves_nothing() {
    voided(|story| story.refuse(PAYMENT, Overloaded)).assert_finds(&[]);
    voided(|story| story.commit(PAYMENT, &[(0, 5), (1, 6)])).assert_finds(&[TwoOutcomes]);
    voided(|story| story.abort(PAYMENT, Expired, (0, 5))).assert_finds(&[TwoOutcomes]);

    let mut story = voided(|story| story.unknown(PAYMENT));
    story.take_out(0, 3, None);
    story.assert_finds(&[]);
    story.apply(PAYMENT);
    story.assert_finds(&[WrongBalance]);
}

#[test]
fn the_ten_seconds_start_again_with_a_new_gateway() {
    let mut story = Story::new();
    let op = story.commit(PAYMENT, &[(0, 5), (1, 6)]);
    story.line(op).done_us = 100 * SECOND_US;
    story.line(op).away_us = Some(9 * SECOND_US..91 * SECOND_US);
    story.assert_finds(&[]);
    story.line(op).away_us = Some(9 * SECOND_US..89 * SECOND_US);
    story.assert_finds(&[Late]);
    // They had run out before the old one was stopped.
    story.line(op).away_us = Some(11 * SECOND_US..91 * SECOND_US);
    story.assert_finds(&[Late]);
}

#[test]
fn never_paid_is_no_way_out_of_the_ten_seconds() {
    let mut story = Story::new();
    let op = story.refuse(PAYMENT, Expired);
    story.assert_finds(&[Late]);
    story.line(op).done_us = 70 * SECOND_US;
    story.assert_finds(&[Late]);
    story.line(op).away_us = Some(SECOND_US..69 * SECOND_US);
    story.assert_finds(&[]);
}

#[test]
fn what_never_paid_may_have_been_pledged_for_a_while_but_was_never_held_at_home() {
    for (payer, held, later_us, found) in [
        (1, 9, SECOND_US, &[][..]),
        (1, 8, SECOND_US, &[WrongRead]),
        (1, 9, 11 * SECOND_US, &[WrongRead]),
        (0, 5, SECOND_US, &[WrongRead]),
        (2, 14, SECOND_US, &[WrongRead]),
    ] {
        let mut story = voided(|story| story.refuse(JOINT_PAYMENT, Overloaded));
        story.wait(later_us);
        // Hearing it again gives the pledge no more time.
        story.retry(0);
        story.line(2).reason = Some(Expired);
        story.commit("1:2=1 > 1:3=1", &[(1, 70)]);
        story.read(&format!("{payer}:0"), 4, 70, 100, held);
        story.assert_finds(found);
    }
}

#[test]
fn what_never_paid_was_pledged_only_once_it_may_have_been_sent() {
    for (outcome, reason, found) in
        [(Outcome::Unknown, None, &[][..]), (Outcome::Refused, Some(Overloaded), &[WrongRead])]
    {
        let story = voided(|story| {
            let first = story.unknown(JOINT_PAYMENT);
            (story.line(first).outcome, story.line(first).reason) = (outcome, reason);
            story.take_out(0, 3, None);
            story.read("1:0", 4, 70, 100, 9);
            first
        });
        story.assert_finds(found);
    }
}

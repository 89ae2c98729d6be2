//! What only a gateway's caller can record: a transfer that never paid, and a gateway that was away.

use tallyport_lab::{check::Kind::*, history::Reason::*};

use crate::story::{SECOND_US, Story};

const PAYMENT: &str = "0:0=30 > 1:0=30";

/// A transfer whose repeat is told that it never paid, and never will.
fn voided(first: impl FnOnce(&mut Story) -> u32) -> Story {
    let mut story = Story::new();
    let first = first(&mut story);
    let repeat = story.retry(first);
    let void = story.refuse(PAYMENT, Expired);
    let word = story.line(void).clone();
    let line = story.line(repeat);
    (line.outcome, line.reason, line.heights) = (word.outcome, word.reason, word.heights);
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
    story.line(op).resumed_us = Some(91 * SECOND_US);
    story.assert_finds(&[]);
    story.line(op).resumed_us = Some(89 * SECOND_US);
    story.assert_finds(&[Late]);
}

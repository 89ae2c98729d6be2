//! What the checker asks more of a run whose machines had room.

use tallyport_lab::{
    check::Kind::{Late, TurnedAway},
    history::Reason::{Expired, Overloaded, ShardUnavailable},
};

use crate::story::{SECOND_US, Story};

const PAYMENT: &str = "0:0=5 > 1:0=5";

/// So many replicas of a shard are out for the first second, and then `after_us` pass.
fn with_room(shard: u16, out: u8, after_us: u64) -> Story {
    let mut story = Story::new();
    story.evidence.has_room = true;
    story.take_out(shard, out, Some(SECOND_US));
    story.wait(after_us);
    story
}

#[test]
fn a_transfer_may_be_refused_only_while_one_of_its_shards_has_no_quorum() {
    for (mut story, kinds) in [
        (with_room(1, 3, 0), &[][..]),
        (with_room(1, 2, 0), &[TurnedAway]),
        (with_room(2, 3, 0), &[TurnedAway]),
        (with_room(1, 3, SECOND_US), &[TurnedAway]),
    ] {
        story.refuse(PAYMENT, Overloaded);
        story.assert_finds(kinds);
        story.evidence.has_room = false;
        story.assert_finds(&[]);
    }
}

#[test]
fn a_shard_may_be_called_unavailable_until_five_seconds_after_its_quorum_is_back() {
    for (after_s, kinds) in [(0, &[][..]), (5, &[]), (6, &[TurnedAway])] {
        let mut story = with_room(1, 3, after_s * SECOND_US);
        let abort = story.abort(PAYMENT, ShardUnavailable, (0, 5));
        story.wait(60 * SECOND_US);
        story.retry(abort);
        story.assert_finds(kinds);
    }
}

#[test]
fn the_ten_seconds_count_from_when_a_transfer_was_due() {
    let mut story = with_room(0, 0, 0);
    let commit = story.commit(PAYMENT, &[(0, 5), (1, 5)]);
    let line = story.line(commit);
    (line.sent_us, line.done_us) = (2 * SECOND_US, 11 * SECOND_US);
    story.assert_finds(&[Late]);
    story.evidence.has_room = false;
    story.assert_finds(&[]);
}

#[test]
fn a_cancellation_needs_a_lack_of_room_and_is_counted_as_refusals_are() {
    let mut story = with_room(0, 0, 0);
    story.abort(PAYMENT, Expired, (0, 5));
    story.assert_finds(&[TurnedAway]);
    story.refuse(PAYMENT, Overloaded);
    story.evidence.has_room = false;
    story.assert_finds(&[]);
    let verdict = tallyport_lab::check::check(&story.evidence);
    assert_eq!((verdict.refused_with_quorums, verdict.aborted_with_quorums), (1, 1));
}

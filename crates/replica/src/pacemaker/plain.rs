//! Plain mode: Simplex with no shortcut, for as long as the shard has no pulse.
//!
//! Each of the pacemaker's shortcuts is a guess that a view is lost, and liars can make such guesses wrong.
//! So the shortcuts apply only while the final chain shows that correct leaders get their turns. Liars
//! can show that only by letting it be so. Otherwise:
//!
//! - No leader is passed over as silent, behind or of bad reputation.
//! - Every vote and certificate goes to everyone, so all correct replicas enter a view together.
//! - A leader has time to fetch a parent that was kept from it. That time doubles after each [`ROUND`]
//!   up to the [longest view](super::pace), and no final block shortens it.
//! - If blocks or votes come later than even that, a replica waits **overtime**, which doubles without limit.
//! - So it does in a [long run](LONG_RUN) of views that a peer misses, since that peer will have to fetch a certificate or a block for each.
//!   A leader on a pile then pauses for half of it.
//! - A pulse cuts overtime down to what five leaders needed for their blocks. Plain mode lasts until that is none.
//!
//! Liars can make overtime grow while a correct replica is out, and would spend it when that one is back. So a
//! peer that comes back cancels it. Each time that one peer does so it leaves one more doubling in place,
//! so liars that come and go can only put the growth off. `docs/protocol.md` has the whole argument.

use std::{array, time::Duration};

use tallyport_protocol::{FAULTS, Header, QUORUM, REPLICAS, leaders};

/// A rotation, and a view whose block is not final yet.
const ROTATION: u64 = REPLICAS as u64 + 1;

/// The pulse: so many different leaders have final blocks among so many of the latest views. The first keeps the gaps
/// between correct leaders' blocks short. The second has f + 1 correct leaders, whom a deadline needs.
const PULSE: [(usize, u64); 2] = [(QUORUM - 1, ROTATION), (QUORUM, ROTATION + REPLICAS as u64)];

/// So many views bring the pulse back, if the waits are long enough.
const ROUND: u32 = ROTATION as u32 + 1;

/// A peer that has not voted in so many views in a row was out.
const ABSENT_VIEWS: u64 = FAULTS as u64 + 1;

/// So many views without a notarized block cost a peer that has missed them next to nothing.
const LONG_RUN: u64 = 64;

/// So do so many without a final one. Blocks are fetched several at a time, and the first of a pile come quickly.
const LONG_PILE: u64 = 256;

#[derive(Default)]
pub(super) struct Plain {
    /// The latest view in which each leader is known to have a final block.
    led: [u64; REPLICAS],
    /// The latest view in which each peer was heard to be before we had left it.
    present: [u64; REPLICAS],
    /// How many doublings of overtime each leader's latest view needed.
    needed: [u32; REPLICAS],
    /// The latest view in which each peer was heard to have overtime left.
    patient: [Option<u64>; REPLICAS],
    /// The latest view whose block is known to have a quorum's votes.
    pub notarized: u64,
    spell: Spell,
}

/// What has built up since plain mode began.
#[derive(Default)]
struct Spell {
    /// How many views have been entered.
    views: u32,
    /// When this round began.
    began: Duration,
    /// Whether a block, or a vote for one, has come in this round after its view was over for us.
    was_late: bool,
    /// Whether we have seen such a block ourselves. Only that is told to peers, or two could keep each other's overtime growing.
    was_block_late: bool,
    /// How often overtime has doubled the time for a view.
    overtime: u32,
    /// How often each peer has cancelled overtime, and when one last did.
    comebacks: [u32; REPLICAS],
    cancelled: Option<Duration>,
}

impl Plain {
    /// Whether a replica that is in `view` takes no shortcut.
    pub fn is_on(&self, view: u64) -> bool {
        let peers_have_overtime = self.patient.iter().flatten().count() > FAULTS;
        self.spell.overtime > 0 || peers_have_overtime || self.lacks_pulse(view)
    }

    fn lacks_pulse(&self, view: u64) -> bool {
        PULSE.iter().any(|&(leaders, views)| self.leaders_within(views, view) < leaders)
    }

    fn leaders_within(&self, views: u64, view: u64) -> usize {
        self.led.iter().filter(|&&led| led + views >= view).count()
    }

    /// Takes a final header. It tells of each leader's last turn, so a replica that has just started agrees with its peers.
    pub fn saw_final(&mut self, header: &Header) {
        for view in (0..=header.view).rev().take(REPLICAS) {
            let leader = leaders::leader(header.shard, view);
            if header.absent & (1 << leader) == 0 {
                self.led[usize::from(leader)] = self.led[usize::from(leader)].max(view);
            }
        }
    }

    /// Forgets what has grown, as far as a pulse shows that the shard can do without it.
    /// Five correct leaders can show that whatever the liars do.
    pub fn review(&mut self, view: u64) {
        if self.lacks_pulse(view) {
            return;
        }
        let [_, (leaders, views)] = PULSE;
        let mut needed: [_; REPLICAS] = array::from_fn(|leader| {
            if self.led[leader] + views >= view { self.needed[leader] } else { u32::MAX }
        });
        let needed = *needed.select_nth_unstable(leaders - 1).1;
        self.spell.overtime = self.spell.overtime.min(needed);
        if needed == 0 {
            self.spell = Spell::default();
            self.patient = self.patient.map(|it| it.filter(|heard| heard + 1 >= view));
        }
    }

    /// Whether the turn that the leader of `view` had before it brought no final block.
    pub fn was_last_turn_lost(&self, leader: u8, view: u64) -> bool {
        self.led[usize::from(leader)] + (REPLICAS as u64) < view
    }

    /// Whether more than f leaders have had no final block in the rotation before `view`.
    pub fn are_correct_turns_lost(&self, view: u64) -> bool {
        self.leaders_within(ROTATION, view) < QUORUM
    }

    /// Notes how many doublings of overtime a leader's view has needed.
    pub fn turn_needed(&mut self, leader: u8, doublings: u32) {
        self.needed[usize::from(leader)] = doublings;
    }

    /// Notes that a peer has overtime left, while we are in `view`.
    pub fn heard_patient(&mut self, peer: u8, view: u64) {
        self.patient[usize::from(peer)] = Some(view);
    }

    /// Whether a peer has said so since plain mode began, or just now.
    pub fn is_patient(&self, peer: usize) -> bool {
        self.patient[peer].is_some()
    }

    /// Overtime now gives a view this `span`. A round that took less has not tried it, and does not double it.
    pub fn entered_view(&mut self, view: u64, me: u8, span: Duration, now: Duration) {
        let is_stalled = self.leaders_within(ROTATION, view) <= FAULTS;
        let is_missed = self.is_missed(view, me);
        let spell = &mut self.spell;
        spell.views = spell.views.saturating_add(1);
        if spell.views.is_multiple_of(ROUND) {
            let was_tried = spell.began + span <= now;
            spell.overtime += u32::from(is_stalled && was_tried && (spell.was_late || is_missed));
            (spell.began, spell.was_late, spell.was_block_late) = (now, false, false);
        }
        self.review(view);
    }

    pub fn was_late(&mut self) {
        self.spell.was_late = true;
    }

    pub fn block_was_late(&mut self) {
        (self.spell.was_late, self.spell.was_block_late) = (true, true);
    }

    pub fn was_block_late(&self) -> bool {
        self.spell.was_block_late
    }

    /// Whether `view` is part of a [long run](LONG_RUN) that some peer is missing.
    pub fn is_missed(&self, view: u64, me: u8) -> bool {
        let is_out = |peer: u8| peer != me && self.is_out(peer, view);
        let is_run = self.notarized + LONG_RUN < view && self.leaders_within(LONG_RUN, view) == 0;
        (is_run || self.leaders_within(LONG_PILE, view) == 0) && (0..REPLICAS as u8).any(is_out)
    }

    fn is_out(&self, peer: u8, view: u64) -> bool {
        self.present[usize::from(peer)] + ABSENT_VIEWS < view
    }

    /// Notes that a peer's link has closed. It may be back within one long view.
    pub fn hung_up(&mut self, peer: u8) {
        self.present[usize::from(peer)] = 0;
    }

    /// Notes that a peer takes part in `view`, which we are in.
    pub fn took_part(&mut self, peer: u8, view: u64, now: Duration) {
        let was_out = self.is_out(peer, view);
        let (peer, spell) = (usize::from(peer), &mut self.spell);
        self.present[peer] = view;
        if was_out && spell.comebacks[peer] < spell.overtime + u32::from(spell.was_late) {
            (spell.overtime, spell.was_late) = (spell.comebacks[peer], false);
            spell.comebacks[peer] += 1;
            spell.cancelled = Some(now);
        }
    }

    /// How often the wait for a leader has doubled.
    pub fn rounds(&self) -> u32 {
        self.spell.views / ROUND
    }

    /// How often the time for a whole view has.
    pub fn overtime(&self) -> u32 {
        self.spell.overtime
    }

    /// When a peer last cancelled overtime.
    pub fn cancelled(&self) -> Option<Duration> {
        self.spell.cancelled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPAN: Duration = Duration::from_secs(9);

    /// A stall of five rounds with late votes, in which each view takes this long.
    fn stall(view_time: Duration) -> Plain {
        let mut plain = Plain::default();
        for count in 1..=5 * ROUND {
            let (view, now) = (100 + u64::from(count), view_time * count);
            (1..REPLICAS as u8).for_each(|peer| plain.took_part(peer, view, now));
            plain.was_late();
            plain.entered_view(view, 0, SPAN, now);
        }
        plain
    }

    #[test]
    fn rounds_that_are_too_quick_to_try_overtime_do_not_double_it() {
        assert_eq!([SPAN / ROUND, SPAN / ROUND / 2].map(|it| stall(it).overtime()), [5, 0]);
    }

    #[test]
    fn a_peer_that_restarts_within_one_view_cancels_it() {
        let mut plain = stall(SPAN);
        plain.hung_up(1);
        plain.took_part(1, plain.present[2], SPAN * 50);
        assert_eq!(plain.overtime(), 0);
    }
}

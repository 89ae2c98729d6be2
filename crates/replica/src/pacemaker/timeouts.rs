//! When to give up on a view.
//!
//! The engine's own timeouts are fixed and count from the start of a view. These know when the
//! next block is due, and skip at once a leader that is known to be gone. Giving up too early can
//! waste a view, and never more, since the first four rows apply only [while the shard has a pulse](super::plain).
//! A closed link is no guess, and counts at all times.
//!
//! | The leader | Is waited for |
//! |---|---|
//! | Has a bad [reputation](super::reputation) | Not at all |
//! | Missed its last turn, and has been silent for two views | Not at all |
//! | Is two views behind a quorum with its votes | Not at all |
//! | Is one view behind | Until its block is [a little late](super::Pace::short_patience) |
//! | Has closed its link | Not at all |
//! | Any other | For all of the [patience](super::Pace::patience) |
//!
//! A plan and a header each earn more time, but nothing that a leader sends takes its view beyond
//! [a bound](super::Pace::longest_view) that counts from when the view was entered.
//!
//! Only broadcast votes show who is behind. With them, a replica that loses power costs a whole wait
//! only if it does so between its last vote and its own proposal. While this replica lags, a peer that
//! has lately voted is neither silent nor behind.
//!
//! Replicas differ in their [overtime](super::plain). One that gave up alone could leave the view without a quorum, and
//! the others would wait in vain. So while f + 1 peers hold out, a replica only says that it is **out of time**, and
//! can still vote for the block. A replica is out of time too when f + 1 peers are. So five correct replicas all give up, or none does.

use std::time::Duration;

use tallyport_net::Clock;
use tallyport_protocol::{FAULTS, QUORUM, REPLICAS, Vote, VoteKind, Voting, leaders};

use super::{Pacemaker, Progress, Schedule, pace::PILED_INTERVAL};
use crate::{chain::Chain, messages::Waiting};

/// A replica that is not heard for this many views may be gone.
const SILENT_VIEWS: u64 = 2;

#[derive(Default)]
pub(super) struct Timeouts {
    /// When the present view began here.
    entered: Duration,
    /// The latest view that has lasted longer than it could have without overtime.
    overran: u64,
    /// The latest view for which our time is over.
    out_of_time: u64,
    /// The latest view given up on, and when.
    abandoned: (u64, Duration),
    /// The latest view whose block we have voted for.
    voted: u64,
    /// The latest view whose leader has been timed.
    timed: u64,
    /// The latest view in which each peer was heard to vote, in that view or the one before.
    heard_in: [u64; REPLICAS],
    /// When each peer's last vote came, whatever its view.
    heard_at: [Duration; REPLICAS],
    /// Whether each peer's link has closed since it last voted, or said that it waits.
    hung_up: [bool; REPLICAS],
    /// The latest view for which each peer is out of time.
    gave_up: [u64; REPLICAS],
    nullified: [u64; REPLICAS],
    pub voted_at: Duration,
}

/// What to do about the present view.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    WaitUntil(Duration),
    GiveUp,
}

impl Pacemaker {
    /// Notes that the engine has started, and with it the first view.
    pub fn started(&mut self, now: Duration) {
        self.timeouts.entered = now;
    }

    pub fn entered_view(&mut self, view: u64, final_view: u64, now: Duration) {
        let took = now.saturating_sub(self.timeouts.entered);
        self.timeouts.entered = now;
        self.pace.entered_view(view, final_view, took);
        let has_overrun = self.timeouts.overran == view - 1;
        let needed = if has_overrun { self.pace.doublings_for(took) } else { 0 };
        self.plain.turn_needed(leaders::leader(self.me.shard, view - 1), needed);
        self.plain.entered_view(
            view,
            self.me.index,
            self.pace.overtime(self.plain.overtime()),
            now,
        );
    }

    /// Notes that we have voted for the block of this view.
    pub fn voted(&mut self, view: u64) {
        self.timeouts.voted = view;
    }

    pub fn voted_at(&mut self, now: Duration) { self.timeouts.voted_at = now; }
    /// Notes that the block of this view has a quorum's votes.
    pub fn notarized(&mut self, view: u64) {
        self.plain.notarized = self.plain.notarized.max(view);
        self.note_if_hasty(view);
    }

    /// To give up on a block that gets its quorum shows that some vote was late. It may be our own,
    /// and then no peer's vote shows it.
    fn note_if_hasty(&mut self, view: u64) {
        if (self.plain.notarized, self.timeouts.abandoned.0) == (view, view) {
            self.plain.was_late();
        }
    }

    /// Notes that the block of `its_view` has come, while we are in `view`. Peers may have ended its view before we gave up.
    pub fn heard_proposal(&mut self, its_view: u64, view: u64) {
        if its_view < view || its_view <= self.timeouts.abandoned.0 {
            self.plain.block_was_late();
        }
    }

    /// What to tell our peers while we are in `view`, if they need to know.
    pub fn waiting(&self, view: u64) -> Option<Waiting> {
        let is_out_of_time = self.timeouts.out_of_time == view;
        let is_told =
            self.plain.overtime() > 0 || (is_out_of_time && self.timeouts.abandoned.0 < view);
        is_told.then(|| Waiting {
            view,
            is_out_of_time,
            was_block_late: self.plain.was_block_late(),
        })
    }

    /// Notes how a peer waits, while we are in `view`. It is there, although liars may keep it from ever voting.
    pub fn heard_waiting(&mut self, peer: u8, waiting: Waiting, view: u64, clock: &dyn Clock) {
        let (timeouts, index) = (&mut self.timeouts, usize::from(peer));
        timeouts.hung_up[index] = false;
        if waiting.is_out_of_time {
            timeouts.gave_up[index] = waiting.view;
        } else {
            self.plain.heard_patient(peer, view);
        }
        // A liar gains no more by saying so than by a late vote.
        if waiting.was_block_late {
            self.plain.was_late();
        }
        self.heard_in_view(peer, waiting.view, view, clock);
    }

    /// Notes what a peer's vote says about [overtime](super::plain).
    pub fn weigh_vote(&mut self, peer: u8, vote: &Vote, view: u64, clock: &dyn Clock) {
        if matches!(vote.kind, VoteKind::Notarize { .. }) && vote.view <= self.timeouts.abandoned.0
        {
            self.plain.was_late();
        }
        self.heard_in_view(peer, vote.view, view, clock);
    }

    /// Notes that a peer is in `its_view`, while we are in `view`. One with a wrong clock is as good as out.
    fn heard_in_view(&mut self, peer: u8, its_view: u64, view: u64, clock: &dyn Clock) {
        if (view..=view + 1).contains(&its_view) && !self.is_misdated(peer, clock) {
            self.plain.took_part(peer, view, clock.elapsed());
        }
    }

    /// Notes a peer's vote, which came while we were in `view`.
    pub fn heard_vote(&mut self, peer: u8, vote: &Vote, view: u64, chain: &Chain, now: Duration) {
        let timeouts = &mut self.timeouts;
        timeouts.heard_at[usize::from(peer)] = now;
        if vote.kind == VoteKind::Nullify {
            timeouts.gave_up[usize::from(peer)] = vote.view;
            timeouts.nullified[usize::from(peer)] = vote.view;
        }
        // A vote for a view long past does not show that its sender is ready to lead.
        let heard_in = &mut timeouts.heard_in[usize::from(peer)];
        *heard_in = view.min(vote.view.saturating_add(1)).max(*heard_in);
        timeouts.hung_up[usize::from(peer)] = false;

        // The present view's leader is timed by the vote that names its proposal, however late that is.
        let names_proposal = matches!(vote.kind, VoteKind::Notarize { .. })
            && leaders::leader(self.me.shard, vote.view) == peer;
        // One that may have paused for overtime is not late.
        let may_have_paused = chain.is_piled() && self.plain.overtime() > 0;
        if names_proposal && vote.view == view && timeouts.timed < view && !may_have_paused {
            timeouts.timed = view;
            let took = now.saturating_sub(timeouts.entered);
            self.pace.leader_took(peer, &chain.newest_before(view), took);
        }
    }

    /// The peers that have last voted to nullify this view, or said that they are out of time for it.
    pub fn quitters(&self, view: u64) -> impl Iterator<Item = u8> {
        (0..REPLICAS as u8).filter(move |&peer| self.timeouts.gave_up[usize::from(peer)] == view)
    }

    pub fn hung_up(&mut self, peer: u8) {
        self.timeouts.hung_up[usize::from(peer)] = true;
        self.plain.hung_up(peer);
        self.clocks.hung_up(peer);
    }

    /// Whether some peer may come back in the middle of a view.
    pub fn has_any_hung_up(&self) -> bool {
        self.timeouts.hung_up.contains(&true)
    }

    /// Whether it was time, at `now`, to give up on the present view.
    pub fn watch_view(
        &mut self,
        chain: &Chain,
        clock: &dyn Clock,
        progress: Progress,
        now: Duration,
    ) -> Verdict {
        self.plain.saw_final(chain.tip());
        self.plain.review(progress.view);
        let schedule = self.schedule(chain, clock, progress);
        let Progress { view, can_show_entry, .. } = progress;
        let leader = leaders::leader(self.me.shard, view);
        let has_no_chance = chain.proposal(view).is_none() && schedule.is_passed_over(leader, view);
        let nullified = self.timeouts.nullified.iter().filter(|&&it| it == view).count();
        let (bound, overtime) = match self.timeouts.abandoned {
            // An engine that was still starting did not hear us. One that did just repeats its vote.
            (abandoned, when) if abandoned == view => {
                (when + self.pace.heartbeat() + self.pace.patience(), Duration::ZERO)
            }
            // Without these no quorum is left for the view, and they wait for us to say so too. A peer
            // that only seems to be gone does not count: it must have time to vote, or it would stay so.
            _ if super::x("C") && nullified > FAULTS => (now, now),
            _ if !super::x("C") && self.quitters(view).count() > FAULTS => (now, now),
            _ if has_no_chance || self.timeouts.out_of_time == view => (now, now),
            _ if chain.proposal(view).is_some_and(|(_, is_invalid)| is_invalid) => (now, now),
            _ if super::x("B") => (self.timeouts.entered + Duration::from_secs(5), Duration::ZERO),
            _ if super::x("C") => (schedule.view_deadline(view).max(self.timeouts.voted_at + self.pace.collection_time()), Duration::ZERO),
            _ => (schedule.view_deadline(view), schedule.overtime_deadline(view)),
        };
        // Peers may be stuck in the view before. Unless we can show them its end, our vote must have the engine do so.
        let must_agree =
            self.timeouts.abandoned.0 < view && can_show_entry && if super::x("C") { !has_no_chance && nullified <= FAULTS && self.quitters(view).count() < QUORUM - 1 } else { self.do_peers_hold_out(view) };
        // To agree takes a crossing, which must not lengthen the view.
        let ahead = if must_agree { self.pace.crossing() } else { Duration::ZERO };
        let [bound, overtime] = [bound, overtime].map(|it| it.saturating_sub(ahead));
        if bound > now {
            return Verdict::WaitUntil(bound);
        }
        if overtime > now {
            self.timeouts.overran = view;
            return Verdict::WaitUntil(overtime);
        }
        self.timeouts.out_of_time = view;
        if must_agree {
            return Verdict::WaitUntil(now + self.pace.heartbeat());
        }
        tracing::debug!(view, waited = ?now.saturating_sub(self.timeouts.entered), "giving up");
        self.timeouts.abandoned = (view, now);
        self.note_if_hasty(view);
        if has_no_chance {
            self.reputation.pass_over(leader, view);
        }
        Verdict::GiveUp
    }

    /// Whether f + 1 peers have overtime, and may have some left for this view.
    fn do_peers_hold_out(&self, view: u64) -> bool {
        let holds_out =
            |&peer: &usize| self.plain.is_patient(peer) && self.timeouts.gave_up[peer] != view;
        (0..REPLICAS).filter(holds_out).count() > FAULTS
    }
}

impl Schedule<'_> {
    /// When our time for a view is over, if there is no overtime.
    fn view_deadline(&self, view: u64) -> Duration {
        let entered = self.pacemaker.timeouts.entered;
        let due = self.chain.possible_parents(view).map(|parent| {
            let expected = self.pace().expected_after(&parent) + self.pace().vacancy(&parent, view);
            let wait =
                if parent.is_busy { expected } else { expected.max(self.pace().heartbeat()) };
            parent.arrived.min(entered) + wait
        });
        // On a pile the leader may have had to fetch its parent, and then it pauses from when its turn came.
        let pause = if self.chain.is_piled() { PILED_INTERVAL } else { Duration::ZERO };
        let due = due.fold(entered + pause, Duration::max);
        let (usual, longest) =
            (self.usual_deadline(view, due), self.pace().longest_view(due - entered));
        if self.pacemaker.is_plain(view) {
            self.plain_deadline(view, due, usual, longest)
        } else {
            usual.min(entered + longest)
        }
    }

    /// When to give up on a view whose block was due at this time, going by how fast the shard has been.
    fn usual_deadline(&self, view: u64, due: Duration) -> Duration {
        if let Some((arrived, _)) = self.chain.proposal(view) {
            return self.pacemaker.timeouts.entered.max(arrived) + self.pace().voting_time();
        }
        // A leader that has sent its plan is alive, and executing what took us until then.
        let planned = self.chain.speculated(view).map_or(Duration::ZERO, |plan| plan.ready);
        let is_behind = self.views_behind(leaders::leader(self.pacemaker.me.shard, view)) > 0;
        let patience = match is_behind && !self.pacemaker.is_plain(view) {
            true => self.pace().short_patience(),
            false => self.pace().patience(),
        };
        due.max(planned) + patience
    }

    /// The same in plain mode, which is never sooner. The leader may build on a parent that we have not
    /// seen, or have to fetch one that we have, so it has at least a heartbeat.
    fn plain_deadline(
        &self,
        view: u64,
        due: Duration,
        usual: Duration,
        longest: Duration,
    ) -> Duration {
        let entered = self.pacemaker.timeouts.entered;
        let patience = self.pace().plain_patience(self.pacemaker.plain.rounds());
        let has_begun =
            self.chain.proposal(view).is_some() || self.chain.speculated(view).is_some();
        let due = due.max(entered + self.pace().heartbeat());
        usual.max(due + patience * if has_begun { 2 } else { 1 }).min(entered + longest)
    }

    /// When a view's overtime is over.
    fn overtime_deadline(&self, view: u64) -> Duration {
        let Pacemaker { timeouts, plain, me, .. } = self.pacemaker;
        let Timeouts { entered, voted, heard_at, .. } = timeouts;
        // A replica that got such a block from now on would not vote for it.
        let is_overdue = || {
            let life = self.chain.executed_proposal(view).and_then(|it| self.chain.timeliness(&it));
            life.is_some_and(|(life, _)| {
                self.pacemaker.is_overdue(self.clock, life, self.clock.elapsed())
            })
        };
        // A block may be as slow as a vote. But a leader that has long been silent has sent none.
        let leader = leaders::leader(me.shard, view);
        let is_alive = *voted == view || leader == me.index;
        let since = if is_alive { *entered } else { heard_at[usize::from(leader)].min(*entered) };
        let overtime = (plain.overtime() > 0 && !is_overdue())
            .then(|| since + self.pace().overtime(plain.overtime()));
        // The vote that cancelled overtime may be the very one that the view was waiting for.
        let last_vote = plain.cancelled().filter(|_| *voted == view);
        let last_vote = last_vote.map(|then| then + self.pace().collection_time());
        overtime.max(last_vote).unwrap_or_default()
    }

    /// Whether the leader of `view` is not waited for at all.
    fn is_passed_over(&self, leader: u8, view: u64) -> bool {
        if self.pacemaker.is_plain(view) {
            return self.pacemaker.timeouts.hung_up[usize::from(leader)];
        }
        self.is_gone(leader) || self.is_excluded(leader, view)
    }

    /// By how many views the votes of a quorum are newer than this peer's, as far as we can tell. A
    /// replica that has itself been away has heard nobody, and so finds nobody behind.
    fn views_behind(&self, peer: u8) -> u64 {
        let is_shown = self.pacemaker.network.timing().voting == Voting::Broadcast;
        if peer == self.pacemaker.me.index || !is_shown || self.may_lag(peer) {
            return 0;
        }
        let mut heard_in = self.pacemaker.timeouts.heard_in;
        heard_in[usize::from(self.pacemaker.me.index)] = self.progress.view;
        let quorum = *heard_in.select_nth_unstable(REPLICAS - QUORUM).1;
        quorum.saturating_sub(self.pacemaker.timeouts.heard_in[usize::from(peer)])
    }

    /// Whether a peer has voted so lately that it may only be [lagging](super::lag) as we are. Views
    /// that are skipped pass in no time, so by them alone each skip would make the next leader seem behind.
    fn may_lag(&self, peer: u8) -> bool {
        self.clock.elapsed()
            < self.pacemaker.timeouts.heard_at[usize::from(peer)] + self.pace().leeway()
    }

    fn is_excluded(&self, leader: u8, view: u64) -> bool {
        let present = (0..REPLICAS as u8).filter(|&index| !self.is_gone(index));
        let seats = (present.clone().count() + FAULTS).saturating_sub(REPLICAS);
        let is_finalizing = view <= self.chain.tip().view + FAULTS as u64 + 1;
        leader != self.pacemaker.me.index
            && is_finalizing
            && self.pacemaker.reputation.excludes(leader, view, present, seats)
    }

    pub(super) fn is_gone(&self, peer: u8) -> bool {
        let Timeouts { heard_in, hung_up, .. } = &self.pacemaker.timeouts;
        let is_absent = self.chain.tip().absent & (1 << peer) != 0;
        let is_silent =
            heard_in[usize::from(peer)] + SILENT_VIEWS < self.progress.view && !self.may_lag(peer);
        let is_behind = self.views_behind(peer) >= SILENT_VIEWS;
        peer != self.pacemaker.me.index
            && (hung_up[usize::from(peer)] || (is_absent && is_silent) || is_behind)
    }
}

//! When to give up on a view.
//!
//! The engine's own timeouts are fixed and count from the start of a view. These know when the
//! next block is due, and skip at once a leader that is known to be gone. Giving up too early can
//! waste a view, and never more.
//!
//! | The leader | Is waited for |
//! |---|---|
//! | Has closed its link, or has a bad [reputation](super::reputation) | Not at all |
//! | Missed its last turn, and has been silent for two views | Not at all |
//! | Is two views behind a quorum with its votes | Not at all |
//! | Is one view behind | Until its block is a little late |
//! | Any other | For all of the [patience](super::Pace::patience) |
//!
//! Only broadcast votes show who is behind. With them, a replica that loses power costs a whole wait
//! only if it does so between its last vote and its own proposal. While this replica lags, a peer that
//! has lately voted is neither silent nor behind.

use std::time::Duration;

use tallyport_net::Clock;
use tallyport_protocol::{FAULTS, QUORUM, REPLICAS, Vote, VoteKind, Voting, leaders};

use super::{Pacemaker, Progress, Schedule};
use crate::chain::Chain;

/// A replica that is not heard for this many views may be gone.
const SILENT_VIEWS: u64 = 2;

#[derive(Default)]
pub(super) struct Timeouts {
    /// When the present view began here.
    entered: Duration,
    /// The latest view given up on, and when.
    abandoned: (u64, Duration),
    /// The latest view whose leader has been timed.
    timed: u64,
    /// The latest view in which each peer was heard to vote, in that view or the one before.
    heard_in: [u64; REPLICAS],
    /// When each peer's last vote came, whatever its view.
    heard_at: [Duration; REPLICAS],
    /// Whether each peer's link has closed since.
    hung_up: [bool; REPLICAS],
    /// The latest view that each peer has given up on.
    gave_up: [u64; REPLICAS],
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

    pub fn entered_view(&mut self, views_since_final: u64, now: Duration) {
        let took = now.saturating_sub(self.timeouts.entered);
        self.timeouts.entered = now;
        self.pace.entered_view(views_since_final, took);
    }

    /// Notes a peer's vote, which came while we were in `view`.
    pub fn heard_vote(&mut self, peer: u8, vote: &Vote, view: u64, chain: &Chain, now: Duration) {
        let timeouts = &mut self.timeouts;
        timeouts.heard_at[usize::from(peer)] = now;
        if vote.kind == VoteKind::Nullify {
            timeouts.gave_up[usize::from(peer)] = vote.view;
        }
        // A vote for a view long past does not show that its sender is ready to lead.
        let heard_in = &mut timeouts.heard_in[usize::from(peer)];
        *heard_in = view.min(vote.view.saturating_add(1)).max(*heard_in);
        timeouts.hung_up[usize::from(peer)] = false;

        // The present view's leader is timed by the vote that names its proposal, however late that is.
        let names_proposal = matches!(vote.kind, VoteKind::Notarize { .. })
            && leaders::leader(self.me.shard, vote.view) == peer;
        if names_proposal && vote.view == view && timeouts.timed < view {
            timeouts.timed = view;
            let took = now.saturating_sub(timeouts.entered);
            self.pace.leader_took(peer, &chain.newest_before(view), took);
        }
    }

    /// The peers whose latest vote to nullify is for this view.
    pub fn quitters(&self, view: u64) -> impl Iterator<Item = u8> {
        (0..REPLICAS as u8).filter(move |&peer| self.timeouts.gave_up[usize::from(peer)] == view)
    }

    pub fn hung_up(&mut self, peer: u8) {
        self.timeouts.hung_up[usize::from(peer)] = true;
    }

    /// Whether it was time, at `now`, to give up on the present view.
    pub fn watch_view(
        &mut self,
        chain: &Chain,
        clock: &dyn Clock,
        progress: Progress,
        now: Duration,
    ) -> Verdict {
        let (schedule, view) = (self.schedule(chain, clock, progress), progress.view);
        let leader = leaders::leader(self.me.shard, view);
        let has_no_chance = chain.proposal(view).is_none()
            && (schedule.is_gone(leader) || schedule.is_excluded(leader, view));
        let deadline = match self.timeouts.abandoned {
            // An engine that was still starting did not hear us. One that did just repeats its vote.
            (abandoned, when) if abandoned == view => {
                when + self.pace.heartbeat() + self.pace.patience()
            }
            _ if has_no_chance => now,
            _ => schedule.view_deadline(view),
        };
        if deadline > now {
            return Verdict::WaitUntil(deadline);
        }
        tracing::debug!(view, waited = ?now.saturating_sub(self.timeouts.entered), "giving up");
        self.timeouts.abandoned = (view, now);
        if has_no_chance {
            self.reputation.pass_over(leader, view);
        }
        Verdict::GiveUp
    }
}

impl Schedule<'_> {
    fn view_deadline(&self, view: u64) -> Duration {
        let entered = self.pacemaker.timeouts.entered;
        // Without these no quorum is left for the view, and they wait for us to say so too. A peer
        // that only seems to be gone does not count: it must have time to vote, or it would stay so.
        if self.pacemaker.quitters(view).count() > FAULTS {
            return entered;
        }
        if let Some((arrived, is_invalid)) = self.chain.proposal(view) {
            let wait = if is_invalid { Duration::ZERO } else { self.pace().voting_time(view) };
            return entered.max(arrived) + wait;
        }
        let due = self.chain.possible_parents(view).map(|parent| {
            let expected = self.pace().expected_after(&parent) + self.pace().vacancy(&parent, view);
            let wait =
                if parent.is_busy { expected } else { expected.max(self.pace().heartbeat()) };
            parent.arrived + wait
        });
        // A leader that has sent its plan is alive, and executing what took us until then.
        let planned = self.chain.speculated(view).map_or(Duration::ZERO, |plan| plan.ready);
        let patience = match self.views_behind(leaders::leader(self.pacemaker.me.shard, view)) {
            0 => self.pace().patience(),
            _ => self.pace().patience() / 4 + self.pace().crossing(),
        };
        due.fold(entered.max(planned), Duration::max) + patience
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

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

use tallyport_protocol::{FAULTS, QUORUM, REPLICAS, Vote, VoteKind, Voting, leaders};

use crate::node::Node;

/// A replica that is not heard for this many views may be gone.
const SILENT_VIEWS: u64 = 2;

/// How long before its proposal is due a proposer stops coalescing its wake-ups, and reads what has come.
const WAKE_AHEAD: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct Timeouts {
    /// When the present view began here.
    pub entered: Duration,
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

impl Timeouts {
    /// Notes a peer's vote, which came while we were in `view`.
    pub fn heard(&mut self, peer: u8, vote: &Vote, view: u64, now: Duration) {
        self.heard_at[usize::from(peer)] = now;
        if vote.kind == VoteKind::Nullify {
            self.gave_up[usize::from(peer)] = vote.view;
        }
        // A vote for a view long past does not show that its sender is ready to lead.
        let heard_in = &mut self.heard_in[usize::from(peer)];
        *heard_in = view.min(vote.view.saturating_add(1)).max(*heard_in);
        self.hung_up[usize::from(peer)] = false;
    }

    /// The peers whose latest vote to nullify is for this view.
    pub fn quitters(&self, view: u64) -> impl Iterator<Item = u8> {
        (0..REPLICAS as u8).filter(move |&peer| self.gave_up[usize::from(peer)] == view)
    }

    pub fn hung_up(&mut self, peer: u8) {
        self.hung_up[usize::from(peer)] = true;
    }
}

impl Node {
    /// Times the present view's leader by the vote that names its proposal, however late that is.
    pub(crate) fn time_leader(&mut self, peer: u8, &Vote { view, kind, .. }: &Vote) {
        let names_proposal = matches!(kind, VoteKind::Notarize { .. })
            && leaders::leader(self.me.shard, view) == peer;
        if names_proposal && view == self.consensus.view && self.timeouts.timed < view {
            self.timeouts.timed = view;
            let took = self.clock.elapsed().saturating_sub(self.timeouts.entered);
            self.pace.leader_took(peer, &self.chain.newest_before(view), took);
        }
    }

    /// Gives up on the present view if it is time to, or else returns when it will be.
    pub(crate) fn watch_view(&mut self, now: Duration) -> Option<Duration> {
        let (engine, view) = (self.consensus.engine.as_ref()?, self.consensus.view);
        // While it saves a vote, the engine may be in a view that it has not told us of.
        if engine.is_saving_vote() {
            return None;
        }
        let leader = leaders::leader(self.me.shard, view);
        let has_no_chance = self.chain.proposal(view).is_none()
            && (self.is_gone(leader) || self.is_excluded(leader, view));
        let deadline = match self.timeouts.abandoned {
            // An engine that was still starting did not hear us. One that did just repeats its vote.
            (abandoned, when) if abandoned == view => {
                when + self.pace.heartbeat() + self.pace.patience()
            }
            _ if has_no_chance => now,
            _ => self.view_deadline(view),
        };
        if deadline > now {
            return Some(deadline);
        }
        tracing::debug!(view, waited = ?now.saturating_sub(self.timeouts.entered), "giving up");
        engine.give_up();
        self.timeouts.abandoned = (view, now);
        if has_no_chance {
            self.reputation.pass_over(leader, view);
        }
        None
    }

    fn view_deadline(&self, view: u64) -> Duration {
        let entered = self.timeouts.entered;
        // Without these no quorum is left for the view, and they wait for us to say so too. A peer
        // that only seems to be gone does not count: it must have time to vote, or it would stay so.
        if self.timeouts.quitters(view).count() > FAULTS {
            return entered;
        }
        if let Some((arrived, is_invalid)) = self.chain.proposal(view) {
            let wait = if is_invalid { Duration::ZERO } else { self.pace.voting_time(view) };
            return entered.max(arrived) + wait;
        }
        let due = self.chain.possible_parents(view).map(|parent| {
            let expected = self.pace.expected_after(&parent) + self.pace.vacancy(&parent, view);
            let wait = if parent.is_busy { expected } else { expected.max(self.pace.heartbeat()) };
            parent.arrived + wait
        });
        // A leader that has sent its plan is alive, and executing what took us until then.
        let planned = self.speculations.valid(view).map_or(Duration::ZERO, |plan| plan.ready);
        let patience = match self.views_behind(leaders::leader(self.me.shard, view)) {
            0 => self.pace.patience(),
            _ => self.pace.patience() / 4 + self.pace.crossing(),
        };
        due.fold(entered.max(planned), Duration::max) + patience
    }

    /// By how many views the votes of a quorum are newer than this peer's, as far as we can tell. A
    /// replica that has itself been away has heard nobody, and so finds nobody behind.
    fn views_behind(&self, peer: u8) -> u64 {
        let is_shown = self.network.timing().voting == Voting::Broadcast;
        if peer == self.me.index || !is_shown || self.may_lag(peer) {
            return 0;
        }
        let mut heard_in = self.timeouts.heard_in;
        heard_in[usize::from(self.me.index)] = self.consensus.view;
        let quorum = *heard_in.select_nth_unstable(REPLICAS - QUORUM).1;
        quorum.saturating_sub(self.timeouts.heard_in[usize::from(peer)])
    }

    /// Whether a peer has voted so lately that it may only be [lagging](super::lag) as we are. Views
    /// that are skipped pass in no time, so by them alone each skip would make the next leader seem behind.
    fn may_lag(&self, peer: u8) -> bool {
        self.clock.elapsed() < self.timeouts.heard_at[usize::from(peer)] + self.pace.leeway()
    }

    fn is_excluded(&self, leader: u8, view: u64) -> bool {
        let present = (0..REPLICAS as u8).filter(|&index| !self.is_gone(index));
        let seats = (present.clone().count() + FAULTS).saturating_sub(REPLICAS);
        let is_finalizing = view <= self.chain.tip().view + FAULTS as u64 + 1;
        leader != self.me.index
            && is_finalizing
            && self.reputation.excludes(leader, view, present, seats)
    }

    pub(crate) fn is_gone(&self, peer: u8) -> bool {
        let Timeouts { heard_in, hung_up, .. } = &self.timeouts;
        let is_absent = self.chain.tip().absent & (1 << peer) != 0;
        let is_silent =
            heard_in[usize::from(peer)] + SILENT_VIEWS < self.consensus.view && !self.may_lag(peer);
        let is_behind = self.views_behind(peer) >= SILENT_VIEWS;
        peer != self.me.index
            && (hung_up[usize::from(peer)] || (is_absent && is_silent) || is_behind)
    }

    /// Until when frames from outside the shard can wait: if we are one of the next two proposers,
    /// until just before the next proposal.
    pub(crate) fn coalesce_until(&self) -> Option<Duration> {
        let (engine, view) = (self.consensus.engine.as_ref()?, self.consensus.view);
        let is_quiet = !engine.is_saving_vote() && self.chain.proposal(view).is_none();
        let parent = self.chain.newest_before(view);
        let place = self.next_proposers().iter().position(|&index| index == self.me.index)?;
        // The second wakes in time to pass on what was meant for the first.
        let ahead = WAKE_AHEAD + self.pace.crossing() * 3 * place as u32;
        (is_quiet && parent.is_busy).then(|| self.due_after(&parent, view).saturating_sub(ahead))
    }
}

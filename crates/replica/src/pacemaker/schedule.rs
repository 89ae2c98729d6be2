//! Who proposes next, and when.

use std::time::Duration;

use tallyport_net::Clock;
use tallyport_protocol::{Digest, FAULTS, REPLICAS, leaders};

use super::{Pace, Pacemaker, pace::PILED_INTERVAL};
use crate::chain::{Chain, Sighting};

/// How long before its proposal is due a proposer stops coalescing its wake-ups, and reads what has come.
const WAKE_AHEAD: Duration = Duration::from_millis(3);

/// So many views without a final block cost a peer that has missed them next to nothing.
const LONG_PILE: u64 = 256;

/// How far consensus has got at this replica.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// The view that the engine is in.
    pub view: u64,
    pub is_voting: bool,
    /// Whether a peer that is behind would be sent the certificate by which we entered that view.
    pub can_show_entry: bool,
    /// The view and the weight of a block that we have built ahead of our turn.
    pub built: Option<(u64, u32)>,
}

/// What the pacemaker foresees, given the chain and the time. It changes nothing.
#[derive(Clone, Copy)]
pub(crate) struct Schedule<'a> {
    pub(super) pacemaker: &'a Pacemaker,
    pub(super) chain: &'a Chain,
    pub(super) clock: &'a dyn Clock,
    pub(super) progress: Progress,
}

impl Schedule<'_> {
    pub fn pace(&self) -> &Pace {
        &self.pacemaker.pace
    }

    /// See [`Pacemaker::date_ms`].
    pub fn date_ms(&self) -> u64 {
        self.pacemaker.date_ms(self.clock)
    }

    /// The two replicas that are likely to propose next.
    fn next_proposers(&self) -> [u8; 2] {
        let mut upcoming = self.upcoming_leaders();
        [(); 2].map(|()| upcoming.next().expect("the rotation has no end"))
    }

    /// The first two that a message from here can reach before they propose. A busy shard's leader
    /// proposes on time, and the news of that is itself a crossing late. The child of a full block is
    /// built ahead, as soon as its leader has executed what we have.
    pub fn reachable_proposers(&self) -> [u8; 2] {
        let (Pacemaker { network, me, .. }, view) = (self.pacemaker, self.open_view());
        let parent = self.chain.newest_before(view);
        let is_built_ahead =
            self.planned_weight(view - 1).is_some_and(|it| self.pacemaker.is_full(it));
        let mut upcoming = self.upcoming_leaders().peekable();
        upcoming.next_if(|&leader| {
            let way_ms = network.way_ms(*me, me.shard.replica(leader));
            let arrival = self.clock.elapsed() + Duration::from_millis(way_ms);
            (is_built_ahead && leader != me.index)
                || (way_ms > 0
                    && self.pace().is_busy(&parent)
                    && self.due_after(&parent, view) <= arrival)
        });
        [(); 2].map(|()| upcoming.next().expect("the rotation has no end"))
    }

    /// Whether the latest block that is known to have been chosen is ours. Peers may not know of it yet.
    pub fn has_just_proposed(&self) -> bool {
        leaders::leader(self.pacemaker.me.shard, self.open_view() - 1) == self.pacemaker.me.index
    }

    /// The first view whose block is not known to have been chosen.
    fn open_view(&self) -> u64 {
        let is_chosen = |&view: &u64| {
            self.chain.proposal(view).is_some() || self.planned_weight(view).is_some()
        };
        let mut view = self.progress.view.max(self.chain.tip().view + 1);
        loop {
            let mut next = (view..).take(FAULTS + 1);
            match next.find(|&it| !self.pacemaker.expects_skip(self.chain, it)).filter(is_chosen) {
                Some(chosen) => view = chosen + 1,
                None => return view,
            }
        }
    }

    /// The weight of a view's block, from the moment at which it has been executed here.
    fn planned_weight(&self, view: u64) -> Option<u32> {
        let built = self.progress.built.filter(|&(its_view, _)| its_view == view);
        (self.chain.executed_proposal(view).map(|digest| self.chain.sighting(&digest).weight))
            .or_else(|| self.chain.speculated(view).map(|plan| plan.weight))
            .or(built.map(|(_, weight)| weight))
    }

    /// Without those that will be skipped. One that has only missed its last turn, as in an outage, will propose.
    fn upcoming_leaders(&self) -> impl Iterator<Item = u8> + use<> {
        let Pacemaker { timer, reputation, me, .. } = self.pacemaker;
        let gone = (0..REPLICAS as u8).filter(|&index| timer.is_gone(index));
        let benched =
            reputation.bench.leaders().filter(|it| self.chain.tip().absent & 1 << it != 0);
        let skipped = gone.chain(benched).fold(0, |skipped, index| skipped | 1 << index);
        leaders::upcoming(me.shard, self.open_view(), skipped)
    }

    /// The two reachable proposers, unless work can stay here.
    pub fn better_proposers(&self) -> Option<[u8; 2]> {
        let proposers = self.reachable_proposers();
        // A first proposer that waits for work would keep the second from its turn.
        let keepers = if self.is_busy() { 2 } else { 1 };
        (!proposers[..keepers].contains(&self.pacemaker.me.index) || !self.progress.is_voting)
            .then_some(proposers)
    }

    /// The next f + 1 proposers, of which one is correct, or as many as come before this replica.
    pub fn proposers_before_us(&self) -> Vec<u8> {
        let next = self.upcoming_leaders().take(FAULTS + 1);
        next.take_while(|&index| index != self.pacemaker.me.index).collect()
    }

    /// When a block was proposed, by our monotonic clock. Going by its own time keeps the interval
    /// regular, so that others can foresee it, but its leader's clock may be wrong either way.
    fn birth(&self, block: &Sighting) -> Duration {
        let age = Duration::from_millis(self.date_ms().saturating_sub(block.time_ms));
        let earliest =
            block.arrived.saturating_sub(self.pace().interval() / 2 + self.pace().crossing());
        self.clock.elapsed().saturating_sub(age).clamp(earliest, block.arrived)
    }

    /// When this block's child in `view` is due, if there is work for it.
    fn due_after(&self, parent: &Sighting, view: u64) -> Duration {
        if self.pacemaker.is_full(parent.weight) {
            return parent.arrived;
        }
        self.birth(parent) + self.pace().interval_after(parent) + self.pace().vacancy(parent, view)
    }

    /// When to propose a child of `parent`, which has been executed: when it is due, or after a
    /// parent with little work [on demand](super::demand).
    ///
    /// Our turn came at `asked`. The others wait from then at the latest, however late the parent reached us.
    pub fn proposal_time(&self, parent: Digest, view: u64, asked: Duration) -> Duration {
        let (demand, sighting) = (&self.pacemaker.demand, self.chain.sighting(&parent));
        let sighting = Sighting { arrived: sighting.arrived.min(asked), ..sighting };
        let mut paced = self.due_after(&sighting, view);
        // Liars can notarize each block at once, so only its leader can slow a pile that a peer is missing.
        if sighting.is_piled && view > self.chain.floor_view() + LONG_PILE {
            paced = paced.max(self.pacemaker.timer.last_moment(asked + PILED_INTERVAL));
        }
        if self.pace().is_busy(&sighting) {
            return paced;
        }
        let wanted = demand.own(view).into_iter().chain(demand.prompted(view));
        paced.max(wanted.fold(self.birth(&sighting) + self.pace().heartbeat(), Duration::min))
    }

    /// Whether the next block comes on time, with work or without.
    pub fn is_busy(&self) -> bool {
        self.pace().is_busy(&self.chain.newest_before(self.open_view()))
    }

    /// Whether the shard is short of room or of CPU.
    pub fn is_short(&self) -> bool {
        self.pacemaker.is_full(self.chain.newest_before(self.progress.view).weight)
            || !self.pace().leeway().is_zero()
    }

    /// The weight that each cooperative can count on in a block. While blocks have room, that is all of it.
    pub fn turn_weight(&self) -> u32 {
        let Pacemaker { network, me, .. } = self.pacemaker;
        let takers = if self.is_short() { network.residents(me.shard).len() } else { 1 };
        self.pacemaker.room() / takers.max(1) as u32
    }

    /// Until when frames from outside the shard can wait: if we are one of the next two proposers,
    /// until just before the next proposal.
    pub fn coalesce_until(&self) -> Option<Duration> {
        let view = self.progress.view;
        let is_quiet = self.chain.proposal(view).is_none();
        let parent = self.chain.newest_before(view);
        let place =
            self.next_proposers().iter().position(|&index| index == self.pacemaker.me.index)?;
        // The second wakes in time to pass on what was meant for the first.
        let ahead = WAKE_AHEAD + self.pace().crossing() * 3 * place as u32;
        (is_quiet && self.pace().is_busy(&parent))
            .then(|| self.due_after(&parent, view).saturating_sub(ahead))
    }
}

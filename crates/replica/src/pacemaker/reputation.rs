//! Leader reputation: which turns are bad, and how bad.
//!
//! A crashed leader is skipped because it is silent. A liar is not silent, and would cost time in every
//! rotation. So each replica judges every turn by the final chain, and gives up at once on the leaders that it has put on its
//! [bench](super::bench). The headers then call them absent, and clients and other shards send them nothing.
//!
//! | A turn that has | Benches its leader after |
//! |---|--:|
//! | A block that is invalid, or that put the date ahead. The date then stands still, and senders cannot aim | 1 |
//! | No final block, in the 10 s after an outage. The transfers that have waited cannot afford a second such turn | 1 |
//! | No final block. While a correct replica is out, liars can bring that about for any leader | 2 |
//! | Under an eighth of the usual requests, if a busy block follows | 3 |
//! | A block that became final two thirds of an interval later than usual (a whole one, if it is half full), or between sites is dated before its slot | 3 |
//! | No block, and a leader that has just gone | 5 |
//!
//! *Usual* is the median of the leaders' latest blocks, which f liars cannot move beyond the correct ones. Blocks are not compared in a shard
//! that is idle or very short of CPU, nor while senders may be aiming wrong, since they then differ by themselves.
//!
//! A leader that is absent already is blamed again only by a replica that has waited for it, or refused its block.
//! Otherwise replicas whose benches differ could keep it out for ever, each on the evidence of the others' votes.

use std::{mem, time::Duration};

use itertools::Itertools;
use tallyport_protocol::{Block, FAULTS, Header, PROMISE, QUORUM, REPLICAS, Timing, leaders};

use super::{
    bench::{BAR, Bench, Charge},
    timer::LIMIT,
};

/// The blame for each row of the table.
const FALSE: f32 = 2.5 * BAR;
const LOST: f32 = 0.7 * BAR;
const EMPTY: f32 = 0.6 * BAR;
const LATE: f32 = 0.4 * BAR;
const GONE: f32 = 0.24 * BAR;

/// A shard whose blocks usually have fewer counts as idle.
const BUSY_REQUESTS: usize = 8;

pub(super) struct Reputation {
    timing: Timing,
    pub bench: Bench,
    /// The latest view in which each leader is known to have a final block.
    led: [u64; REPLICAS],
    /// The latest view in which each leader has had its chance here.
    chances: [(u64, Chance); REPLICAS],
    /// Each leader's latest block.
    turns: [Turn; REPLICAS],
    latest: Latest,
    /// The latest view whose block upset the senders' aim, by its date or by whom it calls absent.
    upset: u64,
    /// The empty blocks since the last that was not. The work may just have ended.
    empty: Vec<Charge>,
    /// Until when the transfers that have waited through the latest outage are due.
    recovery_ends: Duration,
}

/// What came of a view that this replica did not skip.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Chance {
    /// Its block was late, or did not come.
    #[default]
    Awaited,
    CameInTime,
    Refused,
}

#[derive(Clone, Copy, Debug, Default)]
struct Turn {
    /// Liars can keep slices from a correct leader, but not these.
    requests: usize,
    /// From its parent's date to its becoming final. A leader can date its own block as it likes.
    took_ms: u64,
}

/// The latest final block.
#[derive(Clone, Copy, Default)]
struct Latest {
    absent: u8,
    time_ms: u64,
    work: u32,
    /// The date at which it became final here.
    final_ms: u64,
}

impl Reputation {
    pub fn new(timing: &Timing, spell: Duration) -> Self {
        let bench = Bench::new(spell);
        let (led, chances, turns, latest, upset, empty, recovery_ends) = Default::default();
        Self {
            timing: timing.clone(),
            bench,
            led,
            chances,
            turns,
            latest,
            upset,
            empty,
            recovery_ends,
        }
    }

    pub fn retime(&mut self, timing: &Timing) {
        self.timing = timing.clone();
    }

    /// Takes who was absent before this process began. One wasted turn benches those, even if a third leader fails too.
    pub fn recall(&mut self, &Header { absent, time_ms, .. }: &Header) {
        self.latest = Latest { absent, time_ms, ..self.latest };
        let were_absent = (0..REPLICAS as u8).filter(|index| absent & (1 << index) != 0);
        if absent.count_ones() as usize <= FAULTS {
            were_absent.for_each(|leader| self.bench.suspect(leader));
        }
    }

    /// Notes that we have waited for this view's leader, or refused its block.
    pub fn had_chance(&mut self, leader: u8, view: u64, chance: Chance) {
        self.chances[usize::from(leader)] = (view, chance);
    }

    /// Whether five leaders have lately led, so that the replicas' benches do no harm even if they differ.
    pub fn is_bench_proven(&self, view: u64) -> bool {
        self.led.iter().filter(|&&led| led + 2 * REPLICAS as u64 + 1 >= view).count() >= QUORUM
    }

    /// Whether so many turns that the leader of `view` had before it brought no final block.
    pub fn were_last_turns_lost(&self, leader: u8, view: u64, turns: u64) -> bool {
        self.led[usize::from(leader)] + turns * (REPLICAS as u64) < view
    }

    /// Judges the turn of a block that has just become final, at this date and reading of our clock, and the turns since its parent's.
    pub fn score(
        &mut self,
        (Block { header, inputs }, work): (&Block, u32),
        is_gone: impl Fn(u8) -> bool,
        is_full: impl Fn(u32) -> bool,
        ([date_ms, own_ms], now): ([u64; 2], Duration),
    ) {
        let leader = |view| leaders::leader(header.shard, view);
        // The first block has no date to compare with, and the shard began about when this process did.
        let gap = match self.latest.time_ms {
            0 => now,
            parent_ms => Duration::from_millis(header.time_ms.saturating_sub(parent_ms)),
        };
        let is_recovering = gap < LIMIT && now < self.recovery_ends;
        if gap >= LIMIT {
            self.recovery_ends = now + PROMISE;
        }
        let mut charges = Vec::from_iter(self.lost_turns(header, is_gone, is_recovering));
        // A header tells of each leader's last turn, so a replica that has just started agrees with its peers.
        for view in (0..=header.view).rev().take(REPLICAS) {
            if header.absent & (1 << leader(view)) == 0 {
                self.led[usize::from(leader(view))] = view;
            }
        }

        let latest =
            Latest { absent: header.absent, time_ms: header.time_ms, work, final_ms: date_ms };
        let parent = mem::replace(&mut self.latest, latest);
        let (leader, parents_leader) = (leader(header.view), leader(header.parent_view));
        let charge = |blame| Charge { leader, parents_leader, blame };
        // Peers' readings that waited while this replica started put the date behind, so our own clock must agree.
        let latest_ms = date_ms.max(own_ms).saturating_add(self.timing.heartbeat_ms.into());
        let is_ahead = header.time_ms > latest_ms;
        if is_ahead && header.time_ms > parent.time_ms {
            charges.push(Charge { parents_leader: leader, ..charge(FALSE) });
        }
        if is_ahead || header.absent != parent.absent {
            self.upset = header.view;
        }

        let (usual, last) = (self.usual_turn(header), self.turns[usize::from(leader)]);
        let requests = inputs.frames.iter().map(|it| it.items.len()).sum();
        let busy = usual.filter(|it| it.requests >= BUSY_REQUESTS);
        match busy.map(|it| it.requests / 8) {
            Some(least) if requests >= least => charges.append(&mut self.empty),
            // One such block can be chance.
            Some(least) => self.empty.extend((last.requests < least).then(|| charge(EMPTY))),
            None => self.empty.clear(),
        }
        let mut took_ms = date_ms.saturating_sub(parent.time_ms);
        let over_ms =
            usual.map_or(0, |it| took_ms.saturating_sub(self.longest_ms(it.took_ms, header)));
        let is_slow = over_ms > 0;
        // The time of a block that is half full varies with its execution, whoever leads.
        let is_excused = is_full(latest.work.saturating_mul(2))
            && over_ms <= u64::from(self.timing.block_interval_ms / 3);
        // A parent that was late, or was dated early, makes no child late that follows it in good time.
        let has_followed =
            date_ms <= parent.final_ms + u64::from(self.timing.block_interval_ms) * 4 / 3;
        // Between sites, any work makes the next block due.
        if (self.timing.in_step && parent.work == 0) || (is_slow && has_followed) {
            took_ms = last.took_ms;
        } else if is_slow && !is_excused && (self.timing.in_step || busy.is_some()) {
            charges.push(charge(LATE));
        }
        self.turns[usize::from(leader)] = Turn { requests, took_ms };
        // Only the child of a full block is due so soon. Senders count slots from such a date, and so aim one leader off.
        let is_hasty =
            header.time_ms < parent.time_ms + u64::from(self.timing.block_interval_ms / 2);
        if is_hasty
            && self.timing.in_step
            && usual.is_some()
            && !is_full(parent.work.saturating_mul(2))
        {
            charges.push(charge(LATE));
        }

        self.bench.review(&charges, now);
        for charge in charges {
            let (shard, view) = (header.shard.0, header.view);
            let bench = Vec::from_iter(self.bench.leaders());
            tracing::debug!(shard, view, ?charge, requests, took_ms, ?bench, "a bad turn");
        }
    }

    /// The charges for the views that this block skips. While most leaders fail, the fault is not theirs.
    /// Just after an outage most have failed, and so only these views count.
    fn lost_turns(
        &self,
        header: &Header,
        is_gone: impl Fn(u8) -> bool,
        is_recovering: bool,
    ) -> impl Iterator<Item = Charge> {
        let parents_leader = leaders::leader(header.shard, header.parent_view);
        let failing = self.bench.leaders().fold(header.absent, |absent, it| absent & !(1 << it));
        // A longer run has a correct leader in it.
        let is_costly = is_recovering && header.view - header.parent_view - 1 <= FAULTS as u64;
        let is_rare = is_costly || failing.count_ones() as usize <= REPLICAS / 2;
        let judged = if is_rare { REPLICAS } else { 0 };
        (header.parent_view + 1..header.view).take(judged).filter_map(move |view| {
            let leader = leaders::leader(header.shard, view);
            let (had_chance_in, chance) = self.chances[usize::from(leader)];
            let had_chance = had_chance_in == view;
            let blame = match is_gone(leader) {
                _ if !had_chance && self.latest.absent & (1 << leader) != 0 => return None,
                true => GONE,
                false if is_costly || (had_chance && chance == Chance::Refused) => FALSE,
                false => LOST,
            };
            // The parent is no excuse for a block that came in time, nor for a leader that some have benched.
            // All count that leader's first skipped turn alike, which brings their benches together.
            let was_awaited = had_chance && chance == Chance::Awaited;
            let parents_leader = if was_awaited { parents_leader } else { leader };
            Some(Charge { leader, parents_leader, blame })
        })
    }

    /// The medians of the present leaders' last turns, if this block can be compared with them.
    fn usual_turn(&self, header: &Header) -> Option<Turn> {
        let present = (0..REPLICAS).filter(|it| header.absent & (1 << it) == 0);
        let turns = present.map(|it| self.turns[it]);
        let middle = turns.clone().count() / 2;
        let requests = turns.clone().map(|it| it.requests).sorted().nth(middle)?;
        let took_ms = turns.map(|it| it.took_ms).sorted().nth(middle)?;
        let slowest_ms = 3 * u64::from(self.timing.block_interval_ms) + self.timing.news_delay_ms();
        let is_steady =
            (1..=slowest_ms).contains(&took_ms) && self.upset + REPLICAS as u64 <= header.view;
        is_steady.then_some(Turn { requests, took_ms })
    }

    /// The most time that this block may have taken. Leaders differ in distance, and a skipped view takes a crossing.
    fn longest_ms(&self, usual_ms: u64, header: &Header) -> u64 {
        let (interval_ms, crossing_ms) =
            (u64::from(self.timing.block_interval_ms), self.timing.crossing_ms());
        let skipped = (header.view - header.parent_view - 1).min(REPLICAS as u64);
        let leeway_ms = (interval_ms * 2 / 3).max(usual_ms / 3).max(2 * crossing_ms);
        usual_ms.max(interval_ms) + leeway_ms + skipped * crossing_ms
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_ledger::Ledger;
    use tallyport_net::{Clock, TokioClock};
    use tallyport_protocol::{Amount, Manifest, Network, Opening, Rules, ShardId};

    use super::*;
    use crate::pacemaker::Pacemaker;

    /// The peers' readings are a second old, as they are if they came while this replica was loading its state.
    #[tokio::test(start_paused = true)]
    async fn old_readings_of_peers_clocks_bench_only_a_leader_whose_date_is_truly_ahead() {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let rng = &mut StdRng::seed_from_u64(0);
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
        let (network, clock) = (Arc::new(Network::new(manifest).unwrap()), TokioClock::default());
        let genesis = Ledger::genesis(network.clone(), ShardId(0), None).unwrap();
        let benched = [0, 60_000].map(|ahead_ms| {
            let mut pacemaker =
                Pacemaker::new(network.clone(), ShardId(0).replica(0), &Default::default());
            let old_ms = clock.unix_ms() - 1_000;
            (1..7).for_each(|peer| pacemaker.heard_clock(peer, old_ms, old_ms, &clock));
            let time_ms = clock.unix_ms() + ahead_ms;
            let header = Header { view: 1, height: 1, time_ms, ..genesis.header().clone() };
            pacemaker.score(&Block { header, inputs: Default::default() }, 0, &clock);
            pacemaker.reputation.bench.leaders().count()
        });
        assert_eq!(benched, [0, 1]);
    }
}

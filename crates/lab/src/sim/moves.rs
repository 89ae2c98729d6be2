//! What final blocks show of moves, and the rare states in which faults meet them.
//!
//! - Only the source is the first to execute a move, and no shard has fenced its round by then.
//! - No two shards serve a cooperative at once, and it arrives with the entries, notices and key with which it left.
//! - It is booked no earlier than it was.
//!
//! `epochs` checks that all shards record a transfer under one placement.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_ledger::Ledger;
use tallyport_protocol::{CooperativeId, Header, Network, Series, ShardId};

use super::findings::{Findings, RarePath};
use crate::moves::Move;

#[derive(Default)]
pub struct Moves {
    /// Oldest first.
    pub made: Vec<Move>,
    /// Each cooperative as of the last block that has served it.
    lives: BTreeMap<CooperativeId, Life>,
    /// The numbers and rounds that any shard has fenced.
    fenced: BTreeSet<(u32, u32)>,
    /// The shards that hold requests back for a try, or until an arrival.
    paused: BTreeSet<ShardId>,
    awaiting: BTreeSet<ShardId>,
    /// The most accounts that each copy has sent, by its cooperative and the epoch that began it.
    copied: BTreeMap<(CooperativeId, u32), u64>,
}

#[derive(Default)]
struct Life {
    /// The shard that serves it, unless it is being handed over.
    server: Option<ShardId>,
    /// Its counts of entries and of notices, and what those were as it arrived.
    counts: [u64; 2],
    brought: [u64; 2],
    key_number: u32,
    booked_ms: u64,
    /// The time for which it has been served, and what that was at each of its notices.
    age_ms: u64,
    notice_ages_ms: Vec<u64>,
}

impl Moves {
    /// Follows a final block, which has added `step_ms` to its shard's age. Returns the latest booked date that a cooperative has brought to it.
    pub fn follow(
        &mut self,
        ledger: &Ledger,
        step_ms: u64,
        findings: &Findings,
    ) -> Result<u64, String> {
        let (header, next) = (ledger.header(), ledger.settled().next_network());
        let (shard, progress) = (header.shard, ledger.move_progress());
        self.fenced.extend(ledger.settled().fence().map(|it| (it.number, it.round)));
        if progress.is_paused
            && !self.paused.contains(&shard)
            && progress.attempt.is_some_and(|it| it.failures > 0)
        {
            findings.reached(RarePath::MoveRetried);
        }
        for (shards, is_in) in
            [(&mut self.paused, progress.is_paused), (&mut self.awaiting, progress.awaits_arrival)]
        {
            _ = if is_in { shards.insert(shard) } else { shards.remove(&shard) };
        }

        let mut brought_ms = 0;
        for &id in ledger.network().residents(shard) {
            let counts = [id.into(), Series::notices(id)].map(|it| ledger.entry_count(it));
            let [Some(entries), Some(notices)] = counts else { continue };
            let key_number = next.signing_key(id).map_or(0, |it| it.0);
            let life =
                self.lives.entry(id).or_insert(Life { server: Some(shard), ..Life::default() });
            match life.server.replace(shard) {
                Some(server) if server == shard => life.age_ms += step_ms,
                Some(other) => return Err(format!("shards {other} and {shard} both serve {id}")),
                None if life.counts != [entries, notices]
                    || header.booked_ms() < life.booked_ms =>
                {
                    return Err(format!("{id} has arrived with other counts, or an earlier date"));
                }
                None if key_number < life.key_number && !has_new_keys(next, id) => {
                    return Err(format!("{id} has arrived without its latest key"));
                }
                None => {
                    (life.brought, brought_ms) = (life.counts, brought_ms.max(life.booked_ms));
                    findings.reached(RarePath::Moved);
                    if next.stays(id).iter().filter(|it| it.shard == shard).count() > 1 {
                        findings.reached(RarePath::MovedBack);
                    }
                }
            }
            (life.counts, life.key_number, life.booked_ms) =
                ([entries, notices], key_number, header.booked_ms());
            life.notice_ages_ms.resize(notices as usize, life.age_ms);
        }
        self.follow_amendment(header, [ledger.network(), next])?;
        Ok(brought_ms)
    }

    fn follow_amendment(
        &mut self,
        header: &Header,
        [network, next]: [&Network; 2],
    ) -> Result<(), String> {
        let Some(amendment) = next.amendment().filter(|_| next.epoch() > network.epoch()) else {
            return Ok(());
        };
        let (number, round) = (amendment.motion.number, amendment.motion.round);
        for id in amendment.motion.moved() {
            let (Some(from), Some(to)) = (network.shard_of(id), next.shard_of(id)) else {
                continue;
            };
            let made = self.made.iter().filter(|it| it.cooperative == id.0).count();
            if from == to || made >= next.stays(id).len() - 1 {
                continue;
            } else if from != header.shard {
                return Err(format!("shard {} has moved {id} before its source", header.shard));
            } else if self.fenced.range((number, round)..(number + 1, 0)).next().is_some() {
                return Err(format!("{id} has moved in a round that a shard has fenced"));
            }
            self.made.push(Move { cooperative: id.0, to: to.0, last_height: header.height });
            self.lives.entry(id).or_default().server = None;
        }
        Ok(())
    }

    /// Whether a final block has taken any copy further than it has ever been. One that keeps beginning again never is.
    pub fn advance_copies(&mut self, ledger: &Ledger) -> bool {
        let (network, mut has_advanced) = (ledger.network(), false);
        for &id in network.residents(ledger.header().shard) {
            if let Some((to, progress)) = network.copy_of(id).zip(ledger.copy_progress(id)) {
                let most = self.copied.entry((id, to.epoch)).or_default();
                has_advanced |= progress.copied_accounts > *most;
                *most = progress.copied_accounts.max(*most);
            }
        }
        has_advanced
    }

    /// The first number of a series that its cooperative's present shard has made.
    pub fn first_number(&self, series: Series) -> u64 {
        let life = self.lives.get(&series.cooperative());
        1 + life.map_or(0, |it| it.brought[usize::from(series.has_notices())])
    }

    /// For how long a cooperative has been served, by its shards' dates.
    pub fn age_ms(&self, id: CooperativeId) -> u64 {
        self.lives.get(&id).map_or(0, |it| it.age_ms)
    }

    /// The same, as of the notice with this number.
    pub fn age_at_ms(&self, id: CooperativeId, notice: u64) -> u64 {
        self.lives[&id].notice_ages_ms[notice as usize - 1]
    }

    /// Whether no shard holds a request back.
    pub fn is_over(&self) -> bool {
        self.paused.is_empty() && self.awaiting.is_empty()
    }

    /// The state of a move, by the latest network.
    pub fn stage(&self, latest: &Network) -> Option<Stage> {
        let mut cooperatives = self.lives.keys();
        if self.lives.values().any(|it| it.server.is_none()) {
            Some(Stage::Handover)
        } else if !self.awaiting.is_empty() {
            Some(Stage::Arrival)
        } else if !self.paused.is_empty() {
            Some(Stage::Pause)
        } else {
            cooperatives.any(|&it| latest.copy_of(it).is_some()).then_some(Stage::Copy)
        }
    }
}

/// Whether the council has replaced a cooperative's keys since it moved, which makes its rekeys count for nothing.
fn has_new_keys(network: &Network, id: CooperativeId) -> bool {
    let then = network.stays(id).last().and_then(|it| network.at(it.epoch).ok());
    then.and_then(|it| it.cooperative(id)).map(|it| it.key)
        != network.cooperative(id).map(|it| it.key)
}

/// How far a move has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Copy,
    Pause,
    /// No shard serves the cooperative.
    Handover,
    /// The destination does, and another shard has not heard.
    Arrival,
}

impl Stage {
    /// The path of a power cut at this stage.
    pub fn cut(self) -> RarePath {
        use RarePath::*;
        [CutInCopy, CutInPause, CutInHandover, CutInArrival][self as usize]
    }

    /// That of a change of seat. None is executed while a move with the same number is tried.
    pub fn seat(self) -> RarePath {
        use RarePath::*;
        [SeatInCopy, SeatInPause, SeatInHandover, SeatInHandover][self as usize]
    }

    /// That of a fence.
    pub fn fence(self) -> RarePath {
        use RarePath::*;
        [FenceInCopy, FenceInPause, FenceInHandover, FenceInHandover][self as usize]
    }
}

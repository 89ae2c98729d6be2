//! The pause, which finds a moment at which no vote and no message names the cooperatives that are to move.
//!
//! ```text
//!        the source                           every other shard
//!   a block has the signed move ── Pause ──▶  start nothing that names them
//!   decide what has started     ◀─ Flushed ─▶ decide what has started, and tell all shards
//!   count the answers           ◀── Quiet ──  every shard's marker has come
//!   execute the move                          execute it on another shard's word, and wait on
//!                or else         ─── Go ───▶  go on as before
//! ```
//!
//! A marker follows, in its stream, all that its sender has to say of those cooperatives. So a shard that has every marker has
//! applied every transfer that names them. The source's block that executes the move is the one *commit point*. Each shard
//! then holds the same requests back until the destination says that the cooperative has arrived.
//!
//! Only the source times out. It then rests, and tries again with more patience. A cancellation is never held back.
//! From format 4 on, any shard also rests after a handover or an outage. It then begins no try, and ends or declines a first one that it has not answered.
//!
//! # Invariants
//!
//! - **Quiet.** At the commit point no transfer that names a moved cooperative is undecided, and every message about one
//!   has been taken. So all shards record a transfer under one placement.
//! - **Fenced.** No shard both answers a try and has a fence of its round. So any one shard's fence proves that the round's
//!   move will never be executed, and the council can go on without a shard that is lost.
//! - **Dated.** No booked date is handed over that the destination would not book by itself within twice [`DATE_SLACK_MS`].
//!   From format 4 on, a destination that is empty or still launching takes any up to its own date.
//! - **One at a time.** No shard answers while it waits for an earlier move's cooperative.
//!
//! `protocol/tests/models/moves` checks these rules.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    Amendment, CooperativeId, Header, Jump, Message, Network, Pausing, Request, ShardId, Step, Try,
    booked, wire::MoveReport,
};

use crate::{Ledger, books::Books, commit::Execution, stream::Stream, timers::SteadyClock};

/// How long the source waits for the answers to its first try.
const PATIENCE_MS: u64 = 1_000;

/// Or it waits for so many of its own blocks, if they are slow. A try is three hops between shards, each of up to two blocks.
const PATIENCE_BLOCKS: u64 = 8;

/// How much longer it waits after each failure.
const MORE_PATIENCE_MS: u64 = 500;

/// The longest that it waits. A client goes on trying for 5 s.
const MOST_PATIENCE_MS: u64 = 3_000;

/// After a failure the source rests for so many times as long as it would have waited, so that the transfers catch up.
const REST_FACTOR: u64 = 3;

/// From format 4 on every shard rests for this long after any move's handover. Otherwise moves in a row could hold one transfer back until it lapses.
const REST_AFTER_MOVE_MS: u64 = 1_000;

/// And for this long after an outage, its own or another shard's. The transfers that have waited through that have little of their
/// 10 s left, and a client goes on trying for so long.
const REST_AFTER_OUTAGE_MS: u64 = 5_000;

/// So long without a block, or an acknowledgement, is an outage. A liar that only dates its block ahead cannot feign one.
const OUTAGE_MS: u64 = 4_000;

/// The destination's booked date must rise to the source's, for all of its cooperatives. So the source names the date that it will book
/// in this time, and ends a try that goes beyond that. The destination declines unless it will book as much in twice the time.
const DATE_SLACK_MS: u64 = 5_000;

/// Where a shard stands in moving cooperatives, its own or others'.
#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Pauses {
    /// The latest try that it has begun or heard of. A source that has missed a give-up may go on with an earlier round's.
    latest: Option<Try>,
    /// That try's pause, while it lasts.
    pause: Option<Pause>,
    /// The latest marker of each shard, which may overtake the source's request.
    markers: BTreeMap<ShardId, Try>,
    /// The cooperatives that have moved, and have not arrived.
    awaited: BTreeSet<CooperativeId>,
    /// The elapsed time at which its own try ends, or else its rest.
    deadline_ms: u64,
    /// How long that rest is.
    rest_ms: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
struct Pause {
    attempt: Try,
    source: ShardId,
    cooperatives: Vec<CooperativeId>,
    /// The latest booked date that the source will hand over.
    booked_ms: u64,
    stage: Stage,
    /// The shards that have told the source that they are quiet.
    quiet: BTreeSet<ShardId>,
    is_declined: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
enum Stage {
    Deciding,
    Flushed,
    Answered,
}

/// How far a shard has got with a move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MoveProgress {
    /// The latest try that it knows of in its epoch.
    pub attempt: Option<Try>,
    /// Whether that try still holds requests back.
    pub is_paused: bool,
    /// Whether a cooperative has moved, and is not known to have arrived.
    pub awaits_arrival: bool,
}

/// Whether a request has a leg on, or comes from, a cooperative that passes a test.
pub(crate) fn names(request: &Request, test: impl Fn(CooperativeId) -> bool) -> bool {
    let mut legs = request.transfer().into_iter().flat_map(|it| it.legs());
    test(request.key.submitter) || legs.any(|leg| test(leg.account.cooperative))
}

fn patience_ms(attempt: Try, parent: &Header) -> u64 {
    let first_ms = PATIENCE_MS.max(PATIENCE_BLOCKS * u64::from(parent.beat_ms));
    (first_ms + MORE_PATIENCE_MS * u64::from(attempt.failures)).min(MOST_PATIENCE_MS)
}

impl Pauses {
    /// Whether nothing may start that names this cooperative.
    pub fn holds(&self, id: CooperativeId) -> bool {
        self.awaits(id) || self.pause.as_ref().is_some_and(|it| it.cooperatives.contains(&id))
    }

    /// Whether there is any such cooperative.
    #[inline]
    pub fn holds_any(&self) -> bool {
        self.pause.is_some() || !self.awaited.is_empty()
    }

    /// Whether this request names one.
    #[inline]
    pub fn holds_back(&self, request: &Request) -> bool {
        self.holds_any() && names(request, |id| self.holds(id))
    }

    /// Whether a cooperative has moved, and has not arrived.
    pub fn awaits(&self, id: CooperativeId) -> bool {
        self.awaited.contains(&id)
    }

    /// Begins a child of `parent` that runs under `network`, and returns the cooperatives that have moved between the two.
    /// It goes by the directory and not by the amendment, since a resumed shard skips epochs.
    pub fn follow(&mut self, network: &Network, parent: &Header) -> Vec<CooperativeId> {
        if parent.epoch() == network.epoch() {
            return Vec::new();
        }
        let all = (0..network.manifest().cooperatives.len() as u32).map(CooperativeId);
        let moved = Vec::from_iter(all.filter(|&it| network.has_moved_since(it, parent.epoch())));
        (self.latest, self.pause) = (None, None);
        self.markers.clear();
        self.awaited.extend(&moved);
        moved
    }

    /// Takes another shard's message.
    pub fn take(&mut self, network: &Network, sender: ShardId, message: &Pausing) {
        let present = self.pause.as_mut();
        match *message {
            Pausing::Pause { attempt, ref cooperatives, booked_ms } => {
                let is_its_own =
                    cooperatives.iter().all(|&it| network.shard_of(it) == Some(sender));
                if attempt.epoch == network.epoch() && Some(attempt) > self.latest && is_its_own {
                    self.begin(attempt, sender, cooperatives.clone(), booked_ms);
                }
            }
            Pausing::Flushed(attempt) => _ = self.markers.insert(sender, attempt),
            Pausing::Quiet(attempt) => {
                if let Some(pause) = present.filter(|it| it.attempt == attempt) {
                    pause.quiet.insert(sender);
                }
            }
            Pausing::Declined(attempt) => {
                if let Some(pause) = present.filter(|it| it.attempt == attempt) {
                    pause.is_declined = true;
                }
            }
            Pausing::Go(attempt) => {
                self.pause.take_if(|it| (it.attempt, it.source) == (attempt, sender));
            }
            Pausing::Arrived(id) if network.shard_of(id) == Some(sender) => self.end_wait(id),
            Pausing::Arrived(_) => {}
        }
    }

    pub(super) fn end_wait(&mut self, id: CooperativeId) {
        self.awaited.remove(&id);
    }

    fn begin(&mut self, attempt: Try, source: ShardId, moved: Vec<CooperativeId>, booked_ms: u64) {
        let (cooperatives, stage, quiet) = (moved, Stage::Deciding, BTreeSet::new());
        let pause =
            Pause { attempt, source, cooperatives, booked_ms, stage, quiet, is_declined: false };
        (self.latest, self.pause) = (Some(attempt), Some(pause));
    }

    /// Whether it has taken all that other shards have to say in this try.
    fn has_markers(&self, network: &Network, shard: ShardId, attempt: Try) -> bool {
        network.shards().all(|it| it == shard || self.markers.get(&it) == Some(&attempt))
    }
}

impl Books {
    /// The try that a block at this elapsed time would begin, as the source of a move that has no flaw.
    ///
    /// It begins none that must fail, since each holds transfers back.
    fn next_try(
        &self,
        (network, shard): (&Network, ShardId),
        amendment: &Amendment,
        elapsed_ms: u64,
    ) -> Option<Try> {
        let (pauses, epoch, round) = (&self.added.pauses, network.epoch(), amendment.round);
        let attempt = match pauses.latest.filter(|it| (it.epoch, it.round) >= (epoch, round)) {
            None => Try { epoch, round, failures: 0 },
            Some(it) if it.round > round || pauses.pause.is_some() => return None,
            Some(_) if elapsed_ms < pauses.deadline_ms => return None,
            Some(it) => Try { failures: it.failures.saturating_add(1), ..it },
        };
        let is_up = |(other, stream): (_, &Stream)| {
            !network.is_halted(other) && stream.keeps_up(network.rules())
        };
        let is_ready = pauses.awaited.is_empty()
            && !self.is_resting(elapsed_ms)
            && !amendment.moved().any(|id| self.is_newcomer(id))
            && !amendment.is_barred_by(self.amending.fence.as_ref())
            && network.shards().zip(&self.streams).all(is_up)
            && self.are_copied(network, shard, amendment);
        is_ready.then_some(attempt)
    }

    fn is_resting(&self, elapsed_ms: u64) -> bool {
        self.format_4.as_ref().is_some_and(|it| elapsed_ms < it.rested_ms)
    }

    fn are_copied(&self, network: &Network, shard: ShardId, amendment: &Amendment) -> bool {
        amendment.moved().all(|id| network.slot(shard, id).is_some_and(|it| self.is_copied(it)))
    }

    /// This shard's try at a move, while it lasts.
    fn own_pause(&self, shard: ShardId, amendment: &Amendment) -> Option<&Pause> {
        self.added.pauses.pause.as_ref().filter(|it| {
            (it.source, it.attempt.round) == (shard, amendment.round)
                && amendment.moved().eq(it.cooperatives.iter().copied())
        })
    }

    /// Whether a block that has this move may be its commit point.
    fn may_commit(&self, network: &Network, shard: ShardId, amendment: &Amendment) -> bool {
        let has_answers =
            |it: &Pause| it.stage == Stage::Flushed && it.quiet.len() + 1 == network.shards().len();
        self.own_pause(shard, amendment).is_some_and(has_answers)
            && self.are_copied(network, shard, amendment)
    }

    /// Whether the rules of a move let a block execute its step.
    pub fn permits(&self, network: &Network, shard: ShardId, step: &Step) -> bool {
        match step {
            Step::Amendment { signed, executed_by } => match network.source_of(&signed.motion) {
                Some(source) if source == shard => self.may_commit(network, shard, &signed.motion),
                Some(_) => executed_by.is_some(),
                None => true,
            },
            Step::Fence(signed) => !self.has_answered(signed.motion.round),
            Step::Rekey(_) | Step::Order(_) => true,
        }
    }

    /// Whether this shard has told a source that it is quiet in this round, and has not heard since.
    pub fn has_answered(&self, round: u32) -> bool {
        let pause = self.added.pauses.pause.as_ref();
        pause.is_some_and(|it| it.stage == Stage::Answered && it.attempt.round == round)
    }

    /// Whether a block at this elapsed time has a use for a move of this shard's that has no flaw.
    pub fn wants_move(
        &self,
        (network, shard): (&Network, ShardId),
        amendment: &Amendment,
        elapsed_ms: u64,
    ) -> bool {
        self.own_pause(shard, amendment).is_some()
            || self.next_try((network, shard), amendment, elapsed_ms).is_some()
    }

    /// Whether a pause needs a block, though no message may come.
    pub fn is_pause_due(&self, network: &Network, shard: ShardId) -> bool {
        let pauses = &self.added.pauses;
        pauses.pause.as_ref().is_some_and(|it| {
            it.source == shard
                || (it.stage == Stage::Flushed && pauses.has_markers(network, shard, it.attempt))
        })
    }

    /// Sends a step of a pause to every other shard.
    pub(super) fn tell_all(&mut self, shard: ShardId, message: &Pausing) {
        let others = self.streams.iter_mut().enumerate().filter(|(at, _)| *at != shard.index());
        others.for_each(|(_, stream)| stream.send(Message::Pausing(message.clone()), 0));
    }
}

impl Execution<'_> {
    /// Begins a block. It comes before all that could name a cooperative which has moved.
    pub(crate) fn follow_moves(&mut self, parent: &Header) {
        for id in self.books.added.pauses.follow(self.network, parent) {
            self.books.standing.forget(id);
        }
    }

    /// Prolongs this shard's rest while transfers have to wait. It comes before the block's deliveries, which may end that.
    ///
    /// Even an idle shard makes a block each second, so a long step of its clock is an outage.
    pub(crate) fn rest_from_moves(&mut self, parent: &Header, step_ms: u64) {
        let Books { format_4, added, timers, streams, .. } = &mut self.books;
        let Some(own) = format_4 else { return };
        let was_down = parent.height > 0 && step_ms >= OUTAGE_MS;
        if was_down || streams.iter().any(|it| it.silence_ms() >= OUTAGE_MS) {
            own.rested_ms = timers.elapsed_ms() + REST_AFTER_OUTAGE_MS;
        } else if !added.pauses.awaited.is_empty() {
            own.rested_ms = own.rested_ms.max(timers.elapsed_ms() + REST_AFTER_MOVE_MS);
        }
    }

    /// Takes a pause as far as it can go. It comes after all else that the block sends about transfers.
    pub(crate) fn tend_pause(&mut self, parent: &Header, step: Option<&Step>) {
        let (network, shard) = (self.network, self.shard);
        let own_move = match step {
            Some(Step::Amendment { signed, .. }) => Some(&signed.motion),
            _ => None,
        };
        let own_move = own_move.filter(|it| network.source_of(it) == Some(shard));
        if let Some(amendment) = own_move {
            self.begin_try(parent, amendment);
        }
        let Some(pause) = self.books.added.pauses.pause.clone() else { return };
        let is_fenced =
            self.books.amending.fence.as_ref().map(|it| it.round) >= Some(pause.attempt.round);
        // One that awaits a cooperative will answer once that has come. Only a first try ends so, or some shard might always be resting.
        let is_resting = self.books.is_resting(self.books.timers.elapsed_ms())
            && self.books.added.pauses.awaited.is_empty()
            && pause.attempt.failures == 0;
        let must_end = is_fenced || is_resting;
        if pause.source == shard {
            let is_late = self.books.timers.witnessed_ms() >= self.books.added.pauses.deadline_ms;
            let commits = own_move.is_some_and(|it| self.books.may_commit(network, shard, it));
            let has_risen = self.booked_in(parent, 0) > pause.booked_ms;
            if must_end || pause.is_declined || has_risen || (is_late && !commits) {
                return self.call_off(pause.attempt);
            }
        } else if pause.stage != Stage::Answered && (must_end || self.is_behind(parent, &pause)) {
            self.books.added.pauses.pause = None;
            return self.send(pause.source, Message::Pausing(Pausing::Declined(pause.attempt)));
        }

        let mut stage = pause.stage;
        if stage == Stage::Deciding && self.has_decided(&pause.cooperatives) {
            stage = Stage::Flushed;
            self.books.tell_all(shard, &Pausing::Flushed(pause.attempt));
        }
        if stage == Stage::Flushed && pause.source != shard && self.is_quiet(&pause) {
            stage = Stage::Answered;
            self.send(pause.source, Message::Pausing(Pausing::Quiet(pause.attempt)));
        }
        self.books.added.pauses.pause = Some(Pause { stage, ..pause });
    }

    fn begin_try(&mut self, parent: &Header, amendment: &Amendment) {
        let booked_ms = self.booked_in(parent, DATE_SLACK_MS);
        let (now_ms, books) = (self.books.timers.elapsed_ms(), &mut self.books);
        let Some(attempt) = books.next_try((self.network, self.shard), amendment, now_ms) else {
            return;
        };
        let cooperatives = Vec::from_iter(amendment.moved());
        books.added.pauses.begin(attempt, self.shard, cooperatives.clone(), booked_ms);
        let patience_ms = patience_ms(attempt, parent);
        books.added.pauses.deadline_ms = now_ms + patience_ms;
        books.added.pauses.rest_ms = REST_FACTOR * patience_ms;
        books.tell_all(self.shard, &Pausing::Pause { attempt, cooperatives, booked_ms });
    }

    fn call_off(&mut self, attempt: Try) {
        let rested_ms = self.books.timers.elapsed_ms() + self.books.added.pauses.rest_ms;
        (self.books.added.pauses.pause, self.books.added.pauses.deadline_ms) = (None, rested_ms);
        self.books.tell_all(self.shard, &Pausing::Go(attempt));
    }

    /// Whether no request whose home is here names these cooperatives and waits for its decision.
    fn has_decided(&self, cooperatives: &[CooperativeId]) -> bool {
        let is_moved = |id| cooperatives.contains(&id);
        !self.books.undecided.values().any(|it| names(&it.signed.request, is_moved))
            && !self.books.closings.iter().any(|it| is_moved(it.key().submitter))
    }

    /// The slots here that have copies of a pause's cooperatives.
    fn copies(&self, pause: &Pause) -> impl Iterator<Item = usize> {
        let copies = pause.cooperatives.iter().filter_map(|&id| self.network.copy_of(id));
        copies.filter(|it| it.shard == self.shard).map(|it| it.slot)
    }

    /// Whether this shard is a destination, and its date is too far behind the source's.
    fn is_behind(&self, parent: &Header, pause: &Pause) -> bool {
        let own_ms = self.now_ms.saturating_add(2 * DATE_SLACK_MS).min(self.latest_welcome_ms());
        self.copies(pause).next().is_some()
            && self.booked_in(parent, 2 * DATE_SLACK_MS).max(own_ms) < pause.booked_ms
    }

    /// This block's booked date, and what that gains in so much time. The block's own date may have leapt far beyond both.
    fn booked_in(&self, parent: &Header, time_ms: u64) -> u64 {
        let step_ms = SteadyClock::step_ms(self.now_ms.saturating_sub(parent.time_ms));
        let booked_ms = booked::after(self.now_ms, parent.booked_ms(), step_ms);
        let has_leapt = self.now_ms.saturating_sub(booked_ms) > Jump::LEAP_MS;
        booked_ms + time_ms * if has_leapt { booked::CATCH_UP } else { 1 }
    }

    fn is_quiet(&self, pause: &Pause) -> bool {
        let pauses = &self.books.added.pauses;
        pauses.has_markers(self.network, self.shard, pause.attempt)
            && pauses.awaited.is_empty()
            && self.copies(pause).all(|slot| self.books.is_shadow_sound(slot))
    }
}

impl Ledger {
    /// What it tells a client of one cooperative's copy and move.
    pub fn report_move(&self, id: CooperativeId) -> MoveReport {
        let (pauses, copy) = (&self.books.added.pauses, self.copy_progress(id));
        let slot = self.network.slot(self.header.shard, id);
        let accounts = slot.map(|it| u64::from(self.accounts.summaries()[it].account_count));
        let sent =
            copy.zip(accounts).and_then(|(it, all)| (100 * it.copied_accounts).checked_div(all));
        let has_ended = u32::from(pauses.pause.is_none());
        MoveReport {
            epoch: self.header.epoch(),
            sent_percent: sent.unwrap_or(0).min(100) as u8,
            is_copied: copy.is_some_and(|it| it.is_complete),
            differs: copy.is_some_and(|it| it.differs),
            failed_tries: pauses.latest.map_or(0, |it| it.failures.saturating_add(has_ended)),
            is_awaited: pauses.awaits(id),
        }
    }

    /// How far this shard has got with a move.
    pub fn move_progress(&self) -> MoveProgress {
        let Pauses { latest, pause, awaited, .. } = &self.books.added.pauses;
        MoveProgress {
            attempt: *latest,
            is_paused: pause.is_some(),
            awaits_arrival: !awaited.is_empty(),
        }
    }
}

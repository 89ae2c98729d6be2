//! The simulator's own copy of every shard's chain, made from the blocks and votes on the wire.
//!
//! A block counts as final as soon as a certificate *could* be made of it, with the help of every
//! twin and liar. So a fork shows even if no replica or client ever comes to see both sides. Each
//! final block is executed here too, and after each the money is audited.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use tallyport_client::Heights;
use tallyport_ledger::{
    Admission, Ledger,
    audit::{self, Position},
};
use tallyport_protocol::{
    Block, Change, CooperativeId, Decision, Digest, Fence, Header, Inputs, MAX_LIFETIME_MS,
    Message, NetPosition, Network, Nonce, Outcome, PublicKey, QUORUM, Reason, ReplicaId,
    RequestKey, Series, ShardId, Step, Verified, Vote, VoteKind, term,
};

use super::{
    bookings::Bookings,
    epochs::Epochs,
    findings::{Findings, RarePath},
    hosts::Host,
    moves::Moves,
    scenario::Scenario,
    time::Time,
};

/// From format 3 on, no step of the date ages a reservation or a credit by more.
const LONGEST_STEP_MS: u64 = 10_000;

pub struct Chains {
    network: Arc<Network>,
    pub epochs: Epochs,
    pub moves: Moves,
    bookings: Bookings,
    /// When a move last reached another stage.
    last_move_step: Duration,
    /// When a copy last got further than it had ever been.
    pub last_copy_step: Duration,
    findings: Findings,
    time: Time,
    /// The host that has the true date.
    auditor: Host,
    /// Every block that was ever sent.
    blocks: BTreeMap<Digest, Arc<Block>>,
    /// The first of them in each view.
    proposals: BTreeMap<(ShardId, u64), Digest>,
    /// The correct replicas that have voted to finalize each, by view.
    finalizers: BTreeMap<(u64, Digest), BTreeSet<ReplicaId>>,
    /// The keys of twins and liars.
    faulty: BTreeSet<PublicKey>,
    shards: Vec<Chain>,
    positions: Vec<Position>,
    /// The view of the first final block that has each.
    nonces: BTreeMap<Nonce, u64>,
    /// The first decision on each id, by any shard, and when it became final.
    decisions: BTreeMap<RequestKey, (Decision, Duration)>,
}

struct Chain {
    ledger: Ledger,
    /// By height.
    finals: Vec<Digest>,

    /// The ids that it has recorded a decision on.
    decided: BTreeSet<RequestKey>,
    /// When each of its blocks that started a request became final.
    starts: Vec<Duration>,
    /// The digests of the requests that it has decided as their home.
    requests: BTreeSet<Digest>,
}

impl Chains {
    pub fn new(scenario: &Scenario, time: &Time, findings: Findings) -> Self {
        let network = scenario.network.clone();
        let (blocks, proposals, finalizers, shards, positions, nonces, decisions) =
            Default::default();
        let mut chains = Self {
            faulty: scenario
                .hosts(|it| !it.role.is_correct())
                .iter()
                .map(|it| scenario.key(it).public())
                .collect(),
            epochs: Epochs::new(network.clone()),
            moves: Moves::default(),
            bookings: Bookings::default(),
            last_move_step: Duration::ZERO,
            last_copy_step: Duration::ZERO,
            network,
            findings,
            time: time.clone(),
            auditor: scenario.auditor_host(),
            blocks,
            proposals,
            finalizers,
            shards,
            positions,
            nonces,
            decisions,
        };
        chains.begin_new_shards();
        chains
    }

    /// Begins the chain of each shard that the latest epoch has, and that has none yet.
    fn begin_new_shards(&mut self) {
        let network = self.epochs.latest.latest();
        for shard in network.shards().skip(self.shards.len()) {
            let ledger = Ledger::genesis(network.clone(), shard, None).expect("it is generated");
            self.positions.push(ledger.position().expect("genesis holds"));
            let (finals, (decided, starts)) = (vec![ledger.header().digest()], Default::default());
            self.shards.push(Chain { ledger, finals, decided, starts, requests: BTreeSet::new() });
        }
    }

    pub fn saw_block(&mut self, block: Arc<Block>) {
        let (header, digest) = (&block.header, block.header.digest());
        if !self.blocks.contains_key(&digest) && header.inputs == block.inputs.digest() {
            if *self.proposals.entry((header.shard, header.view)).or_insert(digest) != digest {
                self.findings.reached(RarePath::Equivocation);
            }
            self.blocks.insert(digest, block);
        }
    }

    /// The keys that count in one of a shard's views. There are none in a term that has not begun.
    pub fn keys(&self, shard: ShardId, view: u64) -> Vec<PublicKey> {
        let network = self.network_of(shard);
        let then = network.at(term::epoch_of_view(view));
        shard.replicas().filter_map(|seat| Some(then.ok()?.replica(seat)?.key)).collect()
    }

    /// Whether a shard has a final block of a term in which this key has no seat.
    pub fn has_gone_on_without(&self, shard: ShardId, key: &PublicKey) -> bool {
        !self.keys(shard, self.tip(shard).view).contains(key)
    }

    /// Whether this is a vote to finalize, in its own view, a block that changes the format or one of its shard's seats.
    pub fn would_end_term(&self, vote: &Vote) -> bool {
        let VoteKind::Finalize { block, .. } = vote.kind else { return false };
        let block = self.blocks.get(&block).filter(|it| it.header.view == vote.view);
        let is_own = |change: &Change| match change {
            Change::Seat { seat, .. } => seat.shard == vote.shard,
            other => matches!(other, Change::Format { .. }),
        };
        let step = block.and_then(|it| it.inputs.amendment.as_deref());
        matches!(step, Some(Step::Amendment { signed, .. }) if signed.motion.changes.iter().any(is_own))
    }

    pub fn is_between_terms(&self, shard: ShardId) -> bool {
        self.shards.get(shard.index()).is_some_and(|it| it.ledger.settled().next_term().is_some())
    }

    /// How many correct replicas a certificate of this view needs.
    fn threshold(&self, shard: ShardId, view: u64) -> usize {
        QUORUM - self.keys(shard, view).iter().filter(|it| self.faulty.contains(it)).count()
    }

    /// Counts a correct replica's vote to finalize a block.
    pub fn saw_finalize(&mut self, voter: ReplicaId, view: u64, block: Digest) {
        let (threshold, height) = (self.threshold(voter.shard, view), self.tip(voter.shard).height);
        let voters = self.finalizers.entry((view, block)).or_default();
        if voters.insert(voter) && voters.len() == threshold {
            self.finalize(voter.shard, block).unwrap_or_else(|it| self.findings.violation(it));
        }
        if self.tip(voter.shard).height > height && self.tip(voter.shard).view < view {
            match self.is_between_terms(voter.shard) {
                true => self.findings.reached(RarePath::TermEndedByRepeat),
                false => self.findings.violation("a block that ends no term was repeated"),
            }
        }
    }

    fn finalize(&mut self, shard: ShardId, mut digest: Digest) -> Result<(), String> {
        let finals = &self.shards[shard.index()].finals;
        let mut lineage = Vec::new();
        while !finals.contains(&digest) {
            let unsent = || format!("shard {shard} finalized {digest}, which nobody has sent");
            let block = self.blocks.get(&digest).ok_or_else(unsent)?;
            if block.header.height < finals.len() as u64 {
                let height = block.header.height;
                return Err(format!("shard {shard} has two final blocks at height {height}"));
            }
            digest = block.header.parent;
            lineage.push(block.clone());
        }
        lineage.iter().rev().try_for_each(|block| self.apply(shard, block))
    }

    /// Notes the rare messages that a final block takes.
    fn note_messages(&self, shard: ShardId, inputs: &Inputs) {
        let lease = Duration::from_millis(self.network.rules().standing_vote_ms.into());
        let is_late = |key| {
            !self.shards[shard.index()].decided.contains(key)
                && self.decisions.get(key).is_some_and(|&(_, at)| at + lease < self.time.now())
        };
        let batches = inputs.deliveries.iter().flat_map(|delivery| &delivery.batches);
        for message in batches.flat_map(|batch| &batch.messages) {
            match message {
                Message::Credit(it) if is_late(&it.key) => {
                    self.findings.reached(RarePath::LateCredit)
                }
                Message::Release(_) => self.findings.reached(RarePath::PledgeReleased),
                _ => {}
            }
        }
    }

    fn apply(&mut self, shard: ShardId, Block { header, inputs }: &Block) -> Result<(), String> {
        self.note_messages(shard, inputs);
        let Chain { ledger, finals, starts, .. } = &mut self.shards[shard.index()];
        let &Header { height, view, time_ms, .. } = header;
        tracing::debug!(%shard, height, view, time_ms, frames = inputs.frames.len(), "final");
        if time_ms > self.time.date_ms(self.auditor) + MAX_LIFETIME_MS {
            self.findings.reached(RarePath::MisdatedBlock);
        }
        if term::epoch_of_view(view) != ledger.settled().next_network().term_epoch(shard) {
            return Err(format!("shard {shard}'s final block {height} is in another term's view"));
        }
        let step_ms = if height > 1 { time_ms.saturating_sub(ledger.header().time_ms) } else { 0 };
        let step_ms = if header.has_format_3() { step_ms.min(LONGEST_STEP_MS) } else { step_ms };
        let draft = ledger.settled().execute(view, time_ms, Verified::vouched_by_quorum(inputs));
        if draft.header() != header {
            return Err(format!("shard {shard}'s final block {height} has wrong roots"));
        }
        let (parent, fence) = (ledger.header().clone(), ledger.settled().fence().cloned());
        let keys = inputs.frames.iter().flat_map(|it| it.requests()).map(|it| it.request.key);
        let mut fresh = BTreeSet::from_iter(keys.filter(|&key| ledger.settled().is_unused(key)));
        let network = ledger.settled().next_network().clone();
        let decisions = ledger.finalize(draft).list;
        let stage = self.moves.stage(&self.epochs.latest);
        let brought_ms = self.moves.follow(ledger, step_ms, &self.findings)?;
        if stage != self.moves.stage(&self.epochs.latest) {
            self.last_move_step = self.time.now();
        }
        if self.moves.advance_copies(ledger) {
            self.last_copy_step = self.time.now();
        }
        let commits = decisions.iter().filter(|it| it.outcome == Outcome::Committed);
        let commits_ms = Vec::from_iter(commits.map(|it| it.key.id.time_ms()));
        self.bookings.follow([&parent, header], &network, inputs, brought_ms, &commits_ms)?;
        if ledger.settled().fence().is_some_and(|it| Some(it) != fence.as_ref()) {
            stage.iter().for_each(|it| self.findings.reached(it.fence()));
        }
        let next = ledger.settled().next_network();
        let has_new_seat = shard
            .replicas()
            .any(|it| next.replica(it).map(|it| it.key) != network.replica(it).map(|it| it.key));
        if header.format() != network.format() {
            return Err(format!(
                "shard {shard}'s final block {height} is not in its epoch's format"
            ));
        }
        if next.format() > network.format() {
            let is_in_flight =
                network.shards().any(|it| ledger.settled().awaits_acknowledgement(it));
            let paths = [
                (is_in_flight, RarePath::SwitchedInFlight),
                (ledger.settled().undecided().next().is_some(), RarePath::SwitchedUndecided),
                (ledger.position().is_ok_and(|it| it.reserved > 0), RarePath::SwitchedReserved),
                (has_new_seat, RarePath::SwitchedWithSeat),
            ];
            paths.into_iter().filter(|it| it.0).for_each(|(_, path)| self.findings.reached(path));
        }
        if has_new_seat {
            self.findings.reached(RarePath::SeatChanged);
            stage.iter().for_each(|it| self.findings.reached(it.seat()));
            if shard
                .replicas()
                .all(|it| ledger.settled().next_network().replica(it) != self.network.replica(it))
            {
                self.findings.reached(RarePath::EverySeatChanged);
            }
        }
        let mut forecast = ledger.settled().forecast(view + 1, time_ms, &Inputs::default());
        if inputs.requests().next().is_some_and(|signed| !forecast.take(signed)) {
            self.findings.reached(RarePath::FullStream);
        }
        let undecided = ledger.settled().undecided();
        let started = BTreeSet::from_iter(decisions.iter().map(|it| it.key).chain(undecided));
        fresh.retain(|key| started.contains(key));
        if !fresh.is_empty() {
            starts.push(self.time.now());
        }
        finals.push(header.digest());
        let started = inputs.requests().filter(|signed| fresh.contains(&signed.request.key));
        self.epochs.follow(shard, [&network, ledger.settled().next_network()], inputs, started)?;
        if let Some(Step::Amendment { executed_by: Some(_), signed }) = inputs.amendment.as_deref()
            && signed.motion.moved().next().is_none()
        {
            self.findings.reached(RarePath::FenceOverridden);
        }
        inputs.nonces.iter().for_each(|&nonce| _ = self.nonces.entry(nonce).or_insert(view));

        let unsound = |error| format!("the audit fails after shard {shard}'s {height}: {error}");
        self.positions[shard.index()] = ledger.position().map_err(unsound)?;
        self.begin_new_shards();
        self.bookings.close(&self.epochs.latest);
        audit::reconcile(&self.epochs.latest, &self.positions).map_err(unsound)?;
        decisions
            .into_iter()
            .try_for_each(|d| self.record(shard, &network, d, fresh.contains(&d.key)))
    }

    fn record(
        &mut self,
        shard: ShardId,
        network: &Network,
        decision: Decision,
        at_once: bool,
    ) -> Result<(), String> {
        let id = decision.key.id;
        if !self.shards[shard.index()].decided.insert(decision.key) {
            return Err(format!("shard {shard} decided {id} twice"));
        }
        if self.decisions.entry(decision.key).or_insert((decision, self.time.now())).0 != decision {
            return Err(format!("{id} has another outcome on shard {shard}"));
        }
        if network.shard_of(decision.key.submitter) == Some(shard) {
            self.shards[shard.index()].requests.insert(decision.request);
        }
        self.epochs.judge(&decision)?;
        self.epochs.check_placement(&decision, network)?;
        let Outcome::Aborted { reason, leg } = decision.outcome else { return Ok(()) };
        self.findings.reached(match reason {
            Reason::ShardUnavailable if !at_once => RarePath::TimeoutAbort,
            Reason::ShardUnavailable => RarePath::SilentShard,
            Reason::Expired => RarePath::Expired,
            Reason::CooperativeSuspended => RarePath::Suspended,
            Reason::NotSigned if leg > 0 => RarePath::RetiredCosigner,
            Reason::FundsHeld => RarePath::FundsHeld,
            _ => return Ok(()),
        });
        Ok(())
    }

    /// Checks a header that a client has accepted.
    pub fn confirm(&self, header: &Header) {
        let Header { shard, height, .. } = *header;
        if self.shards[shard.index()].finals.get(height as usize) != Some(&header.digest()) {
            let what = format!("a client accepted shard {shard}'s {height}, which is not final");
            self.findings.violation(what);
        }
    }

    /// Counts the final blocks that never had enough votes of their own.
    pub fn count_uncertified(&self) {
        for digest in self.shards.iter().flat_map(|chain| &chain.finals[1..]) {
            let Header { shard, view, .. } = self.blocks[digest].header;
            if self.finalizers.get(&(view, *digest)).map_or(0, BTreeSet::len)
                < self.threshold(shard, view)
            {
                self.findings.reached(RarePath::FinalByDescendant);
            }
        }
    }

    pub fn header(&self, block: &Digest) -> Option<&Header> {
        self.blocks.get(block).map(|block| &block.header)
    }

    pub fn tip(&self, shard: ShardId) -> &Header {
        self.shards[shard.index()].ledger.header()
    }

    pub fn heights(&self) -> Heights {
        self.positions.iter().map(|position| (position.shard, position.height)).collect()
    }

    /// The view in which this nonce became final, if it has.
    pub fn nonce_view(&self, nonce: &Nonce) -> Option<u64> {
        self.nonces.get(nonce).copied()
    }

    /// When a shard last took a request whose id was fresh, or a further step of a copy or a move.
    pub fn last_start(&self) -> Duration {
        let starts = self.shards.iter().filter_map(|chain| chain.starts.last().copied());
        starts.fold(self.last_move_step.max(self.last_copy_step), Duration::max)
    }

    /// The longest part of this time in which none of these shards took such a request.
    pub fn longest_idle(&self, shards: &[ShardId], during: Range<Duration>) -> Duration {
        let starts =
            shards.iter().filter_map(|it| self.shards.get(it.index())).flat_map(|it| &it.starts);
        let starts = BTreeSet::from_iter(starts.filter(|at| during.contains(at)));
        let edges = Vec::from_iter([&during.start].into_iter().chain(starts).chain([&during.end]));
        edges.windows(2).map(|pair| pair[1].saturating_sub(*pair[0])).max().unwrap_or_default()
    }

    /// The network that a shard's next block runs under.
    pub fn network_of(&self, shard: ShardId) -> Arc<Network> {
        self.shards[shard.index()].ledger.settled().next_network().clone()
    }

    pub fn fence(&self, shard: ShardId) -> Option<Fence> {
        self.shards[shard.index()].ledger.settled().fence().cloned()
    }

    fn streams(&self) -> impl Iterator<Item = (&Ledger, ShardId)> {
        let ledgers = self.shards.iter().map(|chain| &chain.ledger);
        ledgers.flat_map(|ledger| ledger.network().shards().map(move |receiver| (ledger, receiver)))
    }

    /// Whether no shard has an undecided transfer or a reservation, and so no hold, and every stream is empty.
    pub fn is_quiet(&self) -> bool {
        self.positions.iter().all(|position| position.undecided == 0)
            && self.moves.is_over()
            && self.shards.iter().all(|it| it.ledger.settled().next_expiry_ms().is_none())
            && self.streams().all(|(ledger, receiver)| ledger.unacknowledged(receiver).is_empty())
    }

    /// Whether a standing vote from the payee's shard to the payer's, or its answer, is under way.
    pub fn is_in_handshake(&self, payee: CooperativeId, payer: CooperativeId) -> bool {
        let [giver, home] =
            [payee, payer].map(|it| self.epochs.latest.shard_of(it).expect("it exists"));
        let sent = |from: ShardId, to| self.shards[from.index()].ledger.unacknowledged_messages(to);
        sent(giver, home).any(|message| matches!(message, Message::Standing(_)))
            || sent(home, giver).any(|message| matches!(message, Message::Heeded(_)))
    }

    pub fn outcome(&self, key: RequestKey) -> Option<Outcome> {
        self.decision(key).map(|decision| decision.outcome)
    }

    pub fn decision(&self, key: RequestKey) -> Option<Decision> {
        self.decisions.get(&key).map(|&(decision, _)| decision)
    }

    /// Whether an id had been decided by then, or never will be.
    pub fn was_settled_by(&self, key: RequestKey, then: Duration) -> bool {
        self.decisions.get(&key).map_or_else(|| self.is_forgotten(key), |&(_, at)| at < then)
    }

    /// A cooperative's position, with nothing held. It is empty while the cooperative is between two shards.
    pub fn net_position(&self, id: CooperativeId) -> NetPosition {
        let mut all = self.shards.iter().flat_map(|chain| chain.ledger.closing_positions());
        all.find(|it| it.0 == id).map(|it| it.1).unwrap_or_default()
    }

    pub fn entry_count(&self, series: Series) -> u64 {
        self.shards.iter().filter_map(|chain| chain.ledger.entry_count(series)).sum()
    }

    pub fn decided(&self, shard: ShardId) -> &BTreeSet<RequestKey> {
        &self.shards[shard.index()].decided
    }

    pub fn requests(&self, home: ShardId) -> &BTreeSet<Digest> {
        &self.shards[home.index()].requests
    }

    /// How many of a shard's segments have ended.
    pub fn segments(&self, shard: ShardId) -> u64 {
        self.shards[shard.index()].ledger.catalog().open_segment()
    }

    pub fn is_forgotten(&self, key: RequestKey) -> bool {
        let mut verdicts = self.shards.iter().map(|chain| chain.ledger.settled().admission(key, 0));
        verdicts.any(|verdict| verdict == Some(Admission::Forgotten))
    }
}

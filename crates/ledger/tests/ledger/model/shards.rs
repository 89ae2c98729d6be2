//! The states of single shards, and the blocks that lead from one to another.
//!
//! Every step is a real block on a real [`Ledger`]. The ledger is deterministic, so each step from
//! each state is executed once and remembered. The many states of the network are then combinations
//! of far fewer states of shards.

use std::{
    collections::BTreeMap,
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
};

use foldhash::HashMap;
use tallyport_ledger::{
    Admission, Ledger,
    audit::{AuditError, Position},
};
use tallyport_protocol::{
    AccountId, AccountStatus, Amount, Batch, Certificate, Delivery, Digest, FAULTS, Frame, Inputs,
    Network, Outcome, QUORUM, Request, ShardId, Signature, SignedRequest, Verified,
};

use crate::harness::{OPENING_BALANCE, start_by_ms, unsigned_frames};

/// The deadline of the attempts that are signed when the search begins. A timeout passes it.
pub const FIRST_DEADLINE_MS: u64 = Frame::START_WITHIN_MS;

/// What one block takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// A new attempt at the scenario's request with this number.
    Submit(usize),
    /// The attempt at it that was signed when the search began, for the first time or again.
    Replay(usize),
    /// The scenario's request with this number as a preview, for the first time or again.
    Preview(usize),
    /// Batches `first..end` of the stream from `source` under one of its heads, and perhaps a request.
    Deliver { source: ShardId, first: usize, end: usize, head: Head, submit: Option<usize> },
    /// Nothing, but block time jumps by the vote deadline.
    Timeout,
}

/// How many batches a shard has sent to another, and how many it has taken from it.
pub type Head = (usize, u64);

/// One state of one shard. Equal states have equal numbers.
pub struct Shard {
    number: usize,
    pub ledger: Ledger,
    /// By receiver: every batch ever sent, each with a number for the stream up to it.
    pub sent: Vec<Vec<(Arc<Batch>, usize)>>,
    /// Every decision ever recorded, by the number of its request, sorted.
    pub decided: Vec<(usize, Outcome)>,
    /// How many expiries it has recorded.
    pub expiries: usize,
    pub position: Result<Position, AuditError>,
    /// Whether its accounts are exactly what its recorded commits make of genesis.
    pub matches_commits: bool,
    /// Whether every id that it has used has a decision.
    pub has_answered: bool,
}

impl Shard {
    pub fn id(&self) -> ShardId {
        self.ledger.header().shard
    }
}

impl PartialEq for Shard {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number
    }
}

impl Hash for Shard {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.number.hash(hasher);
    }
}

impl fmt::Debug for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {:?}", self.decided, self.position)
    }
}

/// The header's roots of the state and its time, but not its height or its parent, which would tell
/// apart all the ways of reaching one state. The decisions are there for the invariants' sake.
type Identity = (ShardId, [Digest; 3], u64, Vec<(usize, Outcome)>, usize);

/// Every state of a shard that has been reached.
pub struct Shards {
    network: Arc<Network>,
    requests: Vec<Request>,
    signed: Vec<SignedRequest>,
    states: HashMap<Identity, Arc<Shard>>,
    /// By the stream before a batch, and that batch.
    streams: HashMap<(Option<usize>, Arc<Batch>), usize>,
    /// By the state's number. A table for each keeps its steps together in the processor's cache.
    steps: Vec<Steps>,
}

/// Where one state leads, by the step and the stream that it delivers from.
type Steps = HashMap<(Step, Option<usize>), Arc<Shard>>;

impl Shards {
    pub fn new(network: Arc<Network>, signed: Vec<SignedRequest>) -> Self {
        let requests = signed.iter().map(|it| it.request.clone()).collect();
        let (states, streams, steps) = Default::default();
        Self { network, requests, signed, states, streams, steps }
    }

    /// How many states there are, and how many blocks were executed.
    pub fn counts(&self) -> (usize, usize) {
        (self.states.len(), self.steps.iter().map(Steps::len).sum())
    }

    pub fn genesis(&mut self, shard: ShardId) -> Arc<Shard> {
        let ledger = Ledger::genesis(self.network.clone(), shard, None).unwrap();
        let count = self.network.shards().len();
        self.intern(ledger, vec![Vec::new(); count], Vec::new(), 0)
    }

    /// What one step makes of `shard`, when the network is in the state `all`.
    pub fn after(&mut self, all: &[Arc<Shard>], shard: ShardId, step: Step) -> Arc<Shard> {
        let before = &all[shard.index()];
        let batches = match step {
            Step::Deliver { source, first, end, .. } => {
                &all[source.index()].sent[shard.index()][first..end]
            }
            Step::Submit(_) | Step::Replay(_) | Step::Preview(_) | Step::Timeout => &[],
        };
        let key = (step, batches.last().map(|batch| batch.1));
        if let Some(known) = self.steps[before.number].get(&key) {
            return known.clone();
        }
        let after = self.execute(before, step, batches.iter().map(|b| b.0.clone()).collect());
        self.steps[before.number].insert(key, after.clone());
        after
    }

    fn execute(&mut self, before: &Shard, step: Step, batches: Vec<Arc<Batch>>) -> Arc<Shard> {
        let (mut inputs, mut time_ms) = (Inputs::default(), before.ledger.header().time_ms);
        let signed = |number: usize| self.signed[number].clone();
        let attempt =
            |number, start_by_ms| unsigned_frames(before.id(), start_by_ms, [signed(number)]);
        let in_time_ms = start_by_ms(before.ledger.settled(), time_ms);
        match step {
            Step::Submit(number) => inputs.frames = attempt(number, in_time_ms),
            Step::Replay(number) => inputs.frames = attempt(number, FIRST_DEADLINE_MS),
            Step::Preview(number) => inputs.previews.push(signed(number)),
            Step::Deliver { source, first, head: (sent, acknowledged), submit, .. } => {
                let (first, sent) = (first as u64, sent as u64);
                inputs.deliveries.push(Delivery {
                    epoch: 0,
                    source,
                    first,
                    batches,
                    acknowledged,
                    sent,
                    view: 0,
                });
                inputs.frames = submit.map_or(Vec::new(), |number| attempt(number, in_time_ms));
            }
            Step::Timeout => time_ms += u64::from(self.network.rules().vote_deadline_ms),
        }
        let mut ledger = before.ledger.clone();
        let view = ledger.header().view + 1;
        let draft = ledger.settled().execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
        let mut decisions = ledger.finalize(draft).list;
        // A timeout lasts until enough leaders have seen the new time. States would otherwise
        // differ by how many had.
        for view in (view + 1..).take(if step == Step::Timeout { FAULTS } else { 0 }) {
            let draft =
                ledger.settled().execute(view, time_ms, Verified::vouched_by_quorum(&inputs));
            decisions.extend(ledger.finalize(draft).list);
        }
        let mut decided = before.decided.clone();
        let expiries =
            before.expiries + decisions.extract_if(.., |it| it.key.name().is_alias()).count();
        for decision in decisions {
            let number = self.requests.iter().position(|request| {
                request.key == decision.key && request.digest(&self.network) == decision.request
            });
            decided.push((number.unwrap(), decision.outcome));
        }
        decided.sort_by_key(|decision| decision.0);
        self.intern(ledger, before.sent.clone(), decided, expiries)
    }

    fn intern(
        &mut self,
        ledger: Ledger,
        mut sent: Vec<Vec<(Arc<Batch>, usize)>>,
        decided: Vec<(usize, Outcome)>,
        expiries: usize,
    ) -> Arc<Shard> {
        let header = ledger.header();
        let roots = [header.residents, ledger.roots_without_history().digest(), header.streams];
        let identity = (header.shard, roots, header.time_ms, decided.clone(), expiries);
        if let Some(known) = self.states.get(&identity) {
            return known.clone();
        }
        for (receiver, sent) in self.network.shards().zip(&mut sent) {
            self.note_sent(&ledger, receiver, sent);
        }
        let shard = Arc::new(Shard {
            number: self.states.len(),
            position: ledger.position(),
            matches_commits: self.matches_commits(&ledger, &decided),
            has_answered: self.has_answered(&ledger, &decided),
            ledger,
            sent,
            decided,
            expiries,
        });
        self.states.insert(identity, shard.clone());
        self.steps.push(Steps::default());
        shard
    }

    fn note_sent(&mut self, ledger: &Ledger, to: ShardId, sent: &mut Vec<(Arc<Batch>, usize)>) {
        let unsigned = Certificate { signers: 0, signatures: [Signature([0; 64]); QUORUM] };
        let Delivery { first, batches, .. } = ledger.slice(to, u32::MAX, &unsigned).delivery;
        for batch in batches.into_iter().skip(sent.len() - first as usize) {
            let (key, unused) = ((sent.last().map(|b| b.1), batch.clone()), self.streams.len());
            sent.push((batch, *self.streams.entry(key).or_insert(unused)));
        }
    }

    fn matches_commits(&self, ledger: &Ledger, decided: &[(usize, Outcome)]) -> bool {
        let mut moved = BTreeMap::<AccountId, i128>::new();
        let commits = decided.iter().filter(|decision| decision.1 == Outcome::Committed);
        let transfers = commits.filter_map(|decision| self.requests[decision.0].transfer());
        for transfer in transfers.filter(|it| it.purpose.moves_money()) {
            for (legs, sign) in [(&transfer.debits, -1), (&transfer.credits, 1)] {
                for leg in legs {
                    *moved.entry(leg.account).or_default() += sign * i128::from(leg.amount.0);
                }
            }
        }
        ledger.accounts().all(|(id, account)| {
            let expected = i128::from(OPENING_BALANCE) + moved.get(&id).unwrap_or(&0);
            let is_stranded =
                account.status == AccountStatus::Closed && account.balance != Amount::ZERO;
            i128::from(account.balance.0) == expected && !is_stranded
        })
    }

    fn has_answered(&self, ledger: &Ledger, decided: &[(usize, Outcome)]) -> bool {
        let is_used = |key| ledger.settled().admission(key, 0) == Some(Admission::Used);
        let is_decided = |key| decided.iter().any(|decision| self.requests[decision.0].key == key);
        self.requests.iter().all(|request| !is_used(request.key) || is_decided(request.key))
    }
}

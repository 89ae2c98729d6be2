//! How a replica's one thread is shared among all who send to it.
//!
//! Each sender has an [`Account`] of the time that its work has taken, and a queue of what it has
//! sent. One rule orders all the queues:
//!
//! 1. Consensus goes first.
//! 2. Then goes whichever account has had the least time since it began to wait. So a light sender
//!    waits for one job of a heavy one, however long that one's queue is.
//! 3. An account that has had more than its share rests until it has not. Nobody can use up the
//!    time that is to spare, which the machine's other replicas may need.
//!
//! Jobs wait and are not refused. Only a job that finds its own account's queue full is dropped.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    fmt,
    time::Duration,
};

use foldhash::fast::FixedState;
use itertools::Itertools;
use tallyport_protocol::{CooperativeId, FAULTS, ReplicaId};

/// How much work an account may have at once, before its share applies.
pub(super) const SAVINGS: Duration = Duration::from_millis(200);

/// At a replica that is short of CPU, it may also have so many waits for a core.
const SAVED_WAITS: u32 = 4;

/// A peer's votes may take one part in this many of the time.
const VOTER_PARTS: u32 = 5;
const _: () = assert!(2 * FAULTS < VOTER_PARTS as usize, "liars must leave most of the time");

/// What a queued job counts as, besides its frame.
const JOB_BYTES: usize = 128;

/// Whom work is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Account {
    /// A peer, for its part in consensus.
    Voter(u8),
    /// A peer, for catching up and for slices.
    Peer(u8),
    /// A peer, for what it passes on unchecked. Others could otherwise have its votes held back.
    Forwarder(u8),
    /// A replica of another shard, for its slices.
    Outsider(ReplicaId),
    /// The same, for the previews and proofs that cooperatives have it send or ask for. They could
    /// otherwise have its slices held back.
    Agent(ReplicaId),
    /// A cooperative, on all its connections together, for its payments.
    Cooperative(CooperativeId),
    /// The same, for its reads. A flood of those could otherwise have its payments held back.
    Reader(CooperativeId),
    /// The same, for what is read for it from the disk and the archive. It has no queue here.
    History(CooperativeId),
    /// Whoever holds the auditor's key or the settlement agent's, and no cooperative's.
    Auditor,
    /// Whoever holds neither.
    Operator,
}

impl Account {
    /// It may have one part in so many of the time, and a queue of so many bytes plus one job.
    fn bounds(self) -> (u32, usize) {
        match self {
            Self::Voter(_) | Self::Peer(_) => (VOTER_PARTS, 4 << 20),
            Self::Forwarder(_) | Self::Cooperative(_) | Self::Auditor => (2, 4 << 20),
            Self::Reader(_) => (3, 1 << 20),
            Self::History(_) => (2, 0),
            Self::Outsider(_) | Self::Agent(_) | Self::Operator => (10, 256 << 10),
        }
    }

    fn parts(self) -> u32 {
        self.bounds().0
    }

    /// Its kind, as metrics name it.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Voter(_) => "voter",
            Self::Peer(_) => "peer",
            Self::Forwarder(_) => "forwarder",
            Self::Outsider(_) => "other_shard",
            Self::Agent(_) => "agent",
            Self::Cooperative(_) => "cooperative",
            Self::Reader(_) => "reader",
            Self::History(_) => "history",
            Self::Auditor => "auditor",
            Self::Operator => "operator",
        }
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = self.kind();
        match self {
            Self::Voter(peer) | Self::Peer(peer) | Self::Forwarder(peer) => {
                write!(f, "{kind} {peer}")
            }
            Self::Outsider(replica) => write!(f, "replica {replica}"),
            Self::Agent(replica) => write!(f, "{kind} {replica}"),
            Self::Cooperative(it) | Self::Reader(it) | Self::History(it) => {
                write!(f, "{kind} {it}")
            }
            Self::Auditor | Self::Operator => f.write_str(kind),
        }
    }
}

/// What an account has had since the replica started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Usage {
    pub time: Duration,
    /// Jobs that came while it was resting.
    pub deferred: u64,
    /// Jobs that found its queue full.
    pub dropped: u64,
}

/// An account's place in line: whether it yields to consensus, its service, and a tie-breaker.
type Place = (bool, Duration, u64, Account);

pub(crate) struct Scheduler<Job> {
    /// There are hundreds, and a search among them would find each step out of the cache.
    accounts: HashMap<Account, Balance<Job>, FixedState>,
    /// Each account that has a job is in this line, or else resting until some time.
    line: BTreeSet<Place>,
    resting: BTreeSet<(Duration, Account)>,
    /// The service of the account that was last served, in consensus and outside it. An account that
    /// begins to wait starts from there, so idling earns it nothing.
    levels: [Duration; 2],
    places_given: u64,
    savings: Duration,
}

struct Balance<Job> {
    queue: VecDeque<(Job, usize)>,
    queued_bytes: usize,
    /// The time that it has had, times its parts, counted from a level.
    service: Duration,
    /// When its share will have paid for all that it has had.
    paid_at: Duration,
    usage: Usage,
}

impl<Job> Scheduler<Job> {
    pub fn new() -> Self {
        let (accounts, line, resting, levels) = Default::default();
        Self { accounts, line, resting, levels, places_given: 0, savings: SAVINGS }
    }

    /// Work is timed by the clock, so any job may be charged for a wait for a core, which takes this long.
    /// That evens out over many jobs. Meanwhile it must not put a leader's votes to rest.
    pub fn allow_for_waits(&mut self, wait: Duration) {
        self.savings = SAVINGS + wait * SAVED_WAITS;
    }

    /// Queues a job whose frame has so many bytes, and returns whether there was room for it.
    pub fn push(&mut self, account: Account, job: Job, bytes: usize, now: Duration) -> bool {
        let is_resting = self.is_resting(account, now);
        let balance = self.balance(account);
        if balance.queued_bytes >= account.bounds().1 {
            balance.usage.dropped += 1;
            return false;
        }
        balance.usage.deferred += u64::from(is_resting);
        balance.queued_bytes += bytes + JOB_BYTES;
        balance.queue.push_back((job, bytes + JOB_BYTES));
        if balance.queue.len() == 1 {
            self.line_up(account);
        }
        true
    }

    /// The job to do now, if any. [Charge](Self::charge) for it before asking for the next.
    pub fn pop(&mut self, now: Duration) -> Option<(Account, Job)> {
        while let Some(&(_, account)) = self.resting.first().filter(|(until, _)| *until <= now) {
            self.resting.pop_first();
            self.line_up(account);
        }
        loop {
            let (yields, service, _, account) = self.line.pop_first()?;
            let rests_until = self.rests_until(account);
            // It may have been charged since it took its place.
            if now < rests_until {
                self.resting.insert((rests_until, account));
            } else if service < self.balance(account).service {
                self.line_up(account);
            } else {
                self.levels[usize::from(yields)] = service;
                let balance = self.balance(account);
                let (job, bytes) = balance.queue.pop_front().expect("it is in line for a job");
                balance.queued_bytes -= bytes;
                if balance.queue.is_empty() {
                    balance.queue.shrink_to(JOB_BYTES);
                } else {
                    self.line_up(account);
                }
                return Some((account, job));
            }
        }
    }

    /// When there may next be a job to do.
    pub fn due(&self) -> Option<Duration> {
        let rested = self.resting.first().map(|&(until, _)| until);
        if self.line.is_empty() { rested } else { Some(Duration::ZERO) }
    }

    pub fn charge(&mut self, account: Account, cost: Duration, now: Duration) {
        let balance = self.balance(account);
        balance.usage.time += cost;
        balance.service += cost * account.parts();
        balance.paid_at = balance.paid_at.max(now) + cost * account.parts();
    }

    pub fn is_resting(&self, account: Account, now: Duration) -> bool {
        now < self.rests_until(account)
    }

    pub fn usage(&self) -> impl Iterator<Item = (Account, Usage)> {
        self.accounts
            .iter()
            .map(|(&account, balance)| (account, balance.usage))
            .sorted_by_key(|it| it.0)
    }

    fn rests_until(&self, account: Account) -> Duration {
        let paid_at = self.accounts.get(&account).map(|balance| balance.paid_at);
        paid_at.unwrap_or_default().saturating_sub(self.savings * account.parts())
    }

    fn line_up(&mut self, account: Account) {
        let yields = !matches!(account, Account::Voter(_));
        let level = self.levels[usize::from(yields)];
        let balance = self.balance(account);
        balance.service = balance.service.max(level);
        let place = (yields, balance.service, self.places_given, account);
        self.places_given += 1;
        self.line.insert(place);
    }

    fn balance(&mut self, account: Account) -> &mut Balance<Job> {
        self.accounts.entry(account).or_insert_with(|| {
            let (queue, service, paid_at, usage) = Default::default();
            Balance { queue, queued_bytes: 0, service, paid_at, usage }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn cooperative(number: u32) -> Account {
        Account::Cooperative(CooperativeId(number))
    }

    /// A thread whose jobs are the time that they take.
    struct Thread {
        scheduler: Scheduler<Duration>,
        now: Duration,
    }

    impl Thread {
        fn flooded_by(floods: impl IntoIterator<Item = (Account, Duration)>) -> Self {
            let (mut scheduler, now) = (Scheduler::new(), Duration::ZERO);
            for (account, job) in floods {
                while scheduler.push(account, job, 0, now) {}
            }
            Self { scheduler, now }
        }

        fn step(&mut self) -> Account {
            loop {
                if let Some((account, job)) = self.scheduler.pop(self.now) {
                    self.now += job;
                    self.scheduler.charge(account, job, self.now);
                    return account;
                }
                self.now = self.scheduler.due().expect("a job is waiting");
            }
        }

        /// Each account's time over ten seconds, in whole percent, not counting its savings.
        fn shares(mut self) -> Vec<u128> {
            let mut run_until = |end| {
                while self.now < end {
                    self.step();
                }
                Vec::from_iter(self.scheduler.usage().map(|(_, usage)| usage.time))
            };
            let (before, after) = (run_until(MS * 2_000), run_until(MS * 12_000));
            Vec::from_iter(after.iter().zip(before).map(|(a, b)| ((*a - b).as_millis() + 50) / 100))
        }
    }

    #[test]
    fn floods_share_the_thread_evenly_whatever_their_jobs_cost() {
        let floods = (0..4).map(|number| (cooperative(number), MS * (1 + 5 * number)));
        assert_eq!(Thread::flooded_by(floods).shares(), [25; 4]);
    }

    #[test]
    fn a_lone_flood_leaves_the_thread_idle_for_the_rest_of_the_time() {
        let outsider = Account::Outsider(tallyport_protocol::ShardId(1).replica(0));
        for (account, share) in [(Account::Peer(1), 20), (cooperative(0), 50), (outsider, 10)] {
            assert_eq!(Thread::flooded_by([(account, MS)]).shares(), [share]);
        }
    }

    #[test]
    fn two_lying_voters_leave_three_fifths_of_the_time() {
        let floods = [Account::Voter(1), Account::Voter(2), cooperative(0), cooperative(1)];
        assert_eq!(Thread::flooded_by(floods.map(|it| (it, MS))).shares(), [20, 20, 30, 30]);
    }

    #[test]
    fn a_vote_goes_ahead_of_a_hundred_floods_and_a_light_sender_of_their_next_round() {
        let mut thread = Thread::flooded_by((0..100).map(|number| (cooperative(number), MS * 5)));
        (0..200).for_each(|_| _ = thread.step());
        let (voter, light) = (Account::Voter(1), cooperative(100));
        for account in [light, light, light, voter] {
            assert!(thread.scheduler.push(account, MS, 0, thread.now));
        }
        assert_eq!([(); 4].map(|()| thread.step()), [voter, light, light, light]);
    }

    #[test]
    fn a_voter_whose_jobs_waited_for_a_core_does_not_rest_but_a_flood_still_does() {
        let (mut scheduler, voter) = (Scheduler::<()>::new(), Account::Voter(1));
        scheduler.allow_for_waits(MS * 300);
        let rests = Vec::from_iter((1..=10).map(|job| {
            scheduler.charge(voter, SAVINGS, SAVINGS * job);
            scheduler.is_resting(voter, SAVINGS * job)
        }));
        assert_eq!((rests[2], rests[9]), (false, true));
    }

    #[test]
    fn a_full_queue_drops_only_its_own_accounts_jobs_and_keeps_its_order() {
        let (mut scheduler, now) = (Scheduler::new(), Duration::ZERO);
        let kept = [1, 2, 3].map(|job| scheduler.push(cooperative(0), job, 3 << 20, now));
        assert_eq!(kept, [true, true, false]);
        assert!(scheduler.push(cooperative(1), 4, 16 << 20, now));
        let jobs = std::iter::from_fn(|| scheduler.pop(now)).map(|(_, job)| job);
        assert_eq!(Vec::from_iter(jobs), [1, 4, 2]);
        assert!(scheduler.usage().map(|(_, usage)| usage.dropped).eq([1, 0]));
    }
}

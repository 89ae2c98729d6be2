//! Small runs, written by hand, on three shards whose accounts start with 100 each.

use tallyport_lab::{
    balances::{Balance, Opening},
    check::{Kind, check},
    evidence::Evidence,
    faults::{Absence, Harm},
    history::{Outcome, Reason, Record},
    size::{Account, Size},
    trace::{Action, Op, Operation, Trace, Transfer},
};

pub const SECOND_US: u64 = 1_000_000;

/// Cooperatives 0 and 3 are on shard 0, 1 and 4 on shard 1, and 2 and 5 on shard 2.
const SIZE: Size =
    Size { shards: 3, cooperatives: 6, accounts_per_cooperative: 4, opening_balance: 100 };

pub struct Story {
    pub evidence: Evidence,
    now_us: u64,
}

/// Each operation takes 1 ms, and starts when the one before has ended.
impl Story {
    pub fn new() -> Self {
        let balances = SIZE.accounts().map(|account| Balance { account, balance: 100, held: 0 });
        let evidence = Evidence {
            trace: Trace::new(SIZE).unwrap(),
            opening: Opening::Generated(SIZE),
            history: Vec::new(),
            absences: Vec::new(),
            floods: Vec::new(),
            moves: Vec::new(),
            has_room: false,
            clock_error_us: 0,
            balances: balances.collect(),
            entries: None,
            only_feed: None,
        };
        Self { evidence, now_us: 0 }
    }

    /// Commits and applies a transfer such as `0:0=30 > 1:0=10 2:0=20`.
    pub fn commit(&mut self, text: &str, heights: &[(u16, u64)]) -> Op {
        self.apply(text);
        self.add(Action::Transfer(transfer(text)), Outcome::Committed, heights).op
    }

    pub fn abort(&mut self, text: &str, reason: Reason, home: (u16, u64)) -> Op {
        let record = self.add(Action::Transfer(transfer(text)), Outcome::Aborted, &[home]);
        record.reason = Some(reason);
        record.op
    }

    pub fn refuse(&mut self, text: &str, reason: Reason) -> Op {
        let record = self.add(Action::Transfer(transfer(text)), Outcome::Refused, &[]);
        record.reason = Some(reason);
        record.op
    }

    pub fn unknown(&mut self, text: &str) -> Op {
        self.add(Action::Transfer(transfer(text)), Outcome::Unknown, &[]).op
    }

    /// Retries, and gets the same answer.
    pub fn retry(&mut self, of: Op) -> Op {
        let first = self.line(of).clone();
        let record = self.add(Action::Retry { of }, first.outcome, &first.heights);
        record.reason = first.reason;
        record.op
    }

    pub fn read(&mut self, account: &str, by: u32, height: u64, balance: u64, held: u64) -> Op {
        let account: Account = account.parse().unwrap();
        let heights = [(SIZE.shard_of(account.cooperative).unwrap(), height)];
        let record = self.add(Action::Read { account, by }, Outcome::Read, &heights);
        (record.balance, record.held) = (Some(balance), Some(held));
        record.op
    }

    /// Makes an operation's answer come after those of the next few.
    pub fn linger(&mut self, op: Op) {
        self.line(op).done_us += SECOND_US;
    }

    pub fn wait(&mut self, duration_us: u64) {
        self.now_us += duration_us;
    }

    /// Takes replicas of a shard out from the start.
    pub fn take_out(&mut self, shard: u16, count: u8, until_us: Option<u64>) {
        let absence = |index| Absence {
            shard,
            index,
            harm: Harm::Kill,
            from_us: 0,
            started_us: None,
            until_us,
        };
        self.evidence.absences.extend((0..count).map(absence));
    }

    /// Changes the final balances by a transfer's legs, balanced or not.
    pub fn apply(&mut self, text: &str) {
        let Transfer { debits, credits } = transfer(text);
        let changes = debits.iter().map(|&(account, amount)| (account, amount.wrapping_neg()));
        for (account, change) in changes.chain(credits) {
            if let Some(row) = self.evidence.balances.iter_mut().find(|r| r.account == account) {
                row.balance = row.balance.wrapping_add(change);
            }
        }
    }

    pub fn line(&mut self, op: Op) -> &mut Record {
        &mut self.evidence.history[op as usize]
    }

    #[track_caller]
    pub fn assert_finds(&self, kinds: &[Kind]) {
        let verdict = check(&self.evidence);
        assert!(verdict.violations_by_kind.keys().eq(kinds), "expected {kinds:?}: {verdict}");
    }

    fn add(&mut self, action: Action, outcome: Outcome, heights: &[(u16, u64)]) -> &mut Record {
        let at_us = self.now_us;
        self.now_us += 1_000;
        let op = self.evidence.trace.push(Operation { at_us, action }).unwrap();
        let record = Record::new(op, at_us, at_us + 900, outcome);
        self.evidence.history.push_mut(Record { heights: heights.to_vec(), ..record })
    }
}

fn transfer(text: &str) -> Transfer {
    let legs = |side: &str| {
        let legs = side.split_whitespace().map(|leg| leg.split_once('=').unwrap());
        legs.map(|(account, amount)| (account.parse().unwrap(), amount.parse().unwrap())).collect()
    };
    let (debits, credits) = text.split_once('>').unwrap();
    Transfer { debits: legs(debits), credits: legs(credits) }
}

//! What the checker finds.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

/// How many violations of each kind are described. All are counted.
const EXAMPLES: u64 = 10;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// An operation has no line in the history, or several, or one that does not fit it.
    BadHistory,
    /// An answer lacks the height of a shard that must certify it, or has another shard's.
    Uncertified,
    /// One transfer has two different certified outcomes.
    TwoOutcomes,
    /// A transfer committed that is malformed, or names an account that is not open.
    InvalidCommit,
    /// The final balances are not of exactly the accounts that exist.
    WrongAccounts,
    /// A final balance is not the opening balance plus whole committed transfers.
    WrongBalance,
    /// Money was created or destroyed.
    NotConserved,
    /// Money is still held at the end.
    StillHeld,
    /// A balance was negative at some height.
    Overdrawn,
    /// A read does not show the account as it was at the read's height.
    WrongRead,
    /// A read is older than something that its cooperative had seen.
    StaleRead,
    /// The reason for a decline or a refusal was never true.
    FalseDecline,
    /// A feed left out, repeated, misplaced or invented an entry, or broke off.
    WrongFeed,
    /// No certified outcome came within 10 s, although there were quorums.
    Late,
    /// A transfer was refused, cancelled, or aborted as `shard_unavailable`, although there were quorums and room.
    TurnedAway,
    /// A replica exited by itself. Only a run can see this.
    ReplicaExited,
    /// A gateway exited by itself. Only a run can see this.
    GatewayExited,
    /// A gateway gave an answer that its API does not allow, or that its receipt does not prove. Only a
    /// run can see this.
    WrongAnswer,
    /// A replica that was started again did not vote within 30 s. Only a run can see this.
    NotRecovered,
    /// A correct replica equivocated, or voted for an invalid block. Only a run can see this.
    WrongVote,
    /// The shards' certified states could not be had, or do not reconcile. Only a run can see this.
    Audit,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub kind: Kind,
    /// Where and how.
    pub detail: String,
}

/// All that was found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// How many violations there are.
    pub violations: u64,
    /// How many of each kind.
    pub violations_by_kind: BTreeMap<Kind, u64>,
    /// The first few of each kind.
    pub violation_examples: Vec<Violation>,
    /// How many transfers were refused for want of room while their shards had quorums.
    #[serde(default)]
    pub refused_with_quorums: u64,
    /// How many were then aborted for it.
    #[serde(default)]
    pub aborted_with_quorums: u64,
}

impl Verdict {
    /// Whether every promise was kept.
    pub fn is_clean(&self) -> bool {
        self.violations == 0
    }

    /// Records a violation.
    pub fn add(&mut self, kind: Kind, detail: impl fmt::Display) {
        self.violations += 1;
        let count = self.violations_by_kind.entry(kind).or_default();
        *count += 1;
        if *count <= EXAMPLES {
            self.violation_examples.push(Violation { kind, detail: detail.to_string() });
        }
    }

    /// Records all of another verdict's violations.
    pub fn merge(&mut self, mut other: Self) {
        self.refused_with_quorums += other.refused_with_quorums;
        self.aborted_with_quorums += other.aborted_with_quorums;
        for Violation { kind, detail } in other.violation_examples {
            self.add(kind, detail);
            other.violations_by_kind.entry(kind).and_modify(|undescribed| *undescribed -= 1);
        }
        for (kind, undescribed) in other.violations_by_kind {
            self.violations += undescribed;
            *self.violations_by_kind.entry(kind).or_default() += undescribed;
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.violations {
            0 => f.write_str("no violations")?,
            count => write!(f, "{count} VIOLATIONS")?,
        }
        let (refused, aborted) = (self.refused_with_quorums, self.aborted_with_quorums);
        if refused + aborted > 0 {
            write!(
                f,
                "; with quorums, {refused} were refused and {aborted} aborted for want of room"
            )?;
        }
        for (kind, count) in &self.violations_by_kind {
            f.write_str("\n  ")?;
            kind.serialize(&mut *f)?;
            write!(f, ": {count}")?;
            for example in self.violation_examples.iter().filter(|found| found.kind == *kind) {
                write!(f, "\n    {}", example.detail)?;
            }
        }
        Ok(())
    }
}

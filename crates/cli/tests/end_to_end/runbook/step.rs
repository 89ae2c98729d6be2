//! What operators do, and what befalls them. A procedure that takes hours is several steps, so that others come between.

/// A machine's number. Those of the plan come first, and then each learner's.
pub type Machine = usize;
pub type Shard = usize;
/// Each of the first is on the shard of its own number, and has a gateway.
pub type Cooperative = usize;

/// A shard, and which of its machines in the plan first had the seat.
pub type Seat = (Shard, usize);

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// It is proposed, signed and submitted.
    Amend(Motion),
    /// It is proposed, and two of the four members sign, which blocks any other.
    HalfSign(Motion),
    /// A third signs that, and it is submitted.
    Finish,
    /// The round is given up, without the shards that make no blocks.
    GiveUp,
    /// A cooperative replaces its own key.
    Rekey(Cooperative),
    /// Money is issued to it, and some is redeemed.
    Issue(Cooperative),
    Stop(Vec<Machine>),
    /// The same, by SIGKILL.
    Crash(Vec<Machine>),
    Start(Vec<Machine>),
    /// Every running machine and every party replaces its backup.
    BackUp,
    /// Its whole folder is lost, and is restored from its last backup.
    Restore(Machine),
    /// Only its replicas' data is lost.
    Wipe(Machine),
    /// The same, and they are seeded from its store.
    Seed(Machine),
    RestoreCooperative(Cooperative),
    RestoreAuditor,
    Prune(Vec<Machine>),
    /// These shards lose all their disks while they are idle.
    Lose(Vec<Shard>),
    /// The same, amid payments that stay within a shard. A resume undoes the last of those.
    LoseBusy(Vec<Shard>),
    /// The lost shards are rebuilt, and their running machines get fresh keys.
    Rebuild,
    Upgrade(Vec<Machine>),
    GoBack(Machine),
    /// Gateways and the parties' commands get the new version.
    UpgradeParties,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Motion {
    Admit(Shard),
    Suspend(Cooperative),
    Reinstate(Cooperative),
    ReplaceKey(Cooperative),
    Limits(Cooperative),
    /// Its longest-serving member is replaced.
    Council,
    Auditor,
    Agent,
    Currency,
    Nominate(Seat),
    Seat(Seat),
    Address(Seat),
    /// Of every shard that is lost.
    Halt,
    Resume,
    Format,
    Timing {
        round_trip_ms: u32,
    },
    Rules {
        retention_days: u64,
    },
}

impl Step {
    /// Its variant's name, or that of the motion which it passes.
    pub fn kind(&self) -> String {
        let text = if let Self::Amend(it) = self { format!("{it:?}") } else { format!("{self:?}") };
        text.chars().take_while(char::is_ascii_alphabetic).collect()
    }
}

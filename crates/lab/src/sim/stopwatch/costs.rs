//! What a run cost, in the things that take a real machine's CPU.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;
use tallyport_net::Peer;
use tallyport_protocol::{
    decode,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::messages::PeerMessage;

/// Frames that are this close share a write, and a process that runs again this soon has not slept.
const BURST: Duration = Duration::from_micros(50);

/// Who sends to whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkClass {
    /// A client, to a replica.
    FromClient,
    /// A replica, to a client.
    ToClient,
    /// A replica, to another of its shard.
    InShard,
    /// A replica, to one of another shard.
    BetweenShards,
}

impl LinkClass {
    pub(super) fn of(from: Peer, to: Peer) -> Self {
        match (from, to) {
            (Peer::Client(_), _) => Self::FromClient,
            (_, Peer::Client(_)) => Self::ToClient,
            (Peer::Replica(from), Peer::Replica(to)) if from.shard == to.shard => Self::InShard,
            _ => Self::BetweenShards,
        }
    }

    /// The name of a frame's variant, and for the engine's that of its channel.
    fn kind(self, frame: &[u8]) -> String {
        let text = match self {
            Self::FromClient => decode::<ToReplica>(frame).map(|it| format!("{it:?}")),
            Self::ToClient => decode::<ToClient>(frame).map(|it| format!("{it:?}")),
            _ => decode::<PeerMessage>(frame).map(|it| format!("{it:?}")),
        };
        let text = text.as_deref().unwrap_or("Garbage").trim_start_matches("Engine(");
        text.chars().take_while(char::is_ascii_alphanumeric).collect()
    }
}

/// Some frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Frames {
    /// How many.
    pub count: u64,
    /// How many of them began a write. Each write is at least one packet.
    pub writes: u64,
    /// Their length.
    pub bytes: u64,
}

/// What all clients did, or all replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Effort {
    /// How often one woke.
    pub wake_ups: u64,
    /// The signatures that they checked.
    pub signatures: u64,
}

/// The counts while load was offered.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Costs {
    /// For how long that was.
    pub seconds: f64,
    /// How many transfers were offered.
    pub transfers: usize,
    /// By class of link and by kind.
    pub frames: BTreeMap<LinkClass, BTreeMap<String, Frames>>,
    /// The messages in streams, by kind, until the last transfer had ended.
    pub messages: BTreeMap<String, u64>,
    /// The most that were open at once.
    pub connections: BTreeMap<LinkClass, usize>,
    /// Of all replicas.
    pub fsyncs: u64,
    /// The clients' work.
    pub clients: Effort,
    /// The replicas' work.
    pub replicas: Effort,
}

/// The bytes that tell a frame's kind.
type KindBytes = [Option<u8>; 2];

/// Counts as a run goes.
#[derive(Default)]
pub(super) struct Meter {
    /// With the name of each kind.
    frames: BTreeMap<(LinkClass, KindBytes), (String, Frames)>,
    clients: Effort,
    replicas: Effort,
}

impl Meter {
    /// `gap` is the time since the last frame on that link.
    pub fn count_frame(&mut self, class: LinkClass, frame: &[u8], gap: Duration) {
        let is_engine = class == LinkClass::InShard && frame.first() == Some(&0);
        let tags = [frame.first().copied(), frame.get(1).copied().filter(|_| is_engine)];
        let new = || (class.kind(frame), Frames::default());
        let (_, frames) = self.frames.entry((class, tags)).or_insert_with(new);
        frames.add(Frames { count: 1, writes: (gap > BURST).into(), bytes: frame.len() as u64 });
    }

    /// `gap` is the time since that process last ran.
    pub fn count_work(&mut self, process: Peer, gap: Duration, signatures: u64) {
        let is_client = matches!(process, Peer::Client(_));
        let effort = if is_client { &mut self.clients } else { &mut self.replicas };
        effort.wake_ups += u64::from(gap > BURST);
        effort.signatures += signatures;
    }

    /// The part of the costs that it has counted.
    pub fn into_costs(self) -> Costs {
        let mut costs =
            Costs { clients: self.clients, replicas: self.replicas, ..Costs::default() };
        for ((class, _), (kind, frames)) in self.frames {
            costs.frames.entry(class).or_default().entry(kind).or_default().add(frames);
        }
        costs
    }
}

impl Frames {
    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.writes += other.writes;
        self.bytes += other.bytes;
    }

    fn sum<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        all.for_each(|&frames| sum.add(frames));
        sum
    }
}

impl fmt::Display for LinkClass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = |count: u64| count as f64 / self.transfers.max(1) as f64;
        let line = |f: &mut fmt::Formatter<'_>, name: &str, count: u64| {
            write!(f, "\n{name:24}{:10.0}{:12.3}", count as f64 / self.seconds, each(count))
        };
        let frames = |f: &mut fmt::Formatter<'_>, name: &str, frames: Frames| {
            line(f, name, frames.count)?;
            write!(f, "{:9.3}{:9.0}", each(frames.writes), each(frames.bytes))
        };
        write!(f, "{:24}{:>10}{:>12}{:>9}{:>9}", "", "a second", "a transfer", "writes", "bytes")?;
        frames(f, "frames", Frames::sum(self.frames.values().flat_map(BTreeMap::values)))?;
        for (class, kinds) in &self.frames {
            frames(f, &format!("  {class}"), Frames::sum(kinds.values()))?;
            kinds.iter().try_for_each(|(kind, &it)| frames(f, &format!("    {kind}"), it))?;
        }
        line(f, "fsyncs", self.fsyncs)?;
        for (whose, effort) in [("clients'", self.clients), ("replicas'", self.replicas)] {
            line(f, &format!("{whose} wake-ups"), effort.wake_ups)?;
            line(f, &format!("{whose} signatures"), effort.signatures)?;
        }
        f.write_str("\nmessages in streams:")?;
        self.messages.iter().try_for_each(|(kind, count)| write!(f, " {kind} {count}"))?;
        f.write_str("\nconnections, at most:")?;
        self.connections.iter().try_for_each(|(class, count)| write!(f, " {class} {count}"))
    }
}

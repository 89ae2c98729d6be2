//! Which replica of home passes on the other shards' proofs.
//!
//! A relay takes its proofs from its own site, so the nearest replica is the best. While the client is in
//! use it pings all of home now and then, and the first to answer becomes the relay if it is clearly
//! nearer. A relay that another replica has outdone is barred for a while, and for longer if it
//! has only just come back, since a liar can be near.
//!
//! While home is short of CPU, each of its replicas is late now and then, so a relay that still brings proofs keeps its place.
//! A change would cost a lookup of every open call, and one more subscriber at every other shard.
//!
//! A relay does not check certificates until it is told of a false one. So the first false proof is
//! blamed on nobody, and one that comes once the relay must be checking is the relay's own lie.

use std::time::Duration;

use tallyport_protocol::{
    REPLICAS, ReplicaId, Timing,
    wire::{Serial, WARY_FOR},
};

use super::clock_offsets;
use crate::clock::Moment;

/// A new relay keeps its place this long, in which its predecessor's proofs are still arriving.
const GRACE: Duration = Duration::from_millis(500);

/// How long a relay that was outdone is barred. It doubles up to the second.
const SHORTEST_BAR: Duration = Duration::from_secs(4);
const LONGEST_BAR: Duration = Duration::from_secs(128);

/// How long a relay has to hear that it must check certificates.
const WARNING_TIME: Duration = Duration::from_secs(2);

pub struct Relay {
    /// The relay, and since when.
    holder: Option<(ReplicaId, Moment)>,
    /// When it was last the first with another shard's proof.
    served_at: Option<Moment>,
    /// How much sooner than the relay a replica must answer to be nearer. Zero in a network of one site.
    margin: Duration,
    survey: Survey,
    records: [Record; REPLICAS],
}

#[derive(Default)]
struct Survey {
    serial: Serial,
    /// The first replica to answer that is not barred, and when.
    first: Option<(ReplicaId, Moment)>,
    /// Whether the relay has answered. Two liars could otherwise change places too often to be deposed.
    is_over: bool,
}

#[derive(Clone, Copy, Default)]
struct Record {
    barred_until: Moment,
    last_bar: Duration,
    /// When it was last told of a false proof, on its present link.
    warned: Option<Moment>,
}

/// What follows from a false proof that a replica has passed on.
pub enum Verdict {
    /// It must be told to check certificates.
    Warn,
    /// It may not have heard that yet.
    Excused,
    /// It has lied.
    Guilty,
}

impl Relay {
    pub fn new(timing: &Timing) -> Self {
        let margin = Duration::from_millis(timing.crossing_ms());
        Self {
            holder: None,
            served_at: None,
            margin,
            survey: Survey::default(),
            records: Default::default(),
        }
    }

    pub fn holder(&self) -> Option<ReplicaId> {
        self.holder.map(|(replica, _)| replica)
    }

    pub fn appoint(&mut self, now: Moment, replica: ReplicaId) {
        (self.holder, self.served_at) = (Some((replica, now)), None);
    }

    /// Notes that a replica was the first with another shard's proof.
    pub fn served(&mut self, now: Moment, replica: ReplicaId) {
        if self.holder() == Some(replica) {
            self.served_at = Some(now);
        }
    }

    /// Whether the relay has been that within so long.
    pub fn has_served_within(&self, now: Moment, period: Duration) -> bool {
        self.served_at.is_some_and(|at| now < at + period)
    }

    /// Ends the relay's term because another replica has outdone it. Returns whether it did.
    pub fn depose(&mut self, now: Moment) -> bool {
        let Some((replica, _)) = self.holder.filter(|&(_, since)| since + GRACE <= now) else {
            return false;
        };
        let record = &mut self.records[usize::from(replica.index)];
        let is_relapse = now < record.barred_until + clock_offsets::PERIOD * 4;
        let bar = if is_relapse { record.last_bar * 2 } else { Duration::ZERO };
        record.last_bar = bar.clamp(SHORTEST_BAR, LONGEST_BAR);
        record.barred_until = now + record.last_bar;
        true
    }

    /// Notes that a replica of home is no longer followed. Returns whether it was the relay.
    pub fn lost(&mut self, replica: ReplicaId) -> bool {
        self.holder.take_if(|(holder, _)| *holder == replica).is_some()
    }

    /// Notes that the link to a replica of home has closed, so that it has forgotten any warning.
    pub fn left(&mut self, replica: ReplicaId) {
        self.lost(replica);
        self.records[usize::from(replica.index)].warned = None;
    }

    /// Begins a survey, whose pings have this serial.
    pub fn survey(&mut self, serial: Serial) {
        self.survey = Survey { serial, ..Survey::default() };
    }

    /// Takes the answer to a ping. Returns a replica that has proved to be nearer than the relay.
    pub fn pong(&mut self, now: Moment, from: ReplicaId, serial: Serial) -> Option<ReplicaId> {
        let (holder, survey) = (self.holder(), &mut self.survey);
        if serial != survey.serial || survey.is_over || self.margin.is_zero() {
            return None;
        }
        if holder == Some(from) {
            survey.is_over = true;
            let (first, at) = survey.first?;
            return (first != from && at + self.margin <= now).then_some(first);
        }
        if self.records[usize::from(from.index)].barred_until <= now {
            survey.first.get_or_insert((from, now));
        }
        None
    }

    /// Judges a replica of home that has passed on a false certificate.
    pub fn judge(&mut self, now: Moment, replica: ReplicaId) -> Verdict {
        let warned = &mut self.records[usize::from(replica.index)].warned;
        match warned.map(|at| now - at) {
            Some(age) if age < WARNING_TIME => Verdict::Excused,
            Some(age) if age < WARY_FOR - WARNING_TIME => Verdict::Guilty,
            _ => {
                *warned = Some(now);
                Verdict::Warn
            }
        }
    }
}

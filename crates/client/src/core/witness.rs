//! Showing replicas the latest block that this client knows to be final.
//!
//! A shard whose disks have been put back may have forgotten a commit that only its client knows of.
//! So the first frame on every link is the latest certified header of that replica's shard.
//!
//! A client that [stands witness](crate::Config::stands_witness) does not wait until it has a use for
//! a link. It *owes* the header to each replica of its present and former homes, at its own start and whenever their link
//! closes, and sends it every [`PERIOD`] until that replica votes and says so. With it goes the header
//! that it had when the debt arose, since a later one may be of a chain that has forked meanwhile.
//!
//! A replica that lacks the header's keys names its epoch, and is [brought the amendments](Witness::amendments_for) since.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_protocol::{Certified, Network, ReplicaId, ShardId, Step, encode, wire::ToReplica};

use super::{Sightings, outbox::Output};
use crate::clock::Moment;

/// Each frame dials if need be, so this is also how often a replica that is down is dialled. The
/// replica's wait for gateways rests on it.
const PERIOD: Duration = Duration::from_millis(150);

/// How often one link may ask for the amendments, which can be long.
const BRIEFING_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Witness {
    stands_witness: bool,
    sightings: Sightings,
    /// The links that the rest of the client has used since they last closed.
    used: BTreeSet<ReplicaId>,
    /// The header that was the latest when each debt arose, and when to send again.
    owed: BTreeMap<ReplicaId, (Certified, Moment)>,
    /// When each replica may next be sent amendments.
    briefed: BTreeMap<ReplicaId, Moment>,
}

impl Witness {
    pub fn new(stands_witness: bool, sightings: Sightings) -> Self {
        Self { stands_witness, sightings, ..Self::default() }
    }

    /// Takes a verified header.
    pub fn saw(&mut self, certified: &Certified) {
        if self.sightings.keep(certified) {
            certified.header.shard.replicas().for_each(|replica| self.owe(replica));
        }
    }

    /// Notes that a link has closed. Returns whether the rest of the client must hear of that, which
    /// it need not for each dial that was made only to show the header.
    pub fn left(&mut self, replica: ReplicaId) -> bool {
        let is_news = self.used.remove(&replica) || !self.owed.contains_key(&replica);
        self.briefed.remove(&replica);
        self.owe(replica);
        is_news
    }

    /// Owes nothing to a shard that has resumed, until it has one of its new headers.
    pub fn forget(&mut self, shard: ShardId) {
        self.owed.retain(|replica, _| replica.shard != shard);
    }

    /// What a replica must be sent that has named this epoch as its own, if anything.
    pub fn amendments_for(
        &mut self,
        now: Moment,
        replica: ReplicaId,
        epoch: u32,
        network: &Network,
    ) -> Option<[ToReplica; 2]> {
        let is_due = self.briefed.get(&replica).is_none_or(|&due| due <= now);
        let mut rest = (epoch < network.epoch() && is_due).then(|| network.enactment(epoch))??;
        let latest = self.sightings.latest(replica.shard)?;
        self.briefed.insert(replica, now + BRIEFING_PAUSE);
        let signed = rest.amendments.remove(0);
        let step = Step::Amendment { signed, executed_by: Some(rest.into()) };
        Some([ToReplica::Step(step.into()), ToReplica::Witness(latest.into())])
    }

    pub fn answered(&mut self, replica: ReplicaId) {
        self.owed.remove(&replica);
    }

    pub fn next_due(&self) -> Option<Moment> {
        self.owed.values().map(|&(_, due)| due).min()
    }

    /// Puts the headers that are due ahead of a turn's other frames.
    pub fn precede(&mut self, now: Moment, mut outputs: Vec<Output>) -> Vec<Output> {
        let mut due =
            BTreeSet::from_iter(self.owed.iter().filter(|it| it.1.1 <= now).map(|it| *it.0));
        for output in &outputs {
            if let Output::Send(replica, _) | Output::Connect(replica) = *output
                && self.used.insert(replica)
            {
                due.insert(replica);
            }
        }
        let mut shown = Vec::new();
        for replica in due {
            let Some(latest) = self.sightings.latest(replica.shard) else { continue };
            let earlier = self.owed.get_mut(&replica).map(|(earlier, due)| {
                *due = now + PERIOD;
                &*earlier
            });
            for certified in earlier.filter(|&it| it != &latest).into_iter().chain([&latest]) {
                let frame = encode(&ToReplica::Witness(certified.clone().into()));
                shown.push(Output::Send(replica, frame.into()));
            }
        }
        outputs.splice(..0, shown);
        outputs
    }

    fn owe(&mut self, replica: ReplicaId) {
        if self.stands_witness
            && self.sightings.is_home(replica.shard)
            && let Some(latest) = self.sightings.latest(replica.shard)
        {
            self.owed.entry(replica).or_insert((latest, Moment::ZERO));
        }
    }
}

//! Asking other shards for amendments while no quorum of some shard can be reached. All seven may have
//! been replaced since the client last heard.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_net::{Event, Links, Peer};
use tallyport_protocol::{FAULTS, Network, REPLICAS, ReplicaId, ShardId, encode, wire::ToReplica};

use crate::clock::Moment;

/// How long one replica has to answer, unless its link fails sooner.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Scout {
    /// A bit for each replica whose link has failed since it last spoke, and since the last search began.
    failed: BTreeMap<ShardId, u8>,
    /// The shard that is searched for, and how many more replicas will be asked.
    search: Option<(ShardId, usize)>,
    /// Who was asked last, and until when that one is waited for.
    asked: Option<(ReplicaId, Moment)>,
    /// The links that the client is closing itself, which is no failure.
    closing: BTreeSet<ReplicaId>,
    turn: usize,
}

impl Scout {
    pub fn hear(&mut self, event: &Event) {
        match *event {
            Event::Frame(Peer::Replica(from), _) => {
                self.failed.entry(from.shard).and_modify(|it| *it &= !(1 << from.index));
            }
            Event::Left(Peer::Replica(replica)) if self.closing.remove(&replica) => {}
            Event::Left(Peer::Replica(replica)) => match &mut self.asked {
                Some((asked, until)) if *asked == replica => {
                    *until = until.saturating_sub(PATIENCE * 9 / 10)
                }
                _ => *self.failed.entry(replica.shard).or_default() |= 1 << replica.index,
            },
            _ => {}
        }
    }

    pub fn hang_up(&mut self, links: &impl Links, replica: ReplicaId) {
        self.closing.insert(replica);
        links.disconnect(Peer::Replica(replica));
    }

    /// Asks the next replica, if that is due. Those that the client has `greeted` tell it unasked.
    pub fn ask(
        &mut self,
        network: &Network,
        links: &impl Links,
        greeted: &BTreeSet<ReplicaId>,
        now: Moment,
    ) {
        let done = self.asked.take_if(|(_, until)| *until <= now);
        if let Some((replica, _)) = done.filter(|(it, _)| !greeted.contains(it)) {
            self.hang_up(links, replica);
        }
        // Retired replicas may go on answering: liars, and any that was started again.
        let is_lost = |_: &ShardId, failed: &mut u8| failed.count_ones() as usize > FAULTS;
        if let Some((lost, _)) = self.failed.extract_if(.., is_lost).next() {
            self.search = Some((lost, REPLICAS));
        }
        let (Some((lost, left @ 1..)), None) = (self.search, self.asked) else { return };
        self.search = Some((lost, left - 1));
        let others = network.manifest().replicas.iter().map(|it| it.id);
        let others = Vec::from_iter(others.filter(|it| it.shard != lost && !greeted.contains(it)));
        self.turn += 1;
        // Each turn is another shard's, and another seat's.
        if let Some(place) =
            (self.turn * (REPLICAS + 1) + self.turn / REPLICAS).checked_rem(others.len())
        {
            links.send(
                Peer::Replica(others[place]),
                encode(&ToReplica::Epoch(network.epoch())).into(),
            );
            self.asked = Some((others[place], now + PATIENCE));
        }
    }
}

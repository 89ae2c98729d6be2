//! What a replica says about itself: its status to any client, its blocks to the auditor, and its
//! [`Vitals`] to its own process.
//!
//! Unasked, it costs one addition to the [`Work`] for each block.

use std::{collections::BTreeMap, time::Duration};

use futures::{
    FutureExt,
    channel::{mpsc, oneshot},
};
use tallyport_archive::history::Health;
use tallyport_net::{ClientId, Rights, Setback};
use tallyport_protocol::{
    Header, ReplicaId, ShardId, Work, decode,
    wire::{Serial, Status, ToClient},
};

use crate::{
    admission::{Account, Usage},
    chain::Finalized,
    node::{Done, Node},
    storage::recovery::Record,
};

/// Questions about a replica's health, each with the way to answer it. The default has none.
#[derive(Default)]
pub struct Probes(Option<mpsc::Receiver<oneshot::Sender<Vitals>>>);

impl Probes {
    /// Some, and the end at which to ask them. Each sender may have one question waiting.
    pub(crate) fn open() -> (mpsc::Sender<oneshot::Sender<Vitals>>, Self) {
        let (asker, questions) = mpsc::channel(0);
        (asker, Self(Some(questions)))
    }
}

/// How a replica is doing.
#[derive(Debug)]
pub(crate) struct Vitals {
    pub tip: Header,
    /// What its own clock shows.
    pub clock_ms: u64,
    /// The [age of its shard's pulse](crate::service::Pulse::age).
    pub pulse_age: Option<Duration>,
    pub view: u64,
    pub voting: bool,
    pub amnesia: bool,
    pub caught: Vec<ReplicaId>,
    pub work: Work,
    /// Transfers that the shard has voted for, and whose decision it has yet to record.
    pub undecided: usize,
    /// The shards that have yet to acknowledge batches, and how many.
    pub unacknowledged: Vec<(ShardId, u64)>,
    pub log_backlog_bytes: u64,
    /// The last block that its store's backup was known to have.
    pub backup_height: u64,
    pub clients: usize,
    pub setbacks: BTreeMap<Setback, u64>,
    pub archive: Health,
    /// What each account has had of its time, and whether that account is resting.
    pub usage: Vec<(Account, Usage, bool)>,
}

impl Node {
    pub(crate) fn status(&self, asker: &Rights) -> Box<Status> {
        let tip = self.chain.certified();
        Box::new(Status {
            streams: Vec::from_iter(self.chain.ledger().stream_heads().filter(|_| tip.is_some())),
            tip,
            view: self.consensus.view,
            voting: self.consensus.is_voting(),
            clock_ms: self.clock.unix_ms(),
            equivocations: self.watch.caught(),
            work: self.work.clone(),
            held_back: self.held_back.shown_to(asker, self.clock.elapsed()),
        })
    }

    pub(crate) fn count_work(&mut self, Finalized { block, decided, .. }: &Finalized) {
        let decisions = decided.as_ref().map_or(&[][..], |(decisions, _)| &decisions.list);
        let (height, requests) = (block.header.height, block.inputs.requests.len());
        self.work.count(height, requests, decisions, self.clock.unix_ms());
    }

    /// Reads a final block from the log, as one of the client's lookups.
    pub(crate) fn send_block(&mut self, client: ClientId, serial: Serial, height: u64) {
        let before = height.checked_sub(1);
        let logged = before.and_then(|before| self.chain.logged_after(before)?.next());
        let read = logged.map(|logged| self.log.read(logged.position));
        let post = self.post.clone();
        let answer = async move {
            let bytes = match read {
                Some(read) => read.await?,
                None => None,
            };
            let answer = match bytes.map(|bytes| decode(&bytes)) {
                Some(Ok(Record::Block(block))) => ToClient::Block(serial, block),
                _ => ToClient::Unavailable(serial),
            };
            post.to_client(client, &answer);
            Ok(Done::Lookup(client))
        };
        self.chores.push(answer.boxed());
    }

    pub(crate) fn answer_probes(&mut self) {
        while let Some(Ok(reply)) = self.probes.0.as_mut().map(mpsc::Receiver::try_recv) {
            _ = reply.send(self.vitals());
        }
    }

    fn vitals(&self) -> Vitals {
        let (ledger, tip) = (self.chain.ledger(), self.chain.tip());
        let streams = self.network.shards().map(|shard| (shard, ledger.unacknowledged(shard)));
        let waiting = streams.filter(|(_, batches)| !batches.is_empty());
        Vitals {
            tip: tip.clone(),
            clock_ms: self.clock.unix_ms(),
            pulse_age: self.pulse.age(self.clock.elapsed()),
            view: self.consensus.view,
            voting: self.consensus.is_voting(),
            amnesia: self.amnesia,
            caught: self.watch.caught().iter().map(|proof| proof.replica).collect(),
            work: self.work.clone(),
            undecided: ledger.settled().undecided().count(),
            unacknowledged: waiting
                .map(|(to, batches)| (to, batches.end - batches.start))
                .collect(),
            backup_height: self.shipper.reached(),
            log_backlog_bytes: self.log.backlog_bytes(),
            clients: self.sessions.len(),
            setbacks: self.setbacks.counts(),
            archive: self.history.health(),
            usage: self.accounts.usage(self.clock.elapsed()),
        }
    }
}

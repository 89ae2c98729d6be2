//! What a replica does for clients.
//!
//! Whatever matters is sent with its proof, so a client needs only one correct replica. Until a
//! replica has caught up it answers nothing but a question about its status.

mod lookups;
mod pulse;
pub(crate) mod statements;

use std::{collections::BTreeMap, time::Duration};

use tallyport_ledger::Admission;
use tallyport_net::{ClientId, Peer, Rights, Setbacks};
use tallyport_protocol::{
    AccountId, DecisionProof, RequestKey, SignedRequest,
    wire::{Hindrance, MAX_ITEMS, Serial, ToClient, ToReplica},
};

pub(crate) use self::lookups::Search;
use self::lookups::{Bodies, LOOKUPS, Waiting};
pub(crate) use self::pulse::Pulse;
use crate::{
    chain::{Chain, Finalized},
    mempool::{Arrival, Via},
    messages::PeerMessage,
    node::Node,
    service::statements::Readers,
};

/// How many of one client's reads may wait for a block.
const WAITING_READS: usize = 1_024;

/// For how long.
const READ_PATIENCE: Duration = Duration::from_secs(1);

/// Once a block has cost this many proofs for one cooperative, its further followers must ask.
const ANNOUNCED_PROOFS: usize = 8_192;

/// What a client's links are charged for a request that was not new, and for a request, a read or a
/// kibibyte that had no room. Each of its cooperatives can waste 10,000 a second before its links are slowed.
const WASTE: Duration = Duration::from_micros(100);

pub(crate) type Sessions = BTreeMap<ClientId, Session>;

pub(crate) struct Session {
    pub rights: Rights,
    follows: bool,
    lookups: usize,
    waiting: Waiting,
    reads: Vec<Read>,
    pub readers: Readers,
}

struct Read {
    serial: Serial,
    account: AccountId,
    min_height: u64,
    deadline: Duration,
}

impl Session {
    pub fn new(rights: Rights) -> Self {
        let (waiting, reads, readers) = Default::default();
        Self { rights, follows: false, lookups: 0, waiting, reads, readers }
    }
}

impl Node {
    pub(crate) fn on_client(&mut self, client: ClientId, frame: &[u8]) {
        let (is_voting, now) = (self.consensus.is_voting(), self.clock.elapsed());
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let Ok(message) = ToReplica::from_frame(frame) else {
            return self.setbacks.dropped("malformed", 1);
        };
        match message {
            ToReplica::Follow(follows) => session.follows = follows,
            ToReplica::Relay(true) => self.collector.serve(client, &session.rights.cooperatives),
            ToReplica::Relay(false) => self.collector.release(client),
            ToReplica::Distrust => self.collector.distrust(client, now),
            ToReplica::Ping(serial) => {
                self.post.to_client(client, &ToClient::Pong(serial, self.date_ms()))
            }
            ToReplica::Submit(requests) => {
                let old = self.submit(client, requests);
                self.look_up(client, old, Bodies::Known);
            }
            ToReplica::Spares(requests) => _ = self.submit(client, requests),
            ToReplica::Lookup(mut keys) => {
                keys.truncate(MAX_ITEMS);
                self.look_up(client, keys, Bodies::Wanted);
            }
            ToReplica::Read { serial, account, min_height } if is_voting => {
                let deadline = now + READ_PATIENCE;
                self.read(client, Read { serial, account, min_height, deadline }, now);
            }
            ToReplica::Status(serial) => {
                let status = self.status(&self.sessions[&client].rights);
                self.post.to_client(client, &ToClient::Status(serial, status));
            }
            ToReplica::Lead(serial) => self.pulse.asked(client, serial),
            ToReplica::IsUnused(serial, key)
                if is_voting
                    && session.rights.may_read(key.submitter)
                    && matches!(
                        self.chain.ledger().settled().admission(key, 0),
                        Some(Admission::Fresh | Admission::Premature)
                    ) =>
            {
                self.post.to_client(client, &ToClient::Unused(serial, self.chain.tip().height));
            }
            ToReplica::Block(serial, height)
                if session.rights.auditor && session.lookups < LOOKUPS =>
            {
                session.lookups += 1;
                self.send_block(client, serial, height);
            }
            ToReplica::Snapshot(serial, request) if is_voting && session.rights.auditor => {
                match self.exports.chunk(Peer::Client(client), request, &self.chain, now) {
                    Some(chunk) => self.post.to_client(client, &ToClient::Snapshot(serial, chunk)),
                    None => self.decline(client, serial, "snapshot_unavailable"),
                }
            }
            ToReplica::Entries(serial, request)
                if is_voting && session.rights.may_read(request.cooperative) =>
            {
                self.on_entries(client, serial, request);
            }
            ToReplica::Read { serial, .. }
            | ToReplica::Snapshot(serial, _)
            | ToReplica::Entries(serial, _)
            | ToReplica::Block(serial, _) => {
                self.decline(client, serial, if is_voting { "not_permitted" } else { "not_voting" })
            }
            // This is an answer, and no refusal.
            ToReplica::IsUnused(serial, _) => {
                self.post.to_client(client, &ToClient::Unavailable(serial));
            }
        }
    }

    /// Tells a client that its question gets no answer here.
    pub(crate) fn decline(&self, client: ClientId, serial: Serial, reason: &'static str) {
        self.setbacks.refused(reason, 1);
        self.post.to_client(client, &ToClient::Unavailable(serial));
    }

    fn read(&mut self, client: ClientId, read: Read, now: Duration) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let may_read = session.rights.may_read(read.account.cooperative);
        if !may_read || session.reads.len() == WAITING_READS {
            let reason = if may_read { "too_many_questions" } else { "not_permitted" };
            self.decline(client, read.serial, reason);
            return self.charge_for_waste(client, 1);
        }
        match read.answer(&self.chain, &self.setbacks, now) {
            Some(answer) => self.post.to_client(client, &answer),
            None => session.reads.push(read),
        }
    }

    /// Refusing costs nearly as much as accepting, so a client that heeds no refusal is left unread.
    pub(crate) fn charge_for_waste(&self, client: ClientId, count: usize) {
        if let Some(session) = self.sessions.get(&client).filter(|_| count > 0) {
            let cooperatives = session.rights.cooperatives.len().max(1);
            self.post.slow(client, WASTE * count as u32 / cooperatives as u32);
        }
    }

    /// Returns the ids that have been used already.
    fn submit(&mut self, client: ClientId, mut requests: Vec<SignedRequest>) -> Vec<RequestKey> {
        requests.truncate(MAX_ITEMS);
        let own = self.sessions.get(&client).map(|session| &session.rights.cooperatives);
        requests.retain(|signed| own.is_some_and(|it| it.contains(&signed.request.key.submitter)));
        let (proposers, now) = (self.better_proposers(), self.clock.elapsed());
        let turn = self.turn_weight();
        let (mut passed_on, mut old, mut busy) = (Vec::new(), Vec::new(), Vec::new());
        let mut wasted = requests.len();
        for signed in requests {
            let key = signed.request.key;
            // What must queue gains nothing by being with the next proposer too.
            let is_urgent = !self.mempool.must_queue(key, turn);
            let copy = (proposers.is_some() && is_urgent).then(|| signed.clone());
            match self.admission(&signed) {
                Some(Admission::Fresh) => match self.enqueue(signed, is_urgent, now) {
                    Arrival::New => {
                        wasted -= 1;
                        passed_on.extend(copy);
                    }
                    Arrival::Repeated => passed_on.extend(copy),
                    Arrival::RepeatedAgain => {}
                    Arrival::Refused => {
                        self.setbacks.refused("queue_full", 1);
                        self.held_back.note(key.submitter, Hindrance::QueueFull, now);
                        busy.push(key);
                    }
                },
                Some(Admission::Premature) => {
                    self.setbacks.refused("premature", 1);
                    busy.push(key);
                }
                Some(Admission::Used | Admission::Forgotten) => old.push(key),
                None => self.setbacks.dropped("malformed", 1),
            }
        }
        if let Some(proposers) = proposers.filter(|_| !passed_on.is_empty()) {
            self.post.to_peers(proposers, &PeerMessage::Requests(passed_on));
        }
        if !busy.is_empty() {
            self.post.to_client(client, &ToClient::Busy(busy));
        }
        self.charge_for_waste(client, wasted);
        old
    }

    /// Puts a client's request in the mempool. It is previewed if it is new and need not queue.
    fn enqueue(&mut self, signed: SignedRequest, is_urgent: bool, now: Duration) -> Arrival {
        if is_urgent && !self.mempool.has(signed.request.key) {
            self.preview(&signed);
        }
        self.mempool.insert(Via::Client, signed, now)
    }

    /// Takes requests that a peer has passed on.
    pub(crate) fn on_requests(&mut self, via: Via, requests: Vec<SignedRequest>) {
        let now = self.clock.elapsed();
        for signed in requests.into_iter().take(MAX_ITEMS) {
            if self.admission(&signed) == Some(Admission::Fresh)
                && let Arrival::Refused = self.mempool.insert(via, signed, now)
            {
                self.setbacks.dropped("peers_queue_full", 1);
            }
        }
    }

    /// What the final state makes of a request. `None` if no block here could ever hold it.
    fn admission(&self, signed: &SignedRequest) -> Option<Admission> {
        signed.request.check(&self.network).ok()?;
        if signed.signatures.len() > signed.request.weight() as usize {
            return None;
        }
        self.chain.ledger().settled().admission(signed.request.key, self.clock.unix_ms())
    }

    /// Answers those who wait for a block of ours, given the blocks that end at the tip.
    pub(crate) fn take_pulse(&mut self, blocks: &[Finalized]) {
        let Some(tip) = self.chain.certified().filter(|_| self.consensus.is_voting()) else {
            return;
        };
        let headers = Vec::from_iter(blocks.iter().map(|finalized| &finalized.block.header));
        for (client, answer) in self.pulse.finalized(&headers, &tip, self.clock.elapsed()) {
            self.post.to_client(client, &answer);
        }
    }

    /// Sends a block's decisions to those who follow them.
    pub(crate) fn announce(&self, finalized: &Finalized) {
        let Some((decisions, finality)) = &finalized.decided else { return };
        let mut proved = BTreeMap::<_, usize>::new();
        for (&client, session) in self.sessions.iter().filter(|(_, session)| session.follows) {
            let proved = proved.entry(&session.rights.cooperatives).or_default();
            if *proved >= ANNOUNCED_PROOFS {
                continue;
            }
            let own = decisions.list.iter().enumerate().filter(|(_, decision)| {
                session.rights.cooperatives.contains(&decision.key.submitter)
            });
            let prove = |(at, _)| DecisionProof::new(&decisions.list, &decisions.tree, at);
            for proofs in Vec::from_iter(own.map(prove)).chunks(MAX_ITEMS) {
                *proved += proofs.len();
                let (finality, proofs) = (finality.clone(), proofs.to_vec());
                self.post.to_client(client, &ToClient::Decisions { finality, proofs });
            }
        }
    }

    /// Answers the reads whose block has come or whose time is up.
    pub(crate) fn answer_waiting_reads(&mut self) {
        let now = self.clock.elapsed();
        for (&client, session) in &mut self.sessions {
            session.reads.retain(|read| {
                let answer = read.answer(&self.chain, &self.setbacks, now);
                answer.inspect(|answer| self.post.to_client(client, answer)).is_none()
            });
        }
    }
}

impl Read {
    fn answer(&self, chain: &Chain, setbacks: &Setbacks, now: Duration) -> Option<ToClient> {
        let refuse = |reason| {
            setbacks.refused(reason, 1);
            ToClient::Unavailable(self.serial)
        };
        match chain.certificate().filter(|_| chain.tip().height >= self.min_height) {
            Some(certificate) => {
                let proof = chain.ledger().prove(self.account, certificate);
                let balance = proof.map(|proof| ToClient::Balance(self.serial, Box::new(proof)));
                Some(balance.unwrap_or_else(|| refuse("malformed")))
            }
            None => (self.deadline <= now).then(|| refuse("block_not_reached")),
        }
    }
}

//! Taking requests in, from clients and from peers.

use std::{collections::BTreeSet, time::Duration};

use tallyport_ledger::{Admission, Branch};
use tallyport_protocol::{CooperativeId, RequestKey, SignedRequest, wire::MAX_ITEMS};

use super::{Mempool, Via, requests::Arrival};
use crate::{
    host::Host,
    messages::{Envelope, PeerMessage},
    pacemaker::Schedule,
};

/// What became of one frame of a client's requests.
#[derive(Default)]
pub(crate) struct Submitted {
    /// Copies for the replicas that propose next.
    pub passed_on: Option<Envelope>,
    /// The ids that have been used already.
    pub old: Vec<RequestKey>,
    /// Those that the client must send again later.
    pub busy: Vec<RequestKey>,
    /// The cooperatives whose queues had no room.
    pub full: BTreeSet<CooperativeId>,
    /// How many requests were not new.
    pub wasted: usize,
}

impl Mempool {
    /// Takes the requests of a client that acts for these `cooperatives`.
    pub fn submit(
        &mut self,
        host: &Host,
        schedule: Schedule<'_>,
        settled: Branch<'_>,
        cooperatives: &BTreeSet<CooperativeId>,
        mut requests: Vec<SignedRequest>,
    ) -> Submitted {
        requests.truncate(MAX_ITEMS);
        requests.retain(|signed| cooperatives.contains(&signed.request.key.submitter));
        let (proposers, now) = (schedule.better_proposers(), host.clock.elapsed());
        let (turn, mut copies) = (schedule.turn_weight(), Vec::new());
        let is_lagging = !schedule.pace().leeway().is_zero();
        let mut submitted = Submitted { wasted: requests.len(), ..Submitted::default() };
        for signed in requests {
            let key = signed.request.key;
            tracing::debug!(id = %key.id, ?proposers, "SUBMIT");
            // What must queue gains nothing by being with the next proposer too, unless views
            // are so slow that it could wait many seconds for our own turn.
            let is_urgent = is_lagging || !self.requests.must_queue(key, turn);
            let copy = (proposers.is_some() && is_urgent).then(|| signed.clone());
            match admission(host, settled, &signed) {
                Some(Admission::Fresh) => match self.enqueue(host, signed, is_urgent, now) {
                    Arrival::New => {
                        submitted.wasted -= 1;
                        copies.extend(copy);
                    }
                    Arrival::Repeated => copies.extend(copy),
                    Arrival::RepeatedAgain => {}
                    Arrival::Refused => {
                        host.setbacks.refused("queue_full", 1);
                        submitted.full.insert(key.submitter);
                        submitted.busy.push(key);
                    }
                },
                Some(Admission::Premature) => {
                    host.setbacks.refused("premature", 1);
                    submitted.busy.push(key);
                }
                Some(Admission::Used | Admission::Forgotten) => submitted.old.push(key),
                None => host.setbacks.dropped("malformed", 1),
            }
        }
        if let Some(proposers) = proposers.filter(|_| !copies.is_empty()) {
            submitted.passed_on =
                Some(Envelope::Peers(proposers.into(), PeerMessage::Requests(copies)));
        }
        submitted
    }

    /// Queues a client's request. It is previewed if it is new and need not wait.
    fn enqueue(
        &mut self,
        host: &Host,
        signed: SignedRequest,
        is_urgent: bool,
        now: Duration,
    ) -> Arrival {
        if is_urgent && !self.requests.has(signed.request.key) {
            self.preview(host, &signed);
        }
        self.requests.insert(Via::Client, signed, now)
    }

    /// Takes requests that a peer has passed on.
    pub fn take_requests(
        &mut self,
        host: &Host,
        settled: Branch<'_>,
        via: Via,
        requests: Vec<SignedRequest>,
    ) {
        let now = host.clock.elapsed();
        for signed in requests.into_iter().take(MAX_ITEMS) {
            tracing::debug!(id = %signed.request.key.id, "PEER");
            if admission(host, settled, &signed) == Some(Admission::Fresh)
                && let Arrival::Refused = self.requests.insert(via, signed, now)
            {
                host.setbacks.dropped("peers_queue_full", 1);
            }
        }
    }
}

/// What the final state makes of a request. `None` if no block here could ever hold it.
fn admission(host: &Host, settled: Branch<'_>, signed: &SignedRequest) -> Option<Admission> {
    signed.request.check(&host.network).ok()?;
    if signed.signatures.len() > signed.request.weight() as usize {
        return None;
    }
    settled.admission_of(&signed.request, host.clock.unix_ms())
}

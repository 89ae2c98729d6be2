//! The cooperatives, each with a real client, and the record of what they were told.
//!
//! A cooperative gives up on a request only if it is refused at its first client. If its client dies, the next one sends it again.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use tallyport_client::{Client, Config, Credentials, Decided, Error, Heights};
use tallyport_protocol::{
    AccountChange, Action, CooperativeId, MAX_LIFETIME_MS, Network, Outcome as Verdict, Reason,
    Request, RequestId, SignedRequest,
};

use super::{
    PROMISE,
    calls::Calls,
    findings::RarePath,
    hosts::Host,
    quorums::Age,
    readers::reference,
    time::SKEW_MS,
    wire::Identity,
    world::{Process, World},
};
use crate::{
    history::{Outcome, Record},
    size::Account,
    trace::{Op, Transfer},
    translate::{account_id, action, with_balance, with_decision},
};

/// The pause before a request that its client could not take is offered again.
pub const PAUSE: Duration = Duration::from_millis(200);

/// For so long after its quorum is back, a shard may still be taken for unavailable. That abort is
/// an outcome. A refusal is none, and has no such time in a strict run.
pub const RECOVERY: Duration = Duration::from_micros(crate::RECOVERY_US);

/// Starts a real client on a host.
pub fn connect(
    world: &World,
    host: Host,
    credentials: Credentials,
    heights: Heights,
) -> (Client, Process) {
    let (links, events) = world.wire.plug(host, Identity::Client(credentials.rights()));
    // It must learn all amendments but those without which it would not know its own cooperative.
    let knows_it =
        |it: &&Network| credentials.cooperatives.keys().all(|&own| it.shard_of(own).is_some());
    let network = world.latest.epochs().take_while(knows_it).last().expect("it has been admitted");
    let (network, clock) = (Arc::new(network.clone()), world.time.clock(host, 100));
    let config = Config { heights, ..Config::default() };
    let (client, driver) =
        Client::over(network, credentials, config, links, events, clock, world.rng());
    (client, world.spawn(host, tracing::error_span!("client", host), driver))
}

pub struct Cooperative<'a> {
    world: &'a World,
    pub id: CooperativeId,
    host: Host,
    client: RefCell<Option<(Client, Process)>>,
    /// What its dead clients had seen.
    heights: RefCell<Heights>,
    /// How many faults keep it without a client.
    outages: Cell<u32>,
    /// When its present client started.
    pub started: Cell<Duration>,
    /// Under the first operation that sends each.
    signed: RefCell<BTreeMap<Op, SignedRequest>>,
    /// The ids that it made while its clock was wrong.
    misdated: RefCell<BTreeSet<RequestId>>,
    calls: RefCell<Calls>,
    /// The requests with such ids that it has stopped waiting for.
    abandoned: RefCell<BTreeMap<RequestId, SignedRequest>>,
    /// The ids that a client has taken, and not refused, before home had rightly forgotten them.
    timely: RefCell<BTreeSet<RequestId>>,
}

impl<'a> Cooperative<'a> {
    /// It has no client until it [resumes](Self::resume).
    pub fn new(world: &'a World, number: u32) -> Self {
        let (id, host) = (CooperativeId(number), world.scenario.client_host(number));
        let (client, heights, started, signed, misdated, abandoned, timely) = Default::default();
        Self {
            world,
            id,
            host,
            client,
            heights,
            outages: Cell::new(1),
            started,
            signed,
            misdated,
            calls: RefCell::default(),
            abandoned,
            timely,
        }
    }

    pub fn crash(&self) {
        self.outages.update(|outages| outages + 1);
        if let Some((client, _)) = self.client.take() {
            self.heights.replace(client.heights());
        }
    }

    pub fn resume(&self) {
        self.outages.update(|outages| outages - 1);
        if self.is_present() {
            let credentials = self.world.credentials(self.id);
            let client = connect(self.world, self.host, credentials, self.heights.take());
            self.client.replace(Some(client));
            self.started.set(self.world.time.now());
        }
    }

    pub fn renew_key(&self) {
        self.present_client().iter().for_each(|client| self.world.renew_key(self.id, client));
    }

    /// Whether it made this id while its clock was wrong.
    pub fn is_misdated(&self, id: RequestId) -> bool {
        self.misdated.borrow().contains(&id)
    }

    pub fn is_present(&self) -> bool {
        self.outages.get() == 0
    }

    /// Replaces its client if that is still sending a request which the run cannot wait for.
    pub fn stop_retrying(&self) {
        if !self.abandoned.borrow().is_empty() {
            self.crash();
            self.resume();
        }
    }

    /// Takes up again the oldest request that it has abandoned, if its date is near. A queue or a liar
    /// may still have a copy, which could otherwise commit in the middle of the final audit. Returns
    /// whether there was one.
    pub async fn settle_abandoned(&self) -> bool {
        let is_near = |id: &RequestId| self.until_admissible(*id) <= 2 * PROMISE;
        let oldest = self.abandoned.borrow().keys().next().copied().filter(is_near);
        let Some(signed) = oldest.and_then(|id| self.abandoned.borrow_mut().remove(&id)) else {
            return false;
        };
        self.world.time.sleep(self.until_admissible(signed.request.key.id)).await;
        while let Err(Error::Refused) = self.send(&signed).await {
            self.world.time.sleep(PAUSE).await;
        }
        true
    }

    pub async fn read(&self, op: Op, account: Account) -> Record {
        let World { quorums, time, watch, findings, .. } = self.world;
        let Some(client) = self.present_client() else { return self.unsent(op) };
        let (sent, id) = (time.now(), account_id(account));
        let answer = client.balance(id).await;
        if let Ok(balance) = &answer {
            watch.lock().chains.confirm(&balance.proof.certified.header);
        }
        let shards = self.world.homes(id.cooperative);
        if time.now() > quorums.deadline(self.host, &shards, Age::New, sent) {
            findings.violation(format_args!("a read of {id}, sent at {sent:.3?}, was late"));
        }
        with_balance(self.record(op, sent.as_micros() as u64), answer)
    }

    /// Sends the transfer of operation `first`, for the first time or again.
    pub async fn submit(&self, op: Op, first: Op, transfer: &Transfer) -> Record {
        if !self.is_present() {
            return self.unsent(op);
        }
        let sign = || self.sign(action(transfer), self.world.scenario.lifetime_ms);
        let signed = self.signed.borrow_mut().entry(first).or_insert_with(sign).clone();
        let sent_us = self.world.time.now_us();
        let answer = self.send(&signed).await;
        with_decision(self.record(op, sent_us), answer)
    }

    /// Sends a request, and judges the answer.
    pub async fn send(&self, signed: &SignedRequest) -> Result<Decided, Error> {
        let World { time, watch, findings, .. } = self.world;
        let (sent, Request { key, expires_ms, .. }) = (time.now(), &signed.request);
        let (is_decided, is_forgotten) = {
            let chains = &watch.lock().chains;
            (chains.outcome(*key).is_some(), chains.is_forgotten(*key))
        };
        let is_late = is_decided && time.date_ms(self.host) > *expires_ms;
        let is_payroll =
            matches!(&signed.request.action, Action::Transfer(it) if it.credits.len() >= 100);
        self.calls.borrow_mut().begin(key.id, sent);
        let wait = self.until_admissible(key.id);
        if wait > PROMISE {
            let answer = self.abandon(signed).await;
            self.calls.borrow_mut().end(key.id, sent, &answer);
            return answer;
        }

        let is_timely = !is_forgotten || self.must_be_kept(key.id);
        let answer = self.pursue(signed, sent + wait).await;
        let first_sent = self.calls.borrow_mut().end(key.id, sent, &answer);
        if is_timely && !matches!(answer, Err(Error::Refused)) {
            self.timely.borrow_mut().insert(key.id);
        }
        if !is_decided {
            let sent = if was_cancelled(signed, &answer) { first_sent } else { sent };
            self.judge_denial(signed, sent, &answer);
            match was_cancelled(signed, &answer) {
                true if self.is_misdated(key.id) => {}
                true => self.world.judge_idleness(*key, self.host, sent.max(self.started.get())),
                false => self.judge_expiry(signed, sent, &answer),
            }
        }
        match &answer {
            Ok(decided) => {
                self.verify(decided);
                let paths = [
                    (is_late, RarePath::LateRetry),
                    (is_forgotten, RarePath::ForgottenId),
                    (is_payroll && decided.outcome() == Verdict::Committed, RarePath::Payroll),
                ];
                paths.iter().filter(|path| path.0).for_each(|path| findings.reached(path.1));
            }
            Err(Error::Refused) => {}
            Err(Error::NeverDecided(_)) if self.may_be_forgotten_unseen(signed) => {
                findings.reached(RarePath::NeverDecided);
            }
            Err(error) => findings.violation(format_args!("sent at {sent:.3?}: {error}")),
        }
        answer
    }

    /// Holds it against the network if a request was turned away while there were quorums and room.
    fn judge_denial(
        &self,
        signed: &SignedRequest,
        sent: Duration,
        answer: &Result<Decided, Error>,
    ) {
        let World { scenario, time, quorums, findings, .. } = self.world;
        let excused = if scenario.strict { Duration::ZERO } else { RECOVERY };
        let (how, recovery) = match answer.as_ref().map(Decided::outcome) {
            Err(Error::Refused) => ("refused", excused),
            _ if was_cancelled(signed, answer) => ("left to lapse", excused),
            Ok(Verdict::Aborted { reason: Reason::ShardUnavailable, .. }) => {
                ("aborted as unavailable", RECOVERY)
            }
            _ => return,
        };
        let (id, network) = (signed.request.key.id, &self.world.latest);
        let shards = match signed.request.action {
            // Any home may hold a standing vote for the account, and must give it up.
            Action::Account(_, AccountChange::Close) => network.shards().collect(),
            _ => self.world.shards(&signed.request),
        };
        if scenario.ground.has_room()
            && !self.is_misdated(id)
            && quorums.held(self.host, &shards, sent.saturating_sub(recovery)..time.now())
        {
            findings.violation(format_args!("{id}, sent at {sent:.3?}, was {how} with quorums"));
        }
    }

    /// Holds it against the network if a request was called expired before its time.
    fn judge_expiry(
        &self,
        signed: &SignedRequest,
        sent: Duration,
        answer: &Result<Decided, Error>,
    ) {
        let outcome = answer.as_ref().map(Decided::outcome);
        if matches!(outcome, Ok(Verdict::Aborted { reason: Reason::Expired, .. }))
            && self.world.is_unexpired(&signed.request, self.host, sent)
        {
            let id = signed.request.key.id;
            self.world
                .findings
                .violation(format_args!("{id}, sent at {sent:.3?}, had not expired"));
        }
    }

    /// How long it is until no correct replica finds an id premature. Only a client whose clock is
    /// wrong makes one that must wait.
    fn until_admissible(&self, id: RequestId) -> Duration {
        let World { scenario, time, .. } = self.world;
        let lead_ms = u64::from(scenario.network.rules().id_lead_ms);
        let latest_ms = time.date_ms(scenario.auditor_host()) + lead_ms - 2 * SKEW_MS as u64;
        Duration::from_millis(id.time_ms().saturating_sub(latest_ms))
    }

    /// Sends a request whose date is too far off to wait for. It may be decided all the same, if its
    /// shard's clocks are as wrong.
    async fn abandon(&self, signed: &SignedRequest) -> Result<Decided, Error> {
        let World { time, findings, .. } = self.world;
        findings.reached(RarePath::DatedAhead);
        let submitting = self.next_client().await.submit(signed.clone());
        let answer = time.by(time.now() + PROMISE / 5, submitting).await;
        // What was refused is in the history as never paid, so it must not be taken up again.
        match &answer {
            Some(Err(Error::Refused)) => {}
            _ => _ = self.abandoned.borrow_mut().insert(signed.request.key.id, signed.clone()),
        }
        let unknown = Error::Unknown { key: signed.request.key, too_old: false };
        answer.unwrap_or(Err(unknown)).inspect(|decided| self.verify(decided))
    }

    /// Sends a request until it is answered, or until the network has had its ten seconds with
    /// quorums and a client to answer.
    async fn pursue(&self, signed: &SignedRequest, sent: Duration) -> Result<Decided, Error> {
        let World { time, scenario, quorums, watch, findings, .. } = self.world;
        let (key, shards) = (signed.request.key, self.world.shards(&signed.request));
        let mut is_first_try = true;
        loop {
            let client = self.next_client().await;
            let from = sent.max(self.started.get());
            let [deadline, if_old] =
                [Age::New, Age::Old].map(|age| quorums.deadline(self.host, &shards, age, from));
            if deadline < scenario.calm {
                findings.reached(RarePath::DeadlineInStorm);
            }
            let is_old = || watch.lock().chains.was_settled_by(key, deadline - PROMISE);
            let mut submitting = pin!(client.submit(signed.clone()));
            let mut answer = time.by(deadline, submitting.as_mut()).await;
            let deadline = if is_old() { if_old } else { deadline };
            if answer.is_none() {
                answer = time.by(deadline, submitting).await;
            }
            match answer {
                None => return Err(Error::Unknown { key, too_old: false }),
                Some(Err(Error::Refused)) if is_first_try => return Err(Error::Refused),
                Some(Err(Error::Refused | Error::Unknown { too_old: false, .. })) => {}
                Some(Err(Error::InFlight { .. })) => {
                    if watch.lock().chains.outcome(key)
                        != Some(tallyport_protocol::Outcome::Committed)
                    {
                        findings.violation(format_args!("{} is said to be in flight", key.id));
                    }
                }
                Some(answer) => {
                    let deadline = self.world.deadline(key, self.host, &shards, from);
                    if time.now() > deadline {
                        findings
                            .violation(format_args!("{}, sent at {sent:.3?}, was late", key.id));
                    }
                    findings.answered(deadline);
                    return answer;
                }
            }
            if self.is_present() && time.now() >= deadline {
                return Err(Error::Unknown { key: signed.request.key, too_old: false });
            }
            is_first_try = false;
            time.sleep(PAUSE).await;
        }
    }

    /// Whether an id is under a lifetime old by any date that a correct replica would vote for.
    fn must_be_kept(&self, id: RequestId) -> bool {
        let World { scenario, time, .. } = self.world;
        let lead_ms = u64::from(scenario.network.timing().clock_tolerance_ms) + 2 * SKEW_MS as u64;
        time.date_ms(scenario.auditor_host()) + lead_ms <= id.time_ms() + MAX_LIFETIME_MS
    }

    /// Whether home forgot the id without deciding it. It may do that if it allows no time after an
    /// outage, or the id was born old, or it was rightly forgotten before it was first sent.
    fn may_be_forgotten_unseen(&self, signed: &SignedRequest) -> bool {
        let World { scenario, watch, .. } = self.world;
        let (chains, key) = (&watch.lock().chains, signed.request.key);
        let is_rash = scenario.network.rules().outage_grace_ms == 0;
        let is_belated = !self.timely.borrow().contains(&key.id);
        chains.outcome(key).is_none()
            && chains.is_forgotten(key)
            && (is_rash || is_belated || self.is_misdated(key.id))
    }

    /// Checks a receipt as a stranger would, and against what the shards did.
    fn verify(&self, decided: &Decided) {
        let World { latest, watch, findings, .. } = self.world;
        let (receipt, chains) = (decided.receipt(), &watch.lock().chains);
        receipt.proofs.iter().for_each(|proof| chains.confirm(proof.finality.header()));
        let proved = receipt.verify(latest, &mut self.world.rng());
        let (key, told) = (receipt.request.key, Some(&decided.outcome()));
        if proved.as_ref().ok() != told || chains.outcome(key).as_ref() != told {
            findings.violation(format_args!("{} was {told:?}, and proves {proved:?}", key.id));
        }
    }

    pub fn sign(&self, mut action: Action, lifetime_ms: u64) -> SignedRequest {
        let World { scenario, time, .. } = self.world;
        let id = RequestId::new(time.date_ms(self.host), &mut self.world.rng());
        if id.time_ms().abs_diff(time.date_ms(scenario.auditor_host())) > 2 * SKEW_MS as u64 {
            self.misdated.borrow_mut().insert(id);
        }
        if let Action::Transfer(transfer) = &mut action
            && transfer.purpose.answered_reservation().is_none()
        {
            transfer.reference = reference(id);
        }
        let request = Request::new(self.id, id, lifetime_ms, action);
        let payers = request.signers(&self.world.latest).into_iter();
        let keys = BTreeMap::from_iter(payers.map(|payer| (payer, self.world.key(payer))));
        request.sign(&self.world.latest, |payer| keys.get(&payer)).expect("every key is at hand")
    }

    fn present_client(&self) -> Option<Client> {
        self.client.borrow().as_ref().map(|(client, _)| client.clone())
    }

    pub async fn next_client(&self) -> Client {
        loop {
            match self.present_client() {
                Some(client) => return client,
                None => self.world.time.sleep(PAUSE).await,
            }
        }
    }

    fn record(&self, op: Op, sent_us: u64) -> Record {
        Record::new(op, sent_us, self.world.time.now_us(), Outcome::Unknown)
    }

    fn unsent(&self, op: Op) -> Record {
        with_decision(self.record(op, self.world.time.now_us()), Err(Error::Refused))
    }
}

fn was_cancelled(signed: &SignedRequest, answer: &Result<Decided, Error>) -> bool {
    answer.as_ref().is_ok_and(|decided| *decided.request() != signed.request)
}

//! One cooperative whose every request goes to both of its two gateways.
//!
//! Each gateway is the real [`Dispatcher`] on a real client. They are killed, wiped and given wrong clocks
//! all through the storm, or only as a campaign begins. A co-payer's signature goes to only one of them, or to neither, and some
//! keys are old when they are first sent.
//!
//! Both must end each key alike, and as the shards did. What they tell goes to the history checker,
//! which would find a second payment in the balances, and a stale one among the reads.
//!
//! The 10 s hold at each gateway while it is up, its clock is right, and it has [quorums](super::quorums). It may then
//! refuse no key that has been decided. On a ground that has room it may refuse none, and none may be aborted as `shard_unavailable`.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, Shared, join},
};
use parking_lot::Mutex;
use rand::RngExt;
use tallyport_client::{Client, Config, IdempotencyKey};
use tallyport_gateway::dispatcher::{self, Dispatcher, Parts, Refusal, RequestStore, Stage};
use tallyport_protocol::{
    AccountId, Action, CooperativeId, Entry, Outcome as Verdict, Reason as Abort, Request,
    RequestId, RequestKey, ShardId,
};

use super::{
    PROMISE,
    clients::{PAUSE, RECOVERY},
    findings::RarePath,
    hosts::{Host, Hosts},
    quorums::Age,
    readers::reference,
    scenario::{AFTERMATH, aside, millis, pick},
    time::Time,
    wire::Identity,
    world::{Process, World},
};
use crate::{
    history::{Outcome, Reason, Record},
    size::Account,
    trace::{Op, Transfer},
    translate::{account_id, action, with_balance, with_outcome},
};

/// Whose gateways they are.
pub const COOPERATIVE: CooperativeId = CooperativeId(0);

/// A key this old is about to expire, so its cancellation races its signatures.
const NEARLY_EXPIRED_MS: u64 = IdempotencyKey::LIFETIME_MS - 1_500;

/// How long a write takes to become durable.
const SYNC: Duration = Duration::from_millis(5);

pub struct Gateways<'a> {
    world: &'a World,
    pair: [Gateway<'a>; 2],
    /// Under the first operation that sends each.
    payments: RefCell<BTreeMap<Op, Payment>>,
    /// The ids that a gateway has said were never decided.
    too_late: RefCell<Vec<RequestId>>,
}

/// What the banking system has stored.
#[derive(Clone)]
struct Payment {
    key: IdempotencyKey,
    action: Action,
    /// The host of the gateway that is given the co-payers' signatures.
    collector: Option<Host>,
    is_born_old: bool,
}

/// One key on its way through one gateway.
struct Errand<'a, 'w> {
    gateway: &'a Gateway<'w>,
    payment: &'a Payment,
    request: &'a Request,
    /// When it was sent, or last refused for want of room while the gateway was ending others.
    since: Cell<Duration>,
}

/// What a gateway says of a key in the end.
#[derive(Debug, PartialEq)]
enum End {
    /// With the block of each shard that certified it.
    Decided(Verdict, BTreeMap<ShardId, u64>),
    TooLate,
    Unknown,
}

struct Gateway<'a> {
    world: &'a World,
    host: Host,
    disk: RefCell<Arc<Disk>>,
    running: RefCell<Option<Running>>,
    /// The highest block behind any of its answers, which outlives its disk.
    shown: Cell<u64>,
    /// When it last ended a key.
    last_end: Cell<Duration>,
    /// When its latest harm ended, or will.
    well_from: Cell<Duration>,
}

struct Running {
    dispatcher: Arc<Dispatcher>,
    /// Resolves when this is dropped, which breaks every call.
    ended: Shared<oneshot::Receiver<()>>,
    _life: (oneshot::Sender<()>, Process),
}

struct Disk {
    time: Time,
    records: Mutex<BTreeMap<RequestId, dispatcher::Record>>,
}

impl<'a> Gateways<'a> {
    pub fn new(world: &'a World) -> Self {
        let pair = [1, 2].map(|place| Gateway::start(world, world.scenario.auditor_host() + place));
        Self { world, pair, payments: RefCell::default(), too_late: RefCell::default() }
    }

    /// Harms both until the storm is over.
    pub async fn suffer(&self) {
        join(self.pair[0].suffer(), self.pair[1].suffer()).await;
    }

    /// Sends the key of operation `first` to both gateways, until each has ended it.
    pub async fn submit(&self, op: Op, first: Op, transfer: &Transfer) -> Record {
        let World { time, scenario, findings, .. } = self.world;
        let payment = self.payment(first, transfer);
        let (id, sent) = (payment.key.id(), time.now());
        let request = payment.key.request(COOPERATIVE, payment.action.clone());
        let was_decided = self.world.watch.lock().chains.outcome(request.key).is_some();
        let errands = self.pair.each_ref().map(|gateway| Errand {
            gateway,
            payment: &payment,
            request: &request,
            since: sent.into(),
        });
        let (one, other) = join(errands[0].end(&errands), errands[1].end(&errands)).await;
        let ended = one.zip(other);
        let record = Record::new(op, sent.as_micros() as u64, time.now_us(), Outcome::Unknown);
        let Some((one, other)) = ended else {
            findings.violation(format_args!("key {id}, sent at {sent:.3?}, has no outcome"));
            return record;
        };
        let is_cancelled =
            matches!(&one.stage, Stage::Decided(it) if it.receipt().request.is_cancellation());
        let [one, other] = [one, other].map(|record| self.end_of(&payment, &record));
        if one != other {
            findings.violation(format_args!("key {id} ended as {one:?}, and as {other:?}"));
        }
        match one {
            End::Decided(outcome, heights) => {
                if !was_decided {
                    self.judge_abort(&request, sent, outcome, is_cancelled);
                }
                self.try_another_body(&payment).await;
                with_outcome(record, outcome, heights)
            }
            End::TooLate => {
                findings.reached(RarePath::KeyTooLate);
                if !payment.is_born_old && scenario.network.rules().outage_grace_ms > 0 {
                    findings.violation(format_args!("key {id} was new, and is too late"));
                }
                self.too_late.borrow_mut().push(id);
                Record { outcome: Outcome::Refused, reason: Some(Reason::Expired), ..record }
            }
            End::Unknown => {
                findings.violation(format_args!("key {id} ended as unknown"));
                record
            }
        }
    }

    /// Sends a new request that needs no co-payer to one gateway, until that has ended it.
    pub async fn submit_at(&self, place: usize, request: &Request) {
        let (id, sent) = (request.key.id, self.world.time.now());
        let payment = &Payment {
            key: id.into(),
            action: request.action.clone(),
            collector: None,
            is_born_old: false,
        };
        let errand = Errand { gateway: &self.pair[place], payment, request, since: sent.into() };
        match errand.end(&[]).await.map(|record| self.end_of(payment, &record)) {
            Some(End::Decided(..)) => {}
            Some(End::TooLate) => self.too_late.borrow_mut().push(id),
            _ => self
                .world
                .findings
                .violation(format_args!("key {id}, sent at {sent:.3?}, has no outcome")),
        }
    }

    /// Looks at one gateway for a credit that has been made. It may give up, but must not deny it.
    pub async fn credit(&self, place: usize, account: AccountId, of: RequestKey) -> Option<Entry> {
        let search = self.pair[place].call(async |dispatcher| {
            Ok(dispatcher
                .client
                .statements(COOPERATIVE, ())?
                .credit(account.member, of.name())
                .await?)
        });
        let found = search.await?.ok()?;
        if found.is_none() {
            self.world.findings.violation(format_args!("the credit by {} was denied", of.id));
        }
        found
    }

    /// Reads at either gateway. It is sent a token only for what it has not shown itself.
    pub async fn read(&self, op: Op, account: Account) -> Record {
        let (time, gateway) = (&self.world.time, &self.pair[op as usize % 2]);
        let (sent, sent_us) = (time.now(), time.now_us());
        let seen = self.pair.iter().map(|each| each.shown.get()).max();
        let seen = seen.filter(|&seen| seen > gateway.shown.get()).unwrap_or(0);
        let read = gateway.call(async |dispatcher| {
            dispatcher
                .catch_up(seen, dispatcher.deadline(Duration::ZERO).with_time_for_history())
                .await?;
            Ok(dispatcher.client.balance(account_id(account)).await?)
        });
        let answer = read.await;
        let record = Record::new(op, sent_us, time.now_us(), Outcome::Unknown);
        let World { quorums, findings, .. } = self.world;
        let shards = [COOPERATIVE, account_id(account).cooperative];
        let shards = Vec::from_iter(shards.iter().flat_map(|&it| self.world.homes(it)));
        let from = sent.max(gateway.well_from.get());
        if time.now() >= quorums.deadline(gateway.host, &shards, Age::New, from) {
            findings.violation(format_args!("a read of {account}, sent at {sent:.3?}, was late"));
        }
        match answer {
            Some(Ok(balance)) => with_balance(record, Ok(balance)),
            Some(Err(unreached @ Refusal::Unreached(..))) => {
                findings.violation(unreached);
                record
            }
            _ => record,
        }
    }

    pub fn renew_keys(&self) {
        for gateway in &self.pair {
            if let Some(Running { dispatcher, .. }) = &*gateway.running.borrow() {
                self.world.renew_key(COOPERATIVE, &dispatcher.client);
            }
        }
    }

    /// Ends the run, and holds the gateways to their word.
    pub fn stop(&self) {
        self.pair.iter().for_each(|gateway| drop(gateway.running.take()));
        let chains = &self.world.watch.lock().chains;
        for id in self.too_late.take() {
            if let Some(outcome) = chains.outcome(RequestKey { submitter: COOPERATIVE, id }) {
                self.world.findings.violation(format_args!("{id} was too late, and {outcome:?}"));
            }
        }
    }

    fn payment(&self, first: Op, transfer: &Transfer) -> Payment {
        let (World { time, scenario, .. }, mut rng) = (self.world, self.world.rng());
        let age_ms = pick(&mut rng, [0, 0, 0, 0, 0, NEARLY_EXPIRED_MS, NEARLY_EXPIRED_MS, 200_000]);
        let made_ms = time.date_ms(scenario.auditor_host()) - age_ms;
        let key: IdempotencyKey = match rng.random() {
            true => RequestId::new(made_ms, &mut rng).into(),
            false => format!("{made_ms}/payment-{first}").parse().expect("it has a time"),
        };
        let mut action = action(transfer);
        if let Action::Transfer(transfer) = &mut action {
            transfer.reference = reference(key.id());
        }
        let is_signed = age_ms == 0 || rng.random_ratio(2, 3);
        let collector = is_signed.then_some(self.pair[rng.random_range(0..2)].host);
        self.payments
            .borrow_mut()
            .entry(first)
            .or_insert(Payment { key, action, collector, is_born_old: age_ms > 0 })
            .clone()
    }

    /// Checks any receipt as a stranger would, and against what the shards did.
    fn end_of(&self, payment: &Payment, record: &dispatcher::Record) -> End {
        let World { latest, watch, findings, .. } = self.world;
        let receipt = match &record.stage {
            Stage::Decided(decided) => decided.receipt(),
            Stage::TooLate => return End::TooLate,
            _ => return End::Unknown,
        };
        if receipt.request.action != payment.action {
            findings.violation(format_args!("key {} got another body's receipt", payment.key));
        }
        let (key, told) = (receipt.request.key, receipt.claimed_outcome());
        let proved = receipt.verify(latest, &mut self.world.rng());
        if proved.as_ref().ok() != told.as_ref() || watch.lock().chains.outcome(key) != told {
            findings.violation(format_args!("{} was {told:?}, and proves {proved:?}", key.id));
        }
        if receipt.request.is_cancellation() {
            findings.reached(RarePath::Cancelled);
        }
        let blocks = receipt.proofs.iter().map(|proof| proof.finality.header());
        End::Decided(
            told.expect("it has a proof"),
            blocks.map(|block| (block.shard, block.height)).collect(),
        )
    }

    /// Holds it against the network if a new key was called expired before its time, or aborted as
    /// unavailable while there were quorums and room.
    fn judge_abort(&self, request: &Request, sent: Duration, outcome: Verdict, is_cancelled: bool) {
        let World { scenario, quorums, time, findings, .. } = self.world;
        let Verdict::Aborted { reason, .. } = outcome else { return };
        let (shards, during) =
            (self.world.shards(request), sent.saturating_sub(RECOVERY)..time.now());
        let is_false = |Gateway { host, well_from, .. }: &Gateway| match reason {
            // A gateway whose own clock is wrong may cancel the request.
            Abort::Expired => {
                well_from.get() <= sent && self.world.is_unexpired(request, *host, sent)
            }
            Abort::ShardUnavailable => {
                scenario.ground.has_room() && quorums.held(*host, &shards, during.clone())
            }
            _ => false,
        };
        if self.pair.iter().all(is_false) {
            let id = request.key.id;
            if is_cancelled && !scenario.ground.has_room() {
                return self.world.judge_idleness(request.key, self.pair[0].host, sent);
            }
            findings.violation(format_args!(
                "key {id}, sent at {sent:.3?}, was {reason:?} with quorums"
            ));
        }
    }

    /// Now and then, sends a key that has been decided with another body.
    async fn try_another_body(&self, Payment { key, action, .. }: &Payment) {
        let (Action::Transfer(mut other), true) =
            (action.clone(), self.world.rng().random_ratio(1, 8))
        else {
            return;
        };
        other.reference.push('?');
        let other = Action::Transfer(other);
        let asked = self.pair[0].call(async |dispatcher| {
            dispatcher.submit(key.clone(), other, dispatcher.deadline(PAUSE), None).await
        });
        if let Some(Ok(answer)) = asked.await
            && !answer.record.is_open()
        {
            self.world.findings.violation(format_args!("key {key} ended for another body too"));
        }
    }
}

impl<'a> Gateway<'a> {
    fn start(world: &'a World, host: Host) -> Self {
        let disk = RefCell::new(Disk::new(world).into());
        let (running, shown, last_end, well_from) = Default::default();
        let gateway = Self { world, host, disk, running, shown, last_end, well_from };
        gateway.restart();
        gateway
    }

    fn restart(&self) {
        let (World { scenario, time, wire, .. }, host) = (self.world, self.host);
        let credentials = self.world.credentials(COOPERATIVE);
        let (links, events) = wire.plug(host, Identity::Client(credentials.rights()));
        let (network, clock) = (scenario.network.clone(), || time.clock(host, 100));
        let (config, rng) =
            (Config { stands_witness: true, ..Config::default() }, self.world.rng());
        let (client, driver) =
            Client::over(network, credentials, config, links, events, clock(), rng);
        let disk = self.disk.borrow().clone();
        let unsettled = disk.records.lock().values().cloned().collect();
        let (clock, metrics) = (Box::new(clock()), Arc::default());
        let parts = Parts {
            cooperative: COOPERATIVE,
            client,
            clock,
            request_store: disk,
            unsettled,
            metrics,
        };
        let (dispatcher, work) = Dispatcher::open(parts).expect("the cooperative exists");
        let span = tracing::error_span!("gateway", host);
        let process = self.world.spawn(host, span, join(driver, work).map(drop));
        let (life, ended) = oneshot::channel();
        self.running.replace(Some(Running {
            dispatcher,
            ended: ended.shared(),
            _life: (life, process),
        }));
    }

    async fn suffer(&self) {
        let (World { time, scenario, findings, .. }, mut rng) = (self.world, self.world.rng());
        // A key's 10 s can end in a storm only at a gateway that is left in peace. Only a campaign leaves any.
        let is_spared = scenario.is_campaign && aside(&rng, 1).random();
        let last = if is_spared { AFTERMATH } else { scenario.calm };
        loop {
            let begins = time.now() + millis(&mut rng, 100..4_000);
            let ends = begins + millis(&mut rng, 1..1_500);
            if ends > last {
                return;
            }
            time.sleep_until(begins).await;
            self.well_from.set(ends);
            if rng.random_ratio(1, 4) {
                let by_ms = pick(&mut rng, [-180_000, 180_000, 30 * 86_400_000]);
                tracing::info!(self.host, by_ms, "a gateway's clock is wrong");
                time.shift_dates(Hosts::one(self.host), by_ms);
                time.sleep_until(ends).await;
                time.shift_dates(Hosts::one(self.host), -by_ms);
                continue;
            }
            let is_wiped = rng.random();
            tracing::info!(self.host, is_wiped, "a gateway is killed");
            self.running.take();
            if is_wiped {
                findings.reached(RarePath::GatewayWiped);
                self.disk.replace(Disk::new(self.world).into());
            }
            time.sleep_until(ends).await;
            self.restart();
        }
    }

    async fn attempt(
        &self,
        dispatcher: &Dispatcher,
        payment: &Payment,
    ) -> Result<Arc<dispatcher::Record>, Refusal> {
        let (scenario, Payment { key, action, collector, .. }) = (&self.world.scenario, payment);
        let wait = pick(&mut self.world.rng(), [Duration::ZERO, PAUSE, PROMISE]);
        let record = dispatcher
            .submit(key.clone(), action.clone(), dispatcher.deadline(wait), None)
            .await?
            .record;
        let payer = record.missing(&scenario.network).next();
        let Some(payer) = payer.filter(|_| record.is_collecting() && *collector == Some(self.host))
        else {
            return Ok(record);
        };
        let digest = record.request.digest(&scenario.network);
        let consent = (payer, self.world.key_in(dispatcher.network(), payer).sign(&digest));
        Ok(dispatcher
            .add_signature(key.id(), consent, dispatcher.deadline(wait), None)
            .await?
            .unwrap_or(record))
    }

    /// `None` if the gateway is down, or dies before it has answered.
    async fn call<T>(
        &self,
        ask: impl AsyncFnOnce(&Dispatcher) -> Result<T, Refusal>,
    ) -> Option<Result<T, Refusal>> {
        let running =
            self.running.borrow().as_ref().map(|it| (it.dispatcher.clone(), it.ended.clone()));
        let (dispatcher, ended) = running?;
        let answer = tokio::select! {
            biased;
            _ = ended => return None,
            answer = ask(&dispatcher) => answer,
        };
        self.shown.set(self.shown.get().max(dispatcher.seen()));
        Some(answer)
    }
}

impl Errand<'_, '_> {
    /// The key's end, if that comes in time. `both` are its errands at the two gateways.
    async fn end(&self, both: &[Self]) -> Option<Arc<dispatcher::Record>> {
        let World { scenario, time, findings, .. } = self.gateway.world;
        let mut insisting = pin!(self.insist());
        while time.now() < self.deadline(both) {
            if let Some(record) = time.by(self.deadline(both), &mut insisting).await {
                let deadline = self.deadline(both);
                if deadline < scenario.calm {
                    findings.reached(RarePath::GatewayDeadlineInStorm);
                }
                findings.answered(deadline);
                self.gateway.last_end.set(time.now());
                return Some(record).filter(|_| time.now() <= deadline);
            }
        }
        None
    }

    /// The end of its 10 s. A transfer with co-payers is submitted only by the gateway that has their
    /// signatures, or else by any gateway as a cancellation, once its key has expired.
    fn deadline(&self, both: &[Self]) -> Duration {
        let own = self.deadline_from(Duration::ZERO);
        if self.request.signers(&self.gateway.world.scenario.network).len() <= 1 {
            return own;
        }
        let collector = both.iter().filter(|it| self.payment.collector == Some(it.gateway.host));
        let if_signed = collector.map(|it| it.deadline_from(Duration::ZERO));
        own.max(if_signed.fold(self.deadline_from(self.expiry()), Duration::min))
    }

    fn deadline_from(&self, earliest: Duration) -> Duration {
        let Gateway { world, host, well_from, .. } = self.gateway;
        let from = earliest.max(self.since.get()).max(well_from.get());
        world.deadline(self.request.key, *host, &self.shards(), from)
    }

    fn shards(&self) -> Vec<ShardId> {
        self.gateway.world.shards(self.request)
    }

    /// When the key expires or expired, by the date of the clock that made it.
    fn expiry(&self) -> Duration {
        let World { time, scenario, .. } = self.gateway.world;
        let date = Duration::from_millis(time.date_ms(scenario.auditor_host()));
        (time.now() + Duration::from_millis(self.request.expires_ms)).saturating_sub(date)
    }

    /// Does what the answers say, until one is an end.
    async fn insist(&self) -> Arc<dispatcher::Record> {
        let (gateway, World { time, findings, .. }) = (self.gateway, self.gateway.world);
        loop {
            let asked = time.now();
            match gateway.call(async |it| gateway.attempt(it, self.payment).await).await {
                Some(Ok(record)) if !record.is_open() => return record,
                Some(Ok(record))
                    if !gateway.disk.borrow().records.lock().contains_key(&record.id()) =>
                {
                    findings.violation(format_args!(
                        "{} was shown open, and is not on file",
                        record.id()
                    ));
                }
                Some(Err(Refusal::Overloaded | Refusal::Behind)) => self.judge_refusal(asked),
                Some(Err(Refusal::WrongClock(_))) => findings.reached(RarePath::WrongClockRefused),
                Some(Err(refusal @ (Refusal::KeyReused(_) | Refusal::FalseSignature(_)))) => {
                    findings.violation(refusal);
                }
                _ => {}
            }
            time.sleep(PAUSE).await;
        }
    }

    /// Judges a 429. Where there is no room, an undecided key's 10 s begin later for it, but only as far
    /// as the gateway was ending others instead.
    fn judge_refusal(&self, asked: Duration) {
        let Gateway { world, host, last_end, well_from, .. } = self.gateway;
        let World { scenario, quorums, time, watch, findings, .. } = world;
        let key = self.request.key;
        let (is_decided, was_decided) = {
            let chains = &watch.lock().chains;
            let is_decided = chains.outcome(key).is_some();
            (is_decided, is_decided && chains.was_settled_by(key, asked))
        };
        let held = |age, from: Duration| {
            well_from.get() <= asked
                && quorums.held_for(age, *host, &self.shards(), from..time.now())
        };
        let recovery = if scenario.strict { Duration::ZERO } else { RECOVERY };
        if was_decided && held(Age::Old, asked) {
            findings
                .violation(format_args!("key {} was decided, and refused with quorums", key.id));
        } else if scenario.ground.has_room() && held(Age::New, asked.saturating_sub(recovery)) {
            findings.violation(format_args!(
                "key {}, sent at {asked:.3?}, was refused with quorums",
                key.id
            ));
        } else if !is_decided {
            self.since.set(self.since.get().max(last_end.get()));
        }
    }
}

impl Disk {
    fn new(world: &World) -> Self {
        Self { time: world.time.clone(), records: Mutex::default() }
    }
}

impl RequestStore for Disk {
    fn keep(
        &self,
        record: Arc<dispatcher::Record>,
    ) -> BoxFuture<'_, Result<(), tallyport_gateway::Error>> {
        let write = move |()| {
            let mut records = self.records.lock();
            let earlier = records.remove(&record.id()).filter(|it| it.request == record.request);
            let mut record = Arc::unwrap_or_clone(record);
            record.consents.extend(earlier.into_iter().flat_map(|it| it.consents));
            records.insert(record.id(), record);
            Ok(())
        };
        self.time.sleep(SYNC).map(write).boxed()
    }

    fn remove(&self, id: RequestId) -> BoxFuture<'_, ()> {
        self.time.sleep(SYNC).map(move |()| drop(self.records.lock().remove(&id))).boxed()
    }
}

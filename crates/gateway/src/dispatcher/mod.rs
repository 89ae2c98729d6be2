//! The dispatcher takes requests in, and reports the ledger's word on each.
//!
//! A request follows wholly from its [key](IdempotencyKey) and its body, and the ledger decides an id
//! once. So the dispatcher decides nothing and need remember nothing: it answers a repeat by sending the
//! request again. Any number of dispatchers may serve one cooperative.
//!
//! A request that is decided while its caller waits never touches the disk. One whose sender is answered
//! without an outcome is first put in the [`RequestStore`], since that answer says that it will go on.
//!
//! What a gateway has in memory proves nothing of an id: another gateway may hold the key, or have
//! completed the request. So only the ledger's word makes an answer final, and a request is shown as
//! lacking signatures only when a quorum has just said that its id is unused.
//!
//! The dispatcher meets the world only through its [`Parts`], and all of its work is done by a future for
//! each thread and by its callers. So the simulator runs it too.
//!
//! | File | Knows |
//! |---|---|
//! | This one | Which requests are taken, and what is answered |
//! | `deadline.rs` | How long a call may take |
//! | `lane.rs` | Which thread does a request's work |
//! | `line.rs` | Whether the gateway has the CPU for another |
//! | `paid_keys.rs` | Which keys are looked up before they are refused |
//! | `coalescing.rs` | When new calls can be left unread for a moment |
//! | `record.rs` | The stages of a request |
//! | `pursuit.rs` | How a request gets from one stage to the next |
//! | `cases.rs` | Which requests are in memory |
//! | `timekeeper.rs` | The shard's date, and whether the gateway's clock is wrong |

#![warn(clippy::disallowed_methods)]

mod cases;
mod coalescing;
mod deadline;
pub(crate) mod lane;
#[doc(hidden)]
pub mod line;
mod paid_keys;
mod pursuit;
mod record;
mod timekeeper;
mod watched;

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, join},
};
use parking_lot::{Mutex, MutexGuard};
use tallyport_client::{self as client, Client, Clock, IdempotencyKey, Ration, WrongClock};
use tallyport_protocol::{
    Absence, AccountId, Action, CooperativeId, Network, Request, RequestId, RequestKey, Rules,
    ShardId, Signature,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) use self::coalescing::coalesce_wakeups;
use self::{
    cases::{Case, Cases},
    coalescing::Vigils,
    deadline::LEAST_TIME,
    lane::{LaneId, Lanes},
    line::{Behind, Line},
    timekeeper::{Now, Timekeeper},
};
pub use self::{
    deadline::{Deadline, USUAL_WAIT},
    paid_keys::PaidKeys,
    record::{Consents, Record, Stage},
};
use crate::{Error, Metrics};

/// While this many requests are open, further ones are refused.
pub(crate) const MAX_OPEN: usize = 65_536;

/// How many calls with a read token may wait for their turn in the line.
const READERS_IN_LINE: usize = 32;

/// How many reads may search the ledger for an id at once, and how long another waits for its turn.
const SEARCHES: usize = 64;
const SEARCH_PATIENCE: Duration = Duration::from_secs(2);

/// How many keys that may be repeats are looked up at once, before they are refused for want of CPU or room.
const SPARED_REPEATS: usize = 1_024;

tokio::task_local! {
    /// Set while a call with a read token is served. It has had its only turn.
    static READER: ();
}

/// A key may be dated this far ahead of the shard. In format 2 its request is held until home would take it.
pub(crate) const KEY_LEAD_MS: u64 = Rules::LEAST_ID_LEAD_MS as u64;

/// How often the sender of a request that lacks signatures looks whether home has committed it, which is then in flight.
const FLIGHT_PAUSE: Duration = Duration::from_millis(100);

/// How often a sender whose wait is over looks whether its request has left the client's backlog.
const BACKLOG_PAUSE: Duration = Duration::from_millis(25);

/// How long a key is looked up, before it is refused for want of room, or its sender is told that it is pending.
const REPEAT_PATIENCE: Duration = Duration::from_secs(1);

/// How long an answer waits for the disk.
pub(crate) const DISK_PATIENCE: Duration = Duration::from_secs(5);

/// How often a key that the clocks forbid is judged again, while the ledger is asked about it.
const CLOCK_PAUSE: Duration = Duration::from_millis(500);

/// Where the open requests are kept across restarts.
pub trait RequestStore: Send + Sync + 'static {
    /// Resolves once the record is durable. Signatures that are on file already stay.
    fn keep(&self, record: Arc<Record>) -> BoxFuture<'_, Result<(), Error>>;

    /// Drops a request that has ended. If that fails, its outcome is found again when the store is next opened.
    fn remove(&self, id: RequestId) -> BoxFuture<'_, ()>;
}

/// All that a dispatcher uses of the world.
pub struct Parts {
    /// Whom it acts for.
    pub cooperative: CooperativeId,
    /// A client with that cooperative's key.
    pub client: Client,
    /// The machine's clock.
    pub clock: Box<dyn Clock>,
    /// The gateway's disk.
    pub request_store: Arc<dyn RequestStore>,
    /// What was in the request store.
    pub unsettled: Vec<Record>,
    /// Where it counts.
    pub metrics: Arc<Metrics>,
}

/// One gateway's requests.
pub struct Dispatcher {
    /// Whom it acts for.
    pub cooperative: CooperativeId,
    /// That cooperative's shard.
    /// Its connection to the network.
    pub client: Client,
    /// Whether the stores have used up their share of the disk.
    pub is_full: AtomicBool,
    clock: Box<dyn Clock>,
    request_store: Arc<dyn RequestStore>,
    metrics: Arc<Metrics>,
    timekeeper: Timekeeper,
    lanes: Lanes,
    readers: Semaphore,
    /// Those for recent ids, whose payers may be asking, and those for old ones.
    searches: [Ration; 2],
    repeats: Arc<Semaphore>,
    vigils: Vigils,
    cases: Mutex<Cases>,
}

/// The answer to a key and a body.
pub struct Accepted {
    /// The request as it stands.
    pub record: Arc<Record>,
    /// Whether the key is known to have been used before.
    pub is_replay: bool,
}

/// Why the dispatcher has no answer. Only `KeyReused` and `NeverDecided` say how a request ended.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Refusal {
    #[error("this idempotency key belongs to request {0}, which asks for something else")]
    KeyReused(RequestId),
    #[error(
        "another body is open under this key, and the network has yet to say which one has {0}"
    )]
    KeyContested(RequestId),
    #[error("the network has yet to say whether request {0} was completed at another gateway")]
    Unconfirmed(RequestId),
    #[error("this cooperative's request {0} was never decided, as /v1/receipts/{0} proves")]
    NeverDecided(RequestId),
    #[error(
        "the credit has been pruned, so see /v1/transfers/{0} for the request that has this key"
    )]
    CreditPruned(RequestId),
    #[error(
        "the attempt {0} did not reach the ledger in time, and nothing has been sent in its place"
    )]
    Lapsed(RequestId),
    #[error("ids of the last five days have been pruned, so this one may have paid")]
    RegisterPruned,
    #[error(
        "the ids of format 2 did not come in time, from former shard {former} or from shard {home}"
    )]
    RegisterUnread { former: String, home: ShardId },
    #[error("the idempotency key is dated {} s ahead of the network", .ahead_ms / 1_000)]
    KeyPremature { ahead_ms: u64 },
    #[error("the gateway's {0}")]
    WrongClock(WrongClock),
    #[error("this is not a payer's signature on the proposal of {0}")]
    FalseSignature(RequestId),
    #[error("shard {0} has not reached block {1}")]
    Unreached(ShardId, u64),
    #[error("the gateway cannot reach shard {0}, since {why}", why = tallyport_net::tcp::Rebuffs::EXPLANATION)]
    TurnedAway(ShardId),
    #[error("too many requests are outstanding")]
    Overloaded,
    #[error("the gateway is short of CPU")]
    Behind,
    #[error("the gateway has used all the disk that it may")]
    Full,
    #[error("the gateway's disk does not answer")]
    DiskSilent,
    #[error(transparent)]
    Client(#[from] client::Error),
    #[error(transparent)]
    Store(#[from] Error),
}

impl Dispatcher {
    /// Makes a dispatcher, and the future that does its work. Dropping that future is a crash.
    pub fn open(
        parts: Parts,
    ) -> Result<(Arc<Self>, impl Future<Output = Infallible> + Send + 'static), client::Error> {
        let Parts { cooperative, client, clock, request_store, unsettled, metrics } = parts;
        client
            .network()
            .shard_of(cooperative)
            .ok_or(client::Error::NoSuchCooperative(cooperative))?;
        let dispatcher = Arc::new(Self {
            cooperative,
            cases: Cases::new(&client).into(),
            client,
            is_full: AtomicBool::default(),
            clock,
            request_store,
            metrics,
            timekeeper: Timekeeper::default(),
            lanes: Lanes::default(),
            readers: Semaphore::new(READERS_IN_LINE),
            searches: [(); 2].map(|()| Ration::new(SEARCHES, SEARCH_PATIENCE)),
            repeats: Semaphore::new(SPARED_REPEATS).into(),
            vigils: Vigils::default(),
        });
        let own_lane = dispatcher.open_lane(LaneId::OWN);
        let filed = unsettled.into_iter().map(|record| dispatcher.take_up(record, None).0);
        filed.for_each(|case| case.filed.store(1 + case.record.get().consents.len(), SeqCst));
        let timer = dispatcher.clone();
        let time = async move {
            timer.timekeeper.run(&timer.client, &*timer.clock, timer.cooperative).await
        };
        Ok((dispatcher, join(own_lane, time).map(|((), never)| never)))
    }

    /// Takes up what is in a request store that has been opened again. Meanwhile some of those requests
    /// have ended, and others may have been repeated.
    pub async fn resume(&self, unsettled: Vec<Record>) {
        let mut removals = Vec::new();
        for filed in unsettled {
            let (case, _) = self.take_up(filed.clone(), None);
            if case.record.get().request == filed.request {
                for (&payer, &its) in &filed.consents {
                    case.record
                        .update(|it| Arc::make_mut(it).add_consent(self.network(), payer, its));
                }
                case.filed.fetch_max(1 + filed.consents.len(), SeqCst);
            }
            if !case.record.get().is_open() {
                removals.push(self.request_store.remove(filed.id()));
            }
        }
        // Together, so that they share their syncs.
        futures::future::join_all(removals).await;
    }

    /// The network that it belongs to.
    pub fn network(&self) -> &Arc<Network> {
        self.client.network()
    }

    /// Whoever follows the cooperative's entries keeps these up to date.
    pub fn paid_keys(&self) -> Arc<PaidKeys> {
        self.cases().paid_keys()
    }

    /// The shards that have yet to certify a pending transfer, if home is known to have committed it.
    pub fn in_flight_to(&self, record: &Record) -> Option<Vec<tallyport_protocol::ShardId>> {
        record.is_pending().then(|| self.client.in_flight_to(&record.request))?
    }

    /// Makes the request that `key` and `action` stand for, and waits for its outcome.
    /// It is not said to be open as of a block before the one that the caller has `seen`.
    pub async fn submit(
        &self,
        key: IdempotencyKey,
        action: Action,
        deadline: Deadline,
        seen: Option<u64>,
    ) -> Result<Accepted, Refusal> {
        let request = key.request(self.cooperative, action);
        self.submit_request(key, request, deadline, seen).await
    }

    /// The same for a request of that key which has a once-key, or is a cancellation.
    pub(crate) async fn submit_request(
        &self,
        key: IdempotencyKey,
        request: Request,
        deadline: Deadline,
        seen: Option<u64>,
    ) -> Result<Accepted, Refusal> {
        request.check(self.network()).map_err(client::Error::from)?;
        let height = self.seen();
        let (mut record, is_new) = loop {
            let known = self.cases().get(key.id());
            let (case, is_new) = match known {
                Some(case) => (case, false),
                None => self.admit(&key, &request, deadline).await?,
            };
            self.await_history(&case, deadline).await?;
            let record = if case.record.get().request.action.is_like(&request.action) {
                self.show(&case, deadline, seen).await?
            } else {
                // This body may have been decided through another gateway, so only the ledger can refuse it.
                let ended = case.record.once(|record| !record.is_open());
                self.by(deadline.wait_ends, ended).await.ok_or(Refusal::KeyContested(key.id()))?
            };
            if !record.is_unsent() {
                break (record, is_new);
            }
            let repeat = self.unless_repeat(Refusal::Overloaded, &key, &request, deadline);
            if let Some(decided) = Box::pin(repeat).await? {
                break (decided.record.get(), false);
            }
        };
        match record.stage {
            // The id was never used, or nobody can say by which body.
            Stage::TooLate | Stage::Forgotten => Arc::make_mut(&mut record).request = request,
            _ if record.request.action.is_like(&request.action) => {}
            _ => return Err(Refusal::KeyReused(key.id())),
        }
        if record.key != key {
            Arc::make_mut(&mut record).key = key;
        }
        let decided_at = record.decision().map(|it| it.homes_block(self.network()));
        let decided_at = decided_at.map(|it| self.network().height_for(self.cooperative, it));
        let was_decided =
            decided_at.is_some_and(|decided_at| decided_at <= height.max(seen.unwrap_or(0)));
        Ok(Accepted { record, is_replay: !is_new || was_decided })
    }

    /// The request with this id, if it is open here or the ledger has decided it. If the caller has
    /// `seen` a block at any gateway, and has [caught up](Self::catch_up) with it, a decision up to that block is found.
    pub async fn find(
        &self,
        id: RequestId,
        deadline: Deadline,
        seen: Option<u64>,
    ) -> Result<Option<Arc<Record>>, Refusal> {
        self.look_at(self.in_time(deadline, self.case_of(id)).await??, deadline, seen).await
    }

    /// The same for a caller who only reads. Few of those search the ledger at once, and one that has not got its turn
    /// in time is refused. So however many they are, they take little from payers, and those that are taken end soon.
    pub(crate) async fn read(
        &self,
        id: RequestId,
        deadline: Deadline,
        seen: Option<u64>,
    ) -> Result<Option<Arc<Record>>, Refusal> {
        let mut case = self.cases().get(id);
        if case.is_none() {
            let is_old = id.time_ms().saturating_add(client::OLD_ID_MS) < self.clock.unix_ms();
            let turn = self.searches[usize::from(is_old)].take();
            let turn = self.by(self.after(SEARCH_PATIENCE, deadline), turn).await;
            let turn = turn.ok_or_else(|| {
                self.client.setbacks().refused("too_many_lookups", 1);
                Refusal::Overloaded
            })?;
            case = self.in_time(deadline, turn.spend(&*self.clock, self.case_of(id))).await??;
        }
        self.look_at(case, deadline, seen).await
    }

    /// What a caller who has not sent it is shown of a case. One that ends unsent leaves only the ledger to ask.
    async fn look_at(
        &self,
        case: Option<Arc<Case>>,
        deadline: Deadline,
        seen: Option<u64>,
    ) -> Result<Option<Arc<Record>>, Refusal> {
        let Some(case) = case else { return Ok(None) };
        match self.look(&case, deadline, seen, LEAST_TIME).await? {
            record if record.is_unsent() => Box::pin(self.read(record.id(), deadline, seen)).await,
            record => Ok(Some(record)),
        }
    }

    /// The certificate of an id that home has never decided, and never will.
    pub async fn absence(&self, id: RequestId, deadline: Deadline) -> Result<Absence, Refusal> {
        Ok(self.in_time(deadline, self.client.absence(self.key_of(id))).await??)
    }

    /// Adds a co-payer's signature to the request with this id. The last one sends it.
    pub async fn add_signature(
        &self,
        id: RequestId,
        (payer, signature): (CooperativeId, Signature),
        deadline: Deadline,
        seen: Option<u64>,
    ) -> Result<Option<Arc<Record>>, Refusal> {
        let Some(case) = self.in_time(deadline, self.case_of(id)).await?? else { return Ok(None) };
        let (network, action) = (self.network(), case.record.get().request.action.clone());
        let proposal = IdempotencyKey::from(id).request(self.cooperative, action);
        let signer =
            network.signing_key(payer).filter(|_| proposal.signers(network).contains(&payer));
        if !signer.is_some_and(|(_, key)| key.signed(&proposal.digest(network), &signature)) {
            return Err(Refusal::FalseSignature(id));
        }
        let is_late = Self::is_late(&proposal, self.now_by(deadline.ends).await);
        case.record.update(|record| match is_late {
            true => Arc::make_mut(record).stop_collecting(),
            false => Arc::make_mut(record).add_consent(network, payer, signature),
        });
        let record = self.show(&case, deadline, seen).await?;
        if record.is_unsent() {
            return Err(Refusal::Overloaded);
        }
        // Meanwhile another body may have taken the id, through another gateway.
        if record.request.action != proposal.action {
            return Err(Refusal::KeyReused(id));
        }
        Ok(Some(record))
    }

    /// Where the cooperative lives now.
    pub fn shard(&self) -> ShardId {
        self.network().shard_of(self.cooperative).expect("no cooperative is removed")
    }

    /// The highest of the [cooperative's heights](tallyport_protocol::Directory::height_for) that any answer so far can have rested on.
    pub fn seen(&self) -> u64 {
        self.client.height_of(self.cooperative)
    }

    /// Sees to it that no later read is older than any answer of this gateway, even one from before
    /// it lost its disk, or than `seen`, which the caller has from any gateway.
    pub async fn catch_up(&self, seen: u64, deadline: Deadline) -> Result<(), Refusal> {
        self.take_turn().await?;
        self.in_time(deadline, self.reach(seen)).await?
    }

    async fn reach(&self, seen: u64) -> Result<(), Refusal> {
        self.timekeeper.first_pulse().await;
        // Any replica can usually prove that block at once. A pulse takes longer, and is certain.
        if self.seen() < seen {
            self.client.balance(AccountId { cooperative: self.cooperative, member: 0 }).await?;
        }
        let seen = self.client.unless_undone(self.cooperative, seen).await?;
        if self.seen() < seen {
            self.client.pulse_of(self.cooperative).await?;
        }
        if self.seen() < seen { Err(Refusal::Unreached(self.shard(), seen)) } else { Ok(()) }
    }

    /// The shard's date, unless the gateway's clock is far from it.
    pub async fn date_ms(&self) -> Result<u64, Refusal> {
        self.date_by(self.now().await)
    }

    /// The same, once it is no guess.
    pub(crate) async fn compared_date_ms(&self) -> Result<u64, Refusal> {
        self.date_by(self.timekeeper.compared(&*self.clock).await)
    }

    fn date_by(&self, Now { shard_ms, wrong, .. }: Now) -> Result<u64, Refusal> {
        let wrong = wrong.filter(|it| !it.is_within_lead(self.network()));
        wrong.map_or(Ok(shard_ms), |wrong| Err(Refusal::WrongClock(wrong)))
    }

    /// Stands in a lane's line for a call that waits to be served there, unless that lane is behind.
    pub(crate) fn stand_in_line(&self, lane: LaneId) -> Option<line::Waiting> {
        let (line, now) = (&self.lanes.get(lane).line, self.clock.elapsed());
        (!line.is_behind(now)).then(|| line.stand(now))
    }

    /// That of this thread.
    fn line(&self) -> &Line {
        &self.lanes.current().line
    }

    /// The right not to be refused at once, if this id is in memory, or it or its key may have been decided.
    pub(crate) fn spare_repeat(&self, id: RequestId) -> Option<OwnedSemaphorePermit> {
        let paid_keys = self.paid_keys();
        let may_repeat =
            paid_keys.may_have(id) || paid_keys.has_key_of(id) || self.cases().get(id).is_some();
        may_repeat.then(|| self.repeats.clone().try_acquire_owned().ok())?
    }

    /// Serves a call with a read token in its turn. Only a few of them wait for one at once, and none
    /// stands in the line, so neither their number nor their own thread's delay can make it long.
    pub(crate) async fn serve_reader<F: Future>(&self, call: F) -> Result<F::Output, Refusal> {
        let permit = self.readers.acquire().await;
        if let Err(Behind) = self.line().pass_aside(&*self.clock).await {
            self.metrics.refused_for_cpu.inc();
            return Err(Refusal::Behind);
        }
        drop(permit);
        Ok(READER.scope((), call).await)
    }

    /// Waits in the line, as every new request and every spender's read must.
    async fn take_turn(&self) -> Result<(), Refusal> {
        if READER.try_with(|()| ()).is_ok() {
            return Ok(());
        }
        let Err(Behind) = self.lanes.pass(&*self.clock).await else { return Ok(()) };
        Err(self.refuse_for_cpu().await)
    }

    async fn refuse_for_cpu(&self) -> Refusal {
        self.metrics.refused_for_cpu.inc();
        self.line().refuse(&*self.clock).await;
        Refusal::Behind
    }

    /// The case of an id that there is no CPU to send, if it is a repeat. A repeat by a key with no date has none, and must be sent.
    async fn find_repeat(
        &self,
        id: RequestId,
        deadline: Deadline,
    ) -> Result<Option<Arc<Case>>, Refusal> {
        if let Some(_permit) = self.spare_repeat(id) {
            if self.paid_keys().has_key_of(id) {
                self.line().turn().await;
                return Ok(None);
            }
            let search = async {
                self.line().turn().await;
                self.case_of(id).await
            };
            match self.by(deadline.history_ends(), search).await {
                Some(Ok(Some(case))) => return Ok(Some(case)),
                Some(Ok(None) | Err(Refusal::NeverDecided(_))) => {}
                Some(Err(_)) | None => return Err(client::Error::Unavailable(self.shard()).into()),
            }
        }
        Err(self.refuse_for_cpu().await)
    }

    /// Refuses a request for which there is no room, unless it is a repeat. That has a decided case, or else must be sent all the same.
    async fn unless_repeat(
        &self,
        refusal: Refusal,
        key: &IdempotencyKey,
        request: &Request,
        deadline: Deadline,
    ) -> Result<Option<Arc<Case>>, Refusal> {
        let permit = self.spare_repeat(key.id());
        if permit.is_none() || self.left_until(deadline.ends).is_zero() {
            return Err(refusal);
        } else if self.paid_keys().has_key_of(key.id()) {
            let has_place =
                self.cases().open_count() < MAX_OPEN && !matches!(refusal, Refusal::Full);
            return if has_place { Ok(None) } else { Err(refusal) };
        }
        let has_paid = self.paid_keys().has(key.id());
        let ends =
            if has_paid { deadline.history_ends() } else { self.after(REPEAT_PATIENCE, deadline) };
        match self.client.lookup_within(request.key, self.left_until(ends)).await {
            Ok(found) => Ok(Some(Case::new(Record::decided(key.clone(), found)))),
            // Home's commit is enough, while another shard's proof is still to come.
            Err(client::Error::InFlight { action, .. }) if action.is_like(&request.action) => {
                Ok(None)
            }
            Err(_) if has_paid => Err(client::Error::Unavailable(self.shard()).into()),
            Err(_) => Err(refusal),
        }
    }

    /// Finds or opens the case of an id that was not in memory. Returns whether it is new too.
    async fn admit(
        &self,
        key: &IdempotencyKey,
        request: &Request,
        deadline: Deadline,
    ) -> Result<(Arc<Case>, bool), Refusal> {
        self.check_welcome()?;
        if let Err(Behind) = self.lanes.pass(&*self.clock).await
            && let Some(case) = Box::pin(self.find_repeat(key.id(), deadline)).await?
        {
            return Ok((case, false));
        }
        let mut now =
            self.now_by(deadline.wait_ends.max(self.after(REPEAT_PATIENCE, deadline))).await;
        if now.is_guess && Self::is_late(request, now) {
            // Only the gateway's own clock says so, and a cancellation would use the key up.
            tokio::select! {
                biased;
                compared = self.timekeeper.compared(&*self.clock) => now = compared,
                Ok(closed) = Box::pin(self.closed_case_of(key.id())) => {
                    if let Some(case) = closed {
                        return Ok((case, false));
                    }
                }
                () = self.clock.sleep_until(deadline.history_ends()) => {
                    return Err(client::Error::Unavailable(self.shard()).into());
                }
            }
        }
        if self.untimely(request, now).is_some() {
            // The key may have been used at another gateway, or when the clocks were different. Finding
            // out can take long, and clocks can be put right meanwhile.
            let mut search = pin!(self.case_of(key.id()));
            while let Some(refusal) = self.untimely(request, now) {
                match self.by(self.after(CLOCK_PAUSE, deadline), &mut search).await {
                    None if !self.left_until(deadline.ends).is_zero() => {
                        now = self.by(deadline.ends, self.now()).await.unwrap_or(now);
                    }
                    Some(Ok(Some(decided))) => return Ok((decided, false)),
                    _ if now.wrong.is_some() => return Err(refusal),
                    Some(Ok(None) | Err(Refusal::NeverDecided(_))) => {
                        // Without the shard's date, the gateway's own clock may be what is at fault.
                        let compared = self.timekeeper.compared(&*self.clock);
                        let compared = self.by(deadline.history_ends(), compared).await;
                        now = compared.ok_or(client::Error::Unavailable(self.shard()))?;
                        self.untimely(request, now).map_or(Ok(()), Err)?;
                        break;
                    }
                    _ => return Err(client::Error::Unavailable(self.shard()).into()),
                }
            }
        }
        if let Err(refusal) = self.check_room(request, now)
            && let Some(case) =
                Box::pin(self.unless_repeat(refusal, key, request, deadline)).await?
        {
            return Ok((case, false));
        }
        let record = Record::new(self.network(), key.clone(), request.clone(), Consents::new());
        Ok(self.take_up(record, Some(now.local_ms)))
    }

    /// Fails if a request could not be pursued, although the shard is up.
    pub(crate) fn check_welcome(&self) -> Result<(), Refusal> {
        let shard = self.shard();
        if self.client.is_turned_away_by(shard) { Err(Refusal::TurnedAway(shard)) } else { Ok(()) }
    }

    /// Fails if the gateway has no room for a request.
    fn check_room(&self, request: &Request, now: Now) -> Result<(), Refusal> {
        if !Self::is_question(request, now) {
            if self.is_full.load(SeqCst) {
                self.client.setbacks().refused("disk_full", 1);
                return Err(Refusal::Full);
            }
            self.client.check_room(&request.action).map_err(|_| Refusal::Overloaded)?;
        }
        if self.cases().open_count() >= MAX_OPEN {
            self.client.setbacks().refused("too_many_open", 1);
            return Err(Refusal::Overloaded);
        }
        Ok(())
    }

    /// Makes sure that a request which lacks signatures here has not been completed elsewhere, up to
    /// the latest block that the gateway or its caller has `seen`. If it has, its record moves on.
    async fn confirm_collecting(
        &self,
        case: &Case,
        seen: u64,
        deadline: Deadline,
    ) -> Result<(), Refusal> {
        let record = case.record.get();
        if !record.is_collecting() {
            return Ok(());
        }
        let flight = async {
            while self.client.in_flight_to(&record.request).is_none() {
                self.sleep(FLIGHT_PAUSE).await;
            }
            case.record.update(|record| Arc::make_mut(record).stop_collecting());
        };
        let known = async {
            tokio::select! {
                biased;
                _ = case.record.once(|record| !record.is_collecting()) => {}
                () = flight => {}
                true = self.client.is_unused_as_of(record.request.key, seen) => {}
            }
        };
        Box::pin(self.by(self.after(LEAST_TIME, deadline), known))
            .await
            .ok_or(Refusal::Unconfirmed(record.id()))
    }

    /// Fails if a key that has expired stays unanswered for too long. It is pursued all the same.
    /// A caller who asks for a longer wait than the usual gets it.
    async fn await_history(&self, case: &Case, deadline: Deadline) -> Result<(), Refusal> {
        let record = case.record.get();
        if deadline.outwaits_history()
            && record.request.has_expired(self.clock.unix_ms())
            && Self::is_question(&record.request, self.now_by(deadline.history_ends()).await)
        {
            let ended = case.record.once(|record| !record.is_open());
            self.by(deadline.history_ends(), ended)
                .await
                .ok_or(client::Error::Unavailable(self.shard()))?;
        }
        Ok(())
    }

    /// An expired request pays nobody, so sending it is only a question, and is always allowed.
    fn is_question(request: &Request, now: Now) -> bool {
        request.has_expired(now.local_ms.min(now.shard_ms))
    }

    /// Whether a request has expired by either clock.
    fn is_late(request: &Request, now: Now) -> bool {
        request.has_expired(now.local_ms.max(now.shard_ms))
    }

    /// Why the clocks forbid sending a request, if they do.
    fn untimely(&self, request: &Request, now: Now) -> Option<Refusal> {
        let ahead_ms = request.key.id.time_ms().saturating_sub(now.shard_ms);
        let premature = (ahead_ms > KEY_LEAD_MS).then_some(Refusal::KeyPremature { ahead_ms });
        // Home would take it, unless a clock that may be fast has it cancelled as late.
        let is_borne =
            |it: &WrongClock| it.is_within_lead(self.network()) && !Self::is_late(request, now);
        let refusal = now.wrong.filter(|it| !is_borne(it)).map(Refusal::WrongClock).or(premature);
        refusal.filter(|_| !Self::is_question(request, now))
    }

    /// Sees to it that an id is being pursued. Returns its case, and whether that is new.
    fn take_up(&self, record: Record, taken_ms: Option<u64>) -> (Arc<Case>, bool) {
        let mut cases = self.cases();
        let (case, is_new) = cases.open(record);
        if taken_ms.is_none() {
            cases.owe(&case);
        }
        drop(cases);
        if is_new {
            self.metrics.pursued.inc();
            // Nothing receives only when the gateway is stopping.
            let _ = self.lanes.current().to_pursue.unbounded_send((case.clone(), taken_ms));
        }
        (case, is_new)
    }

    /// An id's case in memory, or else one that has the ledger's decision.
    async fn case_of(&self, id: RequestId) -> Result<Option<Arc<Case>>, Refusal> {
        if let Some(case) = self.cases().get(id) {
            return Ok(Some(case));
        }
        match Box::pin(self.client.find(self.key_of(id))).await {
            Ok(found) => Ok(found.map(|it| Case::new(Record::decided(id.into(), it)))),
            Err(client::Error::NeverDecided(_)) => Err(Refusal::NeverDecided(id)),
            Err(error) => Err(error.into()),
        }
    }

    /// The same, or `None` if home will never take the id. Fails if a cancellation might still use it up.
    async fn closed_case_of(&self, id: RequestId) -> Result<Option<Arc<Case>>, Refusal> {
        match self.case_of(id).await {
            Ok(None) => Err(client::Error::Unavailable(self.shard()).into()),
            Err(
                Refusal::NeverDecided(_)
                | Refusal::Client(client::Error::Unknown { too_old: true, .. }),
            ) => Ok(None),
            found => found,
        }
    }

    /// A request once it is no longer pending, or else when the wait ends, as of the block that the caller has `seen`.
    async fn look(
        &self,
        case: &Case,
        deadline: Deadline,
        seen: Option<u64>,
        patience: Duration,
    ) -> Result<Arc<Record>, Refusal> {
        self.confirm_collecting(case, seen.unwrap_or(0), deadline).await?;
        let second_opinion_ends = self.after(patience, deadline);
        self.by(deadline.wait_ends, case.record.once(|record| !record.is_pending())).await;
        let record = case.record.get();
        // Another gateway may have had the outcome first. "Pending" stays true if the ledger cannot say
        // in that time, and the request's own pursuit has been asking it throughout the wait.
        if let Some(seen) = seen.filter(|_| record.is_pending()) {
            let has_paid = self.paid_keys().has(record.id());
            let ends = if has_paid { deadline.ends } else { second_opinion_ends };
            let search = Box::pin(self.client.find_as_of(record.request.key, seen));
            if !self.left_until(ends).is_zero()
                && let Some(Ok(Some(found))) = self.by(ends, search).await
            {
                return Ok(Record::decided(record.key.clone(), found).into());
            }
        }
        if record.is_pending() {
            // So that it can be said to be in flight, if it is.
            self.client.kept().await;
        }
        Ok(case.record.get())
    }

    /// [Looks](Self::look) for a caller who has sent the request. If it is open, it is on file, and will go on.
    async fn show(
        &self,
        case: &Case,
        deadline: Deadline,
        seen: Option<u64>,
    ) -> Result<Arc<Record>, Refusal> {
        // Its caller may allow only a little more than `wait`, and needs its 202 in an outage above all.
        let began = self.clock.elapsed();
        let record = self.look(case, deadline, seen, REPEAT_PATIENCE).await?;
        let signatures = 1 + record.consents.len();
        if !record.is_open() || case.filed.load(SeqCst) >= signatures {
            return Ok(record);
        }
        if record.is_pending() && case.filed.load(SeqCst) == 0 {
            Box::pin(self.await_sending(case, began, deadline)).await;
        }
        self.cases().owe(case);
        let latest = case.record.get();
        if !latest.is_open() {
            return Ok(latest);
        }
        // If this is given up, the request may reach the disk later. The next start then finds its outcome, and drops it.
        let ends = self.clock.elapsed() + DISK_PATIENCE;
        let Some(kept) = self.by(ends, self.request_store.keep(record.clone())).await else {
            return Some(case.record.get()).filter(|it| !it.is_open()).ok_or(Refusal::DiskSilent);
        };
        kept?;
        case.filed.fetch_max(signatures, SeqCst);
        let latest = case.record.get();
        if latest.is_open() {
            return Ok(record);
        }
        // Its pursuit may have ended too early to know that it is on file.
        self.by(self.clock.elapsed() + DISK_PATIENCE, self.request_store.remove(record.id())).await;
        Ok(latest)
    }

    /// Waits while a request that came at this time may yet be refused. A short `wait` must not run up a debt that a long one would not.
    async fn await_sending(&self, case: &Case, came: Duration, deadline: Deadline) {
        let is_held = |held_for| self.clock.elapsed() <= came + held_for + BACKLOG_PAUSE;
        while case.record.get().is_pending()
            && !self.left_until(deadline.ends).is_zero()
            && self.client.held_for(self.cooperative).is_some_and(is_held)
        {
            self.sleep(BACKLOG_PAUSE).await;
        }
    }

    fn cases(&self) -> MutexGuard<'_, Cases> {
        self.cases.lock()
    }

    fn key_of(&self, id: RequestId) -> RequestKey {
        RequestKey { submitter: self.cooperative, id }
    }

    async fn now(&self) -> Now {
        self.timekeeper.now(&*self.clock).await
    }

    /// If the clock has not been compared by this time, the gateway goes by its own, as on a shard that has no pulse.
    async fn now_by(&self, time: Duration) -> Now {
        self.by(time, self.now()).await.unwrap_or_else(|| Now::by(&*self.clock, None))
    }

    async fn sleep(&self, duration: Duration) {
        self.clock.sleep_until(self.clock.elapsed() + duration).await;
    }
}

//! The handle that applications hold.

use std::{
    collections::BTreeMap,
    sync::{Arc, RwLock},
    time::Duration,
};

use futures::future::{join, join_all};
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use tallyport_net::{Credentials, Events, Links, Rights, Setbacks, tcp};
use tallyport_protocol::{
    AccountId, Action, Certified, CooperativeId, Digest, LiveNetwork, Malformed, Network, Receipt,
    ReplicaId, Request, RequestKey, SecretKey, ShardId, Signature, SignedRequest,
    wire::{MoveReport, Status},
};
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
};

use crate::{
    Balance, Clock, Config, Decided, Error, Heights, TokioClock,
    answers::Listing,
    clock::Moment,
    core::{Answer, Core, Demand, Nap, Submission},
    driver::{Driver, Shared},
    keeping::Keepings,
    pulse::Takings,
};

/// The name of a refusal among the [setbacks](Client::setbacks).
const WINDOW_FULL: &str = "window_full";

/// A connection to a whole network, for some cooperatives, the auditor, or both. Clones share it.
///
/// Each call goes to its cooperative's shard, which passes on the other shards' proofs. A shard sends a link the decisions of all its
/// cooperatives, so a busy program should have one client for each shard.
///
/// Submissions, lookups, reads and status questions start when they are called, not when their
/// future is first polled, and dropping the future does not call a request back.
#[derive(Clone)]
pub struct Client {
    pub(crate) network: LiveNetwork,
    /// Whom this handle acts for. The client may have further keys.
    pub(crate) rights: Arc<Rights>,
    /// The client's present keys.
    pub(crate) secrets: Arc<RwLock<Arc<Credentials>>>,
    pub(crate) pass: Option<tcp::Pass>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) line: Arc<crate::line::Line>,
    pub(crate) takings: Arc<Takings>,
    pub(crate) deadline: Duration,
    /// Where long computations go. Without one they run in place, which keeps them deterministic.
    pub(crate) runtime: Option<Handle>,
    lifetime_ms: u64,
    keeping: Keepings,
    bell: mpsc::Sender<()>,
    coalescer: Option<tcp::Coalescer>,
    setbacks: Setbacks,
    rebuffs: tcp::Rebuffs,
}

impl Client {
    /// Starts a client on the current tokio runtime. It dials replicas as it needs them.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime.
    pub fn connect(
        network: impl Into<LiveNetwork>,
        credentials: Credentials,
        config: Config,
    ) -> Result<Self, Error> {
        let network = network.into();
        credentials.check(&network)?;
        Ok(Self::connect_unlisted(network, credentials, config))
    }

    /// Like [`Self::connect`], with keys that the network does not list: it may list them later, or they may be [replaced](Self::replace_keys).
    pub fn connect_unlisted(
        network: LiveNetwork,
        credentials: Credentials,
        config: Config,
    ) -> Self {
        let links = tcp::client(network.latest().clone(), &credentials);
        Self::spawn(network, credentials, config, links)
    }

    /// Like [`Self::connect`], for whoever holds a replica's key. It can ask for the
    /// [status](Self::status) of that shard's replicas and for its [pulse](Self::pulse), and do nothing else.
    pub fn connect_as_operator(network: Arc<Network>, replica: ReplicaId, key: &SecretKey) -> Self {
        let links = tcp::operator(network.clone(), replica, key);
        Self::spawn(network.into(), Credentials::default(), Config::default(), links)
    }

    /// Like [`Self::connect`], for the settlement agent. It can read [positions](Self::net_position), and no account.
    pub fn connect_as_agent(network: LiveNetwork, key: &SecretKey, config: Config) -> Self {
        let links = tcp::agent(network.latest().clone(), key);
        let rights = Rights { agent: true, ..Rights::default() }.into();
        Self { rights, ..Self::spawn(network, Credentials::default(), config, links) }
    }

    #[expect(clippy::disallowed_methods, reason = "this plugs the real world in")]
    fn spawn(
        network: LiveNetwork,
        credentials: Credentials,
        config: Config,
        (links, events): (tcp::TcpLinks, Events),
    ) -> Self {
        let (clock, rng) = (TokioClock::default(), rand::rng());
        let coalescer = (config.coalesces_wakeups && network.timing().read_ahead_ms > 0)
            .then(|| links.coalescer());
        let pass = Some(links.pass());
        let (client, driver) = Self::over(network, credentials, config, links, events, clock, rng);
        tokio::spawn(driver);
        Self { runtime: Some(Handle::current()), coalescer, pass, ..client }
    }

    /// Makes a client over any links and clock, and the future that drives it. That future ends
    /// when the last clone is gone and nothing is outstanding.
    pub fn over<N: Into<LiveNetwork>, L: Links, C: Clock, R: CryptoRng>(
        network: N,
        credentials: Credentials,
        config: Config,
        links: L,
        events: Events,
        clock: C,
        mut rng: R,
    ) -> (Self, impl Future<Output = ()> + Send + 'static + use<N, L, C, R>) {
        let network = network.into();
        let (deadline, lifetime) = (config.deadline, config.lifetime);
        let credentials = Arc::new(credentials);
        let core = Core::new(
            network.clone(),
            credentials.clone(),
            config.clone(),
            StdRng::from_rng(&mut rng),
        );
        let shared = Shared::new(core, clock);
        let (keeping, writers) = Keepings::new(&config, &shared.sightings, &network);
        let timer = shared.clone();
        let writing =
            async move { join_all(writers.into_iter().map(|it| it.run(&*timer.clock))).await };
        let (bell, rung) = mpsc::channel(1);
        let (setbacks, rebuffs) = (links.setbacks(), links.rebuffs());
        let links = Arc::new(links);
        let line = Arc::new(crate::line::Line::new(&links));
        let driver = Driver {
            shared: shared.clone(),
            links,
            events,
            bell: rung,
            greeted: Default::default(),
        };
        let client = Self {
            setbacks,
            rebuffs,
            network,
            rights: credentials.rights().into(),
            secrets: Arc::new(credentials.into()),
            pass: None,
            shared,
            line,
            takings: Arc::default(),
            deadline,
            runtime: None,
            lifetime_ms: lifetime.as_millis().try_into().unwrap_or(u64::MAX),
            keeping,
            bell,
            coalescer: None,
        };
        (client, async move { _ = join(driver.run(), writing).await })
    }

    /// A handle that reads, sends and signs for only one of its cooperatives, and has its own count of [refusals](Self::setbacks).
    /// It shares the links, and all that has been verified.
    #[must_use]
    pub fn only_for(&self, cooperative: CooperativeId) -> Self {
        let own = self.rights.cooperatives.iter().copied().filter(|&it| it == cooperative);
        let rights = Rights { cooperatives: own.collect(), ..Rights::default() };
        let setbacks =
            if rights == *self.rights { self.setbacks.clone() } else { Setbacks::default() };
        Self {
            rights: rights.into(),
            setbacks,
            keeping: self.keeping.only_for(cooperative),
            ..self.clone()
        }
    }

    /// The network that this client belongs to, as far as it has followed the amendments.
    pub fn network(&self) -> &Arc<Network> {
        self.network.latest()
    }

    /// For how long the client has nothing to do, and a new request can be put off and
    /// still leave in the same frame. It is one block at most.
    pub fn lull(&self) -> Option<Duration> {
        self.shared.with_core(|core, now| core.lull(now))
    }

    /// Says that the one thread which runs the client has nothing else to do, and returns how it may sleep.
    /// After a deep nap, new requests are kept back until this is called again.
    pub fn nap(&self, may_sleep: bool) -> Option<Nap> {
        let awaits_keeper = self.keeping.is_awaited();
        self.shared.with_core(|core, now| {
            if core.end_round(now) {
                _ = self.bell.try_send(());
                return None;
            }
            may_sleep.then(|| core.nap(now, awaits_keeper))?
        })
    }

    /// Blocks the thread for a [nap](Self::nap). It needs [`Config::coalesces_wakeups`].
    pub fn coalesce_wakeups(&self, may_sleep: bool) {
        let Some(coalescer) = &self.coalescer else { return };
        match self.nap(may_sleep) {
            None => {}
            Some(Nap::Light(length)) => coalescer.wait_for(length),
            Some(Nap::Deep(length)) => coalescer.sleep_for(length),
            Some(Nap::UntilKept(length)) => self.keeping.block_for(length),
        }
    }

    /// The highest height that this client has seen of each shard.
    pub fn heights(&self) -> Heights {
        self.shared.sightings.heights()
    }

    /// The shards that have yet to certify a transfer which home has committed, as far as the calls
    /// that are waiting for its id know. Another body's commit does not count, nor does one
    /// that is not [kept](Self::kept) yet. See [`Error::InFlight`].
    pub fn in_flight_to(&self, request: &Request) -> Option<Vec<ShardId>> {
        let (commit, shards) = self.shared.with_core(|core, _| core.in_flight_to(request))?;
        self.keeping.covers(&commit).then_some(shards)
    }

    /// Resolves once its [keeper](crate::Keeper) has all that it has seen. Every answer has waited for that.
    pub async fn kept(&self) {
        self.once_kept(async {}).await;
    }

    /// Why its [keeper](crate::Keeper) lacks what it has seen, while it does.
    pub fn keeping_fault(&self) -> Option<String> {
        self.keeping.fault()
    }

    /// The highest height that this client has seen of one shard.
    pub fn height(&self, shard: ShardId) -> u64 {
        self.shared.sightings.height(shard)
    }

    /// The highest of a [cooperative's heights](tallyport_protocol::Directory::height_for) that this client has seen.
    pub fn height_of(&self, cooperative: CooperativeId) -> u64 {
        let network = self.network();
        let height = network.shard_of(cooperative).map_or(0, |home| self.height(home));
        network.height_in(cooperative, network.epoch(), height)
    }

    /// The highest certified header that this client has of one shard. See [`Config::headers`].
    pub fn latest(&self, shard: ShardId) -> Option<Certified> {
        self.shared.sightings.latest(shard)
    }

    /// Dials and follows its cooperatives' shards, so that no request waits for a handshake. For the auditor those are all.
    pub fn warm_up(&self) {
        self.start(|core, now| core.warm_up(now));
    }

    /// For how long the oldest of a cooperative's requests has waited unsent, and so could yet be refused. It is `None` while
    /// home has stalled, since nothing is refused for that.
    pub fn held_for(&self, submitter: CooperativeId) -> Option<Duration> {
        self.shared.with_core(|core, now| core.held_for(now, submitter))
    }

    /// Fails with [`Error::Refused`] if a new request for this would be refused at once.
    pub fn check_room(&self, action: &Action) -> Result<(), Error> {
        let submitter = action.first_account()?.cooperative;
        let home =
            self.network.shard_of(submitter).ok_or(Malformed::UnknownSubmitter(submitter))?;
        let legs = match action {
            Action::Transfer(transfer) => Some(transfer.legs()),
            Action::Account(..) => None,
        };
        let legs = legs.into_iter().flatten();
        let shards = legs.clone().filter_map(|leg| self.network.shard_of(leg.account.cooperative));
        if self.shared.has_sure_room()
            || self.shared.with_core(|core, now| {
                let abroad = Vec::from_iter(shards.filter(|&it| it != home));
                let demand = Demand::new(&self.network, submitter, legs, action.weight());
                core.has_room(now, submitter, &abroad, &demand)
            })
        {
            return Ok(());
        }
        self.setbacks.refused(WINDOW_FULL, 1);
        Err(Error::Refused)
    }

    /// Whether a quorum of a shard is up, and keeps turning this client away. Nothing that it sends there can then arrive.
    pub fn is_turned_away_by(&self, shard: ShardId) -> bool {
        self.rebuffs.count(shard) >= tallyport_protocol::QUORUM
    }

    /// What it has refused, and what its links have dropped or deferred. Its user may count its own refusals there too.
    pub fn setbacks(&self) -> &Setbacks {
        &self.setbacks
    }

    /// Makes a request with a fresh id, checks it, and signs it for every co-payer. Sends nothing.
    pub fn sign(&self, action: Action) -> Result<SignedRequest, Error> {
        self.sign_request(self.new_request(action)?, &BTreeMap::new())
    }

    /// A request with a fresh id, which is neither checked nor signed.
    pub fn new_request(&self, action: Action) -> Result<Request, Error> {
        let own = action.first_account()?;
        let now_ms = self.shared.clock.unix_ms();
        let id = self.shared.with_core(|core, _| core.new_id(now_ms));
        Ok(Request::new(own.cooperative, id, self.lifetime_ms, action))
    }

    /// Checks a request, and signs it for every co-payer whose signature is not among `consents`.
    /// The submitter signs only the frames in which it is sent, but this client must have its key.
    pub fn sign_request(
        &self,
        request: Request,
        consents: &BTreeMap<CooperativeId, Signature>,
    ) -> Result<SignedRequest, Error> {
        request.check(&self.network)?;
        request.check_submittable()?;
        self.check_submitter(request.key)?;
        let sign = |payer| {
            let own = || self.cosign(payer, &request);
            consents.get(&payer).copied().or_else(own).ok_or(Error::NoKey(payer))
        };
        let signatures = request.cosigners(&self.network).into_iter().map(sign);
        let signatures = signatures.collect::<Result<_, _>>()?;
        Ok(SignedRequest::new(request, signatures))
    }

    fn check_submitter(&self, RequestKey { submitter, .. }: RequestKey) -> Result<(), Error> {
        let has_key = self.rights.cooperatives.contains(&submitter);
        if has_key { Ok(()) } else { Err(Error::NoKey(submitter)) }
    }

    /// Sends a request, and waits for its certified outcome. Beyond about a second of home's work it first waits its turn, and is
    /// [`Error::Refused`] if that does not come in 4 s. If home then does not start it in time, the
    /// client sends its [cancellation](Request::cancellation). The outcome is then an abort as expired, which uses up the id.
    ///
    /// The same request may be submitted again at any time, even while it is outstanding, and has
    /// the same outcome. One that this client has sent before is never [`Error::Refused`].
    pub fn submit(
        &self,
        request: SignedRequest,
    ) -> impl Future<Output = Result<Decided, Error>> + Send + 'static + use<> {
        self.submit_as(request, false)
    }

    fn submit_as(
        &self,
        request: SignedRequest,
        is_admitted: bool,
    ) -> impl Future<Output = Result<Decided, Error>> + Send + 'static + use<> {
        let (key, (reply, answer)) = (request.request.key, oneshot::channel());
        let started = Submission::new(&self.network, request, reply).map_err(Error::from);
        let started = started.and_then(|mut submission| {
            submission.is_admitted = is_admitted;
            self.check_submitter(key)?;
            self.check_opened(key)?;
            let now_ms = self.shared.clock.unix_ms();
            // A request that joins others in the next frame needs no turn of its own.
            if self.shared.submit(now_ms, submission) {
                self.ring();
            }
            Ok(self.once_kept(answer))
        });
        let setbacks = self.setbacks.clone();
        async move {
            let answer = decided(key, started).await;
            if let Err(Error::Refused) = answer {
                setbacks.refused(WINDOW_FULL, 1);
            }
            answer
        }
    }

    /// Sends a request, and returns the receipt of its id. That is another body's, if one was first.
    /// [`Error::InFlight`] is always about this body. A return is first [given its evidence](Self::add_evidence).
    pub async fn settle(&self, request: SignedRequest) -> Result<Receipt, Error> {
        Ok(self.decide(request).await?.receipt())
    }

    /// The same, but the proofs are not copied into a receipt. Whoever keeps many should keep these.
    pub async fn decide(&self, request: SignedRequest) -> Result<Decided, Error> {
        self.decide_as(request, false).await
    }

    /// The same for a request that has [found room](Self::check_room). It waits its turn even if it is a repeat,
    /// so [`Error::Refused`] says only that this call has sent nothing.
    pub async fn decide_admitted(&self, request: SignedRequest) -> Result<Decided, Error> {
        self.decide_as(request, true).await
    }

    async fn decide_as(
        &self,
        mut request: SignedRequest,
        is_admitted: bool,
    ) -> Result<Decided, Error> {
        if request.request.as_return().is_some() && request.evidence.is_none() {
            Box::pin(self.add_evidence(&mut request)).await?;
        }
        let own = request.request.action.clone();
        match self.submit_as(request, is_admitted).await {
            Err(Error::IdReused(key)) => match self.lookup(key).await {
                Err(Error::InFlight { action, .. }) if !action.is_like(&own) => {
                    Err(Error::Unknown { key, too_old: false })
                }
                found => found,
            },
            answer => answer,
        }
    }

    /// Asks for the decision on an id, and the request that used it, however long ago that was.
    ///
    /// An id that home never decided and will never admit is [`Error::NeverDecided`]. One that home
    /// would still admit is [`Error::Unknown`] at the deadline, since someone may yet submit it.
    pub fn lookup(
        &self,
        key: RequestKey,
    ) -> impl Future<Output = Result<Decided, Error>> + Send + 'static + use<> {
        self.lookup_within(key, self.deadline)
    }

    /// Like [`Self::lookup`], with a shorter deadline, after which the replicas are asked no more.
    pub fn lookup_within(
        &self,
        key: RequestKey,
        patience: Duration,
    ) -> impl Future<Output = Result<Decided, Error>> + Send + 'static + use<> {
        let home = self.check_opened(key).and(self.readable(key.submitter));
        let now_ms = self.shared.clock.unix_ms();
        decided(
            key,
            home.map(|_| {
                self.once_kept(self.start(|core, now| core.lookup(now, now_ms, key, patience)))
            }),
        )
    }

    /// Collects the receipt of a request that was sent before, without sending it.
    pub async fn receipt(&self, request: Request) -> Result<Receipt, Error> {
        let found = self.lookup(request.key).await?;
        if found.request == request {
            Ok(found.receipt())
        } else {
            Err(Error::IdReused(request.key))
        }
    }

    /// Reads an account, as of a block no older than any that this client has seen of its shard.
    pub fn balance(
        &self,
        account: AccountId,
    ) -> impl Future<Output = Result<Balance, Error>> + Send + 'static + use<> {
        self.answered(
            self.readable(account.cooperative)
                .map(|shard| (shard, self.start(|core, now| core.read(now, account)))),
        )
    }

    /// The same for a cooperative's next accounts from `first` on.
    pub(crate) async fn list(&self, first: AccountId) -> Result<Listing, Error> {
        let shard = self.readable(first.cooperative)?;
        self.answered(Ok((shard, self.start(|core, now| core.list(now, first))))).await
    }

    /// A cooperative's decided requests that have these ids and digests, in any order, or else some ids that have
    /// been pruned. Only its homes are asked, and for no proof.
    pub(crate) async fn requests(
        &self,
        submitter: CooperativeId,
        wanted: BTreeMap<RequestKey, Digest>,
    ) -> Result<Result<Vec<Request>, Vec<RequestKey>>, Error> {
        if wanted.is_empty() {
            return Ok(Ok(Vec::new()));
        }
        let home = self.readable(submitter)?;
        self.answered(Ok((home, self.start(|core, now| core.requests(now, home, wanted))))).await
    }

    /// Asks one replica how it is doing, and waits two seconds at most. The tip, its streams and the
    /// proofs of equivocation are verified; the rest is the replica's word.
    pub fn status(
        &self,
        replica: ReplicaId,
    ) -> impl Future<Output = Result<Status, Error>> + Send + 'static + use<> {
        let exists = self.network.replica(replica).ok_or(Error::NoSuchReplica);
        self.answered(
            exists.map(|_| (replica.shard, self.start(|core, now| core.status(now, replica)))),
        )
    }

    /// Asks one replica how far its shard is with a cooperative's copy and move, and waits two seconds at most.
    pub async fn move_report(
        &self,
        replica: ReplicaId,
        cooperative: CooperativeId,
    ) -> Result<MoveReport, Error> {
        self.network.replica(replica).ok_or(Error::NoSuchReplica)?;
        let answer = self.start(|core, now| core.move_report(now, replica, cooperative));
        self.answered(Ok((replica.shard, answer))).await
    }

    /// An id from before the opening is neither sent, which could pay it again, nor called unused.
    pub(crate) fn check_opened(&self, key: RequestKey) -> Result<(), Error> {
        if self.network.predates(key.id) {
            return Err(Error::Unknown { key, too_old: true });
        }
        Ok(())
    }

    /// Gives the core work, and wakes the driver to send it.
    pub(crate) fn start<T>(&self, act: impl FnOnce(&mut Core, Moment) -> T) -> T {
        let started = self.shared.with_core(act);
        self.ring();
        started
    }

    /// An answer of the core, once all that the client had seen by then is [kept](crate::keeping).
    pub(crate) fn once_kept<F: Future>(
        &self,
        answer: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let keeping = self.keeping.clone();
        async move {
            let answer = answer.await;
            keeping.kept().await;
            answer
        }
    }

    pub(crate) fn answered<T>(
        &self,
        asked: Result<(ShardId, Answer<T>), Error>,
    ) -> impl Future<Output = Result<T, Error>> + use<T> {
        self.once_kept(async {
            let (shard, answer) = asked?;
            answer.await.map_err(|_| Error::Unavailable(shard))
        })
    }

    fn ring(&self) {
        // A full bell is ringing already, and a closed one belongs to a core that has stopped.
        let _ = self.bell.try_send(());
    }

    /// The shard of a cooperative that this client may ask about.
    pub(crate) fn readable(&self, cooperative: CooperativeId) -> Result<ShardId, Error> {
        let shard = self.network.shard_of(cooperative);
        let shard = shard.ok_or(Error::NoSuchCooperative(cooperative))?;
        if self.rights.may_read(cooperative) { Ok(shard) } else { Err(Error::NoKey(cooperative)) }
    }
}

async fn decided<E>(
    key: RequestKey,
    asked: Result<impl Future<Output = Result<Result<Decided, Error>, E>>, Error>,
) -> Result<Decided, Error> {
    asked?.await.unwrap_or(Err(Error::Unknown { key, too_old: false }))
}

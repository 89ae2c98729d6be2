//! The desk takes requests in, and pursues each until it is settled.
//!
//! Every request that is not settled has a task of its own, which no caller's leaving ends. Every
//! step is taken in the [`Register`], and only what it returns is acted on or shown. So two tasks
//! that race for one request do no harm: at worst both send it, and it has one outcome.

use std::{
    collections::{HashMap, hash_map},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tallyport_client::{self as client, Balance, Client, Patience, unix_ms};
use tallyport_protocol::{
    AccountId, Action, CooperativeId, MAX_LIFETIME_MS, Network, Request, RequestId, SecretKey,
    Signature, SignedRequest,
};
use tokio::{sync::watch, time::sleep};

use crate::{
    Error,
    metrics::Metrics,
    record::{Record, Stage},
    register::{Entered, Register},
};

/// While this many requests are being pursued, new ones are refused.
const MAX_PURSUED: usize = 16_000;

/// The pause before a request that the client had no room for, or gave up on, is sent again.
const RESEND_PAUSE: Duration = Duration::from_millis(250);

/// A request's record, now and as it changes.
pub type Progress = watch::Receiver<Record>;

pub struct Desk {
    pub cooperative: CooperativeId,
    pub client: Client,
    pub register: Register,
    /// Whether the stores have used up their share of the disk.
    pub is_full: AtomicBool,
    key: SecretKey,
    metrics: Arc<Metrics>,
    pursued: Mutex<HashMap<RequestId, watch::Sender<Record>>>,
    /// A height that the register is known to have.
    filed_height: AtomicU64,
}

/// A request that an idempotency key stands for.
pub struct Accepted {
    pub progress: Progress,
    pub is_replay: bool,
}

/// Why the desk has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("this idempotency key belongs to request {0}, which asks for something else")]
    KeyReused(RequestId),
    #[error("this idempotency key is older than the keys that the gateway remembers")]
    KeyExpired,
    #[error("too many requests are outstanding")]
    Overloaded,
    #[error("the gateway has used all the disk that it may")]
    Full,
    #[error(transparent)]
    Client(#[from] client::Error),
    #[error(transparent)]
    Store(#[from] Error),
}

impl Desk {
    /// Opens the desk, and takes up the requests that were left unsettled.
    pub async fn open(
        cooperative: CooperativeId,
        key: SecretKey,
        client: Client,
        register: Register,
        metrics: Arc<Metrics>,
    ) -> Result<Arc<Self>, Error> {
        let unsettled = register.unsettled().await?;
        let desk = Arc::new(Self {
            cooperative,
            client,
            register,
            is_full: AtomicBool::default(),
            key,
            metrics,
            pursued: Mutex::default(),
            filed_height: AtomicU64::default(),
        });
        unsettled.into_iter().for_each(|record| drop(desk.take_up(record)));
        Ok(desk)
    }

    pub fn network(&self) -> &Arc<Network> {
        self.client.network()
    }

    /// Makes a request for `action`, unless `key` has made one. A repeat needs no room.
    pub async fn submit(
        self: &Arc<Self>,
        key: String,
        action: Action,
    ) -> Result<Accepted, Refusal> {
        let offered = match self.has_room(&action) {
            true => Some(self.draft(key.clone(), &action)?),
            false => None,
        };
        let desk = self.clone();
        detached(async move {
            let (record, is_replay) = match desk.register.enter(key, offered).await? {
                Entered::New(record) => (record, false),
                Entered::Known(record) if record.request.action == action => (record, true),
                Entered::Known(record) => return Err(Refusal::KeyReused(record.id())),
                Entered::Expired => return Err(Refusal::KeyExpired),
                Entered::Absent if desk.is_full.load(Relaxed) => return Err(Refusal::Full),
                Entered::Absent => return Err(Refusal::Overloaded),
            };
            Ok(Accepted { progress: desk.take_up(record), is_replay })
        })
        .await
    }

    pub async fn find(self: &Arc<Self>, id: RequestId) -> Result<Option<Progress>, Refusal> {
        Ok(self.register.get(id).await?.map(|record| self.take_up(record)))
    }

    /// Adds a co-payer's signature, which has been verified. The last one sends the request.
    pub async fn add_signature(
        self: &Arc<Self>,
        id: RequestId,
        payer: CooperativeId,
        signature: Signature,
    ) -> Result<Option<Progress>, Refusal> {
        let (desk, network) = (self.clone(), self.network().clone());
        let add = move |record: &mut Record| record.add_signature(&network, payer, signature);
        detached(async move {
            Ok(desk.register.update(id, add).await?.map(|record| desk.take_up(record)))
        })
        .await
    }

    /// The cooperative's signature.
    pub fn sign(&self, request: &Request) -> Signature {
        self.key.sign(&request.digest(self.network()))
    }

    /// Reads an account. No later read is older, even after a restart.
    pub async fn balance(&self, account: AccountId) -> Result<Balance, Refusal> {
        let balance = self.client.balance(account).await?;
        if self.filed_height.load(Relaxed) < balance.height {
            self.register.raise_height(balance.height).await?;
            self.filed_height.fetch_max(balance.height, Relaxed);
        }
        Ok(balance)
    }

    fn has_room(&self, action: &Action) -> bool {
        !self.is_full.load(Relaxed)
            && self.pursued.lock().len() < MAX_PURSUED
            && self.client.check_room(action, Patience::Promised).is_ok()
    }

    /// A new request with the cooperative's signature. Co-payers get as long as the network allows.
    fn draft(&self, key: String, action: &Action) -> Result<Record, client::Error> {
        match self.client.sign(action.clone()) {
            Err(client::Error::NoKey(_)) => {
                let id = RequestId::new(unix_ms(), &mut rand::rng());
                let request = Request::new(self.cooperative, id, MAX_LIFETIME_MS, action.clone());
                let stage = Stage::Collecting([(self.cooperative, self.sign(&request))].into());
                Ok(Record { key, request, stage })
            }
            signed => Ok(Record::signed(key, signed?)),
        }
    }

    /// Sees to it that a record from the register is being pursued, if it needs to be.
    fn take_up(self: &Arc<Self>, record: Record) -> Progress {
        let mut pursued = self.pursued.lock();
        match pursued.entry(record.id()) {
            hash_map::Entry::Occupied(known) => {
                advance(known.get(), record);
                known.get().subscribe()
            }
            hash_map::Entry::Vacant(_) if record.is_settled() => watch::channel(record).1,
            hash_map::Entry::Vacant(place) => {
                let (latest, progress) = watch::channel(record);
                tokio::spawn(self.clone().pursue(place.insert(latest).clone()));
                self.metrics.pursued.inc();
                progress
            }
        }
    }

    /// Ends when the request is settled, or is too old. One that is too old is asked after again
    /// whenever it is looked up: a replica with a longer history may have come back.
    async fn pursue(self: Arc<Self>, latest: watch::Sender<Record>) {
        let mut progress = latest.subscribe();
        let id = progress.borrow().id();
        // If the store has failed, the gateway is stopping.
        while let Ok(Some(record)) = self.step(&mut progress).await {
            let goes_on = record.is_pending() || matches!(record.stage, Stage::Collecting(_));
            self.metrics.count_outcome(&record);
            advance(&latest, record);
            if !goes_on {
                break;
            }
        }
        self.pursued.lock().remove(&id);
        self.metrics.pursued.dec();
    }

    /// Waits for the next thing to happen to a request, and returns its record then.
    async fn step(&self, progress: &mut Progress) -> Result<Option<Record>, Error> {
        let Record { request, stage, .. } = progress.borrow_and_update().clone();
        let id = request.key.id;
        match stage {
            Stage::Collecting(_) => {
                let left = Duration::from_millis(request.expires_ms.saturating_sub(unix_ms()));
                tokio::select! {
                    _ = progress.changed() => Ok(Some(progress.borrow().clone())),
                    () = sleep(left) => self.register.update(id, Record::lapse).await,
                }
            }
            Stage::Signed { signatures, tags, .. } => {
                self.send(SignedRequest { request, signatures, tags }).await
            }
            Stage::Lapsed | Stage::Decided(_) => Ok(None),
        }
    }

    async fn send(&self, signed: SignedRequest) -> Result<Option<Record>, Error> {
        let id = signed.request.key.id;
        loop {
            match self.client.submit_with_patience(signed.clone(), Patience::Promised).await {
                Ok(decided) => return self.register.decide(id, decided.receipt().proofs).await,
                Err(
                    client::Error::Unknown { too_old: true, .. } | client::Error::NeverDecided(_),
                ) => {
                    tracing::warn!(%id, "the network no longer remembers a request");
                    return self.register.update(id, Record::note_too_old).await;
                }
                // Even a refusal settles nothing: an earlier gateway may have sent the request.
                Err(_) => sleep(RESEND_PAUSE).await,
            }
        }
    }
}

/// Shows `record` to those who wait, unless they have seen a later one.
fn advance(latest: &watch::Sender<Record>, record: Record) {
    latest.send_if_modified(|known| {
        let is_later = record.progress() > known.progress();
        if is_later {
            *known = record;
        }
        is_later
    });
}

/// Does `work` to its end even if the caller leaves, so that whatever is filed is also taken up.
async fn detached<T: Send + 'static>(
    work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
) -> Result<T, Refusal> {
    tokio::spawn(work).await.unwrap_or(Err(Error::Stopped.into()))
}

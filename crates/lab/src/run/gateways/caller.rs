//! The banking systems of some cooperatives, on one thread.
//!
//! A transfer's key is a UUIDv7, made just before its first attempt. The caller repeats the call with
//! that key until there is an outcome, as the API asks. Only a 429 that comes before the gateway can
//! have taken the transfer ends it as refused.
//!
//! Each cooperative may have only so many operations outstanding, since each needs a socket or a stream. The rest
//! wait, which counts in their latency and shows as the load generator's own lag.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{join_all, maybe_done, pending, try_join_all},
    stream,
};
use hyper::Response;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::Value;
use tallyport_client::unix_ms;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};
use uuid::Uuid;

use super::{
    answers::{self, Answer, Ending, Order, Proposal},
    consent::{self, Cosigner},
    door::{Call, Calls, Directory, Door, PAUSE, Silence, describe},
    receipts::Claim,
};
use crate::{
    check::{Kind, Verdict},
    history::{Outcome, Reason, Record},
    run::{clock::RunClock, cues::Cue, load::DEADLINE},
    size::{Account, Size},
    trace::{Action, Op, Transfer},
};

/// The header with which a caller that moves between gateways reads its own writes.
pub(super) const SEEN: &str = "tallyport-seen";

/// Files that are kept for everything but calls.
const KEPT_FILES: u64 = 2_000;

/// However many files there are, a gateway has no more places than this.
const MAX_SOCKETS: u64 = 16_000;

/// What stands for a caller's sockets, where calls share them.
const MAX_STREAMS: usize = 100_000;

/// Even the quietest cooperative may have this many operations outstanding.
const MIN_ROOM: usize = 8;

/// An operation that has waited this long for a socket is refused, unsent.
const SOCKET_PATIENCE: Duration = Duration::from_secs(10);

/// How many of one transfer's co-payers are asked at once.
const CO_PAYERS_AT_ONCE: usize = 4;

/// The most shards that a warming transfer can pay, with one leg left for its payer.
const MAX_WARMED_SHARDS: u32 = 999;

/// How an operation is performed.
#[derive(Clone, Copy)]
pub struct Manner {
    /// At which of its cooperative's gateways.
    pub gateway: usize,
    /// When it is given up as unknown.
    pub deadline: Duration,
    /// Whether it is repeated even after a refusal.
    pub insists: bool,
}

impl Manner {
    pub const USUAL: Self = Self { gateway: 0, deadline: DEADLINE, insists: false };
}

/// What a caller learns besides its records.
#[derive(Default)]
pub struct Findings {
    /// The outcomes whose receipts are to be verified.
    pub claims: Vec<Claim>,
    /// The answers that the API does not allow.
    pub verdict: Verdict,
    /// How many connections it has opened.
    pub connections: usize,
}

impl Findings {
    pub fn merge(&mut self, other: Self) {
        self.claims.extend(other.claims);
        self.verdict.merge(other.verdict);
        self.connections += other.connections;
    }
}

pub struct Caller {
    size: Size,
    doors: BTreeMap<u32, Vec<Door>>,
    hosted: BTreeMap<u32, Hosted>,
    cosigner: Option<Cosigner>,
    /// The outcome of one operation in this many is kept as a claim.
    claim_stride: Op,
    /// The keys of the transfers that are sent more than once.
    keys: RefCell<HashMap<Op, Uuid>>,
    findings: RefCell<Findings>,
}

/// A cooperative whose operations this caller performs.
struct Hosted {
    room: Semaphore,
    seen: Seen,
}

/// The highest block that any of a cooperative's gateways has named in [`SEEN`].
pub type Seen = Arc<AtomicU64>;

impl Caller {
    /// One of `callers` in this process, for cooperatives that have these numbers of operations.
    pub fn new(
        size: Size,
        directory: &Directory,
        loads: &BTreeMap<u32, usize>,
        callers: usize,
        claim_stride: Op,
        calls: Calls,
    ) -> Result<Self> {
        let sockets = (socket_budget() / callers).saturating_sub(directory.len());
        let sockets = if calls == Calls::Http1 { sockets } else { MAX_STREAMS };
        let spare = sockets.saturating_sub(MIN_ROOM * loads.len());
        let total = loads.values().sum::<usize>().max(1);
        let hosted = loads.iter().filter(|(cooperative, _)| directory.contains_key(cooperative));
        let hosted = hosted.map(|(&cooperative, load)| {
            let room = Semaphore::new(MIN_ROOM + spare * load / total);
            (cooperative, Hosted { room, seen: Seen::default() })
        });
        let doors = directory.iter().map(|(&cooperative, addresses)| {
            let open = |address| Ok(Door::new(address)?.with(calls));
            Ok((cooperative, addresses.iter().map(open).collect::<Result<_>>()?))
        });
        Ok(Self {
            size,
            doors: doors.collect::<Result<_>>()?,
            hosted: hosted.collect(),
            cosigner: None,
            claim_stride,
            keys: RefCell::default(),
            findings: RefCell::default(),
        })
    }

    /// The same caller, with a way to sign for co-payers that are not in its directory.
    pub fn with_cosigner(self, cosigner: Cosigner) -> Self {
        Self { cosigner: Some(cosigner), ..self }
    }

    /// The same caller, as one of several threads of its only cooperative.
    pub fn sharing(mut self, seen: &Seen) -> Self {
        self.hosted.values_mut().for_each(|hosted| hosted.seen = seen.clone());
        self
    }

    /// The doors to a cooperative's gateways.
    pub fn doors(&self, cooperative: u32) -> &[Door] {
        self.doors.get(&cooperative).map_or(&[], Vec::as_slice)
    }

    /// Opens the connections that a cooperative which has been at work would have.
    ///
    /// This caller connects to every gateway. A gateway dials a shard only when it needs to, so each
    /// hosted one is given a transfer to every shard. Its payer does not exist, so it moves nothing.
    pub async fn warm_up(&self) -> Result<()> {
        let health = Call::get("/healthz");
        try_join_all(self.doors.values().flatten().map(|door| door.insist(&health, DEADLINE)))
            .await?;
        let payees = u32::from(self.size.shards).min(self.size.cooperatives).min(MAX_WARMED_SHARDS);
        let gateways = self.hosted.keys().flat_map(|&c| self.doors(c).iter().map(move |d| (c, d)));
        let warmings = gateways.map(async |(cooperative, door)| {
            let nobody =
                Account { cooperative, member: u64::from(self.size.accounts_per_cooperative) };
            let credits = (0..payees).map(|cooperative| (Account { cooperative, member: 0 }, 1));
            let transfer =
                Transfer { debits: [(nobody, payees.into())].into(), credits: credits.collect() };
            let warmed = timeout(DEADLINE, self.pay(door, new_key(), &transfer, true)).await;
            warmed.with_context(|| format!("the gateway of {cooperative} decides no transfer"))
        });
        try_join_all(warmings).await.map(drop)
    }

    /// Performs an operation in the usual manner.
    pub async fn perform(&self, cue: Cue, clock: RunClock) -> Record {
        self.perform_as(Manner::USUAL, cue, clock).await
    }

    pub async fn perform_as(
        &self,
        Manner { gateway, deadline, insists }: Manner,
        Cue { op, action, repeats, .. }: Cue,
        clock: RunClock,
    ) -> Record {
        let record = |sent_us| Record::new(op, sent_us, clock.now_us(), Outcome::Unknown);
        let unsent = |reason| Ending::refused(reason).of(record(clock.now_us()));
        let Some(cooperative) = action.cooperative() else { return unsent(Reason::Malformed) };
        let Some(hosted) = self.hosted.get(&cooperative) else {
            return unsent(Reason::UnknownAccount);
        };
        let Ok(_socket) = timeout(SOCKET_PATIENCE, hosted.room.acquire()).await else {
            return unsent(Reason::Overloaded);
        };
        let (doors, sent_us) = (self.doors(cooperative), clock.now_us());
        let door = &doors[gateway];
        let ending = match action {
            Action::Read { account, .. } => {
                let seen = (doors.len() > 1).then(|| hosted.seen.load(SeqCst));
                self.read(door, account, seen, deadline).await
            }
            Action::Transfer(transfer) => {
                let key = repeats.map_or_else(new_key, |first| {
                    *self.keys.borrow_mut().entry(first).or_insert_with(new_key)
                });
                let paid = timeout(deadline, self.pay(door, key, &transfer, insists)).await;
                let (id, ending) = paid.unwrap_or((None, Ending::UNKNOWN));
                if let Some(id) = id.filter(|_| op % self.claim_stride == 0) {
                    let claim = Claim { op, id, transfer, ending: ending.clone() };
                    self.findings.borrow_mut().claims.push(claim);
                }
                ending
            }
            Action::Retry { .. } => unreachable!("retries are resolved"),
        };
        ending.of(record(sent_us))
    }

    /// Takes out what has been found so far.
    pub fn findings(&self) -> Findings {
        let connections = self.doors.values().flatten().map(Door::opened).sum();
        Findings { connections, ..self.findings.take() }
    }

    /// With `seen`, the balance must be no older than that block.
    async fn read(
        &self,
        door: &Door,
        account: Account,
        seen: Option<u64>,
        deadline: Duration,
    ) -> Ending {
        let call = Call::get(format!("/v1/accounts/{account}"));
        let call = seen.into_iter().fold(call, |call, height| call.with(SEEN, height));
        let Ok(reply) = door.insist(&call, deadline).await else { return Ending::UNKNOWN };
        self.note_seen(account.cooperative, &reply);
        answers::read(&reply).unwrap_or_else(|| self.reject(account, &reply))
    }

    /// Repeats a transfer until it has ended. It has an id if it has a receipt.
    async fn pay(
        &self,
        door: &Door,
        key: Uuid,
        transfer: &Transfer,
        insists: bool,
    ) -> (Option<Uuid>, Ending) {
        let call = Call::post("/v1/transfers", &Order::from(transfer)).with("idempotency-key", key);
        let mut may_refuse = !insists;
        let mut foreseen = pin!(maybe_done(self.foresee(key, transfer)));
        loop {
            let meanwhile = foreseen.as_mut().then(|()| pending());
            let reply = tokio::select! {
                biased;
                reply = door.call(&call) => reply,
                never = meanwhile => never,
            };
            let answer = match reply {
                Ok(reply) => match self.hear(&reply, transfer) {
                    Some(Answer::Unsigned(proposal)) => {
                        let mut given = BTreeMap::new();
                        if proposal.id == key {
                            foreseen.as_mut().await;
                            given = foreseen.as_mut().output_mut().cloned().unwrap_or_default();
                        }
                        Some(self.collect(door, &proposal, transfer, given).await)
                    }
                    None => return (None, self.reject(key, &reply)),
                    answer => answer,
                },
                Err(Silence::Broken) => Some(Answer::Open),
                Err(Silence::Unreachable) => None,
            };
            match answer {
                Some(Answer::Decided(id, ending)) => return (Some(id), ending),
                Some(Answer::Void(reason)) => return (None, Ending::refused(reason)),
                Some(Answer::Overloaded) if may_refuse => {
                    return (None, Ending::refused(Reason::Overloaded));
                }
                Some(_) => may_refuse = false,
                None => {}
            }
            sleep(PAUSE).await;
        }
    }

    /// Asks the first few co-payers for their signatures, while the submitter's gateway makes the proposal.
    async fn foresee(&self, key: Uuid, transfer: &Transfer) -> BTreeMap<u32, Value> {
        let Some(proposal) = Proposal::foreseen(key, transfer) else { return BTreeMap::new() };
        let ask = async |&payer: &u32| {
            Some((payer, consent::ask(self.doors(payer).first()?, &proposal).await?))
        };
        let given = join_all(proposal.missing.iter().take(CO_PAYERS_AT_ONCE).map(ask)).await;
        given.into_iter().flatten().collect()
    }

    /// Carries a proposal to each co-payer that has not `given` its signature, and every signature
    /// back. The last one sends the transfer.
    async fn collect(
        &self,
        door: &Door,
        proposal: &Proposal,
        transfer: &Transfer,
        given: BTreeMap<u32, Value>,
    ) -> Answer {
        let path = format!("/v1/transfers/{}/signatures", proposal.id);
        let carry = async |&payer: &u32| {
            let signature = match (given.get(&payer), self.doors(payer).first()) {
                (Some(signature), _) => signature.clone(),
                (None, Some(theirs)) => consent::ask(theirs, proposal).await?,
                (None, None) => self.cosigner.as_ref()?.sign(payer, proposal, transfer)?,
            };
            self.hear(&door.call(&Call::post(&path, &signature)).await.ok()?, transfer)
        };
        let answers = stream::iter(&proposal.missing).map(carry);
        let answers: Vec<_> = answers.buffer_unordered(CO_PAYERS_AT_ONCE).collect().await;
        let decided = answers.into_iter().flatten().find(|it| matches!(it, Answer::Decided(..)));
        decided.unwrap_or(Answer::Open)
    }

    fn hear(&self, reply: &Response<Bytes>, transfer: &Transfer) -> Option<Answer> {
        self.note_seen(transfer.submitter()?, reply);
        Answer::of(reply, transfer)
    }

    fn note_seen(&self, cooperative: u32, reply: &Response<Bytes>) {
        let height = reply.headers().get(SEEN).and_then(|text| text.to_str().ok()?.parse().ok());
        if let Some((hosted, height)) = self.hosted.get(&cooperative).zip(height) {
            hosted.seen.fetch_max(height, SeqCst);
        }
    }

    fn reject(&self, about: impl std::fmt::Display, reply: &Response<Bytes>) -> Ending {
        let detail = format_args!("about {about}: {}", describe(reply));
        self.findings.borrow_mut().verdict.add(Kind::WrongAnswer, detail);
        Ending::UNKNOWN
    }
}

fn new_key() -> Uuid {
    uuid::Builder::from_unix_timestamp_millis(unix_ms(), &rand::random()).into_uuid()
}

/// How many sockets this process can spare for calls, once it may open as many files as it is allowed.
fn socket_budget() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    files.saturating_sub(KEPT_FILES).min(MAX_SOCKETS) as usize
}

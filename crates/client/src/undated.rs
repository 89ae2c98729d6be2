//! Paying by an idempotency key that has no date. The key is a [once-key](Once), so only the ledger remembers it.
//!
//! Every call makes an *attempt*: a request with a fresh id and that once-key. Then:
//!
//! 1. If the attempt gets the key, its outcome is the answer.
//! 2. Otherwise it is void, has prolonged the key, and names the holder, whose outcome is the answer.
//! 3. If that holder has the same body and was [aborted for a passing cause](UndatedKey::is_retryable), one more attempt is made
//!    `after` it, from step 1.
//!
//! No attempt is ever made `after` a decline or another body. So those answers are final, whatever attempts are on their way.
//! The protocol's `tests/models/undated_keys.rs` checks this. Changing a key's name would let a key that has paid pay again.

use std::{fmt, time::Duration};

use tallyport_protocol::{
    Action, CooperativeId, Once, OnceKey, OnceName, OnceRecord, OnceState, OnceTable, Outcome,
    Request, RequestId, RequestKey, ShardId, Void,
};
use uuid::fmt::Hyphenated;

use crate::{Client, Decided, Error, IdempotencyKey, Key};

/// The line of every undated key. ISO 20022's names have line 0, so a receipt shows which kind it has.
const LINE: u64 = 1;

/// A call makes attempts for this long at most. They all have one `until_ms`, which is that much further ahead.
const CALL_MS: u64 = 3_600_000;

/// An attempt's id ends in this byte, and then [`BRAND_BYTES`] of its key's hash. That leaves it 26 random bits in each millisecond.
const BRAND_MARK: u8 = 0xA7;
const BRAND_BYTES: usize = 5;

/// An idempotency key that does not say when it was made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UndatedKey(pub(crate) String);

/// What a call has found out about its key and its body.
#[derive(Debug)]
pub enum Fate {
    /// The outcome of the key's holder, which has this body. It is final unless it [is retryable](UndatedKey::is_retryable).
    Decided(Box<Decided>),
    /// No outcome came in time.
    Open,
    /// Home has committed it, and these shards have yet to certify that.
    InFlight(Vec<ShardId>),
    /// The holder is older than the network or its retention, and may have committed.
    Forgotten,
    /// This request holds the key with another body.
    Reused(RequestKey),
    /// No attempt of this call has moved anything.
    Refused(KeyRefusal),
}

/// The answer to a call with an undated key.
#[derive(Debug)]
pub struct Standing {
    /// What has become of the payment.
    pub fate: Fate,
    /// The key is remembered until this date. It is known only if home has decided an attempt of this call.
    pub remembered_until_ms: Option<u64>,
    /// Whether another call's attempt holds the key.
    pub is_replay: bool,
}

/// Why an undated key cannot be used. Only `NeedsDate` says that no other call has paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum KeyRefusal {
    #[error(
        "only a transfer, a return or a reservation with one paying cooperative takes a key with no date, so this request's key must say when it was made"
    )]
    NeedsDate,
    #[error(
        "a key with no date needs format 3, and the network is not known to have switched to it"
    )]
    EarlierFormat,
    #[error(
        "the earlier network has not handed all of its keys over, so no key without a date is taken before {0}"
    )]
    NotInherited(jiff::Timestamp),
    #[error("the cooperative has as many once-keys as its limit allows")]
    Full,
    #[error("the attempt is void as {0}, so this clock or the shard's is wrong, or has been")]
    Misdated(Void),
    #[error("the network opens at {0}, and takes no payment before then")]
    Unopened(jiff::Timestamp),
    #[error(
        "this key has quotes of its own, and has been used without them, as earlier Python clients sent it. Look that key up before you pay"
    )]
    UsedUnquoted,
    #[error(
        "an attempt with this key has been decided, but its receipt is at a former shard of the cooperative, which does not answer"
    )]
    FormerHome,
}

/// What home knows of an undated key.
#[derive(Clone, Copy, Debug)]
pub struct KeyRecord {
    /// Its record, if it has one.
    pub record: Option<OnceRecord>,
    /// Home has forgotten no attempt that was made after this date.
    pub known_since_ms: u64,
    /// The same, but 0 if it has forgotten none, whenever the network began to have keys.
    pub(crate) forgotten_ms: u64,
}

impl UndatedKey {
    /// For how long a key is remembered at least, from its last attempt that home has decided.
    pub const MEMORY_MS: u64 = 7 * 24 * 3_600_000;

    /// Its place in the cooperative's table of payments. A UUID has the same in either case, as a UUIDv7 does.
    pub fn once_key(&self) -> OnceKey {
        let text =
            self.0.parse::<Hyphenated>().map_or_else(|_| self.0.clone(), |it| it.to_string());
        OnceName::of(&("idempotency key", text)).line(LINE)
    }

    /// What all attempts of one key have in common, if this id looks like one. So entries, which have ids and no keys, show which keys
    /// have probably paid. It is only a hint: one other id in 256 has a brand too.
    pub fn brand_of(id: RequestId) -> Option<[u8; BRAND_BYTES]> {
        let (rest, &brand) = id.0.split_last_chunk()?;
        (rest.last() == Some(&BRAND_MARK)).then_some(brand)
    }

    /// An id of the same time that has this key's [brand](Self::brand_of).
    pub fn brand(&self, mut id: RequestId) -> RequestId {
        let (rest, brand) = id.0.split_at_mut(size_of::<RequestId>() - BRAND_BYTES);
        brand.copy_from_slice(&self.once_key().name.0[..BRAND_BYTES]);
        rest[rest.len() - 1] = BRAND_MARK;
        id
    }

    /// Whether this is an abort that has not spent an undated key. It is no final "no": a repeat may pay, or may have paid.
    pub fn is_retryable(request: &Request, outcome: Outcome) -> bool {
        matches!(outcome, Outcome::Aborted { reason, .. } if reason.is_transient())
            && request
                .once
                .as_ref()
                .is_some_and(|it| it.table == OnceTable::Payments && it.line == LINE)
    }

    /// Fails if a request needs anyone else's signature, which is of one id, or is no transfer.
    pub fn check_suits(action: &Action) -> Result<(), KeyRefusal> {
        let Action::Transfer(transfer) = action else { return Err(KeyRefusal::NeedsDate) };
        let is_joint = transfer.debits.windows(2).any(|pair| {
            let [one, other] = [0, 1].map(|it| pair[it].account.cooperative);
            one != other
        });
        if is_joint || transfer.purpose.changes_supply() {
            return Err(KeyRefusal::NeedsDate);
        }
        Ok(())
    }
}

/// It is written so that it is read as the same key.
impl fmt::Display for UndatedKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.starts_with('"') {
            true => write!(f, "\"{}\"", self.0.replace('\\', r"\\").replace('"', r#"\""#)),
            false => f.write_str(&self.0),
        }
    }
}

impl Fate {
    /// That of an attempt, by what [`Client::decide`] or [`Client::lookup`] says of its id.
    pub fn of(answer: Result<Decided, Error>) -> Result<Self, Error> {
        match answer {
            Ok(decided) => Ok(Self::Decided(decided.into())),
            Err(Error::InFlight { shards, .. }) => Ok(Self::InFlight(shards)),
            Err(Error::Unknown { too_old: true, .. }) => Ok(Self::Forgotten),
            // That one attempt never applies says nothing of the key.
            Err(Error::Unknown { .. } | Error::NeverDecided(_)) => Ok(Self::Open),
            Err(error) => Err(error),
        }
    }
}

impl Client {
    /// Makes a transfer unless its key has, and says how it stands. `send` sees one attempt through, and `date_ms` is the
    /// present date. A holder is waited for until `patience` has passed since this call.
    pub async fn pay_once<E: From<Error>, F: Future<Output = Result<Fate, E>>>(
        &self,
        key: &UndatedKey,
        action: &Action,
        date_ms: u64,
        patience: Duration,
        send: impl Fn(Request) -> F,
    ) -> Result<Standing, E> {
        let mut standing =
            Standing { fate: Fate::Open, remembered_until_ms: None, is_replay: false };
        if let Err(refusal) = UndatedKey::check_suits(action).and(self.check_undated(date_ms)) {
            return Ok(Standing { fate: Fate::Refused(refusal), ..standing });
        }
        let submitter = action.first_account().map_err(Error::from)?.cooperative;
        if key.0.starts_with('"') && Box::pin(self.is_used_unquoted(submitter, key)).await? {
            return Ok(Standing { fate: Fate::Refused(KeyRefusal::UsedUnquoted), ..standing });
        }
        let (clock, until_ms) = (&self.shared.clock, date_ms + UndatedKey::MEMORY_MS + CALL_MS);
        let tag =
            Once::hash(&Request::new(submitter, RequestId([0; 16]), 0, action.without_names()));
        let first = Once::new(OnceTable::Payments, key.once_key().name, tag, until_ms);
        let (began, mut once) = (clock.elapsed(), Once { line: LINE, ..first });
        let spent = || clock.elapsed().saturating_sub(began);
        loop {
            let id =
                self.shared.with_core(|core, _| core.new_id(date_ms + spent().as_millis() as u64));
            let attempt = IdempotencyKey::from(key.brand(id)).request(submitter, action.clone());
            let fate = send(attempt.with_once(once)).await?;
            let Fate::Decided(own) = &fate else {
                return Ok(Standing { fate, is_replay: false, ..standing });
            };
            let holder = match own.outcome() {
                Outcome::Void(Void::Held { holder }) => RequestKey { submitter, id: holder },
                Outcome::Void(void) => {
                    let is_full = void == Void::Full;
                    let refusal =
                        if is_full { KeyRefusal::Full } else { KeyRefusal::Misdated(void) };
                    return Ok(Standing { fate: Fate::Refused(refusal), ..standing });
                }
                _ => {
                    return Ok(Standing {
                        fate,
                        remembered_until_ms: Some(until_ms),
                        is_replay: false,
                    });
                }
            };
            let (fate, is_retryable) =
                self.follow_holder(holder, action, once, patience.saturating_sub(spent())).await?;
            standing = Standing { fate, remembered_until_ms: Some(until_ms), is_replay: true };
            if !is_retryable || once.after.is_some() || spent() >= Duration::from_millis(CALL_MS) {
                return Ok(standing);
            }
            once.after = Some(holder.id);
        }
    }

    /// What home knows of a cooperative's key, as of a block that was made after this call began. Before format 3 it has no keys.
    pub async fn key_record(
        &self,
        cooperative: CooperativeId,
        key: &UndatedKey,
    ) -> Result<Option<KeyRecord>, Error> {
        self.pulse_in_time(cooperative).await?;
        if !self.network().has_once_keys() {
            return Ok(None);
        }
        let found = self.once_record(cooperative, OnceTable::Payments, key.once_key()).await?;
        let forgotten_ms = found.floor_ms.saturating_sub(UndatedKey::MEMORY_MS);
        Ok(Some(KeyRecord {
            record: found.records.into_values().next(),
            known_since_ms: forgotten_ms.max(self.network().keys_since_ms()),
            forgotten_ms,
        }))
    }

    /// The attempt that holds a cooperative's key, if home remembers one.
    async fn holder_of(
        &self,
        submitter: CooperativeId,
        key: &UndatedKey,
    ) -> Result<Option<RequestKey>, Error> {
        let record = self.key_record(submitter, key).await?.and_then(|it| it.record);
        Ok(record.map(|it| RequestKey { submitter, id: it.holder }))
    }

    /// Whether a key is unused, and the key within its own quotes is not. Earlier Python clients paid under that one.
    async fn is_used_unquoted(
        &self,
        submitter: CooperativeId,
        key: &UndatedKey,
    ) -> Result<bool, Error> {
        let is_used = match key.0.parse() {
            Ok(Key::Undated(inner)) => self.holder_of(submitter, &inner).await?.is_some(),
            Ok(Key::Dated(inner)) => {
                match self.find(RequestKey { submitter, id: inner.id() }).await {
                    Err(Error::NeverDecided(_) | Error::Unknown { too_old: true, .. }) => false,
                    found => found?.is_some(),
                }
            }
            Err(_) => false,
        };
        Ok(is_used && self.holder_of(submitter, key).await?.is_none())
    }

    /// A holder's fate, and whether an attempt may take the key over from it.
    async fn follow_holder(
        &self,
        holder: RequestKey,
        action: &Action,
        once: Once,
        patience: Duration,
    ) -> Result<(Fate, bool), Error> {
        let record = async || {
            let found = self.once_record(holder.submitter, once.table, once.key()).await?;
            Ok::<_, Error>(found.records.into_values().find(|it| it.holder == holder.id))
        };
        let is_transient =
            |it: &OnceRecord| matches!(it.state, OnceState::Aborted(why) if why.is_transient());
        // The record has moved with the cooperative, and the receipt has not.
        let has_moved = self.network().has_moved_since(holder.submitter, 0);
        let moved = if has_moved { record().await? } else { None };
        if once.after.is_none() && moved.is_some_and(|it| it.tag == once.tag && is_transient(&it)) {
            return Ok((Fate::Open, true));
        }
        let found = self.lookup_within(holder, patience.min(self.deadline)).await;
        let (is_same, is_retryable) = match &found {
            Ok(it) => (
                it.request().action.is_like(action),
                UndatedKey::is_retryable(it.request(), it.outcome()),
            ),
            Err(Error::InFlight { action: its, .. }) => (its.is_like(action), false),
            // A record outlives its holder's receipt in a successor network, and beyond the retention.
            Err(Error::Unknown { too_old: true, .. }) => {
                record().await?.map_or((true, false), |it| (it.tag == once.tag, is_transient(&it)))
            }
            // Nothing goes on by itself, so it is not open.
            Err(_) if moved.is_some_and(|it| it.state != OnceState::Undecided) => {
                return Ok((Fate::Refused(KeyRefusal::FormerHome), false));
            }
            Err(_) => (true, false),
        };
        Ok(if is_same { (Fate::of(found)?, is_retryable) } else { (Fate::Reused(holder), false) })
    }

    /// Fails unless the ledger knows every key that a caller may still repeat.
    fn check_undated(&self, date_ms: u64) -> Result<(), KeyRefusal> {
        let network = self.network();
        if !network.has_once_keys() {
            return Err(KeyRefusal::EarlierFormat);
        }
        let blind_ms = network.keys_since_ms() + UndatedKey::MEMORY_MS + CALL_MS;
        if network.manifest().successor && date_ms < blind_ms {
            let time = jiff::Timestamp::from_millisecond(blind_ms as i64).unwrap_or_default();
            return Err(KeyRefusal::NotInherited(time));
        }
        self.check_open_at(date_ms)
    }

    /// Fails if an id of this date would be older than the network, and so would never be sent.
    pub fn check_open_at(&self, date_ms: u64) -> Result<(), KeyRefusal> {
        let opened_ms = self.network().manifest().opened_ms.filter(|&it| date_ms < it);
        let time = |it| jiff::Timestamp::from_millisecond(it as i64).unwrap_or_default();
        opened_ms.map_or(Ok(()), |it| Err(KeyRefusal::Unopened(time(it))))
    }
}

//! What a gateway knows of one id, and the steps by which that changes.
//!
//! ```text
//! Collecting ──▶ Sending ──▶ Decided, TooLate, Forgotten or Unsent
//!      └───────────────────▶ the same, if another gateway was first
//! ```
//!
//! Only the ledger ends a record that has been sent, or whose caller has been told that it goes on. A request that still lacks a co-payer's signature when it expires
//! is not dropped: its [cancellation](Request::cancellation) is sent, and home decides between that and
//! any complete copy that another gateway has sent.

use std::collections::BTreeMap;

use tallyport_client::{Decided, IdempotencyKey};
use tallyport_protocol::{CooperativeId, Network, Outcome, Request, RequestId, Signature};

/// A shard's date may be this far behind the clock by which a gateway stopped awaiting signatures.
const DATE_MARGIN_MS: u64 = 12_000;

/// Co-payers' signatures, which have been verified.
pub type Consents = BTreeMap<CooperativeId, Signature>;

/// A request as it stands.
#[derive(Clone, Debug)]
pub struct Record {
    /// Its key, or else its id, which is a key for it too.
    pub key: IdempotencyKey,
    /// Once the id is decided this is the body that used it, whichever was asked for here.
    pub request: Request,
    /// Those that this gateway has been given.
    pub consents: Consents,
    /// How far it has come.
    pub stage: Stage,
}

/// How far a request has come.
#[derive(Clone, Debug)]
pub enum Stage {
    /// Some co-payers have yet to sign.
    Collecting,
    /// It may have been sent, from here or elsewhere. If a signature is missing or it is late, its cancellation may.
    Sending,
    /// It found no room in time, so this gateway has sent nothing, and will not. No caller is shown this.
    Unsent,
    /// The verified outcome.
    Decided(Box<Decided>),
    /// A quorum of home says that the id was never decided, and never will be.
    TooLate,
    /// The id is older than the network's opening, or than its retention.
    Forgotten,
}

impl Record {
    /// A request that has no outcome, as far as this gateway knows.
    pub fn new(
        network: &Network,
        key: IdempotencyKey,
        request: Request,
        consents: Consents,
    ) -> Self {
        let mut record = Self { key, request, consents, stage: Stage::Collecting };
        record.send_if_complete(network);
        record
    }

    pub(crate) fn decided(key: IdempotencyKey, decided: Decided) -> Self {
        let (request, consents) = (decided.request().clone(), Consents::new());
        Self { key, request, consents, stage: Stage::Decided(decided.into()) }
    }

    /// The request's id.
    pub fn id(&self) -> RequestId {
        self.request.key.id
    }

    /// Whether it waits for co-payers.
    pub fn is_collecting(&self) -> bool {
        matches!(self.stage, Stage::Collecting)
    }

    /// Whether it waits for the network.
    pub fn is_pending(&self) -> bool {
        matches!(self.stage, Stage::Sending)
    }

    pub(super) fn is_unsent(&self) -> bool {
        matches!(self.stage, Stage::Unsent)
    }

    /// Whether it may yet change.
    pub fn is_open(&self) -> bool {
        self.is_collecting() || self.is_pending()
    }

    /// Its outcome with the proofs, if it has been decided.
    pub fn decision(&self) -> Option<&Decided> {
        if let Stage::Decided(decided) = &self.stage { Some(decided) } else { None }
    }

    /// Its certified outcome, if it has one.
    pub fn outcome(&self) -> Option<Outcome> {
        self.decision().map(Decided::outcome)
    }

    /// Whether this is a transfer that was cancelled for want of its co-payers' signatures.
    ///
    /// Every gateway must say the same, so this goes by the receipt alone. From format 3 on the cancellation says so.
    /// Before that its date is the only clue: one that was decided well within its key's life had another cause.
    pub fn is_unsigned(&self) -> bool {
        let Some(decided) = self.decision() else { return false };
        if decided.has_format_3() {
            return self.request.wants_signatures();
        }
        let made_ms = self.id().time_ms().saturating_sub(DATE_MARGIN_MS);
        let life_ms = made_ms..made_ms + IdempotencyKey::LIFETIME_MS;
        // The payer of a reservation has signed that, and signs no answer to it.
        let transfer =
            self.request.transfer().filter(|it| it.purpose.answered_reservation().is_none());
        let debits = transfer.map_or(&[][..], |transfer| &transfer.debits);
        self.request.is_cancellation()
            && !life_ms.contains(&decided.time_ms())
            && debits.iter().any(|leg| leg.account.cooperative != self.request.key.submitter)
    }

    /// The co-payers that have yet to sign.
    pub fn missing(&self, network: &Network) -> impl Iterator<Item = CooperativeId> {
        let submitter = self.request.key.submitter;
        let signers = self.request.signers(network).into_iter();
        signers.filter(move |payer| *payer != submitter && !self.consents.contains_key(payer))
    }

    pub(super) fn add_consent(&mut self, network: &Network, payer: CooperativeId, its: Signature) {
        if self.is_collecting() {
            self.consents.insert(payer, its);
            self.send_if_complete(network);
        }
    }

    /// Ends the wait for signatures, since the request has expired or home has committed it.
    pub(super) fn stop_collecting(&mut self) {
        if self.is_collecting() {
            self.stage = Stage::Sending;
        }
    }

    fn send_if_complete(&mut self, network: &Network) {
        if self.missing(network).next().is_none() {
            self.stage = Stage::Sending;
        }
    }
}

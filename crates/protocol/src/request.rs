//! What a cooperative signs: a transfer, or a change to one of its accounts.

use std::{cell::LazyCell, io};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use smallvec::SmallVec;

use crate::{
    AccountId, Amount, CooperativeId, Digest, Domain, Few, MAX_RESERVATION_S, Network, Once,
    Posting, Purpose, RequestId, RequestKey, ReturnEvidence, SealedNames, SecretKey, ShardId, Side,
    Signature, end_to_end, returns::RETURN_WEIGHT,
};

const REQUEST: Domain = Domain::new("tallyport request");

/// The most debits and credits in a transfer.
pub const MAX_LEGS: usize = 1_000;

/// The longest payment reference.
pub const MAX_REFERENCE_BYTES: usize = 140;

/// The longest time from a request's id to its expiry.
pub const MAX_LIFETIME_MS: u64 = 60_000;

/// One debit or credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Leg {
    /// Whose money.
    pub account: AccountId,
    /// How much; never zero.
    pub amount: Amount,
}

/// Money moving between accounts, on all of their shards or on none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Transfer {
    /// The payers. The first belongs to the submitter, and its shard is the transfer's home.
    pub debits: Few<Leg>,
    /// The payees.
    pub credits: Few<Leg>,
    /// What the payment is for.
    pub reference: String,
    /// Whether every shard must be asked first, even one that has given a standing vote. That takes
    /// longer, and leaves less time in which a shard's outage can catch the money in flight.
    pub full_vote: bool,
    /// The payer's own id for the payment, which the payee gets unchanged. It may be empty.
    pub end_to_end: String,
    /// What kind of payment it is.
    pub purpose: Purpose,
    /// Who pays whom, in a payment with one debit and one credit.
    pub names: Option<SealedNames>,
}

impl Transfer {
    /// One debit and one credit.
    pub fn between(payer: AccountId, payee: AccountId, amount: Amount, purpose: Purpose) -> Self {
        let [debits, credits] =
            [payer, payee].map(|account| Few::from_iter([Leg { account, amount }]));
        Self { debits, credits, purpose, ..Self::default() }
    }

    /// New money for one account.
    pub fn issue(credit: Leg) -> Self {
        Self { credits: vec![credit].into(), purpose: Purpose::Issue, ..Self::default() }
    }

    /// Money that leaves one account, and the network.
    pub fn redemption(debit: Leg) -> Self {
        Self { debits: vec![debit].into(), purpose: Purpose::Redeem, ..Self::default() }
    }

    /// The debits, then the credits. A leg's number is its place in this order, from 0.
    pub fn legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.debits.iter().chain(&self.credits)
    }

    /// The same, each with its number and its side.
    pub fn postings(&self) -> impl Iterator<Item = Posting> {
        (0..).zip(self.legs()).map(|(leg, &Leg { account, amount })| {
            let side =
                if usize::from(leg) < self.debits.len() { Side::Debit } else { Side::Credit };
            Posting { leg, side, account, amount }
        })
    }

    /// Whether it is a payment from one account to one other.
    pub fn can_have_names(&self) -> bool {
        (self.purpose, self.debits.len(), self.credits.len()) == (Purpose::Payment, 1, 1)
    }

    /// Checks all that can be checked without the ledger.
    pub fn check(&self) -> Result<(), Malformed> {
        match (self.purpose, self.debits.len(), self.credits.len()) {
            (Purpose::Payment, 1.., 1..) | (Purpose::Issue, 0, 1) | (Purpose::Redeem, 1, 0) => {}
            (Purpose::Payment, ..) => return Err(Malformed::OneSided),
            (Purpose::Issue | Purpose::Redeem, ..) => return Err(Malformed::NotOneLeg),
            (Purpose::Reserve { seconds }, ..) if !(1..=MAX_RESERVATION_S).contains(&seconds) => {
                return Err(Malformed::ReservationTime);
            }
            (_, 1, 1) => {}
            _ => return Err(Malformed::NotTwoLegs),
        }
        if self.names.is_some() && !self.can_have_names() {
            return Err(Malformed::Names);
        }
        if self.debits.len() + self.credits.len() > MAX_LEGS {
            return Err(Malformed::TooManyLegs);
        }
        if self.reference.len() > MAX_REFERENCE_BYTES {
            return Err(Malformed::ReferenceTooLong);
        }
        if !end_to_end::fits(&self.end_to_end) {
            return Err(Malformed::EndToEndTooLong);
        }
        if let Some(leg) = self.legs().find(|leg| leg.amount == Amount::ZERO) {
            return Err(Malformed::ZeroAmount(leg.account));
        }
        let mut accounts = SmallVec::<[_; 8]>::from_iter(self.legs().map(|leg| leg.account));
        accounts.sort_unstable();
        if let Some(pair) = accounts.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Malformed::RepeatedAccount(pair[0]));
        }
        let total = |legs: &[Leg]| {
            let sum = legs.iter().try_fold(Amount::ZERO, |sum, leg| sum.checked_add(leg.amount));
            sum.ok_or(Malformed::Overflow)
        };
        let (debits, credits) = (total(&self.debits)?, total(&self.credits)?);
        if debits == credits || self.purpose.changes_supply() {
            Ok(())
        } else {
            Err(Malformed::Unbalanced { debits, credits })
        }
    }
}

/// What a cooperative can do to one of its accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum AccountChange {
    /// Creates it, empty. A member number is never used twice.
    Open,
    /// Refuses its new debits at once. Votes already given stand, so another shard may credit it
    /// until that shard has heard of the freeze.
    Freeze,
    /// Ends a freeze or a block.
    Unfreeze,
    /// Ends it for good. It must have no balance, no hold and no pending credit, and it waits until
    /// every shard that could credit it on a standing vote has heard.
    Close,
    /// Refuses its new debits at once, and lets credits in, in place of any freeze. It needs format 3.
    Block,
}

/// What a request asks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Move money.
    Transfer(Transfer),
    /// Change one of the submitter's accounts.
    Account(AccountId, AccountChange),
}

/// The body that every payer signs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    /// The submitter and its id for this request.
    pub key: RequestKey,
    /// After this block time home will not start on it.
    pub expires_ms: u64,
    /// What it asks for.
    pub action: Action,
    /// What keeps its transfer from being made again under another id.
    pub once: Option<Box<Once>>,
}

/// Why a request can never be valid. A malformed request has no outcome and does not use its id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Malformed {
    #[error("there is no cooperative {0}")]
    UnknownSubmitter(CooperativeId),
    #[error("account {0} belongs to another cooperative")]
    ForeignAccount(AccountId),
    #[error("the expiry is more than {MAX_LIFETIME_MS} ms after the id's time")]
    Lifetime,
    #[error("a transfer needs at least one debit and one credit")]
    OneSided,
    #[error("an issue has only one credit, and a redemption only one debit")]
    NotOneLeg,
    #[error("a return or a reservation has one debit and one credit")]
    NotTwoLegs,
    #[error("a reservation lasts from 1 to {MAX_RESERVATION_S} seconds")]
    ReservationTime,
    #[error("only the ledger makes an expiry, or an id of version 5")]
    OfTheLedger,
    #[error("the id of an acceptance or a rejection cannot be bound to an era")]
    BoundAnswer,
    #[error("a transfer has at most {MAX_LEGS} legs")]
    TooManyLegs,
    #[error("a reference has at most {MAX_REFERENCE_BYTES} bytes")]
    ReferenceTooLong,
    #[error("an end-to-end id has at most {} characters, or is a UUID", end_to_end::MAX_CHARS)]
    EndToEndTooLong,
    #[error(
        "an end-to-end id with 36 characters needs format 3, which the council has not switched on. Leave its hyphens out"
    )]
    EndToEndOff,
    #[error("only a payment with one debit and one credit can have names, and only from format 3")]
    Names,
    #[error("the amount for account {0} is zero")]
    ZeroAmount(AccountId),
    #[error("account {0} is named twice")]
    RepeatedAccount(AccountId),
    #[error("the amounts add up to more than there can be, which is 2^53 - 1 minor units")]
    Overflow,
    #[error("the transfer does not balance: {} minor units are debited and {} credited", debits.0, credits.0)]
    Unbalanced { debits: Amount, credits: Amount },
    #[error(
        "it needs exactly one signature from each co-payer's cooperative, or the settlement agent's"
    )]
    Signatures,
    #[error("only a credit that names its one payer can be returned. Pay this back by a transfer")]
    NoPayer,
    #[error("a return needs a short, true proof of the credit that it pays back")]
    Evidence,
    #[error("only a transfer can have a once-key, and its two names must differ")]
    Once,
    #[error("once-keys need format 3, which the council has not switched on")]
    OnceKeysOff,
    #[error("blocking an account needs format 3, which the council has not switched on")]
    BlocksOff,
    #[error("the frame is malformed: {0}")]
    Frame(&'static str),
}

impl Malformed {
    /// Its message for people who type amounts with decimals.
    pub fn shown(&self, exponent: crate::Exponent) -> String {
        let &Self::Unbalanced { debits, credits } = self else { return self.to_string() };
        let [debits, credits] = [debits, credits].map(|it| exponent.show(it));
        format!("the transfer does not balance: {debits} is debited and {credits} credited")
    }
}

impl Action {
    /// The account whose cooperative submits it.
    pub fn first_account(&self) -> Result<AccountId, Malformed> {
        match self {
            Self::Transfer(transfer) => {
                let own = match transfer.purpose.answered_reservation().is_some() {
                    true => transfer.credits.first(),
                    false => transfer.legs().next(),
                };
                Ok(own.ok_or(Malformed::OneSided)?.account)
            }
            Self::Account(account, _) => Ok(*account),
        }
    }

    /// The [weight](Request::weight) of a request for it that has no once-key.
    pub fn weight(&self) -> u32 {
        match self {
            Self::Transfer(Transfer {
                debits,
                credits,
                reference,
                end_to_end,
                purpose,
                names,
                ..
            }) => {
                // A preview may be malformed, and its weight must bound its size all the same.
                let excess = reference.len().saturating_sub(MAX_REFERENCE_BYTES)
                    + end_to_end.len().saturating_sub(size_of::<char>() * end_to_end::MAX_CHARS);
                let least = if purpose.as_return().is_some() { RETURN_WEIGHT } else { 0 };
                (least.max(debits.len() + credits.len()) + excess) as u32
                    + SealedNames::weight_of(names)
            }
            // Closing searches the undecided transfers for a pending credit.
            Self::Account(_, AccountChange::Close) => 256,
            Self::Account(..) => 2,
        }
    }
}

impl Request {
    /// A request that expires `lifetime_ms` after its id's time.
    pub fn new(submitter: CooperativeId, id: RequestId, lifetime_ms: u64, action: Action) -> Self {
        let expires_ms = id.time_ms().saturating_add(lifetime_ms);
        Self { key: RequestKey { submitter, id }, expires_ms, action, once: None }
    }

    /// The same request, under a once-key.
    #[must_use]
    pub fn with_once(self, once: Once) -> Self {
        Self { once: Some(Box::new(once)), ..self }
    }

    /// What a ledger records in a block of this date, as it ends a reservation whose time is up. Its id is
    /// of version 5, as that of no request in a frame is.
    pub fn expiry(of: RequestKey, date_ms: u64, transfer: Transfer) -> Self {
        let mut id = of.alias();
        id.0[..6].copy_from_slice(&date_ms.to_be_bytes()[2..]);
        Self::new(of.submitter, id, 0, Action::Transfer(transfer))
    }

    /// Checks what a request must be, besides [well formed](Self::check), for a cooperative to submit it.
    pub fn check_submittable(&self) -> Result<(), Malformed> {
        match self.purpose() {
            _ if self.key.name().is_alias() => Err(Malformed::OfTheLedger),
            Purpose::Expire { .. } => Err(Malformed::OfTheLedger),
            Purpose::Accept { .. } | Purpose::Reject { .. } if self.key.id.era().is_some() => {
                Err(Malformed::BoundAnswer)
            }
            _ => Ok(()),
        }
    }

    /// The same body, expired before any block. It uses up the id and can only be aborted, so the
    /// submitter alone signs it. Home decides either it or the original, whichever comes first.
    pub fn cancellation(self) -> Self {
        Self { expires_ms: 0, ..self }
    }

    /// The cancellation of a joint payment that a co-payer has not signed in time. Home aborts it as
    /// [`NotSigned`](crate::Reason::NotSigned). Before format 3 it is a request like any other.
    pub fn cancellation_for_want_of_signatures(self) -> Self {
        Self { expires_ms: 1, ..self }
    }

    /// Whether this is [that kind](Self::cancellation_for_want_of_signatures) of cancellation.
    pub fn wants_signatures(&self) -> bool {
        let is_joint = |it: &Transfer| {
            it.purpose == Purpose::Payment
                && it.debits.iter().any(|leg| leg.account.cooperative != self.key.submitter)
        };
        self.expires_ms == 1 && self.transfer().is_some_and(is_joint)
    }

    /// Whether this is a [cancellation](Self::cancellation) of either kind.
    pub fn is_cancellation(&self) -> bool {
        self.expires_ms == 0 || self.wants_signatures()
    }

    /// Whether a ledger takes it for one in this epoch.
    pub fn is_cancellation_in(&self, network: &Network) -> bool {
        self.expires_ms == 0 || (self.wants_signatures() && network.has_format_3())
    }

    /// The reference of a payroll's permit, which is a [placeholder](Self::is_placeholder).
    pub const PAYROLL_PERMIT: &str = "payroll permit";

    /// The reference of the [placeholder](Self::is_placeholder) of a payroll's key.
    pub const PAYROLL_KEY: &str = "payroll key";

    /// Whether it is a payroll's cancellation under an id by which people know something else: that
    /// payroll's key, or its transfer that another cooperative submits. Its abort says nothing of those.
    pub fn is_placeholder(&self) -> bool {
        let reference = self.transfer().map(|it| it.reference.as_str());
        self.is_cancellation()
            && matches!(reference, Some(Self::PAYROLL_PERMIT | Self::PAYROLL_KEY))
    }

    /// Whether home may take it however far its id is dated ahead. That ends a request whose date was
    /// wrong. An id that is bound to an era needs no such end, since the step back was one.
    pub fn may_be_early(&self, network: &Network) -> bool {
        self.is_cancellation_in(network) && self.key.id.era().is_none()
    }

    /// Whether home must abort it in a block of this date. A cancellation lacks its co-payers'
    /// signatures, so it has expired at every date.
    pub fn has_expired(&self, time_ms: u64) -> bool {
        self.expires_ms == 0 || time_ms > self.expires_ms
    }

    /// What payers sign and decisions name. It covers the network id and the whole body.
    pub fn digest(&self, network: &Network) -> Digest {
        REQUEST.hash(&(network.id(), self))
    }

    /// The digest of each request.
    pub fn digests<'a>(network: &Network, requests: impl Iterator<Item = &'a Self>) -> Vec<Digest> {
        REQUEST.hash_each(requests.map(|request| (network.id(), request)))
    }

    /// Checks all that can be checked without the ledger, and returns the home shard.
    pub fn check(&self, network: &Network) -> Result<ShardId, Malformed> {
        let RequestKey { submitter, id } = self.key;
        if self.expires_ms > id.time_ms() + MAX_LIFETIME_MS {
            return Err(Malformed::Lifetime);
        }
        self.transfer().map_or(Ok(()), Transfer::check)?;
        // Format 2 can read this, and so takes it in a preview.
        if !network.has_format_3()
            && self.transfer().is_some_and(|it| end_to_end::is_long(&it.end_to_end))
        {
            return Err(Malformed::EndToEndOff);
        }
        self.check_format(network)?;
        if let Some(once) = &self.once
            && (self.transfer().is_none() || once.also == Some(once.name))
        {
            return Err(Malformed::Once);
        }
        let own = self.action.first_account()?;
        if own.cooperative != submitter {
            return Err(Malformed::ForeignAccount(own));
        }
        network.shard_of(submitter).ok_or(Malformed::UnknownSubmitter(submitter))
    }

    /// Refuses what the programs of this epoch's format could not even read.
    pub fn check_format(&self, network: &Network) -> Result<(), Malformed> {
        match self.action {
            _ if network.has_format_3() => Ok(()),
            _ if self.once.is_some() => Err(Malformed::OnceKeysOff),
            Action::Account(_, AccountChange::Block) => Err(Malformed::BlocksOff),
            Action::Transfer(Transfer { names: Some(_), .. }) => Err(Malformed::Names),
            _ => Ok(()),
        }
    }

    /// The cooperatives that must sign, ascending. One that does not exist cannot, and its debit
    /// aborts the transfer.
    pub fn signers(&self, network: &Network) -> Vec<CooperativeId> {
        ascending(self.payers(network))
    }

    /// Those of them that sign the request itself. The submitter signs its [frame](crate::Frame).
    pub fn cosigners(&self, network: &Network) -> Vec<CooperativeId> {
        ascending(self.payers(network).filter(|&payer| payer != self.key.submitter))
    }

    /// Whether the settlement agent must sign it. Such a request has no co-payer.
    pub fn needs_agent(&self) -> bool {
        self.transfer().is_some_and(|it| it.purpose.changes_supply()) && !self.is_cancellation()
    }

    /// How many [signatures](SignedRequest::signatures) go with it.
    pub fn signature_count(&self, network: &Network) -> usize {
        if self.needs_agent() { 1 } else { self.cosigners(network).len() }
    }

    /// The signers in any order, and perhaps repeated.
    fn payers(&self, network: &Network) -> impl Iterator<Item = CooperativeId> {
        let transfer = self.transfer().filter(|it| {
            !self.is_cancellation_in(network) && it.purpose.answered_reservation().is_none()
        });
        let debits = transfer.map_or(&[][..], |transfer| &transfer.debits);
        let payers = debits.iter().map(|leg| leg.account.cooperative);
        payers.chain([self.key.submitter]).filter(|&c| network.shard_of(c).is_some())
    }

    /// The shards involved, ascending.
    pub fn shards(&self, network: &Network) -> Vec<ShardId> {
        let legs = self.transfer().into_iter().flat_map(Transfer::legs);
        let cooperatives = legs.map(|leg| leg.account.cooperative).chain([self.key.submitter]);
        ascending(cooperatives.filter_map(|cooperative| network.shard_of(cooperative)))
    }

    /// The shards other than home that it debits, ascending.
    pub fn co_paying_shards(&self, network: &Network) -> Vec<ShardId> {
        let home = network.shard_of(self.key.submitter);
        let shards = self.payers(network).filter_map(|payer| network.shard_of(payer));
        ascending(shards.filter(|&shard| Some(shard) != home))
    }

    /// Its transfer's purpose. An account change counts as a payment.
    pub fn purpose(&self) -> Purpose {
        self.transfer().map(|it| it.purpose).unwrap_or_default()
    }

    /// The transfer, if this is one.
    pub fn transfer(&self) -> Option<&Transfer> {
        match &self.action {
            Action::Transfer(transfer) => Some(transfer),
            Action::Account(..) => None,
        }
    }

    /// The account that an [abort](crate::Outcome::Aborted) means by this number of a leg.
    pub fn account_of(&self, leg: u16) -> Option<AccountId> {
        match &self.action {
            Action::Transfer(transfer) => transfer.legs().nth(leg.into()).map(|leg| leg.account),
            Action::Account(account, _) => Some(*account),
        }
    }

    /// The shard that an abort for [`ShardUnavailable`](crate::Reason::ShardUnavailable) means by
    /// this number: that of a transfer's leg, or the one that a close waited for.
    pub fn unavailable_shard(&self, network: &Network, leg: u16) -> Option<ShardId> {
        match self.action {
            Action::Transfer(_) => network.shard_of(self.account_of(leg)?.cooperative),
            Action::Account(..) => Some(ShardId(leg)),
        }
    }

    /// What it costs a shard, in legs.
    pub fn weight(&self) -> u32 {
        self.action.weight().max(if self.once.is_some() { Once::WEIGHT } else { 0 })
    }

    /// Signs with every co-payer's key. Fails with the first cooperative whose key is not at hand.
    pub fn sign<'a>(
        self,
        network: &Network,
        key_of: impl Fn(CooperativeId) -> Option<&'a SecretKey>,
    ) -> Result<SignedRequest, CooperativeId> {
        let digest = LazyCell::new(|| self.digest(network));
        let signers = self.cosigners(network).into_iter();
        let signatures = signers.map(|signer| Ok(key_of(signer).ok_or(signer)?.sign(&digest)));
        let signatures = signatures.collect::<Result<_, _>>()?;
        Ok(SignedRequest::new(self, signatures))
    }
}

fn ascending<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}

/// A request with its co-payers' signatures. The submitter signs the [frame](crate::Frame) around it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SignedRequest {
    /// The body.
    pub request: Request,
    /// One for each of [`Request::cosigners`], in that order, or else the [agent's](Request::needs_agent).
    pub signatures: Vec<Signature>,
    /// What a [return](Request::as_return) needs until it has started. No other request's encoding has a byte for it.
    pub evidence: Option<ReturnEvidence>,
}

impl BorshSerialize for SignedRequest {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (&self.request, &self.signatures).serialize(out)?;
        self.request.as_return().map_or(Ok(()), |_| self.evidence.serialize(out))
    }
}

impl BorshDeserializeBounded for SignedRequest {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let request = Request::deserialize_bounded_alloc(reader, budget)?;
        let signatures = Vec::deserialize_bounded_alloc(reader, budget)?;
        let evidence = match request.as_return() {
            Some(_) => Option::deserialize_bounded_alloc(reader, budget)?,
            None => None,
        };
        Ok(Self { request, signatures, evidence })
    }
}

/// A request that needs no co-signature.
impl From<Request> for SignedRequest {
    fn from(request: Request) -> Self {
        Self::new(request, Vec::new())
    }
}

impl SignedRequest {
    /// One without evidence.
    pub fn new(request: Request, signatures: Vec<Signature>) -> Self {
        Self { request, signatures, evidence: None }
    }

    /// The copy that the state and history keep, which has no evidence.
    pub fn kept(&self) -> Self {
        Self::new(self.request.clone(), self.signatures.clone())
    }

    /// Checks that it has the signatures and the evidence that its request needs, but not that they are true.
    pub fn check_complete(&self, network: &Network) -> Result<(), Malformed> {
        let Self { request, signatures, evidence } = self;
        if signatures.len() != request.signature_count(network) {
            return Err(Malformed::Signatures);
        }
        match (request.as_return().and(request.transfer()), evidence) {
            (None, None) => Ok(()),
            (Some(transfer), Some(evidence)) if evidence.suits(network, transfer) => Ok(()),
            _ => Err(Malformed::Evidence),
        }
    }

    /// What it takes of a frame and of a block, in legs.
    pub fn frame_weight(&self) -> u32 {
        let excess = self.evidence.as_ref().map_or(0, ReturnEvidence::excess_weight);
        self.request.weight().saturating_add(excess)
    }

    /// What it costs to carry to another shard, in legs.
    pub fn weight(&self) -> u32 {
        self.frame_weight().saturating_add(self.signatures.len() as u32)
    }

    /// The first debit on `shard` whose co-payer has not signed `digest`, which must be the body's. Only a
    /// cooperative's own shard checks its signature, since only that knows its present key. The one leg
    /// of an issue or a redemption is unsigned without the settlement agent's signature.
    pub fn unsigned_leg(&self, network: &Network, shard: ShardId, digest: &Digest) -> Option<u16> {
        if self.request.needs_agent() {
            let consent = network.bylaws().agent.zip(self.signatures.first());
            return consent.is_none_or(|(agent, it)| !agent.signed(digest, it)).then_some(0);
        }
        let signers = self.request.cosigners(network);
        let has_signed = |at: usize| {
            signers.len() == self.signatures.len()
                && network
                    .signing_key(signers[at])
                    .is_some_and(|(_, key)| key.signed(digest, &self.signatures[at]))
        };
        let is_here = |&at: &usize| network.shard_of(signers[at]) == Some(shard);
        let payer = signers[(0..signers.len()).filter(is_here).find(|&at| !has_signed(at))?];
        let mut debits = (0..).zip(&self.request.transfer()?.debits);
        debits.find(|(_, leg)| leg.account.cooperative == payer).map(|(number, _)| number)
    }
}

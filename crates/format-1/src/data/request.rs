//! What a cooperative signs: a transfer, or a change to one of its accounts.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::AccountChange;

use tallyport_protocol::{
    Amount, CooperativeId, Digest, Domain, Few, Network, RequestId, RequestKey, Salt, SecretKey,
    ShardId, Side, Signature, Tags,
};

use crate::data::{AccountId, Posting};

const REQUEST: Domain = Domain::new("tallyport request");
const SIGNATURES: Domain = Domain::new("tallyport signatures");

pub(crate) const MAX_LEGS: usize = 1_000;

pub(crate) const MAX_REFERENCE_BYTES: usize = 140;

pub(crate) const MAX_LIFETIME_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Leg {
    pub account: AccountId,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Transfer {
    pub debits: Few<Leg>,
    pub credits: Few<Leg>,
    pub reference: String,
    pub full_vote: bool,
}

impl Transfer {
    pub(crate) fn legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        self.debits.iter().chain(&self.credits)
    }

    pub(crate) fn postings(&self) -> impl Iterator<Item = Posting> {
        (0..).zip(self.legs()).map(|(leg, &Leg { account, amount })| {
            let side =
                if usize::from(leg) < self.debits.len() { Side::Debit } else { Side::Credit };
            Posting { leg, side, account, amount }
        })
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        if self.debits.is_empty() || self.credits.is_empty() {
            return Err(Malformed::OneSided);
        }
        if self.debits.len() + self.credits.len() > MAX_LEGS {
            return Err(Malformed::TooManyLegs);
        }
        if self.reference.len() > MAX_REFERENCE_BYTES {
            return Err(Malformed::ReferenceTooLong);
        }
        if let Some(leg) = self.legs().find(|leg| leg.amount == Amount::ZERO) {
            return Err(Malformed::ZeroAmount(leg.account));
        }
        let mut accounts = Vec::from_iter(self.legs().map(|leg| leg.account));
        accounts.sort_unstable();
        if let Some(pair) = accounts.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Malformed::RepeatedAccount(pair[0]));
        }
        let total = |legs: &[Leg]| {
            let sum = legs.iter().try_fold(Amount::ZERO, |sum, leg| sum.checked_add(leg.amount));
            sum.ok_or(Malformed::Overflow)
        };
        let (debits, credits) = (total(&self.debits)?, total(&self.credits)?);
        if debits == credits { Ok(()) } else { Err(Malformed::Unbalanced { debits, credits }) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Action {
    Transfer(Transfer),
    Account(AccountId, AccountChange),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Request {
    pub version: u8,
    pub key: RequestKey,
    pub expires_ms: u64,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("format version {0} is not supported")]
    Version(u8),
    #[error("there is no cooperative {0}")]
    UnknownSubmitter(CooperativeId),
    #[error("account {0:?} belongs to another cooperative")]
    ForeignAccount(AccountId),
    #[error("the expiry is more than {MAX_LIFETIME_MS} ms after the id's time")]
    Lifetime,
    #[error("a transfer needs at least one debit and one credit")]
    OneSided,
    #[error("a transfer has at most {MAX_LEGS} legs")]
    TooManyLegs,
    #[error("a reference has at most {MAX_REFERENCE_BYTES} bytes")]
    ReferenceTooLong,
    #[error("the amount for account {0:?} is zero")]
    ZeroAmount(AccountId),
    #[error("account {0:?} is named twice")]
    RepeatedAccount(AccountId),
    #[error("the amounts add up to more than there can be, which is 2^53 - 1 minor units")]
    Overflow,
    #[error("the transfer does not balance: {} minor units are debited and {} credited", debits.0, credits.0)]
    Unbalanced { debits: Amount, credits: Amount },
    #[error("it needs exactly one signature from each payer's cooperative")]
    Signatures,
}

impl Action {
    pub(crate) fn weight(&self) -> u32 {
        match self {
            Self::Transfer(Transfer { debits, credits, reference, .. }) => {
                // A preview may be malformed, and its weight must bound its size all the same.
                let excess = reference.len().saturating_sub(MAX_REFERENCE_BYTES);
                (debits.len() + credits.len() + excess) as u32
            }
            // Closing searches the undecided transfers for a pending credit.
            Self::Account(_, AccountChange::Close) => 256,
            Self::Account(..) => 2,
        }
    }
}

impl Request {
    pub fn new(submitter: CooperativeId, id: RequestId, lifetime_ms: u64, action: Action) -> Self {
        let expires_ms = id.time_ms().saturating_add(lifetime_ms);
        Self { version: 1, key: RequestKey { submitter, id }, expires_ms, action }
    }

    pub(crate) fn is_withdrawal(&self) -> bool {
        self.expires_ms == 0
    }

    pub(crate) fn may_be_early(&self) -> bool {
        self.is_withdrawal() && self.key.id.era().is_none()
    }

    pub(crate) fn has_expired(&self, time_ms: u64) -> bool {
        self.is_withdrawal() || time_ms > self.expires_ms
    }

    pub(crate) fn digest(&self, network: &Network) -> Digest {
        REQUEST.hash(&(network.id(), self))
    }

    pub(crate) fn digests<'a>(
        network: &Network,
        requests: impl Iterator<Item = &'a Self>,
    ) -> Vec<Digest> {
        REQUEST.hash_each(requests.map(|request| (network.id(), request)))
    }

    pub(crate) fn check(&self, network: &Network) -> Result<ShardId, Malformed> {
        let RequestKey { submitter, id } = self.key;
        if self.version != 1 {
            return Err(Malformed::Version(self.version));
        }
        if self.expires_ms > id.time_ms() + MAX_LIFETIME_MS {
            return Err(Malformed::Lifetime);
        }
        let own = match &self.action {
            Action::Transfer(transfer) => transfer.check().map(|()| transfer.debits[0].account)?,
            Action::Account(account, _) => *account,
        };
        if own.cooperative != submitter {
            return Err(Malformed::ForeignAccount(own));
        }
        network.shard_of(submitter).ok_or(Malformed::UnknownSubmitter(submitter))
    }

    pub(crate) fn signers(&self, network: &Network) -> Vec<CooperativeId> {
        ascending(self.payers(network))
    }

    fn payers(&self, network: &Network) -> impl Iterator<Item = CooperativeId> {
        let transfer = self.transfer().filter(|_| !self.is_withdrawal());
        let debits = transfer.map_or(&[][..], |transfer| &transfer.debits);
        let payers = debits.iter().map(|leg| leg.account.cooperative);
        payers.chain([self.key.submitter]).filter(|&c| network.shard_of(c).is_some())
    }

    pub(crate) fn shards(&self, network: &Network) -> Vec<ShardId> {
        let legs = self.transfer().into_iter().flat_map(Transfer::legs);
        let cooperatives = legs.map(|leg| leg.account.cooperative).chain([self.key.submitter]);
        ascending(cooperatives.filter_map(|cooperative| network.shard_of(cooperative)))
    }

    pub(crate) fn transfer(&self) -> Option<&Transfer> {
        match &self.action {
            Action::Transfer(transfer) => Some(transfer),
            Action::Account(..) => None,
        }
    }

    pub(crate) fn weight(&self) -> u32 {
        self.action.weight()
    }

    pub fn sign<'a>(
        self,
        network: &Network,
        key_of: impl Fn(CooperativeId) -> Option<&'a SecretKey>,
    ) -> Result<SignedRequest, CooperativeId> {
        let digest = self.digest(network);
        let signers = self.signers(network).into_iter();
        let signatures = signers.map(|signer| Ok(key_of(signer).ok_or(signer)?.sign(&digest)));
        let signatures = signatures.collect::<Result<_, _>>()?;
        Ok(SignedRequest { request: self, signatures, tags: None })
    }
}

fn ascending<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct SignedRequest {
    pub request: Request,
    pub signatures: Few<Signature>,
    pub tags: Option<Tags>,
}

impl SignedRequest {
    pub(crate) fn without_tags(&self) -> Self {
        Self { request: self.request.clone(), signatures: self.signatures.clone(), tags: None }
    }

    pub(crate) fn weight(&self) -> u32 {
        self.request.weight().saturating_add(self.signatures.len() as u32)
    }

    pub(crate) fn is_signed_on(&self, network: &Network, shard: ShardId, digest: &Digest) -> bool {
        let signers = self.request.signers(network);
        signers.len() == self.signatures.len()
            && signers.into_iter().zip(&self.signatures).all(|(signer, signature)| {
                network.shard_of(signer) != Some(shard)
                    || network
                        .cooperative(signer)
                        .is_some_and(|it| it.key.signed(digest, signature))
            })
    }

    pub fn digest_of_signatures(requests: &[Self], salt: Salt) -> Digest {
        SIGNATURES.hash(&(salt, Vec::from_iter(requests.iter().map(|signed| &signed.signatures))))
    }
}

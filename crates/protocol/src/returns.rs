//! Returns: transfers that pay back a credit.
//!
//! The ledger keeps no entries, so a return brings the proof of its credit as [`ReturnEvidence`]. One credit has many
//! proofs, and an idempotency key must decide one digest, so the evidence lies beside the request.
//!
//! Nobody signs the evidence. It proves itself, and a frame with false evidence is as invalid as one with a false
//! signature. So a leader that tampers with it cannot abort the return, and history need not keep it.

use std::{
    hash::{Hash, Hasher},
    io,
    sync::Arc,
};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use crate::{
    Amount, CreditProof, Entry, Finality, Frame, Malformed, Network, Purpose, Request, Return,
    ReturnReason, Side, SignatureBatch, Transfer, end_to_end,
};

/// A credit can be returned for so many days of its shard's elapsed time, and for up to one more.
pub const RETURN_WINDOW_DAYS: usize = 30;

/// What a return weighs at least, in legs. That pays for five signatures, and for the usual ancestors.
pub(crate) const RETURN_WEIGHT: usize = 128;

/// What each further ancestor adds.
const ANCESTOR_WEIGHT: usize = RETURN_WEIGHT / Finality::USUAL_ANCESTORS;

impl Transfer {
    /// The return of a credit, or of `amount` of it. A `reason` that is no [code](ReturnReason) becomes the reference.
    pub fn returning(
        credit: &Entry,
        amount: Option<Amount>,
        reason: &str,
    ) -> Result<Self, Malformed> {
        let payer =
            credit.other.filter(|_| credit.side == Side::Credit).ok_or(Malformed::NoPayer)?;
        let (reason, words) =
            reason.parse().map_or((ReturnReason::NARRATIVE, reason), |code| (code, ""));
        let purpose = Purpose::Return(Return { of: credit.key, entry: credit.number, reason });
        let transfer = Self {
            reference: words.to_owned(),
            end_to_end: credit.memo.end_to_end.clone(),
            ..Self::between(credit.account, payer, amount.unwrap_or(credit.amount), purpose)
        };
        transfer.check().map(|()| transfer)
    }
}

impl Request {
    /// The return that needs evidence, if this is one. A cancellation needs none.
    pub fn as_return(&self) -> Option<Return> {
        self.transfer()?.purpose.as_return().filter(|_| !self.is_cancellation())
    }
}

/// The proof of the credit that a return pays back. Its size is bounded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ReturnEvidence(Arc<CreditProof>);

impl ReturnEvidence {
    /// A return with so many fills a frame.
    pub const MAX_ANCESTORS: usize = Frame::MAX_WEIGHT as usize / ANCESTOR_WEIGHT;

    /// `None` if the proof is too long.
    pub fn new(proof: CreditProof) -> Option<Self> {
        let fits = proof.finality.ancestors.len() <= Self::MAX_ANCESTORS
            && proof.path.0.len() <= u32::BITS as usize;
        fits.then(|| Self(proof.into()))
    }

    /// The amount of the credit.
    pub fn credited(&self) -> Amount {
        self.0.line.amount
    }

    /// What it adds to its return's weight, in legs. That is nothing with the usual ancestors.
    pub fn excess_weight(&self) -> u32 {
        (self.0.finality.ancestors.len() * ANCESTOR_WEIGHT).saturating_sub(RETURN_WEIGHT) as u32
    }

    /// Whether a block may have it. Programs of format 2 cannot decode more than the usual ancestors, nor a later format's line.
    pub fn is_allowed_in(&self, network: &Network) -> bool {
        let memo = &self.0.line.memo;
        let is_later = memo.names.is_some() || end_to_end::is_long(&memo.end_to_end);
        (self.excess_weight() == 0 && !is_later) || network.has_format_3()
    }

    /// Whether it is about the credit that `transfer` names and reverses, in an epoch that `network` has.
    pub(crate) fn suits(&self, network: &Network, transfer: &Transfer) -> bool {
        let CreditProof { line, finality, .. } = &*self.0;
        let accounts = transfer.legs().map(|leg| Some(leg.account));
        transfer.purpose.as_return().is_some_and(|it| (it.of, it.entry) == (line.key, line.number))
            && accounts.eq([Some(line.account()), line.other])
            && transfer.end_to_end == line.memo.end_to_end
            && finality.certified.header.epoch() <= network.epoch()
            && self.is_allowed_in(network)
    }

    /// Checks the proof, but leaves its signatures to `batch`.
    pub(crate) fn check(
        &self,
        network: &Network,
        batch: &mut SignatureBatch,
    ) -> Result<(), Malformed> {
        self.0.check(network, batch).map_err(|_| Malformed::Evidence)
    }
}

impl Hash for ReturnEvidence {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.line.number.hash(hasher);
    }
}

impl BorshDeserializeBounded for ReturnEvidence {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        budget.charge_array::<([usize; 2], CreditProof)>(1)?;
        Self::new(CreditProof::deserialize_bounded_alloc(reader, budget)?)
            .ok_or_else(|| io::Error::other("a return's evidence is too long"))
    }
}

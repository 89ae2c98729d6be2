//! What a cooperative is told of a reservation that it has made, or that was made for it.
//!
//! A shard gives a notice for each leg of a commit that makes or ends a reservation. It is kept and proved as an
//! [`Entry`] of the cooperative's [second series](crate::Series::notices). A cooperative that is both payer and payee gets two.

use serde::Serialize;

use crate::{AccountId, Amount, Entry, Memo, Purpose, RequestId, RequestKey, Side, Transfer};

/// What has become of a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NoticeKind {
    /// It has been made.
    Reserved,
    /// The payee has taken all or part of it, which also makes entries. The rest is released.
    Accepted,
    /// The payee has given it up.
    Rejected,
    /// Its time ran out.
    Expired,
}

/// One step in a reservation's life, as one of its two sides is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// Its place among all of its cooperative's notices, from 1.
    pub number: u64,
    /// Which step.
    pub kind: NoticeKind,
    /// The request that made the reservation.
    pub reservation: RequestKey,
    /// The request that took this step.
    pub request: RequestKey,
    /// Whether it is told to the payer or to the payee.
    pub side: Side,
    /// Whose money is reserved.
    pub payer: AccountId,
    /// For whom.
    pub payee: AccountId,
    /// What was reserved, or else what was accepted.
    pub amount: Amount,
    /// The texts and the purpose of that request. An expiry has no texts.
    pub memo: Memo,
    /// The block of the cooperative's shard that gave it.
    pub height: u64,
    /// That block's time.
    pub time_ms: u64,
}

impl Notice {
    /// Reads an item of a series of notices. No correct shard puts any there for which this is `None`.
    pub fn of(entry: Entry) -> Option<Self> {
        let Entry { number, key, memo, side, account, amount, other, height, time_ms, .. } = entry;
        let kind = match memo.purpose {
            Purpose::Reserve { .. } => NoticeKind::Reserved,
            Purpose::Accept { .. } => NoticeKind::Accepted,
            Purpose::Reject { .. } => NoticeKind::Rejected,
            Purpose::Expire { .. } => NoticeKind::Expired,
            Purpose::Payment | Purpose::Return(_) | Purpose::Issue | Purpose::Redeem => {
                return None;
            }
        };
        let (payer, payee) =
            if side == Side::Debit { (account, other?) } else { (other?, account) };
        let reservation = memo.purpose.reservation(key)?;
        Some(Self {
            number,
            kind,
            reservation,
            request: key,
            side,
            payer,
            payee,
            amount,
            memo,
            height,
            time_ms,
        })
    }

    /// For how many seconds the reservation was made, if this is the notice of that.
    pub fn seconds(&self) -> Option<u32> {
        if let Purpose::Reserve { seconds } = self.memo.purpose { Some(seconds) } else { None }
    }

    /// What its side's entry [calls](RequestKey::id_at) the acceptance, if this is the notice of one.
    pub fn transfer(&self) -> Option<RequestId> {
        let own = if self.side == Side::Debit { self.payer } else { self.payee };
        (self.kind == NoticeKind::Accepted).then(|| self.request.id_at(own.cooperative))
    }

    /// The transfer that takes so much of the reservation which this announces, or else all of it.
    pub fn acceptance(&self, amount: Option<Amount>) -> Transfer {
        self.answer(amount.unwrap_or(self.amount), Purpose::Accept { of: self.reservation })
    }

    /// The transfer that gives that reservation up.
    pub fn rejection(&self) -> Transfer {
        self.answer(self.amount, Purpose::Reject { of: self.reservation })
    }

    /// It has the reservation's texts, so that both statements show them.
    fn answer(&self, amount: Amount, purpose: Purpose) -> Transfer {
        let (reference, end_to_end) = (self.memo.reference.clone(), self.memo.end_to_end.clone());
        Transfer {
            reference,
            end_to_end,
            ..Transfer::between(self.payer, self.payee, amount, purpose)
        }
    }
}

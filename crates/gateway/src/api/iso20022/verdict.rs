//! How one transaction stands, and what its copies are told.

use std::fmt::Display;

use tallyport_protocol::{Network, Outcome, RequestKey, Transfer};

use super::{names::Name, reasons::*, stand_ins};
use crate::{
    api::shapes,
    dispatcher::{Record, Refusal},
};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Status {
    Settled,
    Rejected,
    #[default]
    Pending,
}

#[derive(Default)]
pub struct Verdict {
    pub status: Status,
    pub reason: Option<Fault>,
    /// The request that has its key, if there is one.
    pub request: Option<RequestKey>,
    pub transfer: Option<Transfer>,
}

impl Status {
    pub fn because(self, fault: Fault) -> Verdict {
        Verdict { status: self, reason: Some(fault), ..Verdict::default() }
    }
}

impl Verdict {
    pub fn pending(words: impl Display) -> Self {
        Status::Pending.because(NARRATIVE.because(words))
    }

    pub fn undecided() -> Self {
        Self::pending("it is not decided, and may be on its way: send it again, unchanged")
    }

    /// An old key that the ledger never decided may be that of a copy, whose original nothing names any more.
    pub fn forgotten() -> Self {
        Self::pending(
            "it is over five days old, and may have paid under another time: see the statement",
        )
    }

    pub fn not_sent() -> Self {
        let words = "it had a fault, or was not sent in time. A correction needs new ids";
        Status::Rejected.because(NARRATIVE.because(words))
    }

    /// What the JSON routes would say of a request. A void one says nothing of its transaction.
    pub fn of(network: &Network, record: &Record) -> Self {
        if let Some(Outcome::Void(_)) = record.outcome() {
            return Self::undecided();
        }
        if stand_ins::is_not_sent(&record.request) {
            return if record.decision().is_some() { Self::not_sent() } else { Self::undecided() };
        }
        let shown = shapes::Request::new(network, record);
        let is_debtors =
            shown.account_at_fault.map(|it| it.0) == record.request.action.first_account().ok();
        let verdict = match (shown.reason, shown.status) {
            (Some(reason), _) => {
                let name = serde_json::to_value(reason).unwrap_or_default();
                let code = Code::of_abort(reason, is_debtors);
                Status::Rejected.because(code.because(name.as_str().unwrap_or_default()))
            }
            (_, shapes::Status::Committed)
                if record.request.transfer().is_some_and(|it| it.purpose.moves_money()) =>
            {
                Self { status: Status::Settled, ..Self::default() }
            }
            (_, shapes::Status::Committed) => {
                Status::Rejected.because(KEY_REUSED.because(Refusal::KeyReused(record.id())))
            }
            (_, shapes::Status::Unknown) => {
                Self::pending("it is older than the network or its history, and may have paid")
            }
            _ => Self::default(),
        };
        Self {
            request: Some(record.request.key),
            transfer: record.request.transfer().cloned(),
            ..verdict
        }
    }

    /// Whether it says that another transfer has paid under the transaction's id.
    pub fn is_duplicate(&self) -> bool {
        self.reason.as_ref().is_some_and(|it| it.code == KEY_REUSED)
    }

    /// Whether its transfer is of the kind that has such a name. A payment and a return can have one key.
    pub fn may_be_of(&self, name: &Name) -> bool {
        self.transfer
            .as_ref()
            .is_none_or(|it| it.purpose.as_return().is_some() == name.is_returns())
    }

    /// What a payment or a return is told of the request that has its names. Only the same transfer, with any party's names, is told that it has paid.
    pub fn told_to(mut self, transfer: Option<&Transfer>, fault: Option<&Fault>) -> Self {
        let is_same = self.transfer.as_ref().zip(transfer).is_some_and(|(a, b)| a.is_like(b));
        match (self.status, fault) {
            (Status::Settled, _) if !is_same => self.told_to_another(),
            (Status::Rejected, _) if self.is_duplicate() => self,
            (Status::Rejected, Some(fault)) => Status::Rejected.because(fault.clone()),
            (Status::Rejected, None) if !is_same && self.request.is_some() => {
                let Fault { code, words } = self.reason.take().expect("a rejection has a reason");
                let words = format!("its id or UETR has been rejected already: {words}");
                Status::Rejected.because(code.because(words))
            }
            _ => self,
        }
    }

    /// What a transaction is told that only shares a name with this one.
    pub fn told_to_another(self) -> Self {
        match self.request {
            Some(paid) if self.status == Status::Settled => {
                let words = format!("a duplicate: its id or UETR has paid, by request {}", paid.id);
                Status::Rejected.because(KEY_REUSED.because(words))
            }
            _ => self,
        }
    }
}

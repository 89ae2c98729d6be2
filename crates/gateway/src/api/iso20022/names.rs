//! What a bank knows a transaction by, and the once-key that follows from that.
//!
//! Changing any hash here would let a transaction that has paid pay again.

use tallyport_protocol::{Once, OnceName, OnceTable, Request, RequestId, Transfer};

/// How long a name has one outcome.
pub const PERIOD_MS: u64 = 5 * 24 * 3_600_000;

/// The tag of a request that is not the transaction, and that no other request has paid for.
pub const NO_TAG: u64 = 0;

/// The tag of a request that only points to the one which has the transaction's outcome.
pub const POINTER_TAG: u64 = 1;

/// A `TxId`, an `RtrId` or a `UETR`.
#[derive(Clone)]
pub struct Name {
    pub element: &'static str,
    pub text: String,
}

impl Name {
    pub fn of_payment(id: &str) -> Self {
        Self { element: "TxId", text: id.to_owned() }
    }

    pub fn of_return(id: &str) -> Self {
        Self { element: "RtrId", text: id.to_owned() }
    }

    pub fn of_uetr(uetr: RequestId) -> Self {
        Self { element: "UETR", text: uetr.to_string() }
    }

    pub fn is_returns(&self) -> bool {
        self.element == "RtrId"
    }

    pub fn hash(&self) -> OnceName {
        OnceName::of(&("ISO 20022", self.element, &self.text))
    }
}

/// Whether a request came with this name.
pub fn has(request: &Request, name: OnceName) -> bool {
    let once = request.once.as_deref().filter(|it| it.table == OnceTable::Payments);
    once.is_some_and(|once| once.keys().any(|it| it.name == name))
}

/// The once-key of a transaction with one or two names and this time.
pub fn once(names: &[Name], tag: u64, time_ms: u64) -> Once {
    let first = Once::new(OnceTable::Payments, names[0].hash(), tag, time_ms + PERIOD_MS);
    Once { also: names.get(1).map(Name::hash), ..first }
}

/// By this a successor network, which has no receipts, tells a copy from another transfer.
pub fn tag(transfer: &Transfer) -> u64 {
    let legs = transfer.legs().map(|it| (it.account.cooperative.0, it.account.member, it.amount.0));
    Once::hash(&(Vec::from_iter(legs), &transfer.reference, &transfer.end_to_end))
        .max(POINTER_TAG + 1)
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::{Amount, Purpose};

    use super::*;

    #[test]
    fn names_and_tags_are_those_that_ledgers_have() {
        let [payer, payee] = ["1:7", "2:9"].map(|it| it.parse().unwrap());
        let transfer = Transfer::between(payer, payee, Amount(1_250), Purpose::Payment);
        let spelled = format!("{} {}", Name::of_payment("T-1").hash(), tag(&transfer));
        assert_eq!(spelled, "40dfc22b5ab2bdc92255b782b512fe12 6028800117890654337");
    }
}

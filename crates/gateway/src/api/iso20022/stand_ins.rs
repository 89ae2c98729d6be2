//! The cancellations that take a transaction's names when it is not sent itself. Ledgers have these bodies, so they never change.

use tallyport_protocol::{AccountId, Amount, CooperativeId, Purpose, Request, RequestId, Transfer};

const NOT_SENT: &str = "ISO 20022 transaction, not sent";
const COPY: &str = "ISO 20022 copy";
const DUPLICATE: &str = "ISO 20022 duplicate";

/// That of a transaction which has a fault.
pub fn not_sent(cooperative: CooperativeId) -> Transfer {
    let [payer, payee] = [0, 1].map(|member| AccountId { cooperative, member });
    let body = Transfer::between(payer, payee, Amount(1), Purpose::Payment);
    Transfer { reference: NOT_SENT.to_owned(), ..body }
}

pub fn is_not_sent(request: &Request) -> bool {
    request.is_cancellation() && request.transfer().is_some_and(|it| it.reference == NOT_SENT)
}

/// Says that a request which came without a transaction's names has that transaction's outcome.
#[derive(Clone, Copy)]
pub struct Pointer {
    pub to: RequestId,
    /// Whether the transaction is that request's, and does not only share an id with it.
    pub is_copy: bool,
}

impl Pointer {
    pub fn body(self, cooperative: CooperativeId) -> Transfer {
        let reference = if self.is_copy { COPY } else { DUPLICATE }.to_owned();
        Transfer { reference, end_to_end: hex::encode(self.to.0), ..not_sent(cooperative) }
    }

    pub fn of(request: &Request) -> Option<Self> {
        request.once.as_ref().filter(|it| it.tag == super::names::POINTER_TAG)?;
        let Transfer { reference, end_to_end, .. } = request.transfer()?;
        let to = RequestId(hex::decode(end_to_end).ok()?.try_into().ok()?);
        Some(Self { to, is_copy: reference == COPY })
    }
}

/// A UUIDv7 of this date.
pub fn new_id(date_ms: u64) -> RequestId {
    let random = u128::from(rand::random::<u64>() >> 2);
    RequestId(((u128::from(date_ms) << 80) | (7 << 76) | (0b10 << 62) | random).to_be_bytes())
}

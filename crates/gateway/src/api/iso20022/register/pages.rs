//! The [register's](super) pages, as the ledger keeps them.
//!
//! A page is a cancellation, so it moves no money and makes no entry. Its id says which page it is, and its credits
//! spell its contents. Changing any of this would let a transaction that has paid pay again.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Domain, Era, Leg, MAX_LIFETIME_MS, Request,
    RequestId, Transfer, decode_first, encode,
};

use crate::api::iso20022::names;

const NAME: Domain = Domain::new("tallyport iso 20022 name");
const PAGE: Domain = Domain::new("tallyport iso 20022 page");

/// However busy a cooperative is, home admits an id for this long.
pub const MINUTE_MS: u64 = MAX_LIFETIME_MS;

/// This many fit in a transfer's legs.
pub const MAX_LINES: usize = 320;

/// Six are in a member's number, after the leg's own, and four in the amount.
const LEG_BYTES: usize = 10;

/// The hash of something by which a bank knows a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Name([u8; 12]);

impl Name {
    pub fn of(names::Name { element, text }: &names::Name) -> Self {
        Self(*NAME.hash(&(element, text)).0.first_chunk().expect("a hash is longer"))
    }
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Filing {
    /// The only request by which it can pay.
    pub id: RequestId,
    /// Whether it came in a transaction whose other name had that request already.
    pub is_borrowed: bool,
}

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Page {
    /// The minute of the cooperative's first page, as far as the writer knew.
    pub first_minute: u64,
    pub lines: Vec<(Name, Filing)>,
}

/// Where a page is. Each minute's are numbered from 0, and none counts beyond a gap.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Place {
    pub minute: u64,
    pub number: u32,
}

impl Place {
    pub fn first_of(minute: u64) -> Self {
        Self { minute, number: 0 }
    }

    /// It is a UUIDv8, which no caller's key makes. Its era means nothing, since it never commits.
    pub fn id(self) -> RequestId {
        let dated = RequestId((u128::from(self.minute * MINUTE_MS) << 80).to_be_bytes());
        Era::default().bind(dated.with_tail(&PAGE.hash(&self)))
    }
}

impl Page {
    pub fn request(&self, cooperative: CooperativeId, place: Place) -> Request {
        let mut bytes = encode(self);
        bytes.resize(bytes.len().next_multiple_of(LEG_BYTES), 0);
        let leg = |member, amount| Leg { account: AccountId { cooperative, member }, amount };
        let append = |number: u64, byte: &u8| (number << 8) | u64::from(*byte);
        let credits = Vec::from_iter((1..).zip(bytes.chunks(LEG_BYTES)).map(|(number, bytes)| {
            let (member, amount) = bytes.split_at(6);
            leg(member.iter().fold(number, append), Amount(amount.iter().fold(1, append)))
        }));
        let body = Transfer {
            debits: vec![leg(0, credits.iter().map(|it| it.amount).sum())].into(),
            credits: credits.into(),
            reference: "ISO 20022 register".to_owned(),
            ..Transfer::default()
        };
        Request::new(cooperative, place.id(), 0, Action::Transfer(body)).cancellation()
    }

    pub fn of(request: &Request) -> Option<Self> {
        let mut bytes = Vec::new();
        for Leg { account, amount } in request.transfer()?.credits.iter() {
            bytes.extend(&account.member.to_be_bytes()[2..]);
            bytes.extend(&amount.0.to_be_bytes()[4..]);
        }
        decode_first(&mut &bytes[..]).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_page_is_a_well_formed_transfer_and_comes_back_whole() {
        for byte in [0, 255] {
            let line = (Name([byte; 12]), Filing { id: RequestId([byte; 16]), is_borrowed: false });
            let page = Page { first_minute: 7, lines: vec![line; MAX_LINES] };
            let request = page.request(CooperativeId(1), Place::first_of(9));
            assert_eq!(request.transfer().unwrap().check(), Ok(()));
            assert_eq!(Page::of(&request), Some(page));
        }
    }

    #[test]
    fn names_and_places_are_those_that_ledgers_have() {
        let spelled = format!(
            "{} {}",
            hex::encode(Name::of(&names::Name::of_payment("T-1")).0),
            Place { minute: 30_000_000, number: 1 }.id()
        );
        assert_eq!(spelled, "58b1d61c57684e0669d4f30c 01a3185c-5000-8000-f385-6dc3b197dd8f");
    }
}

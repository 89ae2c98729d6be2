//! What kind of payment a transfer is.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use serde_with::SerializeDisplay;

use crate::{ParseError, RequestKey};

/// The longest that a reservation lasts: 30 days.
pub const MAX_RESERVATION_S: u32 = 30 * 86_400;

/// What a transfer does, besides moving money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Purpose {
    /// Nothing more.
    #[default]
    Payment,
    /// It pays back all or part of a credit.
    Return(Return),
    /// It holds its debit for the payee, and moves nothing yet.
    Reserve {
        /// For how long.
        seconds: u32,
    },
    /// The payee takes all or part of a reservation.
    Accept {
        /// The request that made the reservation.
        of: RequestKey,
    },
    /// The payee gives a reservation up.
    Reject {
        /// The request that made the reservation.
        of: RequestKey,
    },
    /// Its one credit is new money.
    Issue,
    /// Its one debit leaves the network.
    Redeem,
    /// A reservation's time is up. Only the ledger makes such a [request](crate::Request::expiry).
    Expire {
        /// The request that made the reservation.
        of: RequestKey,
    },
}

impl Purpose {
    /// What files and APIs call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Payment => "payment",
            Self::Return(_) => "return",
            Self::Reserve { .. } => "reserve",
            Self::Accept { .. } => "accept",
            Self::Reject { .. } => "reject",
            Self::Issue => "issue",
            Self::Redeem => "redeem",
            Self::Expire { .. } => "expire",
        }
    }

    /// Whether it changes how much money there is, which needs the settlement agent's signature.
    #[inline]
    pub fn changes_supply(self) -> bool {
        matches!(self, Self::Issue | Self::Redeem)
    }

    /// Whether its commit applies its legs. Otherwise they only say what is reserved, or released.
    pub fn moves_money(self) -> bool {
        !matches!(self, Self::Reserve { .. } | Self::Reject { .. } | Self::Expire { .. })
    }

    /// What verifiers call its commit. Only one that has moved money is `committed`, so that no other passes for a payment.
    pub fn commit_name(self) -> &'static str {
        match self {
            _ if self.moves_money() => "committed",
            Self::Reserve { .. } => "reserved",
            _ => "released",
        }
    }

    /// The reservation that it accepts or rejects. The payee's cooperative submits such a request, and the payer does not sign it.
    pub fn answered_reservation(self) -> Option<RequestKey> {
        if let Self::Accept { of } | Self::Reject { of } = self { Some(of) } else { None }
    }

    /// The reservation that the request with this key makes or ends. Its commit gives each side a [notice](crate::Notice).
    pub fn reservation(self, key: RequestKey) -> Option<RequestKey> {
        match self {
            Self::Reserve { .. } => Some(key),
            Self::Accept { of } | Self::Reject { of } | Self::Expire { of } => Some(of),
            Self::Payment | Self::Return(_) | Self::Issue | Self::Redeem => None,
        }
    }

    /// Which credit it pays back, if it is a return.
    pub fn as_return(self) -> Option<Return> {
        if let Self::Return(it) = self { Some(it) } else { None }
    }
}

/// Which credit a return pays back, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Return {
    /// The transfer that made the credit.
    pub of: RequestKey,
    /// The credit's [number](crate::Entry::number).
    pub entry: u64,
    /// Why.
    pub reason: ReturnReason,
}

/// Four capital letters or digits, such as `AC04`, as in ISO 20022's list of return reasons. That list
/// changes every quarter, so only the form is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, SerializeDisplay)]
pub struct ReturnReason([u8; 4]);

impl ReturnReason {
    /// The reason is in words, in the return's reference.
    pub const NARRATIVE: Self = Self(*b"NARR");

    fn new(code: [u8; 4]) -> Option<Self> {
        code.iter().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit()).then_some(Self(code))
    }
}

impl FromStr for ReturnReason {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let code = text.as_bytes().try_into().ok().and_then(Self::new);
        code.ok_or_else(|| ParseError::new(text, "a code of ISO 20022, such as AC04"))
    }
}

impl fmt::Display for ReturnReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(f)
    }
}

impl BorshDeserializeBounded for ReturnReason {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        Self::new(BorshDeserializeBounded::deserialize_bounded_alloc(reader, budget)?)
            .ok_or_else(|| io::Error::other("a return's reason is not a code"))
    }
}

//! What kind of payment a transfer is.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::RequestKey;

/// The longest end-to-end id, as in ISO 20022.
pub const MAX_END_TO_END_CHARS: usize = 35;

/// What a transfer does, besides moving money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Purpose {
    /// Nothing more.
    #[default]
    Payment,
    /// It gives back some or all of a credit.
    Return {
        /// The credit's transfer.
        of: RequestKey,
        /// The credit's number.
        entry: u64,
        /// An ISO 20022 code.
        reason: [u8; 4],
    },
    /// It holds its debit until the payee answers.
    Reserve {
        /// For how long at most.
        seconds: u32,
    },
    /// It pays a reservation.
    Accept {
        /// Which.
        of: RequestKey,
    },
    /// It releases a reservation.
    Reject {
        /// Which.
        of: RequestKey,
    },
    /// It brings money into the network.
    Issue,
    /// It takes money out.
    Redeem,
}

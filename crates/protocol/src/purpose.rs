//! What kind of payment a transfer is.

use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The longest end-to-end id, as in ISO 20022.
pub const MAX_END_TO_END_CHARS: usize = 35;

/// What a transfer does, besides moving money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Purpose {
    /// Nothing more.
    #[default]
    Payment,
}

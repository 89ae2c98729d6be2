//! What kind of payment a transfer is.

use borsh::{BorshDeserializeBounded, BorshSerialize};

/// The longest end-to-end id, as in ISO 20022.
pub const MAX_END_TO_END_CHARS: usize = 35;

/// What a transfer does, besides moving money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
#[borsh(use_discriminant = true)]
pub enum Purpose {
    /// Nothing more.
    #[default]
    Payment = 0,
    /// Its one credit is new money.
    Issue = 5,
    /// Its one debit leaves the network.
    Redeem = 6,
}

impl Purpose {
    /// Whether it changes how much money there is, which needs the settlement agent's signature.
    pub fn changes_supply(self) -> bool {
        matches!(self, Self::Issue | Self::Redeem)
    }
}

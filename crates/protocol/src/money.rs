//! Money is a whole number of minor units.

use std::{iter::Sum, ops};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A double holds every whole number up to this one, and no other number rounds to it.
pub const MAX_EXACT: u64 = (1 << 53) - 1;

/// Minor units. Files and APIs carry the number; people see and type it with the network's [decimals](crate::Exponent).
///
/// All money exists from genesis and its total fits, so `+` and `-` on the ledger's own amounts
/// can only fail on a broken invariant, and panic. Amounts from outside use [`Self::checked_add`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
pub struct Amount(pub u64);

impl Amount {
    /// No money.
    pub const ZERO: Self = Self(0);

    /// The most money that a network can have, and that a transfer can move: 2^53 - 1. A JSON
    /// reader that has only doubles, as JavaScript's does, would round any more.
    pub const MAX: Self = Self(MAX_EXACT);

    /// The sum, unless it is more than [`Self::MAX`].
    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self).filter(|&sum| sum <= Self::MAX)
    }

    /// The sum, or the most that fits.
    pub fn saturating_add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl ops::Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.checked_add(other.0).expect("no sum of money exceeds the total"))
    }
}

impl ops::Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.checked_sub(other.0).expect("money is never negative"))
    }
}

impl ops::AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl ops::SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, ops::Add::add)
    }
}

impl From<Amount> for i128 {
    fn from(amount: Amount) -> Self {
        amount.0.into()
    }
}

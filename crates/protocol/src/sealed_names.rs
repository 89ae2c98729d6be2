//! The names of a payment's payer and payee, as the network carries them: sealed to the payee's cooperative.
//!
//! To a ledger they are bytes, which go wherever the payment's reference goes. They need format 3.
//!
//! **They are no part of what a request asks for.** Sealing is random, and a cooperative may opt in or out between two copies of
//! a payment. So a repeat is known by [`Action::is_like`], and has the names of the copy that was decided.

use std::{io, io::Read, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use crate::{Action, Purpose, Transfer};

/// The tag that takes the place of [`Purpose::Payment`]'s, and that the names follow.
const NAMED_PAYMENT: u8 = 128;

/// So many bytes cost as much to carry as one leg.
const BYTES_PER_WEIGHT: usize = 128;

/// A sealed box.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SealedNames(Arc<Vec<u8>>);

impl SealedNames {
    /// Room for two names of 140 characters.
    pub const MAX_BYTES: usize = 1_200;

    /// `None` if there are no bytes, or too many.
    pub fn new(bytes: Vec<u8>) -> Option<Self> {
        (1..=Self::MAX_BYTES).contains(&bytes.len()).then(|| Self(bytes.into()))
    }

    /// The box.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// The bytes of a transfer's names, if it has any.
    pub fn len_of(names: &Option<Self>) -> usize {
        names.as_ref().map_or(0, |it| it.0.len())
    }

    /// What they add to the weight of a request or a message, in legs.
    pub fn weight_of(names: &Option<Self>) -> u32 {
        Self::len_of(names).div_ceil(BYTES_PER_WEIGHT) as u32
    }
}

/// A purpose and a payment's names, which are encoded together. Without names those are the purpose's own bytes, as in format 2.
#[derive(Clone, Debug, Default)]
pub struct NamedPurpose(pub Purpose, pub Option<SealedNames>);

impl BorshSerialize for NamedPurpose {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        match self {
            Self(Purpose::Payment, Some(names)) => (NAMED_PAYMENT, names.bytes()).serialize(out),
            Self(purpose, _) => purpose.serialize(out),
        }
    }
}

impl BorshDeserializeBounded for NamedPurpose {
    fn deserialize_bounded_alloc<R: Read>(reader: &mut R, budget: &mut Budget) -> io::Result<Self> {
        match u8::deserialize_bounded_alloc(reader, budget)? {
            0 => Ok(Self::default()),
            NAMED_PAYMENT => {
                budget.charge_array::<([usize; 2], Vec<u8>)>(1)?;
                let names = SealedNames::new(Vec::deserialize_bounded_alloc(reader, budget)?);
                let names =
                    names.ok_or_else(|| io::Error::other("sealed names are empty or too long"))?;
                Ok(Self(Purpose::Payment, Some(names)))
            }
            tag => {
                let whole = &mut io::Cursor::new([tag]).chain(reader);
                Ok(Self(Purpose::deserialize_bounded_alloc(whole, budget)?, None))
            }
        }
    }
}

impl Transfer {
    /// Whether it is the same but for its names.
    pub fn is_like(&self, other: &Self) -> bool {
        let Self { debits, credits, reference, full_vote, end_to_end, purpose, names: _ } = self;
        (debits, credits, reference) == (&other.debits, &other.credits, &other.reference)
            && (full_vote, end_to_end, purpose)
                == (&other.full_vote, &other.end_to_end, &other.purpose)
    }
}

impl Action {
    /// Whether it asks for the same, whatever names either has.
    pub fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Transfer(one), Self::Transfer(other)) => one.is_like(other),
            _ => self == other,
        }
    }

    /// What all that [are like it](Self::is_like) have in common.
    #[must_use]
    pub fn without_names(&self) -> Self {
        match self.clone() {
            Self::Transfer(transfer) => Self::Transfer(Transfer { names: None, ..transfer }),
            other => other,
        }
    }
}

//! The two numbered series that each cooperative has: its [entries](crate::Entry) and its notices.
//!
//! A notice tells of what moves no money. It has an entry's fields, and is numbered, hashed, kept, served and checked
//! as one. But it is in a series of its own, so whoever adds up the entries is still right.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use crate::CooperativeId;

/// One cooperative's entries, or its notices. All entries sort before all notices.
///
/// It is encoded as the cooperative's number, plus 2^31 for notices. No manifest has room for such a cooperative.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded
)]
pub struct Series(u32);

impl Series {
    const NOTICES: u32 = 1 << 31;

    /// A cooperative's notices.
    pub fn notices(cooperative: CooperativeId) -> Self {
        Self(cooperative.0 | Self::NOTICES)
    }

    /// Whose it is.
    pub fn cooperative(self) -> CooperativeId {
        CooperativeId(self.0 & !Self::NOTICES)
    }

    /// Whether it has notices, and not entries.
    pub fn has_notices(self) -> bool {
        self.0 >= Self::NOTICES
    }
}

/// A cooperative's entries.
impl From<CooperativeId> for Series {
    fn from(cooperative: CooperativeId) -> Self {
        Self(cooperative.0.min(!Self::NOTICES))
    }
}

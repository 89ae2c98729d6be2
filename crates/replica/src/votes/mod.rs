//! Votes and certificates as data, which the chain, the log and the engine all handle.
//!
//! | File | Is about |
//! |---|---|
//! | `certificates` | A quorum's votes for a block |
//! | `entries` | The votes and certificates that the engine must not forget |
//! | `wire` | Their bytes between replicas |
//! | `format_1` | Their bytes on a disk of format 1 |

mod certificates;
mod entries;
pub(crate) mod format_1;
pub(crate) mod wire;

use strum::FromRepr;
use tallyport_protocol::{Vote, VoteKind};

pub use self::certificates::{Finalization, Notarization};
pub(crate) use self::entries::{Entries, Entry};

/// Which of a view's three votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, FromRepr)]
pub(crate) enum Phase {
    Notarize,
    Nullify,
    Finalize,
}

impl Phase {
    pub fn of(vote: &Vote) -> Self {
        match vote.kind {
            VoteKind::Notarize { .. } => Self::Notarize,
            VoteKind::Nullify => Self::Nullify,
            VoteKind::Finalize { .. } => Self::Finalize,
        }
    }
}

//! What format 1 has left on a disk, and what [the upgrade](mod@crate::upgrade) makes of it.
//!
//! | File | Is about |
//! |---|---|
//! | `disk` | Format 1's files, and the marks |
//! | `chain` | Format 1's blocks and state |
//! | `handover` | The proof that format 1 is over, and what format 2 begins from |
//! | `aftercare` | What the node answers to peers that are not done yet |

mod aftercare;
mod chain;
pub(crate) mod disk;
pub(crate) mod handover;

pub(crate) use self::{
    aftercare::Aftercare,
    chain::{OldBlock, OldChain},
};

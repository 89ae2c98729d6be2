//! What a council keeps in files: its proposals, its members' keys, and what each has signed.
//!
//! | File | Is about |
//! |---|---|
//! | `limits` | The limits that a cooperative gets unless someone states others |
//! | `proposal` | The file that goes from member to member |
//! | `fences` | The shards' proofs that they have given a round up |
//! | `signing` | Signing once for each number and round |
//! | `incoming` | Keys that a folder makes for an amendment, until that is in force |
//! | `next_key` | The same for a key that a cooperative replaces by itself |

mod fences;
pub mod incoming;
pub mod limits;
mod next_key;
mod proposal;
mod signing;

pub use self::{
    fences::Fences,
    next_key::NextKey,
    proposal::{Proposal, Proposed},
    signing::Signer,
};

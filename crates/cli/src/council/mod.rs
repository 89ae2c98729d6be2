//! What a council keeps in files: its proposals, its members' keys, and what each has signed.
//!
//! | File | Is about |
//! |---|---|
//! | `limits` | The limits that a cooperative gets unless someone states others |
//! | `proposal` | The file that goes from member to member |
//! | `signing` | Signing once for each number and round |
//! | `incoming` | Keys that a folder makes for an amendment, until that is in force |

pub mod incoming;
pub mod limits;
mod proposal;
mod signing;

pub use self::{
    proposal::{Proposal, Proposed},
    signing::Signer,
};

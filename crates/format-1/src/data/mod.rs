//! What format 1 encoded in its own way. All else that it stored is a type of the protocol, whose bytes never change.

mod account;
mod block;
pub mod catalog;
mod entry;
mod message;
mod request;
mod standing;
mod stream;

pub use self::{account::*, block::*, entry::*, message::*, request::*, standing::*, stream::*};

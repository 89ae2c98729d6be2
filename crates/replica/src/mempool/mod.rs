//! The inputs that wait for a block.
//!
//! | File | Holds |
//! |---|---|
//! | `requests` | Signed requests, in a queue for each cooperative |
//! | `inbox` | Slices of other shards' streams |
//! | `previews` | Copies of requests that will debit this shard |

pub(crate) mod inbox;
pub(crate) mod previews;
mod requests;

pub(crate) use self::requests::{Arrival, RequestQueues, Selection, Via};

//! A web page that shows a network live. It is an ordinary client, and believes no replica.
//!
//! | Who | May |
//! |---|---|
//! | Whoever reaches it | See shards, replicas, rates and backlogs, which name no account |
//! | The read token | Also read balances, follow transfers and run the audit |
//! | The spend token | Also send transfers |
//!
//! A token allows no more than the console's own keys do. `guard.rs` says what keeps other sites
//! out. A console that nobody looks at asks the replicas nothing, unless it is told to audit.

mod api;
mod audit;
mod charter;
mod console;
mod guard;
mod loads;
mod metrics;
mod money;
mod observer;
mod page;
mod path;
mod picture;
mod rates;
mod reservation;
mod sample;
mod share;
mod vigil;

pub use console::{Console, Settings};

//! Submits, retries and verifies; believes nothing without a proof.
//!
//! ```no_run
//! use std::{fs, sync::Arc};
//!
//! use tallyport_client::{Client, Config, Credentials};
//! use tallyport_protocol::{Action, CooperativeId, Leg, Network, Outcome, Transfer};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let network = Arc::new(Network::from_toml(&fs::read_to_string("network.toml")?)?);
//! let key = fs::read_to_string("cooperatives/1.key")?.parse()?;
//! let credentials = Credentials { cooperatives: [(CooperativeId(1), key)].into(), auditor: None };
//! let exponent = network.exponent();
//! let client = Client::connect(network, credentials, Config::default())?;
//!
//! let (payer, payee, amount) = ("1:7".parse()?, "2:9".parse()?, exponent.parse("12.50")?);
//! let request = client.sign(Action::Transfer(Transfer {
//!     debits: vec![Leg { account: payer, amount }].into(),
//!     credits: vec![Leg { account: payee, amount }].into(),
//!     reference: "invoice 42".to_owned(),
//!     ..Transfer::default()
//! }))?;
//!
//! // Keep `request`. If the outcome is unknown, submit it again: it applies at most once.
//! let decided = client.submit(request.clone()).await?;
//! if decided.outcome() == Outcome::Committed {
//!     fs::write("invoice-42.receipt", decided.receipt().to_file())?;
//! }
//! println!("{} is left", exponent.show(client.balance(payer).await?.account.balance));
//! # Ok(())
//! # }
//! ```
//!
//! # Promises
//!
//! - A commit is reported only when every shard involved has certified it, and an abort or a
//!   void request only when home has.
//! - A balance is certified, and no older than any block of its shard that this client had seen
//!   when the read began. A [`Keeper`] carries that across restarts: no answer is given before it has its block.
//! - A [`Feed`] gives a cooperative's debits and credits certified, in order, with none left out.
//!   So do [`Statements`], by account and by date, and [`Reservations`] its notices.
//! - A replica's bare word decides nothing. Only the client refuses, at once and by never sending.
//! - A request that is sent gets new attempts until home has had 5 s of making blocks in which to start it. The
//!   client then sends its cancellation, so that it ends in a certified abort.
//! - No call hangs. Only a feed waits for ever, while its shard proves that there is nothing new.
//!
//! The logic is a state machine without I/O. [`Client::connect`] runs it on tokio over TCP, and
//! [`Client::over`] on any links and any clock.

#![warn(clippy::disallowed_methods)]

mod absence;
mod answers;
mod blocks;
mod caps;
mod certificates;
mod client;
mod clock;
mod config;
mod core;
mod driver;
mod error;
mod evidence;
mod feed;
mod following;
pub mod format_mark;
pub mod health;
mod heights;
mod keeping;
mod key;
mod line;
mod loads;
mod once;
mod patience;
pub mod payrolls;
mod pulse;
mod ration;
pub mod reasons;
mod recent_calls;
mod reservations;
mod resumes;
mod scout;
mod seen;
mod snapshots;
mod sought;
mod statements;
mod undated;
mod unused;
mod wrong_clock;

pub use self::core::Nap;
pub use answers::{Balance, Decided, Statement};
pub use caps::ProvedPosition;
pub use certificates::Certificates;
pub use client::Client;
pub use config::Config;
pub use error::Error;
pub use feed::Feed;
pub use heights::Heights;
pub use keeping::Keeper;
pub use key::{IdempotencyKey, Key, KeyError};
pub use loads::{CooperativeLoad, Loads, ShardLoad};
pub use once::OnceRecords;
pub use patience::Patience;
pub use pulse::{PULSE_PATIENCE, Pulse, PulseWatch};
pub use ration::{OLD_ID_MS, Portion, Ration};
pub use recent_calls::RecentCalls;
pub use reservations::Reservations;
pub use resumes::Remembered;
pub use seen::Seen;
pub use snapshots::{Snapshot, Unrestored};
pub use sought::{Meaning, Sought};
pub use statements::{
    Balances, CURSOR_STEP, Copies, EarlierDates, Flow, Horizon, ListedAccount, Mark, MatrixRow,
    Order, Page, Period, PeriodStatement, Positions, Selection, Shelf, Statements, Step, Walk,
    check_opened, cursor_of,
};
pub use tallyport_net::{Clock, Credentials, TokioClock, unix_ms};
pub use undated::{Fate, KeyRecord, KeyRefusal, Standing, UndatedKey};
pub use wrong_clock::WrongClock;

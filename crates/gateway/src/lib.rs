//! A cooperative's HTTP API. It holds the cooperative's key, verifies every proof, and serves JSON.
//!
//! # Promises
//!
//! - One idempotency key has one outcome, at every gateway of its cooperative and for ever. The key
//!   and the body decide the whole request, and the ledger decides that once. So no outcome
//!   depends on a gateway's disk.
//! - A request is shown as aborted only on home's certificate, or on the word of a quorum of home
//!   that it never will decide it, which they sign when the receipt is asked for.
//!   Whatever is not known is not a failure.
//! - A request that has had a 202 is on disk, and is pursued across restarts.
//! - Nothing certified is shown, by any route, before its header is on disk.
//! - No balance is older than an answer that this gateway has given, even with another disk.
//! - The feed and the statements leave out no entry without saying so.
//!
//! The [`dispatcher`] takes requests in and pursues them, the `request_store` keeps the open ones on disk, and
//! `entries` follows and caches the cooperative's entries. A [`Pool`] runs the gateways of some cooperatives, `api` has the routes, and [`webhook`] posts entries and notices.
//!
//! Stopping is the same as crashing. `docs/gateway.md` describes the routes.

mod answered;
mod api;
mod data_folder;
pub mod dispatcher;
mod error;
mod floor;
mod gateway;
mod journal;
mod knowledge;
mod metrics;
mod moving;
mod neighbours;
mod party_names;
mod places;
mod pool;
mod request_store;
mod server;
mod share;
mod store;
mod threads;
mod tokens;
pub mod webhook;

// Open to the cache's tests.
#[doc(hidden)]
pub mod entries;

pub use api::{Iban, count_iso_keys};
pub use error::Error;
pub use gateway::{Gateway, Limits, Settings};
pub use metrics::Metrics;
use neighbours::Neighbours;
pub use party_names::{NameKeys, NamesFolder, Opened, PartyNames};
pub use pool::Pool;
pub use server::{Tenant, Tenants, Tls, serve};
pub use tokens::{Scope, Tokens};

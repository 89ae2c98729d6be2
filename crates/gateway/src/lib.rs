//! A cooperative's HTTP API. It holds the cooperative's key, verifies every proof, and serves JSON.
//!
//! # Promises
//!
//! - One idempotency key makes at most one request. The two are on disk together before anything
//!   is sent, and the request is pursued from then on, whoever is waiting and across restarts.
//! - An outcome is on disk before it is shown, with the height that it was certified at. So it is
//!   the same ever after, and no later balance is older.
//! - A request is shown as aborted only on home's certificate, or if the gateway never sent it and
//!   never will. Whatever is not known is not a failure.
//! - The feed and the statements leave out no entry without saying so.
//!
//! The `desk` takes requests in and pursues them, the `register` keeps a `record` of each on disk, and
//! the `archive` keeps the cooperative's entries. `api` has the routes.
//!
//! Stopping is the same as crashing. `docs/gateway.md` describes the routes.

mod api;
mod desk;
mod error;
mod gateway;
mod metrics;
mod places;
mod server;
mod store;
mod tokens;

// Open to the tests, which cannot wait for a month to pass.
#[doc(hidden)]
pub mod archive;
#[doc(hidden)]
pub mod entry;
#[doc(hidden)]
pub mod record;
#[doc(hidden)]
pub mod register;

pub use error::Error;
pub use gateway::{Gateway, Limits, Settings};
pub use server::{Tls, serve};
pub use tokens::{Scope, Tokens};

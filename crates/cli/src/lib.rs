//! What the `tallyport` command shares with tests and the lab: a network's [`folder`], the
//! [`ports`] that it listens on, its replicas as [`local`] processes; and how several
//! operators [`deploy`] one on the [`terms`] that they agree; and how a [`spreadsheet`] is read.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod archive;
pub mod council;
pub mod deploy;
pub mod folder;
pub mod local;
pub mod opening;
pub mod ports;
pub mod private;
pub mod spreadsheet;
pub mod terms;
pub mod upgrade;

pub use tallyport_durable as durable;

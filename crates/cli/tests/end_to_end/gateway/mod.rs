//! The gateway, called with `curl`.

mod access;
mod caller;
mod contract;
mod crashes;
mod entries;
mod retention;
mod transfers;

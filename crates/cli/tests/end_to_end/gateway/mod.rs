//! The gateway, called with `curl`.

mod access;
mod caller;
mod clocks;
mod contract;
mod crashes;
mod entries;
mod keys;
mod retention;
mod transfers;

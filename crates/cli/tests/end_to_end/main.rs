//! The `tallyport` binary, driven as a user would drive it, against real processes and sockets.

mod accounts;
mod bad_input;
mod completions;
mod faults;
mod gateway;
mod harness;
mod lifetime;
mod monitoring;
mod payrolls;
mod quick_start;
mod statements;
mod transfers;

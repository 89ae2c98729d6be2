//! Attacks 16 to 26 of `crates/lab/docs/attacks.md`, failing disks and the fault schedules, on real processes.
//!
//! These need the `tallyport` binary, which `cargo build --workspace` makes.

mod arena;
mod disks;
mod drudgery;
mod floods;
mod liars;
mod payrolls;
mod reads;
mod schedules;
mod tags;

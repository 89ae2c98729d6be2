//! Deciding how much work to take, and in what order.
//!
//! Read `scheduler` for the rule that shares the replica's time, then `charging` for what is charged to whom.

mod charging;
mod held_back;
mod scheduler;
mod throttle;

pub(crate) use self::{
    charging::{Accounts, Metered},
    held_back::HeldBack,
    scheduler::{Account, Usage},
    throttle::Throttle,
};

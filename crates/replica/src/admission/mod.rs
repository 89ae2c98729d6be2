//! Deciding how much work to take, and in what order.
//!
//! Read `scheduler` for the rule that shares the replica's time, then `charging` for what is charged to whom.

mod charging;
mod scheduler;
mod throttle;

pub(crate) use self::{
    charging::{Accounts, Metered},
    scheduler::{Account, Usage},
    throttle::Throttle,
};

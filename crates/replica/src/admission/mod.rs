//! Deciding how much work to take, and in what order.
//!
//! Read `scheduler` for the rule that shares the replica's time, then `charging` for what is charged to whom.
//! [`AdmissionControl`] does none of the work itself: it says whose turn it is, and is told when that has ended.

mod charging;
mod scheduler;
mod throttle;

pub(crate) use self::{
    charging::{AdmissionControl, Bill, Shift},
    scheduler::{Account, Usage},
    throttle::Throttle,
};

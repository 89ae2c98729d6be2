//! One real replica, among peers that the tests play.

mod clocks;
mod lost_history;
mod proposals;
mod slices;
mod stage;

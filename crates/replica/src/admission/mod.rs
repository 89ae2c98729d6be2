//! Deciding how much work to take.

mod allowance;

pub(crate) use self::allowance::Allowance;

//! Deciding how much work to take.

mod throttle;

pub(crate) use self::throttle::Throttle;

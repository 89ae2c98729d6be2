//! When to propose, and when to give up on a leader. None of it decides what is safe.
//!
//! | File | Is about |
//! |---|---|
//! | `pace` | The block interval, and how long each wait is |
//! | `pressure` | What a shortage of CPU adds to the interval |
//! | `lag` | How late this replica's own loop runs |
//! | `timeouts` | Which wait applies to the present view |
//! | `reputation` | Leaders that keep wasting their views |
//! | `clocks` | The date, when a clock may be wrong |
//! | `typical` | Measurements that f liars cannot move |

mod clocks;
mod lag;
mod pace;
mod pressure;
mod reputation;
mod timeouts;
mod typical;

pub(crate) use self::{clocks::Clocks, pace::Pace, reputation::Reputation, timeouts::Timeouts};

//! Seven real replicas of one shard, in one process and on paused time.

#![allow(dead_code)]

mod archiving;
mod clocks;
mod comebacks;
mod leapfrog;
mod restarts;
mod shard;
mod streams;
mod wires;

//! Seven real replicas of one shard, in one process and on paused time.

mod archiving;
mod clocks;
mod comebacks;
mod distance;
mod forgeries;
mod leapfrog;
mod restarts;
mod shard;
mod spares;
mod streams;
mod turns;
mod waits;
mod wires;

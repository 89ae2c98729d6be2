//! One real replica, among peers that the tests play.

mod backup;
mod clocks;
mod downloads;
mod layers;
mod lookups;
mod lost_history;
mod lost_snapshot;
mod narrow_lines;
mod pace;
mod previews;
mod proposals;
mod pruning;
mod shard;
mod slices;
mod stage;
mod starving;
mod votes;
mod waste;

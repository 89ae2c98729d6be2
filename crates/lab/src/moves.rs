//! Where cooperatives have gone during a run: `moves.jsonl`, one [`Move`] per line, oldest first.
//!
//! ```text
//! {"cooperative":3,"to":4,"last_height":812}
//! ```

use serde::{Deserialize, Serialize};

/// One cooperative's change of shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// Which cooperative.
    pub cooperative: u32,
    /// Its new shard, which may have been added during the run.
    pub to: u16,
    /// The block of its old shard that executed the move.
    pub last_height: u64,
}

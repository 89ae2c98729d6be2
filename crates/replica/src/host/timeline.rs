//! When each block passed each step on this replica, for `scripts/timeline`.
//!
//! It is logged only with `RUST_LOG=timeline=trace`, since it takes about seven lines for each block. Turn it on to
//! learn where the time of real transfers goes, as journal/runs/the-time-of-the-main-job.md does.

/// The steps of a view, in their order.
#[derive(Debug)]
pub(crate) enum Step {
    /// The leader's slot has come, and it chooses the block's inputs.
    Building,
    /// The leader has executed its block.
    Proposed,
    /// A follower has the leader's plan.
    Heard,
    /// A follower has executed the block, and may vote for it.
    Accepted,
    /// The vote to notarize is on disk.
    Voted,
    Notarized,
    /// The vote to finalize is on disk.
    Confirmed,
    /// The block is final, at this height.
    Final(#[expect(dead_code, reason = "it is only logged")] u64),
}

impl Step {
    pub fn note(self, view: u64) {
        tracing::trace!(target: "timeline", view, step = ?self);
    }
}

# T11: one leader's date aborted a transfer that waited for a window

**How it showed.** With every shard healthy, a leader dated its block 1.5 s ahead. The lease seemed to have lapsed, so a transfer that
was waiting for room in the window was aborted as `shard_unavailable`.

**Cause.** Both ends of that wait, the lapse and the 2.5 s, went by one leader's word for the time.

**Fix.** Both go by the witnessed time (`crates/ledger/src/commit/room.rs`, `standing/relying.rs`). The lapse also goes by the id's own time, which no leader can move.

**Tests.** `attacks::misdating::a_leader_that_dates_its_block_ahead_cannot_abort_a_transfer_that_waits_for_a_window`, and
`standing_votes::two_leaders_that_date_their_blocks_ahead_do_not_end_a_wait_for_the_window`.

**Failed attempts.** With the witnessed time alone, a transfer that was made after the lapse waited too, and
`a_transfer_beyond_the_window_of_a_shard_that_is_out_is_refused_and_sends_nothing` failed.

**Cost.** A transfer that is aborted for want of a window is aborted about two blocks later.

**Left as it was.** A stream's silence still goes by the date, by at most 1 s a block, and so does the wait for a shard that has been silent for 3 s.

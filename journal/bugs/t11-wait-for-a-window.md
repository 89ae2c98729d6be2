# T11: one leader's date aborted a transfer that waited for a window

**Status.** Fixed.

**How it showed.** With every shard healthy, a leader dated its block 1.5 s ahead. The lease seemed to have lapsed, so a transfer that
was waiting for room in the window was aborted as `shard_unavailable`.

**Cause.** Both ends of that wait, the lapse and the 2.5 s, went by one leader's word for the time.

**Fix.** Both go by the witnessed time (`crates/ledger/src/commit/room.rs`, `standing/relying.rs`). The lapse also goes by the id's own time, which no leader can move.

**Tests.** `attacks::misdating::a_leader_that_dates_its_block_ahead_cannot_abort_a_transfer_that_waits_for_a_window`, and
`standing_votes::two_leaders_that_date_their_blocks_ahead_do_not_end_a_wait_for_the_window`.

**What the first fix missed.** A stream's silence goes by the date, and liars may put that 2.5 s ahead. That aborted healthy transfers in two more ways.

- Two liars made a healthy shard seem half way to its limit of silence, so a cooperative with much in that stream was refused. Now the time that has not been witnessed does not count for that.
- After 1 s of true silence they made it pass the limit, and the same dates ended the wait that should have followed. That wait too now ends by the witnessed time.

The tests are the two named `attacks::misdating::two_leaders_that_date_their_blocks_ahead_…`. Two older tests expected these aborts on one leader's word, and
now let two more leaders give the same date first: `streams::a_transfer_waits_for_a_silent_shard_only_while_both_are_recent` and `standing_votes::a_shard_that_falls_behind_is_refused_first_…`.

**Failed attempts.** With the witnessed time alone, a transfer that was made after the lapse waited too, and
`a_transfer_beyond_the_window_of_a_shard_that_is_out_is_refused_and_sends_nothing` failed.

**Cost.** A transfer that is aborted after waiting for a window, or for a silent shard, is aborted about two blocks later.

**What the second fix missed.** One liar that kept the date 2.4 s ahead kept that much time unwitnessed, and so switched off the refusal at half of the limit of silence. A cooperative with three payrolls in a silent
stream was refused after 1.6 s with no liar, and not within 2.8 s with one. A stream now counts its silence a second time, by the steps of the witnessed time from its sending on, and that refusal goes by this count. A lead that was there before the sending takes nothing off it.
`a_leader_that_keeps_the_date_ahead_does_not_hide_that_a_shard_is_falling_behind` failed before. The state has 16 more bytes for each stream.

**Left as it was.** Home stops waiting for a shard that has been silent for 5.5 s by the date. Liars can bring that forward by 2.5 s, but only for a shard that has truly passed the limit of 3 s.

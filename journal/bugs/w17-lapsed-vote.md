# W17: one lying leader committed on a lapsed standing vote

**Status.** Fixed.

**How it showed.** 50 s into a payee's outage, a leader put an old key in a block with the true date and an `ahead_ms` of 65,535.
Home committed it on the standing vote, so the money was in flight until the outage ended.

**Cause.** A lease was judged by the block's time less `ahead_ms`, which could be any figure, or else by the id's time.

**Fix.** In `crates/ledger/src/timers.rs`, a leader's time is never earlier than the witnessed time. That is old too after a stall of
home itself, so the ledger also takes `ahead_ms` only as far as it can be true: it is 0 if the date has moved, and at most 5 s if not.

**Tests.** `attacks::misdating::a_lying_leader_cannot_commit_an_old_key_deep_into_an_outage`, and
`a_lying_leader_cannot_commit_an_old_key_when_home_is_back_from_a_stall`.

**Failed attempts.** None.

**Cost.** None was seen.

## What the first fix missed

In the first two blocks after a stall of home, a liar could still take up to 5 s off the time, or give its block an old date. The ledger cannot tell either from a correct leader's word:
the same blocks with the same inputs are right if there was no stall. Voters [refuse a block that is overdue](w10-late-keys.md), but must allow 2.5 s for the error of a clock. That made 4.4 s of the promised 1.9 s.

**Fix.** A lease is a length of time, so it needs no date. It now has the view of its sending. Each replica notes by its monotonic clock when it found each view's block notarized, and gives no vote to a block
that uses a lease and arrives more than a lease and a quarter after that (`crates/replica/src/pacemaker/view_ages.rs`). The giver was up after the sending became final, and so after a quorum had made that note.
Any later quorum has a correct replica of that one. A replica that has restarted has no notes, and takes every earlier view to be too old.

A correct leader must not propose what voters would refuse, as it would while the date stands still or steps back. So a block has a new input, `stale_view`, and uses no lease from that view or before. A liar can only send its own
block's transfers to the full vote with it. The check by the date stays, since a monotonic clock may not count the time for which its machine was suspended.

**Tests.** The ledger's `a_lying_leader_cannot_commit_an_old_key_just_after_a_short_stall_of_home` had no voters, and asked the ledger for what it cannot know. The test of that name is now in `shard`'s `streams`, with seven real
replicas, each liar in turn, and stalls of 1.9 to 4 s. The liar gives an old date, the greatest `ahead_ms` and no stale view. `nor_can_it_if_every_clock_has_lost_the_time_of_the_stall` sets all seven clocks back as well. Both failed before.

**Cost.** A block's inputs are 8 bytes longer, and the state has a view in each lease, so old logs and snapshots do not load. A correct leader loses its view if it uses a lease that is about to lapse and its block takes over 375 ms to arrive.
For up to 1.5 s after a restart a replica may not vote for blocks that use a lease. With two others down, transfers then waited for up to 2.3 s in `streams::a_replica_that_starts_again_keeps_no_transfer_on_a_standing_vote_waiting_for_long`.
At full size that was the main cause of [T25](t25-colluders-and-restarts.md), so leaders now leave such leases unused.

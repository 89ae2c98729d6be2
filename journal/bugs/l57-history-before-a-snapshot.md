# L57. A backup had a state, and lacked the history just before it

**Status.** Fixed.

**Found by** the test of the council's last resort, which [lost a segment once in 23 runs](../runs/limits-signing-and-changed-tests.md). One cause was fixed then. The test was made to idle for 10 s, which avoided the other.

**How it showed.** A shard lost every disk before its open segment had ended. `archive rebuild` had every balance, and reported one missing segment, whose outcomes and entries were gone for good.
A simulated shard that pays without a pause shows it every time. From a new store's first snapshot until that segment is uploaded, the store has a state without its history.

**Cause.** A rebuild makes history again by executing the blocks after its oldest snapshot. What came before must be in segments, or in a copy of the open one.
That copy was made only when the segment stopped growing, so a busy shard made none. A segment that had just ended also waited up to 3 s for its replica's turn.
The gap opened with each new store, and with each snapshot that followed a gap in the log.

**Fix.** A turn that uploads a snapshot first uploads the segments that have ended, and a copy of the open one. That is the code which a replica already ran when it was told to stop.
Only one of the replicas that share a store may have made the copy, so the backfill now reads any replica's.

A snapshot waits for at most the 16 newest segments, and goes ahead if their upload fails. A store that has been down for hours should get the money back first, and `rebuild` still counts what is missing.

| Option | Against |
|---|---|
| Copy the open segment every second | Up to 1 MiB a second from each replica, and still a second's gap |
| Take snapshots only at a segment's end | A new store would have no state for 10 s, and an idle shard ends no segment |
| Ship the log from the open segment's first block | A rebuild cannot execute blocks that precede its snapshot |

**Cost.** At most one segment's bytes more with each snapshot, which follows at least 8 MiB of blocks or 1,000 uploads. No vote waits for it.

**Tests.** `a_new_store_of_a_busy_shard_never_has_a_state_without_its_history` failed without the fix. `a_split_council_resumes_every_shard_and_the_healthy_one_loses_no_commit` no longer idles.

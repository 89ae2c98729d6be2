# H11: the runbook's way out of three lost disks left the shard stalled

**Status.** Fixed.

**How it showed.** The chosen replica had caught up, and was restarted without its mark of amnesia. It recovered block 2 of 201, and marked amnesia again.

**Cause.** Only votes synced the log, so the blocks that a replica fetched while it did not vote stayed in memory. After the restart it fetched them
again, and found its own signature beyond its log.

**Fix.** A replica that does not vote syncs its log on every tick.
The runbook's first step also waits for the log's backlog to be 0.

**Test.** `restarts::a_shard_with_three_old_disks_goes_on_once_one_replica_is_told_to_vote_regardless`.

**Failed attempts.** None.

**Cost.** Up to ten syncs a second while a replica follows without voting.

**What the first fix missed.** Blocks on disk hide the lost votes from a restart, so the mark of amnesia must get there first. The tick's sync waited for the mark,
but a snapshot did not, and nor did a write that was already due. A replica that crashed then came back and trusted its old log. Now no block becomes final,
and no snapshot begins, while the mark is on its way. `restarts::nor_does_it_after_a_crash_that_loses_its_note_of_that` shows it.

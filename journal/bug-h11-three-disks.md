# H11: the runbook's way out of three lost disks left the shard stalled

**How it showed.** The chosen replica had caught up, and was restarted without its mark of amnesia. It recovered block 2 of 201, and marked amnesia again.

**Cause.** Only votes synced the log, so the blocks that a replica fetched while it did not vote stayed in memory. After the restart it fetched them
again, and found its own signature beyond its log.

**Fix.** A replica that does not vote syncs its log on every tick. It waits while the mark of amnesia is on its way to the disk, since those blocks would hide
the lost votes from a restart. The runbook's first step also waits for the log's backlog to be 0.

**Test.** `restarts::a_shard_with_three_old_disks_goes_on_once_one_replica_is_told_to_vote_regardless`.

**Failed attempts.** None.

**Cost.** Up to ten syncs a second while a replica follows without voting.

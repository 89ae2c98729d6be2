# L46. A very busy shard's backup had only snapshots

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md), in 14 of its first 144 seeds. All were among those that set a small log.

**How it showed.** After a shard had lost its disks, `archive rebuild` reached the last block, and said that no store had one segment. Those payments would stand without their outcomes and entries.
By [L39](l39-a-resume-drops-the-open-segment.md), no replica of that shard could be seated again. The test stopped at the rebuild, so we did not see that.

**Cause.** Blocks were shipped by time, every 7 s, and the log is pruned by size. Once a shard wrote more in 7 s than its log keeps, no turn found its blocks, and each saved a snapshot instead.
A snapshot has no history. The test's log kept 32 KiB. The default of 16 MiB takes 2.4 MB a second, which we did not try.

**Fix.** A turn comes at once when the oldest block that is not shipped is half of the log's stretch behind, unless the store is failing.

| Option | Verdict |
|---|---|
| Give the test a longer log | It hides a fault that a busier shard has by default. |
| Keep the log until it is shipped | A store that hangs would fill the disk, so it needs a second bound. |
| Copy the open segment with each snapshot | Only the replica that wrote such a copy reads it, and a whole snapshot would still go out every 7 s. |

**Test.** `backup::it_has_every_block_though_the_log_keeps_less_than_a_round_of_them`, in the replica's tests.

**Cost.** Such a shard makes more, and smaller, writes to its stores. No other shard's backup changes.

**Limits.** A store that takes longer over one shipment than the shard takes to write half a log still gets snapshots. So does every store at a change of format.

An independent test, by a language model, sent 90,000 payments through real replicas whose logs kept 1 MiB, and then rebuilt the shard from one store. No segment was missing.

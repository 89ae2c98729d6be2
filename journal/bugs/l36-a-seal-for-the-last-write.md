# L36: damage to the log's last write passed for a torn write

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model).

**Found by** reading, and admitted in [one-log.md](../decisions/one-log.md).

**How it showed.** One byte of the last synced write changes while the replica is down. The replay drops that write, with its votes, and calls the log whole. The replica can then vote against itself.

**Cause.** Only a later sector vouched that a write had been durable, and the last write has none.

**Fix.** After each sync, and before any vote leaves, the log notes its durable end in a file of 12 bytes, the [seal](../../crates/store/src/log/seal.rs). A replay that stops short of it has found damage, which gives amnesia. That also catches a tail that has been zeroed whole.

| Option | Why not |
|---|---|
| Take every spoiled last sector for damage | A power cut tears sectors too. One cut at three replicas would stop their shard until its operators act. It also misses a sector that reads as zeros |
| Sync the seal too | Four syncs a block in place of two, all on the path of a vote. Slow disks already break the 10 s |
| Write each batch twice in one sync | Twice the bytes, side by side, in a layout that 0.2.0 cannot read |

None of these was built at the time.

**Tests.** The store's `harm_to_the_last_write_is_damage_once_that_was_synced` and `a_log_without_a_seal_opens_whole_and_gets_one`, and the shard's `markers::a_log_whose_last_vote_has_rotted_gives_amnesia`.
Two tests made a tear by spoiling a synced write, which is this bug. They now also take its seal away, as a real tear has none.

**Cost.** One write to the page cache for each sync, which was not measured. The log's own files are unchanged, and 0.2.0 ignores the seal. If 0.2.0 begins a new log beside an old seal, the next upgrade can give that replica amnesia once.

**What is left.** A power cut can take the seal, until the kernel has written it out. If the last write before that same cut is then damaged, the disk is byte for byte what a tear leaves. Only the second sync can tell those apart. That replica counts as one fault, like any with an old disk. `markers::even_if_a_power_cut_has_taken_the_seal` is expected to fail.

## A second attempt

**No replay can fix it.** Take two runs. In one the last write is torn, and its vote never leaves. In the other it is synced, the vote leaves, the power fails, and the same bytes then rot.
Unless something else became durable between that sync and the vote, both leave the same disk. The first must vote again, or one power cut stops a shard, and the second must not. So a fix needs a second durable write before each vote.

That was built, as a sync of the seal, which changes no stored byte.

| | Without | With the seal synced |
|---|---|---|
| Syncs in a block | 2 | 4 |
| A write and its seal, median of 500, three times in turn, on a virtual disk | 0.105, 0.079 and 0.054 ms | 0.178, 0.105 and 0.110 ms |
| Joint transfers among liars, with syncs of 200 ms | Under 10 s | Up to 10.3 s |
| The same with 250 ms | Under 10 s | Up to 11.4 s, and 4 of 300 aborted with every quorum present |

The last two rows are tests in `crates/lab/tests/slow_disks.rs`. The first writes were timed by a small script, and not by the replica.

It was taken out again. It breaks a promise within the fault limit, and L36 breaks none: a replica that forgets a vote is one fault, so it takes three in one shard to lose anything, and each of them must rot in the last write before a power cut.
Syncing the seal only on a quick disk would keep the 10 s. It would double the syncs of a machine with many replicas, and was not measured at full size.

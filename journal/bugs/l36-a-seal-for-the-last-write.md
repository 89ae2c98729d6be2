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

None of these was built.

**Tests.** The store's `harm_to_the_last_write_is_damage_once_that_was_synced` and `a_log_without_a_seal_opens_whole_and_gets_one`, and the shard's `markers::a_log_whose_last_vote_has_rotted_gives_amnesia`.
Two tests made a tear by spoiling a synced write, which is this bug. They now also take its seal away, as a real tear has none.

**Cost.** One write to the page cache for each sync, which was not measured. The log's own files are unchanged, and 0.2.0 ignores the seal. If 0.2.0 begins a new log beside an old seal, the next upgrade can give that replica amnesia once.

**What is left.** A power cut can take the seal, until the kernel has written it out. If the last write before that same cut is then damaged, the disk is byte for byte what a tear leaves. Only the second sync can tell those apart. That replica counts as one fault, like any with an old disk. `markers::even_if_a_power_cut_has_taken_the_seal` is expected to fail.

# L76. An older segment that a shared store loses is gone

**Status.** A [limit](../../SECURITY.md#known-limits).

**Found by** reading.

**How it shows.** Seven replicas share one store, and have dropped their own files of a segment. The store then loses that object. Its outcomes and entries are unavailable for good.
No balance changes, no receipt stops verifying, and no id is called undecided.

**Cause.** The store had the only copy.

**No fix is possible in general.** History grows without bound, and a replica's disk does not. A shard under full load makes 7.5 TB a year, and its seven replicas keep 256 MiB each by default.
A segment has signatures and references that no later state determines. So whatever replicas keep, nearly every segment is in the store alone, and a store that loses enough of itself loses history.

These would narrow it. None was built.

| Option | Gains | Against |
|---|---|---|
| Let each replica keep different segments | Seven times the window, so about 2 hours under full load in place of 19 minutes | Older segments are as before, and a recent one has one copy on disks in place of seven |
| Make the segment again from the backup's blocks | Those since the older snapshot | Replicas' disks usually still have those |
| Write a parity object for each 16 segments | One lost object in 16, for 6% more bytes | A new kind of stored object, which pruning and repair must know. A store more often loses a folder or a disk, and good stores have parity already |
| A copy for each replica in the one store | A stray deletion | Seven times the bytes, on the same disk |

A store for each operator is the default of a deployment, and has six more copies that share no fate.

**Test.** `a_segment_that_a_shared_store_has_lost_comes_back` is marked, and fails. With three segments it passed, presumably because replicas keep the last eight that they have read in memory.

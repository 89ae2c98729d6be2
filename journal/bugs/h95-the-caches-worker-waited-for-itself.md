# H95. The cache's worker waited for itself

**Status.** Fixed before any release had it.

**Found** by [the first soak of 30 minutes](../runs/many-machines-for-0.3.0.md), at 12,000 transfers a second through two gateways.

**How it showed.** For 13 minutes the busier gateway kept under 290 MB. It then grew by 350 MB a minute, to 3.6 GB after 22 minutes, and its cache's journal passed 2 GB. Payments and reads went on, so only memory showed it.

**Cause.** To stop a spinning core, we had [left the cache of entries one worker](../decisions/readers-never-hurt-payers.md). In fjall 3.1.13, each commit to a table whose memory is full puts a request in the workers' queue, which holds 1,000.
The worker answers such a request by putting another in the same queue, and waits for room. We had read that, and guessed that the cache commits too rarely. But a compaction of a large cache takes long enough for a thousand commits.
The worker's thread was asleep in that wait, and no table had been written since the minute in which memory began to grow.

| Option | Verdict |
|---|---|
| Two workers again | One spins while the other compacts, which took half of a busy gateway's CPU. |
| A pause between commits | It makes the halt rarer, and does not end it. |
| A limit on memory so large that fjall never asks | fjall stores that limit with each table, so existing folders would keep the old one. |
| **The writer seals a full table itself** | Chosen. The queue then gets two messages for each table that is sealed, and fjall makes the writer wait while four are. |

**Cost.** During a long compaction the cache takes no entries, once 16 MiB of one table wait. The call that seals a table is outside fjall's promise of stability, so its version is pinned.

**Test.** `many_small_groups_beside_a_busy_worker_are_still_written_out` halted the worker before the fix.

# S33. A replica's memory rose for an hour under a steady load

**Status.** Fixed. It lost nothing, but a machine that was sized after a short run could have run out of memory.

**Found by** an independent test, by a language model, in which no replica's memory had levelled off after nine minutes.

**How it showed.** Two shards, their gateways and the load shared one core for an hour, at 4,000 transfers a second, with 11b315cc. The figures are the median replica's.

| Minute | 1 | 5 | 10 | 20 | 30 | 40 | 60 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Anonymous memory, MB | 67 | 133 | 194 | 237 | 260 | 276 | 305 |

A replica's disk stayed at about 50 MB from minute 9, and a gateway process at 350 to 400 MB of memory from minute 5. The core was full and the machine very busy, so p99 says little:
it moved between 0.7 and 2.8 s, with refusals in the bad minutes. It was 0.73 s in the first minute and 0.76 s in the 46th, but bad minutes were more common late in the run. That was not explained.

**Cause.** No structure grew. Under heaptrack, at 1,500 a second, a replica's live heap stayed between 15 and 26 MB for six minutes, while its peers grew from 60 to 87 MB with the system's allocator.
A map of the resident pages showed some 80 of mimalloc's 4 MB pages, each partly touched. Those hold blocks of up to 512 KB, and each thread has its own for each size.
The history's pool had 13 to 17 threads. A burst starts them, and since they take tasks in turn, none was ever idle for tokio's 10 s. Each slowly touched more of its pages.

**Fix.** A thread of either pool ends after 300 ms without a task. Each column below is the mean of two replicas of one network, at 3,000 a second.

| A thread's idle time | 10 s | 1 s | 300 ms | 100 ms | 1 ms |
|---|--:|--:|--:|--:|--:|
| MB at minute 2 | 73 | 54 | 57 | 57 | 56 |
| MB at minute 5 | 118 | 65 | 66 | 69 | 61 |
| MB at minute 10 | 163 | 67 | 72 | 73 | 75 |
| MB at minute 20 | 230 | 84 | 88 | 83 | 87 |
| CPU seconds of both by then | 89.9 | 86.8 | 86.6 | 89.0 | 96.4 |

Replicas with equal settings differ by some 5% in CPU, so only the last column shows a cost.

**Wrong guesses.** The rosters of history fill up in 13 minutes at that rate, where the curve bends, but they take 8 MB.
The allocator's settings did not stop the rise. After seven minutes the default had 140 MB, `PURGE_DELAY=0` 97, `PURGE_DELAY=1000` 114, `GENERIC_COLLECT=100` 140, `PAGE_FULL_RETAIN=0` 142 and `PAGE_RECLAIM_ON_FREE=-1` 143.

**A gateway's disk** in the same run rose by 16 MB a minute for each cooperative, to 255 MB, and then fell back. The store of entries kept 256 MiB of journal, where the limits page promised 135 MB in all.
Both stores now keep 64 MiB beside the open file, and the page counts both. In the second run the fall came at about 70 MB. No test pins that.

**Test.** `a_trickle_of_tasks_does_not_keep_the_threads_of_a_burst`. Without the fix all 16 threads are left.

**What is left.** From minute 10 to 20 memory still drifted up by about 1 MB a minute, which is a sixth of the rise without the fix. Whether that ends was not seen.

**Not run.** An hour with the fix, and any rate above 4,000 a second. A pool that gets more than about three tasks a second for each thread still keeps them all.

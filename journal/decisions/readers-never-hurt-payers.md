# Readers never hurt payers

**Topic.** The archive

**Status.** In use since 894dbbab. Uncached statements of one account reached their target of 100 a second only with [trails](trails.md).

**Decision.** A cooperative has three accounts at a replica: payments, reads, and history. A lookup reads one segment and proves one block. No stored byte changed, so archives of every format gain.

## The problem

One lookup of an old transfer cost the replicas about 100 ms, and a flood of them [stopped their cooperative's payments](../bugs/h89-old-lookups-stopped-payments.md).

## What was built

| Where | Change | Why |
|---|---|---|
| A replica's scheduler | Reads have a queue of their own and a third of the loop. Time with the disk and the archive has an account of its own, and no read starts while that rests | That time is spent on another thread, and was still taken from the payments' share. A lookup's message stays in the payments' queue, since payers ask after late decisions with it |
| A replica's service | An id that waits is dropped 5 s after it was last asked for. The limits for each connection are gone, and the account's remain | Work outlasted its callers by minutes |
| The archive | A search of the records' bytes finds the block. Only that block's decisions are decoded and hashed. The catalog's chain proves the list of blocks | The old path checked every certificate, hashed every entry, built the segment again to compare it, and decoded it once more for its roster |
| The archive | That a segment *lacks* an id is proved only if no later segment has it | Spans overlap at each boundary, so a lookup that succeeds often begins with a miss |
| The client | A lookup ends with its caller. When several are open, each old id goes to one replica, chosen by its second, and is asked again only after 1 s. The question whether an old id is unused waits 100 ms | All lookups went to the relay's one history thread, and each also put a question to all seven |
| The gateway | 64 `GET`s of old ids search at once, and 64 of recent ones. Another waits 2 s, and gets a 429 | Nothing bounded them |

## Figures

One shard on four cores of a quiet virtual EPYC, four gateways on two more, and 2,000 payments a second. History is 480,000 transfers in a folder, and each account has about 75 entries. Each version ran three times, in turn.

    LENGTH=6 ACCOUNTS=3200 REPLICA_CORES=0,1,2,3 GATEWAY_CORES=4,5 LOAD_CORES=8,9,10,11 python3 journal/scripts/readers/readers.py 16000 30 \
        none:0 account:300:32 statement:1000:32 balance:40000:512 old:1000 old:8000:1000 missing:3000:1000

"Before" is eb55f895. "After" is 894dbbab with a patch that was never merged, which changes only how past entries are read, and so the rows marked *.

| Reads offered | Answered a second: before | After | Own payers' p99 in ms: before | After |
|---|--:|--:|--:|--:|
| None | | | 28, 27, 31 | 31, 30, 29 |
| 1,000 old ids a second | 199, 148, 147 | **1,000** each, with a p99 of 13 to 15 ms | 84, 68, 98 | 25, 29, 26 |
| 8,000 a second | 2,143, 2,059, 2,066 | 3,690, 2,992, 3,449 | 550, 2,720, 259 | 37, 43, 39 |
| 3,000 old ids that were never used | 825, 1,473, and one run was cut off | 673, 673, 675 | 45, 53 | 29, 32, 27 |
| 40,000 balances | 24,859, 26,653, 21,850 | 17,103, 17,222, 17,644 | 33, 35, 34 | 30, 30, 26 |
| Pages of 1,000 entries * | 218, 253, 190 | 252, 212, 257 | 34, 30, 35 | 38, 36, 38 |
| An account's statement * | 6, 11, 6 | 13, 13, 14 | 36, 36, 41 | 33, 35, 33 |

The p99 is that of the median second. The worst second was 3,240 ms before, when 820 payments also failed, and is 50 ms now, when none did.

- **This history flatters the old version.** Its rosters held all 480,000 ids, so it proved each segment only once. With millions it answered 6 to 17 a second. The new path keeps nothing of a segment in which it finds its id, but for the last few blocks.
- **Two rates fell.** Balances have a third of a replica's loop where they had half, and one replica gets nearly all of them. Unused ids are probably bound by the gateway's 64 places, each of which now waits 100 ms or asks five replicas in turn.
- The changes were not measured one by one. On a busy machine the archive's and the scheduler's changes, with a first version of the others, gave 117 lookups a second. Slow answers were asked again after 320 ms and left the gateway's count after 500 ms, which multiplied the work. With 1 s and 2 s, less decoding and a less busy machine it was 1,007.
- **An id first counted as old after 3 s,** as in the runs above, and now does after 15 s. At 3 s the two delays fell on payers who were still within the promised 10 s, and the simulator's seed 122095 on slow disks left transfers without an outcome.
  That seed is close to its limit: it passed without either delay, and failed again when only the spreading was taken out.

## The limit

A lookup costs the replicas 1.0 to 1.3 ms with blocks of several hundred decisions. By a profile about a fifth is reading the segment and its checksums, and most of the rest is decoding and hashing the block. A certificate and one path would take about 0.15 ms.

| Option | Verdict |
|---|---|
| A table of ids in each segment | Not needed. Ids are stored as they are, and searching the bytes is under 2% of the cost |
| Each group's root in the segment, in format 3, so that a lookup reads and hashes one group | Not built. By estimate it adds a tenth to an archive of small blocks, which are cheap to hash anyway, and it does nothing for archives that exist |
| An index object beside each segment | Not built. It doubles the objects to upload, repair and prune |

So a lookup still reads 1 MiB. From a bucket, 1,000 a second are 1 GB/s among seven replicas. That was not measured.

**A statement of one account** follows its links, one read for each entry. Each read brings a whole extract of up to 256 entries and a certificate, and costs the gateway about 1 ms. At 75 entries, 100 statements a second are 7,500 such reads, and their certificates alone would fill a core. Reaching that takes a new message with single entries, proved by the catalog's chain and not by a certificate each.

That patch checked past entries outside the client core's lock, and had 14 reads under way at all replicas where there are 4. It is `journal/unfinished/past-entries-off-the-core.patch` in fe1803e4c, and was dropped. It gave 13 statements a second for 6 to 11, had no test, and conflicts with reading a former home's entries.
The same history was read again at 7cee1f0d, three times for each row, on a machine whose load was about 100. 300 statements a second were offered:

| The gateway's cache | Answered a second | p99 in ms | CPU for each: gateway | Replicas |
|---|--:|--:|--:|--:|
| 1,000 entries | 4, 4, 4 | 5,360 to 5,620 | About 40 ms | 40 to 60 ms |
| The default, which had them all | 301, 300, 300 | 53 to 69 | 1.1 ms | Too little to measure |

So more reads at once could give about 25 a second for a gateway's core, and only the new message could give 100. The goal is met once a gateway has copied the entries, and is missed for a new gateway and for history beyond its cache.

## History as bytes: not built

An earlier prototype suggested that encoding each final block once, into the open segment's buffers, would save 10 to 17 µs of a transfer's 366. That prototype also had no upload, no check of the store and no lookups.
One profile of 14 replicas under the `national` workload, at 1,650 transfers a second on a busy machine, gives these shares of their CPU:

| On the history's threads | Share |
|---|--:|
| Laying segments out | 1.4% |
| Allocating, and freeing old blocks | 0.4% |
| Page faults | 0.9% |
| Other work in the program, with snapshots and the backup | 1.6% |
| Other work in the kernel | 1.7% |

A block is already encoded only once, and that would remain. So the gain is at most about 2%, or 7 µs, and the encoding would move from a thread of low priority to the loop.

## The gateway's store

In fjall 3.1.13 the first of two workers spins while the second compacts, which took half of a busy gateway's CPU in a soak. The cache of entries now has one worker. The gain was not measured.
The store of open requests keeps two. By a reading of fjall, a lone worker blocks on its own queue of 1,000 messages, which a thousand commits during one compaction would fill. We thought that the cache commits far too rarely for that, and [were wrong](../bugs/h95-the-caches-worker-waited-for-itself.md).

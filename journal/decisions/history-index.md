# History was pages of whole blocks, with no index for each decision

**Decision.** A replica kept recent decisions as pages of whole blocks, and found an id by each page's range of times and a
Bloom filter. It used no embedded key-value store.

**Status.** Superseded by [segments with a catalog](a-catalog-in-the-ledger.md), kept in an archive. Those have no index for
each decision either.

**Key numbers.** Recording a decision took 0.15 µs of CPU and 57 bytes, against 1.83 µs and 186 bytes in fjall, and 1.81 µs and
116 bytes in redb.

## The problem

A replica must find any recent outcome by its id. It records 2,000 to 6,000 decisions a second, and up
to 100,000 on a hot shard; seven replicas record each one, on every shard that a transfer touches.
Lookups are rare by comparison: a client that is connected hears of its decisions as they are made. The
budget was 0.3 µs of CPU per decision, and the starting design suggested an embedded store.

## The options

A throwaway program recorded 2 million decisions, in blocks of 250 with ids dated within 300 ms of their
block, and synced every 500 blocks. Each store was given the block under its height and each key with
that height, one batch per block, on default settings. CPU is the whole process's, on a shared machine;
one run each, and two of the last.

| Store | CPU per decision, µs | Bytes written per decision |
|---|---|---|
| fjall 2.11 (LSM tree) | 1.83 | 186 |
| redb 5.0 (B-tree) | 1.81 | 116 |
| **Pages of whole blocks** | 0.15 | 57 |

Neither store had yet deleted anything, which retention would add. Both also do their own I/O, so
neither could run on the simulator's disk.

Ids begin with their time, so the order of arrival is nearly an index already. Memory keeps each 256 KB
page's range of ids, and a lookup reads the page or two whose range fits.

## What it costs

A client can widen every page's range with one ancient id a block. So each page has a Bloom filter,
seeded by its newest block's digest, which nobody knows until the ids are chosen. The plan was to leave
the filters on disk, but that attack makes each lookup read all of them: 56 ms. They stay in memory once
made or read, at 2 bytes a decision, which is under 5 MB at a cap of 128 MB.

| With 114 MB of history, in the page cache | Honest ids | Every range widened |
|---|---|---|
| Opening | 54-64 ms | 62 ms |
| One recent key | 13-18 µs | 28 µs |
| One old key, with its proof | 0.42-0.56 ms | 0.76 ms |
| 1,024 ancient keys that are absent | 0.07 ms | 18 ms |
| 500 keys spread over all of it (stops at 32 pages) | 12-15 ms | 37 ms |

So an old key is slow by a tree's standards, and a replica must limit how much of this any one
cooperative may ask for.

## Two traps

**Files in order of arrival** would mix refilled blocks with live ones, so dropping the oldest file
could drop the newest decisions. Each file takes one stripe of decision numbers instead.

**Opening by headers alone** would trust a page whose header reached the disk and whose body did not.
The log's replay would then offer those blocks again and be ignored as a repeat, and after a power cut
that can happen on all seven replicas. Each page therefore says which pages were synced before it, and
opening reads the others in full.

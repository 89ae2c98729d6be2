# The write-ahead log writes zeros ahead of itself

**Topic.** The log, and recovery.

**Decision.** The log keeps 256 KiB of zeros written ahead of its end, so that a sync writes only to disk blocks that have been
written before. The change is `c9977a0`.

**Status.** In force. It reverses one choice of [the log's first design](one-log.md#how-to-write).

**Key numbers.** On ext4 with a journal, a sync takes 1.3 ms where it took 2.9 ms. Without a journal it takes 662 µs where it
took 695 µs.

## The problem

[The log's first design](one-log.md) only allocated its files, and was measured only on a file system without a journal. A throwaway C program wrote and synced 20 KiB
and 4 KiB in turn, 1,200 times, as a replica does.

| µs for each sync | Allocated only | With 256 KiB of zeros ahead |
|---|---|---|
| ext4 without a journal | 695, and 176 of CPU | 662, and 154 |
| ext4 with one, on a loop device | 2,921, and 226 of CPU | 1,276, and 129 |

The price is that a new log's bytes are written twice, until it first reuses a file. Filling a whole file at once would have every replica of a machine write
megabytes at the same moment.

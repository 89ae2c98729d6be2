# Votes and blocks share one write-ahead log, with a header on every sector

**Topic.** The log, and recovery.

**Decision.** The consensus library's records and our blocks go into one write-ahead log, with direct I/O and two syncs a block.
Every 4 KiB sector has a header, so that recovery can tell a torn last write from damage, whatever an attacker puts in the
payload.

**Status.** In force, but for one detail: the log now [writes zeros ahead](zeros-ahead-of-the-log.md) of itself.

**Key numbers.** With 280 writers on one disk, a direct write and sync of a prewritten file takes 0.34 to 0.39 ms at the median,
against 0.79 to 1.63 ms for an append. The headers take 24 bytes in 4,096.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

Every fsync of the log is on the path of a vote, and at full size 280 replicas share one disk at over
10,000 fsyncs a second. The engine's stock storage takes 19 fsyncs a block and managed 3.1 blocks a
second there. So the engine's records and our blocks share one log, synced twice a block.

That log must also say, after a restart, whether it is whole. A torn last write is normal. Any other
hole means that the replica may have forgotten a vote, and must not rejoin as if it had not. Its
payloads are chosen by clients and leaders, who may lie.

## How to write

A throwaway C program: 280 threads with a file each, writing 20 KB and 4 KB in turn every 25 ms
(11,200 syncs a second) for 2.5 s. One ext4 disk without a journal, on a shared 32-core machine. Ranges
are over three runs.

| Way | p50, ms | p99, ms | CPU per sync, µs |
|---|---|---|---|
| Append, `fdatasync` | 0.79-1.63 | 2.6-8.0 | 199-235 |
| Prewritten file, `fdatasync` | 0.37-0.56 | 1.4-4.3 | 141-153 |
| **Prewritten, `O_DIRECT`, `fdatasync`** | 0.34-0.39 | 1.0-6.8 | 122-131 |
| Prewritten, `O_DIRECT`, `O_DSYNC` | 0.32-0.40 | 1.2-8.4 | 108-127 |
| Only `fallocate`d, `O_DIRECT`, `O_DSYNC` | 0.46-0.61 | 1.7-10.6 | 133-142 |

The p99s are mostly other work on the machine, and rank nothing. `O_DSYNC` is within noise of
`fdatasync`, which is the more portable. Filling new segments with zeros would save about 0.2 ms and
write every byte twice. So a new segment is only allocated, and a pruned one is reused, which makes it
prewritten for free. On a file system with a journal, a segment's first use will probably cost more
than it did here; that was not measured.

The real `Log` under the same load, with the machine busy (load average 32-35), took 0.37-0.64 ms at
p50 and 168-217 µs of CPU per sync. A bare `pwrite` through the same timer and blocking pool took
145-163 µs. The first version opened the file for each write, on the guess that this was free. In runs
alternated with those it took 172-338 µs, so the file now stays open.

## How to tell a tear from damage

- **Records with a length and a checksum** cannot be followed past a hole, except by searching for
  something that looks like a record. A payload can be made to look like one, and so turn an ordinary
  power cut into damage on every replica that holds the block.
- **A secret salt in the checksums** stops that, but needs randomness and a secret that never leaks.
- **A header on every sector** (chosen) leaves no place where a payload could be read as structure. It
  holds the sector's number, so a reused file's old contents are never valid, and how much of the log
  was durable when it was written, so any later sector proves that a hole is damage.

The price is 24 bytes in 4,096, and padding each sync to a whole sector, which is needed anyway if a
torn write is never to touch synced data.

One small file lists the segments and is replaced atomically. So a prune is one step, a reused file
needs no new name, and a lost first or last segment is noticed.

## What it cannot see

No later sector proves that the last write was complete. If that write alone is corrupted after its
sync, replay takes it for a torn write. Closing the gap would take a second fsync for every sync, and would still miss a disk that was
rolled back, which the replica has to survive in any case. [A seal](../bugs/l36-a-seal-for-the-last-write.md) has since closed most of it without one.

## Without direct I/O

A file system that refuses direct I/O gets ordinary writes and the same syncs. The tests reach that
path through a device that refuses it, since on Linux 7.3 tmpfs does not. The whole of
`cargo test -p tallyport-store --test disks` was also run once with `TMPDIR` on ramfs, which refuses,
and once on tmpfs. Both passed.

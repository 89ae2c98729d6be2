# The archive costs about 12% of a replica's CPU

**Topic.** The archive.

**Finding.** The archive was allowed 5% more CPU and 5% more p99 than `1a76bef`, and missed both aims when it was added. On a
full machine the added work showed as fewer blocks and a longer wait, and hardly as CPU. Two thirds of it is on threads other
than the replica's main loop.

**Status.** A record of a cost. [At `d58d38e`](../runs/one-machine.md), archive included, replicas spend 9% less CPU than `1a76bef` and
p99 is under a third of that version's, so both aims are now met. Other changes paid for that, and the archive's own cost was
not measured again. The same period's [drills and runs with colluders](../runs/after-the-archive.md) are recorded apart.

**Key numbers.** At full size replicas spent 2% more CPU, and p99 was 16% longer.
[At an equal rate of blocks](#what-each-part-costs) the archive costs about 12% of a replica's CPU. One copy of it takes 197 to
211 bytes a transfer.

**Words.** *Era*: a shard's blocks between two steps back of its block time. *Pooled client*: one client that acts for many
cooperatives, with no gateway.

## How it was measured

Every run has 40 x 7 replicas, 20 million accounts and `clearing` at 50,000 a second, from six pooled clients, all on one 32-core AMD EPYC. That
load keeps 25 of its cores busy, so these times are longer than [earlier ones](../runs/measurements.md). The command is in [crates/lab/docs/measuring.md](../../crates/lab/docs/measuring.md).

## In turn with `1a76bef`

Each run lasted 30 s, and none had a violation. *Waited* is how long the machine's cores waited for their host, in seconds.

| Commit | Seed | Replica µs, old and new | p99 ms, old and new | Blocks a second, old and new | Waited, old and new |
|---|---|---|---|---|---|
| `a60439a` | 721 | 394, 432 | 663, **1,423** | 9.4, 9.8 | 68, 16 |
| `a60439a` | 722 | 423, 434 | 662, 625 | 12.5, 12.1 | 3, 1 |
| `a60439a` | 723 | 422, 430 | 537, 584 | 13.3, 12.3 | 1, 1 |
| `a4fc11a` | 631 | 417, 420 | 460, 592 | 12.1, 10.5 | 18, 29 |
| `a4fc11a` | 632 | 421, 428 | 484, 544 | 12.4, 11.4 | 6, 13 |
| `a4fc11a` | 633 | 423, 433 | 524, 580 | 13.2, 11.5 | 1, 1 |
| `a4fc11a` | 634 | 423, 434 | 639, 673 | 12.2, 11.0 | 2, 1 |

The 2% and the 16% compare the medians of the last four rows. The first new run also had five transfers refused.

**The 2% flatters us.** On a full machine the pace slows until the work fits, so added work shows as fewer blocks and a longer wait, and hardly as CPU.
The new code made a tenth fewer blocks, and wrote 248 MB a second against 207. The comparison also includes every other change since `1a76bef`: links between
entries, backups, and new rules for pace and streams. The next section takes them apart.

One copy of the archive takes 197 to 211 bytes a transfer, or about 330 TB a year at this load. Backups took 0.5 GB more in 30 s.

## What each part costs

Two networks of 2 x 7 replicas ran side by side on one busy machine, so both had the same noise and made about as many blocks. Each played
`tallyport-lab run --workload clearing --rate 2500 --seconds 64 --shards 2 --cooperatives 20 --accounts-per-cooperative 50000 --block-interval-ms 60`.
The figures are for one transfer, from each thread's `schedstat` and `io`. The machine was too busy for latencies to mean anything.

| | `1a76bef` | `fe37b11` |
|---|---|---|
| The loop's CPU | 229 µs | 240 µs |
| Other threads' CPU | 4 µs | 24 µs |
| Other threads' turns on a core | 0.03 | 0.21 |
| Bytes that the loop writes, which are the log | 2,413 | 2,440 |
| Bytes that other threads write | 1,136 | 1,979 |
| Fsyncs | 0.16 | 0.20 |

Two thirds of the added CPU are already on other threads than the replica's main loop. The 2% above was an artefact of the full machine, and the tenth fewer blocks were the true price.

| Part | Costs | Known from |
|---|---|---|
| Seven local copies of each segment | 1,320 bytes. The old ring took about 1,000 | 189 bytes a copy |
| Signed requests, within that | At least 450 bytes, and 0.3% of the loop to copy them | 64 bytes a signature; `perf` |
| The store's copy, and the backup | 190 and about 270 bytes, when seven share a store | The lab's report |
| Links between entries | At most 0.5% of the loop | `perf`: `Table::apply` |
| Laying out a segment | 1% of a replica's CPU | `perf` |
| The backup's reads of the log | Two reads for each block: 148 of the 216 files that one replica's other threads opened in 28 s | `strace` |
| The scrub | One more read of a segment for each that is written, at this load | Its rate |
| Fresh pages, for buffers and the page cache | The largest part of the history's threads | `perf` |

The rest of the loop's 4.5% is spread thinly, over copying, decoding with bounds, and eras.

**What `92177b7` removed.** The backup reads 256 KiB of log at a time. A segment's first upload uses the bytes that were just written, and does not read
them back from the disk. Old blocks are freed outside the lock that the loop needs. In a second run side by side, the history's threads fell from 14.0 to 12.7 µs,
and from 0.130 to 0.089 turns on a core. With that change alone, `fe37b11` still took 172 µs against the 153 of `1a76bef`.

The history's threads also run with a `nice` value five above the loop's. They then waited 60% longer for a core. The loop waited no less, on a machine whose
load was mostly other programs', so that gain is unproved.

**What we did not do.** Direct writes of segments would spare the page cache, but would put a megabyte ahead of a vote's fsync. Keeping signed requests at
fewer replicas would make their segments differ. A scrub that skips what is still on the disk would gain only in a short run.

# The price of the archive, and the runs with colluders at full size

**Status.** [At `d58d38e`](one-machine.md), archive included, replicas spend 9% less CPU than `1a76bef` and p99 is under a third of its, so both aims
are met. Other changes paid for that: the archive's own cost was not measured again. One run of `colluders-and-restarts` there failed no transfer.

**Result at the time.** With the archive, replicas spend 2% more CPU than `1a76bef`, which meets the aim of 5%. Their p99 is 16% longer,
which misses the same aim. [Counted at an equal pace](#what-each-part-costs), the archive costs about 12% of a replica's CPU, so neither aim is met.

Every run has 40 x 7 replicas, 20 million accounts and `clearing` at 50,000 a second, from six pooled clients, all on one 32-core AMD EPYC. That
load keeps 25 of its cores busy, so these times are longer than the README's. The command is in [docs/measuring.md](../docs/measuring.md).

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

The result above compares the medians of the last four. The first new run also had five transfers refused.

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

Two thirds of the added CPU are off the loop already. The 2% above was an artefact of the full machine, and the tenth fewer blocks were the true price.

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

The history's threads also run five steps nicer than the loop. They then waited 60% longer for a core. The loop waited no less, on a machine whose
load was mostly other programs', so that gain is unproved.

**What we did not do.** Direct writes of segments would spare the page cache, but would put a megabyte ahead of a vote's fsync. Keeping signed requests at
fewer replicas would make their segments differ. A scrub that skips what is still on the disk would gain only in a short run.

## A lost gateway, and twin gateways

`--drill lost-gateway --history-mib 1 --segment-kib 256` stops one cooperative's gateway until every replica of its shard has turned its history over
ten times, and deletes its disk. No run had a violation.

| Faults | Commit | The new gateway's first payment | Past entries | Old keys repeated | Failed, of all transfers |
|---|---|---|---|---|---|
| `liars`, 150 s | `da80705` | 0.8 s | 118,410 in 9.8 s | 28,152 in 100 s | 0.16% |
| `amnesia`, 110 s | `a4fc11a` | 1.2 s | 98,205 in 7.1 s | 20,744 in 42 s | 10.1% |

The second run lost 1,100 disks, and filled the machine. Nearly all of its failures were refusals. `--drill twin-gateways --faults liars` at `da80705`
sent 56,672 keys to two gateways that were killed 14 times and wiped 10 times. Each key had one outcome, and 0.76% of all transfers were refused.

## `colluders-and-restarts`

Each run lasted 40 s, and restarted 200 correct replicas.

| Commit | What it had | Over 10 s | Longest wait | Failed |
|---|---|---|---|---|
| `fcf5852` | The [first fix for rejoining](rejoining-among-liars.md) | 271, 251 | 15.1, 13.1 s | 22%, 21% |
| `ef90d05` | A shorter stall after a restart | None | 9.6, 9.4, 8.3 s | 11%, 8.0%, 6.8% |
| `da80705`, `a4fc11a` | [Bounded waits](waits-that-liars-cannot-grow.md), and [streams that go round liars](streams-among-liars.md) | None | 6.5, 6.6 s | 3.5%, 2.1% |
| `34e4666` | An idle stream repeated sooner | None | 8.1, 6.5, 7.3 s | 6.1%, 2.7%, 3.3% |

The last row is worse than the one before. Its seeds differ, and its cores waited 6 to 27 s for their host against 1 to 14, so we cannot say why.

Nearly every failure is a transfer that its client refused unsent, while its shard had five correct replicas. The client's limit takes a short stall for overload.

## The simulator

| Commit | `sim --seed 100000 --seeds 20000` | `sim --gateways --seed 200000` |
|---|---|---|
| `514f0b0` | 8 failed | 7 of 2,000 failed |
| `ee78c8a` | None failed | 2 of 4,000 failed |
| `73dbb20` | None failed | None of 4,000 failed |

One failure was the check's own mistake, and [bugs.md](bugs.md) has the causes of the rest. The last to be fixed, gateway seed 203543, passes partly
because the fix changed its traffic. Under liars and pressure together, a vote can still be late often enough to abort several transfers in a row.

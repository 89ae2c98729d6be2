# A shard makes a block in every slot, and bears each block's fixed cost

**Topic.** What a block costs.

**Decision.** A shard with any work goes on making a block in every slot, with the library's consensus engine. Leaving slots
empty saved few blocks, and lengthened the tail. We removed only the work that could go without adding any wait, and that is
little.

**Status.** In force, but for [quiet shards](blocks-on-demand.md). Partly superseded, by [an engine of our own](an-engine-of-our-own.md) and [blocks on demand](blocks-on-demand.md). **The aims for CPU are missed.**

**Key numbers.** Each replica pays a fixed 2.4 ms for each block, which is three fifths of all CPU at full load. Against
`1a76bef` on one machine, replicas at `d58d38e` take 0.91 of the CPU at 50,000 transfers a second, where the aim was 0.6, and
0.92 at 500 a second, where it was 0.5. The later changes below save 1 to 6% more, and were not timed at full size.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Full vote*: the ordinary two-phase commit.
*Tag*: a MAC authenticator that stands in for a signature. *Engine*: the consensus library, commonware's Simplex. *Deputy*: a
peer that sends a leader's slices from the receiver's site.

## The problem, and how we knew

On one 32-core machine, 280 replicas took 11 cores at 500 transfers a second and 18 at 50,000 (three runs each, in turn with `1a76bef`).
Both make 16.6 blocks a second on each shard. So three fifths of the CPU is a fixed 2.4 ms for each replica and block.

These are shares of the replicas' CPU, by `perf record --call-graph dwarf` during `tallyport-lab run`, on a machine that had much other work.
The first column is of 40 shards at 500 a second. The second is of 3 shards at 3,750 a second, with votes broadcast, before the changes below.

| | Nearly empty blocks | Usual blocks |
|---|---:|---:|
| Sockets, encryption, and waiting for them | 23% | 20% |
| The engine, without its signatures | 18% | 12% |
| Signing and checking votes | 11% | 7% |
| Two syncs | 11% | 11% |
| Decoding, checking and executing blocks, and making them final | 11% | 24% |
| History and backups | 2% | 4% |

No function has 4%. Each replica wakes to cold caches, about seven times a block on one site and seventeen times between sites.

## What was kept

| Change | Commit | Evidence |
|---|---|---|
| Link-time optimization | `cda43f4` | A tenth less CPU |
| A leader accepts slices by their tags, without checking signatures, and no replica checks its own vote | `16a82e2` | Five signatures fewer for each slice, and up to two for each block. Not timed alone |
| The allocator keeps freed memory for 10 s | `84fc04c` | Not timed alone |
| Tag keys are agreed once for both directions. A stored segment is checked only where it differs | `5bea668` | Not timed alone |
| A shard that has nothing to send [acknowledges unasked](acknowledging-unasked.md), with tags | `efe8b87` | At 500 a second, two fifths fewer signatures, and a third to three fifths fewer slices |
| The log [writes zeros ahead](zeros-ahead-of-the-log.md) | `c9977a0` | On a file system with a journal, a sync takes 1.3 ms and not 2.9 |
| The engine gets only votes that could make a quorum | `3212667` | Up to a third fewer votes, in fewer turns |
| Ids are searched from the newest. Watched votes are in one table for each view | `3cfecaf`, `f46f851` | Together they had been 1.6% of the second profile |

The last four rows were timed together, against the same commit without them. Both ran at once, twice, for 20 s with 60 ms blocks.

| Replica µs a transfer | Without | With |
|---|---:|---:|
| 2 shards at 2,500 a second, votes broadcast | 418, 415 | 403, 392 |
| The same, votes through the leader | 377, 395 | 370, 379 |
| 6 shards at 75 a second | 24,335, 24,147 | 24,026, 23,528 |

The tail under faults is as it was, within what seeds differ by. These are means of p99 in ms, and no transfer failed.

    tallyport-lab latency --shards 8 --cooperatives 80 --accounts-per-cooperative 1000 --rate 2000 --seconds 9 --run-up 1 \
        --clock-error-ms 15 --set block_interval_ms=60 --round-trip-ms MS --faults NAME --seed N

| | Without | With |
|---|---:|---:|
| `leader-churn`, `liars`, `colluders` and `--mishaps site-cut`, at 0 and 20 ms, seeds 11 to 13 | 228 | 231 |
| `liars` at 20 ms, seeds 21 to 32 | 360 | 332 |
| `liars` at 0 ms, the same seeds | 172 | 176 |
| `leader-churn` at 0 ms, the same seeds | 208 | 210 |

## What lost

**Leaving slots empty.** In `8a94e27` a block with fewer than six requests and messages was not followed by another in the next slot,
and a heartbeat did not count as work.
We had guessed that this would save two fifths of the blocks at 500 a second. But half of the cross-shard transfers then take the full vote, so most slots have work.
Senders could no longer tell who leads, and a failed leader was waited for as long as an idle one. The command is [that for acknowledgements](acknowledging-unasked.md#what-changed), with `--rate 500 --seconds 16 --run-up 8`.

| | Every slot | Empty slots |
|---|---:|---:|
| fsyncs a second | 9,303 | 7,659 |
| Slices passed on, a second, at 20 ms | 306 | 2,078 |
| p99 on one site: healthy, and under `leader-churn` | 219, 352 | 218, 425 |
| p99 at 20 ms: the same | 282, 497 | 331, 499 |

**Keeping freed memory for two minutes** (`MIMALLOC_PURGE_DELAY=120000`). Over 135 s a replica took 20,000 page faults and not 36,000, and 221 µs a transfer and not 226.
But it held 25 MB more. It may pay on machines where a new page is costly: on separate virtual machines, new pages were about an eighth of a replica's CPU.

## Not built

| Option | Might save | Why not |
|---|---|---|
| An engine of our own, without tasks, queues and a journal of files | A tenth | It would trade a library that others review for code that nobody has. |
| Votes to finalize go to one replica in each site | 18 of a block's 84 packets | Clients, sources and deputies would all have to prefer that one, and its failure would reach the tail. |
| One replica in each site gathers all shards' proofs | A fifth of all writes | It must wait for the slowest shard, and all shards would share its failures. |
| One sync a block | 5% | A replica that might have voted to finalize may never vote to nullify. After a power cut a shard could be stuck in one view. |
| Tags in place of signatures on votes | 7% | A liar could give some replicas a quorum that they cannot show to the rest. |
| The accounts' tree less often | 3% | Every read needs a fresh root, and few changes share a path. |

## Growth

    tallyport-lab latency --round-trip-ms 20 --workload uniform --accounts-per-cooperative 1000 --block-interval-ms 60 --seconds 3 --run-up 2 \
        --shards S --cooperatives 10S --rate 1250S

| For each transfer | 40 shards | 142 shards | Ratio |
|---|---:|---:|---:|
| Writes | 2.49 | 3.17 | 1.27 |
| Of those, slices between shards | 0.34 | 0.76 | 2.27 |
| Bytes | 6,723 | 11,150 | 1.66 |
| Replicas' wake-ups | 1.50 | 1.61 | 1.07 |
| Replicas' signatures | 1.74 | 1.92 | 1.10 |
| p99, ms | 165 | 166 | 1.00 |

These are counts in the simulator, and not CPU. They suggest that 142 shards cost somewhat more than the 1.15 times that was the aim. At 142 shards nearly every credit has a slice
of its own, and many have an acknowledgement too, so further shards would add little. [Relays](a-thousand-shards.md) would save those packets, and add a crossing.

## Wrong guesses

- We believed that replicas checked eight signatures for each transfer, as `latency` said. Its clients did not tag their requests, as real ones do (`a54b8d9`). The true figure is two.
  The counts of replicas' signatures in earlier entries are too high by about six.

# The executor keeps its drafts, and touches less memory

**Topic.** What a block costs.

**Decision.** A block still executes into a draft. Its lists are sized ahead or lie inline, streams share their batches, a leg is routed by one small table, and hashes stream through the lanes without being gathered or sorted. A flat executor without drafts was not built.

**Status.** In force. No header, root or snapshot of format 2 changes.

**Key numbers.** Executing a block of the brief's load takes **0.77 to 0.88** of the time, which is 3 to 5% of a replica's CPU by estimate. One shard's highest rate with p99 under a second is **1.14** times that of `76339acc`, and **1.16** times with `national`'s crossing. **The aim of 1.5 is missed.**

## The problem

[The study of costs](what-a-transfer-costs.md) gave the ledger a third of a transfer's CPU, against a floor of 20 µs, and guessed that a flat executor would save 40 µs.

`cargo run --release --workspace --example cold` now plays that study's block: 75 requests, of which 30% pay one to three other shards, and about 25 slices. This is its profile before the changes, in thousandths of decoding, checking, executing and finalizing.
The machine had no counters, so there are no counts of instructions.

| Work item | Thousandths | Of which |
|---|--:|---|
| The accounts' trees: fetching, overlaying and applying | 180 | 43 fetch siblings, and 33 write the table |
| BLAKE3 itself | 135 | |
| Rules | 180 | 33 look cooperatives and covers up, and 22 allocate or grow lists |
| Streams and leases: copying, dropping, sending and taking | 80 | 37 copy and drop |
| The trees of decisions and entries | 90 | |
| Decoding, checking and dropping the inputs | 105 | |
| Finding and copying accounts | 50 | |
| Roots of the books, heads, residents and the catalog | 50 | |
| The rest: digests of inputs, copies for history, ids | 130 | |

**Drafts are not the cost.** Copying the books and dropping the old ones is 6%, and what follows the number of shards is about an eighth. The rest is spread over thirty places, each of which waits for a few cache lines.

## The limit

Format 2 fixes about 4,700 hashed blocks of 64 bytes for such a block, which take 50 to 80 µs in full lanes. Its 160 changed pages make it read and write about 2,100 scattered cache lines twice over, which takes 40 to 130 µs with the misses overlapped.
So no executor of this format takes less than 100 to 200 µs, where this one took 800 to 1,100 on the same machine. Getting near that needs requests that are never decoded into structures, and changes in place with an undo log.
Both would rewrite every rule, and every reader of a state that is not final.

## What changed

The shares are roughly those of the code that each change touches, from the profile above. **The changes were timed only together.**

| Change | Commit | Its code's thousandths before |
|---|---|--:|
| Values wait in a buffer for others of their length, and are not sorted. Pairs and blinds stream through the lanes. A small tree is one list. Entries' groups keep only their roots. A heavy block's levels are hashed in halves | 63eb0905b | 190 |
| A draft shares each queue of batches by one pointer. Windows and leases lie inline. Links are hashed side by side. The books are hashed without lists of summaries | 283ccc659 | 100 |
| A cooperative's shard, slot and suspension take 8 bytes. A cover's first run lies beside its pointer. A transfer is split without a tree. Entries and ids get their room ahead, and entries are not copied | a005a5f60 | 95 |

These are µs to execute a block, with the two programs side by side on the same cores of a Xeon that many builds were sharing. Both had one unit of code for the ledger and the protocol, and no link-time optimization.

| `cold` with | Before | After |
|---|---|---|
| `--replicas 1 --blocks 300 --members 20000` | 978, 931, 984 | 860, 814, 754 |
| The same with 150 blocks, earlier | 682, 788 | 649, 628 |
| `--shards 1 --replicas 1 --transfers 6000 --crossing 0`, without workers | 26,039, 20,605, 25,813 | 22,709, 19,985, 21,731 |

The last row's later program also takes its requests' digests from the checks. No network was run with and without these changes alone.

## One shard's ceiling

`scripts/measure` on a quiet virtual EPYC of 32 cores, with plain builds in turn. The new program had the three changes, and did not yet encode a block only once. Each rate was tried once. A figure is p99 in ms, or the share that failed.

| Load | `76339acc` | New |
|---|---|---|
| `--shards 1 --seconds 8` | 170,000: 542. 191,000: 399. **202,000: 474.** 207,000: 1.9%. 212,000: 1,233 | **230,000: 798.** 237,000: 4.7%. 244,000: 1.7%. 259,000: 5.3%. 288,000: 16% |
| `--shards 4 --workload national --seconds 12` | 100,000: 118. 125,000: 304. **140,000: 438.** 156,000: 3.8% | 130,000: 364. **162,000: 583.** 182,000: 5.7%. 202,000: 63%, while the host took 7 cores |

At the ceiling the busiest loop had a whole core, and the machine used 13 of its 32. With `national` one thread of the lab's clients was full too, and at 182,000 so was a thread of history. These are the thousandths of a saturated loop at 7cee1f0d, on the Xeon.

| Work | Thousandths |
|---|--:|
| Executing: the rules 180, the accounts' trees 110, finding accounts 67, and the rest | 420 |
| Sockets and cipher | 130 |
| Decoding plans and frames | 100 |
| Making blocks final, settling the mempool and dropping blocks | 85 |
| Adding up the same requests' weights again | 45 |
| Checking inputs | 45 |

A rate of 1.5 times needs a third of that loop gone. No item gives it. The way is to execute on a thread of its own while the loop reads and decodes, and to hash entries while the rules still run.

## What did not pay

| Idea | Result |
|---|---|
| Touching a long frame's requests and accounts again just before it runs | 0.98 to 0.99 of a heavy block, in three pairs of runs. It was not kept |
| Storing only every second level of the accounts' trees | On paper it reads as many cache lines, and hashes half as much again |
| Keeping unacknowledged batches outside the books, as ids are | It could save under 3% of the ledger, and snapshots, audits and moves would all need the overlay |

Workers now list a heavy block's co-signed requests, and hash its frames beside the catalog. Both were about 1% of a loop, and the gain was not measured.

## Wrong guesses

- **That these changes would save a quarter.** They saved about a sixth. An allocation costs the first miss on its memory, and a list that lies inline has to be fetched too.
- **That a profile without inlining would do.** An incremental build has 256 units of code, so it shows calls that the product does not make.

# The giant's slowest loop is its relay's, and it waits for a core more than it is full

**Topic.** What a block costs.

**Decision.** In a heavy block a worker checks the co-payers' signatures ahead of execution. A relay checks the paths of its proofs side by side, and keeps its commits in a hash table.

**Status.** In force. It follows [a busy shard's workers](a-giants-shard.md).

**Key numbers.** With one cooperative sending a third of 100,000 a second and two replicas of every shard down, no transfer failed, and p99 was **391 ms with these changes and 348 without**. That is one run of each, so no gain is shown.

## The problem

The giant's shard sets the tail of `national`, and with two replicas down every vote needs its slowest loop. Earlier runs on one machine had failed 3 to 8% of their transfers.

## Measurements

`tallyport-lab run --workload national --rate 100000 --seconds 18 --faults two-down --seed 4`, with 40 shards and the lab's own clients, on a quiet virtual EPYC of 32 cores. The new program is 5c0922b2,
and the old is the same with these commits and those of [one loop](one-loop.md) reverted. The whole machine was being profiled during the new one's run, and not during the old one's.

| The giant's shard, at the peak | Old | New |
|---|--:|--:|
| Its busiest loop has a core; waits for one, % of the time | 39; 12 | 37; 19 |
| The other four have a core, % | 26 to 35 | 26 to 33 |
| From one block to the next, ms: median; 90th percentile | 77; 92 | 77; 95 |
| From the leader's choice until it has executed its block | 19; 31 | 22; 44 |
| Until the last follower has | 26; 46 | 31; 71 |
| Until the block is final everywhere | 46; 73 | 48; 113 |
| All transfers: p50, p99 | 152, 348 | 151, 391 |

So on this machine no loop is near full. Half of a block's time to finality is its execution, which takes a third to a half longer than it need because the thread shares its core.

| Thousandths of a loop, in the new program | The relay | The other four |
|---|--:|--:|
| Executing blocks | 280 | 361 |
| Checking their inputs, and certificates | 66 | 96 |
| Sockets and cipher | 183 | 140 |
| Decoding | 85 | 97 |
| Taking other shards' proofs, and awaiting them | **111** | 10 |
| Making blocks final, without that | 62 | 88 |
| Looking up decisions for relays and clients that ask again | 32 | 25 |
| Choosing a block | 21 | 27 |

## What each change gained

The earlier shares are from profiles of three or four shards on a crowded Xeon, so they are not strictly comparable.

| Change | Share of the loop before | After |
|---|--:|--:|
| A worker checks co-payers' signatures | About 4.5% | 1.2%, where the worker was late |
| The relay checks paths side by side, and makes four allocations fewer for each commit | Not isolated | 11%, of which the paths are half |

## At a distance

On separate machines [54% of the giant's transfers were refused](../runs/the-time-of-the-main-job.md) beside idle cores, and the default `stream_weight` was suspected. With that default the simulator now refuses none:

    tallyport-lab overload --workload national --rate 100000 --seconds 6 --until 6 --speed 450000 --gateways 3 \
        --round-trip-ms 20 --shards 40 --cooperatives 400 --accounts-per-cooperative 2000 --seed 7

Its p99 was 264 ms, in one run. The client's window had been replaced in between, and the simulator has no TCP, so either of those may have been the bound.

## What is left

- **The relay's check of paths** stops only a careless liar, since one that makes up a header too is found out by the client. Checking a sample would save 5% of the slowest loop, and let the lab's liars delay more transfers.
- **Decoding a plan and encoding it again for the log** are 6%, and on every block's path. They go when blocks stay bytes.
- **Writing a plan to six links** takes the leader about 2 ms before it starts to execute, by estimate. Workers could share that.
- **The serial part of execution** is 18% of a loop, and no thread can take it over.

# A busy shard's loop gets three workers, and a cooperative's share is a rate

**Topic.** What a block costs.

**Decision.** Three [workers](../../crates/protocol/src/threads.rs) help the loop with a block of 2,500 legs or more. A block may grow to 32,768 legs as its predecessors do, and one cooperative may have 250 legs for each millisecond.

**Status.** In force. It follows [the earlier ceiling](one-shards-ceiling.md).

**Key numbers.** A saturated shard commits **2.1 times** what `02298fda` does: 202,000 to 211,000 a second against 88,000 to 103,000. The aim of 2.5 times is missed.
Every run below had failures, so the highest rate without one, by which the bar is set, is not shown here.

## The problem

One thread did all of a shard's work, and no cooperative got more than 4,000 legs of a block. At 60 ms a block that is 30,000 transfers a second, and the giant of `national` sends 50,000.

In a profile of `0d21881e` at its ceiling, execution had 53% of a replica's CPU, making blocks final 7%, links 7%, decoding 3% and history's own thread 11%. Execution mostly waited for memory.
A transfer made about 14 lookups in hash tables that did not fit the core's cache.

## Measurements

`scripts/measure x --shards 1 --seconds 10 --rate R`, in turn on a quiet AMD EPYC of 32 cores, with seeds 1 to 3 and at most 0.1 cores stolen. The old version had `least_legs_per_s=40000`.
The new one is 0137ffba without its last merge, with a few timestamps written for each block. It includes our own Simplex. No run had a violation.

| Version | Offered | Thousands committed a second | Failed, % | Replicas' µs a transfer |
|---|--:|--:|--:|--:|
| `02298fda` | 120,000 | 101, 103, 88 | 13, 12, 23 | 63, 61, 71 |
| | 150,000 | 97, 97, 90 | 31, 30, 35 | 62, 63, 69 |
| | 200,000 | 93, 95, 91 | 48, 47, 49 | 66, 64, 68 |
| New | 240,000 | 203, 211, 202 | 7, 4, 6 | 51, 42, 44 |
| | 300,000 | 207, 172, 176 | 19, 29, 29 | 53, 69, 68 |
| | 380,000 | 180, 175, 184 | 41, 43, 38 | 69, 72, 66 |

The lab's clients were a limit too. With a window of 12,000 they refused 5% of 200,000 a second while the median wait was 45 ms. They now get a second of their busiest cooperative's traffic. The old lab does not.

**The giant is not carried yet.** On the same machine `national` at 150,000 a second on three shards failed 2.4%, 2.1% and none, the last with a p99 of 1,059 ms.
Its share stayed at the least until the room passed 14,000, so the room now grows from the first heavy block. In the simulator that took failures from 13,836 to 12,125 of 338,631, with replicas under half busy and some other merges between the two runs:

    tallyport-lab overload --workload national --rate 150000 --seconds 4 --until 4 --speed 600000 --gateways 4 \
        --round-trip-ms 50 --shards 4 --cooperatives 40 --accounts-per-cooperative 5000

No one limit explains the rest. Each row is one such run with one change, and none was kept.

| Change | Failed | Longest wait, s |
|---|--:|--:|
| None, at b6a8e1d0 | 12,121 | 5.5 |
| Nine times the share | 14,244 | 5.7 |
| A room that grows twice as fast | 11,017 | 5.0 |
| Frames are passed to the next leaders from a queue 30 times as long | 7,117 | 5.3 |
| Four times `queue_weight` | 5,467 | 5.0 |
| Four times a stream's first window. 1,252 of these were aborted | 5,158 | 6.5 |

So the share no longer holds the giant back. In a trace of its shard, full blocks of 13,000 to 17,000 legs alternated with much smaller ones, down to 54.
Our guess is that a client sends a slot's frames to that slot's leaders, so one who builds ahead lacks what did not fit. Handing that on, with a longer queue, is the next thing to try.

## What changed

Gains by themselves are known only roughly. They were taken beside builds that held every core, where one binary committed from 19,000 to 167,000 a second.

| Change | By itself |
|---|---|
| A block copies its accounts into one list in the order of need, and reads the table and its ancestors in the order of address | Finding, checking and editing accounts fell from 12% of the profile to 7% |
| Ids that are out of order lie newest first in their tree, and one above all others needs no search | Admission fell from 3.0% to 0.7% |
| Ids' chains are hashed at the end, one link of each in a register | Not timed |
| Workers hash entries, decisions, ids and inputs while the loop hashes accounts, and apply a final block's parts side by side | With the rows above, 167,000 to 187,000 a second, one run each |
| The loop is one of the pool, and takes back what no worker has begun | Not timed. Before, it had to wait for a worker that found no core |
| Blocks of up to 32,768 legs | No gain was shown on one machine. They are for blocks that are 60 ms or more apart |

**A light shard gained nothing that we could measure.** At 15,000 a second a transfer cost 85, 96 and 78 µs before the first four rows, and 98, 90 and 90 after, at 19 to 34 blocks a second on a full machine.

## The roofline, and what is left

From one leader's choice to the next takes about 5 µs a transfer: 0.5 to choose, 0.6 to encode and send six copies, 0.2 to decode, 2.4 to execute, and 1.3 for the votes and for making an earlier block final.
The commit protocol itself, which must be serial, is about 0.6 µs. So the roofline is over a million a second, and the chain of steps is the limit.

Links, decoding and clients' proofs are still on the loop. Together they are a fifth of its time. A plan that named its parent by that one's plan, and not by its header, could leave before the parent had been executed, and take 1.3 µs out of the chain.
Far beyond the ceiling, questions about lapses had history's thread decode whole segments, at 27% of a replica's CPU in one profile.

Frames still do not stay bytes. On 40 shards, decoding, cloning and encoding them again were 6% of the profile together, so we left that.

## Wrong guesses

- **A larger room, and nothing else.** A block was full only at three quarters of its room, so none was, and no leader built ahead. That weight is now fixed.
- **The whole room from the first block.** Two tests of slow shards then failed. The room now starts at 12,288.
- **A share of two thirds of any block.** One flood could then have blocks follow each other without a pause. A rate cannot.
- **Sending the plan to the next leader first.** It had it about 4 ms sooner of 55. Three tests in `overload.rs` failed with it, and passed once it was taken out and dea1c873 merged. We did not find out which did it.

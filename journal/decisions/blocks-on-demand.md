# A shard with little work makes its blocks on demand

**Topic.** What a block costs.

**Decision.** On one site, a block with fewer than eight transfers is followed only when there is more work, or a heartbeat is due. The leader waits three quarters of an interval from the first
of that work. A replica whose work has waited longer *prompts* the others, and their wait for the leader starts then. The heartbeat stays 200 ms.

**Status.** In force. It supersedes [a block in every slot](the-fixed-cost.md). The variants, with their switches, are in `89094106`.

**Key numbers.** At 500 transfers a second on 40 shards there are 0.71 times as many blocks, and p99 is 199 ms and not 222, in the simulator.

## The problem

At that rate a block costs about the same whatever is in it, and every slot had one. [Leaving slots empty](the-fixed-cost.md#what-lost) had lost before, since it lengthened the tail under faults.

## Each step

    tallyport-lab latency --shards 40 --cooperatives 400 --accounts-per-cooperative 100 --rate 500 --seconds 14 --run-up 4 --round-trip-ms 0

| Each row adds to the last | fsyncs a second | p50, p99 ms | p99 under `leader-churn`, seeds 0 and 1 |
|---|--:|--:|--:|
| A block in every slot | 9,318 | 46, 222 | 352, 322 |
| Empty slots, and prompts (a run of 12 s) | 8,728 | 46, 227 | |
| Standing votes, their answers and heartbeats are no work, unless the shard is idle | 7,306 | 46, 229 | 389 |
| 45 ms from the first work, and not the next slot | 6,628 | 49, 202 | 410 |
| A prompt also hands the work to the next leaders | 6,606 | 49, 200 | -, 361 |
| A light block's slice goes to two replicas, if it has a transfer | **6,610** | **49, 199** | **271, 261** |
| Instead, 55 ms, with one copy | 6,035 | 59, 234 | -, 377 |

Under `liars` p99 went from 456 to 341 ms, and fsyncs from 10,785 to 7,683. Frames fell only from 46,700 to 38,400 a second, since senders guess the next leader less well.
The second copy was not tried with a block in every slot, where it would probably shorten the tail too.

## On real processes

    scripts/measure NAME --shards 8 --rate 100 --seconds 8 --seed 2 --set block_interval_ms=60

Each shard then has what it has at 500 a second. The two ran in turn, on a machine that builds kept full, with no steal and no violation. They differ by [the engine](an-engine-of-our-own.md) and by other changes too.

| | Replica µs a transfer | Blocks a second | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| `0d21881e` | 19,338; 18,026; 17,364 | 16.0, 16.1, 16.0 | 61, 61, 59 | 251, 238, 230 |
| About `67087828` | 11,234; 10,558; 9,610 | 10.5, 10.4, 10.4 | 63, 63, 60 | 259, 253, 240 |

That is 0.57 times the CPU, so the bar of a half is missed, and the simulator's shorter p99 did not show. At 40 shards the machine was too full to tell anything: both fell to 6 to 9 blocks a second.

With a build of `7fe888fa` the lab's closing audit got no answer in time, in every run, though `tallyport audit` passed on the same network. That was also so in step. It was gone at `67087828`, and we did not find its cause.

## Not between sites

At 20 ms, waiting 45 ms took p99 from 284 to 395. Keeping to the slots gave 292, and 412 against 492 under `leader-churn`, for 0.78 times the blocks. But p50 rose from 85 to 90, and gateways time
their frames by a steady beat. So shards that are in step still follow any work with a block. They do prompt after an idle one.

## Wrong guesses

- We expected 20 pieces of work a second in each shard, and so 0.56 times the blocks. There are 28, since nearly every transfer across shards takes the full vote at this rate. There were 75 more a second that only
  kept standing votes up, and until those could wait, nothing was gained.
- We took the longer tail for the wait for a failed leader. It was mostly slices that had gone to one paused replica, and that only the sender's next block repeats.

## Not built

A longer heartbeat. It would gain nothing at 500 a second, and the pulse, the clocks' readings and the copies of a silent stream all count on one of 200 ms.

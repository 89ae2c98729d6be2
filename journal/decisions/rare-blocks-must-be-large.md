# Blocks that are rare for want of CPU must be large

**Topic.** Format 2.

**Decision.** A block may take [50 ms](blocks-of-fifty-milliseconds.md) to execute, and also half of the time by which the interval has grown beyond a block's latency (`dea1c873`).

**Status.** In force. By itself it removes about two thirds of the failures on 20 cores, and not all. The one rule that removed them all loses a surge.

## The problem

Under `liars` on 20 cores, up to 3.7% of transfers [failed](../runs/the-main-job-in-format-2.md#after-blocks-were-sized-by-their-time), where none had before two commits changed four rules.
`eee9a995` has a switch for each. A quiet machine ran `scripts/measure --faults liars --cores 20`, with at most 0.2 cores stolen.

| Failed, and the longest wait | Seed 8501 | 8502 | 8503 |
|---|---|---|---|
| `0d21881e` | 5.04%, 12.8 s | 0.14%, 6.6 s | None, 5.4 s |
| **No limit by execution time** | **None, 4.9 s** | **None, 4.3 s** | **None, 4.6 s** |
| Clients renew attempts as before | 2.44%, 9.5 s | 0.36%, 8.2 s | None, 3.1 s |
| Clients' packets may be rarer, as before | 18.3%, 16.1 s | 1.56%, 9.8 s | None, 4.2 s |
| Silent leaders lengthen the wait, as before | 5.50%, 12.3 s | None, 6.3 s | None, 3.6 s |
| `0d21881e` with only the rule in force, in a later sitting | 1.76%, 10.2 s | None, 4.3 s | None, 3.1 s |

So the cause is the limit. It goes by the clock, which includes the wait for a core. Yet a machine that is short of cores needs large blocks, since they cost least.

## Options

The limit exists for a surge of ten times the capacity, which `a_surge_on_a_starved_machine_*` simulates. That test wants every answer within 10 s, and a p99 under 600 ms in the sixth second after the surge. Each row is one run.

| A block's size goes by | Longest wait | p99 in that second |
|---|---|---|
| 50 ms by the clock | 7.1 s | 286 ms |
| 50 ms on a core (`c6c64df7`) | 14.7 s | Never. Nothing commits for four seconds |
| 100, 150 and 250 ms by the clock (`e61d5543`, as are the next two) | 9.2, 10.5 and 15 s | 1.7 s, 3.0 s, never |
| 50 ms and half of the interval's growth, or all of it | 8.0 s, 9.2 s | 1.2 s, 3.0 s |
| Growth for as long as latency is under a target, of 150 to 600 ms | Three quarters or more get no answer | Never |
| **50 ms, and half of the growth beyond the latency** | Passes | Passes |

The last came from a log of each leader's room, on 12 real shards held to 5 cores. The busiest shard's blocks were final in 40 to 120 ms but came every 200 to 300, and filled their room.
So that shard was idle for most of each interval. In a surge the latency is the longer of the two, and the rule adds nothing.

## Wrong guesses

- **That a wait for a core should not count.** It is the obvious fix, and was written first. But where every replica is slowed alike, only the clock knows that a block will take seconds.
- **That latency could steer the size.** It is known several blocks late, and by then they are too large to become final.

# A queue of requests must not slow the shard that drains it

**Topic.** Overload and floods.

**Decision.** A client sends a request again only when the order of decisions suggests that it was lost, and not when it is
merely late. A replica passes on no request that must queue, and waits longer for leaders while its own loop runs late. A full
shard allows half a second of queue, and not a whole one. Before, a burst on a starved machine filled the replicas' time with
copies of requests.

**Status.** In force, but for [its waits](a-view-ends-by-agreement.md) and [its allowances](a-queue-for-each-cooperative.md), which are gone. **Starved machines still miss the promise of
10 s** in some runs.

**Key numbers.** Each request had been copied 11 times. In [the final runs](allowances.md#figures) on starved machines, 4 of 10
had a wait of over 10 s, where all 10 had before. The longest wait fell from 18.1 to 13.4 s.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit.

## The problem

We ran `run --workload clearing --rate 2500 --surge 12 --seconds 16 --shards 4 --cooperatives 40 --clients 40` in a debug build, on four cores that much
other work shared. [The client's old rules](a-queue-in-the-client.md) kept the 10 s in 5 runs of 5. The first version of allowances
broke it in 8 of 10, at worst with almost no commits until the surge ended.

The simulator did not show that until its replicas shared cores (`--cores`). It then had two seconds without a commit, and waits of 12.3 s. In a
profile of real replicas, signatures were under 2%, and most of the time went to copies of requests. The queue was slowing down the shard that had to drain it.

## What changed

A time with no other name is the longest wait of a transfer.

| Cause | Change | Evidence, from the simulator unless it says otherwise |
|---|---|---|
| Everything became late at once, and was all sent again | A client [goes by order](../../crates/client/src/core/progress.rs), and not by time (`240566e`) | 12.3 to 11.2 s |
| Leaders were given up on for being as slow as their followers | Waits grow with the replica's own lag (`ebf9703`) | 12.3 to 10.1 s, and 9.3 s with both |
| A second of queue outlasted leases and deadlines once the shard slowed | A full shard allows half a second (`ad14839`) | In a fall to a quarter 10.8 to 8.1 s, and 428 aborts to 8. On real processes 29.0 to 13.0 s, with the next row |
| The interval between blocks rose to 415 ms, and drained by the block | At most eight intervals (`ebf9703`) | p99 7 s after a surge: 554 to 49 ms |
| Each copy of a request was passed on to two more replicas | What must queue is not passed on (`f2591a4`) | 11 copies of each request before. 9.1 to 7.7 s |
| `least_legs_per_s` was 8,000, which is more than 40 shards on 32 cores can be sure of | 4,000 (`ad14839`) | 9.3 to 7.5 s. Healthy p99 at 20 ms went from 194.9 to 195.5 ms |
| Requests were passed to leaders that had already built their blocks | They go one further (`f2591a4`) | A flood's neighbours: p99 555 to 417 ms |

The first version's argument for the 10 s was also wrong. It left out the bursts that other homes may send, and applied home's spare room to another shard's speed.

## What lost

These were tried in a working copy, and their code was not committed.

- *Larger blocks while a replica lags*, to spread their fixed cost: 8.6 to 10.3 s.
- *Three quarters of a full block for other shards' messages*: fewer aborts, but 9.8 to 10.6 s, and 8.5 to 9.1 s on real processes.
- *`least_legs_per_s` of 2,000 or 1,000*: no better than 4,000 in six real runs each. What is earned grows too, until four blocks have said that the shard is full.
- *Probation for a cooperative that overflows its queue.* In the simulator its neighbours were back to normal 2 s into the flood. On real processes a fifth of all
  transfers were still refused, against a quarter, since reading and refusing the flood takes the machine. It could also catch an honest client after an outage.

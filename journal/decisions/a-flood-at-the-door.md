# Each cooperative had a quota of reads, and a flooder's connections are read more slowly

**Topic.** Overload and floods.

**Decision.** Each replica rate-limited a cooperative's reads to 4,000 a second. A cooperative whose requests are repeats, or
find no room, has its connections read more slowly, so that TCP holds the flood back.

**Status.** In force, but for [the quotas](one-scheduler.md). Reading a wasteful sender more slowly stands. The quotas were replaced by
[one scheduler](one-scheduler.md).

**Key numbers.** During one cooperative's flood its neighbours' p99 fell from 2,139 ms to 689 ms with the quota. With slower
reading it was 199 ms, against 198 ms before the flood. Each figure is one run, on a machine whose speed varied.

**Words.** *Lane*: one cooperative's queue in the mempool.

## The problem

One cooperative sends each replica of the busiest shard 20,000 transfers, as many
retries and as many reads a second (`--flood`). Separate queues kept the flood from taking other
cooperatives' room in a block, but their p99 still went from about 300 ms to 2,100 ms.

## How we knew

The profile had 0.6 of a core in proving retried ids again from history, and reading
the code gave the rest. Five of the seven replicas passed every copy on to the next two proposers, and
nothing limited reads. All of that is work before any block is chosen, and votes queue behind it.

## What changed

- A cooperative's reads and lookups have a quota of 4,000 a second at each replica (`quotas.rs`).
- Requests are not passed on while their lane holds more than a block usually takes. Every replica
  leads within seven blocks, so the copies bought nothing.

In one run each, at full size, the neighbours' p99 during the flood went from 2,139 ms to 689. The first
run had a profiler on. [The runs at full size](../runs/measurements.md) have the final figures.

**Not chosen: a smaller share of each block for the flooder.** The flooder still commits about 14,000 transfers a second, and the
machine pays for them. But nothing tells a flood of valid transfers from a big cooperative's busy hour,
and [one shard at its ceiling](one-shards-ceiling.md) needs 2,000 transfers a block for its largest cooperative.

## Refusing is not free

The neighbours' p99 still rose by up to 2.6 times, and on a full machine they were refused. The flooded
replicas each had a third of a core, which is all that a crowded machine gives anyone. In 15 s they said
"busy" 1.7 million times, each time after reading, decrypting and decoding the request.

So a replica now stops reading. A request that is not new or has no room, and a read beyond its quota, cost
their sender 100 µs on [the rate limit](charging-by-the-clock.md) that its links already had, and TCP does the
rest. A client that heeds "busy" and retries as ours does stays under the 10,000 a second that this allows.

| Seed 1303, 30 s, one run each | Neighbours' p99 before and during, ms | The flooder's commits | Peak RSS |
|---|---|---|---|
| Refusing (`f743f99`), in a slow minute | 270, 651 | 223,245 | 140 MB |
| Not reading, in a quick minute | 198, 199 | 41,000 | 86 MB |

There are [more runs](../runs/measurements.md). A flood of new, valid requests that all find room is not slowed: it is a big
cooperative's busy hour, and gets its share of each block. We thought of shrinking the share of a
cooperative whose lane has overflowed, and did not, since what is already in that lane is promised an answer in 10 s.

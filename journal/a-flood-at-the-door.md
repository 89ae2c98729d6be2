# A flood at the door

**The problem.** One cooperative sends each replica of the busiest shard 20,000 transfers, as many
retries and as many reads a second (`--flood`). Lanes and shares kept it out of the others' place in a
block, and their p99 still went from about 300 ms to 2,100.

**How we knew.** The profile had 0.6 of a core in proving retried ids again from history, and reading
the code gave the rest. Five of the seven replicas passed every copy on to the next two proposers, and
nothing limited reads. All of that is work before any block is chosen, and votes queue behind it.

**What changed.**

- A cooperative's reads and lookups have a quota of 4,000 a second at each replica (`quotas.rs`).
- Requests are not passed on while their lane holds more than a block usually takes. Every replica
  leads within seven blocks, so the copies bought nothing.

In one run each, at full size, the neighbours' p99 during the flood went from 2,139 ms to 689. The first
run had a profiler on. [measurements.md](measurements.md) has the final figures.

**Not chosen: a smaller share.** The flooder still commits about 14,000 transfers a second, and the
machine pays for them. But nothing tells a flood of valid transfers from a big cooperative's busy hour,
and [one shard at its ceiling](one-shards-ceiling.md) needs 2,000 a block for its largest.

# Hyperscale is limited by a timer, cryptography and locks, and not by its threads

**Topic.** Other systems.

**Finding.** Hyperscale, an earlier sharded ledger, was suspected of being capped by its blocking threads and one gossip lock.
Measured, its limits were a gossip timer, cryptography in pure Java, and locks that are held over three blocks. So Tallyport has
no gossip, one certificate a block, and holds on amounts in place of locks.

**Status.** Record. In force. The figures are of two other projects, and the commits cited are theirs.

**Key numbers.** Hyperscale did 713 transfers a second, and 1,482 with only that timer shortened. With one hot payee, 3 of 500
transfers committed. hyperscale-rs did 1,299 a second, with a p99 of 4.3 s.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit.

## The suspicion

The suspicion was that Hyperscale is capped by blocking threads per connection and by one global
gossip lock. Both are in its code, and neither was the limit. Had we believed it, we would have built
a faster network layer around the same commit protocol.

All figures here were measured before this repository's first commit, in short single runs on a shared
32-core machine, and are good to about 30%. No command here reproduces them.

## Hyperscale (Java, `c99e84d`)

Run on 8 cores, with 2 shards and 75% of transfers crossing them. The threads limited nothing at the
7 peers tried. The lock was waited on for 0.05-0.3 s per node in 35 s, and gossip and network together
took 1.5% of the CPU. What did limit it:

| Finding | Evidence | What we do |
|---|---|---|
| A timer. Gossip fetched 64 items per peer per 50 ms. (Its head has quotas instead.) | With 2 nodes a shard and Ed25519 off, 713 transfers/s. Shortening only that timer gave 1,482. | No gossip. Work goes straight to the next proposers, and shards exchange whole batches. |
| Then cryptography in pure Java. | 70% of CPU samples: Ed25519 32%, BLS 38%. With 4 nodes a shard, 365 transfers/s at 21 CPU-ms each. | One certificate per block covers everything. Ed25519 is checked in batches, at 4.7-7.3 µs a signature; one BLS check took 1,043 µs. |
| Locks, held over three blocks. No tuning fixes this one. | With one hot payee at 10 transfers/s, 3 of 500 committed. | Holds on amounts. Credits commute, and nothing waits. |
| Each shard times out by itself, even after voting. | In one run with a shard paused for 42 s, 123 transfers committed on one shard and timed out on the other. | Only home times out. |

## hyperscale-rs (`0b4c176`)

Run as 2 shards of 4 on 10 cores, 30% cross-shard, with 25 ms added to each message, and patched so
that it would split into shards: 1,299 transfers/s, p99 4.3 s, 6.6 CPU-ms each. It has neither the
threads nor the lock, and it reserves amounts, so a hot payee does not hurt it.

| Finding | Evidence | What we do |
|---|---|---|
| Proposing filters the whole backlog again. | Offered 1,800/s, it fell to zero and had not recovered two minutes later. | Every queue is bounded, and a full or silent stream refuses new transfers at once. |
| Idling is expensive. | 2.9 cores on empty blocks. | Blocks are paced, and an idle shard only sends heartbeats. |
| Every replica verifies every header of every other shard. | Its cost grows with the square of the shards, even when idle. | Streams are chained by hash, so a block checks at most one certificate per shard that it hears from, however many headers have passed. |

The last is reduced, not removed: under load every pair of shards talks, and that is still our
fastest-growing cost.

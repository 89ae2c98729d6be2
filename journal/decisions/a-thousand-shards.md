# A thousand shards would be limited by connections, and not by CPU

**Topic.** What a block costs.

**Finding.** On paper, the CPU for a transfer levels off as shards are added, because a block never sends more slices than it
has messages. What would break first is that every replica has a connection to every other. Routing through a grid of shards
would fix that, and was not built.

**Status.** A record of an estimate, from runs of the three-block commit. Since then a credit
[takes one message](standing-votes.md) and not three, and a gateway [talks only to its own shard](only-home.md).
[Newer counts](the-fixed-cost.md#growth) go up to 142 shards.

**Key numbers.** A transfer was measured at 400 µs of CPU with 40 shards and 495 µs with 142. The estimate for 1,000 shards is
670 µs, and 24 million connections.

**Words.** *Slice*: messages from one shard to another, with their certificate.

## The estimate

Nothing here was run beyond 142 shards. It extends [the three runs of growth](../runs/separate-machines.md#growth):
each shard has 500,000 accounts, `uniform` at 1,250 a second, and a block every 150 ms.

**What grows.** A shard's own work is the same in any network. What changes is how many slices it
takes in. A block has 188 transfers, 30% of which touch two other shards on average, with three messages
for each. So about 340 messages leave each block, for S − 1 shards at random, in
(S − 1)(1 − e^(−340 / (S − 1))) slices. That can never pass 340: once each message has a slice to
itself, more shards add nothing.

| Shards | Slices a block | CPU per transfer | Bytes sent per transfer | p99 |
|---:|---:|---:|---:|---:|
| 10 | 9 | 390 µs | 3.8 KB | 535 ms |
| 40 | 39 | 400 µs | 5.7 KB | 497 ms |
| 142 | 128 | 495 µs | 8.8 KB | 789 ms |
| *1,000* | *288* | *670 µs* | *14 KB* | *over 1 s* |
| *any number* | *340* | *720 µs* | *16 KB* | |

The slices are computed, and the rows in italics follow the line through 40 and 142 shards, on which
a slice costs 200 µs and 6.5 KB. That line gives 368 µs for 10 shards, which ran on smaller machines.
Two points from single runs make a poor estimate, and this one leaves out the repeats that fetch an
acknowledgement, which quiet pairs need more often.

So 1.25 million transfers a second would keep about 830 cores busy, of 1,400 at five replicas a core.

**What would break first** is not CPU.

1. **Links.** Each replica has one to every other: 6,999, and 24 million in all. A machine with 40
   replicas would hold 280,000 sockets, where 40,000 worked. Opening them all takes about five
   core-hours, at [0.75 ms each](links.md).
2. **The tail.** A sender guesses who leads from the last header that it saw of that shard, and a wrong
   guess costs up to a block. We take that to be why p99 rose by 290 ms from 40 shards to 142, but did
   not show it. At 1,000 a pair talks in under a third of blocks, so the headers are older still.
3. **Clients.** A client follows two replicas of each shard that it pays into, and checks a certificate for
   nearly every leg.

**The change that we would make** is [relaying between shards](cost-of-a-block.md#options-on-paper-only). Put the shards in a square of 32 by
32. A proposer sends one packet to each column's shard in its own row, which passes the slices down its
column. A replica then needs links to 62 shards, hears from each in every block, and so guesses well.
Slices prove themselves, so a relay is not trusted, and a repeat can go direct. It adds one crossing of
the network to each of a commit's hops, and saves no signatures. At 142 shards the target was met without it,
so it was not built.

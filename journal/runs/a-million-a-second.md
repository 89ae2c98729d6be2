# Towards a million transfers a second

**Finding.** On 288 cores in four sites, the network decided 800,000 transfers a second with no failure. Offered a million, it
committed 909,000 and refused 6%. Neither run kept p99 under a second, so **the bar of a million is missed**.

**Status.** A record of four searching runs. None was repeated, and each lasted only about 10 s.

**Key numbers.** At 800,000 a second, the median is 174 ms, p99 is 1,196 ms, and a transfer costs the replicas 104 µs.

## The runs

The machines are virtual, with 8 cores each, in four sites that are 20 ms apart and declared so. The load is `uniform`, from
`tallyport-lab play`, with no gateways. It starts at its full rate on an unused network. No run had a violation.

| Commit | Shards | Replicas' cores | Clients | Offered | Failed | p50 | p99 | Replica µs | Busy, of 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `cda43f4` | 8 | 96 | 80 | 200,000 | | 149 | 977 | 91 | |
| `cda43f4` | 8 | 96 | 40 | 340,000 | 1.6% | | never | | |
| `81f5f1a` | 50 | 288 | 400 | 800,000 | none | 174 | 1,196 | 104 | 3.9 |
| `81f5f1a` | 50 | 288 | 400 | 1,000,000 | 6.0% | 672 | never | 142 | 5.4 |

An empty cell was not kept. The 400 clients had 160 cores of their own. The runs on 50 shards had seeds 402 and 401, blocks
every 75 ms, and `least_legs_per_s` at 40,000. The run at 340,000 had it at 60,000.

## What they show

- **The tail is the cold start.** At 800,000 a second, each second's p99 was 400 to 540 ms from the fifth second on. At 200,000 it was
  280 to 370 ms from the fourth. A longer run would therefore report a better p99, but we have not made one.
- **At a million, a backlog formed at the start and had drained by the ninth second.** The longest wait was 6.9 s. Besides the
  refusals, 22 transfers were aborted as `shard_unavailable`.
- **The machines were not full.** A third of their cores were idle at a million.
- **A transfer costs a third of what it does at 50,000 a second**, because [a block's fixed cost](../decisions/the-fixed-cost.md) is shared by more of them.

## What is left

A run of a minute at each rate, three times. The same on the 560 cores that the bar allows.

# Leaders whose blocks are nearly empty or late lose most of their turns

**Topic.** Consensus and the pacemaker.

**Decision.** Each replica keeps a reputation score for every leader, and skips one whose score is bad: that leader is on the
[*bench*](../../crates/replica/src/pacemaker/reputation.rs). Blocks that are nearly empty or late now count against their leader,
as wasted views already did. A benched leader that wastes its turns gets them ever more rarely.

**Status.** Superseded by [the bench by cover](a-bench-by-cover.md).
Plain mode, which set the bench aside, [is gone](a-view-ends-by-agreement.md).

**Key numbers.** In the simulator, with two colluding liars in each shard and a round trip of 20 ms, p99 fell from a median of
360 to 266 ms, where a healthy network has 168 ms. On one site it fell from 334 to 167 ms, against 107 ms.

**Words.** *Slice*: messages from one shard to another, with their certificate.

## The problem

`tallyport-lab latency --faults colluders --strategies NAME` plays one strategy at a time. These are the p99s before the change, in ms, of 4 shards at 1,000 transfers a second:

| Round trip | Healthy | `swallow` | `dawdle` | `hold-time` | `choke` | `filibuster` | The other five |
|---|---|---|---|---|---|---|---|
| 0 | 107 | **428** | **317** | 202 | 213 | 196 | 121 to 160 |
| 20 ms | 168 | **551** | **453** | 383 | 303 | 289 | 168 to 251 |

- **The worst strategies never wasted a view**, so they kept their turns. A slice needs a correct sender and a correct receiver, and when two leaders in seven
  drop, or *swallow*, what they are sent, it has both only half of the time. Two swallowers in a row also took both copies of a request.
- **With `liars` the tail was the bench itself.** Each got a turn in one rotation of 16, and wasted 100 to 250 ms with it. So p99 went to and fro between 112 and 220 ms from one second to the next.

A leader that is skipped costs almost nothing, since every header says so and all senders already aim past it.

## Options

Sending each slice from three replicas to three was not built. It would triple the costliest messages just when a machine is short of CPU.

These are p99s in ms with all strategies, of 4 shards for 30 or 40 s at 1,400 or 1,600 a second. The first row is of `d9191ac`, and the others are variants of `59ff7fc`.

| | 20 ms, seeds 1 to 5 | One site, seeds 3 to 5 |
|---|---|---|
| Before | 337, 317, 364, 360, 361 | 334, 343, 242 |
| A chance in 32 rotations, doubling up to 128 | 327, 369, 298, 278, 318 | 334, 212, 165 |
| **And empty or late blocks count against their leader** | **314, 294, 250, 242, 266** | **245, 152, 167** |
| And so do blocks with an old date | 314, 295 | |
| Instead, no client or relay takes proofs from a replica that is skipped | 326, 271, 259, 234, 257 | |

The last two gained nothing, and were removed. p99.9 is no better on seed 2, at 716 ms against 533, where the colluders start to swallow just after they have pushed block time ahead.

At `4fa1de8`, two new seeds of `colluders` had 294 and 276 ms, and 150 and 179 on one site. `liars` fell from 323 and 331 ms to 256 and 277, and on one site from 189 and 197 to 124 and 156.

## What it costs, and what it leaves

- **Correct leaders are sometimes benched.** On real processes, on a machine with a load of 56 on 32 cores, four shards benched six in 40 s. That costs a nullified view in each
  rotation for a few seconds. Since then no turn counts as poor while a shard's blocks take over one and a half intervals.
- **`leader-churn` may be a little worse:** 506, 415 and 490 ms against 475, 393 and 491, with four leaders of 4 shards struck each second.
- **`colluders-and-restarts` is no better**, at 0.8 to 1.8 s against 0.8 to 1.4. A shard that needs the restarted replica stops for 0.7 s, and ignores its bench until it finalizes again.
- **It judges only what every replica can see.** Liars that pad their blocks and dawdle a little less keep their turns, and then the first table still holds.
- **It does nothing for a machine that is full.** [On 20 cores](../runs/one-machine.md), replicas and clients need more CPU than there is.

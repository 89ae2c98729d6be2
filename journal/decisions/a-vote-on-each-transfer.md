# Early votes are removed, because standing votes beat them

**Topic.** Committing across shards.

**Decision.** There were two ways to shorten a cross-shard commit: an early vote on each transfer, prompted by an unsigned
notice, and [standing votes](standing-votes.md). Both were built and tuned, and only standing votes are kept. A pair of shards
with no fresh standing vote therefore takes four blocks.

**Status.** In force. The counts of replicas' signatures below are [about six too high](the-fixed-cost.md#wrong-guesses) at full
load.

**Key numbers.** In simulated time at 50,000 transfers a second, standing votes take a third off the cross-shard median (145 ms
against 212) and two fifths off p99 (178 ms against 292), with a third to a half fewer socket writes. On a nearly idle network
they gain nothing. When a shard stops they leave 227 transfers in flight, against 16.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Standing vote*: a shard's yes vote, given in
advance, on credits to its open accounts. *Full vote*: the ordinary two-phase commit. *Notice*: an unsigned hint that let a
credited shard vote before it was asked, since removed. *Pledge*: a debited shard's hold and yes vote, ahead of the prepare.

## Early votes, made as quick as we could

A credited shard votes on an unsigned *notice* while home makes its first block, so a commit takes three blocks. The replica of home
that gets a request sends its notices at once, to two likely proposers, and a receiver that is not the next proposer passes them on. Co-payers
[pledge](pledges.md) in both designs. The rival is commit 9511e54 with `--set standing_vote_ms=0`.

## Simulated

`tallyport-lab latency --shards 40 --cooperatives 400 --set in_step=true --set block_interval_ms=60`, one run each, at 043f259 with the
change of 9511e54. Times are in ms, and counts are for each transfer.

With `--rate 50000 --seconds 3 --run-up 1`:

| | Cross-shard p50 | p99 | p99.9 | Frames | Writes | Messages in streams | Replicas' signatures | Replicas' wake-ups |
|---|---|---|---|---|---|---|---|---|
| Standing votes | 145 | 178 | 229 | 2.9 | 2.2 | 0.9 | 9.6 | 1.7 |
| Notices, with `--set send_ahead_ms=0` | 212 | 292 | 294 | 5.0 | 4.3 | 1.9 | 10.3 | 3.6 |
| Notices, and one frame a block from each gateway | 263 | 295 | 298 | 4.6 | 3.4 | 2.3 | 10.3 | 2.1 |

A notice must cross the network twice, to home and onward, to make the same slot as its request. So some always miss, and p99 is four blocks even when
the median is three. A gateway that holds requests until just before home's slot makes nearly all of them miss. Batching cannot save the packets:
a pair of shards has about one notice a block.

With `--rate 500 --seconds 16 --run-up 8`:

| | Cross-shard p50 | p99 | Writes | Replicas' signatures |
|---|---|---|---|---|
| Standing votes, with no notices | 243 | 292 | 90 | 170 |
| Notices | 225 | 305 | 83 | 119 |

Here a pair of shards has a transfer every few seconds. Half of all legs found no fresh vote and took four blocks, and heartbeats
cost more signatures than the votes that they saved. [Standing votes](standing-votes.md) has what notices gain for such cold pairs.

## What an outage leaves waiting

`--shards 8 --cooperatives 80 --rate 4000 --seconds 30 --run-up 1 --faults shard-outage`, with the same settings. About 3,000 transfers from
healthy homes need the stopped shard. Most abort, or are refused.

| | Left waiting for its return | The last of them was sent | Other transfers' p99, against before |
|---|---|---|---|
| Standing votes | 227 | 1.3 s into the outage | 1.00 |
| Notices | 16 | Before it | 1.00 |

The transfers that wait are committed at home, and hold nothing there. A caller who cannot accept that asks for the full vote.

# Between sites, all shards propose at the same moments, and every vote goes to everyone

**Topic.** Consensus and the pacemaker.

**Decision.** From a declared round trip of 8 ms, all shards propose *in step*: at the same moments, with one block every two
round trips and 20 ms. One shard's messages then arrive just before the next shard's block. All votes go to everyone, and
messages are sent from the site of the proposer that needs them. Leaders still change with every block. On one machine each
shard keeps its own slot, and votes go through the leader.

**Status.** In force, but for [the length of the interval](early-proposals.md). The counts of replicas' signatures below are [about six too high](the-fixed-cost.md#wrong-guesses).

**Key numbers.** In the simulator, with 60 ms blocks and sites 20 ms apart, p99 falls from 239 to 172 ms. On separate machines,
through 400 gateways at 50,000 transfers a second, it was 240 ms, against 493 ms without this change and standing votes.
Broadcasting all votes costs about 50 µs a transfer.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Standing vote*: a shard's yes vote, given in
advance, on credits to its open accounts. *Beat*: the block interval. *Plan*: a block's inputs, sent ahead for speculative
execution. *Engine*: the consensus library, commonware's Simplex.

## The problem

With sites 20 ms apart, each block cost a transfer 45 ms of waiting for its turn and 45 ms of consensus
([where the time goes](where-the-time-goes.md)). More blocks would shorten the wait, but a block costs each replica about
2 ms of CPU whatever is in it, and no one function dominates that cost. At 50,000 transfers a second the blocks alone cost
187 µs a transfer at 60 ms, and 280 µs at 40 ms.

## Options

All rows are `tallyport-lab latency --shards 8 --cooperatives 80 --clock-error-ms 15 --run-up 1`, one seed, with the two-block
commit. Times are in ms. The first table is at `--rate 10000 --seconds 4`, and its counts are for each transfer.

| Pace | Interval | p50 | Cross-shard p50 | p99 | Writes within shards | fsyncs | Replicas' signatures |
|---|---|---|---|---|---|---|---|
| Votes through the leader, as before | 60 | 105 | 190 | 239 | 0.50 | 0.19 | 8.4 |
| The same | 40 | 91 | 162 | 201 | 0.82 | 0.28 | 9.1 |
| Votes to notarize go to everyone (`direct`) | 40 | 81 | 141 | 179 | 1.29 | 0.28 | 9.0 |
| The same | 30 | 74 | 134 | 163 | 1.80 | 0.38 | 9.6 |
| `direct`, with the engine's pipelined handoff | 20 | 67 | 121 | 143 | 2.84 | 0.56 | 10.7 |
| `direct`, in terms of eight views with optimistic validation | 40 | 82 | 138 | 174 | 1.12 | 0.28 | 9.0 |
| `direct`, in step | 50 | 88 | 131 | 162 | 1.13 | 0.23 | 8.6 |
| The same | 60 | 95 | 147 | 181 | 0.95 | 0.19 | 8.4 |
| **All votes to everyone (`broadcast`), in step** | **60** | 88 | 138 | 172 | 1.14 | 0.19 | 8.3 |
| The same | 40 | 74 | 108 | 143 | 1.71 | 0.28 | 8.9 |

The second table has p99 at `--rate 2000`: for 21 s under `--mishaps power-cut,pause,site-cut`, and for 12 s under each `--faults`. No transfer failed.

| Pace | Interval | Mishaps | `leader-churn` | `liars` | `colluders` |
|---|---|---|---|---|---|
| Through the leader | 60 | 358 | 451 | 540 | 752 |
| The same | 40 | 295 | 323 | 439 | 713 |
| `direct` | 40 | 246 | 300 | 383 | 413 |
| The same | 30 | 231 | 287 | 373 | 297 |
| Pipelined | 20 | 193 | 253 | 541 | 498 |
| Terms of eight | 40 | 358 | 472 | 377 | 654 |
| `direct`, in step | 50 | 241 | 292 | 392 | 500 |
| The same | 60 | 267 | 334 | 387 | 406 |
| **`broadcast`, in step** | **60** | 220 | 331 | 390 | 393 |

The rows without `broadcast` were taken with 9ecb261's change, on a base a few commits older. That commit has the pipelined
handoff (`--set voting=pipelined`) and terms (`--set extra_views=7`). The `broadcast` rows are from 2e61427, likewise, and the healthy ones ran for 3 s. There
transfers with several payers had become quicker, and `direct` in step at 60 ms gave a p99 of 181 when healthy,
and 232, 313, 393 and 408 in the second table's four columns.

On separate machines, 40 x 7 through 400 gateways at 50,000 a second, one run each:

| Pace | Interval | p50 | Cross-shard p50 | p99 | Replica µs a transfer |
|---|---|---|---|---|---|
| Through the leader, with the three-block commit | 60 | 134 | 361 | 493 | 570 |
| `direct` | 40 | 113 | 199 | 344 | 775 |
| `direct`, in step | 60 | 115 | 177 | 306 | 575 |
| The same at 5029001, with one machine short of CPU | 60 | 115 | 171 | 264 | 459 |
| **`broadcast`, in step**, at 5029001 | 60 | 108 | 161 | 240 | 507 |
| The same, with a power cut, a pause and a site cut off | 60 | 111 | 165 | 276 | |

The second and third rows are of 4af679e. `direct` was removed after these runs, and 5029001 has it (`--set voting=direct`).

## Why

- **In step, the second wait is nearly free.** With slots of their own, a slice waits half an interval for the receiver's
  block. In step it arrives just before that block. So 60 ms in step is as quick as 40 ms out of step, with two thirds of the blocks.
- **A small delay can cost a whole block.** A slice that misses its slot waits a whole interval. On real machines at least a quarter of the
  cross-shard transfers missed one under `direct`, and most did while a site was cut off. `broadcast` takes a crossing out of that
  path, and another out of a proof's way to its gateway. It costs 84 packets a block against 54, and on real machines about 50 µs a transfer.
- **Clocks must agree.** With clocks 15 ms apart, 50 ms in step had a p99 of 309 ms under the three-block commit. Going by
  each shard's median clock made that 262 ms.
- **Everyone sees who has stopped voting.** So a replica that falls silent usually costs one empty slot, and at worst a gap
  of 180 ms between two blocks. Letting the next leader take that slot left senders one leader behind for three blocks: p99 under `site-cut`
  was 227 to 240 ms, and is 221 to 224 with the slot left empty. Under `leader-churn` three seeds showed no difference.
- **The pipelined handoff** pays only below 25 ms a block, which triples the cost of blocks. Liars gain from it too,
  probably because a correct leader that has built on their block loses its own view with theirs.
- **Terms** save a tenth of the packets, since senders seldom miss. But everything is aimed at one replica for a whole term, and is lost
  when that one fails. Liars also hold the lead for longer. With terms of four, 7 of 100 seeds of the simulator
  left a request or a stream waiting too long, though a term had only one view's allowance for lateness. We did not look for the cause.

The pipelined handoff and terms both let a replica vote ahead of the view that it is in, so [rejoining by nonce](rejoining-by-nonce.md) had to wait
for more final blocks. Since neither was kept, the argument for rejoining stands as it was.

A light block now leaves in one packet with its leader's vote, where its plan, its header and the vote took three. That holds on one machine too.

## Wrong guesses

- We first made `direct` at 40 ms the default. The simulator counts no time for computing, so it could not say whether a slice would
  make its slot, and we feared that shards would jam their machines by proposing at once. On real machines 40 ms was slower, and cost more CPU.
- A sender took one late block's gap for the shard's beat, and multiplied it. It now does the leaders' own arithmetic (`leaders::turns`).
- We hoped to chain votes, so that each packet carried one block's vote to finalize and the next one's vote to notarize. That needs a block
  every round trip, and the blocks cost more than the packets. It was not built.

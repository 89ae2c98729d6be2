# The leader changes with every block, since stable leaders lengthen the tail

**Topic.** Consensus and the pacemaker.

**Decision.** Each block has a new leader. Stable leaders, with terms of four views, were built, measured and removed.

**Status.** In force. Terms were [tried again between sites](blocks-in-step.md), and lost again.

**Key numbers.** Terms save 5% of the CPU when nothing fails. While leaders are killed and paused they lengthen p99 by a quarter
to a third: 293 ms against 217 at 50,000 transfers a second. With liars, shards stalled.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

Clients and other shards must guess who proposes next, and a wrong guess costs a hop.
A leader that stays for a term makes the guess nearly always right, and the engine supports that. But a
view that fails ends the term, and a liar leads for longer.

## The runs

Terms of four views are in `7f5a1a8`. The runs are of that change on top of `aac751d`, at 40 shards.

On a slower machine with no other work, in turn, at 20,000 a second for 30 s, seeds 7106 to 7108:

| Faults | | A new leader each block | Terms of four |
|---|---|---|---|
| none | p99, ms | 256, 262, 297 | 235, 255, 280 |
| | Replica µs per transfer | 1,033, 1,039, 1,027 | 966, 988, 976 |
| `leader-churn` | p99, ms | 297, 263, 276 | 331, 346, 391 |
| | Longest, ms | 847, 690, 709 | 1,308, 1,085, 1,387 |
| `liars` | Failed | 0.46%, 1.02%, 0.58% | None had finished after 70 s |

On the usual machine, at 50,000 a second for 20 s, seed 904, one run each:

| Faults | | A new leader each block | Terms of four |
|---|---|---|---|
| `leader-churn` | p99, ms | 217 | 293 |
| | Replica µs per transfer | 342 | 339 |
| `liars` | p99, ms | 362 | Stopped: some shards had cut only 40 blocks in half a minute |

## Why

We chose a new leader for each block. Terms save 5% of the CPU when
nothing fails, but under churn they add a quarter to a third to p99, which is the number that matters.

We did not find why shards stalled under liars. Our timeouts were written for single views, and the
engine's own limit on a term that finalizes nothing was in effect off. So that row says that terms need
more work, and not that they cannot bear liars. The first commit of terms (`40e64a0`) did not even start
with more than one view: the engine wants that limit above its other timeouts.

# Our own pacemaker decides when a view ends, and slows blocks when CPU is short

**Topic.** Consensus and the pacemaker.

**Decision.** The consensus library's fixed timeouts are switched off, and one pacemaker decides when to give up on a leader:
50 ms plus the usual commit time after its block was due, or at once if it is known to be gone. The same pacemaker lengthens the
block interval when votes come back slowly, and skips leaders that keep wasting their views.

**Status.** In force, but for [its timeouts](a-view-ends-by-agreement.md). The design stands. A view [now ends by agreement](a-view-ends-by-agreement.md), and a peer that
only seems gone no longer counts as leaving a view. The interval [reacts sooner](a-machine-that-runs-short.md), and
[more kinds of poor leader are skipped](a-bench-for-poor-leaders.md).

**Key numbers.** At 50,000 transfers a second with leaders killed and paused, p99 fell from 768 to 364 ms. With two liars in
each shard, failures fell from 2.3% to 1.0%, which still missed the target of 0.1%.

**Words.** *Beat*: the block interval. *Engine*: the consensus library, commonware's Simplex.

## The problem

Under `leader-churn` some shard is always waiting for a leader, so p99 includes that
wait. The engine's timeouts are fixed and count from the start of a view, so they must cover an idle
shard's heartbeat: 220 ms or more. And it skips a silent leader by watching everyone's votes, which
no longer reach everyone.

## Chosen

The engine is given timeouts of days, and its clock leaps when we want a view to end
(`engine/time.rs`). One place decides that moment (`timeouts.rs`): 50 ms plus the usual commit
time after the block was due; at once if the leader's link has closed, or it missed its last turn and
has not been heard since; and at once if three replicas have left the view.

## Slowing down when CPU is short

This took four tries. A short interval on a machine that is too slow for it
collapses, so the interval must follow the machine.

| Signal | What happened |
|---|---|
| How late alarms ring | Too weak. 1.3 ms idle, 2.2 at full load, and only 3.5 when blocks took 55 ms to become final: the scheduler favours sleepers |
| Commit latency | Not built. It grows with the block, so a busy shard would slow itself for ever |
| The finalize vote's round trip, above its best, each replica for itself | Replicas disagreed. One left 127 ms where the others expected 60, and was given up on. p99 under churn: 768 ms |
| **The same, but a leader may exceed the last header's beat by only a third of the slack, and followers go by that header** | With giving up once three replicas have, p99 under churn was 364 ms |

Both figures are 20 s at 50,000 a second, with different seeds. That last rule came from the same
traces: four replicas gave up just as a block arrived, could no longer vote for it, and the other three
waited 340 ms for a certificate that could not come.

## Liars

Liars are never silent, so each cost a timeout in every rotation. Their dawdling also moved the
median round trip, and so slowed the honest leaders. Now the third least of seven samples is used,
and a leader that keeps wasting views sits out 15 rotations in 16 (`leader_bench.rs`). `liars` at 50,000 a
second for 25 s, one seed:

| | Blocks a second | p50 | Failed | p99, by second, after the first four |
|---|---|---|---|---|
| Before (`3905507`) | 4.6 | 549 ms | 2.3% | 1.9 s to never |
| After | 8.3 | 236 ms | 1.0% | 0.8 to 1.6 s, until other load came in the last six |

That still misses the target of a p99 of 2 s with 0.1% failed. Most failures are refusals in the first seconds, before the
scores have built up and while the liars' junk fills the machine.

[Later work](liars-on-a-full-machine.md) found the cause. [Stable leaders](leaders-in-terms.md) were tried too.

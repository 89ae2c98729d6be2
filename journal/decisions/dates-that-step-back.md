# Block time may step back, and forgotten ids are spans of dates

**Topic.** The ledger.

**Decision.** A block may be dated before its parent if its voters' clocks contradict the parent. Deadlines go by a timer that
only adds up forward steps. A shard records which of a cooperative's request ids it has forgotten as up to 16 spans of dates, in
place of one watermark. So wrong clocks do no lasting harm.

**Status.** In force. Two later rules build on it: [eras](ids-bound-to-an-era.md), and
[deadlines on three leaders' word](deadlines-need-three-leaders.md).
A forgotten id now [leaves a trace](../bugs/h8-forgotten-dates.md) before it joins a span.

**Key numbers.** Before, five clocks that were a month ahead for 2 s stopped a shard for that month. Now an error that lasts
under 60 s makes a shard forget no id.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Era*: a shard's blocks between two steps back of
its block time.

## The problem

At `1a76bef` block time never went back, and no replica voted for a block ahead of its own clock. Five clocks that were a month ahead for 2 s
made one block final with that date. Every later block inherited it and got no vote, even after a restart of all seven.
`crates/replica/tests/shard/clocks.rs` now tries eight sizes of error on one to seven clocks.

The same mistake was in the ids. Ids carry their date, and a cooperative's machines often share a time source with the replicas. One id
from a month ahead, at the front of the queue, would have stopped all forgetting until the cooperative hit `id_limit`. Once forgotten, that id would
have raised the watermark, below which all ids are refused, by a month. Either way the cooperative could not pay.

## Options for block time

The three that lost were not built.

| Option | Why not |
|---|---|
| Limit each block's step forward. | After a true outage of a month, the date takes hours to catch up, and until then every new id is premature. |
| Ignore a step of the wall clock that the monotonic clock did not take. | A restart forgets the monotonic clock, and a clock that is put right takes just such a step. |
| Vote for a block that keeps its parent's time. | The shard goes on, but for a month its time stands still and every request is expired. |
| **Let it step back.** | Chosen. |

Nothing inside the shard can tell a month's error from a month's outage. So both are believed at once, and nothing that follows from the date
may be beyond repair.

A step back needs voters who would not have accepted the parent. Without that condition two liars could rock the date back and forth within the
tolerance, and each forward step would run down the deadlines of other people's transfers. A leader steps back only from twice the tolerance, so
that its voters agree with it although their clocks differ a little.

## Ids

| Clocks wrong for | What happens |
|---|---|
| Under `outage_grace_ms` (60 s) | Nothing is forgotten. Ids from the future go to the back of the queue until their date has come. |
| Longer | Ids are forgotten as usual, into a span of their own. The true date is in the gap before it, and stays open. |

With more than 16 spans, the gap between two of them must close, and ids in it are then refused. Closing the narrowest fails: a cooperative that is quiet every night soon has 16 gaps wider than an
hour's error. So home closes the gap that is narrowest for its distance from the present date. A test has a year of such nights.

That rule by itself trusted the present date, which may be wrong again. Seen from a year ahead, the seven hours that an earlier error had left
open were the least valuable gap, and closing it refused the cooperative's ids for those seven hours. So the eight gaps that were made
last are spared, and no date can change which those are. Always closing the oldest fails too: a cooperative that pauses for
a minute makes a gap, and sixteen such pauses would close a month's error. Many more spans would be copied and hashed in every block.

## What is left

[Traces](../bugs/h8-forgotten-dates.md) have since made the 16,384 ids below into 278,528.

If a cooperative and three of its shard's replicas share one wrong date for over a minute, and the cooperative uses over 16,384 ids
meanwhile, home forgets some of them. When the true date reaches theirs, new ids fall in that span, and are answered "never decided". That lasts
as long as the span, and loses nothing. It cannot be avoided in bounded memory: home must refuse an id that it may have paid.

The span is no longer than the clocks were wrong, unless it has swallowed the gap before it. For that, home must make eight more gaps
before the clocks are put right, and the error must by then be narrower, for its distance from the wrong date, than seven other gaps.
The cooperative's ids are then refused for the size of that error.

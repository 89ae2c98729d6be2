# History is pruned by an age that wrong clocks cannot inflate

**Topic.** The archive.

**Decision.** Only `tallyport archive prune` deletes history. A segment's age is the sum of the small steps in block time after
it, so a leap of the clocks counts as no time. The segment must also be old by the dates themselves, and by the operator's
clock.

**Status.** In force.

**Key numbers.** A step counts if it is under a hundredth of the retention. To prune too early, a quorum's clocks must gain over
36 days in small steps, and a second clock or date must be wrong too.

## The problem

Retention is an age, and block time can be wrong by any amount. It can be wrong now, which makes everything look old.
It can also have been wrong then: a shard whose clocks began at 1970 has history that looks 57 years old a day later.

| Option | Fails when |
|---|---|
| Compare a segment's date with the latest block's | The clocks leap ahead once |
| And with the operator's clock, or a date that the operator types | The segment was dated too early |
| Give each segment the latest date of any before it | The clocks were wrong from genesis, or stood still. And one date in 2057 blocks all pruning until 2067 |
| Ask the store when the object was written | A repair or a move to a new store makes it young again |
| Count blocks, which come no faster than the timetable | An idle shard makes them 13 times more slowly than it may, so ten years of retention would last 130 years |
| **Add up the steps that are under a hundredth of the retention** | A quorum's clocks gain over 36 days in small steps, and a second clock or date is wrong too |

A leap counts as no time, in either direction, because a clock that goes wrong and one that is put right look the same. So does a long idle
spell, which only keeps history longer. The catalog's indexes have the dates, so the command reads only indexes that span over 18 days.

We took out, in turn, the operator's clock, the rule on leaps and the margin of one leap. Each time a test failed
(`crates/cli/tests/end_to_end/archive/prune.rs`).

## Creeping clocks

No rule can keep history from clocks that creep. If all run at twice the true rate for five years, the store, the latest block and the operator's clock are those of a slower shard after ten true years.
The command reads nothing else, so it must delete in both cases or in neither. The same goes for clocks that began late and were slewed to the truth. Only a time source outside the network could tell.

A smaller leap would narrow the case and not end it. At two days, no long weekend of an idle shard would count as time. This was reasoning, and nothing was built.

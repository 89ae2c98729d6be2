# A period ends by a booked date, which is in each header and never falls

**Topic.** Format 3.

**Status.** In force.

**Decision.** Each header has a booked date, and a period ends with the first block that is booked at its end or later. It is the block's own date if that is up to two days beyond the parent's booked date.
It stands still while the date is behind it, and follows a longer leap at 60 times the speed of [the steady clock](the-steady-clock.md).

**The problem.** In format 2 a reader [works the ends of periods out](a-period-ends-once.md) from proofs of the date's jumps, and from its own clock. That took four fixes (W65, W97, W98 and W105), and [W106](../bugs/w106-an-outage-undoes-a-correction.md) showed that no such rule can be right.
A final balance of 9999.00 became 10000.00. The same jumps can have two causes that need different answers, so the shard has to settle the answer as it goes.

## The rule

Three things cannot all be had under wrong clocks: a final figure never changes, a day is final when it ends, and a wrong date closes no day early. Format 3 keeps the first always, and bounds the harm to the others.
Only the last row was built. The figures follow from the rules.

| Rule | An outage of two hours over midnight | An outage of a week | One minute in the year 2090 |
|---|---|---|---|
| The furthest date so far | Nothing is misbooked | Nothing is misbooked | Every day until 2090 is closed, for good |
| Follow a leap once a cooperative's request bears it out | Nothing is misbooked | Nothing is misbooked | The same, if gateways share the replicas' time source |
| Always follow at 60 times the steady clock | For 50 s, today's payments count in yesterday | 2.8 hours to catch up | 70 minutes are closed early |
| Catch up exponentially | As the next | Minutes | Hours of a wrong date close decades |
| **Believe two days at once, and follow the rest at 60 times** | Nothing is misbooked | 2 hours to catch up | 70 minutes are closed early |

The third row was the first design. It lets an ordinary outage misbook payments, which is within the fault model, to soften a wrong date, which takes three faults. It would also have broken the documented rule that a day is final with the next day's first block.
The price of the last row is that a date which is wrong by under two days closes periods early by all of that, as it did in format 2. Wrong clocks that step by two days again and again are believed each time.

## The encoding

| Where | Bytes | Against |
|---|--:|---|
| A new field of the header | 8 | Every verifier reads a header as 250 bytes |
| In each extract, beside its era | 8 for each extract | Segments and proofs change, and a quiet cooperative needs it in its leaf too |
| An offset from the date, in the header's four spare bytes | 0 | It reaches 25 days, and clocks fall to 1970 |
| Whole seconds, in those bytes | 0 | A cut-off can be any millisecond |
| **Its second in those bytes, and the millisecond from the date** | 0 | It ends in 2106. While it catches up, each block rounds up to the end of a second |

So a verifier that follows the old `docs/receipt.md` accepts the new headers, and the ledger keeps no state for this. An entry has the date from its block's header, and only a gateway's cache stores it.

Keeping the parent's second while the date is behind looks enough, and is not. The date can step back and return to an earlier millisecond of that second. So a step back moves on to the next whole second.

## The first date

A first date that is a year ahead would close a year, and one in 1970 would take a year to catch up. So `deploy plan` writes its own day into the plan, and the first block is booked as if its parent had that date.
It first wrote the millisecond, and an existing test noticed that planning twice then gave two plans.
A launch over two days after the plan is then a leap. Waiting for the shard's first entry instead would have left an unused shard without a final day. `tallyport dev` has only one clock, and starts from its first block.

At the switch, the booked date starts from the last date of format 2, and `amend format` refuses a shard whose date is over 30 s from the operator's clock.
The ledger cannot start from the latest period that jumps have closed, since jumps are no part of its state, and its furthest date may be a leap that was taken back. So the reader keeps that floor.
It judges the earlier jumps by the certified date of the switch in place of its own clock, which freezes their figures. A cooperative that has only known format 3 asks for no jumps to close a period.

## What is left

- Replicas still keep jumps in format 3. A statement by own dates needs the furthest date, to know what may have been pruned.
- An old figure that was read before the switch can differ once from the frozen one, in the cases that [the earlier entry](a-period-ends-once.md#what-is-left) lists.
- Pruning goes by own dates. If wrong clocks have had entries booked ahead, and those are pruned, a period at the edge of the retention is [refused as too old](../bugs/w138-pruned-entries-were-booked-ahead.md).
- A resume takes the booked date back with the entries that it undoes.

## Checks

- [The model](../../crates/protocol/tests/models/clocks.rs) has 116,794 states. Its twins let the booked date step back, keep the parent's second, believe every leap, and doubt every step. Each breaks a property.
- A property test in the ledger's `clocks` holds real headers to the rule, across the switch. The client's `statements::booked` reads every hour's end at 20 heights of one wild chain, and none changes.
- The simulator holds every final block to the rule under its wrong dates and long outages, and each cooperative closes a period against its own feed. Its liars propose blocks that are booked a day ahead.

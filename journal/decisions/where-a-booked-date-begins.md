# A first payment bears a late launch out, and a new cooperative waits for a date that another shard has booked

**Topic.** Format 4.

**Status.** In force.

**Decision.** [`beginnings.rs`](../../crates/ledger/src/beginnings.rs) has the rules.

- A shard of genesis starts from the later of its plan's day and its opening. Unless it has by then booked a block at its own date, its first commit lifts the booked date to that request's own date, if that is within a year of the plan.
- A cooperative that moves to a shard which is still launching [brings its date at once](../bugs/h130-a-late-launch-stalled-a-move.md), within the same year.
- An added shard has no date. A cooperative that moves there brings one.
- A cooperative that is admitted waits until its shard's booked date has caught up. If the shard was empty, it waits instead until that date has reached one which another shard has sent it, and then launches the shard in the same way.

**The problem.** [W172](../bugs/w172-a-new-shard-booked-into-closed-days.md), [W173](../bugs/w173-a-late-launch-booked-into-past-days.md) and [W174](../bugs/w174-one-clock-booked-a-shard-far-ahead.md). In format 3 a booked date starts from `planned_ms`, which is one machine's clock at one moment.

## A late launch

Nothing in a shard tells a launch ten days after the plan from clocks that are ten days fast.

| Option | A launch after ten days | Three fast clocks at the first block |
|---|---|---|
| Format 3: catch up at 60 times | Payments count on past days for 3.3 hours | Ten minutes are closed early |
| Hold all requests until it has caught up | The network serves nobody for 3.3 hours | The same |
| Believe the first block | Right | The days are closed for good |
| **Believe the first payment's id** | Right | Ten minutes, unless the payer's clock is as wrong and it pays at once |

The price is the last cell. If three replicas *and* the first payer share a wrong date of under a year, the days until then are closed. That network has one payment, `status` shows the lead, and it can be planned again.
The first design believed each *cooperative's* first payment at any time. One minute of shared wrong clocks and one dormant cooperative would then have closed a busy shard's year, so the rule ends with the launch.
`deploy keygen` refuses a plan that is over half a year old, so one slow planner cannot put the launch beyond the year.

## A new cooperative

An empty shard has no say in which days are final, so the auditor may have closed days that it has not reached.

| Option | Against |
|---|---|
| Let empty shards have a say | A dead empty shard would stop every settlement, and an added one is not there yet to be asked |
| Put a certified header in the amendment | It is as stale as the signatures, which may wait a weekend |
| Execute the admission only on another shard's proof, and take its date | A lying leader picks the shard. Replicas would have to collect a proof from one that is not empty. An amendment that adds and admits has no such block |
| Take the first date that a shard sends, whole | One shard's wrong date is handed on for good, as in [L58](../bugs/l58-a-move-handed-on-a-wrong-date.md) |
| **Each shard sends its date. Book up to it as far as the own date, and wait for the least** | A new message. If *all* other shards are booked ahead, the newcomer waits until then |

The wait is one hop between shards, and none on a shard that is in use and not catching up. On a shard that is in use, just after an outage of a week, it is two hours, for the newcomer alone. Its requests are then aborted as `expired` after their 5 s.

**A wrong guess.** At first a newcomer also waited for a late launch to catch up. The simulator, once it had plans of ten days before, showed requests that lapsed: only a payment ends a launch, and the newcomer could make none.
A sweep then showed three more. An added shard that was told a lagging date kept its newcomer waiting for hours (seed 41200032). And a launch whose blocks were all booked ahead never ended, so it believed a later leap of 30 days (41200025). An added shard that was told while its clocks were in 1970 booked up to that date only, and never tried again (41200029). The first guess at that one, that such a block ended the launch, was a flaw too, but not the cause.

## Before format 4

The ledger cannot change, so the command asks the shards. It refuses a new shard whose date is ahead of theirs, an admission to a shard that lags or is empty and silent, and the switch to format 3 soon after a leap of over a year.
A wrong date of under a year that the command's machine shares still passes that switch. The bound is not two days, since every upgrade of a network that was stopped for a week would then need the flag.

## Checks

- [The model](../../crates/protocol/tests/models/beginnings.rs) tries every order of blocks and messages, with any dates. Its twins hear nobody, take any word, and take a date whole. Each breaks a property.
- The ledger's `beginnings` tests run format 3 beside format 4, and so show each bug.
- The simulator's networks now have a plan, of one day or ten days before, or none. Its checker keeps its own count of the days that are over for everybody, and fails any payment that is booked in one, or before the launch. Its liars forge the new message, and propose headers that believe a leap.

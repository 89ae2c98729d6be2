# A period ends with the first block beyond it, and replicas keep the proofs

**Topic.** Gateways and clients.

**Decision.** An entry is booked at the furthest date that its shard has had. Replicas keep a *jump*, two linked and certified headers, for each step back and each leap of over two days.
A leap that is taken back has closed nothing, and no reader calls a period final by a leap that its own clock has not made.

**Status.** In force for periods from before format 3. Later ones go by [the booked date](the-booked-date.md).

**The problem.** [W65](../bugs/w65-a-final-figure-changed.md). What a block executes to cannot change within format 2, and history keeps no block that decided nothing.
So nothing that was stored said how far an idle shard's date had come.

## Options

Only the last was built. The others were weighed by reasoning.

| Option | Against |
|---|---|
| Each gateway remembers what it called final | Another gateway, or a command, gives another figure |
| End at the cooperative's first *entry* beyond the cut-off | A quiet cooperative's day is never final |
| Call nothing final until the reader's clock has passed it | Readers often share the replicas' time source. Slow clocks still reopen the past |
| Bound the lost dates by the certified elapsed time between two entries | A cooperative's first entry has none before it |
| Have replicas attest the ledger's `furthest_ms` | It is one number. The next step back overwrites it, and the old figure changes then |
| Put the booked date in each entry | The simplest, and it needs format 3 |
| **Keep each jump beside the ledger** | It is in no snapshot, so it needs its own way to peers and stores |

A jump proves itself, so a liar cannot add one. A reader takes the union of five answers, so two liars cannot hide one. One that a retired key has signed needs three senders, as any old block does.

## Leaps

[An earlier entry](statements-by-links.md) turned the furthest date down, since one block dated 2090 would close every day until 2090. That still holds, and three things cannot all be had:
a final figure never changes, a day is final when it ends, and days have their entries again once clocks are right. If reader and shard share a wrong date, nothing tells it from the true one.
So errors of up to two days keep the first two. For a larger one the reader's clock is the second witness.

**A wrong guess:** that any step back of over two days is a correction. A fall to 1970 would then reopen all history. A step back reopens only dates that the shard had leapt over.
**Another:** that this is enough. A true outage of three days is a leap too, and a fall to 1970 years later would have taken it back. So we let a leap stand once the shard had gone on for as long again.
**A third:** that this is soon enough. [From a first date in 1970 it is not](../bugs/w105-a-fall-took-back-a-true-leap.md).

## What is left

- A reader that shares a leap of over two days is told `is_final` for dates that are reopened when the leap is taken back. So is any reader, if the clocks fall back over a true leap for longer than they had been right.
- A long outage soon after a correction [undoes it](../bugs/w106-an-outage-undoes-a-correction.md).
- A fall of over two days that lasts for half its size is [taken for a correction](../bugs/w97-a-first-date-closed-the-future.md), and reopens its dates.
- Steps back from before the upgrade have no jump, unless a log still has their blocks. Around them periods end as they did.
- The store's copy is written within a tick, and checked each minute. A shard that loses every disk and that copy has lost its jumps.
- Beyond 4,096 jumps the smallest is dropped.
- A statement without balances, and an export, choose entries by their own dates. Neither is called final.

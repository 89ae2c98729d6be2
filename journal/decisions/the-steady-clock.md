# Whatever cannot be undone goes by a clock that cannot leap

**Topic.** Format 3.

**Status.** In force.

**Decision.** Each block adds the forward step of its date to a second sum, but never more than 10 s. Reservations, return windows and the sweep of once-keys go by that *steady clock*.
A deadline has passed once three different leaders have seen it pass, as before.

**The problem.** [N26](../bugs/n26-a-wrong-date-ends-reservations.md). A shard's clocks were an hour ahead for a moment, and a reservation of 30 minutes was gone. A date 31 days ahead closed every return window.
Nothing in a shard tells a wrong date from an outage, so one of the two must be misjudged. A reservation that ends late can still be rejected by its payee. One that has ended early cannot be brought back.

## Options

Only the last was built. N26's entry has the four that were weighed for format 2.

| Option | Against |
|---|---|
| Cap the step in the one sum that there was | Frames' deadlines go by that sum, and a client turns its own date into it. After an outage every client's offset would be wrong, and attempts from before the outage would still be alive |
| Count a long step as nothing | A shard whose blocks are just over 10 s apart would never end a reservation |
| Start the new sum at zero, and shift every open deadline | The switch would have to rewrite up to 100,000 records for each cooperative in one block |
| **A second sum, which starts where the first has got to** | 64 bytes of state. An outage lengthens a reservation |

Before format 3 the steady clock *is* the first sum, so no caller asks which format it is in, and a deadline that is open at the switch keeps its meaning.

**An idle shard** makes a block at each heartbeat, which an amendment can set to 1 s at most. A manifest that is edited by hand can have any heartbeat, and with one of a minute a reservation would have lasted six times as long.
So while a reservation is open, a leader has work once its parent is 5 s old.

## What is left

- Each jump ahead still takes up to 10 s from a reservation. Three wrong clocks that swing to and fro take that much at each swing.
- With a heartbeat of over 10 s and no reservation open, return windows and once-keys last longer than they say.
- History is pruned by the date. After outages that add up to more than the retention's margin, the notice of a reservation or the proof of a credit can be pruned while the ledger would still take its answer or its return. The reservation then expires.

## Checks

- [A model](../../crates/protocol/tests/models/clocks.rs) tries every sequence of seven dates out of 25, with the switch at any block. A twin that counts a step whole ends a reservation early, and one that starts the sum at zero ends it late.
- The ledger's `clocks` tests have a wrong date, the switch and an idle shard, and a property test has steps of up to 17 years either way.
- The simulator's clock faults already put whole shards centuries ahead, and take them down for 30 days. Its checker now refuses `not_returnable` for a credit that only such a step has aged.
- Seven of the ledger's tests let a minute or 30 days pass with no block, which is now an outage. They now make a block every 10 s, and assert what they did.

# W174. One wrong clock booked a new shard years ahead, for good

**Status.** Fixed in format 4. Before it the command refuses such a shard, and a switch just after a leap of over a year.

**Found by** an independent test, by a language model.

**How it showed.** `amend add-shard` ran on a machine that was a year fast. A cooperative moved to the shard and paid, and that day and the next 300 were final without the payment.
With every clock in 2090 for the seconds of the switch to format 3, all later payments were booked in 2090.

**Cause.** A booked date never falls, and both started from a date that nothing had borne out.

**Fix.** In format 4 [an added shard has no date of its own](../decisions/where-a-booked-date-begins.md), and the switch to format 4 starts no date. In format 3 the command compares a new shard's date with the shards' own.
`amend format 3` reads each shard's certified jumps, and refuses a leap of over a year that format 3 would not have followed yet.

**The booked date of 2106** in the simulator was the same cause: wrong clocks at a first block, in a network with no plan, or at the switch to format 3. Most of the simulator's networks now have a plan. A `dev` network has none, and has only one clock.

**What is left.** A shard that is booked ahead already stays so, since its final figures may not change. `status` now says so, and a successor network ends it.

**Tests.** `beginnings::the_proposers_clock_does_not_decide_how_an_added_shard_books`, and the last two of `booked_dates`.

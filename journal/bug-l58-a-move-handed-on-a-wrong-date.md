# L58. A move could hand a wrong booked date on

**Status.** Fixed.

**Found** by reading [the pause's](pausing-for-a-move.md) check of dates against the rule for booked dates.

**How it showed.** A shard's booked date never falls, and an arriving cooperative raises it to its source's. So a wrong date that a move handed on ended the days of all the destination's cooperatives early.

**Cause.** The destination declines a try if the source is booked over 5 s ahead of it. That compared the wrong dates, in two ways.

| Hole | What it took |
|---|---|
| The destination counted its own *date*, which after a leap is far beyond what it books | A source that was booked ahead already, and a destination whose clocks had leapt |
| The source named its booked date when the try began, and handed over that of the commit point | Only a jump of the source's clocks, of up to two days, during the pause |

**The first fix was too weak.** It let the destination count its own date up to two days beyond its booked date, which is the longest step that a block books in full.
But a block that leaps further books almost nothing, so a source that was one day ahead still passed. The second hole was not known then.

**Fix.** Both shards use the booked date of the block that they are executing. The source ends a try in which that has risen by over 5 s. So an arrival raises a booked date by 10 s at most.
A source that comes back from an outage in the middle of a try now calls it off, and tries again after its rest.

**Tests.** The last three of `ledger/tests/ledger/pauses.rs`.

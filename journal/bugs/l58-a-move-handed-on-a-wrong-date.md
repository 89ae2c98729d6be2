# L58. A move could hand a wrong booked date on

**Status.** Fixed.

**Found** by reading [the pause's](../decisions/pausing-for-a-move.md) check of dates against the rule for booked dates.

**How it showed.** A shard's booked date never falls, and an arriving cooperative raises it to its source's. So a wrong date that a move handed on ended the days of all the destination's cooperatives early.

**Cause.** The destination declines a try if the source is booked over 5 s ahead of it. That compared the wrong dates, in two ways.

| Hole | What it took |
|---|---|
| The destination counted its own *date*, which after a leap is far beyond what it books | A source that was booked ahead already, and a destination whose clocks had leapt |
| The source named its booked date when the try began, and handed over that of the commit point | Only a jump of the source's clocks, of up to two days, during the pause |

**The first fix was too weak.** It let the destination count its own date up to two days beyond its booked date, which is the longest step that a block books in full.
But a block that leaps further books almost nothing, so a source that was one day ahead still passed. The second hole was not known then.

**The second was too strict.** It compared the two blocks' booked dates, with 5 s of slack. After an outage of over two days a booked date catches up at 60 times the clock, so it gained more than that in every try. Six of 60 seeds then never made their move.

**Fix.** The source names the date that it will have booked in 5 s, and ends a try that goes beyond that. The destination declines unless it will book as much by itself in 10 s. Both count 60 times as much while they catch up.

**The price.** No shard can tell a true leap from a wrong one. So while two shards catch up over 5 s apart, a cooperative cannot move to the one that is behind. After 30 days' outage that lasts 12 hours.
The simulator expected such a move, since its rule for dates that disagree had the first hole too. It now excuses just that case.

**Tests.** The last four of `ledger/tests/ledger/pauses.rs`.

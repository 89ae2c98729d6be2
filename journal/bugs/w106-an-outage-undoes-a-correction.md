# W106: a long outage undoes a correction of the date

**Status.** Fixed in format 3, by [the booked date](../decisions/the-booked-date.md). It has no fix within format 2.

**Found** by an independent test, by a language model.

**How it showed.** A new shard's clocks were three days ahead, and were put right. It made a payment, and was then off for 2.5 days. A final balance of 9999.00 was then 10000.00. After 1.9 days off it stayed.

**Cause.** [A fall is a correction](w97-a-first-date-closed-the-future.md) while the reader's clock is within it, or once the shard has gone through half of it. An outage of over two days is a leap, so the reader's clock leaves those dates, and the shard has not gone through them.

**Attempts,** by reasoning only.

| Idea | Against |
|---|---|
| Count the dates of a leap that lands short of the fall's top | Clocks that fall to 1970, and come back an hour slow, would reopen all history |
| Take every fall from the first date for a correction | So would any first fall to 1970 |

With a longer outage, the same jumps could also come of right clocks that fell three days behind and came back. There the payment must count at the first date, so no rule on the jumps alone suits both.
The booked date would have to be in each entry, which needs format 3.

**Test.** The client's `an_outage_soon_after_a_correction_does_not_undo_it` was marked. It now has the same dates in format 3, and also compares what was told before the outage with what is told after it.

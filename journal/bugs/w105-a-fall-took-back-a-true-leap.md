# W105: a short fall of the date took back a true leap

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A new shard's clocks were a year behind, and were put right before it was used. Later they fell three days behind for some seconds, and one payment was made.
A final balance of 9999.00 was then 10003.00, also after the clocks were right again. The reader's clock was right throughout.

**Cause.** Putting a slow first date right is a [leap](../decisions/a-period-ends-once.md#leaps). Any fall of over two days took a leap back, until the shard had gone on for as long again. From 1970 that is over fifty years.

**Fix.** A fall takes a leap back only if it is [a correction](w97-a-first-date-closed-the-future.md), or once the shard has spent longer among the leapt dates than it did beyond them.
We first meant to ask only for a correction. But a reader whose clock is still ahead would then see the leap stand for half its size.

**Test.** The client's `a_short_fall_takes_back_no_leap_from_a_first_date_in_1970_or_over_an_outage` failed before.

**Cost.** After a false leap, a reader whose clock is still ahead sees it stand for as long again as it lasted. So does any reader, if [a long outage](w106-an-outage-undoes-a-correction.md) begins in that time.

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.

# W97: a first date that was far ahead closed every day until then

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A new shard's clocks were a year ahead, and were put right before it was used. After a payment, today's positions were empty and "final", and so was next month's balance. Release 0.2.0 gave the right figures.
The same came of clocks that leapt on 0.2.0, and were put right after two replicas had been upgraded.

**Cause.** With [W65's fix](../decisions/a-period-ends-once.md), a step back reopened only dates that a known leap had passed over. That design had accepted the first case, since nothing seemed to tell it from clocks that have fallen behind.

**Fix.** What follows tells them apart. Clocks that fell behind leap back, and corrected ones go through those dates again. So a fall of over two days reopens its dates once the shard has gone through half of them.
Until then the reader's clock decides: the fall is a correction if that clock is short of its last quarter. The two overlap, so that no figure changes as one takes over from the other.
And a date that is over two days beyond a reader's clock closes only what that clock has passed.

**Tests.** The client's `a_first_date_that_was_far_ahead_closes_no_period` and `nor_does_one_that_still_is` failed before.

**Cost.** Clocks that fall over two days behind, and stay so for half as long, are taken for corrected ones. So are fast clocks that got over two days ahead in smaller steps. Both reopen final figures.

An independent test, by a language model, found that an outage can end that overlap, which is [W106](w106-an-outage-undoes-a-correction.md). A first date that was far behind gave [W105](w105-a-fall-took-back-a-true-leap.md).

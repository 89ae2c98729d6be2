# W160. A correction paid a paid end-to-end id again, and called the new one paid

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A payroll paid 500.00 of rent with the id `INV-2-FLAT-A`. A correction kept that line, and added an equal one with `INV-2-FLAT-B`. In 4 of 8 such corrections the run sent A again, gave B the receipt of the first payment, and exited 0.

**The cause.** The keys of equal payments only count them, in the order of a digest. A new line could therefore take the paid line's key. The run mended that only by the tags of the keys' records, which have the payers and no end-to-end id.

**The fix.** [A paid key goes to the line that is most like what it paid](../decisions/equal-lines-of-a-payroll.md), which the run reads from its holder's receipt. Each line of the report has the `end_to_end` with which it was really paid. No key or tag has changed, so what release 0.3.0 has paid still counts.

**Cost.** A file whose equal lines differ waits for their holders' receipts before it sends anything. If some of those lines are paid and their receipts are gone, as on a successor network, the run exits 3, since only the statements can say which.

**Tests.** `equal_lines::a_correction_sends_the_end_to_end_id_that_is_unpaid`, and `random::each_of_several_equal_lines_is_paid_once_by_its_own_payer_and_with_its_own_id`. With the holders' ids ignored, the first failed, and the second failed in 22 of 100 seeds.

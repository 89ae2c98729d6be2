# W160. A correction paid a paid end-to-end id again, and called the new one paid

**Status.** Open in one case: a correction that release 0.3.0 began, and that is finished where the receipts are lost.

**Found by** an independent test, by a language model.

**How it showed.** A payroll paid 500.00 of rent with the id `INV-2-FLAT-A`. A correction kept that line, and added an equal one with `INV-2-FLAT-B`. In 4 of 8 such corrections the run sent A again, gave B the receipt of the first payment, and exited 0.

**The cause.** The keys of equal payments only count them, in the order of a digest. A new line could therefore take the paid line's key. The run mended that only by the tags of the keys' records, which have the payers and no end-to-end id.

**The fix.** [A paid key goes to the line that is most like what it paid](../decisions/equal-lines-of-a-payroll.md), which the run reads from its holder's receipt. Each line of the report has the `end_to_end` with which it was really paid. No key or tag has changed, so what release 0.3.0 has paid still counts.

**Cost.** A file whose equal lines differ waits for their holders' receipts before it sends anything.

**Tests.** `equal_lines::a_correction_sends_the_end_to_end_id_that_is_unpaid`, and `random::each_of_several_equal_lines_is_paid_once_by_its_own_payer_and_with_its_own_id`. With the holders' ids ignored, the first failed, and the second failed in 22 of 100 seeds.

## What the first fix missed

The check of earlier releases' payments [had the same mistake](w187-the-unpaid-file-had-a-paid-line.md).

The fix also brought a regression, which an independent test showed. If some equal lines were paid and their receipts were gone, as on a successor network, the whole payroll exited 3 for good, even with an unchanged file.
A name that has had only one file needs no receipts, since no key has changed its line. Each correction leaves its figure's key, and that key's tag now says whether the name had stood for another file. So an unchanged file finishes, with or without `--correction`.
After a real correction the run pays every other line, leaves those equal lines `unknown`, and exits 3.

`equal_lines::an_unchanged_file_needs_no_receipts_to_finish_its_equal_lines` and `equal_lines_that_only_a_lost_receipt_tells_apart_hold_up_no_other_line` failed before that.

**What is left.** A correction of release 0.3.0 left no figure's key. Once the receipts are gone, its records can be just those of a single file, so no rule serves both. If it added an equal line that stayed unpaid, the run sends what 0.3.0 would have, which may have the paid line's id. The payee still gets the right sum.
`a_correction_that_left_no_figure_repeats_no_id_once_the_receipts_are_lost` is marked.

# W160. A correction paid a paid end-to-end id again, and called the new one paid

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A payroll paid 500.00 of rent with the id `INV-2-FLAT-A`. A correction kept that line, and added an equal one with `INV-2-FLAT-B`. In 4 of 8 such corrections the run sent A again, gave B the receipt of the first payment, and exited 0.

**The cause.** The keys of equal payments only count them, in the order of a digest. A new line could therefore take the paid line's key. The run mended that only by the tags of the keys' records, which have the payers and no end-to-end id.

**The fix.** [A paid key goes to the line that is most like what it paid](../decisions/equal-lines-of-a-payroll.md), which the run reads from its holder's receipt. Each line of the report has the `end_to_end` with which it was really paid. No key or tag has changed, so what release 0.3.0 has paid still counts.

**Cost.** A file whose equal lines differ waits for their holders' receipts before it sends anything.

**Tests.** `equal_lines::a_correction_sends_the_end_to_end_id_that_is_unpaid`, and `random::each_of_several_equal_lines_is_paid_once_by_its_own_payer_and_with_its_own_id`. With the holders' ids ignored, the first failed, and the second failed in 22 of 100 seeds.

## What the first fix missed

The check of earlier releases' payments [had the same mistake](w187-the-unpaid-file-had-a-paid-line.md).

The fix also brought a regression, which an independent test showed. If some equal lines were paid and their receipts were gone, as on a successor network, the whole payroll exited 3 for good, even with an unchanged file.
The second fix trusted the lines' order if nothing showed that the name had had another file. After a correction it paid every other line, left those equal lines `unknown`, and exited 3.

`equal_lines::an_unchanged_file_needs_no_receipts_to_finish_its_equal_lines` and `equal_lines_that_only_a_lost_receipt_tells_apart_hold_up_no_other_line` failed before that.

## What the second fix missed

It took the lack of a sign for proof. A correction of release 0.3.0 left no sign, so its records can be just those of a single file, and the run sent the paid line's id again.
It made a second guess too: equal lines with different payers were told apart by their payers alone. But a correction may give the paid line another payer, and the new line the first one.

**Fix.** Each payment now carries its own proof. A key's record keeps its holder's request id, through prunes and on a successor, so the last 40 bits of that id are a digest of the end-to-end id, mixed with the key.
If equal lines have different ids, and neither a receipt nor such a stamp shows what a key has paid, the run sends none of them, calls them `unknown` and exits 3. The rule about a name's only file is deleted. No key, tag or stored format has changed.

| Option | Verdict |
|---|---|
| Always `unknown` without receipts | Right, but it brings the regression above back for every later payroll |
| The first run leaves a key that names its file | Release 0.3.0 could correct the file and change it back, unseen. Every real correction would still end `unknown` |
| **Stamp each attempt's id** | It needs no further request, and corrections now finish without receipts too |

**Cost.** Equal lines with different ids that release 0.3.0 has half paid stay `unknown` once their receipts are gone, even if the file never changed. The ledger is the same in both histories, so no rule can do better. The message says how to pay the rest.
A random id of 0.3.0 passes for a given line's stamp once in 2^40. Two attempts at one key in one millisecond differ in 34 random bits, where they had 74.

**Tests.** `a_correction_that_left_no_figure_repeats_no_id_once_the_receipts_are_lost` and `without_receipts_a_correction_sends_its_new_line_only_if_the_paid_one_was_stamped` failed before this.
`equal_lines_that_only_a_lost_receipt_tells_apart_hold_up_no_other_line` now pays its first line without a stamp, since a stamped one is no longer in doubt.

On real processes, six payrolls each paid one line, were corrected with an equal line that was declined, and were finished on a successor network.

| Begun by | Finished by | Result |
|---|---|---|
| Release 0.3.0 | The code before this fix | All exited 0, and three sent the paid line's id again |
| Release 0.3.0 | The fix | All exited 3 as `too_old`, and sent nothing |
| The fix | The fix | All exited 0, and sent the unpaid line's id |

# W128. A payroll paid a line that an unread column withheld

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md), which need `--expect-total`.

**Found by** an independent test, by a language model. A line with `withheld` under `release` was paid, and so was the gross `amount` beside a column `after_tax`. Only a warning named those columns.

**The cause.** The reader knows a list of headings that change what is due, and no list is complete.

**The fix.** The total from the payer's books is required, and differs from the file's in both cases. Refusing every unread column would refuse almost every real export.

**The test.** `corrections::a_file_that_was_cut_at_a_lines_end_or_owes_less_than_its_amounts_is_refused`, with `a_payroll_needs_its_employer_its_name_its_date_and_its_total`.

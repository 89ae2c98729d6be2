# W4: two kinds of copy of a payroll were paid

**Status.** Fixed.

**How it showed.** A payroll was aborted on one machine, its copy was paid on another, and the first was then run again and paid too. Also, the copy of a file that
had been paid as one transfer was paid again with `--line-by-line`.

**The cause.** A run looked for a copy only when its record was new, and compared transfers where it should have compared payments. Nor did anything keep
two copies from being paid at the same moment.

**The fix.** A run looks for a copy before every wave, until its own name has paid. It compares the other payroll's debits with its lines in any order,
and with its first lines as one transfer. For the minutes that are still open it [claims](w3-edited-while-in-doubt.md) its payments, by a digest that is the same in any
order and in both modes. The record on disk has that digest too.

**The tests.** `reruns::a_payroll_that_was_aborted_here…` and `reruns::a_copy_of_a_payroll…`. Each of the three parts was taken out in turn, and then
at least 16 of the random test's 1,000 seeds failed. No other attempt was made.

**The cost.** A copy of a payroll that has just been aborted waits until the minute is over. A file without `--name` or `--key` is now refused if it has all of an
earlier payroll's lines anywhere, and not only at its beginning.

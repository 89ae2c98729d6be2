# W39: a payroll paid 400.00 of 2200.00, and exited 0

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Next week's file had last week's name and a newcomer. Only the newcomer was paid.

**The cause.** `--name` meant both "this occasion" and "this is a correction". Without it, any recent decline of that file name passed for a corrected line, even another employer's.

**The fix.** Another file under a used name needs [`--correction`](../decisions/a-payroll-is-known-by-its-name.md). That is checked again once the run has its claims, since the other file may pay while this one waits.

**The tests.** `corrections::next_weeks_file…`, and in simulated time `another_file_under_a_used_name…`.

**The cost.** One more flag for a correction, and a few lookups before a new payroll is sent.

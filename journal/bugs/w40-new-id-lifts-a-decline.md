# W40: a new end-to-end id paid a declined payroll

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A payroll was declined, and its people were paid in another way. The same file was exported again with a new `end_to_end`, and paid without `--retry-declined`.

**The cause.** Declines were matched by the whole transfer, and copies without its id.

**The fix.** One type, `Due`, [says what a payment is](../decisions/a-payroll-is-known-by-its-name.md). A decline stands against that payment from those payers. Declines also no longer end after 390 days: a run reads every period's notes since its key, or since 2026.

**The tests.** `corrections::a_new_end_to_end_id…`. In simulated time, `another_file_under_a_used_name…` finds a decline after 800 days.

**The cost.** A search for declines without a key takes twelve more lookups with each year.

# U22: a payroll that reaches no shard reports no lines

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). The report is built from the file.

**Found by** an independent [review of changed tests](../decisions/reviewing-eased-tests.md#a-fourth-review), by a language model. **It is open.**

**How it showed.** A machine's record had two lines in doubt, and the network was stopped. With `--line-by-line --json`, 0.2.0 exited 3 with `"unknown": 2`. The exit code is the same now,
but the answer has an `error`, and no counts or lines. A program that reads those fails. The assertion had been dropped from `an_edit_a_copy_and_a_damaged_record_are_noticed`.

**The cause.** A run that times out in `Payer::begin` ends as a failure, before it has a record to report on.

**No fix was tried.** The changelog has the step for such programs.

**The test.** `a_run_that_reaches_no_shard_still_counts_the_lines_in_doubt` is marked.

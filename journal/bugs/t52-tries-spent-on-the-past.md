# T52: a payroll spent its tries on minutes that were over

**Status.** Fixed.

**Found** by an independent test, by a language model, which undid [the easing of a test](../decisions/tests-that-failed-now-and-then.md#a-minute-that-ended-during-a-stall).

**How it showed.** With a vote deadline of 120 s, a payroll's payee's shard was paused over the end of a minute. The run exited with `expired`, within its timeout. That was true, and nobody was paid twice, but it took a second run.

**Cause.** A run begins at the oldest minute for which a shard could still hold money. Its attempts for past minutes can only expire, and each took one of its three tries.

**Fix.** An attempt that had expired before the run began is no try, if it is aborted for that. Each such abort ends a minute, so the run still reaches the present.

**Test.** `a_payroll_that_is_stalled_over_the_end_of_a_minute_is_paid_by_one_run` fails without the fix. `a_lapse_is_proved_in_time…` no longer chooses its half-minute.

**A wrong start.** The new test first passed without a fix. A payroll now waits for the entries of every cooperative whose key it has, so it sent nothing until the pause was over.
The older test had lost its lapsing attempts in the same way, and nobody had noticed. Both now give `--as`.

**Cost.** During an outage a run may make one more attempt for each past minute. The test waits up to a minute for its moment.

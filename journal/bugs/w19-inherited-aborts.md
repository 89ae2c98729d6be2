# W19. A payroll could not be finished on another machine in the minute of its aborts

**Status.** Fixed.

**How it showed.** In [the outside check](../runs/the-outside-check.md) of `a89dbf2`, `payroll-outages` on seed 31 broke P28. A payroll paid 11 of 14 lines while a
shard was down. Four runs on new machines, 16 to 34 s after the shard was back, each exited 1 with the same 11. `a315713` does the same, and a run in the next minute pays.

**Cause.** A run without the record starts at the minute's first id, and counted the earlier run's three aborts among its own three tries.
So it never reached a new id. In the same way `--retry-declined` spent its one retry on fetching the earlier run's decline.

**Fix.** An abort counts as a try only if its block is later than the first that the run read of that shard
(`payroll/trail.rs` of `76339acc`). Both heights are certified, so no clock is involved. Tries are now counted for each transfer and not for each wave,
so that one line's aborts do not use up another's tries. The ids that a run sends, and the proof that it needs before each, are as before.

**Tests.** `another_machine_finishes_a_payroll_in_the_minute_in_which_an_outage_aborted_it` and `so_it_does_if_the_payee_was_frozen_and_it_is_asked_to_retry_declines`.
Both fail if every abort counts. The random test of payrolls passed on the seeds 40,000 to 44,999.

**Cost.** One more round trip for each earlier abort of the same minute.

# W19. A payroll cannot be finished on another machine in the minute of its aborts

**Status.** Open. No fix has been tried.

**How it showed.** In [the outside check](../docs/promises.md) of `a89dbf2`, `payroll-outages` on seed 31 broke P28. A payroll paid 11 of 14 lines while a
shard was down. Four runs on new machines, 16 to 34 s after the shard was back, each exited 1 with the same 11. `a315713` does the same, and a run in the next minute pays.

**Cause, by reading.** A run without the record starts at the minute's first id, and counts the earlier run's three aborts among its own three tries
([`paying.rs`](../crates/cli/src/bin/tallyport/payroll/paying.rs)). So it never reaches a new id. It should count only the aborts that it has caused.

**Test.** `another_machine_finishes_a_payroll_in_the_minute_in_which_an_outage_aborted_it`, which is marked as expected to fail.

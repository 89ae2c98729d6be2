# W58: `paid_now` was 3000 for a run that paid nothing

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A payroll was interrupted on one machine and finished on another. The first then counted every line as paid now.

**The cause.** What was paid before was fixed as the run began, which read the entries only for a new record or one with an abort.

**The fix.** A run reads the entries whenever a line is unpaid. At its end, a line was paid now only if this run sent the very request that paid, without knowing it to have paid. Two runs that send one request at once both count it, since the ledger does not say whose copy came first.

**The test.** `payrolls::what_was_paid_behind_a_killed_commands_back…`, which had asserted the wrong figure.

**The cost.** A run that cannot read the entries lists no lines.

## T38: a payroll outlasted its timeout

With payers on two shards, one of them stalled, a run ended 3.1 s late. The healthy shard's pulse lifted the one deadline. It now stands until every shard has answered. `timeouts::no_command_outlasts…` has such a payroll.

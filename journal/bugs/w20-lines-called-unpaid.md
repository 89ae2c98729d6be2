# W20: a payroll that stopped called lines unpaid that had paid, or still might

**Status.** Fixed.

**How it showed.** A payroll of 300 lines had paid. It was run again without its record while the payees' shard was down, and interrupted. It said that an earlier run had paid all 300, and
called 44 of them `unsent`. And a run that could not [fence](w3-edited-while-in-doubt.md) an old decline still called that line `aborted`, though another machine may have been trying it again.
Both exited 3. But a program that reads each line's `outcome`, and pays those some other way, pays twice.

**The cause.** Only the exit code went by what the run had proved. Each line's result came from this machine's record alone.

**The fix.** A line is `aborted` only in a run that has finished its fences, and `unsent` only if the run has read the entries and found no payment of it. Any other line without a receipt of its commit is `unknown`,
and this run writes no receipt for it. Even `unsent` is no outcome, since another run may be sending that line, and [docs/payroll.md](../../docs/payroll.md) now says so.

**The tests.** `payrolls::a_line_that_the_ledger_shows_paid…` and `payrolls::a_line_is_not_called_aborted…` both failed before. No other attempt was made.

**What the first fix missed.** An earlier run's receipt of an abort stayed in `--receipts` or `--receipt`, while a run with `--retry-declined` left that line `unknown`, or was killed. A run now removes such receipts
before it sends anything, and one that finishes writes again those that stand. Receipts of commits stay. `payrolls::nor_does_an_earlier_runs_receipt…` failed before.

**What the second fix missed.** An independent attempt tried files whose lines move, and a folder that is used again, and found two more. A line that had moved, as by an empty line, kept the receipt of its abort under its old number
after it had paid. A run now removes its payroll's aborts under every number. And a payment that was left `unknown` kept last month's receipt of a commit, which `verify` accepts. A run that reports a transfer
with no outcome now removes any receipt from its file, but for that transfer's own commit. `payrolls::nor_one_that_has_the_number…` and `payrolls::an_unknown_payment_is_not_left…` failed before.
A run that is killed, or stops before it has begun, still leaves another payroll's commits where they were.

**What the third fix broke.** An independent attempt asked whether the only copy of a receipt could go that way, and it could: last month's commit was deleted for an unknown payment, and a run that was refused deleted
the original's aborts. Now only the payroll's own aborts are removed, and not by a run that is refused as it begins. Any other receipt that is in the way is renamed to `FILE.ID.earlier`. An outcome still overwrites
last month's commit, as any `--receipt` does. `payrolls::an_unknown_payment_is_not_left…`, which now also looks for the old receipts, and `payrolls::the_receipt_of_an_abort_outlasts…` failed before.

**The removal was not synced.** A declined line was paid by a later run, and a power cut then brought the receipt of its abort back. A run that clears such receipts away now syncs their folder, once, before it sends anything.
`mounts::a_power_cut_does_not_bring_back_the_abort_of_a_line_that_has_paid` failed before. It needs root, and takes a copy of an ext4 image for the power cut.

**What that missed.** An independent attempt at the last two fixes tried a run that is killed between the removal and the sync. The next run found nothing to clear, synced nothing, and paid, and a power cut brought the abort back.
Every run that is not refused now syncs the folder. `mounts::nor_one_that_a_run_in_between_has_removed` failed before. The attempt also read the renaming for a way to lose an only copy, with refused runs and a second payroll in the folder, and found none.

A further independent attempt tried a sync that fails. That stopped only the run that had removed the abort, and the next went on with no sync. It now stops every run, unless the file system syncs no folder at all.
`mounts::a_payroll_that_stopped_at_a_failed_sync…` failed before. Its folder cannot be read, and no disk really failed.

**The cost.** A run that stops early no longer shows why its declined lines were declined. The run that finishes does.
A payroll whose `--receipt` is in a folder that it cannot read now sends nothing. Before, it paid, and warned that it could not write the receipt.

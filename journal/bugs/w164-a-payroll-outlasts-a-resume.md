# W164. A payroll that waited through a resume exited 0 with 2,200 lines unpaid

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A shard lost its disks during a payroll of 20,000 lines with a long `--timeout`, and was resumed from its backup. The run learnt of that, paid the rest, and called every line committed. It also wrote receipts that its own manifest rejected.

**The cause.** A line that had ended was never looked at again. Gateways end their work at a resume, but no command did.

**The fix.** After each resume a run forgets every outcome and begins again, with all of its checks. It keeps only the ids that it has sent, so that `paid_now` stays true.
`balance` begins again too. `statement`, `accounts`, `positions`, `audit`, `prove-credit` and the lists of reservations exit 3, and say that they must be asked again.

**Cost.** The run fetches the receipts of its paid lines once more.

**Tests.** `random::a_run_reports_nothing_that_a_resume_has_undone` takes real ledgers back to a backup three times in each story, and holds each report against them. Without the fix 16 of 1,000 seeds failed. Its first version failed in none of 100, since its backups seldom fell inside a run. No test takes the other commands through a resume.

**A wrong model.** That version also let requests from the lost blocks start after the resume. In seed 689 an undone opening came back with its lines, onto another history, and one of several equal lines was paid twice.
The real ledger allows no such thing: a frame has 3 s to start, and `Timers::resume` lapses the older ones. The test now drops them too. Openings are safe across a resume only because of that rule.

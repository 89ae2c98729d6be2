# W163. Two runs of one correction debited one payer twice

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Payer B's line was undecided while the payee's shard was paused. A correction added an equal line from payer A, and two machines ran it at once. Both exited 0. A had paid twice, and B nothing.

**The cause.** Which line had which key depended on the list, in which an undecided holder counted as paid and an aborted one did not. One run listed before the abort and the other after it, under one opening. Each sent A's line under another key.

**The fix.** A run waits for the undecided holders of such lines before it [assigns their keys](../decisions/equal-lines-of-a-payroll.md), and paying a line never changes that assignment. A run that still meets a holder which has paid another transfer lists again.

**Cost.** Such a run sends nothing until those holders are decided. A run of release 0.3.0 that overlaps with a new one can still disagree with it.

**Tests.** `equal_lines::two_runs_of_a_correction_agree_on_each_lines_key_although_one_saw_a_holder_undecided`, and the random test of equal lines. With undecided holders counted as paid, the first failed, and the second failed in 2 of 1,000 seeds.
At first neither failed, because the later run always saw the earlier one's request in its list. They now make some payers' requests slow.

**What this fix missed.** The file of an earlier release's unpaid lines [could still debit one payer twice](w187-the-unpaid-file-had-a-paid-line.md).

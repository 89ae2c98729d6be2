# U40. The manual said to add a line to a payroll that was paid as one transfer

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** The manual's own example was paid, and a line was added as the manual said. The correction was refused, and the refusal advised what had just been done. Its only other way on was a new name, which pays everyone twice.

**The cause.** Both texts were written for `--line-by-line`. A whole payroll is one payment with one key, so a longer file lacks that payment.

**The fix.** Both now say that such a payroll cannot grow, and that only the further lines go under a new name. Paying the difference would need the paid transfer's receipt, and would break the rule that a whole payroll pays everyone or nobody.

**Test.** None in the repository, since only words changed. The script that showed it passes.

# W124. A second correction overlooks a line that the first has paid

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). Every file is held against all of its name's keys. **Found by** an independent test, by a language model.

**How it showed.** Two machines each ran a correction of one payroll. Both paid and exited 0, although the second file lacked a line that the first had paid.
[The record's check](../scripts/core/record/run.sh) showed it three times with seed 103, and once with seed 106.

**Cause,** by reading. The line's payer and payee are in no line of the second file, and it was paid under a claim of its own. So `check_strangers` takes it for another employer's.

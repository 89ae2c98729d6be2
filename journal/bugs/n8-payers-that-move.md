# N8: a payroll whose payers have all moved to another cooperative

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). The caller states the employer, whose cooperative keeps every key.

**Found by** an independent review, by a language model, of [W28](w28-corrected-payrolls.md).

**Why the rest cannot be fixed in the command.** An id belongs to its submitter, and a cooperative reads only its own requests and entries. So all that such a run can learn is the same whether or not the first cooperative has paid.
It must pay a first run, and so it pays this one. The payee's shard sees both credits, but a rule there would change what blocks execute to, and would let any cooperative block another's payroll by paying under its name.

The same holds for a network that opened from balances with no mark of an earlier one, and without `--successor`: [W32](w32-a-new-network.md).

**The test.** `corrections::nor_does_it_pay_again…` fails, as expected.

# W101. A payroll paid again under a single transfer's key

**Status.** Fixed.

**Found by** an independent test, by a language model. A single transfer paid 12.50 under a key. A file with that payment and the same `--key` paid it again, with exit 0: 2 of 2 runs of [the script](../scripts/leads/payroll-pays-a-transfers-key-again.sh). In the other order the second command was refused.

**Cause.** [W56's fix](w56-lookup-denies-a-payroll.md) uses a payroll's key up with a placeholder. It sent that beside the payments, and never read the answer.

**Fix.** A payroll that has paid nothing takes its key first. It exits 2 if a request has committed under it at any payer's cooperative. Home decides that id once, so only one of the two commands can pay.
One that has begun is still finished, since 0.2.0 may have begun it.

**Test.** `gateway::credits::a_payroll_does_not_pay_under_a_key_that_a_single_transfer_has_paid`.

**Cost.** A new payroll with a key waits for one more decision before its first payment.

An independent test, by a language model, found no second payment: not after 0.2.0's transfer, with each flag of a payroll, or in twelve races, all of which the single transfer won. Payrolls whose keys were up to 280 s ahead still paid at once.

# W188. A successor paid again what format 2 had paid, after a switch under slow clocks

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Format 2 paid a pacs.008. Format 3 was switched on while the clocks were ten days slow, and they were put right. A successor network then paid a resend again. So it did with a payroll of release 0.2.0.

**The cause.** The closing balances say since when their once-keys are complete, and took that date from the switch. Under slow clocks it lay before payments that have no once-key.

**The fix.** `Ledger::keys_since_ms` also takes the furthest date from which block time has stepped back, which the books have kept since format 1. It is capped by the date of the last decision, so that a wrong year in which nothing was decided does not stop a successor's payments until that year.

**Cost.** The books do not say in which format a step back was. So on a network that began before format 3, a later step back moves the date too. A successor then takes no new ISO 20022 transaction until five days after that step, and no new payroll that is dated within seven days of it.
The shard's jumps would tell the formats apart, but 0.2.0 noted none, and an export reads only a state. Closing files that were exported before this fix keep their date.

**Test.** `old_payrolls::closing_balances_date_their_keys_after_all_that_was_paid_before_a_slow_switch` failed without the fix.

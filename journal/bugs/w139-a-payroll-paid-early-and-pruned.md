# W139. A payroll that an earlier release had paid before its date was paid again after a prune

**Status.** Fixed. What remains [cannot be known](../decisions/what-a-payroll-cannot-know.md).

**The fault.** A payroll can be run from 7 days before its `--date`. The search for an earlier release's payments reads all statements that are kept, but after a prune it demanded only those from `--date` on.
So with a retention of under 97 days, there was a week in which the payment was pruned and its date was not. The same payroll then paid again, and exited 0.

**How it was found.** An independent test, by a language model, noticed that a successor network allows for those 7 days, and that this search did not. No release had the fault.
`a_payroll_that_was_paid_before_its_date_and_pruned_is_not_paid_again` has a payment 41 days ago and a date 35 days ago. Without the fix it paid twice.

**The fix.** The statements must be kept from 7 days before the date, or the run exits 3.

**What remains.** Release 0.2.0 knew no date. What it paid over 7 days before the stated one is found only while its entries are kept, and never on a successor network.

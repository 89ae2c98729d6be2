# W125: a correction pays again what another name has paid

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). A correction needs `--expect-unpaid`, and the refusals say "unpaid under this name". The refusal no longer prints the sum that would pass. Two names [remain two debts](../decisions/what-a-payroll-cannot-know.md).

**Found by** an independent [review of changed tests](../decisions/reviewing-eased-tests.md#a-fourth-review), by a language model. **It is open.**

**How it showed.** The payroll `july` paid one line, and had one declined. That payee got the 0.20 under the name `rest`. The mended file was then run as `july`, and was refused with
"add --correction. Then only what is unpaid is paid." With that flag it exited 0, and the payee had 0.40. [A script](../scripts/payrolls/a-line-of-another-name-is-paid-again.sh) shows it.

**The cause.** A payroll is [known by its name alone](../decisions/a-payroll-is-known-by-its-name.md), so "unpaid" means unpaid by that name. `Refusal::OtherFile` and `Refusal::Lacks` do not say so.
Only the report of the decline says to take out what was paid in another way, and another clerk may never see it. The refusal of 0.2.0 said it too. Its test was deleted in `3335997a`.

**No fix was tried.** Both refusals should say it. To refuse equal payments of other names would also refuse next month's wages.

**The test.** `a_file_that_two_payrolls_have_paid_between_them_is_sent_to_neither` is back, and marked.

# W81, W82 and U11: whose payment it is

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). The caller now states whose payroll it is.

**Found by** an independent test, by a language model, of [the payrolls' redesign](../decisions/a-payroll-is-known-by-its-name.md).

| | How it showed |
|---|---|
| W81 | A correction had another paying account, and a new account for someone who was paid. That person got 500.00 twice, with exit 0. |
| W82 | Two employers had one name. The second added a cleaner, whom the first had paid the same amount. Its correction exited 0, having paid 1300.00 of 1420.00. |
| U11 | Two employers with a payee in common had run `wages.csv` with 0.2.0. The second one's unchanged file was called edited, and the only way on that it was told of pays everyone again. |

**The cause.** Each transfer of the name was judged alone: with none of the file's payers or payees, it was another employer's. So a file could take one line of an earlier run for its own, and disown the next.

**The fix.** A payment belongs with any of the file's own that has the same payer, or was another line under the same claim. The file then lacks it, and is refused. Where the file has no payment yet, its declines tie in the same way.
The refusal now says who paid whom how much, and how to leave a shared name. A name of over 255 bytes, which exited 3 and forbade a new one, now exits 2.

Ignoring nothing at all would be simpler, but two employers who share a name could then never finish. That was weighed by argument only.

**What is left.** `--correction` is believed. If all that another employer has paid is in the file too, those lines count as paid: the same bytes are a payroll whose payer has moved.
And a file with none of the payers or payees of what its name has paid is paid whole.

**The tests.** `a_paid_line_is_not_paid_again_with_another_payer_and_payee` and `another_employers_equal_payment_does_not_count_as_ones_own`.

**The cost.** No further request or format. A correction that has only the declined lines, from another account, is now refused until it has the paid ones too.

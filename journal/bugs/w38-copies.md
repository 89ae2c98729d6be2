# W38: a copy of a payroll paid twice, in five ways

**Status.** Fixed.

**Found by** an independent test, by a language model.

| How it showed | Cause |
|---|---|
| The last 44 of 300 equal amounts, saved as `july (1).csv`, were paid again | The search for like debits gave up after 32, and then paid. |
| A copy of one transfer corrected the overtime, and paid the wages again | Only each payee's sum could be compared. |
| A copy had only the second payer's lines | Transfers of another submitter were skipped. |
| A corrected copy was begun before the original had paid | Its claim was on a digest that any correction changes. |
| Every line got a payer at another cooperative | Only the present payers' entries were read. |

**The fix.** [A payroll is known by its name](../decisions/a-payroll-is-known-by-its-name.md), which is required. Under one name the first three lack a payment, the fourth waits for the original's claim and is then refused, and the fifth
is found with any key at hand. That entry has the costs. Whoever gives a copy a new name says that it is due again.

**The tests.** `corrections::a_payroll_needs_its_occasion…`, `corrections::a_payer_of_another_cooperative…`, and in simulated time `of_two_files_that_are_begun_at_once…` and `no_payee_is_paid_twice_whoever_pays`.

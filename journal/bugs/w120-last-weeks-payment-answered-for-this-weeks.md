# W120: what 0.2.0 paid last week answered for this week's payment

**Status.** Fixed.

**Found by** an independent test of [W110's fix](w110-an-old-key-and-a-new-use-of-its-id.md), by a language model. No release had it.

**How it showed.** With no fault, a gateway of 0.2.0 paid `TxId`s A and B, and was upgraded three days later. On the seventh day the bank used both again, for like payments.
Each was `ACSC`, and neither was paid. See [the script](../scripts/clients/last-weeks-id-still-answers.sh).

| Id | Cause | Fix |
|---|---|---|
| A | The gateway had noted its debit on the third day, and kept that for as long as the register was young | A noted debit counts only within the period. The new payment pays |
| B | A resend on the third day filed it under its request, for five more days | A filing whose request is over five days old gives no `ACSC`. The new payment is `AM05` |

The second rule also covers the ten minutes by which any filing outlasts the five days. That case comes from reading.

**Why B's id is not freed.** That would be to count its five days from its request's time. A first copy with a wrong time, which was rejected, could then pay within five days of its `RJCT`.

**Test.** `test_what_paid_unfiled_last_week_is_not_taken_for_this_weeks_payment`.

**Cost.** A copy with a new time may be `AM05`, in place of `ACSC`, in the last minute of its five days.

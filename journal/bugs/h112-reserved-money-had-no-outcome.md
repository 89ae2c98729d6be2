# H112. A payment of reserved money had no outcome for up to 30 days, and then paid

**Status.** Fixed in format 4. In format 3 it stays a 503, since only the ledger can end a key.

**Found by** an independent test, by a language model.

**How it showed.** A payment under a bank's own id got a 503 at every repeat while a reservation held the money, and paid once that had ended. The guide's outbox stopped behind it.

**Cause.** The ledger did not tell a reservation's hold from an undecided transfer's. Both gave `funds_held`, which ends only one attempt of an undated key.

**Fix.** [Reserved money is no funds](../decisions/which-refusals-are-final.md), so the payment is declined as `insufficient_funds`.

**Cost.** That reason no longer means that the balance is below the debit.

**Test.** `declines::a_reservation_declines_a_debit_and_an_undecided_transfer_only_puts_it_off`.

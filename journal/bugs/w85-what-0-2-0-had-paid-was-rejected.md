# W85: what a gateway of 0.2.0 had paid was said to be unpaid

**Status.** Fixed.

**Found by** an independent test of [W44's fix](w44-a-resend-with-a-new-time-paid-again.md), by a language model.

**How it showed.** With a gateway of 0.2.0 beside a new one, in two ways.

- The old one paid. A copy with a new time and a BIC got `RJCT CH17` at the new one.
- The old one rejected a payment for want of money, and paid a second try. The new one was asked about the first try. From then on every copy got `RJCT AM04`.

**Cause.** Two paths filed a name without searching the debtor's debits. A payment with a fault in its order had no legs to search by, and a pacs.028 filed by itself.

**Fix.** A payment's legs are read whatever else is wrong, and every filing goes through the search.

**Test.** `test_what_paid_before_the_register_is_not_said_to_be_unpaid`.

**Cost.** Those two cases now wait for the search too. A copy whose time and legs have both changed is still not found, since 0.2.0 stored no `TxId`.

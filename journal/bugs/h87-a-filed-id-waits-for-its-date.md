# H87: a filed ISO 20022 payment waits for its date

**Status.** Fixed.

**Found by** an independent test of [T55's fix](t55-a-nearer-gateway-starved-another.md), by a language model. No release had it.

**How it shows.** A payment's id was filed, and its gateway was killed and wiped before sending it. All clocks then stepped back by 20 minutes.
Resends with the right time were `PDNG`, "dated 1221 s ahead of the network", until that date came again. Other payments paid.

**Cause.** Every copy goes under the first one's key, and a gateway refuses a key that is so far ahead.

**Test.** `test_a_filed_payment_that_was_never_sent_ends_after_the_date_steps_back` failed without the fix.

**Fix in format 2.** A filed id that is over 90 s ahead is withdrawn, so that payment is rejected and needs new ids.

# T43: after 40 like debits, a payment whose time had nanoseconds stayed `PDNG`

**Status.** Fixed.

**Found by** an independent test of [W44's fix](w44-a-resend-with-a-new-time-paid-again.md), by a language model. No release had it.

**How it showed.** An account paid one amount to one payee 40 times, by JSON. A pacs.008 for the same, with nine decimals in its time, was `PDNG` at each of four sendings.

**Cause.** The search for what 0.2.0 paid tries a million times for each like debit. It printed and parsed a key for each, was cut off after 8 s, and began anew at each resend.

**Fix.** `IdempotencyKey::is_named` hashes the numbers themselves, many at once. The case then paid in 4.8 s, on four cores that ran six networks.

**Test.** `test_a_time_in_nanoseconds_pays_after_like_debits`.

**Cost.** None. With hundreds of like debits the fault remains, as part of [T46](t46-iso-payments-wait-for-history.md).

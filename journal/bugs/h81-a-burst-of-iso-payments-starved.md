# H81: a burst of ISO 20022 payments paid nothing

**Status.** Fixed.

**Found by** an independent test of the clients and connectors, by a language model. It came with [W44's fix](w44-a-resend-with-a-new-time-paid-again.md), so no release had it.

**How it showed.** With no fault, a bank 50 ms from its shard sent 150 messages of 100 payments, and sent again what was `PDNG`. After 90 s none had paid.
With a pause of 1 s before each resend, as [the script](../scripts/iso-20022/a-burst-of-iso-payments-starves.sh) now has, 6,560 paid. Release 0.2.0 paid all in 2 s.

**Cause.** A payment asks the register's clerk twice: whether its id is filed, and then to file it. The clerk took 160 questions in a round, and each round cost two round trips.
So the second question stood behind everybody's first, and its caller's 8 s ended before it was reached. A resend began at the back again.

**Fix.** Each round takes all the questions that have come. One reading answers every one that needs no page, and the page has the oldest of the rest.

That alone paid the 15,000 in 15 s. But one of two bursts of 30,000 still failed on a very busy machine, with 1.1 million refusals for want of CPU.
Each transaction stood in the gateway's line twice, so resends crowded out the payments that were ready. A message now takes its first turn once, for all its transactions.

| One run each, on four shared cores | 15,000 | 30,000 |
|---|---|---|
| 0.2.0, which has no register | 2 s | 5 s |
| With both changes | 13 s | 24 s |

**Test.** `test_a_burst_of_payments_is_answered`.

**Cost.** None.

**What is left** is part of [T46](t46-iso-payments-wait-for-history.md). Pages are written one after another, with 320 names each. So the end of such a burst is `PDNG`, needs a resend, and waits for over 10 s.

# T45: a gateway's restart stopped its payments of ISO 20022

**Status.** Fixed.

**Found by** an independent test of [W44's fix](w44-a-resend-with-a-new-time-paid-again.md), by a language model. No release had it.

**How it showed.** After 4,305 single payments in 150 s, a restarted gateway's first outcome took 13 s. After 23,145 in eight minutes it took 41 s. Five days of that would take hours.

**Cause.** [The register](../decisions/the-register-of-transactions.md) was only in memory. A start looked up every page again, and those of one minute in turn.
A gateway also read only when a message came, so a standby fell as far behind.

**Fix.** Each closed minute is a file in `data/register`, sealed with a hash of its contents, the network, the era and the last resume. A file that does not match is read from the ledger again.
A gateway that has had a message follows the register once a minute, also after a start. A minute's pages are looked up 16 at a time.

**Tests.** `test_a_restarted_gateway_has_the_closed_minutes_from_its_disk`, and `a_file_counts_only_whole_and_for_its_own_minute_and_history`.

**Cost.** 7,210 files, and 29 bytes for each name, at a gateway that uses ISO 20022. 0.2.0 does not read them. A gateway without them is still slow: [T46](t46-iso-payments-wait-for-history.md).

# T90: a file of 1,000 returns stopped a gateway's payments

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** On 50 Mbit/s the line carried 265 MB, 582 returns were rejected for good, and plain payments failed after up to 32 s.

**Cause.** Every return fetched its credit's whole extract at once, with no bound, and each such read had [the timer of T82](t82-old-entries-jammed-a-gateways-line.md).

**Fix.** Those reads take places like any other, and the cooperatives of one client take turns for them. All 1,000 returns are now paid within 5.9 s and 30 MB, and plain payments within 0.8 s. See [the decision](../decisions/a-window-for-long-answers.md).

**Cost.** Equal extracts are still fetched once for each return. The finder's case with a round trip of 200 ms and no narrow line was not run again.

**Test.** `a_thousand_proofs_wait_for_a_few_places`.

# W110: an old transaction and a new use of its id were mixed up

**Found by** an independent test of the clients and connectors, by a language model. No release had it.

**How it showed.** With no fault, a bank used three `TxId`s again after a week, as it may. [The script](scripts/clients/an-old-key-takes-a-new-outcome.sh) saw three wrong answers.

| First | Then |
|---|---|
| Last week's paid message was sent again, unchanged | This week's like payment with that id was `ACSC`, and was not paid |
| This week's payment paid | A pacs.028 about last week's rejected one, and its resend, were `ACSC` |
| A pacs.028 asked about last week's rejected one | This week's sound payment was `RJCT` |

**Cause.** Every copy and every question went by the [register](bug-w44-a-resend-with-a-new-time-paid-again.md), however old its key was. If the id had left the register, it was filed under the old request for five more days. If it had a new filing, that answered.

**Fix.** A key that is over five days old, and that the ledger has decided, gets that decision. The register is neither read nor written for it.

**Test.** `test_an_old_key_and_a_new_use_of_its_id_keep_their_own_outcomes`.

**Cost.** One lookup for a key of that age.

**What is left.** An old key that the ledger never decided still goes by the register: a `too_late` one, or that of a restamped resend. Nothing tells it from a copy of this week's transaction that has a wrong time.
Answering `PDNG` for all of those was considered, and not built. A payment that is first sent with an old time would then never be rejected.

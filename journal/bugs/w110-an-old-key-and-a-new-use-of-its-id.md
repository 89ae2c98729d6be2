# W110: an old transaction and a new use of its id were mixed up

**Status.** Fixed.

**Found by** an independent test of the clients and connectors, by a language model. No release had it.

**How it showed.** With no fault, a bank used three `TxId`s again after a week, as it may. [The script](../scripts/clients/an-old-key-takes-a-new-outcome.sh) saw three wrong answers.

| First | Then |
|---|---|
| Last week's paid message was sent again, unchanged | This week's like payment with that id was `ACSC`, and was not paid |
| This week's payment paid | A pacs.028 about last week's rejected one, and its resend, were `ACSC` |
| A pacs.028 asked about last week's rejected one | This week's sound payment was `RJCT` |

**Cause.** Every copy and every question went by the [register](w44-a-resend-with-a-new-time-paid-again.md), however old its key was. If the id had left the register, it was filed under the old request for five more days. If it had a new filing, that answered.

**Fix.** A key that is over five days old, and that the ledger has decided, gets that decision. The register is neither read nor written for it.

**Test.** `test_an_old_key_and_a_new_use_of_its_id_keep_their_own_outcomes`.

**Cost.** One lookup for a key of that age.

**An old key that was never decided,** such as that of a restamped resend, at first still went by the register. An independent test, by a language model, resent such a copy of a payment after a week, and got `RJCT`: see `CASE=undecided` in [its script](../scripts/clients/last-weeks-id-still-answers.sh).
Nothing tells that key from a new transaction with a wrong time, so it is now `PDNG`, and nothing is filed for it. The test is `test_an_old_copy_neither_gets_nor_gives_the_status_of_a_new_use`.
The cost is that a payment which is first sent five days late is never rejected. The same test found [W120](w120-last-weeks-payment-answered-for-this-weeks.md).

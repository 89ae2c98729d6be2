# W84: a pacs.028 about a payment got the status of a return

**Status.** Fixed.

**Found by** an independent test of [W44's fix](w44-a-resend-with-a-new-time-paid-again.md), by a language model. No release had it.

**How it showed.** A cooperative numbered its payments and its returns alike. Returns 1001 and 1002 had been paid and rejected, and payments 1001 and 1002 had not come.
Questions about the payments got `ACSC` and `RJCT`, although they named a pacs.008. Payment 1002 then came, and paid.

**Cause.** A question's id was looked up both as a `TxId` and as an `RtrId`. If only one was filed, that one answered.

**Fix.** `OrgnlMsgNmId` says which it is. Without that, only a filing under the question's very key answers, as in 0.2.0.

**Test.** `test_a_question_about_a_payment_never_gets_a_returns_status`.

**Cost.** A question that names no kind of message, and has another time than the first copy's, is `PDNG`.

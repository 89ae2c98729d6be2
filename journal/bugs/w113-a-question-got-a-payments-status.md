# W113: a pacs.028 about a return got the status of a payment

**Status.** Fixed.

**Found by** an independent test of the clients and connectors, by a language model. It is the rest of [W84](w84-a-question-got-a-returns-status.md).

**How it showed.** Payment 1001 paid, with a time in whole seconds. A question about return 1001 of the same second, which had never come, was `ACSC`. See [the script](../scripts/iso-20022/a-question-gets-a-payments-status.sh).

**Cause.** Both have the key `TIME/1001`. A question's own key answered before its `OrgnlMsgNmId` was looked at.

**Fix.** A request of the other kind does not answer for the question's key, so it is `PDNG`. Once that return has come, the question gets its `AM05`.
The return gets no key of its own, since a gateway of 0.2.0 beside this one would pay the same return under the old one.

**Test.** `test_a_question_about_a_return_never_gets_a_payments_status`.

**Cost.** None.

An independent test, by a language model, read the fix and ran its script again. It found no fault, and tried no new case.

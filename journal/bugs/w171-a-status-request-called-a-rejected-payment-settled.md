# W171: a pacs.028 called a rejected payment settled

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A bank paid 12.50 under a `TxId`, and used that id again for 900.00, which was rejected as `AM05`. A pacs.028 with the second payment's time and `UETR` was told `ACSC`. A return behaved alike.

**Cause.** A question had a judge of its own, which gave the verdict of whatever held the id. A resend compares its transfer with the holder's, and looks at its `UETR`. A question did neither.
So it was also told a plain rejection where a resend is told that its `UETR` has paid, and a bank pays again after that.

**Fix.** `questions.rs` lends a question the transfer and the `UETR` of its key's request, and it then goes the way of a resend. `ACSC` needs that request, or a `UETR` that came with the transfer which has paid. Anything else is `PDNG`, and asks for a resend.

**The option that lost.** The report asked only that a decided key be compared, and a foreign `UETR` refused. But a duplicate leaves no request in format 2, nor in format 3 if it is over 60 s late, nor if it is lost on its way. A question with no `UETR` would still have been told `ACSC` in all three.

**Cost.** A question with no `OrgnlUETR`, whose time is not that of a request in the ledger, is now `PDNG` where it was `ACSC`. Four assertions of older tests had asked in that way. They now give the `UETR` or the very time. A question makes one more lookup, and up to three more for a `UETR` that its request lacks.

**Test.** `clients/python/tests/test_iso20022_questions.py`, in both formats. All eight cases failed before the fix.

**What was left** is [W189](w189-a-question-trusts-a-reused-uetr.md): a second payment that has the paid one's `UETR` too.

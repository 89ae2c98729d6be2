# W189: a pacs.028 calls a duplicate settled if it has the paid one's `TxId` and `UETR`

**Status.** Fixed.

**Found by** an independent test, by a language model, of [W171's fix](w171-a-status-request-called-a-rejected-payment-settled.md).

**How it showed.** A bank paid 1.00, and then sent 2.00 with the same `TxId` and `UETR` and a new time, which was rejected as `AM05`. A pacs.028 with the second payment's time and `UETR` was told `ACSC`.
In random histories that befell 17 of 668 such questions in format 2, and as many after the switch and on a successor. In format 3 it befell 2, where the second payment had a fault.

**Cause.** A question has no amount, and this duplicate leaves no request in the ledger that could lend it one. `if_meant` in the gateway's `questions.rs` then took a `UETR` that came with the paid transfer as proof that this transfer is meant.

**Fix.** `ACSC` needs the request of the question's own key: either that has paid, or it has the same transfer as the one which has. A `UETR` can only speak against that. Any other question is `PDNG`, and asks for a resend.

**The option that lost.** The gateway could write every duplicate down, and trust a `UETR` where none is written. But a duplicate that is still on its way has left nothing either.

**Cost.** A question with the time of an honest copy is `PDNG` where it was `ACSC`, if the ledger has no request of that copy. That is so in format 2, and for a copy that never arrived. A resend gets `ACSC`. Three assertions of older tests had asked with a time that no payment had. They now give the very time, and two more expect `PDNG` for the other.

**What no gateway can tell.** Two payments with the same `TxId` and the same time have one key, and make the same question. Its answer is about the one that the ledger has. From reading the code, the same holds in format 2 if one payment files the id and another with that `TxId` is first to be sent under it.

**Test.** `test_a_second_payment_with_a_paid_id_and_uetr` in `clients/python/tests/test_iso20022_questions.py` failed in formats 2 and 3 before the fix.

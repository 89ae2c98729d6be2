# W189: a pacs.028 calls a duplicate settled if it has the paid one's `TxId` and `UETR`

**Status.** Open. No money moves, and a resend of the payment gets the right status.

**Found by** an independent test, by a language model, of [W171's fix](w171-a-status-request-called-a-rejected-payment-settled.md).

**How it showed.** A bank paid 1.00, and then sent 2.00 with the same `TxId` and `UETR` and a new time, which was rejected as `AM05`. A pacs.028 with the second payment's time and `UETR` was told `ACSC`.
In random histories that befell 17 of 668 such questions in format 2, and as many after the switch and on a successor. In format 3 it befell 2, where the second payment had a fault.

**Cause.** A question has no amount, and this duplicate leaves no request in the ledger that could lend it one. `if_meant` in the gateway's `questions.rs` then takes a `UETR` that came with the paid transfer as proof that this transfer is meant.

**Fix.** None has been tried. Such a question is the same as one about an honest copy with a new time, so no gateway can tell them apart by what the ledger has. Answering `PDNG` to both would be right, and would cost the honest bank a resend.

**Test.** `test_a_second_payment_with_a_paid_id_and_uetr` in `clients/python/tests/test_iso20022_questions.py` is marked. It fails in formats 2 and 3.

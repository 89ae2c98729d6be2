# W44: a pacs.008 that was resent with a new time paid again

**Status.** Open only for the `UETR` of what a gateway of 0.2.0 has paid in the last five days. Format 3 has [once-keys](../decisions/iso-20022-on-once-keys.md), and [a successor inherits them](../decisions/a-successor-inherits-once-keys.md).

**Found by** an independent test, by a language model. The page on ISO 20022 had warned of it.

**How it showed.** One payment of 12.50 was sent twice, with one `TxId` and one `UETR`, and times 2 s apart. Both paid. A third copy, whose time had no zone, got `RJCT`.
An `RJCT` for a fault also said nothing of a sound copy, which could still pay.

**Cause.** A transaction's only identity was its key, `TIME/TxId`. A faulty one left no trace in the ledger.

**Fix.** [The register](../decisions/the-register-of-transactions.md). A payment's id is what it was, so an unchanged resend pays once among old and new gateways, at any age.

0.2.0 filed nothing. So for the register's first five days, a new name is also looked for among the debtor's debits that have the same payee, amount and end-to-end id.
Each one's id is a hash of a time and a `TxId`, and shows the time's milliseconds. The rest is found by trying: 1,000 hashes for microseconds.
What 0.2.0 paid is not found by its `UETR`, which it never stored, or from a copy whose time and legs have both changed. `test_what_paid_before_the_register_is_known_by_its_uetr` is marked for that.

**A wrong guess.** That search first went back six days, for safety. The test of the period then found an id still refused after 121 hours, but only at a gateway that had seen no page. Both now use one period.

**Tests.** In `clients/python/tests/test_iso20022*.py`: `test_a_copy_of_what_has_paid_gets_its_status_or_is_named_a_duplicate`, `test_what_was_rejected_never_pays`,
`test_copies_that_race_at_two_gateways_pay_once`, `test_an_id_is_kept_for_five_days_even_if_the_date_steps_back` and `test_what_paid_before_the_register_is_not_paid_again`.

**Cost.** A correction needs new ids. A transaction with a `UETR` adds about six legs to its shard's blocks and archive. A gateway keeps five days of names in memory. No format changes.

A payment now waits for two decisions in turn. These are single runs from Python, on 4 cores of a machine with a load of about 100, so they show only the order of size.

| Median, in ms | 0.2.0, release build | Now, debug build |
|---|---|---|
| 1 payment, of 7 messages | 172 | 246 |
| 100 payments, of 6 messages | 373 | 565 |
| 10 payments, from 8 callers for 65 s | 328 | 560 |

After a cooperative had made 559,000 transfers in three minutes, and home had closed their first dates, a new gateway knew the first `TxId` in 0.7 s. Five days of a busy register were not tried.
The search for what 0.2.0 paid costs more. A debtor with about 5,700 of 460,000 transfers took 9 s, and so one `PDNG`. That grows with the account's entries, is repeated at each start in those five days,
and goes on only while a caller waits. A transaction whose key expires meanwhile is rejected as `AB01`.

Beside a gateway of 0.2.0, an unchanged resend there paid nothing more, and nor did a sound copy of what the new gateway had rejected.

An independent test, by a language model, sent 3,172 sound and faulty copies of 410 payments to two gateways, one of which was killed and wiped every few seconds. None paid twice, and every status was true.
It found [W84](w84-a-question-got-a-returns-status.md), [W85](w85-what-0-2-0-had-paid-was-rejected.md), [T43](t43-like-debits-kept-a-payment-pending.md), [T45](t45-a-restart-stopped-iso-payments.md) and [T46](t46-iso-payments-wait-for-history.md). It did not try a resume.

**Why the rest cannot be ended.** Suppose that a gateway of 0.2.0 has paid a transaction, and that one with a new `TxId` then comes with the same accounts, amount and `EndToEndId`.
If the first had the same `UETR`, the second is a duplicate. If it had another, the second is a sound payment. Release 0.2.0 put the `UETR` in no request, id or file, so everything that any program can read is the same in both cases.
Whatever a gateway answers, it pays the duplicate or stops the sound payment. The marked test and `test_what_paid_before_the_register_is_not_paid_again` are those two cases.
We pay, since 0.2.0 knew a transaction only by its time and `TxId`, and its manual said so. The case lapses five days after the last such gateway has stopped, and none can reach a network in format 3.

# T46: a payment of ISO 20022 can wait for history to be read

**Status.** Open until five days after the switch to format 3, whose [once-keys](../decisions/iso-20022-on-once-keys.md) end it.

**Found by** an independent test of [W44's fix](w44-a-resend-with-a-new-time-paid-again.md), by a language model. It is that fix's cost.

**How it shows.** A sound transaction is `PDNG`, and is not sent. If that lasts beyond its key's 60 s, it is rejected as `AB01`.

| When | Seen |
|---|---|
| A gateway has no copy of the register: it is new or wiped, has had no message of ISO 20022, or its shard has resumed or stepped back | 41 s for 23,145 payments, before [T45's fix](t45-a-restart-stopped-iso-payments.md) |
| In the register's first five days, a debtor with a long history first pays after a start | 19 s for 3,108 entries among 2.8 million. 0.2.0 took 0.03 s. |
| In those days, a time has nanoseconds, and its debtor has hundreds of unfiled debits with its payee, amount and end-to-end id | `PDNG` after 1,000. Each resend begins the search anew. |
| It is at the end of [a burst](h81-a-burst-of-iso-payments-starved.md) | 13 s for 15,000 payments, 50 ms from the shard |

**Cause.** Only that history can show that the `TxId` has not paid. A burst waits for the register's pages, which are written one after another.

**What was tried.** T45's files end the first case for a plain restart, and [T43's hashing](t43-like-debits-kept-a-payment-pending.md) makes the third rarer.
A shorter search could pay twice. Skipping it on a new network needs a proof that no gateway of 0.2.0 has run, and the ledger has none. An index of names in the ledger needs a new format.

**Tests.** `test_a_payment_does_not_wait_for_its_debtors_history` shows the third case, and `test_no_payment_of_a_burst_needs_a_resend` the fourth. Both pass in format 3, and are expected to fail in format 2.

# ISO 20022 runs on once-keys, and the switch closes its register

**Topic.** Format 3.

**Decision.** In format 3 a `TxId` or `RtrId` is a [once-key](once-keys.md), and a `UETR` is its second key. A transaction's status is that of the request which holds them.
The [register](the-register-of-transactions.md) takes no page after the switch, and is read for five more days.

**Status.** In force.

**Key numbers.** A burst of 6,000 payments from 300 ms away was answered in 0.8 to 1.0 s, in four runs. The register took 15 s, and left some `PDNG`. Those are test builds on four shared cores, so they show only the order of size.
The default limit carries about 1.1 payments a second for each of a shard's ten cooperatives: 1 million keys, at two a payment, for 432,000 s.

## The problem

The register imitated "insert if absent" with a log of aborted requests, which every gateway had to read in full before it could pay. Each of H81, H85, H87, T43, T45, T46, T55 and W123 came from that reading, or from filing a name apart from its payment.

## The rule

Every copy goes to the ledger under the id `TIME/ID`, with `until` five days after that time. A sound copy is its transfer, and a faulty one is a withdrawal. A payment thus takes one decision, where it took two.

| Choice | Instead of | Because |
|---|---|---|
| The id stays `TIME/ID` | A fresh id for each attempt | A copy's own decision names its holder for ever. So an unchanged resend is answered at any age, even once its key has a new use (W110). |
| Home judges a copy's age | The gateway's last block | A gateway that was cut off had an old date (W123). |
| An id that is too late, void for want of room, or used by another body takes the names by a fresh withdrawal before it is rejected | Rejecting it | That id holds no name, so a copy with another time may have paid, or may yet. |
| A full table is `PDNG`, and a later unchanged resend is `AB01` | Paying it under a fresh id once there is room | Its own decision would then not name the payment, and it would usually be past its 60 s anyway. |
| A new use of an id that is still kept is `AM05` if the holder is five days older | The holder's status | It would be `ACSC` without having paid (W120). |
| A pacs.028 writes nothing | Filing the name, as the register had to | A question must not spend an id. |

**What this costs.** Five days now count from an id's latest copy, and on the steady clock too. So the promise that an id is free after five days and a quarter of an hour no longer holds, and the changelog says so.
Keeping that promise would have needed a read before each payment, and would let a date that leaps ahead pay a copy again.

## The switch

Gateways hear of the switch at different times. If one filed a name just after another had found the register without it, each would pay under its own id.

| Option | Against |
|---|---|
| Convert the register into once-keys in the switch's block | The pages are in history, and not in the state. |
| Stop ISO 20022 for a minute around the switch | It refuses traffic, and a gateway that is cut off does not know when that minute is. |
| Write both a page and a once-key for five days | It keeps the register's limits, and all of its code. |
| **A page counts only if a block of format 2 decided it** | A gateway must still read the register for five days. |

So the switch divides all names in two. One that was filed pays only by its filed id, which the ledger decides once. Any other pays only by its once-key. A gateway that has not heard of the switch cannot file, and learns of the switch by trying.
Format 3 also decides no id of a page's kind, and replicas in format 3 refuse the gateways of earlier releases, which would have counted such a page.

A transaction can have one name on each side, such as a new `TxId` with a filed `UETR`. Its new name is then taken by a withdrawal that *points* to the filed id. The same pointer serves a payment that a JSON call or a gateway of 0.2.0 made under `TIME/ID`.

The five days are counted from the date of the last block of format 2, which each cooperative's leaf now certifies. Without that date, a new gateway would read 7,210 empty minutes and every debtor's entries for ever.

**To delete the register,** remove `gateway/src/api/iso20022/register/` (1,170 lines), its two calls in `judging.rs`, and `amend/key_room.rs`. The compiler then finds `Gateway::register`, `Transaction::legs`, `Refusal::RegisterPruned` and `IdempotencyKey::is_named`.

## Limits at the switch

The register held 16 million names for each cooperative, and the default limit is usually 1 million. `amend format 3` must therefore find out who needs more.

| Measure | Against |
|---|---|
| Each cooperative's entries of five days | At 125 transfers a second that is 54 million, nearly all by JSON. Everybody would be warned, and would learn to override the check. |
| A sample of the register's minutes | One file of payments can be a week's traffic. |
| All of its pages | At ten payments a second that takes hours. |
| **Every minute, and ever fewer of its pages** | A busy minute may count a quarter too much. It takes about 30 lookups. |

The check misses what gateways of 0.2.0 sent, since they file nothing. The runbook says so, and the alert at 80% comes first.

## What went wrong on the way

- **A burst was refused.** We expected T46's test of a burst to pass by itself. But the register had paced bursts, and without it 6,000 payments stood in the gateway's line at once: 4,100 to 4,400 were `PDNG` within a second, for want of CPU.
  Letting a transaction try again was not enough. On one core 200 to 3,400 were still `PDNG`, since whole messages were refused too. With both trying again for a third of the call's wait, four runs on one core paid all 6,000 in 1.3 to 1.9 s.
- **A test of the switch tested nothing.** It cuts a gateway's link when a large piece passes, in order to hold a page back. It still passed when we let pages of format 3 count, because the piece had been an answer. It now looks only at what the gateway sends, and with that mutation it pays twice.
- **Reading the code again** found that an id which home never decided could be reported as the transaction's rejection, and that a very late first copy was remembered for less than five days. Neither has a test of its own.
- **We did not refuse by likeness.** A plan was to make a new name `PDNG` for five days if an earlier debit had its accounts, amount and `EndToEndId`. That stops sound payments of a bank that repeats its `EndToEndId`, and [cannot be told from them](../bugs/w44-a-resend-with-a-new-time-paid-again.md).

## Every earlier bug, and its test

The Python tests are in `clients/python/tests/test_iso20022*.py`. Those of `test_iso20022.py` run three times: in format 3, in format 2, and just after the switch. No planted bug and no scenario of the outside check uses ISO 20022.

| Bug | Test | Formats |
|---|---|---|
| W44 | `test_a_copy_of_what_has_paid_gets_its_status_or_is_named_a_duplicate`, `test_what_was_rejected_never_pays`, `test_copies_that_race_at_two_gateways_pay_once`, `test_an_id_is_kept_for_five_days_even_if_the_date_steps_back` | Both |
| W44, on a successor | `test_iso20022_successor.py` | 3 |
| W44 and W85, after 0.2.0 | `test_what_paid_before_the_register_is_not_paid_again`, `…_is_not_said_to_be_unpaid`, `test_what_was_decided_before_the_switch_keeps_its_outcome` | 2, and across the switch. No gateway of 0.2.0 reaches format 3, where `test_what_a_json_call_has_paid_under_its_key_is_not_paid_again` is the nearest case. |
| W45, U12 | `test_iso20022_xml.py`, and the unit tests of `xml.rs` | 3, with the one reader of both |
| U19 | `a_certificate_is_renewed_in_place_and_the_command_can_call_by_its_name` | 3 |
| W66 | `test_what_the_schema_allows_is_not_blamed` | Both |
| W71 | `the_example_prints_what_its_page_shows` | 3 |
| W84, W113 | `test_a_question_about_a_payment_never_gets_a_returns_status`, and the reverse | Both |
| W89, W107 | `a_short_retention_spares_what_reservations_returns_and_the_iso_register_still_need`, `what_release_0_2_has_paid_and_pruned_is_not_paid_again_under_a_new_time`, `a_register_that_release_0_2_has_pruned_is_not_taken_for_an_empty_one` | 3, 2 and 2. No prune reaches a once-key. |
| W110 | `test_an_old_key_and_a_new_use_of_its_id_keep_their_own_outcomes`, `test_an_old_copy_neither_gets_nor_gives_the_status_of_a_new_use`, `test_an_id_is_free_once_its_five_days_have_passed_on_both_clocks` | Both, both, and 3 |
| W120 | `test_what_paid_unfiled_last_week_is_not_taken_for_this_weeks_payment`, and W110's first | 2, and both |
| W123 | `test_a_copy_of_what_paid_is_not_rejected_if_its_five_days_end_unseen` | Both |
| W133 | `read_pacs002`, in every test | Both |
| H81 | `test_a_burst_of_payments_is_answered` | Both |
| H85 | `a_short_retention_does_not_stop_a_quiet_cooperatives_iso_payments` | Both, marked in 2 |
| H87 | `test_a_filed_payment_that_was_never_sent_ends_after_the_date_steps_back`, `test_a_payment_that_was_dated_ahead_has_one_outcome_after_the_date_steps_back` | 2, and both |
| T43 | `test_a_time_in_nanoseconds_pays_after_like_debits` | Both |
| T45 | `test_a_restarted_gateway_has_the_closed_minutes_from_its_disk`, and the wipes in W44's first two | 2, and both |
| T46 | `test_a_payment_does_not_wait_for_its_debtors_history`, `test_no_payment_of_a_burst_needs_a_resend` | Both, marked in 2. The first is marked just after the switch too. |
| T55 | `test_a_nearer_gateway_does_not_keep_a_payment_pending` | Both, marked in 2 |

The switch has `test_iso20022_switch.py`. Six of its seven tests failed with a mutation of the rule that they guard. The random race at two gateways passed with both of the mutations that we tried on it, so it proves little by itself.

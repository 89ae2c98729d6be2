# W232: putting slow clocks right after the switch freed the ISO 20022 ids of format 2

**Status.** Fixed for a correction of over two days.

**Found by** an independent test, by a language model. [W165's entry](w165-a-wrong-date-hid-a-filed-payment.md) had admitted it in one sentence, but no list of known issues had it.

**How it showed.** All clocks, the sender's too, were ten days slow. Format 2 paid a pacs.008, format 3 was switched on, and the clocks were put right. Seconds later a resend with the same `TxId` and `UETR` and a new time paid again. So it did on a successor network.

**Cause.** The register, and the closing balances' `keys_since_ms`, counted the five days after the switch by the date. The correction was a leap of that date.

**Fix.** `Jump::leapt_ms` sums the leaps since the switch that began before the period's end, less the falls. The gateway takes that from the present, and the export adds it to the switch's date. The resend is now `RJCT AM05`, and `PDNG` on the successor.

| Option | Why not, or why |
|---|---|
| The steady clock, as once-keys have it | It stands still while a shard is idle. A quiet network's successor would then always wait five days. Nor does a gateway have proof of its reading at the switch. |
| **The shard's jumps** | They are proved, and every replica that has format 3 notes them. |

**A wrong guess.** The export first read the jumps from the store. With `--live` it has none, so it now asks the replicas. It also added the leap to a date from before a fall, which made a successor wait too long. W188's test caught that.

**What the first fix missed.** It read only the present home's jumps. A second test moved the cooperative to a shard that was added after the correction, and the resend paid again. The gateway now sums the leaps of each home, newest first, until one has had the cooperative for five days. A leap that two homes have made counts twice, which only keeps the ids longer.

**Cost.** For five days after any move, and no longer only the first, a gateway of an upgraded network that starts needs the former shard once, which widens [H111](h111-new-requests-need-a-former-home.md). Each gateway of an upgraded network asks a quorum for the jumps at its first ISO message. A shard that makes no block for over two days keeps format 2's ids for that much longer.

**What is left.** A correction of two days or less is no jump, so it shortens the five days by as much. A leap before the switch still frees the ids, since dates are format 2's only clock. An export without `--live` goes by the store's copy of the jumps, which a replica writes within moments of the leap, but nothing proves that it is there.

**Tests.** `test_putting_slow_clocks_right_after_the_switch_frees_no_id_of_format_2` failed without the fix, at the gateway and on the successor. `test_nor_does_a_move_after_that` failed with the first fix.
`test_the_register_is_read_for_five_days_after_the_switch_and_no_longer` let time pass by one leap of 119 hours. It now takes steps of 40 hours, with the same assertions.

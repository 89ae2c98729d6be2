# W123: a gateway that was cut off rejects a copy of what paid five days ago

**Status.** Fixed. **Found by** an independent test, by a language model, of [W120's fix](w120-last-weeks-payment-answered-for-this-weeks.md).

**How it showed.** Two payments of ISO 20022, and a copy of one with a new time, were `ACSC`. The gateway was cut off while their five days ended, and they were sent again just before its link came back.
The copy was `RJCT` with `NARR`, which says that it never paid. The first copy of the other was `AM05`. A day later, new payments with those ids were rejected.
[The script](../scripts/clients/a-stale-date-rejects-what-paid.sh) showed that in two runs of two, and not when the gateway had learnt the date first.

**Cause.** `judge` asks whether a key is old by the last block that the gateway has seen. The register then goes by the present block, and has freed the names. So the old key is filed anew, and withdrawn.

**Failed attempt.** Pausing the whole shard did not show it.

**Fix in format 2.** `judge` asks again whether the key is old once the register has looked the names up, and before it files them. A fresh key pays no round trip for that.

**Test.** `test_a_copy_of_what_paid_is_not_rejected_if_its_five_days_end_unseen`.

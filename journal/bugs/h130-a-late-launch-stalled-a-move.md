# H130. After a late launch, a move to a shard with no payment stalled

**Status.** Fixed before any release had it.

**Found** by an independent test, by a language model, of the [fix for late launches](w173-a-late-launch-booked-into-past-days.md).

**How it showed.** A network was launched ten days after its plan, and had one payment, within shard 0. A move to shard 1 did not take effect, and no other amendment could pass meanwhile. It would have lasted 3.3 hours, or until a payment on shard 1.

**Cause.** A first payment lifts only its own shards' booked dates. A destination declines a date far ahead of its own booked date, and only an empty one was exempt.

**Fix.** A destination that is still launching also takes any date up to its own, if that is within a year of the plan. So the source's booked date bears a launch out just as a first payment does.
No payment can count in a final period: the arrival lifts the destination to the source's last booked date, as at any move.

**Cost.** A wrong date that the source has booked is handed on if the destination's clocks share it, as a first payment's would be.

**Tests.** `beginnings::a_cooperative_moves_at_once_to_a_shard_that_is_launching_and_pays_into_no_day_that_is_over` fails without the fix. The test after it holds the two bounds.

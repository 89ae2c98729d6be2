# L42: a halted shard that ran on was resumed with an undone credit

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [L37](l37-a-second-resume-made-money.md).

**How it showed.** Shards 1 and 2 went down after a payment of 500.00 from 1 to 2, which no store had. Both were halted, and shard 1 was resumed. Shard 2's disks turned up, and its replicas ran for half a minute.
It was then rebuilt and resumed. Every command exited 0, and the payer and the payee both had the money. The audit reported it.

**Cause.** Whether a view was undone was judged by the epoch of the shard that had acted on it. A halted shard still follows amendments, so its epoch had passed the resume's.

**Fix.** A view is judged by its own term. A halted shard also takes slices, so a view from after the resume can replace the undone one. `rebuild` and `amend resume` therefore also hold the backup against the other shard's state.
That shard takes no acknowledgement from a halted one, so it still has the batch with the number that was last taken. The running totals must agree.

**The option that lost.** Refusing every backup that has taken a slice since the resume would refuse sound ones, and lose what their shards had decided.

**Tests.** `nor_does_a_halted_shard_that_has_run_on_past_that_resume`, on real processes, failed before. `an_undone_credit_shows_though_its_payer_has_sent_later_batches` has the comparison of totals, in a case that the counts miss.

**Cost.** None. In the second case only money and counts are compared, so undone batches that net to zero go unnoticed.

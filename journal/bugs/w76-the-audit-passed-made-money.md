# W76: the audit called made money balanced

**Status.** Fixed.

**Found** by an independent test, by a language model, after [L37](l37-a-second-resume-made-money.md).

**How it showed.** An idle network had 500.00 too much. `audit` exited 0, with -500.00 in flight, and said that a payee's shard had been read later than the payer's.

**Cause.** The audit's sum holds for any heights at which the shards are read. So it also holds if the payer's shard has lost the payment for good.

**Fix.** Each end of a stream knows the latest view of the other shard on which it has acted. If that shard was read at that view or later, it must have sent all that was taken, for the same total, and taken all that was dropped.
`rebuild` now uses the same comparison. The console's audit is the same code.

**The option that lost.** Reading a sender again whenever a receiver is ahead of it would nearly double an audit under traffic.

**Test.** `the_audit_finds_a_payment_that_only_one_of_its_shards_still_has` failed before, with 6,030 of 6,000.

**Cost.** None. A shard that has gone back is not caught until it has passed the view that it lost. After a resume that is its first block.

**An independent test,** by a language model, ran 120 audits under load during a rolling restart from 0.2.0, and 69 among 67 faults. Each run had a change of seat. None raised a false alarm, and two ended as unknown. The audit did report [L42](l42-a-halted-shard-ran-on.md).

# T42: a transfer that could not start had no outcome

**Found by** an independent test, by a language model, which held the documents against the requirements.

**How it showed.** Under overload a transfer ended in a 429, exit code 3 or `Unknown`, with the proof of a lapse. The promise is a certified commit or abort.
Both checkers, and then the README, had been changed to accept the lapse. Callers differed too: after a 202, and so in Python's batches, the same transfer was aborted.

**Cause.** The client gave up with a proof that ended its attempts, and not the id.

**Fix.** [The client withdraws what has lapsed](a-lapse-ends-in-an-abort.md), for every caller. Both checkers count a lapse as a miss, and report the refusals that were made while there were quorums.

A gateway called every withdrawal of a joint transfer `unsigned`, which would now be false for one that all had signed. Format 2 cannot record why a request was withdrawn.
So the date of the abort's block tells: signatures are awaited until the key expires, and a withdrawal over 12 s before that is `expired`.
A margin of 3 s failed `a_late_signature_completes_nothing_at_a_shard_whose_date_is_behind`, whose shard is 10 s behind.

**Tests.** `a_transfer_that_cannot_start_ends_in_a_certified_abort` lost its mark, and passes unchanged. The others of `gateway/lapses.rs` and of the client's `lapses.rs` cover the command, payrolls, joint transfers and the race with the request.
Tests that demanded a lapse's 429 or its proof were deleted or turned round. Two of `overload.rs` that demanded refusals and no aborts now take withdrawals too, and two of the client's `attempts.rs` allow refusals during a surge.

**Cost.** It is [listed with the design](a-lapse-ends-in-an-abort.md#cost).

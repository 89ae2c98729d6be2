# W179. An audit missed a moving cooperative, and said that it had checked every account

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A move's destination lost its quorum during the handover. `audit` read 300 of 400 accounts, exited 0, and said "Every account was checked".

**Cause.** The audit noticed that the cooperative was on neither shard, and read everything again, twice and without a pause. It then returned the third reading whatever that was. The sums balance, because the cooperative's money counts as in flight.

**Fix.** An audit has totals only if each cooperative is in exactly one state. It reads that cooperative's homes again every 250 ms, until the client's deadline, and then fails with `Error::Moving`.
The command exits 3 and names the cooperative. The console uses the same function, so it shows an obstacle and keeps its last finding. Sums that do not balance are still reported at once.

Failing after the third reading would have been the least change. But three quick readings can fall within one healthy handover, so an audit beside a move would have failed for no fault.

**Cost.** An audit waits for a handover. It no longer downloads the shards that the move does not concern a second time.

**Test.** `an_audit_that_finds_a_moving_cooperative_on_neither_shard_has_no_finding` failed without the fix. It needs no race, since the destination's only running replica was down during the move.

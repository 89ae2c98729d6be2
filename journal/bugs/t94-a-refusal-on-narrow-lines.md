# T94: one slow payroll gets the next ones refused

**Status.** Fixed.

**Found by** the simulator, and by an independent test, by a language model, at `11b315cc`. No release had it.

**How it showed.** In `tallyport-lab sim --ground narrow --seed 3`, one transfer was refused half a second after it was submitted, with every quorum present.
On real processes, a cooperative sent five payrolls a second within itself, and five to a shard that was paused. 24 of the local ones were refused at an idle home, and others waited 3.2 s.

**Cause.** [The rest after a heavy request](../decisions/each-wait-counts-where-it-is-caused.md#heavy-requests). A payroll that waited 5 s for another shard counted as having queued in a crowd, since any four decisions of home's meanwhile make one.
That rested home's window for 4 s, and cut every heavy request's wait to half a second. We did not trace the seed itself. It has payrolls and a silent shard, and its wait is that half second.

**Fix.** Each window has a rest of its own, and a request that may have waited for another shard rests only that shard's. An abort as `shard_unavailable` shows no crowd. A wait is cut only if a newer request waits behind it.
We first cut waits only once a request that had rested queued too. That raised the aborts in `payday.rs` from 5 and 70 to 35 and 140.

**Cost.** After one slow commit, the next payroll to that shard still waits for up to 3.9 s. If several wait, all but the newest are refused.

**Tests.** `a_payroll_that_has_waited_for_another_shard_holds_up_none_that_avoids_it` and the next, in the client's `bystanders.rs`, and the seed's own in the lab's `narrow_lines.rs`.

# W70. A sound store of a busy shard was called flawed

**Status.** Fixed.

**Found by** an independent test, by a language model. During a payroll, with no fault, 5 of 41 runs of `archive verify` said that a segment was missing.

**Cause.** Replicas take turns to upload, so segments reach a store out of order. The commands waited only for the state's last segment, and for none beyond it.

**Fix.** They wait for each of the state's segments of the last 30 s, and `verify` also for those that a later one has overtaken, up to 64 of each. One that is still absent after `--timeout` is missing.

**Test.** `verify::a_segment_that_a_later_one_has_overtaken_is_waited_for`.

**Cost.** Those segments are read twice.

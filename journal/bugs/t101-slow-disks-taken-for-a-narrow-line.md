# T101: a move took slow disks for a narrow line, and aborted other transfers

**Status.** Fixed. No release had it.

**Found by** an independent test, by a language model.

**How it showed.** Lines had 10 Gbit/s, syncs took 80 ms longer, and two machines were down. While 500,000 accounts moved, 251 to 616 payments of other cooperatives were aborted as `shard_unavailable`, after up to 11.1 s. Release 0.3.0 aborted none.

**Cause.** The first fix of [T81](t81-a-copy-crowds-a-narrow-line.md) called an acknowledgement late after nine nominal block intervals. A round trip that was long for any reason thus left the stream with one small slice at a time, and transfers waited behind 1.8 MB.

**Fix.** Format 4 does not use that rule: [its ledger compares each round with the shortest](../decisions/a-copy-goes-in-rounds.md). In format 3 the rule now counts final blocks. That was not run with real processes.

**Cost.** That move now fails no payment, and the longest waits 2.7 s, against 4.3 s under 0.3.0. But it takes 43 s, against 29 s.

**Test.** `slow_blocks_are_not_taken_for_a_narrow_line`, and `rounds_are_large_although_three_in_four_wait_for_a_dead_leader`.

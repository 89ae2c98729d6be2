# T60: two shards that each need a very slow disk take 17 s

**Status.** Open.

**This is open,** and no timeout can fix it. It is what [T27](t27-one-slow-disk.md)'s fix has left.

**Found by** an independent test, by a language model.

**How it shows.** Two shards each have two replicas down, and one disk whose syncs take 1 s. On real processes, transfers between them took up to 17.3 s, and 51 of 180 were aborted.

**Cause.** `latency` traces the slowest transfer's 14.2 s to four blocks in a row. Each takes two syncs of the slow disk, which is 8 s in all, and no correct leader loses a view.
The other 6 s are waits for the sync that is under way, and for the vote that skips a dead leader, which takes a sync too.

Votes that skip dead leaders could share a sync, if the engine's rules let them be cast in advance. But each block would still wait up to a second for the disk, which makes 12 s.
A fix needs fewer blocks: a lease that outlasts them, so that standing votes apply. That would put as many seconds of money in flight in every outage, and was not built.

**Test.** `so_they_are_if_both_of_their_shards_are_in_that_state` is marked. It is T27's test with the simulator's `--slow-disk-in-each-shard`.
On its first seed the longest wait is 14.6 s, and 6 of 266 transfers are aborted as `shard_unavailable`.

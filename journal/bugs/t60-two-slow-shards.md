# T60: two shards that each need a very slow disk take 17 s

**Status.** Open.

**This is open,** and has had no attempt. It is what [T27](t27-one-slow-disk.md)'s fix has left.

**Found by** an independent test, by a language model.

**How it shows.** Two shards each have two replicas down, and one disk whose syncs take 1 s. On real processes, transfers between them took up to 17.3 s, and 51 of 180 were aborted.

**Cause.** Not traced. Each block of either shard waits for its slow disk.

**Test.** `so_they_are_if_both_of_their_shards_are_in_that_state` is marked. It is T27's test with the simulator's `--slow-disk-in-each-shard`.
On its first seed the longest wait is 14.6 s, and 6 of 266 transfers are aborted as `shard_unavailable`.

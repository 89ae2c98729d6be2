# T49. After a prune, a newcomer waited minutes for peers that were down

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md).

**How it showed.** The running replicas of a shard had pruned, and one or two others were down. A nominee had every segment that was kept, and after 120 s still said that some were missing. So it could not be seated.

**Cause.** A new store takes its peers' word for a prune only after a slow round of asking, in which a silent peer has 5 s for each segment. The round tried 16 or 32 pruned segments before it asked for that word.

**Fix.** It asks after the first segment of a run that nobody has. What it takes to be believed is the same.

**Test.** `pruned::it_does_not_wait_for_two_silent_peers_once_for_each_pruned_segment`, in the archive's tests, failed before.

**Cost.** One more question to each peer for each such run. With two peers down it still takes about a minute.

# L28. `prune` deleted history within a retention that had been lengthened

**Status.** Fixed.

**Found by** an independent test, by a language model. The council set 30 days in place of one while shard 0 was down. `prune` deleted that shard's segments of 28 hours, and called them over 30 days old.

**Cause.** It fixed each shard's cut by the amendments that it knew so far, and learnt this one only from the next shard's part of the store.

| Learn the amendments from | Verdict |
|---|---|
| Every shard's part of the store | It mends the case that was shown. The store of a machine that was down lacks them altogether. |
| And from whichever replicas answer | Silence would pass for "no amendment". |
| **And from five replicas of every shard that is not halted** | An amendment is in force once one shard has executed it, and two quorums have a correct replica in common. |

It asks before it finds the cuts, and again before it deletes, since reading the backups can take minutes.

**Test.** `prune::nothing_goes_by_a_retention_that_the_council_may_have_lengthened`.

**Cost.** Nothing is pruned while any shard is down. A network that has stopped for good needs `--network-ended`.

**Limits.** An amendment that passes while the segments are being deleted is too late for them. A machine's folder has no client's key, so "no news" is not signed:
whoever controls all of the machine's connections, and its store, can hide an amendment.

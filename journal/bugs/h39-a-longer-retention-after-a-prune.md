# H39. A longer retention made an earlier prune a flaw

**Status.** Fixed.

**Found by** two independent tests, by language models. The operators pruned by one day, and the council then set 30. `verify` and `export` exited 1, replicas lacked the pruned segments for good, and statements hung.

**Cause.** The commands, the replicas and the client each held an old prune to today's retention.

**Fix.** A prune is held to the shortest retention since the epoch of the first segment that it kept. That segment was there when the prune was made, and proves its epoch.

The shortest retention of all epochs would be simpler, but a store could then hide history by it for ever. The date of each amendment would be exact, but no state has it.
The client does use the shortest of all, since there a shorter one only makes it claim less.

**Test.** `prune::a_longer_retention_does_not_make_an_earlier_prune_a_flaw`.

**Limits.** A store can pass off as pruned all history from before the amendment, which is up to one old retention more than a prune could have deleted.

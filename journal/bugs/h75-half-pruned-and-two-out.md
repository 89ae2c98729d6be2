# H75. A statement of half-pruned history gets no answer

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md). Its seed failed in three runs of three.

**How it shows.** A shard was resumed with five keys, and three of those five then pruned. `statement` from the first entry exits 3 after its timeout, with "no verified answer". The other two stores have every segment.

**Cause.** Two rules met. A client believes what retired keys have certified only when three present replicas send it, and believed "too old" only from five.
Seven replicas always give one or the other, but five need not.

**Fix.** After 4 s without an answer, a reader believes "too old" from three. One of those is correct, and says so only of what is beyond the retention. The reader goes on from the third highest offer, which some correct replica has reached.

**Test.** `a_statement_is_answered_by_five_replicas_of_which_three_have_pruned` was marked, and now passes unchanged.

**Cost.** Entries beyond the retention can be called too old while a slow replica still has them.

# H75. A statement of half-pruned history gets no answer

**Found** by [the test of the runbook's sequences](sequences-of-the-runbooks-steps.md). Its seed failed in three runs of three.

**How it shows.** A shard was resumed with five keys, and three of those five then pruned. `statement` from the first entry exits 3 after its timeout, with "no verified answer". The other two stores have every segment.

**Cause.** Not traced. Our guess is two rules that meet. A client believes what retired keys have certified only when three present replicas send it, and believes "too old" only from five.
Seven replicas always give one or the other, but five need not. If so, it ends once the other two have pruned, or the empty seats are filled.

**Status.** Open. It was found at the end of the last sweep, and no fix has been tried.

**Test.** `a_statement_is_answered_by_five_replicas_of_which_three_have_pruned` is marked, and was seen to fail.

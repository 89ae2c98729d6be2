# H115. A chain of exports broke at a move to a pruned shard

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A cooperative moved to a shard that had been pruned. Its next `archive export --after` exited 1 with "segment 0 is missing", while `archive verify` called the store whole.

**Cause.** The earlier export had not read the new home, so the next wanted all of that shard's segments since the chain began.

**Fix.** Of a home that is new to the chain, it reads only the segments whose certified summaries show an entry or a request of the cooperative. So a missing segment with a row of it is still an error.
Passing over whatever the store calls pruned would have hidden such rows.

**Cost.** None. That export no longer reads the new home's whole history.

**Test.** `a_chain_of_exports_follows_a_move_to_a_shard_whose_earlier_history_is_gone`.

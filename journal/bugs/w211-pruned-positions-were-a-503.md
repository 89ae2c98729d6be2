# W211. The positions of a pruned period were a 503 for ever

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway that still cached pruned entries answered `/v1/positions` after 15 s with "shard 0 gave no verified answer in time". A new gateway gave the documented 410.

**Cause.** The entries came from the cache, and their requests from the replicas. That question ignored the answer "too old".

**Fix.** It ends once a quorum of one of the cooperative's homes says that of one request. The 410's `resume_after` is that request's last entry, so more may be pruned.
A lookup by id takes the word of three. Here that would have refused periods which four operators still keep, so it takes five, as entries do.

**Cost.** None.

**Test.** `they_are_too_old_once_a_quorum_has_pruned_a_request`.

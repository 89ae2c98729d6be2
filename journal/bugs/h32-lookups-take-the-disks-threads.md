# H32: lookups of a lost site's names stalled every shard

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** One site of four was lost, and lookups of its names got no answer. Every shard kept five good replicas, yet 10, 37 and 63 of 120 transfers had no commit in 10 s.

**Cause.** A dial gave up after 3 s, but its lookup held one of the replica's eight blocking threads for 20 s. Redials took all eight, and the log's work queued behind them. A gateway's store shared a pool with its lookups in the same way, and with its webhook's.

**Fix.** [One resolver](../decisions/one-resolver.md), with threads of its own and one lookup at a time for each host.

**Test.** `names::lookups_that_get_no_answer_leave_the_disk_its_threads` has a silent name server and the system's real resolver. It failed before.

**Cost.** While name servers are silent, a process has one sleeping thread for each host that it dials.

# W186. The console called healthy shards stalled for some seconds

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** After `amend rekey 8` the page said "34 replicas are down" while a transfer committed. After a restart of `dev` it called running shards stalled.

**Cause.** A replica closes every link that has a replaced key, and the console's links have all of its keys. It showed its own closed links as the replicas' fault. A pulse that had failed then stood until the next had been taken and read.

**Fix.** If fewer replicas answer than last time, the console asks again after 200 ms, and goes on for up to 3 s while they turn it away. A shard that has no pulse, but has a quorum and a new block, gets one fresh pulse before it is called stalled.

**Test.** `test_a_replaced_key_makes_no_replica_seem_down` and `test_a_shard_that_is_back_is_not_called_stalled` failed before.

**Cost.** The picture in which a replica is first down comes 200 ms later. The first one of a shard whose liars make blocks but give no pulse comes 5 s later.

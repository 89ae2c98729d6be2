# L79. An added shard was no witness against disks from before it

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** A network added a shard, moved a cooperative there, and paid it 70.00. The first shard came back on three disks from before all that, and two replicas that had been down. It voted after 1.8 s, learnt of the added shard 1.6 s later, and went on.
The payer spent the money again in 4 of 4 runs, although the added shard was running and reachable throughout.

**Cause.** There were three.

1. A replica asks only the shards that its disk knows, and the added shard dialled it only by chance, once a second among all replicas.
2. Such a dial hangs, since the replica waits to learn the unknown key. Only a dial within one shard then offered the amendments at once.
3. A replica forgot its witnesses once all had answered, so it never asked a shard that it learnt of later.

**Fix.** Each replica of an added shard keeps a link to the same seat of every older shard, and offers the amendments when such a dial is not welcomed. A replica that trusted its log asks any shard that it learns of later.
We first fixed only causes 1 and 3. The script then passed, but only because the late objection stopped the shard after it had voted. The test, which forbids any vote, showed cause 2.

**Cost.** One idle link for each older shard, at each replica of an added shard, and two dials a second while its other end is down. A network that has added no shard is unchanged.

**Test.** `a_shard_that_the_old_disks_do_not_know_is_a_witness_too` fails without the fix.

# H83. A shard that was moved while it was down never started

**Status.** Fixed.

**Found by** an independent test, by a language model. All seven replicas of a shard got new addresses while they were down, and another shard executed that amendment. Each then failed with "cannot listen" on its old address, without end. With three moved, they started. See [the script](../scripts/operator/a-moved-shard-never-starts.sh).

**Cause.** A replica asked only its own peers where it is to listen, at their old addresses.

**Fix.** If none of those answers in time, it asks three other shards.

**Test.** `operating::a_replica_whose_peers_are_all_down_hears_of_its_move_from_another_shard`.

**Cost.** A start takes up to 1 s longer if its own shard and one of those others are both silent.

An independent test, by a language model, moved six of the seven, so that one peer still answered. The shard started.

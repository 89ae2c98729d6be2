# T113: a busy network slowed its blocks too late and too little

**Status.** Fixed. The pace now follows in about a second. A machine with no slack at any pace still refuses some of a large cooperative's transfers, which is [measured](../runs/the-time-of-a-busy-network.md).

**Found by** a study of busy machines, by a language model.

**How it showed.** `national` at 100,000 a second on 22 cores had 37 to 45% refused, and none if the blocks were far apart from the start.

**Cause.** The evidence of a shortage was the round trip of a vote. It moved slowly, and was content while loops waited eight times as long as they ran. It also took slow peers and the shard's own work for a shortage.

**Fix.** [The evidence is the loop's wait for a core](../decisions/pacing-by-the-wait-for-a-core.md). That entry has the cost. Between 4 and 8% are still refused.

**Tests.** `pace::a_wait_for_a_core_doubles_the_beat_within_a_rotation_and_is_soon_forgotten`, `peers_whose_votes_are_slow_do_not_slow_the_beat` and `the_shards_own_work_does_not_slow_the_beat`. They replace four tests of the round trip.

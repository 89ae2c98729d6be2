# W118. A shard that paid was called stalled

**Status.** Fixed.

**Found by** an independent test, by a language model. It came with [W111's fix](w111-status-misses-a-shard-without-room.md). Five replicas' stores were down until they had no room. The other two led blocks with requests, and five transfers of five committed. Yet `status` said "stalled" and exited 1. The console went by the same rule. See [the script](../scripts/operator/status-calls-a-paying-shard-stalled.sh).

**Cause.** Two that claim to have room may be liars, and were taken for such.

**Fix.** An idle shard's blocks cannot tell the two cases apart, so the tools say that they do not know. `status` says "may be stalled" and exits 3. The console says the same, and counts no replica without room as sound. So `ShardCannotLoseAnother` fires, and two liars still cannot keep everybody asleep. A shard is "stalled" only if no voter claims room.

**Test.** `operating::a_shard_in_which_two_replicas_have_room_is_not_called_stalled`.

**Cost.** A liar, or a replica of 0.2.0, in a full shard turns an alarm after 15 s into one after a minute.

# W111. `status` called a shard serving that had no room for history

**Status.** Fixed.

**Found by** an independent test, by a language model. The stores were down until every replica of a shard had its `unarchived_bytes` waiting. Transfers there lapsed, and other shards aborted theirs to it. Yet `status` said "Up" and exited 0, and the console's `tallyport_shard_serving` was 1, so `ShardStalled` could not fire. See [the script](../scripts/operator/status-misses-a-shard-without-room.sh).

**Cause.** Such leaders propose empty blocks, and those make a pulse.

**Fix.** A replica whose room for requests is throttled to nothing says so in its status. It uses the one bit that the nominees' seven leave, so no encoding changes, and 0.2.0 ignores it. `status` and the console call a shard stalled if three voters say that, and at most two others vote. Two liars can neither raise that alarm nor end it.

To withhold the pulse was the first idea. But `deploy restart`, which is the way to a new store, asks for the same blocks, and `amend halt` takes a shard without a pulse for lost.

**Test.** `operating::a_shard_without_room_for_its_history_is_not_called_serving`.

**Cost.** None. Replicas of 0.2.0 do not set the bit. `/readyz` still asks only for votes and blocks, as the runbook says.

An independent test, by a language model, found that this called a shard stalled in which two correct leaders had room: [W118](w118-a-paying-shard-is-called-stalled.md), which changed the rule.

# H73. Without the command's guard, changes of seat halted shards that still ran 0.2.0

**Status.** Fixed.

**Found by** an independent test, by a language model. It came with [H31's fix](h31-left-behind-two-terms.md), and was in no release.

**How it showed.** Shard 1 was stalled, and the new command submitted up to three changes of its seats. [The script](../scripts/core/seats-of-a-stalled-shard-before-the-upgrade.sh) writes those proposals itself, since `amend seat` found no nominee ready.

| Replicas of 0.2.0 in each shard | Shard 0, which had no fault | Shard 1, with five replicas again |
|---|---|---|
| 5 | Executed all three | Decided nothing in 40 s |
| 4 | Six of eight transfers took over 10 s, and four had no answer in 15 s | Went on |
| 3 | The slowest took 5.9 s | Went on |
| 5, and 0.2.0's command | Kept the 10 s | Went on |

**Cause.** The fix moved the rule from the command to the replicas, and commands may be upgraded first. Five old replicas are a quorum. Fewer propose the change in each of their turns, and the new ones let those views time out.

**Fix.** `amend submit` again submits no change of seat until that shard has shown a block since its last.

**Test.** `a_stalled_shard_gets_no_second_new_seat` expects the command's refusal again.

**Cost.** The command must be repeated once the shard runs. A program that hands such a proposal to replicas of 0.2.0 by itself can still do this, as it could in 0.2.0.

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.

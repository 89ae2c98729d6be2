# W177. `status` left an added shard out

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** All seven replicas of an added shard were dead. In a folder from before the addition, `status` said "Up, 2 of 2 shards serving, in epoch 3", and exited 0.

**Cause.** It listed the shards before it had heard of any amendment, and read the epoch afterwards.

**Fix.** The command [follows the network as it opens](../decisions/following-before-acting.md). If its answers tell of a further shard all the same, it asks every shard again.

**Test.** `old_folders::every_command_answers_alike_after_a_switch_an_added_shard_and_a_move` failed before.

**Cost.** None beyond that of following.

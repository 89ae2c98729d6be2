# W176. An export of a moved cooperative had no accounts

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** The council moved a cooperative. The auditor's next `archive export --cooperative --live` exited 0 with none of its 20 accounts, or said "nothing left out" with 1 of its 4 entries.

**Cause.** The shards were chosen by the folder's manifest. The former home's state then told of the move, but nothing was chosen again.

**Fix.** The command [follows the network as it opens](../decisions/following-before-acting.md), and also takes shards that only the store has told of. After it has read the states it looks at the cooperative's homes again, and exits 3 without a file if one is new.

**Test.** `old_folders::every_command_answers_alike_after_a_switch_an_added_shard_and_a_move` failed before on three exports. No test has a move that comes between the two looks.

**Cost.** None beyond that of following.

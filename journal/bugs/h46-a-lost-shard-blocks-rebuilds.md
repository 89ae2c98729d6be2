# H46. A shard that was lost for good blocked every later rebuild

**Status.** Fixed.

**Found by** an independent test, by a language model. One shard had lost its disks and stores, and was halted. Another could then not be rebuilt.

**Cause.** `rebuild` wanted a pulse or a backup of every shard.

**Fix.** A halted shard that is named as lost, and of which no store has anything, is left out, and the answer says so. It must be named: leaving every halted shard out would skip the comparison for one whose stores were merely forgotten.

**Test.** `way_back::a_shard_that_is_lost_for_good_does_not_keep_another_from_being_rebuilt`.

# L30. `rebuild` passed over a store at a wrong path

**Status.** Fixed.

**Found by** an independent test, by a language model. Only two stores had a shard's last commit, and both were named one folder too deep. `rebuild` exited 0 without that commit.

**Cause.** It pooled what the stores had, so an empty location looked like a store without a later block.

**Fix.** A location that has no backup and no segment of any lost shard is bad input. One that lacks only some of them is named in a warning, since an operator may run only some.

**Test.** `way_back::a_store_at_a_wrong_path_does_not_pass_for_one_without_a_later_block`.

**Cost.** A store that is truly empty must be left out of the command.

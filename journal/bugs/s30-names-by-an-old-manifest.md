# S30. The command sealed names by an old manifest

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A cooperative replaced its key for names, or opted out. The next `transfer --payer-name` of each other folder still sealed the names to the old key, however much later it came.

**Cause.** The command sealed before it had spoken to any replica, and the ledger does not check who has opted in.

**Fix.** Every session [follows the network as it opens](../decisions/following-before-acting.md). Names are sealed only once five replicas of a shard have answered. Otherwise the payment goes without them, with a warning.

**Test.** `old_folders::no_names_leave_after_an_opt_out_that_the_folder_has_not_heard_of` failed before.

**Cost.** Two round trips for each command. A payment that is made during an outage of every shard that was asked has no names.

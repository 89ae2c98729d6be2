# S30. The command sealed names by an old manifest

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A cooperative replaced its key for names, or opted out. The next `transfer --payer-name` of each other folder still sealed the names to the old key, however much later it came.

**Cause.** The command sealed before it had spoken to any replica, and the ledger does not check who has opted in.

**Fix.** Every session [follows the network as it opens](../decisions/following-before-acting.md). Names are sealed only once five replicas of a shard have answered. Otherwise the payment goes without them, with a warning.

**Test.** `old_folders::no_names_leave_after_an_opt_out_that_the_folder_has_not_heard_of` failed before.

**Cost.** Two round trips for each command. A payment that is made during an outage of every shard that was asked has no names.

**What the first fix missed.** It took any shard's quorum as proof that the manifest was current. An independent test, by a language model, cut a near shard off before the opt-out, and names went out in 3 of 3 payments.
The payer's home must now confirm the manifest, which costs a payment with names two more round trips. `names_are_not_sealed_on_the_word_of_another_shard_than_the_payers` fails without that.

Against far replicas of the last release, asking takes about a second at a round trip of 200 ms, so a `--timeout` of a few seconds can commit a payment without its names, with a warning.

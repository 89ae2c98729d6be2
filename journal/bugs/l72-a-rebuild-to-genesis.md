# L72. A rebuild took an added shard back to its genesis

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Every shard was lost, and the store that was given had nothing of an added shard. That shard's cooperative had been issued 500.00, and had paid only within the shard.
`archive rebuild` warned, exited 0 and offered block 0. After the resume the money was gone, and `audit` balanced.

**Cause.** An added shard that never starts must be resumed from its genesis, or no later amendment could pass. The rebuild fell back to that genesis for every added shard without a snapshot.

**Fix.** A genesis stands in for a shard only if no cooperative has ever lived there. The rule is in [the one function](../../crates/replica/src/storage/backup/rebuilding.rs) that makes such a state,
so `archive resume` and `amend resume` also refuse a file that was made while the shard was empty. Such a shard is now treated as a founding shard is.

The same assumption weakened the check for a mistyped store. That check refused only a store without any of the lost shards, and an empty added shard among them turned the refusal into a warning. It now counts only shards that have had a cooperative.

No flag accepts the loss. Operators already give `--accept-loss` for empty blocks, so it would have become a habit.

**Cost.** An added shard that has had a cooperative, and of which no store has anything, stays halted, even if that cooperative never had an account.

**Test.** `an_added_shard_that_has_had_a_cooperative_does_not_go_back_to_its_genesis` failed without the fix. The check for a mistyped store has no test with an added shard.

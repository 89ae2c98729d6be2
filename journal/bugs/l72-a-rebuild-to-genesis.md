# L72. A rebuild took an added shard back to its genesis

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Every shard was lost, and the store that was given had nothing of an added shard. That shard's cooperative had been issued 500.00, and had paid only within the shard.
`archive rebuild` warned, exited 0 and offered block 0. After the resume the money was gone, and `audit` balanced.

**Cause.** An added shard that never starts must be resumed from its genesis, or no later amendment could pass. The rebuild fell back to that genesis for every added shard without a snapshot.

**Fix.** A genesis stands in for a shard only if no cooperative has ever lived there. The rule is in [the one function](../../crates/replica/src/storage/backup/rebuilding.rs) that makes such a state,
so `archive resume` and `amend resume` also refuse a file that was made while the shard was empty. Such a shard is now treated as a founding shard is.

The same assumption weakened the check for a mistyped store. That check refused only a store without any of the lost shards, and an empty added shard among them turned the refusal into a warning. It now refuses a store that has none of the lost shards, if any of them has had a cooperative.

`--accept-loss` does not accept this loss. Operators already give it for empty blocks, so it would have become a habit.

**Cost.** An added shard that has run with a cooperative, and of which no store has anything, stays halted, even if that cooperative never had an account.

**Test.** `an_added_shard_that_has_had_a_cooperative_does_not_go_back_to_its_genesis` failed without the fix.

## What the first fix missed

A second independent test found two right rebuilds that it refused.

**A shard that never starts can have a cooperative.** One more amendment passes although the added shard has no block, and an admission picks the emptiest shard. That shard could then never be restored, so no move, audit or closing export worked again.

No data tells this case from the one above. Both have the same amendments, an issue is a request and no amendment, and neither shard has sent anything to another. Only the shard's operators know.

| Option | Against |
|---|---|
| Allow the genesis of any halted shard | A shard that is lost alone is halted too, so its money would again go silently |
| Refuse an admission to a shard without a block | Earlier releases propose such admissions, and a network that has one would stay stuck |
| **The operator states it, with `--never-started SHARD`** | A false statement loses what the shard decided among its own cooperatives |

The statement is refused if a store has any block of the shard, or if a cooperative has moved to or from it. Receipts, replicas and other shards still refuse the rebuild as before.
The file names the epoch of the statement, so it is void after a later admission. A first attempt demanded a halt instead, which a network that has lost every shard cannot make.

**An empty added shard's own store was called mistyped.** The check compared what a store lacks with the inhabited shards, and forgot that the store had another of the lost ones. Without that store, `archive resume` refused in turn.

The tests of both are in [added.rs](../../crates/cli/tests/end_to_end/archive/way_back/added.rs).

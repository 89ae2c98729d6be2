# H64. Half a give-up blocked the resume of every shard

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md), in 1 of its first 144 seeds.

**How it showed.** The council gave a round up without a shard that was down. That shard came back, and then every shard was lost. `amend resume` said to finish the give-up, which no shard was left to execute.

**Cause.** Every proposal was refused while the folder had proofs of a fence from only some shards.

**Fix.** That of [H30](h30-half-signed-when-all-is-lost.md): a resume of every shard needs no give-up.

**Test.** `every_shard_is_resumed_after_a_give_up_that_left_one_out` failed before.

**Cost.** None of its own.

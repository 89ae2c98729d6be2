# U16. A newcomer could not follow a resume of every shard

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md), in 3 of its first 144 seeds.

**How it showed.** The manual says that any copy of the manifest will do for a new cooperative. After every shard had been resumed, its first command said "there is no cooperative 1".

**Cause.** A command learnt amendments only on a link, and no replica had a key that the first manifest lists.

**Fix.** [One way to follow](../decisions/one-way-to-follow.md), which needs no key at either end. It was under way when this was found.

**Test.** `a_newcomer_with_the_first_manifest_pays_after_every_shard_was_resumed` failed before.

**Cost.** None of its own.

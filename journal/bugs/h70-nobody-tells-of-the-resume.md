# H70. Nobody was left to tell a shard of its resume

**Status.** Open.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md).

**How it showed.** A rebuilt shard's machines were down when the council resumed it. The only other shard then lost its disks. When the machines came back, their replicas waited for the amendment for good, and the council could not halt the other shard.

**Cause.** A replica with a fresh key asks running replicas for its resume, and none had it. The runbook said to copy the manifest only if every shard is resumed together.

**Fix.** The runbook's step 6 now has that copy for this case too, and so does the waiting replica's warning. The programs already took such a manifest up.

We did not make this automatic. The amendment may by then be only in its submitter's folder, and a replica opens no port under a key that is not listed.

**Test.** `a_shard_goes_on_though_the_only_one_that_executed_its_resume_is_lost` takes the new step. The seed that found this failed without it. `it_also_goes_on_if_nobody_copies_the_manifest` is marked, and fails so.

**Cost.** One more step by hand, after two losses in a row.

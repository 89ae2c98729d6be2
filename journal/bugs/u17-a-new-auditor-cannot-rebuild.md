# U17. A new auditor could not rebuild

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md), in 1 of its first 144 seeds.

**How it showed.** The council replaced the auditor's key, and a cooperative submitted that. Then every shard was lost. `archive rebuild` said that the auditor had the wrong key.

**Cause.** The auditor's folder lacked the amendment, and no replica was left to tell of it. The stores had it, but the command judged the key before it read them.

**Fix.** It reads the stores' amendments first.

**Test.** `a_new_auditor_with_the_first_manifest_rebuilds_every_shard` failed before.

**Cost.** None.

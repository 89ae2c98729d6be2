# H65. A resume overruled an amendment that its own backup had executed

**Status.** Fixed.

**Found** by an independent test, by a language model, of the fix of [H30](h30-half-signed-when-all-is-lost.md), which caused it.

**How it showed.** Every shard was lost after amendment 1. The resume was proposed from a folder that lacked it, and so as amendment 1 again. Members signed, `submit` exited 0, and the shard did not come back.

**Cause.** Nothing held the proposer's manifest against the backup. Members' folders usually lack the last amendment too. In 0.2.0 only their records had refused it.

**Fix.** `amend resume` refuses a backup whose amendments the folder lacks.

**Test.** `no_resume_takes_the_number_of_an_amendment_that_its_backup_has_executed` failed before.

**Cost.** None. Members do not see the backup, so in format 2 they would still sign what 0.2.0's command proposes from such a folder, after `sign`'s warning.
[Format 3](../decisions/format-3-is-a-superset.md#earlier-releases) ends that: such a command cannot read its backup, and members sign none of its proposals.

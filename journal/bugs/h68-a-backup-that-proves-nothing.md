# H68. A sound backup "proved nothing"

**Status.** Fixed.

**Found** by [the test of the runbook's sequences](../decisions/sequences-of-the-runbooks-steps.md).

**How it showed.** A replica was replaced, and then the network's only shard lost its disks. Six operators ran `archive resume`. The seventh was told that the same file "proves nothing".

**Cause.** A replica does not write amendments to its machine's manifest, so the command asks running replicas for them. The other six were waiting for the resume by then, and answered nobody.
Without the change of seat, the command could not check the backup's last blocks.

**Fix.** Before it refuses a backup, it learns the amendments in the machine's own store. The error names the manifest, in case the store lacks them too.

**Test.** `the_last_machine_takes_a_backup_with_a_change_of_seat_that_its_manifest_lacks` failed before.

**Cost.** A file that is really bad is read twice.

# U13. `deploy restore` brought back a replica whose key was shredded

**Status.** Fixed.

**Found by** an independent test, by a language model. A replica's key in a backup was empty, or overwritten by `shred`. `restore` listed the replica as restored.

**Cause.** It asked only whether the file was there.

**Fix.** A replica whose file holds no key is left and named, like one without the file. A file that may not be read still fails the restore.

**Test.** `upkeep::a_replica_that_is_destroyed_stays_so_and_the_machines_other_is_still_restored`.

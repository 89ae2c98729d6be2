# H53. The supervisor forgot a replica whose disk was away for a moment

**Status.** Fixed.

**Found by** an independent test, by a language model, before any release had it. A disk at `replicas/` was unmounted, the replica ended, and the disk was back 3 s later. The supervisor never started it again, and logged nothing. Release 0.2.0 did start it.

**Cause.** The [fix of H44](h44-a-destroyed-replica-comes-back.md) took a missing folder for a destroyed one if the folder above was there. A mount point always is.

**Fix.** It no longer guesses. It reports the end, and then looks for the replica's key once a second, silently. It still makes no folder.

**Test.** The end of `upkeep::a_replica_that_is_destroyed_stays_so_and_the_machines_other_is_still_restored`.

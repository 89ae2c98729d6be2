# H44. A replica that was destroyed came back without its key

**Status.** Fixed.

**Found by** an independent test, by a language model. An operator destroyed a replaced replica's folder, as the runbook says. The supervisor made it again, and `deploy restart`, `archive verify` and `deploy restore` then failed for the whole machine.
So did the restore of a backup in which only the key was destroyed.

**Cause.** The supervisor knew a retired replica only by a file in its folder, and a restart made any folder that was missing. `restore` took every folder for a replica.

**Fix.** The supervisor starts no replica whose key is gone, and never makes its folder. `restore` leaves a replica's folder that has no key, and names it.

**Test.** `upkeep::a_replica_that_is_destroyed_stays_so_and_the_machines_other_is_still_restored`.

An independent test, by a language model, found that the first fix also [forgot a replica whose disk was only away](h53-the-supervisor-forgets-a-replica.md), and [missed a shredded key](u13-restore-takes-a-shredded-key.md).

# W94. `deploy restart` said "Restarted" with nothing restarted

**Status.** Fixed.

**Found by** an independent test, by a language model. Run with process ids of its own, as in a second container with the same volume, it printed "votes again" and exited 0. The same processes ran on, so an upgrade or a new store would not have taken effect. See [the script](../scripts/operator/restart-restarts-nothing.sh).

**Cause.** A replica whose process was not found was taken to have ended by itself. It then voted, of course.

**Fix.** A replica counts as restarted only if its process is found afterwards. Otherwise the command exits 1, and says where to run it. To refuse beforehand would also refuse a replica that the supervisor is about to start.

**Test.** `upkeep::a_replica_whose_process_is_out_of_sight_is_not_called_restarted`.

An independent test, by a language model, only read the fix, and found nothing.

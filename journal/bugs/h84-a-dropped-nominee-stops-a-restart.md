# H84. A dropped nominee stopped `deploy restart`

**Status.** Fixed.

**Found by** an independent test, by a language model. A machine had a seat, and the folder of a nominee that the council had dropped for another. `deploy restart` said "wrong key" and never reached the seated replica, so an upgrade stopped there. A key that awaited its nomination did the same. See [the script](../scripts/operator/a-dropped-nominee-stops-a-restart.sh).

**Cause.** Whatever was not the present nominee was taken for the seat's holder.

**Fix.** Such a folder is left out, with a warning. A key that has ever been seated is not, and nor is an unknown one whose replica runs, since the manifest may be stale.

The first try knew a new key by its lack of `data/`. But `amend new-replica` makes that, so it goes by `key.pub`.

**Test.** `operating::a_restart_leaves_out_a_key_that_is_not_yet_or_no_longer_nominated`.

**Cost.** A dropped nominee that still runs keeps its old binary.

# S19. A restored key signed a rival amendment

**Status.** Fixed.

**Found by** an independent test, by a language model. A machine signed a first council, was backed up and restored, and then signed another under the same number.

**Cause.** Of a replica's folder, `restore` copied only `key` and `replica.toml`, and not `key.signed/`.

**Fix.** It [brings back every file](l29-restore-drops-a-key.md).

**Test.** `upkeep::what_came_after_genesis_outlives_a_restore_and_a_join`.

An independent test, by a language model, saw the test fail when a restore left out only `key.signed`.

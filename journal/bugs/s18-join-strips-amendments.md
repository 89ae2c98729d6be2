# S18. `deploy join` stripped every amendment

**Status.** Fixed.

**Found by** an independent test, by a language model. A party joined the latest manifest after a resume. Its folder went back to genesis, and `verify` accepted a receipt that the resume had undone.

**Cause.** `join` checks the manifest of genesis against the plan, and then wrote just that. Saving amendments had a writer of its own, without a lock, so by the code a slower process could also write an older epoch over a newer.

**Fix.** One function changes a folder's `network.toml`. It locks the file, reads it again, and keeps the amendments and rekeys of both. It refuses two manifests with different amendments under one number, since either choice could drop a halt.
The lock is on the file itself, because `dev` holds the folder's for as long as it runs. `joined.toml` still has only genesis.

**Test.** `upkeep::what_came_after_genesis_outlives_a_restore_and_a_join`. The race has none.

**Limits.** A program of 0.2.0 takes no such lock. A manifest that is copied in by hand replaces what was there.

An independent test, by a language model, saw the test fail with the old write put back. It also joined folders of a running network of 0.2.0 to an older and a newer manifest, and found nothing.

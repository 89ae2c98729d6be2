# L18: replicas that share a store deleted each other's snapshot

**How it showed.** A stalled shard's seven replicas shared a slow store that had no backup yet. A minute later the store had a head and no snapshot, and no replica meant to save one.

**Cause.** Turns overlapped, so several replicas saved the same block under one name, each with its own certificate. One read back another's, took it for spoiled, and deleted it. The other had read it back, and wrote the head.

**Fix.** A snapshot that differs only in its certificate is not deleted. That turn fails, and the replica that wrote last writes the head.

**Test.** `backups::replicas_that_save_the_same_snapshot_do_not_delete_it_for_each_other`, in the replica's `shard`.

**What is left.** A replica still deletes a snapshot that the store fails to read back, on which another's head may rest by then. `archive verify` reports that, and the runbook has the cure.

**Cost.** A snapshot of which the store spoils only the certificate stays until it is among the old ones.

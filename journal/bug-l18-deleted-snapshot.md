# L18: replicas that share a store deleted each other's snapshot

**Status.** Open. The deletions are fixed, but an object that is spoiled still counts as held.

**How it showed.** A stalled shard's seven replicas shared a slow store that had no backup yet. A minute later the store had a head and no snapshot, and no replica meant to save one.

**Cause.** Turns overlapped, so several replicas saved the same block under one name, each with its own certificate. One read back another's, took it for spoiled, and deleted it. The other had read it back, and wrote the head.

**Fix.** A snapshot that differs only in its certificate is not deleted. That turn fails, and the replica that wrote last writes the head.

**Test.** `backups::replicas_that_save_the_same_snapshot_do_not_delete_it_for_each_other`, in the replica's `shard`.

**What the first fix missed.** A replica still deleted a snapshot that the store garbled in reading it back, although another's head rested on it. It now keeps one that the head names, and saves another in its next turn.
Nor did any replica notice a backup that had lost its snapshot or a shipment, so the gap stayed until the next snapshot, or for good in a stalled shard. In every ninth turn, about once a minute,
a replica now lists the backup, and saves a snapshot if it does not reach the head. `backups::nor_does_one_that_cannot_read_back…` and `backups::a_backup_that_loses_an_object…` failed before.

**What the second fix missed.** An independent attempt tried a store that garbles every read, and objects that are spoiled but listed. A replica that could read neither the head nor its own snapshot deleted that snapshot,
though in a stalled shard it was the only one. A turn that cannot read the head now deletes no snapshot that was there before it. `backups::nor_does_one_that_cannot_read_the_head_either` failed before.

**What is left.** An object that is listed and spoiled counts as held, and is found only by `archive verify`. With its first shipment zeroed, a stalled shard's backup reached block 3 of 77 two minutes later, and with its only snapshot zeroed
it had no state. `backups::a_backup_with_a_spoiled_object…` shows both. Older objects are deleted only after a newer snapshot has been read back, so that takes no last good copy. No fix was tried: replicas would have to read and prove
their whole backup again and again, since overlapping turns give one name different bytes, and so no checksum in the head would hold.
A head that is written in the moment before a deletion rests on nothing until that replica's next turn.

**Cost.** A snapshot of which the store spoils only the certificate stays until it is among the old ones. Each replica lists up to 2,000 names a minute.

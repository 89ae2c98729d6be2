# L18: replicas that share a store deleted each other's snapshot

**Status.** Fixed.

**How it showed.** A stalled shard's seven replicas shared a slow store that had no backup yet. A minute later the store had a head and no snapshot, and no replica meant to save one.

**Cause.** Turns overlapped, so several replicas saved the same block under one name, each with its own certificate. One read back another's, took it for spoiled, and deleted it. The other had read it back, and wrote the head.

**First fix.** A snapshot that differs only in its certificate is not deleted. That turn fails, and the replica that wrote last writes the head.

**Test.** `backups::replicas_that_save_the_same_snapshot_do_not_delete_it_for_each_other`, in the replica's `shard`.

**What the first fix missed.** A replica still deleted a snapshot that the store garbled in reading it back, although another's head rested on it. It now keeps one that the head names, and saves another in its next turn.
Nor did any replica notice a backup that had lost its snapshot or a shipment, so the gap stayed until the next snapshot, or for good in a stalled shard. In every ninth turn, about once a minute,
a replica now lists the backup, and saves a snapshot if it does not reach the head. `backups::nor_does_one_that_cannot_read_back…` and `backups::a_backup_that_loses_an_object…` failed before.

**What the second fix missed.** An independent attempt tried a store that garbles every read, and objects that are spoiled but listed. A replica that could read neither the head nor its own snapshot deleted that snapshot,
though in a stalled shard it was the only one. A turn that cannot read the head now deletes no snapshot that was there before it. `backups::nor_does_one_that_cannot_read_the_head_either` failed before.

**What the third fix missed.** An object that was listed and spoiled counted as held. With its first shipment zeroed, a stalled shard's backup reached block 3 of 77 two minutes later, and with its only snapshot zeroed it had no state.
A review of `476e8781` also found that it guarded the deletion, and not the write before it. With an unreadable head and a store that zeroed all writes, a turn wrote over a stalled shard's only snapshot.
If the head's writes were lost, a turn wrote over a good shipment in the same way. All three fixes had patched one cause: several writes had one name.

**Fix.** A name now has a mark: a serial, a number that the replica draws when it starts, and a checksum of the bytes. The head names its snapshot by that mark. The rules of the earlier fixes are gone.

- No snapshot is written over. A shipment that is due again is written only if the store lacks it, and a replica reuses its own snapshot of a block if that reads back right.
- A replica deletes what a snapshot that it has read back makes needless. Of two snapshots of one block only the lesser goes, so two turns cannot delete each other's.
  It also deletes a snapshot that it has just written and cannot read back, on which no head can rest.
- After each list, a replica [reads](../../crates/replica/src/storage/backup/scrubbing.rs) the head's snapshot and the shipments after it, 512 KiB of each of eight in a turn. A wrong checksum, or three failed reads in a row, counts as a gap.

**Segments** did not have the mistake. The scrub reads them, and a replica writes over one only from its own file, which it keeps until the store's reads back right.
The copies of their indexes did have it. The scrub now compares each with its carrier, and writes it again once the catalog has proved the carrier's indexes.

**Tests.** These failed before: `backups::a_backup_with_a_spoiled_object…`, `a_store_that_spoils_writes…`, `nor_does_it_lose_a_shipment…` and `a_snapshot_is_left_alone…`, and the archive's `repairing::it_mends_a_copy_of_indexes…`.

**The rest of that review.** The commit's other changes are T3's test and prose. They were read against `lag.rs`, and the test was run. Nothing was found, and no other attack on T3 was tried.

**What an independent attempt found.** It broke the fix in three ways. Each test failed before its mend.

| Test in `backups` | What went wrong | Mend |
|---|---|---|
| `a_shipment_that_is_due_again_some_turns_later…` | A replica remembered only its latest turn's span. After one turn with a garbled head it wrote over a good shipment, and the backup fell from block 77 to 75. | Any turn that ends at the same block as the one before asks the store first. |
| `a_replica_replaces_its_own_snapshot…` | With a store of its own, a stalled replica tried for ever to reuse the snapshot that the scrub could not read. On a real store that takes reads which time out. | The snapshot of a backup with a gap is not reused. |
| `a_scrub_goes_on_where_an_outage…` | One failed read of the head dropped the pass. With a short outage in each minute, no pass reached the 96th shipment. | The pass goes on where it was. |

It also traced these through the code, without tests, and found no loss: a kill after each write and deletion, overlapping and late turns, stale lists, a replica on an old disk, void objects after a resume, and the objects and reads of an honest store at full size.
Someone who can write to a store can delete its backup anyway.

A further independent attempt read those three mends, and found nothing. It traced a head whose write fails after a snapshot was replaced, false alarms, refused deletions and stale lists, with no new test.

**Limits.** These were found by reading.

- The checksum catches accidents. Someone who can write to the store can forge it, and only `archive verify` proves the objects.
- A snapshot restores the state. It does not restore a spoiled shipment's blocks, whose history is only on the replicas' disks until their segment has ended.
- A store that garbles every read gets no new snapshot, since a good write cannot be told from a spoiled one there. If it also refuses deletions, each turn leaves one more object, now in a stalled shard too.
- A store that garbles a shipment's reads into "not found", and spoils its writes, can still have a shipment that is due again written over. The replica's log has those blocks, and the next pass finds the damage.
  That also takes a head that stayed behind, and such a store breaks the rule that it shows what was put. A commit is lost only if all seven disks go too.
- A pass does not outlive a restart. A stalled replica with a store of its own also keeps trying a new snapshot whose every read times out, since writing more could fill the store.
- After two overlapping turns, the head may name the snapshot that the other turn replaced. A rebuild reads the other, and the next list mends the head.

**Cost.** The names and the head have changed format. A rebuild reads the old names, and an old head counts as spoiled, so a snapshot follows. Each replica lists up to 2,000 names a minute, and once more for each snapshot.
It reads at most 4 MiB in eight requests in each turn of 7 s, and hashes what it ships and reads. A garbled read can cost a snapshot, about once a minute for each replica. The scrub makes one more request for every sixteen segments.
None of that was measured on real processes.

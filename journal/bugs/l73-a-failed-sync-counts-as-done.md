# L73. A store's failed sync counted as done

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Every sync of a store's folder of segments failed with EIO, so no put succeeded. Even so the replica deleted its own copies of 11 of 12 segments. No power was cut, so the loss itself was not shown.

**Cause.** A put renames its file, and then syncs the folder. The next try found the object, and took that for success. A kill between the two steps did the same, and so did another replica that shares the store.

**Fix.** Reading an object no longer proves that it is durable. `Store::sync` does: in a [folder](../../crates/archive/src/store/folder.rs) it syncs the object and every name that leads to it. A bucket shows only durable objects, and does nothing.

Each sync in the product was then read for the same mistake.

| Place | Took for durable | Now |
|---|---|---|
| Uploading a segment, and dropping its file | A segment that was found | Syncs it |
| The backfill, and clearing a full disk | The same | Syncs it |
| The copy of a segment's indexes, and the amendments | An object that was found | Syncs it |
| A backup's repeated turn | Its own earlier log upload or snapshot. It then deleted older ones | Syncs it |
| Any put | A folder that an earlier put had made, and failed to sync | Syncs the names above it, once for each folder |
| A replica's `data` | The same | Syncs its parent at every start |
| The log, the history's files, a gateway's journal and `durable` | Nothing. They copy or sync again what they find | Unchanged |
| A gateway's folder and its file `answered` | They ignore a failed sync of a folder | Unchanged, since no outcome depends on a gateway's disk |

The sweep of killed writes went by the sweeper's date, so a machine whose date was an hour ahead failed others' uploads. It now compares a draft with its folder's last change, which the same clock has dated.

| Option | Against |
|---|---|
| Always write the segment again | Seven replicas that share a store would write it seven times, and again before each drops its file |
| Remember the puts that failed | It knows nothing after a kill, or of another replica's put |
| Delete an object whose put failed | The put may have replaced the only other copy |

**Cost.** Each replica makes two more syncs of clean files when it finds a segment in a folder, and two before it drops its own copy. A shard under full load ends a segment every 4 s, in which each replica's log makes about 130 syncs. No vote waits for them.

**What is left.** A file system that fails one sync of a folder, and passes the next without writing it, defeats this. An object's contents are not at risk, because a put never names a file whose own sync failed.

**Tests.** `no_file_is_dropped_while_the_store_cannot_sync_its_segment`, `a_folder_syncs_every_name_that_leads_to_an_object_that_it_has_found` and `a_write_that_is_under_way_is_not_swept_by_a_machine_whose_date_is_ahead`.

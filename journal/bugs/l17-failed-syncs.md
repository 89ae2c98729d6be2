# L17: after one failed sync, a power cut took what later syncs had confirmed

**Status.** Fixed.

**How it showed.** A gateway's data was on ext4, on a thin disk whose pool filled up for a moment. One sync failed, the gateway opened its store again, and gave ten more 202s.
It was killed and the disk mounted again. A request that had one of those 202s was then a 404.

**Cause.** When a sync fails, Linux goes on showing the pages and counts them as written. So the reopened journal looked whole and was appended to, while the disk had a hole in it.
The next recovery ended the journal at that hole.

A replica had the same mistake. It read a file of history that an earlier run had failed to sync, synced it with success, and counted it as held.

**Fix.** What an earlier run may have failed to sync is written again before anything rests on it. A gateway [rewrites what the disk lacks of its journal](../../crates/gateway/src/journal.rs) whenever it opens its
request store. A replica rewrites each file of history that its inventory does not name.

**Tests.** `mounts::a_gateway_whose_sync_once_failed…`, which needs root and uses the real kernel, and the archive's `unreadable::files_whose_sync_failed…`, in which `MemoryDisk` plays the kernel.

**What the first fix missed.** It left the log alone, since that is read past the cache. On a file system that refuses direct I/O it is not, and a power cut took a record that a replay had
called durable. A replay now makes the last write again, where it only synced it. `a_write_whose_sync_failed…`, in the store's `log_crashes`, failed before. No real file system was tried.

**What the second fix broke.** It wrote the last write again on every file system, though the log is [made never to touch synced data](../decisions/one-log.md). A power cut that garbled those sectors took a record that had been durable,
such as a vote, and the next start saw only a tear. With direct I/O a replay now only syncs, as before. `a_power_cut_that_garbles_what_a_replay_writes…`, in `log_crashes`, failed before.

**What the first fix broke.** A gateway wrote its whole journal again at every opening, so such a power cut could take any request that had a 202. It now reads the journal twice, from the cache and past it,
and writes only the sectors that differ. `an_opening_writes_no_sector_that_the_disk_has`, in the gateway's `journal.rs`, failed before.

A log without direct I/O still had its last write made again in place. A replay now copies that segment, syncs the copy and renames it.
`a_garbled_replay_without_direct_io_takes_no_synced_record`, in `log_crashes`, failed before. `disks` tests the copy in a real folder.

Dropping the cached pages, so as to write nothing at all, was considered and not tried. The kernel may keep a page without saying so, and the first bug would then be back.

**What the copy missed.** It read the segment afresh, so a page that the cache had dropped since the replay was copied as the disk had it, with a hole. The copy now gets the last write as the replay read it.
`a_renewed_file_has_the_sectors_that_were_read…`, in `disks`, and `a_replay_keeps_its_last_write_as_it_read_it`, in `log_crashes`, test that. No page was really dropped.
A gateway had the same gap between `fjall`'s reading of the journal and its own. Its own now comes first. No test drops a page there.

**The last four places** in which a durable sector was written again each had a test that failed before.

- `fjall` started each write where the last one ended, in the middle of a sector. Each write to the request store is now padded to whole sectors of 4 KiB, with a value in a table of its own. That needs the write's
  length, so the journal is not compressed. Removals are padded and synced too, so that only one write is ever in flight. An opening cuts off a write that is short or garbled, and so goes on at a sector's start.
  A journal from before this is left as it is, and a new one is begun. The tests are `a_power_cut_that_garbles_a_write_leaves_the_one_before_it` and three that follow it in the gateway's `journal.rs`.
- Without direct I/O a gateway wrote its whole journal again. It now copies the journal and renames the copy, under `fjall`'s lock and before `fjall` reads it. So it does if a direct read fails.
  The test is `an_opening_without_direct_io_writes_no_sector_that_the_disk_has`.
- Without direct I/O and without room for a copy, a replay made the log's last write again in place. It now removes unused segments first, and otherwise fails with a full disk.
  The test is `a_garbled_replay_without_direct_io_or_room_takes_no_synced_record`.
- A replica that had lost its inventory wrote its files of history again in place, though its log no longer had their blocks. It now copies and renames each.
  The test is the archive's `unreadable::files_whose_inventory_is_lost…`.

The gateway's tests of crashes, full disks and a failed sync also passed once with a preloaded library that refused direct I/O. No power was really cut.

**An independent attempt** took each part of that fix out: the padding, the cut, the uncompressed journal, the gateway's copy, the log's refusal to write in place, its removal of unused segments, and the copy of history.
Each has a test that then fails, and so do the three that had been marked. Those tests also hold the padding to `fjall`'s format, whose version only `Cargo.lock` pins.

It read `fjall` 3.1.13 for what happens at a new journal, in a preallocated one, after a short write and to large values, and the copies for a kill at each step. It found no durable sector that is written again, and no cut that takes
an answered write unnoticed. It did find [two gaps in the count](h22-torn-journal.md) that tells of damage. After their first was mended, a gateway gave 57,000 202s to two callers and was killed 17 times, through three full journals and an upgrade from unpadded writes.
It started each time. Its store took at most 77 MB, since each start frees an older journal, and the process at most 88 MB of memory. That run was by hand.

**What is assumed.** [A disk](../../docs/runbook.md#what-a-disk-must-do) garbles only the 4 KiB sectors that are being written. A file system that accepts direct I/O and still reads from a cache
would hide a failed sync from both the gateway and the log. None was tried.

**Cost.** A 202 takes up to 8 KiB of journal, half to keep it and half to remove it, where it took a few hundred bytes. Writes that share a sync share their padding, and a request that gets no 202 writes nothing.
A removal now takes a sync. The caller's outcome does not wait for it, but the next 202 may.

The journal's limit went from 256 MiB to 64 MiB, since it fills sooner. In one run of 60,000 values of 200 bytes, each kept and removed by itself, a new journal was begun about every 8,000,
and the journals took at most 133 MB. So 400 gateways on one machine can take 53 GB, once each has given some 16,000 lone 202s.

Each opening of a request store reads its journals once more from the cache and once from the disk, or copies them. A replica that has lost its inventory copies all its files of history, which takes room for one at a time.
Without direct I/O, a replica needs 4 MiB free to start, and a gateway needs room for its largest journal to give 202s. Both wait for that room, where they went on before. Nothing here was timed.

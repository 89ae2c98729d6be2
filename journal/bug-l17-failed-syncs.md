# L17: after one failed sync, a power cut took what later syncs had confirmed

**How it showed.** A gateway's data was on ext4, on a thin disk whose pool filled up for a moment. One sync failed, the gateway opened its store again, and gave ten more 202s.
It was killed and the disk mounted again. A request that had one of those 202s was then a 404.

**Cause.** When a sync fails, Linux goes on showing the pages and counts them as written. So the reopened journal looked whole and was appended to, while the disk had a hole in it.
The next recovery ended the journal at that hole.

A replica had the same mistake. It read a file of history that an earlier run had failed to sync, synced it with success, and counted it as held.

**Fix.** What an earlier run may have failed to sync is written again before anything rests on it. A gateway [rewrites what the disk lacks of its journal](../crates/gateway/src/journal.rs) in place whenever it opens its
request store, which needs no room. A replica rewrites each file of history that its inventory does not name.

**Tests.** `mounts::a_gateway_whose_sync_once_failed…`, which needs root and uses the real kernel, and the archive's `unreadable::files_whose_sync_failed…`, in which `MemoryDisk` plays the kernel.

**What the first fix missed.** It left the log alone, since that is read past the cache. On a file system that refuses direct I/O it is not, and a power cut took a record that a replay had
called durable. A replay now makes the last write again, where it only synced it. `a_write_whose_sync_failed…`, in the store's `log_crashes`, failed before. No real file system was tried.

**What the second fix broke.** It wrote the last write again on every file system, though the log is [made never to touch synced data](one-log.md). A power cut that garbled those sectors took a record that had been durable,
such as a vote, and the next start saw only a tear. With direct I/O a replay now only syncs, as before. `a_power_cut_that_garbles_what_a_replay_writes…`, in `log_crashes`, failed before.

**What the first fix broke.** A gateway wrote its whole journal again at every opening, so such a power cut could take any request that had a 202. It now reads the journal twice, from the cache and past it,
and writes only the sectors that differ. `an_opening_writes_no_sector_that_the_disk_has`, in the gateway's `journal.rs`, failed before.

A log without direct I/O still had its last write made again in place. A replay now copies that segment, syncs the copy and renames it, and writes in place only if the disk is full.
`a_garbled_replay_without_direct_io_takes_no_synced_record`, in `log_crashes`, failed before. `disks` tests the copy in a real folder. Run by hand, it was made on ramfs, and declined on a tmpfs without room.

Dropping the cached pages, so as to write nothing at all, was considered and not tried. The kernel may keep a page without saying so, and the first bug would then be back.

**What is left.** Durable sectors are still written again in three places. That is safe only on a disk that leaves each byte old or new in a power cut.

- `fjall` starts each write where the last one ended, in the middle of a sector. It always has, and no fix was tried: each write would have to be padded to a sector's end. `a_power_cut_that_garbles_a_write_leaves_the_one_before_it` shows it.
- Without direct I/O a gateway cannot tell what the disk has, and writes its whole journal again. A copy would have to be made before `fjall` opens the store, and under its lock. That was not tried. `an_opening_without_direct_io_writes_no_sector_that_the_disk_has` shows it.
- Without direct I/O and without room for a copy, a replay makes the log's last write again in place. `a_garbled_replay_without_direct_io_or_room_takes_no_synced_record` shows it.

A file system that accepts direct I/O and still reads from a cache would hide a failed sync from both the gateway and the log. None was tried.

**What the copy missed.** It read the segment afresh, so a page that the cache had dropped since the replay was copied as the disk had it, with a hole. The copy now gets the last write as the replay read it.
`a_renewed_file_has_the_sectors_that_were_read…`, in `disks`, tests that. No page was really dropped.

**Cost.** Each opening of a request store reads its journals once more from the cache and once from the disk, and they are at most about 256 MiB. A replica that has lost its inventory writes all its files of history once more. Without direct I/O, each start copies one segment of the log, which is 4 MiB. None of this was timed.

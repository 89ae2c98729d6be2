# L17: after one failed sync, a power cut took what later syncs had confirmed

**How it showed.** A gateway's data was on ext4, on a thin disk whose pool filled up for a moment. One sync failed, the gateway opened its store again, and gave ten more 202s.
It was killed and the disk mounted again. A request that had one of those 202s was then a 404.

**Cause.** When a sync fails, Linux goes on showing the pages and counts them as written. So the reopened journal looked whole and was appended to, while the disk had a hole in it.
The next recovery ended the journal at that hole.

A replica had the same mistake. It read a file of history that an earlier run had failed to sync, synced it with success, and counted it as held.

**Fix.** What an earlier run may have failed to sync is written again before anything rests on it. A gateway [rewrites its journal](../crates/gateway/src/journal.rs) in place whenever it opens its
request store, which needs no room. A replica rewrites each file of history that its inventory does not name.

**Tests.** `mounts::a_gateway_whose_sync_once_failed…`, which needs root and uses the real kernel, and the archive's `unreadable::files_whose_sync_failed…`, in which `MemoryDisk` plays the kernel.

**What the first fix missed.** It left the log alone, since that is read past the cache. On a file system that refuses direct I/O it is not, and a power cut took a record that a replay had
called durable. A replay now makes the last write again, where it only synced it. `a_write_whose_sync_failed…`, in the store's `log_crashes`, failed before. No real file system was tried.

**What the second fix broke.** It wrote the last write again on every file system, though the log is [made never to touch synced data](one-log.md). A power cut that garbled those sectors took a record that had been durable,
such as a vote, and the next start saw only a tear. With direct I/O a replay now only syncs, as before. `a_power_cut_that_garbles_what_a_replay_writes…`, in `log_crashes`, failed before.

**What is left.** Without direct I/O, and in a gateway's journal, durable sectors are still written again at a start. That is safe only on a disk that leaves each byte old or new in a power cut.

**Cost.** Each opening of a request store reads and writes its journals once more, which are at most about 256 MiB. A replica that has lost its inventory writes all its files of history once more. Without direct I/O, each start writes the log's last write again, which is at most 4 MiB. None of this was timed.

# H20: a bad sector in `history-loose` or `snapshot` stopped every start

**Status.** Fixed.

**How it showed.** A disk answered reads of one of those files with an I/O error. The replica ended at each start, although it fetches either from its peers when the file is merely damaged.

**Cause.** Any failed read at the start was fatal.

**Fix.** After three reads that fail with an error of the medium (`EIO`, `EBADMSG` or `EUCLEAN`) the file counts as damaged. `archive seed` treats the snapshot likewise.
Any other error still stops the start, since wrong permissions or too many open files say nothing about the file.

**Test.** `custody::a_replica_comes_back_although_its_disk_cannot_read_a_file_that_peers_can_replace`.

**What the first fix missed.** The three reads followed each other at once, so an error of a moment had a good `history-loose` written over, where it had only cost a restart before.
The reads are now spread over 5 s. The archive's `unreadable::reads_that_fail_for_a_few_seconds_of_a_start_lose_nothing` failed before.
A bad sector in `identity` still stopped every start, although a damaged one is written again. It now has the same rule, and the same test.

**What the second fix missed.** An error that lasted over 5 s still had a good `history-loose` written over, which may be the only copy of the newest history. It is now left alone: the replica goes on
under the name `history-loose-1`, and tries the old file every 30 s while any history is missing. Once that can be read, its blocks are synced and it is removed.
`unreadable::nor_do_reads_that_fail_for_an_hour_and_across_a_restart` failed before. An unreadable snapshot is replaced only by one of a certified state. For `identity`, see [L16](l16-nameless-disk.md).

**What the third fix missed.** A snapshot was not read again. If no replica could read its own at a start, the shard stood still after the disks had come back, until it was restarted.
A replica now tries the file every 5 s, and jumps to it if it is ahead, as to a peer's. `custody::a_shard_that_could_read_none_of_its_snapshots_goes_on_once_it_can` failed before.

**Cost.** A start takes 5 s longer for each such file. An inventory that is never read again stays on the disk. An unreadable log still stops the replica.

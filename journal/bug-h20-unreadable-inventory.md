# H20: a bad sector in `history-loose` or `snapshot` stopped every start

**How it showed.** A disk answered reads of one of those files with an I/O error. The replica ended at each start, although it fetches either from its peers when the file is merely damaged.

**Cause.** Any failed read at the start was fatal.

**Fix.** After three reads that fail with an error of the medium (`EIO`, `EBADMSG` or `EUCLEAN`) the file counts as damaged. `archive seed` treats the snapshot likewise.
Any other error still stops the start, since wrong permissions or too many open files say nothing about the file.

**Test.** `custody::a_replica_comes_back_although_its_disk_cannot_read_a_file_that_peers_can_replace`.

**Cost.** A file that could have been read later is written over. An unreadable log still stops the replica.

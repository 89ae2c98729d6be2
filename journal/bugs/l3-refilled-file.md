# L3: a refilled file was not synced, so a power cut lost it

**Status.** Fixed.

**How it showed.** With the stores down, seven disks were replaced in turn. After six of eight power cuts no replica could prove an earlier payment.

**Cause.** A segment's file was synced with the next snapshot, which is safe only for blocks that are in the log. A restart also forgot which files were not
synced, and took a torn one for a whole one.

**Fix.** A refill owes a sync, and a file counts as held only once the [inventory](l1-vouching-from-memory.md) names it. After a start, each file that it does not name
is read, checked and synced, and the gauge is at least 1 until then.

**Tests.** `replacements::a_refilled_file_survives_a_power_cut`, and the planted bug `refilled-file-unsynced`. In the archive's `holding::`, the power fails at
every step of a refill, and of a file's rewriting. The disk is `MemoryDisk`. No real power was cut.

**Cost.** One sync for each refilled file. A replica whose `history-loose` is lost reads and syncs all its files before its next snapshot.

**What the first fix missed.** Nothing held the refill back while the writer synced. With a disk that is slower than the peer, whole segments piled up in memory, outside
every limit, and each sync wrote them all into `history-loose`: 111 of 200 in `holding::a_refill_does_not_pile_up_in_memory_while_the_disk_syncs`.
The refill now waits while eight segments have no file.

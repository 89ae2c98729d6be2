# L82. A folder that left a provider's gateway lacked its last header

**Status.** Fixed, except when a folder leaves after a power cut and before its pool has started again.

**Found by** an independent test, by a language model, as a lead from reading.

**How it showed.** One process served four cooperatives of a shard. After 22 of 30 confirmed payments, the payer's own `data/height` was below the payment's block. Started elsewhere, that folder could not have
defended the payment against old disks. Nor could the rest of the pool, if the folder that left had the last write. No run went on to undo a commit.

**Cause.** [A pool](../decisions/a-providers-pool.md) gave each write to the next cooperative's file, to keep to one sync for a block. That entry knew of the gap, and weighed only the freshness of reads.

**Fix.** Every file is written, and one in turn is synced. A write that is not synced goes to the sector that is next to be replaced, so a power cut cannot garble the synced one. A pool's start gives every folder the highest header.

| Option | Against |
|---|---|
| Sync every file | Up to 16 syncs before each answer |
| Hard links to one file | A folder that leaves, or whose cooperative moves, shares its sectors with another writer. It fails across file systems |
| Write all at a clean stop | A killed process leaves the gap |

**What is left.** A power cut can take from a folder what the kernel had not written back. A neighbour's folder then has it, until the pool's next start shares it out.

**Cost.** Up to 15 more writes of 4 kB to the page cache for each sync, and one more sync for each cooperative at a start. In a script with 16 files, on a busy machine, the median write and sync took 90 to 133 µs, against 69 to 93 µs for one file (three runs each). No gateway was timed.

**Test.** `each_folder_of_a_pool_has_its_last_write`. It replaces a test which asserted that the folders were behind.

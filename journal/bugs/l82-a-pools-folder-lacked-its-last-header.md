# L82. A folder that left a provider's gateway lacked its last header

**Status.** Fixed.

**Found by** an independent test, by a language model, as a lead from reading.

**How it showed.** One process served four cooperatives of a shard. After 22 of 30 confirmed payments, the payer's own `data/height` was below the payment's block. Started elsewhere, that folder could not have
defended the payment against old disks. Nor could the rest of the pool, if the folder that left had the last write. No run went on to undo a commit.

**Cause.** [A pool](../decisions/a-providers-pool.md) gave each write to the next cooperative's file, to keep to one sync for a block. That entry knew of the gap, and weighed only the freshness of reads.

**The first fix.** Every file was written, and one in turn was synced. A write that was not synced went to the sector that was next to be replaced, so a power cut could not garble the synced one. A pool's start gives every folder the highest header.

| Option | Against |
|---|---|
| Sync every file | Up to 16 syncs before each answer |
| Hard links to one file | A folder that leaves, or whose cooperative moves, shares its sectors with another writer. It fails across file systems |
| Write all at a clean stop | A killed process leaves the gap |

It cost 90 to 133 µs for a write to 16 files, against 69 to 93 µs for one file (medians of three runs of a script).

**What that left.** A power cut took from a folder what the kernel had not written back, and only the pool's next start gave it back. On a copy of a real provider's disk, taken after a payment in block 21, the four folders had blocks 18, 19, 20 and 21.

**The second fix.** Every folder is synced before an answer, each on a thread of its own. The turns are gone, and a folder in a pool is written just as a lone one is.
Nothing cheaper can work: a folder that may leave at any moment must itself hold what its cooperative was told, and a busy cooperative is told something in every block. The first fix had wrongly assumed that 16 syncs must follow one another.

These are three runs of a script that writes 16 files on ext4. The machine was overloaded, so a wait for the disk mostly took a scheduler's tick of 4 ms, and the times mainly count the waits that follow one another.

| Option | Median, ms | CPU, ms | |
|---|---|---|---|
| One sync, in turn | 4.0 | 0.2 | The bug |
| 16 syncs, one after another | 56 to 64 | 1.5 to 1.7 | |
| The same, after `sync_file_range` has started every write | 40 to 56 | 0.7 to 0.9 | Each sync still waits for a flush of its own |
| A new thread for each | 4.4 to 5.1 | 2.0 to 2.2 | |
| Threads that are kept | 1.0 to 4.0 | 1.2 to 1.8 | **Chosen** |
| Sync only the folders whose cooperatives wait for an answer | | | The third fix. It saves nothing once each has a payment in every block |
| Write every file out, and flush the device once | | | Not built. It is wrong across devices, and on a file system that copies on write |

**Cost.** These runs alternated, on four cores of a machine whose other cores were busy with builds. Each has one pool of ten. No transfer failed, and the checker found no violation.

    scripts/measure NAME --shards 1 --rate 1250 --seconds 8 --block-interval-ms 60 --gateways --providers --seed N

| | Gateway, µs a transfer | Replicas, µs | Median, ms | p99, ms |
|---|---|---|---|---|
| `11b315cc` | 112, 105, 114 | 217, 206, 217 | 57, 57, 59 | 141, 122, 148 |
| Every folder synced | 139, 138, 157 | 251, 243, 272 | 58, 57, 66 | 118, 262, 145 |

So a provider's gateway takes 24 to 38% more CPU at this load. The replicas, which did not change, took 16 to 25% more too, and we did not find out why. The p99 is too noisy to compare.
A lone gateway does what it did. A folder whose syncs failed kept its whole pool from being ready, and not only at its turn.

**What that broke.** An independent test, by a language model, slowed the syncs of one folder of eight by 3 s. A neighbour's eight payments then took 3 to 6 s each, where seven had taken no time before.
If those syncs hung, the neighbour was not ready, and its healthy folder was no longer written. One write served the whole pool, and ended with the slowest sync. We had weighed only the cost of the syncs, and not whose they were.

**The third fix.** Each folder is a keeper of its own (`Config::own_keepers`), with its own write under way and its own fault. A cooperative's handle waits only for that one.
A folder still holds all that its cooperative was told, and one whose cooperative is told nothing is not synced. A pool's thread still sleeps once for the syncs that began together, and for a slow one only once, for less than a block.
With one folder's syncs slowed by 3 s and its cooperative paying, a neighbour's twelve payments took 10 to 20 ms each. The saving in CPU was not measured.

**Tests.** `mounts::each_folder_of_a_provider_has_its_last_payments_header_after_a_power_cut`, which needs root, `a_cooperatives_answer_waits_for_its_own_disk_and_for_no_other`, and `each_folder_of_a_pool_has_its_last_write`.
The first used to ask all four folders for one cooperative's payment. Now each cooperative pays, and its folder must have that block. The last used to assert that a power cut leaves folders behind. It now asserts that it leaves none, and that a start gives an empty folder the pool's height.

# L39. A resume dropped history that every disk had

**Status.** Fixed.

**Found by** an independent test, by a language model. A shard lost its disks one after another, each with its store, and each replica was refilled. It was resumed at its last block. The last payment stood, but its outcome and entries were nowhere.

**Cause.** A new store's backup begins with a snapshot, which has no history. A stalled shard never ends its open segment, so that was only on the disks, which a resume moves away.

**Fix.** A replica copies its open segment to its store once that stops growing: within 2 s if it is the run's first, and otherwise after 12 s. The refill proves and takes those blocks when no peer has them.

| Option | Verdict |
|---|---|
| Let `archive resume` read the old disk | It is one more step to forget, and no help once that disk is gone too. |
| Put the blocks in the snapshot | It changes the backup's format, and a replica may save its snapshot before it is refilled. |

**Test.** `unended::a_new_store_has_the_open_segment_once_its_replica_is_refilled`, in the archive's tests.

**Cost.** One more object for each replica, which 0.2.0 ignores, and a few writes after a start or in a stall.

**Limits.** A busy shard that loses all disks at once can still lose a segment that its backup does not cover. A segment that is lost for good still keeps a nominee from being seated.

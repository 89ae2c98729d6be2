# H7: a disk that filled while the store was away crash-looped after it was back

**Status.** Fixed.

**How it showed.** The store was away until other leaders' blocks had filled three small disks. With the store back, those replicas still stopped at every start, and their shard stayed stalled.

**Cause.** A full disk ends the process, and the same write failed within moments of the next start. Only an upload frees room, and the process died before the first one had been verified.

**Fix.** When the loop ends for a full disk, whichever write found that out and even during the start, the replica first [makes room](../../crates/archive/src/history/clearing.rs).
It uploads its files and drops them, which writes nothing to the disk, until it has dropped 256 MiB or has none left. Then it exits as before.
While the store is away it waits, and says why in its log and at `/readyz`. It exits for another try once the disk has gained 1 MiB by other means, or after a minute.
The loop's work in the background now ends with the loop, so that two writers never share the files.

**Tests.** `full_disks::three_disks_that_filled_while_the_store_was_away_come_back_with_it`, and
`full_disks::a_full_disk_waits_for_room_without_restarting_and_needs_no_store_once_it_has_some`.

**What was not done.** A start could wait whenever the disk has little room. That needs a figure for "little": one too low leaves the crash loop, and one too high lets a dead store keep out a replica that could vote.

**Cost.** A replica whose disk was full only for a moment, while its store is away, can be out for a minute where it was out for one restart. One with a store that works drops up to 256 MiB of its newest history too,
and reads that from the store afterwards. A replica with a full disk still takes no part, so three of them stop their shard until the store is back.

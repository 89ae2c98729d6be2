# H77: a disk without room for a second copy of the open segment restarts without end

**Status.** Fixed. It was what was left of [H7](h7-full-disk.md).

**Found** by an independent test, by a language model, which put the default queue back into two tests of full disks. `e1690d0f` had shortened it. Time and disks were simulated.

**How it shows.** Three replicas have small disks and keep no archived history. They get ten payrolls of 1,000 legs a second. Their store is away for 120 s, and then back for 120 s without load.

| Each disk, MiB | Stops with the store up | With it away | With it back | In the end |
|--:|--:|--:|--:|---|
| 2.5 | 70 | 360 | 360 | The shard is stalled |
| 4 | 0 | 3 | 122 | One replica stops at every start |
| 5 | 0 | 3 | 3 | All vote |
| 6.25 | 0 | 0 | Not counted | All vote |

**Cause,** by the files that were left and by reading. A sync writes a new `history-loose` before the old one goes. The stuck replica had 1.6 MB of that, 0.85 MB of log, and no whole segment.
Making room uploads only whole segments, so it freed nothing, and the next start failed in the same way.

Its files showed more. The 1.6 MB were part of a segment that the shard had long ended, and that the store had whole. A running replica drops such a fragment once it has read the segment there,
but this one's start needed a sync first, and so failed.

**Fix.** There are two parts.

1. [Making room](../../crates/archive/src/history/clearing.rs) also drops a fragment if the store's segment proves itself and has each of its blocks, byte for byte but for the certificates. The new `history-loose` is then small.
   The segment does not count as verified, since making room has no catalog. So the next start reads it again.
2. A new disk is [refused](../../crates/replica/src/storage/room.rs) unless it can hold the log and two copies of the open segment. Nothing can be dropped from a segment that has not ended, so this covers the table's first row.
   The figure is 36 MiB by default, and 4.5 MiB in the table's setting, between the size that failed and the one that passed.

| Option | Why not |
|---|---|
| A file that reserves room for the second copy, checked at every start | It makes no small disk larger, and the disk of 4 MiB would only have been refused. It would also keep out a replica that can vote: the test with 2.5 MiB and a short queue passes without that room |
| Making room drops the whole `history-loose` | That file also says what the replica holds, and may have the only copy of later blocks |
| A sync appends to the file | It changes what is stored, and a segment's file still needs room beside it |

**What is left.** A disk that others fill after its first start is a full disk like any other, and needs a person if it stays full.

**Tests.** In `full_disks`, `so_they_do_without_room_for_two_copies_of_the_open_segment` lost its mark and passes unchanged.
`a_new_disk_without_room_for_the_log_and_two_copies_of_the_open_segment_is_refused` fails without the check.

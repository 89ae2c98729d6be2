# H77: a disk without room for a second copy of the open segment restarts without end

**Status.** Open. It is what is left of [H7](bug-h7-full-disk.md).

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

**Why it is open.** No fix was built. These two were considered.

| Option | Why not |
|---|---|
| Making room also drops a `history-loose` whose blocks the store has | That file also says what the replica holds, and may have the only copy of later blocks. A mistake would lose history, where this bug loses none |
| A sync appends to the file | It changes what is stored, and 0.2.0 must still open it |

With default limits a replica also has up to 256 MiB of whole segments that it can drop. That case was not run. [The limits](../docs/limits.md) now name the second copy.

**Tests.** In `full_disks`, `so_they_do_without_room_for_two_copies_of_the_open_segment` is marked, and failed. `so_they_do_under_all_that_a_default_queue_takes` has 5 MiB, and passes.

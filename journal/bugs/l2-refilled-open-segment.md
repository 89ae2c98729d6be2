# L2: a refilled open segment was lost in a restart of all

**Status.** Fixed.

**How it showed.** Seven disks were replaced, two at a time, within the 10 s for which a segment is open. Each pair was ready and reported no missing segment.
Then all seven were killed, and nobody could prove a payment in that segment.

**Cause.** Refilled blocks are in no log, and reached the disk only with the next snapshot, 16 MiB of log later.

**Fix.** A refill owes a sync, by [the rule of L1](l1-vouching-from-memory.md), and `archive_missing_segments` is at least 1 until that sync has ended.
Syncs are made in batches, 0.5 s apart, since each writes the whole open segment.

**Tests.** `replacements::a_refilled_open_segment_survives_a_restart_of_all`, and the planted bug `refill-unsynced`. On real processes,
`archive::replacing::` replaces all seven disks under load, kills every replica, and fetches every receipt and entry. With a store that works it passed before the fix too,
since its short logs bring snapshots often. `sim --in-turn` passes seeds 1, 10112, 10119, 10210, 70140, 70143, 70210 and 70233, which had failed.
Any change of timing can do that, so these runs say more:

| `tallyport-lab sim --in-turn` with | Seeds that failed | The same, without the syncs that are owed and the gauge's new cases |
|---|---|---|
| `--set segment_bytes=1048576 --seed 30000 --seeds 190` | 0 | 8, of which one only for the room that history took |
| `--seed 500000 --seeds 100`, `--seed 600000 --seeds 200` and `--seed 800000 --seeds 200` | 0 | Not run |
| `--seed 700000 --seeds 160` | Not run | 0 |

`a_refill_ends_within_the_limit_and_with_the_newest_on_the_disk` compares the files of a replica that refilled with those of one that did not. Only the first had
synced, so the test now has both sync before it compares.

**Cost.** See L1.

**What the first fix missed.** A restart can leave the history with a whole segment that the ledger has yet to end. The refill then had that file written again every second, which now owed a sync each time,
so the gauge kept returning to 1 until the ledger moved on. Such a file is left alone, as `holding::a_file_of_the_segment_that_the_ledger_has_yet_to_end_is_not_written_again_and_again` shows.

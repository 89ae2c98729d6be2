# W135. An export called a segment missing while seats changed hands

**Status.** Fixed. No history was lost, and no export was short.

**Found by** a run under faults, in which `archive export` twice missed a segment while machines were replaced. Its records were not kept. It was probably [the record's check](../scripts/core/record/run.sh), which notes each export that exits 1.

**How it showed again.** On the release build of `76339acc`, with `FAULTS=seats,liars,outages SHARDS=2 CLIENTS=1 RATE=10` and seed 103, one of 19 exports said "shard 0: segment 4 is missing".
That check reads any operator's store, sometimes with `--live`. Two stores were of retired replicas, and one of them ended with segment 3. The five others had segments 0 to 9.
An export from that store without `--live` succeeded. The record does not have the failed command's flags, so the store and `--live` are inferred from this.

**Can an export be short with exit 0?** Not in this way. The catalog of a certified state lists every segment, each is proved against it, and the first that fails ends the export before any file is in place.
The 14 exports that exited 0 had each of 10,598 entries once, up to the moments that they named.

**Causes.** There were two. The second was found by reading, and then shown by a test.

1. With `--live` the state is the running shard's. A store that nobody fills any more lacks its later segments, and the export called that a flaw.
2. Replicas take turns to upload, so a segment waits up to 3 s. A replica that stopped in that time shipped a last backup which named the segment, and left without uploading it.
   Its store was then flawed until its next start, and a retired replica has none.

**Fix.** A replica that stops or retires [uploads what it has](../../crates/archive/src/history/upload.rs), for up to 2 s. One that a resume has retired does not, since its blocks may be undone.
An export calls a segment missing only if the store's own backup is well beyond it. Otherwise it exits 3, and says that the segment has not reached this store.

| Option | Why not |
|---|---|
| End the export where the store's segments end, and exit 0 | A nightly job would go on succeeding, with no new rows, on a store that nobody fills |
| Hold the backup back until its segments are uploaded | The backup is a witness of the last commits, and must not wait for anything |
| The same exit code for `verify` | It asks whether this store is whole, and it is not |

**Tests.** `a_replica_that_stops_leaves_its_store_every_segment_that_its_backup_names`, `a_store_that_the_running_shard_has_left_behind_is_not_called_flawed`, and
`a_store_that_is_behind_gives_no_export_and_only_one_that_has_lost_a_segment_is_flawed`. No test shows the upload of a replica that retires, which is the same function.

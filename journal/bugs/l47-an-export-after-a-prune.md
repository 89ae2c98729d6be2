# L47. An export deleted the only copy of pruned rows

**Status.** Fixed.

**Found by** an independent test, by a language model, from reading `Extent::covers`. One shard was pruned, the store was exported, the other shard was pruned, and the store was exported into the same folder. The folder went from 80,222 entries to 80,208, with no `.earlier` file: 2 of 2 runs of [the script](../scripts/operator/export-after-a-prune-deletes-rows.sh).

**Cause.** An export is whole from the latest date that any shard has pruned, but it also has the other shards' older rows. Two exports with the same such date were taken to begin alike.

**Fix.** `export.json` has each shard's first segment. A table is replaced only if no shard begins later.

**Test.** `earlier::an_export_keeps_an_earlier_one_that_has_what_one_shard_has_pruned_since`.

**Cost.** One more field in `export.json`, which 0.2.0 passes over.

An independent test, by a language model, read `covers` against exports with and without `--from` and `--after`, and found no way to lose a row. It ran none.

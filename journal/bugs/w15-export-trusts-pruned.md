# W15: `archive export` believed a store's `pruned`

**Status.** Fixed.

**How it showed.** With `2` written into a store's `pruned`, an export had one of that day's three outcomes, and said that nothing was left out.

**Cause.** Nobody signs `pruned`. `verify` and the replicas hold it to the retention, and `export` did not. Nor did `rebuild`, when it counted the segments that no store has.

**Fix.** Both now read it through [`Pruned`](../../crates/cli/src/bin/tallyport/archive/walk.rs), which finds the pruned segments' latest date in the certified catalog. If that
is within the retention, `export` exits 1 and writes nothing, and `rebuild` counts the segments as missing. Otherwise the export says from when it is whole.

**Test.** `archive::export::a_store_cannot_hide_history_by_calling_it_pruned`.

**Cost.** A few more reads of the store, and a field `whole_from_ms` in the answer. An export with `--from` never read `pruned`, and is as it was.

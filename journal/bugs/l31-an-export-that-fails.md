# L31. An export that failed deleted the earlier one

**Status.** Fixed.

**Found by** an independent test, by a language model. On a disk with 16 KB free an export exited 2, and six of the earlier export's seven files were gone.

**Cause.** It cleared the folder before it wrote each table's last rows and footer.

**Fix.** Every new file is [finished and synced](../decisions/one-way-to-replace-a-file.md) first, and a table then replaces its forerunner by one rename. A kill among the renames leaves whole tables without an `export.json`, and the next export keeps them all.

**Test.** `earlier::one_that_runs_out_of_room_changes_nothing`.

**Cost.** The disk needs room for both exports.

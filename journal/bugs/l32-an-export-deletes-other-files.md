# L32. An export deleted balances, and a user's own table

**Status.** Fixed.

**Found by** an independent test, by a language model. An export of shard 1's balances deleted shard 0's. One with `--until` deleted the balances and wrote none. A user's own `entries.parquet` went too.

**Cause.** If the new period covered that in `export.json`, every file with an export's name was deleted, though that record says nothing of balances, or of who wrote a file.

**Fix.** A file is replaced only by the same bytes, or if `export.json` has its hash and the new period covers that one. Any other is set aside, and a table that no export wrote is refused.
The tester proposed looking for `tallyport_format` in every table. That is done, but it would pass a table that was copied from another export, or edited with its metadata kept.

Reading `covers` showed two more ways to lose rows, which were not run: a resume in between, and an export that followed another across a step back in block time. Neither counts as covered now.

**Tests.** `earlier::balances_that_it_does_not_repeat_are_kept` and `earlier::a_table_that_no_export_wrote_is_refused_and_one_that_was_edited_is_kept`.

**Cost.** Exports into one folder pile up earlier balances. Each table is read once more, to hash it. An export of 0.2.0 has no hashes, so it is set aside.

An independent test, by a language model, let this version and 0.2.0 export over and after each other's exports, and a narrower export over a wider one. It found nothing.

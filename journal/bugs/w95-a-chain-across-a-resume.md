# W95. A chain of exports kept payments that a resume had undone

**Status.** Fixed.

**Found by** an independent test, by a language model. Six stores were down. The seventh was exported, and then lost with the shard's disks. After the resume, `--after` exited 0. The chain had debits of 1.00, 7.00 and 2.00, the last two under one number, for an account that had paid 3.00: 2 of 2 runs of [the script](../scripts/operator/export-goes-on-after-undone-rows.sh).

**Cause.** `--after` compared networks and shards, and never asked about resumes.

**Fix.** `export.json` has the view of each shard's latest block in the chain. `--after` exits 1 if a resume has undone that. To refuse after any resume would be simpler, but most undo nothing that was exported.

**Test.** `undone::no_export_follows_one_that_a_resume_has_undone`.

**Cost.** One more field in `export.json`. An export of 0.2.0 lacks it, so none follows it once one of its shards has resumed. The first fix only warned of that. It also gave an empty export after such a one the view 0, which hid any later resume.
`nor_one_of_release_0_2_which_does_not_say_what_blocks_it_has` and `an_empty_export_after_such_a_one_does_not_pretend_to_know` failed then. Reading the heights in its tables would not do, since an earlier export of the chain may have the undone rows.

An independent test, by a language model, read the fix against chains that end before the undone blocks, or begin with 0.2.0, and found nothing. It ran none.

An independent test, by a language model, later read the refusal of 0.2.0's exports against chains that both releases have written, with the same result.

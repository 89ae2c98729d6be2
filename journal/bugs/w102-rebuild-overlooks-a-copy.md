# W102: `archive rebuild` called a segment lost that the stores had

**Status.** Fixed.

**Found** as a limit of [L48's fix](l48-a-copy-that-came-too-late.md), and shown by an independent test, by a language model.

**How it shows.** After L48's scene, `rebuild` counted one missing segment. The resumed replicas then restored it from those stores, with every receipt and entry. That is [the script](../scripts/core/rebuild-overlooks-a-copy.sh).

**Cause.** The segment that was open at the backup's snapshot counted as lost unless it had ended. Only replicas read the copies in `unended/`.

**Fix.** `rebuild` reads them too. One counts if its blocks are proved, and add up to what the snapshot's catalog says of that segment.

**Test.** `way_back::an_open_segment_is_not_missing_if_a_store_has_a_sound_copy_up_to_the_snapshot` failed before.

`way_back::no_resume_is_proposed_from_a_backup_that_would_make_money` had once failed on a busy machine, with one missing segment. Its payment can come before the backup's first snapshot, which gives just this case.
Its steps, with a payment that was sent as the replicas started, counted one missing segment in 4 of 6 runs. We tried the fix on the stores of one of those four, and it counts none.

**Cost.** Up to seven more objects are read from each store.

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.

# L53: one lost segment kept every later open segment from being copied

**Status.** Fixed.

**Found** as a limit of [L48's fix](l48-a-copy-that-came-too-late.md), and shown by an independent test, by a language model.

**How it shows.** A shard had lost one old segment from every store. Later it went through L48's scene: an outage of its stores, a stall, and the loss of its last disks 9 s after that.
The resume kept the last payment, but its lookup stayed unknown. That is [the script](../scripts/core/one-lost-segment-loses-the-last.sh).

**Cause.** A replica has one [copy](../../crates/archive/src/history/unended.rs) in its store, which after a resume may be all that is left of a segment. So it wrote no new one while it lacked anything at all.

**Fix.** A replica that lacks something reads the old copy first. It writes over that if it has all of those blocks, or its store has their segment.
Otherwise it first sets that copy aside, under a name with the segment's number, which `archive prune` deletes with the segment.
The first fix kept it in place. So a part of a segment that was lost for good still stopped all later copies.

**Tests.** In the archive's `unended::`, `it_is_copied_although_an_older_segment_is_lost_for_good` failed before, and `a_copy_of_part_of_a_lost_segment_is_kept_beside_the_next` with the first fix. `a_copy_is_written_over_only_once_it_has_been_restored` guards the old rule's purpose.

**Cost.** Such a replica reads the old copy, and at most one segment, before it writes. Release 0.2.0 neither reads nor prunes these copies.

An independent test, by a language model, read how copies are set aside and pruned, and found nothing. It ran no resume.

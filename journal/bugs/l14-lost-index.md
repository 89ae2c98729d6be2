# L14: losing the segment that carried an index hid all the segments before it

**Status.** Fixed.

**How it showed.** A store lost segment 255 for good. A replica with a new disk could then prove nothing in any of the first 256 segments, though the store had the other 255.

**Cause.** The only way from the catalog to a segment is through its indexes, and each index was kept only inside the last segment that it covers. One object could hide 15 segments, or 255, or years.

**Fix.** A replica that uploads such a segment first puts a copy of its indexes in `indexes/`, and reads that back. A replica reads the copy when it does not know the carrier to be on its disk or in its store.
Commands read the copy first. Either believes it only by the digest that the catalog has. `archive prune` deletes it with its segment.

**Test.** `losses::a_lost_segment_that_carries_indexes_hides_no_other`.

**What was not done.** An index cannot be made again from the segments that are left, since its digest covers the summary of the lost one too.

**Cost.** One more small object for every sixteen segments, and up to three requests to write it. A copy that is lost is written again [by the scrub](l18-deleted-snapshot.md), so losing both objects within one pass still hides the run.

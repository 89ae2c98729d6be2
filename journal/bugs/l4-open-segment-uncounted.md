# L4: a replica said that it lacked nothing while it lacked the newest 10 s

**Status.** Fixed.

**How it showed.** Disks were replaced as soon as the replicas before them voted and reported no missing segment, while answers with history were late.
A payment in the open segment was lost, with no restart.

**Cause.** `archive_missing_segments` counted only the segments that had ended.

**Fix.** The gauge is at least 1 while the open segment has a gap, while a sync is owed, and from a jump until its snapshot is saved. A replica also owes
a sync when it begins to vote, because the blocks that it caught up with may be only in its log's buffer. A replica that has yet to catch up does not know what it
lacks, so the [runbook](../../docs/runbook.md#a-dead-disk) asks for `ready` 1 and this gauge 0 in one answer.

**Tests.** `replacements::a_replica_that_votes_and_lacks_no_segment_has_the_open_one`, and the planted bug `open-segment-uncounted`.

`a_replica_with_a_new_disk_does_not_read_its_whole_archive_again` expected 0 of a replica that lacked the open segment and had no peers, which is this bug.
That replica is now given the open segment's blocks, and the test's assertions are as they were.

**Cost.** One sync at each start. In a shard that has lost a segment for good the gauge never returns to 0, and does not tell that segment from one that is still being refilled.

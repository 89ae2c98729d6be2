# L74. A backup stopped while it deleted old objects

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A healthy S3 store was 200 ms away. After a snapshot a payment committed, and the shard idled for 16 s, in which no replica uploaded a block. Its disks were then lost, and `rebuild` rightly refused.
The runbook promises that such a shard is restored with every decision.

**Cause.** The turn that saved a snapshot deleted up to 1,000 old uploads, one by one, before it wrote the head. A replica has one turn at a time.
In a shared store each next replica saw the old head, saved another snapshot, and began the same deletions.

**Fix.** The turn writes the head and ends. The deletion then runs beside the next turns, one at a time for each replica. It runs even if the head's write has failed, or such a store would gain a snapshot in every turn.

Deleting many objects at once, or a few in each turn, would only have shortened the gap, and a store that is slow enough would have opened it again.

**Cost.** A deletion that fails, or that a stop cuts short, is taken up only after the next snapshot. Its failure is counted, and no longer fails the turn.

**Test.** `a_commit_is_in_the_backup_within_seven_seconds_while_old_uploads_are_deleted` failed without the fix.

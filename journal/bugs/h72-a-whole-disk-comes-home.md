# H72: whole disks got amnesia when they came back from elsewhere

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model).

**Found** by an independent test, by a language model, of [L45's fix](l45-a-longer-old-log.md), which had listed it as a cost.

**How it shows.** Three replicas ran with another `/dev/shm`, as on standby machines or under another user, and then came back together with the same disks. All three got amnesia, and seven whole disks decided nothing in 30 s.
Only an operator could have ended that. That is [the script](../scripts/markers/a-disk-that-ran-elsewhere-gets-amnesia.sh).

**Cause.** The logs had been pruned past what the first markers named. Contents that can no longer be compared were taken for contents that are lost.

**Fix.** A marker says nothing of a log that begins beyond its end, and leads to a final block after the last view that the marker notes. Such a replica rejoins as after a reboot.
A replica that was not voting wrote the highest number as its floor, which hid that view. It now sets only the highest bit, which no log reaches either.

| Rejected, and not built | Why |
|---|---|
| Only the log's beginning | That is L45 again: the image of a replaced disk can begin beyond the new disk's end |
| Only the view | An image of the same disk could lack a later vote to notarize, which the contents still show |
| The last vote's view in the marker | Release 0.2.0 could not read it. The notes for leases have nearly the same |

**Tests.** In the shard's `rolled_back::`, `nor_is_one_that_was_pruned_on_another_machine` failed before, and so did `nor_if_its_replica_was_not_voting_when_it_left`. `a_replaced_disk_gets_amnesia_although_its_log_begins_beyond_the_new_ones_end` keeps the rule narrow.

**What is left.** A disk that was also replaced while it was away can still get amnesia. `a_disk_that_was_replaced_on_another_machine_gets_no_amnesia_at_home` is marked, and fails so.
Its log is shorter than the marker's and has a later block. So is an image that lacks a last vote, and the marker has only a sum of each segment, which cannot tell a part of its log from another log.

An independent test, by a language model, read the floor's highest bit against restarts, pruning and markers of 0.2.0 in both directions, and found nothing. It ran none on real processes.

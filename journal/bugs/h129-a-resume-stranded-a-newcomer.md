# H129. A resume stranded a new cooperative for good

**Status.** Fixed before any release had it.

**Found** by an independent test, by a language model, of the [fix for booked dates](w172-a-new-shard-booked-into-closed-days.md).

**How it showed.** A cooperative was admitted to an empty shard that had lost its disks, and the shard was then restored. Every request that named the cooperative expired, and no period of the whole network became final again.

**Cause.** Such a cooperative waits until another shard has told its shard a booked date, and a date from before the admission is dropped as stale. The first block after a resume skips from the backup's epoch to the resume's, and took the resume's epoch for the admission's. Each shard tells only once.
Neither the model nor the simulator had a resume beside an admission.

**Fix.** The shard takes the epoch that admitted the cooperative, and the earliest if it learns of several at once.

**Cost.** None.

**Test.** `newcomers_on_a_shard_that_resumes_from_before_their_admission_are_served` fails without the fix.

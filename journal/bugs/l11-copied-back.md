# L11: `supervise` took old data that was copied over the folder

**Status.** Fixed.

**How it showed.** A replica had reached block 54. After `cp -a backup/. replicas/0-0`, `supervise` started it from block 13, with no amnesia.

**Cause.** The mark of original data is a file that holds its own time of creation. `cp` writes into a file that is there, so both the time and
the contents stayed as they were. Restarts under a running supervisor were not checked at all.

**Fix.** The supervisor [replaces the mark](../../crates/cli/src/deploy/original.rs) with a new file before it starts its replicas, every second while it runs, and after it
has stopped them. An older copy then gives the mark a date that is not its own, whether it writes into the file or replaces it.
A mark that is wrong is never renewed, and each restart checks it.

The mark's time of change would have caught `cp` too. But `rsync` skips a file that looks the same, and `chown -R` would have made good data look copied.

**Test.** `deploying::old_data_that_is_copied_over_a_folder_is_refused`.

**Cost.** Two small syncs a second for each supervised replica, on a thread of the supervisor's. Their effect on speed was not measured.
A copy of a running replica's folder may complain that `original.new` has vanished.

Still unnoticed are an image of the whole disk, a copy that leaves the mark out, a replica of `tallyport dev`, and a copy
that was taken in the last second before the supervisor was killed. Each makes a rolled-back disk, which is one of a shard's two faults.

## What the first fix missed

**Data that was moved, and not copied.** `data` was moved aside, the replica ran without it, and it was moved back. Its mark was still the original, so
`supervise` took it. A disk that is not mounted at one start and is at the next looks the same. New data now starts a new lineage: a random name that is
in its mark, and in the file `lineage` beside `data`. Data of another lineage is refused. The test is `deploying::data_that_was_away_while_its_replica_ran_is_refused`.
A replica's whole folder that is moved away and back, with that file in it, is still unnoticed.

**A replica that was run by hand** neither checked its mark nor renewed it, so a copy from before its run looked original to a later supervisor too. In a party's
folder `tallyport replica` now does both. The test is `deploying::a_replica_that_is_run_by_hand_renews_its_mark_and_refuses_a_copy`.

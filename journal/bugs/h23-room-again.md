# H23: a replica died of a disk that had room again

**Status.** Fixed.

**How it showed.** `testing/outside-check/run --scenario full-disks --seed 72` broke P5 once, with `205f152`. A replica's disk filled while it was starting. It exited with
"cannot write history-000000000001: the disk is full", 0.68 s after that disk had been freed. It came back when it was started, and nothing else broke.

**Cause.** That run's record is lost, so this is from reading the code, and the tests below reproduce it. A replica with a full disk [uploads its history](h7-full-disk.md) before it exits.

- The write that failed leaves a torn file. The replica found it damaged and dropped it, took that for a failed upload, and paused for 1 s although no file was left.
- Whenever room came during such a wait, the replica exited up to 1 s later, with an error that was no longer true. It was then down until something started it, which takes a supervisor up to 10 s.

**Fix.** It pauses only while it has a file to upload. And it [measures its disk](../../crates/replica/src/node/ending.rs) when the loop ends, every 100 ms of the wait, and at the end.
If it showed under 256 MiB at first, and others have since freed 1 MiB, the process executes itself again. That is a crash and a start to all but its parent, so recovery has no new case.
After its own uploads it exits, as the runbook says.

**Tests.** All three failed before.

- `full_disks::a_torn_file_does_not_hold_up_the_end_of_a_replica_whose_disk_is_full`
- `full_disks::a_full_disk_has_room_again_if_others_have_freed_it_and_not_for_its_own_uploads`
- `mounts::a_replica_does_not_die_of_a_disk_that_has_room_again`, on a real process. It needs root.

With `ecb7885`, `full-disks` and `full-no-store` each held in one run on seed 72. A seed does not fix the timing, so that alone shows little.

**What was not done.** The loop could start again inside the process, but a write that it had begun could then land after the replay.
It could also start again whenever the disk shows room, but under a quota it would then do so for ever.
At first any gain counted. On a shared disk with plenty of room, a neighbour that deleted a file could then have turned a refusal for another reason into a new start.

**What is left.** Room that comes between the failed write and the first measurement is no gain, and nor is a raised quota. The replica then exits, as it does if its program's file has been replaced.

An independent attempt read the new start for locks that outlive it, for loops and for lost signals, and ran the test on a real process. It found only that a SIGTERM is lost if it comes between the end of the loop and the new start,
so that a second is needed. No test shows that.

**Cost.** A replica that waits for room lists its folder ten times a second. One that has started again this way loads its accounts without huge pages, which was not measured.

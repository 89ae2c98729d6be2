# W119. A command of 0.2.0 missed what a newer one had kept

**Status.** Fixed, and then [no longer supported](../decisions/no-code-for-old-programs.md). A command of 0.2.0 may not share a folder with a later one.

**Found by** an independent test, by a language model. Both cases came with [H80's fix](h80-a-paused-transfer-hung-its-folder.md), and need both versions in one folder.

- **A lost request.** Three commands of each version used one key with six bodies at once. In 12 rounds of 25, fewer than six were on file. With either version alone, none was lost.
- **A stale read.** A transfer was confirmed while a paused command had the folder's lock, so its height was only in a note. With one replica cut off, 6 of 60 certified balances of 0.2.0 lacked it, and none of this version's. See [the script](../scripts/witnesses/an-old-command-misses-a-note.sh), with `WAY=paused`. With no pause, 1,080 transfers by twelve commands at once all reached `heights.json`.

**Cause.** 0.2.0 chooses a request's place under the lock, and replaces whatever has come there since. It reads no notes.

**Fix.** After filing a request, a command waits up to 0.5 s for the lock to be free, and files again if its place was taken. It does not hold the lock, which would make notes more common. No round of 25 then lost one.

**Test.** `a_request_is_filed_again_if_the_locks_holder_takes_its_place`.

**Cost.** 0.5 s for each request while a paused command has the lock.

## While the holder is paused

That fix left both cases while the lock's holder was paused. To wait for the holder is H80 again. To replace `heights.json` without the lock was first rejected, since the holder renames its lower heights over it on waking.

**Fix.** A command that has left a note now also replaces the files without the lock. Every writer first removes the others' drafts, and takes in the heights of those of 0.2.0. So a holder that wakes has nothing to rename.
A request is filed twice if the lock stays taken, since the holder replaces only one file.

**Tests.** `a_payments_height_is_where_release_0_2_0_reads_it_although_the_folder_is_locked`, which was marked, `a_holder_that_wakes_lowers_no_height_and_one_of_0_2_0_loses_none` and `a_request_stays_on_file_if_a_paused_holder_takes_its_place_later`.

**Cost.** About 120 lines that matter only while both releases share a folder, and a second write when the lock is taken.

## What is left

A holder of 0.2.0 that was paused between its reading and its draft still writes lower heights. The notes stay, so only commands of 0.2.0 are misled, until a newer one has had the lock.

**Verdict.** [An independent test](../runs/folders-users-and-clocks.md) found no stale answer and no failure in about 16,000 commands, with pauses and kills. The fix is a gain, but in a crowd a command can give up and warn: [W126](w126-a-crowd-warns-of-0-2-0.md).

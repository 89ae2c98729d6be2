# W119. A command of 0.2.0 missed what a newer one had kept

**Found by** an independent test, by a language model. Both cases came with [H80's fix](bug-h80-a-paused-transfer-hung-its-folder.md), and need both versions in one folder.

- **A lost request.** Three commands of each version used one key with six bodies at once. In 12 rounds of 25, fewer than six were on file. With either version alone, none was lost.
- **A stale read.** A transfer was confirmed while a paused command had the folder's lock, so its height was only in a note. With one replica cut off, 6 of 60 certified balances of 0.2.0 lacked it, and none of this version's. See [the script](scripts/witnesses/an-old-command-misses-a-note.sh), with `WAY=paused`. With no pause, 1,080 transfers by twelve commands at once all reached `heights.json`.

**Cause.** 0.2.0 chooses a request's place under the lock, and replaces whatever has come there since. It reads no notes.

**Fix.** After filing a request, a command waits up to 0.5 s for the lock to be free, and files again if its place was taken. It does not hold the lock, which would make notes more common. No round of 25 then lost one.

**Test.** `a_request_is_filed_again_if_the_locks_holder_takes_its_place`.

**Cost.** 0.5 s for each request while a paused command has the lock.

## What is left

Both remain while the lock's holder is paused. The stale read ends once any newer command has had the lock. Its marked test is `a_payments_height_is_where_release_0_2_0_reads_it_although_the_folder_is_locked`.

Two ways were weighed, and neither was built. To wait for the holder is H80 again. To replace `heights.json` without the lock does not last, since the holder renames its lower heights over it on waking, and it could lower another's heights for newer commands too.

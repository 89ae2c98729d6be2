# H80: a paused command hung every other in its folder

**Status.** Fixed.

**Found by** an independent test, by a language model, which paused payrolls during [a recorded load](../runs/the-record-with-connectors.md). It is what [H51's fix](h51-a-paused-command-blocked-its-folder.md) had left.

**How it showed.** A dozen commands of one folder ended in the same second, when a paused one went on. Some had taken 23 s, with a timeout of 15 s.
[A script](../scripts/witnesses/a-paused-transfer-hangs-its-folder.sh) pauses a transfer while it has the folder's lock. Another transfer and a `balance` were still running 30 s later.

**Cause.** Every command waited without end for the lock of `client/`. A transfer held it through the syncs that file its request, and so did any command that others had overtaken three times. Only a `--timeout` that was typed ends a command that is stuck on a file.

**Fix.** No command needs that lock any more.

- A request is filed under a name that is not taken, with no lock.
- Heights and headers are still renamed under it. After three tries of 30 ms a command [leaves a note](../../crates/cli/src/bin/tallyport/sightings.rs) beside them instead. Every command reads the notes, so giving up makes no read stale.
- The waits for the manifest's lock, and for another payroll's beginning, end after 10 s with the reason. No test shows those two.

**Test.** `commands_go_on_while_the_folder_is_locked_and_lose_no_height` replaces H51's, which needed a command to wait for the lock. It was not run on the old code, but the script fails there and passes now.

**Cost.** A command lists its folder at each write. One of 0.2.0 reads no notes, so in a folder that both versions share it may miss what a newer one has just seen.

An independent test, by a language model, paused commands at random and with the lock, beside two replicas that were cut off. Each of 683 reads had its transfer. It found [W119](w119-an-old-command-in-the-folder.md), with 0.2.0 in the folder. The new test no longer changes the files between a command's draft and its lock, as H51's did, so `a_command_loses_no_height_that_another_writes_between_its_draft_and_its_lock` now does.

# W57: receipts of another network or month stood for this run's

**Status.** Fixed by [payrolls on once-keys](../decisions/payrolls-on-once-keys.md). Each run writes a new subfolder, and clears nothing.

**Found by** an independent test, by a language model.

| How it showed | Cause | Fix |
|---|---|---|
| A rehearsal's commits stayed while the real run exited 3 | Only the request was compared | A receipt stays only if it verifies on this network. That goes for a single transfer and `lookup` too. |
| A run that was killed while it read a pipe left June's | The file was read first | What another name paid is set aside before the file is read. |
| One that was killed while it set them aside left most | They were renamed one by one | The folder is first renamed, cleared, and renamed back. |

Putting the payroll's name in each receipt's path would have needed no clearing, but would have broken every program that reads `LINE.receipt`. Neither was a new folder made in the old one's place, which would lose its owner and permissions.

**What is left.** A mount point cannot be renamed, and a folder with other files is not, since a kill would hide those. Their receipts still go one by one. And no program can act before it has started.
`corrections::they_also_go_at_once_from_a_folder_with_other_files` is marked, and fails so. Exchanging the folder with a new one that has hard links to the other files was not built: a subfolder cannot be linked, a file that another program adds meanwhile would be lost, and a mount point cannot be exchanged.

**The tests.** `corrections::a_rehearsals_receipts…` and `corrections::last_months_receipts…`.

**The cost.** A repeat verifies each of its own receipts in the folder.

**An attempt that was dropped.** A patch, which `76339acc` has as `journal/patches/w57.patch`, defers four signals while the folder is cleared, which leaves SIGKILL. It also corrects the marked test, whose last `grep` counts one file too many and so can never pass. It has had no independent test.

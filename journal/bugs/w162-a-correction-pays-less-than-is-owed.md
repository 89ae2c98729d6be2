# W162. A correction paid less than `--expect-unpaid`, and exited 0

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** One line of 300.00 was returned, and one of 500.00 was declined. The unchanged file was run with `--retry-declined --correction --expect-unpaid 800.00`. It paid 500.00 and exited 0.

**The cause.** A correction must be able to run again after it has paid a part. So its figure was only an upper bound once the name stood for its file. But the name also stands for a file that has never been a correction, or has been one with another figure.

**The fix.** The ledger records that a figure has been exact. Before its opening, a correction takes one more key of the name with a cancellation. That key's line is the hash of the file and the figure. The figure is an upper bound only if that key exists and the name stands for the file. The manual now says that a returned line still counts as paid.

| Other places for the figure | Why they lost |
|---|---|
| The opening's tag | A plain rerun of the corrected file, and release 0.3.0, could no longer tell that the name stands for it |
| The opening's body | Every run would read a chain of receipts, which a successor network does not have |

**Cost.** One key and one block for each correction.

**What cannot be told.** If a correction pays a line, that line is returned, and the books come to the same figure again, the command is the same as a rerun, and is taken for one.

**Tests.** `corrections::an_unchanged_file_takes_no_figure_that_was_never_exact` failed without the fix. So did every seed of the random test, which now offers each finished file a figure that was never owed.

## What the first fix missed

Release 0.3.0 took no key for a figure, so every rerun of its corrections exited 2, whether they were paid wholly or in part. An independent test showed that.

The receipts tell such a rerun from this bug. Each opening names the one before it, and each payment names its opening. So a run can find where its file took the name from another file, and add up what was unpaid then. A figure that equals that sum has been exact. The unchanged file of this bug has no such opening.
Only a run that would otherwise be refused reads those receipts, and an unfinished one then takes the figure's key.

The rerun still exits 2 if the receipts are gone, if 0.3.0's correction did not change the file, or if a line of the earlier file was decided only during the correction. The refusal says to leave out `--correction`, which finishes it.

`corrections::a_correction_that_left_no_figure_runs_again_with_its_own_and_no_other` failed before that. The test of format 3's stored network again repeats its corrections word for word.

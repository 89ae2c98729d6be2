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

**Cost.** One key and one block for each correction. A correction that release 0.3.0 has partly paid has no such key, so its rerun exits 2. The same command without `--correction` finishes it.

**What cannot be told.** If a correction pays a line, that line is returned, and the books come to the same figure again, the command is the same as a rerun, and is taken for one.

**Tests.** `corrections::an_unchanged_file_takes_no_figure_that_was_never_exact` failed without the fix. So did every seed of the random test, which now offers each finished file a figure that was never owed.

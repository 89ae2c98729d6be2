# U9. Two tools failed an operator who came later

**Status.** Fixed.

**Found by** an independent test, by a language model. `deploy restart` called a nominee's key wrong. `tallyport replica` started on copied data in a later operator's folder.

**Cause.** The first knew only seats' holders. The second knew a party's folder only by `part.toml`, which a later party lacks.

**Fix.** A nominee is restarted without a roll call. Data is checked wherever it has a mark.

**Test.** `seats::the_runbook_replaces_a_replica_that_was_caught_lying`.

An independent test, by a language model, saw the test fail with either half of the fix taken out.
The fix stopped the outside check's `resume`: a resume marks the data, and the check then put copies of the folders back, which the replicas rightly refused. It now tries its second resume on the copies, and puts the originals back.
Its old disks lose their marks, so that a later replica still starts on one, as it would on an image of the disk.

# L19: an object that the store would not send was called spoiled

**Status.** Fixed.

**The bug.** Two failed reads with a good `HEAD` between them gave an empty object, and the error was dropped. That rule was made for
[Garage](../decisions/a-real-s3-server.md), which fails every read of an object that it finds damaged. But S3 does the same for an object in Glacier, and can
when it throttles. `verify` then exited 1, and `rebuild` advised deleting what could be the only copy of a shard's last blocks.
The backup's scrub had its own copy of the rule, three failed reads, and also took an object that another replica had just deleted for a spoiled one.

**The mistake** was to turn a failure into data at the lowest layer, so that no caller could decide for itself.

| Option | Verdict |
|---|---|
| Every failure is only a failure | Simplest. But a store whose disk rots is then never repaired, which the test with Garage requires. |
| Sort by status: 4xx and 503 fail, and the rest is spoiled | A proxy that cuts a body short would still have `rebuild` call an only copy spoiled. |
| **Every failure is a failure, of a named kind** | Chosen. No command calls any of them spoiled. A replica writes again only what is `BrokenOff`: begun twice, and ended early, while `HEAD` works. It writes a proved copy, so a wrong guess costs one upload. |

A server that reports its own damage by a status is no longer repaired by itself. It raises `ArchiveFailing`, and the runbook says what to do.
`seed` used to go round an old object that it could not read, and now exits 3.

**Found on the way.** No failure of the backup was counted for the alert, the scrub dropped failed reads of indexes, and `seed` dropped the store's words
when it read history. A turn whose snapshot another replica had deleted as needless reported that it "did not read back".

**Left.** Replicas that share a store can still each save a large snapshot, when their turns overlap.

**An independent review, by a language model,** read every caller of a store, and found none that still turns a failure into a flaw. It closed one gap: a killed write to a folder
left `NAME#1` for ever. A delete now sweeps its folder of those that are an hour old. A list would find more, but `verify` must delete nothing, and a backup's names are never written twice, so a put cannot do it.

It left a bucket's prefix percent-encoded. To find an existing store, a replica would have to try both spellings, and a policy for one answers 403 for the other.
It could then not tell "not there" from "refused", and a wrong guess would split a shard's history in two.

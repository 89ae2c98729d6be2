# All history goes to an archive, whose index is part of the certified state

**Topic.** The archive.

**Decision.** A shard's history is cut into *segments*, which go to an object store. The state machine decides where each
segment ends, and keeps the top of their index, the *catalog*, in its certified state. So "this id was never decided" rests on a
quorum's certificate, and on no single disk or store. A replica's local history is the same segments, as files.

**Status.** In force. It replaced [a capped ring of pages](history-index.md). [docs/archive.md](../../docs/archive.md) describes
the archive as it is.

**Key numbers.** The ring lasted 3 to 20 minutes at full load, and the archive must hold ten years. Under a catalog of 16.7
million segments a receipt took 13 reads and 24 ms. The catalog takes under 0.2% of the replica's main loop.

**Words.** *Tag*: a MAC authenticator that stands in for a signature.

## The problem

History was a ring of 256 MiB, which lasted 3 to 20 minutes at full load. An archive must hold ten years: about 80 million segments
and 600 billion decisions for an average shard. Finding a decision there is the easy half, since it proves itself. The hard half is
"this id was never decided". That rests on an index, and an index that leaves one segment of history out gives a wrong answer about money.

## Options for the index

None of the first three was built.

| The index is | Why not |
|---|---|
| Rebuilt from the segments by whoever needs it | Proving a segment takes about 20 ms in a development build, so ten years take weeks. Every lost disk would pay that. |
| Kept on the replica's disk, or its root is | A lost disk then needs a vote among peers on what the root was, and seven lost disks have no way back. |
| Kept in the store, signed by the replica that checked it | It puts seven signatures in a shared store. And a replica that catches up from a snapshot cannot extend an index whose end it has not seen. |
| **Part of the ledger's state** | It puts a little work on the commit path: under 0.2% of the loop's samples. |

With the index in the state, every snapshot carries its root, and a quorum has certified it. A replica knows exactly which segments could
hold an id, so it never has to know whether its history is "complete". It reads those segments, or gives no answer. That removed the lower bound on history's dates, the polling of peers for what they had dropped, and the rule that three of them must agree.

Choosing where a segment ends had the same problem. A rule on headers alone, such as every 8,192 decisions, makes segments of 160 MB out of payrolls. A rule by size needs
to know where the last cut was, which a replica that has skipped blocks by a snapshot does not. The ledger knows.

## What the index holds

For each segment, the earliest and latest time of its ids, and the numbers of each cooperative's entries. Sixteen summaries make a node, and each
node is stored inside the segment that completes it. So there is one kind of object to upload, verify, repair and prune. There is no Bloom filter:
a filter that the ledger certified would be copied for every block, and any other could not be believed.

Spans of time have one weakness, which is that a client chooses its ids. So each of a shard's cooperatives has a span of its own, and a second
for ids that come after any expiry. Without that second span, a hundred honest repeats of last year's unused keys would make a hundred candidate segments for every
lookup in that year. Candidates are read oldest first, which finds a timely id at once however wide later spans are.

One real segment under a catalog of 16.7 million, which is two years of an average shard, gave its receipt from a folder in 24 ms, in 13 reads.
That was `a_year_old_receipt_takes_two_reads_of_a_folder_for_each_level_and_one_more` with `LEVELS` at 6, in a development build, with the files
in the page cache. The other segments were summaries only.

## Fragments

At first peers were to repair each other by whole segments. But a block is executed by only three correct replicas for sure, and the others may jump over it.
So no replica need have all of a segment. A replica therefore keeps its fragments until the whole is safe, and peers ask each other for blocks.

Repairing by blocks needs each block to prove all of its own bytes. A payer's signature was not proved, since a lying leader can spoil one that a tag stood in for. So a header now
commits to the signatures that its block leaves to history, and an undecided transfer keeps its signed request in the state.

## Wrong guesses

- That a segment's local file could be deleted as soon as it was verified and the disk was over its limit. Replicas take turns at verifying, so a newer file is often verified before an older one,
  and a test found the newest segments gone and old ones kept.
- That a replica could wait for its store before asking peers. Seven disks lost one after another during an outage of the store would then have lost everything.
- That one pool of slots would do for a client's lookups. Eight lookups in a store that hangs would have blocked the retries of new transfers for 20 s.

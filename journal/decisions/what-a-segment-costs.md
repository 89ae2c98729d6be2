# Every replica writes whole segments of history, in a compact encoding

**Topic.** The archive.

**Decision.** Every replica writes whole segments of history to its own disk, signed requests included, in a compact encoding of
our own. The object store gets the same bytes, so verifying an upload is a comparison.

**Status.** In force. [The archive's CPU](the-price-of-remembering.md) was measured later.

**Key numbers.** A transfer takes 1,490 bytes on all replicas' disks together, where the old format with requests added would
take 2,200. One copy of the archive takes 214 bytes a transfer.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit.

## The problem

The archive may cost 5% more CPU, on one machine whose disk [is slowed by new blocks](a-log-that-goes-round.md). History was 1,200 bytes a transfer on all replicas
together. A signed request is about 145 bytes as it is sent, so seven copies would nearly double that.

## Options

Only the last row was built. The others are reckoned from the sizes of the fields.

| | Bytes a transfer, on all replicas' disks | |
|---|---|---|
| The old pages, with requests added | 2,200 | Two formats, and two ways to read |
| The same, compressed with zstd | About 1,700 | Ids, digests and signatures do not compress, and seven would compress them. Two versions of zstd need not give the same bytes. |
| Requests only in the log until the store has them | 1,200 | A shared store is then the only copy from the first minute, and no peer can repair it. An outage needs a second path. |
| Each cooperative's entries whole, beside the blocks | 2,150 | Every id and digest twice |
| **Each decision in its submitter's part, and numbers as short as they can be** | **1,490, measured** | |

A request's digest is not stored at its home, since the body gives it again. Only a second cooperative on the same shard repeats an id and a digest.
One copy of the archive is 214 bytes a transfer, of which proofs are 11. Both figures are from one run of 300,000 transfers at 1,250 a second for each of 4 shards,
with blocks 60 ms apart. [docs/archive.md](../../docs/archive.md#sizes) has the command.

## Verifying

Replicas' copies of a segment can differ only in certificates. In that run 12 of the 13 segments that were left on the disks were the same at every replica. Where a certificate
differs, that one is checked by its signatures. So verifying costs two reads and a comparison, which is cheap enough to do again just before a file is dropped.

## Wrong guess

That a scrub, which reads the archive to find damage, at 1 MiB a second
would not show. In a development build the history's thread took 6% of a replica's CPU, with files being dropped as fast as they were made. The kernel's copying and
page faults were the largest part, and half of the bytes read were the scrub's. It now reads a quarter as fast.

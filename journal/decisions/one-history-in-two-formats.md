# One history has blocks of two formats

**Topic.** Format 2.

**Decision.** Each block is hashed and stored in the format that its header names, wherever it is kept. The upgrade converts no history and closes no segment.
Every reader sees one type, `BlockDecisions`, and only [`Roots`](../../crates/protocol/src/history/roots.rs) and the segment's codec ask which format a block has.

**Status.** In force. Built. [One test file](../../crates/archive/tests/archive/format_1.rs) runs format 1's frozen machine for 19 segments, upgrades with transfers in flight, and goes on to 36.

**Key numbers.** Format 1's hashing and layout are [one file](../../crates/protocol/src/format_1.rs) of about 150 lines. Lookups, feeds, refill, scrub, prune, `archive verify` and `export` have no line about formats.

## The problem

History lasts ten years, so most of it will long be of format 1. At the upgrade a shard has an open segment, which is on each disk as loose blocks, and a catalog whose indexes are named by the
digests of their bytes. Its last blocks of format 1 may have no certificate until a block of format 2 is final.

## The open segment

| Option | Against |
|---|---|
| The conversion closes it | A segment would end with no block. Whoever replays, downloads the converted state, or rebuilds from a backup would need that event. We saw this when reading the callers, and did not build it |
| Convert its blocks | Their headers certify format 1's hashes |
| **It stays open, and has blocks of both formats** | The codec asks each block's header |

We first meant to keep only a *reader* of format 1. But a replica repairs a lost segment from its peers' blocks, and proves a segment by building it again and comparing the bytes. So the writer must stay too.
It costs little, since a share or a record of format 2 is that of format 1 and then more. A segment's first line names its last block's format, so one that is rebuilt has its old bytes.

## The catalog

The specification gave every summary a new field, `blocks`. That changes the bytes of an index, so there would have been two kinds of index, and a third for one that spans the upgrade.

Only a summary of one segment needs the chain, and only one of several has an index. So the old last field, `Option<Digest>`, got a third case. Old catalogs and indexes are read as they are, with the same digests.

## Frames

The specification had each block keep the frames that started something. But history keeps only blocks that have a decision, and finds them by their decisions' numbers. A block that only starts full votes has none.

| Option | Against |
|---|---|
| Keep blocks without decisions too | Gaps, refill and custody all count decisions |
| Keep the frame with each undecided transfer | Up to 8 KB for each, in the state that every block hashes |
| **The books hold such frames until the next block with a decision** | A frame may be in an earlier block than its request |

Whatever starts is decided, so that block always comes. A frame is kept with every item left out, and each request is kept once, with its decision. A segment writes an item as its decision's position, in a byte or two.
The header also commits to the number of items, or a liar could send a long block's frames without end.

## What format 1's digest does not cover

An entry now has a payer, an end-to-end id and a member number of 64 bits. Format 1's digest has none of them, so a liar could add them to a true old extract. Hashing such an extract therefore fails unless they are empty.
The planted bug `old-extract-with-a-payer` removes that check.

## What the test across the boundary found

- A block of format 1 that is long enough to be refilled in pieces was checked against format 2's tree, and so could never be refilled. The released fixture has no block that long.
- When requests lost their tags, a replayed block lost the byte that format 1 stored for them, and the upgrade panicked. It had compiled.

## Left as it is

- A gateway drops its cache of entries and fills it again, since that is never the only copy.
- A flipped bit turns the `2` of a segment's first line into a `3`. The head's checksum now covers that digit, so an accident is repaired and a later format is left alone.
- No command yet uses the chain to refute a receipt that retired keys have forged. Proving a segment against the catalog checks it.

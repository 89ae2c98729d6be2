# A block's inputs are encoded and digested once

**Topic.** What a block costs.

**Decision.** What the checks of a block work out goes on to its execution, and the encoding that is hashed is the one that is logged. A segment's shares are written into one buffer.
A replica still decodes each block, and history still keeps its newest blocks decoded.

**Status.** In force.

**Key numbers.** [At 40 shards](../runs/half-the-cpu.md) a block takes about 850 allocations and 890 KB, where `76339acc` took 1,333 and 1,336. Much of that is the ledger's own changes.
**What these changes gain by themselves was not measured.** The profile below allows about 4%. Laying a segment out still has 33 thousandths, on another machine, so no gain is shown for that one.

## The problem

[The study](what-a-transfer-costs.md) counted 1,076 allocations and 825 KB for each replica and block, whose plan is 21 KB. Its prototype saved 5% with an allocator that never reuses memory, and 6% by keeping history as bytes.
We sampled a replica's allocations with their stacks, and profiled the same code on 8 shards.

| Work, at 7cee1f0d | Thousandths of a replica's CPU | Allocations and KB, of 1,311 and 1,618 for a block of about 120 requests |
|---|--:|---|
| Decoding plans, frames and slices | 46 | About 210, and 120 |
| Laying a segment out | 34 | 60, and 150 |
| Encoding the inputs for their digest, and again for the log | 7 and 6 | |
| Digesting the requests to check them, and again to execute them | 6 and 5, without the hashing itself | 7, and 24 |
| Adding up a block's work, three times | 11 | |
| Copying requests and frames for history | 8 | 107, and 6 |
| The log's buffer, made anew for each sync | Under 2 | 3, and 85 |

Over half of the allocations are the ledger's own. No row is large, and most of each is the wait for memory that another process has pushed out of the cache.

## What changed

| Change | What it removes |
|---|---|
| `Verified` inputs bring their requests' digests and their weight | One encoding and one hash of each request, and one pass over them |
| A draft keeps the encoding of its inputs until that is logged | One encoding of the block, for one copy |
| A block's work is added up once | Two passes over its requests and messages |
| A segment's shares go into one buffer, with lists that are used again | Ten growing buffers, a copy of each entry, and a hash table for each share |
| The log fills its last buffer again | Two or three large allocations |
| A kept frame of one item has it inline | Most frames' allocation for history |
| A request's signatures are out of line, since 99% have none | About 48 bytes of each request, wherever it is moved or kept |
| A frame's items are read into a list of the right length | Up to five moves of a large frame |

No stored or certified byte changed. The fixtures of formats 1 and 2 replay, and their segments are built again byte for byte.

## What was left out

| Idea | Why not |
|---|---|
| Hashing and logging the very bytes that came from the leader | It would save the one encoding that is left, which is 7 thousandths. But a replica that fetches or replays a block encodes it again. If any decoder ever took two encodings of one value, a lying leader could have a block finalized that nobody can fetch |
| Laying each block out as it becomes final, and keeping only those bytes | The layout would move from history's thread to the loop, which limits a busy shard, and the block is out of the nearest caches by then too. Feeds, retries and relayed proofs read the newest blocks, and would have to decode them and hash their requests again. They do so most when a shard is late |
| Moving requests into history, in place of copying them | A move of a request is the same copy, and would be made when the block is cold |
| Executing from the bytes, with no decoded block | The most that it could save is the 26 thousandths of decoding a plan, and every rule of the ledger would need a second view of a request |

The prototype's 6% for history also left out the segment's files, their upload and the reading back, which a product has to do.

## Wrong guess

That the allocator's share, which is 9% with its copying and its page faults, had a few large callers. The largest has a tenth of it.

# S6: one liar made a refilled history 320 times as large

**Status.** Fixed.

**How it showed.** A liar answered a refill with one true block at a time, each with a true proof of 2,048 headers. A segment of 270 KB took 86 MB, and filled the disk.

**Cause.** The bound on headers was for an answer, and the liar chose how many blocks an answer had.

**Fix.** An answer is taken at once only if it has at most four headers for each of its blocks, besides the certified ones. Otherwise all peers are asked, and each block keeps its shortest proof.
Blocks that only some of those peers sent are asked for again.

**Tests.** `padding::`, and `piles::` for proofs that are truly long.

**What the first fix missed.** Correct peers give nothing, or give it late, when they need their stores and those are down, slow or hanging. The liar's proof then had no rival, and
was taken. In `unrivalled::` a segment of 6,534 bytes took 262,534. Long proofs from fewer than three peers are now taken only once the others have had 5 s each, and only
if fewer than three of those say that they have archived the segment. A peer says that at once, even while its last answer waits for its store.

**Cost.** A liar can still add four headers to each block, and more if no other peer gives the block and at most two claim to have archived it. Blocks whose proofs are truly longer cost a
question to every peer, and 1 s for each peer that is down. If fewer than three peers give them, they cost two more such rounds, with 5 s for each peer that is down, and can wait for a store.

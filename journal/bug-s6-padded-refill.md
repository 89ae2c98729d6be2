# S6: one liar made a refilled history 320 times as large

**How it showed.** A liar answered a refill with one true block at a time, each with a true proof of 2,048 headers. A segment of 270 KB took 86 MB, and filled the disk.

**Cause.** The bound on headers was for an answer, and the liar chose how many blocks an answer had.

**Fix.** An answer is taken at once only if it has at most four headers for each of its blocks, besides the certified ones. Otherwise all peers are asked, and each block keeps its shortest proof.
Blocks that only some of those peers sent are asked for again.

**Tests.** `padding::`, and `piles::` for proofs that are truly long.

**Cost.** A liar can still add four headers to each block, and more if no other peer answers. Blocks whose proofs are truly longer cost a question to every peer, and 1 s for each peer that is down.

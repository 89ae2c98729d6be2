# L8: a block with very many entries could not be refilled

**Status.** Fixed.

**How it showed.** Each of 38 homes had payrolls for one shard, which took all their commits in one block. That block's history did not fit a frame, so no peer could send it.
A replica with a new disk and a store of its own never got that segment, and replacing the disks in turn would have lost it.

**Cause.** The refill's unit was a whole block, and nothing bounds a block's history: a commit weighs 1, however many legs it applies, and any number of requests can time out together.

**Fix.** A block with over 1 MiB besides its proof goes in [pieces](../../crates/archive/src/history/pieces.rs) of that size, all from one peer. Only the whole can be proved, so each piece is held to
what is certified already: the header gives the number of decisions, the decisions fix the requests, and the catalog bounds the entries.
`history-loose`, which can have such a block, is now decoded with no limit on its memory, like the replica's other files.

**Tests.** Both tests of payrolls in the archive's `outsize::` failed before. `pieces::` has liars whose pieces repeat, have no end, or are false.
The bounds on decisions and on requests each hid the want of the other from those tests, so each now has one that fails without it.

**What was not done.** A bound on a block's entries would make commits and timeouts wait for later blocks, which spends the 10 s. It would also need one rule for each way in which a block can grow.

**Cost.** Two new messages, `WantPiece` and `Piece`, and a round trip for each MiB of a long block. A liar can take one answer's time for each MiB that the true block, or its segment's entries, could have, before the next peer is asked.

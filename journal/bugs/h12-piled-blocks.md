# H12: blocks that were never notarized filled memory, and were written again and again

**Status.** Fixed.

**How it showed.** With one correct replica out, two liars showed a block of 5.6 MB in each of their views and nullified
every view. A correct replica grew by 3.5 MiB a second, and wrote 62 GB in 285 s.

**Cause.** A valid proposal for the present view was logged, and so left the bounded room for pending proposals. Only a final block
freed it. Each checkpoint logged all such blocks again, and counted that towards the next checkpoint.

**Fix.** `crates/replica/src/chain/piles.rs` charges logged blocks that are not final to their leader.

- A replica logs and votes for a block with work only while the rest of its leader's pile is under 8 MiB. A correct leader
  proposes empty blocks from 4 MiB. No logged block is dropped, since it may have been notarized.
- A proposal is logged on arrival only if its parent is in the log. Before, its ancestors were logged with it, which would let a liar
  overfill its pile with many blocks at once. `liars_cannot_have_long_blocks_logged_as_the_parents_of_empty_ones` shows this part.
- Of a leader's blocks that no quorum has vouched for, only the latest keeps its draft. A draft has a copy of the books, even for an empty block.
- The next checkpoint is counted from the end of what was logged again.

One bound for all leaders was considered and not built. Liars could fill it at some replicas only, and those would then refuse
the blocks of correct leaders who knew nothing of it.

**Tests.** `piles::` in the `shard` suite, and the unit test of `chain/piles.rs`.

**Failed attempts.** None.

**Cost.** After a long stall under load, the first final block may be empty, so transfers wait a block or two longer.

**Left as it was.** Each wasted view still leaves an empty block of some hundred bytes, beside its votes, until a block is final.

**On real processes.** At `a89dbf2`, `processes::real_replicas_recover_from_blocks_that_nobody_voted_for` passed. Through 280 s of lying a correct replica stayed
at 88 to 126 MiB and wrote 14 MiB, where it had taken 1,155 MiB and written 62 GB. The first transfer afterwards took 3.1 s.

# H4: one block had to forget millions of ids

**Status.** Fixed.

**How it showed.** A cooperative used one id that was dated 10 s ahead, and then millions of ancient ones. 70 s later its
shard stopped for 12 s, and again each time that the grace after that outage ended.

**Cause.** A block forgot every id that was due. That work had no weight and was in every candidate block, so no view ended in time.

**Fix.** A block takes from each queue as many ids as it added to that queue, and an equal part of an eighth of `block_weight`,
which is shared among the queues that have any due (`crates/ledger/src/ids/mod.rs`). Marks are queues like any other. So the
work follows the block's own weight, an empty block forgets about 4,096 ids at most, every pile shrinks in every block, and no queue waits for another.

**Tests.** `attacks::piles::one_block_forgets_no_more_ids_than_a_few_blocks_could_use`, and
`ids::piles_share_one_allowance_for_each_block_and_no_flood_outruns_it`. The first case is the lab's example `id_pile`.

**Failed attempts.** None. A fixed bound was considered and not built: it must exceed all that a block can add, so an empty block would
still have to forget over 32,768 ids.

**Cost.** The state machine has changed, so old blocks that forgot more do not replay. A pile of 3.5 million ids stays in
memory for about 850 blocks after it is due.

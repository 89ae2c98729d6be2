# T12: closes that had waited made one light block take seconds

**Status.** Fixed.

**How it showed.** After another shard had stalled for 3 s, a block of weight 127 made 3,109 decisions in 2.4 s.

**Cause.** One `Heeded` ended every close that waited for it, and each searched every undecided leg. Home's own undecided legs had no limit,
and every block copies and hashes them.

**Fix.** In `crates/ledger/src/commit/`:

- A block collects the accounts that have been voted for once, and likewise those that a close waits for (`account_changes.rs`).
- A block decides at most 256 of each cooperative's waiting closes, which is twice as many as a block can start.
- Each cooperative may have half of `block_weight` of home's own legs waiting for votes, not counting the first of each transfer (`room.rs`).

**Tests.** In `attacks::piles`: `closes_that_have_waited_do_not_make_one_block_far_slower_than_any_full_one`, and the three after it.

**What the first fix missed.** A transfer beyond the limit on legs was aborted at once. An honest cooperative could reach that limit with every shard healthy:
a leader gives it 16 payrolls a block, and a client's limit of 12,000 counts requests and not legs. Such a transfer now waits unstarted, as it does for a window.
The books count those legs, so that a leader can tell. The test is `attacks::piles::payrolls_that_find_no_room_at_home_wait_for_it`.

**Failed attempts.** A limit on how many closes may wait was built and taken out. A close weighs 256, so their weight already bounds them.
Without the bound on a block's decisions, the first test failed 3 times in 40 on a busy machine, when that block took about 20 ms and not 4.
That test now goes by the thread's own time, and takes the least of three executions of that block.

**Cost.** One more reason for a wait of up to 2.5 s, and then for `shard_unavailable`. The state and its snapshots have one more field.

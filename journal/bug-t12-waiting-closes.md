# T12: closes that had waited made one light block take seconds

**How it showed.** After another shard had stalled for 3 s, a block of weight 127 made 3,109 decisions in 2.4 s.

**Cause.** One `Heeded` ended every close that waited for it, and each searched every undecided leg. Home's own undecided legs had no limit,
and every block copies and hashes them.

**Fix.** In `crates/ledger/src/commit/`:

- A block collects the accounts that have been voted for once, and likewise those that a close waits for (`account_changes.rs`).
- A block decides at most 256 of each cooperative's waiting closes, which is twice as many as a block can start.
- Each cooperative may have half of `block_weight` of home's own legs waiting for votes, not counting the first of each transfer (`room.rs`).

**Tests.** In `attacks::piles`: `closes_that_have_waited_do_not_make_one_block_far_slower_than_any_full_one`, and the three after it.

**Failed attempts.** A limit on how many closes may wait was built and taken out. A close weighs 256, so their weight already bounds them.
Without the bound on a block's decisions, the first test failed 3 times in 40 on a busy machine, when that block took about 20 ms and not 4.

**Cost.** One more reason for `shard_unavailable`. The limit on legs, 16,384, is above the 12,000 that one client lets a cooperative have outstanding.

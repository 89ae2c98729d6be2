# T81: a move's copy delays other cooperatives' transfers on a narrow line

**Status.** Fixed, in format 4.

**Found by** an independent test, by a language model.

**How it showed.** Three shards carried 1,500 transfers a second on lines of 50 Mbit/s, and a cooperative of 500,000 accounts moved. Its copy of 14 MB became 1.4 GB in 40 s and never ended. Of the others' payments 24% failed, after up to 28 s.

**Cause.** There are three. Every block's slice repeated all that was unacknowledged, and more was sent the later it was. The receiving leader then sent up to 512 KiB to six peers in one block, which takes longer than a view. And the ledger kept up to 1.8 MB of the copy in the stream, ahead of every transfer between those two shards.

**Fix.** In format 4 [the ledger sends a copy in rounds](../decisions/a-copy-goes-in-rounds.md), whose size follows how soon they are acknowledged, and most slices leave out what has been sent of it. That move now takes 39 s, fails no payment, and the longest waits 0.8 s.

Format 3's ledger cannot change. There such a stream has one slice on its way, and that move ended in 44 s, while 1.3% of the others' payments failed, after up to 7.4 s. That was before [T101](t101-slow-disks-taken-for-a-narrow-line.md) changed the rule. Switch to format 4 before a move over narrow lines.

**Cost.** A copy begins with 8 KiB and needs about 3 s to reach its full pace, which is at most 1 MiB in a round trip. See [the measurements](../runs/bulk-paths-on-narrow-lines.md).

**Test.** `a_large_copy_on_narrow_lines_fails_no_transfer` and `nor_do_several` each move cooperatives of 180,000 accounts over 10 Mbit/s, among liars and outages. They were one marked test. `a_copy_that_is_not_acknowledged_puts_little_ahead_of_transfers` is the ledger's.

Two older tests of the ledger expected a copy to go on with no acknowledgement. `a_cooperative_of_50_000_accounts_is_copied_in_a_few_blocks` now runs unchanged in format 3, and format 4 must copy as much in under 15 rounds. `a_block_copies_the_same_on_top_of_drafts…` runs in both formats, and expects a whole copy only in format 3.

# L1: a replica vouched for history that it had only in memory

**Status.** Fixed.

**How it showed.** Two liars finalized a block with three correct voters, and showed it to nobody else. A fourth correct replica jumped over
the block, refilled it from the liars, and claimed custody. With the liars' two claims that made three, so the voters jumped too.
The fourth was restarted with its disk whole, and no correct replica had the transfer's outcome or entries.

**Cause.** One set of books said both what a replica could serve and what it would keep. [L2](l2-refilled-open-segment.md),
[L3](l3-refilled-file.md), [L4](l4-open-segment-uncounted.md), [L7](l7-seeding.md) and [H2](h2-lost-tips.md) are the same mistake.

**Fix.** [`held.rs`](../../crates/archive/src/history/held.rs) is the one record of what no restart can take back. A sync first makes the new files durable, and
then writes `history-loose` in one atomic step. That file is now an *inventory*: the loose blocks, the names of the synced files, and the segments that
were read in the store. History is *held* once a finished inventory names it, or the replica has itself proved it in its store. Custody reads only that.

| Was claimed too soon | Now |
|---|---|
| Refilled blocks in memory | A refill owes a sync, and the claim waits until that has ended. |
| Blocks whose `Final` record was in the log's buffer | Custody does not count the log at all. A peer's question brings about a sync. |
| Files that were not synced, by this run or an earlier one | A file that the inventory does not name is read, checked and synced before it counts. |
| Segments that a store's `verified/INDEX` named | They are read and proved in the store before they are vouched for. The gauge believes that number only below a segment that it names and that has been proved there. |
| A synced file that a replay wrote again | The inventory takes its blocks back before the file is removed. |
| What a damaged log could still replay | It is synced before that log is discarded. |

**Tests.** `hearsay::they_do_so_even_if_it_is_restarted_with_its_disk_whole`, the planted bug `vouch-from-memory`, and the archive's `holding::`, each of which
failed with its part of the fix taken out. The last row of the table has no test of its own.

**What did not work.** Nothing was built and dropped. A sync after the refill, alone, leaves the claim ahead of the sync. Counting blocks that are durable
in the log would have tied the history to the log's positions and to whether a replay reaches them, to save one sync before a rare jump.

**Cost.** The format of `history-loose` changed, and peers have a new message, `WantCustody`. Counted in simulated time with the `shard` tests' harness, at one payment a second:

| | Before | After |
|---|---|---|
| Syncs of a running replica, over 1,490 blocks | 3,066 | 3,066 |
| Syncs in the first 5 s with an empty disk, three runs | 63 | 66 |
| The same after a restart | 59 to 64 | 60 to 66 |
| Time to vote with an empty disk | 351 to 391 ms | The same |
| Time to vote after a restart | 211 to 391 ms | The same |
| Time until the gauge is 0 with an empty disk | 1.15 to 1.19 s | The same |
| The same after a restart | 0.37 to 0.59 s | 0.57 to 0.61 s |

That disk takes no time, the gauge is read every 0.2 s, and each sync there is two fsyncs on a real disk: the file's and its folder's. Each refilled file adds one sync.
Syncs that no snapshot asks for are 0.5 s apart, so a long refill, or a liar that keeps asking, costs two writes of the open segment a second.
A jump over logged blocks can wait that long for its peers. Throughput was not measured.

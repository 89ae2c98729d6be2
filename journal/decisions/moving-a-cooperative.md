# Copying a cooperative, and finding its history afterwards

**Topic.** Format 3

**Status.** In use.

## The problem

A cooperative lived on one shard for good, so a network that outgrew its shards had to stop and start anew. `shard_of` was taken to be permanent on 67 lines.
[The pause](pausing-for-a-move.md) finds the moment of a move. This entry is about two other parts of it: getting the state across while the cooperative
goes on paying, and letting readers find what it did before.

## What others do

| System | What it does | What we took |
|---|---|---|
| NEAR (NEP-568) | Changes the layout at an epoch's boundary. An earlier design broke its state sync | Placement goes by epoch, and the copy is ordinary certified state |
| Vitess | Copies, follows, stops writes and switches. An outside command drives the switch, and a failure half way leaves tables unavailable | The ledger drives it |
| Redis Cluster | Moved key by key, which left slots half moved, and later added an atomic migration | One commit point |
| Spanner | Copies in the background, and one transaction moves the remainder | The handover has only what is small |
| CockroachDB | What was promised about time must move with the data | Clocks and the booked date move too |

Splitting a shard through learners would have reused the nominees, but it cannot move a cooperative to a shard that exists.
Letting either shard speak for a cooperative, as [format 2](format-2.md) sketched, would have changed the rules for receipts. With placement by epoch they are the same.

## Slots

| Option | What it needs |
|---|---|
| One slot for each cooperative and shard, cleared when a copy begins | Clearing in three layers: the table, the drafts above it, and the block's workspace. Every read of a row, an index page, a tree's node and an id would have to stop at the layer that cleared it, and those reads are the hot path |
| **A new slot for each copy, never used again** | Nothing is cleared. A slot that has ended is read by nobody, so it is freed when its last block is final |

The first was the design on paper. The second costs an empty leaf in each block for every copy that a shard has ever had, as an idle cooperative does.
A slot is now found by the cooperative's number, where it was a binary search among the residents.

## The copy

The plan was to copy a small cooperative within the pause first, and to add mirroring later. Mirroring turned out to be the same code: a table's cursor, and this block's changes
behind it. So nothing is copied within the pause, at any size.

| Table | How a block's changes are found | What the cursor is |
|---|---|---|
| Rows and index pages | The sealed `Changes`, which the block has sorted anyway | A count |
| Reservations, returns and once-keys | Comparing the parent's persistent tree with the block's, which passes over shared nodes. No line of the commit protocol had to note its edits | The last key |
| Ids and marks | None are needed. New ids join the back of a queue, which the cursor reaches | A place in the queue |

**Ids.** On paper the source stopped forgetting until it had sent them, and gave the copy up if the cooperative came near `id_limit`. That lets a slow destination hurt the cooperative.
An id only ever goes one way, from the queue to the traces to the spans. So the source goes on forgetting, sends any id that leaves the queue unsent, and hands the spans over last.
The destination takes the union. It can then refuse an unused old id that the source would have admitted, which is the safe side.

**Beginning again.** If the stream fills up, the source resets its cursors. Rows and pages only grow and are overwritten, and a used id stays used, so only the records are dropped.

**Parts are opaque bytes** to the protocol. That keeps the ledger's private types out of the wire's crate, and gives a part its weight by its length.

**A wrong guess.** One block added up to `block_weight / 8` to the stream, and the copy began again at `stream_weight`. The simulator's narrow streams have a weight of 40, so every burst
made the copy begin again, for ever. Seed 12 found it. The copy now has a capacity of its own, which four bursts fit.
A second one: ids of a wrong date go round their queue in every block, and each round was sent again, so the stream never came to rest.

## History

History stays on the shard that made it. Copying it would take as long as the retention is, and the destination's catalog could not vouch for it.

| Question | On paper | Built | Why |
|---|---|---|---|
| Which shard has an id? | The leaf has the latest time of any id of each stay, and a home says "ask the previous one" below that | The present home says "not here", and the client asks every former home | The time saves a lookup only for an id that was never used and has been forgotten, which is rare. It would have been one more thing to carry and to get right under wrong dates |
| Who signs an absence? | Each stay, back to one that signs that no earlier one can have the id | Each shard on which the cooperative has lived, all naming the number of stays | One rule for three verifiers |
| Which shard has an entry? | Five figures for each stay in the leaf | Four: its last entry, its last notice, its last block and, since [T64](../bugs/t64-reports-need-the-former-home.md), its last date | Heights are made comparable by adding 10¹² for each stay, which needs only the directory |
| A segment that spans a move | Both shards end their open segments | Neither does | A share has its own first number, so a gap in a segment needs nothing |

Two attacks on the design, before any code, found what the readers would have got wrong. Each is now a rule:

- The destination would find a paid id forgotten and missing from its history, and certify its absence.
- A summary was searched under the submitter's present home, so even a third shard would have missed old decisions. It is now filed by the block's epoch, and searched under every home.
- A shadow could prove a stale balance, since the directory names its shard before the handover. Its leaf is hashed in another domain.
- A stolen key worked again on a destination that had not heard of its replacement.

## Measured

[`scripts/moving/measure.py`](../scripts/moving/measure.py) has the two cases that matter, on real processes and with the lab's checker: `large`, and `growth` from four shards to sixteen.
Each ran once at bb9259e6, on an otherwise idle machine of 32 cores. No transfer failed, and the checker found nothing. A cell is p50/p99/longest, in ms.

| | Before | Transfers that name a mover | The others meanwhile | After | The commands |
|---|--:|--:|--:|--:|---|
| `growth --accounts 50000 --rate 5000 --seconds 80` | 26/57/95 | 43/339/**2,064** | 34/80/219 | 39/69/149 | 40.6 s in all, and 1.0 to 1.6 s for a move |
| `large --accounts 10000000 --rate 10000 --seconds 70` | 24/194/324 | 26/206/278 | 70/213/279 | 26/50/179 | 29.3 s |

`growth` names its moves by hand. In `large` no replica was seen to hold over 1.2 GB.

An earlier, small run of `large` moved a million accounts in 8.1 s, while that cooperative sent 2,000 transfers a second and two others as many.
None of 160,000 failed, the checker found nothing, and the mover waited 561 ms at most. That was a test build on six busy cores, so its latencies say nothing about the neighbours.

A row takes 28 bytes, and a block sends up to 256 KiB by the usual rules, which is 9,400 accounts. So 50,000 accounts take six blocks, and ten million take 1,070.

The ledger alone was timed on an idle copy of ten million accounts, in a test build on a very busy machine. These are CPU times for each block, over four runs.

| | Median | 99th percentile | All blocks |
|---|--:|--:|--:|
| Source | 1.3 to 1.6 ms | 2 to 3 ms | 1.3 to 1.8 s |
| Destination, which hashes the batches and builds the trees | 4.9 to 5.5 ms | 13 to 45 ms | 5.6 to 7.7 s |

**A failed attempt.** The destination's first block allocates all rows, and took 466 and 57 ms in two runs. Asking the allocator for zeroed memory, so that pages would come as they are written, gave 521 and 514 ms.
Either the allocator clears memory that it reuses, or the time is not the allocation's. That was not traced, and the change was dropped.

## What remains

- **Rows are not compressed.** Variable-length integers and no row numbers would make a part about a third of its size, in the stream, both logs and both backups. That is an estimate.
- **The destination allocates a cooperative's rows in one step,** on the replica's thread. At ten million that may cost it a view.
- **Entries from a former home are verified under the client's lock,** and each read of them asks the present home first. The client keeps its links to a former home open.
- **A source with more than two liars can send an index that does not fit its rows.** The digests agree, and a later transfer could then stop the destination's replicas. Such a shard already decides all of that cooperative's balances.
- **A slot is never reused,** so every copy leaves its shard an empty leaf to hash in each block.
- **Retiring a shard** is not built. It needs a shard with no residents and no copies, and the same handshake. Its replicas would still have the only proofs of its past.
- **A cooperative that outgrows one shard** cannot be helped by moving. In `national` the giant takes part in 60% of transfers, which stops the network near 155,000 a second by estimate.
  Placing ids by hash and accounts by range makes most debits remote. Hidden ranges behind one gateway give one key two homes, so it pays twice.
  The sound design is visible branches, each an ordinary cooperative with a recorded parent, at the price of a feed and a space of keys for each.

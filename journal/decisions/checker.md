# The history checker rebuilds each account from block heights, and searches for no order

**Topic.** Testing and measuring.

**Decision.** The checker judges a run by what clients sent and got back. Every commit names its block on each shard, and
amounts commute, so it computes each account's balance after each block as a sum. It needs no search for a linearization, and
none of the ledger's code.

**Status.** In force. Since [pledges](pledges.md#the-price-and-a-wrong-guess), it allows that another shard held money for a
transfer that had expired.

**Key numbers.** It must judge three million operations on twenty million accounts. Two searches are cut short in the network's
favour: beyond twelve open holds, and beyond twenty million steps.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Pledge*: a debited shard's hold and yes vote,
ahead of the prepare.

## The problem

The checker must judge three million operations on twenty million accounts by what clients sent and
got back. It must never accuse a correct network, or its reports would be ignored. Yet much is hidden
from clients: the order within a block, the block in which another shard voted, and the block in
which that shard ended its holds after an abort.

## The options

**Search for a linearization.** It assumes least, but it is exponential in the operations that
overlap, and at 50,000 a second thousands do. It was not built.

**Replay the blocks.** Exact, but it would trust the replicas' logs and repeat the ledger's logic,
and with that its mistakes.

**Rebuild each account from certified heights.** Every commit names its block on each shard, and
amounts commute, so an account's balance after any block is a sum. Reads and overdrafts are then
checked exactly, one account at a time and in parallel. This was chosen.

## What stays hidden, and how it is bounded

| Hidden | Bound |
|---|---|
| The order within a block | A decline must be true with all of the block's debits first, or in some order between. |
| The block of another shard's vote | After every block that any client had seen when the transfer was sent. Before every block that decided a transfer sent after the answer. |
| When a hold began | The same lower bound. A single-shard transfer holds nothing, nor does a shard that voted no. |
| When another shard ended a hold after an abort | The same upper bound, 10 s of quorums later. |
| Whether a transfer with an unknown outcome applied | Some subset of them, each whole, must give the final balances exactly. |

Two questions are subset sums, and are cut short in the network's favour: a read's `held` when more
than twelve holds may be open (it is then checked against their total), and unknown outcomes whose
search takes over twenty million steps.

The checker assumes two things about the protocol: home casts its own vote in the block that aborts, and a
single-shard transfer takes one block. A commit protocol without them needs wider windows in
`crates/lab/src/check/accounts.rs`.

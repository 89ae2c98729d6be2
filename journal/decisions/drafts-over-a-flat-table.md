# A block that is not final is an overlay on a flat table of accounts

**Topic.** The ledger.

**Decision.** Final state is one flat table of accounts. Executing a block returns a *draft*, an overlay of what the block
changed, which is applied to the table only when the block is final. Reads and forks then need no undo log and no persistent
tree.

**Status.** In force.

**Key numbers.** The options were compared on paper only. A persistent tree would allocate about nine nodes for each write.
[The cost of execution](execution-cost.md) was measured later.

## The problem

A replica executes a block before voting, on a parent that may never become final,
while it serves proofs from the last final state.

**Options**, compared on paper only.

1. Change the state in place and keep an undo log. The least copying, but every table needs its undo,
   and a read must wait for, or reconstruct, the final state.
2. A persistent tree for everything. The simplest interface, but each write allocates and
   reference-counts about nine nodes, with a cache miss for each sibling's count.
3. A flat table for the accounts, with each block's changed pages and nodes kept beside it until the
   block is final; and plain copies for the small rest ([ids](execution-cost.md) are a table too).

**Chosen: 3.** Executing is a pure function from a branch and inputs to a `Draft`, so forks, the model
check and reads need no special cases, and each changed Merkle node is hashed once a block.

Two things that looked necessary were left out:

- *A count of pending credits on each account.* Only closing needs it, so closing searches the
  undecided transfers instead, and a cross-shard credit costs one write, not two.
- *A Merkle tree over ids and undecided transfers.* Nobody needs a proof of one of them; a snapshot
  needs a proof of all. Ids are a queue under a hash chain, and the undecided transfers, a few hundred,
  are hashed whole. An additive set hash was rejected: ids are chosen by clients, and at 256 bits it
  falls to the generalized birthday attack.

# A replica skips a logged block only if three peers hold its history

**Topic.** The log, and recovery.

**Decision.** A replica that catches up from a snapshot *jumps* over blocks. It does not jump over a block that it has logged,
unless three peers say that they have that block's history.

**Status.** In force. [L1](../bugs/l1-vouching-from-memory.md) and [H6](../bugs/h6-lost-segment.md) changed what a peer vouches for.

**Key numbers.** Before, two liars could use three snapshots to make all five correct replicas drop one block, whose transfers
could then never be proved. The rule was not timed.

## The problem

A snapshot has balances, but not the outcomes of transfers. We had argued that the voters of any two snapshots have a correct replica in common, so that someone always
executes each block. A review showed that executing is not keeping: a replica records a block's history only when it sees the block final.

Two liars kept every certificate to themselves while the five correct replicas were cut off from each other. The liars then offered three different snapshots,
to groups of two, two and one of them. Each correct replica dropped the blocks that it had voted for. The transfer was applied, and no correct replica could ever prove it.
`crates/replica/tests/shard/leapfrog.rs` does this.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Download only when three peers have said that their logs are too short. | The first two to jump truly have no such log, and the liars make up the three. |
| Keep the dropped blocks aside until they are proved. | Their proof needs later headers, which the others have dropped too. |
| Vote after a jump only once the history is whole. | Every return would wait for history, and for the archive. |
| **Jump over a logged block only on three peers' word.** | Chosen. |

One of three peers is correct, so the history is safe. If no correct replica has it, the block's three correct voters all refuse to jump. Every later block
needs the vote of one of them, who therefore holds the whole chain, and needs only a certificate. A replica that has logged no decision, such as
one with a new disk, asks for nobody's word.

A peer vouches for a range of blocks, and not for all of its history. Otherwise one old segment that a shared store had lost would stop every jump for ever.

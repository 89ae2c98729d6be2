# All seven replicas execute a block at once, to raise one shard's ceiling

**Topic.** What a block costs.

**Decision.** A leader sends a block's inputs, its *plan*, before it checks or executes them, so that followers execute
speculatively while it does. When blocks are nearly full, the next leader builds on one without waiting for its votes. Large
batches of signatures are checked on four threads.

**Status.** In force. A light block now [leaves in one packet](blocks-in-step.md#why) with its header.

**Key numbers.** One shard went from 51,000 to 87,000 transfers a second. The machine's speed varied so much that the old code
once did 83,000. [Later runs](../runs/measurements.md) committed 101,012 a second, against an aim of 100,000.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

A cooperative cannot be split, so one shard should carry 100,000 transfers a second.
It carried 51,000 to 54,000, with each replica idle half the time.

## How we knew why

A full block has 6,144 transfers. By the wall clock its leader took 6 ms to choose
them, 7 to check them, 7 to send them and 14 to execute them. Then the others took 3 to decode them and
14 to execute them, and 25 ms went on two disks in a row, the votes and the pacing. Each step waited for the one before.

## What changed

1. A leader sends its *plan* before it checks or executes it, and the header afterwards
   (`rehearsal.rs`). All seven execute at once. If a signature turns out false it sends another plan,
   and no view is lost.
2. When a block is nearly full the next leader builds on it without waiting for the votes, or even for
   the header (`proposing.rs`). It proposes only when the engine asks, so consensus is as it was.
3. A large batch of signatures is shared between four threads.
4. A request's usual legs and signature need no allocation, and recent ids and accounts are found
   without a tree.

    tallyport-lab run --workload clearing --rate 100000 --seconds 8 --shards 1 --cooperatives 10 \
        --accounts-per-cooperative 50000

One run each. The machine's [speed varied](waiting-for-a-core.md), as the clients' CPU per transfer
shows, and cooperatives' entries were added to the ledger after the second row.

| | Client µs | Commits a second |
|---|---|---|
| Before | 50 | 51,000 |
| Before, in a quick minute | 31 | 83,000 |
| The plan before executing it; threads started for each batch | 33 | 83,000 |
| Threads kept, and no pacing after a full block | 40 | 70,000 |
| Building ahead, once the header has come | 45 | 76,000 |
| Fewer allocations and trees | 41 | 83,000 |
| The plan before checking it; building ahead before the header (`aac751d`) | 41 | 87,000 |

## Wrong guesses

Threads started for each batch spent three fifths of their time on page faults.
And we expected the first change alone to gain a third. It did not, because the leader's disk, the
followers' disks and the pacing then ran one after another instead.

**What is left** is a chain of choosing, sealing and sending six copies, decoding and executing, with
each replica's other duties in between. Sending from other threads, or choosing from a plan's ids before
it is executed, would shorten it. [The runs at full size](../runs/measurements.md) have the final figures.

# The consensus library runs on our own runtime, with two fsyncs a block

**Decision.** Consensus is commonware's Simplex, but its tasks, journal, signatures and clock are ours. It is polled inside the
replica's one future, and its journal goes into the replica's write-ahead log only when a vote is about to leave.

**Status.** Superseded by [an engine of our own](an-engine-of-our-own.md). The two fsyncs and the signatures stand. Votes now go [to the leader](cost-of-a-block.md)
on one site and [to everyone](blocks-in-step.md) between sites, and [timeouts are our own](waiting-for-leaders.md).

**Key numbers.** A block costs two fsyncs. The library's stock storage took 19, and managed 3 blocks a second with 280 processes
on one disk.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

Measured before the first commit, with 280 processes on one disk: the engine's stock
storage takes 19 fsyncs a block and manages 3 blocks a second; its runtime calls `syncfs` at start;
its timeouts never back off; and each replica sends each peer four packets a block.

## What was chosen

The options were compared on paper. The engine is generic over its runtime, signatures and
links, so each is ours (`replica/src/consensus/engine/`):

| Part | Stock | Ours | Why |
|---|---|---|---|
| Tasks | Its tokio runtime | Polled inside the replica's future | No `syncfs`, no hand-over between threads. Dropping the future is a crash, which is all that a simulator needs |
| Journal | A file per view, 4 syncs a block | In memory, written into the replica's log only while a vote is signed and unsent | The other two syncs save certificates, which can be fetched again. The block shares the first vote's fsync |
| Signatures | Its own message format | The protocol's `Vote` | A finalization is a `Certificate`, and clients do not link the engine |
| Certificates | Broadcast at once | Sent with the next vote | Every replica gets every vote, so they are nearly always redundant. Two packets a peer instead of four |
| Time | The system's date | The monotonic clock, slowed while views pass without a final block | Backoff, which the engine lacks |

The alternative for the journal was to keep none, and enforce one vote per view in the signer. That
is safe, but a whole shard restarting would lose its notarizations while some replicas had voted to
finalize them, and could stand still for ever.

**A mistake caught before it ran.** The first version cleared the "a vote is owed a real sync" flag at
the next sync. Nothing in the engine's contract says that it does not sync between signing a vote and
appending it. The flag is now cleared when the vote is sent.

One fsync a block would need the finalize vote to go unrecorded. A restarted replica would then have
to behave as if it might have sent it, and could never give up on that view.

The table's rows for certificates and time describe the commit tagged `baseline`. The engine's clock now leaps instead of stretching.

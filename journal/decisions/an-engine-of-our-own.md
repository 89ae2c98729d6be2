# Simplex is one synchronous state machine of ours

**Topic.** What a block costs.

**Decision.** The engine is no longer commonware's three actors. It is [a state machine](../../crates/replica/src/consensus/engine/mod.rs) that the replica's loop
calls. The protocol, the bytes of votes and certificates, and the two fsyncs are the same.

**Status.** In force. The library's engine is in `0d21881e`.

**Key numbers.** An almost empty block costs a replica about 1,300 µs and not 1,640, or 0.8 times as much. The aim was a skeleton's 690, on another processor, and is missed.

## The problem, and how we knew

These are shares of the replicas' samples by their innermost function (`perf record -e cpu-clock`), at 12.5 transfers a second for each shard. The machine is an AMD EPYC
that was full of builds, with no steal. The first column is of 40 shards that had slowed to 7 blocks a second, and the second of 8 shards at 16, so they compare only roughly.

| | The library | Ours |
|---|--:|--:|
| Kernel | 25% | 31% |
| Signatures | 10% | 15% |
| The engine's own functions | 7.7% | 1.7% |
| tokio and futures | 12% | 9.5% |
| Allocator and copying | 11% | 9% |

A vote went through a queue, a batcher, a mailbox, a voter, a paged journal of files and another queue, each with its wake-up and its spans. Five of our files did nothing but
adapt that: a runtime, a clock that leapt by days to make it give up, files in memory, channels, and a gate that kept votes from it.
[An earlier entry](the-fixed-cost.md#not-built) guessed that an engine of our own would save a tenth, and declined. It saves a fifth.

## What it gains alone

    scripts/measure NAME --shards 8 --rate 100 --seconds 8 --seed 2 --set block_interval_ms=60

| In turn | Replica µs a transfer | Blocks a second | µs a replica and block | p50, p99 ms | Machine's busy cores |
|---|--:|--:|--:|--:|--:|
| The library | 15,078 | 16.1 | 1,610 | 49, 158 | 22.0 |
| Ours | 11,753 | 16.0 | 1,260 | 52, 180 | 29.0 |
| The library | 15,506 | 16.0 | 1,660 | 49, 172 | 26.5 |
| Ours, on a full machine | 13,390 | 10.3 | 1,950 | 90, 1,474 | 31.2 |
| Ours, later, under the profiler | 12,421 | 16.1 | 1,340 | 52, 192 | 29.0 |

No run had steal. The fourth took 22 s and not 12, and we did not establish why. It was not measured alone at 50,000 a second.

## Why it can be trusted, and how far

- All of its safety is [one file](../../crates/replica/src/consensus/engine/rules.rs) without signatures or I/O. [The model](../../crates/replica/src/consensus/engine/model.rs) runs that very code with three correct replicas and a liar,
  lying leaders and restarts: 48,164 states for two views with rival blocks, and 859,594 for three views. A restart that forgets any one kind of vote forks the chain in it.
- The model says nothing of liveness, the tally or the journal. Those have the shard's tests and the simulator, with its twins, liars and power cuts.
- It [reads the library's journal](../../crates/replica/src/votes/format_1.rs), so an upgrade keeps its votes.
- Nobody outside this project has reviewed it. That is the price.

It differs from the library in that it votes to finalize a notarized block whose leader has equivocated, and asks for 64 missing certificates at once.

## Wrong guesses

- The first model kept each replica's knowledge in the state, and did not end in nine minutes. Keeping only the votes, and deriving all that a replica could know, takes 45 s.
- We left the repeating of a vote to nullify to the pacemaker. After a restart that does not know of the vote, and a shard stood still in two views. The engine repeats it.
- Repeating every recent vote after a restart seemed free. But a leader then names a block that it cannot send, which the simulator caught.
- The library took no message while it saved a vote. Ours does, so on a slow disk a leader can have two turns waiting. The first then took the second's block with it (seed 69, with the timing of distant sites).
- A leader proposes before it has heard that its view has begun. It could then build ahead for that very view, and lose the block that was to leave with its vote. We inferred that from two traces, one with the library's engine, and it has no test of its own.

## Signatures

A replica checks 4 signatures for a certificate that has its own vote, and else 5: about 8.6 a block, none twice, and none before a quorum is there. That is 13% of a quiet replica. None of these was built.

| Option | Would save | Why not |
|---|---|---|
| A batch for each certificate | Nothing | A batch of up to five costs as much as checking each. |
| Tags on votes to notarize | 6% | A liar could give some a quorum that they cannot show, and they could then neither finalize nor give up. |
| The same, only when all seven have voted | Under 6% | It is sound, since five correct replicas can then make a true certificate again. But the leader must wait for the slowest, and [rejoining](../../crates/replica/src/sync/leads.rs) needs notarizations that convince. |
| Tags on votes to finalize | 6% | A lying leader could leave every replica with a spoiled certificate, and receipts without a proof. |

## What is left

The profile is flat. The two syncs take 15%, signatures 15%, sending 7%, epoll 4%, and executing 3%. All that the loop does after every event is 4.8%, of which 3.4 are answers to the engine and
final blocks, so doing it less often could gain about 1%. What remains is to make [fewer blocks](blocks-on-demand.md).

Under `liars`, 8 shards at 10,000 a second took 329 µs a transfer and not 291, with a p99 of 313 ms and not 196 (one run each, 27 and 32 cores busy). Signatures rose from 9.3% to 11.9% of the correct
replicas' samples, and no other share by over a point. So liars add no one kind of work that could be removed.

# A sender of false signatures is remembered, so that it cannot spoil every batch

**Topic.** What a block costs.

**Decision.** A replica that sends a false certificate is a suspect for two minutes, and a peer's queue of requests that held a
false signature is closed for a minute. Before, liars spoiled nearly every leader's batch of signatures, and the search for the
bad one took CPU that the machine did not have.

**Status.** In force.

**Key numbers.** With two liars in every shard at 50,000 transfers a second, failures fell from 16.3% to none, with a p99 of
1,470 ms, in one short run each. Most of that gain came from [turning huge pages off](waiting-for-a-core.md#huge-pages).

**Words.** *Slice*: messages from one shard to another, with their certificate. *Tag*: a MAC authenticator that stands in for a
signature. *Lane*: one cooperative's queue in the mempool.

## The problem

With two liars in every shard, 50,000 transfers a second gave a p99 of 4.6 s, and 1%
to 7% failed. We thought that the liars were wasting too many views.

## How we knew otherwise

The same liars at a quarter of the size, with the same load on each shard,
gave a p99 of 441 ms and no failure. So the protocol was sound, and the machine was running out of CPU. A
profile of the first three seconds had 8 cores [clearing huge pages](waiting-for-a-core.md), and 2 cores in the search for a bad signature.

That search was meant to be rare. But a liar sends its forgeries to every replica, each claiming more
than any true slice, so nearly every leader chose one. It then checked every request and slice three
times: in the spoiled batch, one source at a time, and in the new batch. Nothing was remembered of
slices, and of spoiled requests only for 2 s.

## What changed

- The sender of a false slice is a suspect for two minutes (`inbox.rs`). If that sender is in the shard
  that the slice comes from, it is a liar, and is ignored. A sender in the receiver's own shard may have been fooled by tags that were true for it,
  so what it passes on is still taken, once its signatures have been checked.
- A peer's lane of copies that held a bad signature is closed for a minute (`pool.rs`). It is not the
  whole peer that is shut out: an honest one passes on a dishonest cooperative's requests unchecked.

`liars` at 40 shards and 50,000 a second, seed 4242, one run each:

| | Seconds | Failed | p99 | Commits in the first second | Peak RSS |
|---|---|---|---|---|---|
| Before | 6 | 16.3% | never | 15,000 | 164 MB |
| No huge pages | 6 | 2.6% | never | 25,000 | 75 MB |
| All of it (`2b772e3`) | 10 | 0% | 1,470 ms | 26,000 | 88 MB |

## A wrong turn

Logs showed leaders proposing in views that everyone had left, so we made a leader
build nothing once three peers had given up. The blocks had been late because building them was slow,
and the rule saved nothing that we could measure. It also kept twins, two processes with one key, from equivocating,
so the test that
waits to see them caught failed. We took the rule out.

## Not built

Tags that cover the signature as well as the body would expose a spoiled copy on arrival. They would not help against a cooperative that spoils its own.

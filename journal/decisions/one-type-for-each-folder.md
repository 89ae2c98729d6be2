# Each of the replica's folders is one type with private state

**Topic.** The code.

**Decision.** The replica's state is split among ten types, one for each folder. Only the event loop, in `node/`, knows them all.

**Status.** In force, since `9eac164`. It is not finished: see [what is left](#what-is-left).

**Key numbers.** `Node` has 16 private fields and 39 methods, where it had 51 fields, 46 of them public, and 136 methods in 21 files. The crate grew by 15%, to 12,831 lines.

## The problem

The replica had many files, but each added methods to the same object, and any could change any field. No part could be tested alone.

## How we know that nothing changed

The simulator is deterministic, so a change of behaviour shows as a change in its output. Before and after, 68 seeds had the same digest of
their traffic, and four runs of `latency` and one of `overload` printed the same figures. Real CPU and latency were not compared in turn.

That test is stricter than it need be. The digest also depends on the order in which `Node`'s fields are dropped, and on whether recipients share one
encoded frame. It is also why the parts are given a clock and not a time: each reading had to stay where it was.

## What is left

- `Consensus` and `Service` still send through a handle that they are lent, and `Consensus` borrows six other parts.
- Imports still form circles, around `storage` and around `host`.
- The client, the gateway and the lab have only had their names changed.

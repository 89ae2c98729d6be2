# Shards on one machine take turns, since a block mostly waited for a core

**Topic.** What a block costs.

**Decision.** Each shard has its own slot in the block interval, and keeps to that timetable. Replicas of a local network run
without preemption on waking, and use huge pages only while their accounts are loaded. The time that a block took had been
waiting for a core, and not work.

**Status.** In force on one machine. Between sites all shards [propose at the same moment](blocks-in-step.md). The two options
that did not pay here [were taken later](the-fixed-cost.md#what-was-kept): link-time optimization, and keeping freed memory for
10 s.

**Key numbers.** At 50,000 transfers a second, the median time from a block's date to its finality fell from 22 to 10 ms, and
p99 of a transfer from 326 to 214 ms. Each figure is one run, on a machine whose speed varies by half.

**Words.** *Beat*: the block interval.

## The problem

At 50,000 transfers a second a block was final 26 ms after its leader dated it, and
47 ms one time in ten. A cross-shard commit pays that three times. The work on that path is about
5 ms, and the profile was flat, so it was not going to be found by making anything cheaper.

## How we knew

We timed a leader's steps by the wall clock. Handing a block to six sockets took
1.1 ms at the median, and 9.7 ms one time in ten. The peers that the leader woke took its core, and
having just run for milliseconds it was the last to get it back.

All runs here are `clearing` at 40 shards and 50,000 a second, for 8 to 15 s, on seed 7, one run each.
**The machine's speed changes by half from one minute to the next**, with its host's other tenants:
one binary cost 455 µs a transfer, and 322 nine minutes later. The clients' code did not change, so
their CPU per transfer is given as a yardstick. Only rows of one table compare.

## The scheduler, and a timetable

| | Client µs | Replica µs | Dated to final, p50/p90 ms | p99 ms |
|---|---|---|---|---|
| As it was | 77 | 420 | 22 / 38 | 326 |
| Real-time round robin (`chrt -r`) | 73 | 425 | 22 / 44 | 345 |
| No preemption on waking (`chrt -b`) | 77 | 402 | 20 / 34 | 288 |
| That, and a timetable | 73 | 375 | 10 / 17 | 214 |

Real-time scheduling fills every core before anyone waits, and gained nothing. So we guessed that
different shards' blocks bunch together in time, since a late block delayed all of its shard's later ones. Each shard now has
a slot in the interval, and returns to it (`pace.rs`). The beat went from 61 ms at the median and 93 ms at p99, to 60 and 69 ms. But the bunching itself was mild: 3 to 10 proposals in each 10 ms,
around a mean of 6.7. Some of the last row's gain is that of a quieter minute.

## Huge pages

In the first seconds of a load a leader could take 400 to 900 ms to build a block. Under `liars` a
quarter of the machine was in the kernel, clearing pages. The allocator asks for huge pages, so each
replica that grew by a few kilobytes here and there cleared 2 MB at a time, all 280 at once.

| Huge pages | Client µs | Replica µs | Blocks a second | p99 ms | Peak RSS |
|---|---|---|---|---|---|
| Always | 86 | 461 | 15.1 | 379 | 87 MB |
| Never | 90 | 465 | 14.3 | 352 | 54 MB |
| Always, with 90 MB touched at the start and never given back | 88 | 449 | 15.7 | 306 | 132 MB |
| **Only for the first two seconds, in which the accounts are loaded** | 86 | 454 | 16.2 | 286 | 68 MB |

We first turned them off altogether, trusting [a benchmark](execution-cost.md) in which they were worth
2%. That benchmark's threads shared one address space. In real processes writing a block's accounts cost twice as
much without them.

## Slowing down smoothly

The interval grew by twice any queueing beyond 5 ms, each block. It did nothing while blocks took
26 ms, and then swung between 50 and 175 ms. It now grows by half of the queueing beyond 2 ms. At
65,000 a second that took the cost from 404 to 369 µs and the median from 198 to 168 ms. At 70,000 a
second it settles at 9 blocks a second, with a p99 of 410 ms.

## What did not pay

- **Fat LTO, one codegen unit, and code aligned for huge pages**: 308 µs against 322 with frame
  pointers. The build takes several times as long, and the kernel gave the code no huge pages. We
  nearly believed in a gain of 30%, which came from the machine's host being less busy in the second run.
- **Never giving memory back** (`MIMALLOC_PURGE_DELAY=-1`): 450 µs against 455.

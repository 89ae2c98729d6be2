# A co-payer's shard pledges before it is asked, and home answers every pledge

**Topic.** Committing across shards.

**Decision.** A shard that is debited for another shard's transfer checks the signed request itself, holds the money, and votes
yes while the coordinator makes its first block. The coordinator counts that *pledge* or releases it, in the block that takes
it. A transfer with several payers then takes three blocks and not four.
[The protocol](../../docs/protocol.md#payers-on-several-shards) has the rules.

**Status.** In force.
A pledge now [needs a lease](../bugs/t13-pledges-to-a-stopped-home.md).

**Key numbers.** In simulated time at 50,000 transfers a second, 1,509 of 1,602 prepares for a debited shard were answered by a
pledge. p99.9 is 229 ms and the longest wait is 244 ms, where four blocks take up to 298 ms.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Early vote*: a vote on an unsigned hint, ahead of
the prepare, since removed. *Preview*: a copy of a signed request, sent ahead to a debited shard. *Dozing*: wake-up coalescing.

## The problem

Transfers with payers on several shards are 0.9% of `clearing`, so they are most of the slowest 1% of transfers. No [standing
vote](standing-votes.md) can cover a debit. On separate machines, with four blocks and co-signing, their median was 341 ms, against 178 ms
for one payer across shards.

## Options

| Option | Blocks | Why not |
|---|---|---|
| Home holds, and hands the decision to the last payer's shard | 3, with two payers' shards | Home could no longer time out, so another shard's outage would strand its payer's money |
| The pledge carries the request, and home starts the transfer from it | 3 | It is a second way for a request to start, with an answer needed for each state of the id. It gains only when the pledge overtakes the request, and home released just 4 of 1,509 pledges for any reason |
| The hold ends with home's acknowledgement, as an early vote's binding does | 3 | It needs no new message. But the shard must know which batches home had sent by then, and when to vote again |
| **Home sends a *draw* (the prepare for a debited shard) or a release, and keeps no record** | 3 | Chosen. The order of one stream is the whole argument, and home need not know why it has no such transfer |

A replayed preview must not hold twice, so the shard needs a memory of requests. It reuses the queues that remember ids,
which already survive wrong clocks and outages in bounded room. With that memory in place, checking the payer's signature on every
debit was a small step more, so the prepare for a debited shard now carries the signed request. Five liars in one shard can no longer spend
another shard's accounts.

Signatures are checked inside the state machine, one at a time. A false one then spoils no block and blocks no stream.
Each replica of a debited shard checks only its own payers' signatures, about 0.08 a transfer in all.

## What it gives

`latency --shards 40 --cooperatives 400 --rate 50000 --seconds 3 --run-up 1`, in step at 60 ms: 1,509 of 1,602 draws were
answered by a pledge, counting the cold first second. p99.9, which is among these transfers, is 229 ms, and the longest wait is 244 ms.
Four blocks take up to 298 ms.

## The waits around the ledger

The simulator shows none of these waits. They were found by reading the path from the first HTTP call.

| Wait | Up to | Now |
|---|---|---|
| The gateway asked home whether a fresh key had been completed elsewhere, for as long as the key seemed old | A round trip | Not while the key is younger than two round trips |
| The caller asked co-payers only after the gateway had synced the proposal | An fsync | A UUIDv7 key fixes the proposal, so the two can run side by side. The lab's caller does that |
| The request went only to the next proposer, which dozes until its block is due. Its previews would have missed that slot | A block | It also goes to the nearest replica that is not about to propose |

## The price, and a wrong guess

A hold can now come before home has started. So a transfer that home refuses, or finds expired, can hold a co-payer's money
once, until the release arrives. If home has stopped, that is until it is back, for what was previewed in the first 1.5 s.

We had expected the history checker to need no change. It assumed that an expired transfer never held anything, and 6 of
200 seeds showed such holds. It now assumes that only of home.

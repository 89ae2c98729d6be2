# A client that is short of CPU asks again less often, and reads answers first

**Topic.** Gateways and clients.

**Decision.** A client spaces out its repeated reads and feed questions, and handles answers before new requests. Before, a
client that was slow to read blamed the replicas, asked again, and fell further behind.

**Status.** In force.

**Key numbers.** One overloaded client went from 2,356 to 20,197 commits a second, and its longest wait from 38.1 s to 3.7 s.
Before, over nine tenths of the bytes that it read were copies or came too late.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Player*: a load generator.

## The problem

The [check from outside](../runs/the-outside-check.md) found 1,462 transfers later than 10 s, up to
17 s, on shards that were finalizing nine blocks a second. Other clients heard of those blocks at once.

## How we knew

We repeated that check's seed and looked at the sockets. The load's clients were getting half a
core each, and all seven links to their home shards had a megabyte unread. A client subscribes to
only two of those replicas, so the other links could only hold answers to questions. One client given twice what a core can do
collapsed altogether, and we counted the bytes that it read in five seconds of that:

| | Awaited | Copies, or too late |
|---|---|---|
| Decisions | 1.0 MB | 9.9 MB |
| Balances | 1.5 MB | 18.8 MB |
| Entries | none | 12.5 MB |

A client that is slow to read takes that for the replicas' slowness, and asks again. A read went to six
more replicas every second. A feed gave up on each answer after 4 s, threw it away when it came, and
asked for the same page again. We had [prevented such repeats](overload.md) for transfers, but not for reads or feeds.

## What changed

1. A read goes to three replicas quickly, since one of those is correct, and then to one every 2 s.
2. A feed waits 10 s for an answer, and asks another replica less often while entries are slow to come.
3. The task that hands frames to the client no longer yields after 64 of them. That was the runtime's
   fairness, and it gave new requests a larger share of a full thread than their answers.

`hot-merchant` at 30,000 a second and 40 shards, `--faults liars --follow-feeds --clients 1`, seed 41, one
run each, of 30 s and then 20. Waits count from when a transfer was due, so 2 s are the player's own queue.

| | Commits/s | Later than 10 s | Longest wait | Feeds' p99 |
|---|---|---|---|---|
| Before (`d0cd7a7`) | 2,356 | 38,521 | 38.1 s | 49.9 s |
| 1 and 2 | 16,653 | 0 | 8.9 s | 3.0 s |
| And 3 | 20,197 | 0 | 3.7 s | 0.16 s |

Only the first two changes have tests. The third is about speed alone.

## Not chosen

A client could notice that it is behind, and then refuse requests or stop asking. But a
liar can overload a client at will, so that rule would let two replicas silence it. Scaling the pause
by how long reads lately took has a like flaw: a liar that always answers just in time lengthens it.

## Wrong guesses

We first blamed the choice of replicas to follow, and then a lack of clients: two clients carried this load with a p99 of 428 ms. The collapse needs a client that is behind for about a second,
and then sustains itself.

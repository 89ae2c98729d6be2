# The block interval jumps when CPU runs short, and leaders agree on it by a median

**Topic.** Consensus and the pacemaker.

**Decision.** When three round trips of votes in a row are slow, a replica lengthens the block interval at once, and not a
little with each block. Leaders tell each other the interval that they want, and go by the median. Fewer and larger blocks cost
less CPU.

**Status.** The median is in force, and the evidence is now [the wait for a core](pacing-by-the-wait-for-a-core.md). The surges that are left open at the end were handled by
[a queue in the client](a-queue-in-the-client.md), and now by [queues that may drop](a-queue-for-each-cooperative.md).

**Key numbers.** At 50,000 transfers a second on 17 cores, failures fell from 2.8 and 2.4% to 0.02 and 0.5%, in two runs each.
An interval of 50 ms in place of 60 would shorten p99 by a tenth, for a sixth more CPU.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Beat*: the block interval. *Pressure*: the time
added to the block interval when CPU is short. *Patience*: a timeout. *Bench*: leader reputation, by which poor leaders are
skipped. *Player*: a load generator.

## The problem

On a machine with no cores to spare, p99 was 0.7 to 1.7 s, and up to 11% failed under liars.
Holding our own machine to 17 cores showed why. Once the beat had slowed to about 100 ms, a second's p99 was near 500 ms.
All the damage was done in the two or three seconds that it took to get there.

## How we knew

We logged each leader's pressure, and counted timeouts. For the first second of a load the
pressure was zero, while replicas gave up on a view 400 times and sent 930 late votes to everyone, which
costs CPU as well. The pressure went by the third shortest of the latest seven round trips of votes, so it took five slow blocks to
move, and then added about 5 ms a block.

We first blamed the handshakes of new connections. But the links were already open, and dialling sooner changed nothing.

## Lengthening the interval at once

Three slow round trips in a row come from three leaders, so one of them is correct. The pressure now jumps
to a multiple of the least of their three excess delays. `clearing` at 50,000 a second for 8 s on 17 cores, seed 2, in turn:

| The jump, and its limit | Failed | Longest wait, ms |
|---|---|---|
| None | 2.8 and 2.4% | 2,990 and 3,345 |
| 6 times the excess, up to one interval | 1.2 and 0.8% | 2,452 and 2,076 |
| 12 times, up to two | 0.02 and 0.5% | 1,275 and 1,804 |

On 18 cores 25 times was no better than 12. We took 16 times, as a share of the usual queueing, so that jitter
over a distance does not set it off.

## Agreeing on the interval

The jumps lengthened p99 by a tenth on a machine that was only busy. Each replica jumped by itself, on noise, and a shard's
beats ran 63, 82, 68, 86, 71, 54 and 75 ms. A transfer waits for three blocks, and is likeliest to meet the long
ones. So leaders now tell each other their pressure, and go by the median. `leader-churn` for 12 s on all 32
cores, in a slow quarter of an hour, seeds 3 to 5 in turn:

| | p99, ms |
|---|---|
| No jumps (`f743f99`) | 751, 255, 254 |
| Each jumps by itself (`50acb37`) | 279, 275, 285 |
| The median, or none if it is under 6 ms | 276, 252, 802 |
| The median, or none if it is under 15 ms | 280, 255, 296 |

The runs with 751 and 802 ms were probably slowed by the machine's host, but we did not trace them. On 22 cores the median made no
difference that two runs could show. Jumping only on a larger excess was worse there, in three pairs of four.
We kept the third row, and a leader now ignores the median only when its own pressure jumps by half an interval (`pressure.rs`).

## Coming down

After a surge p99 stayed doubled for up to 12 s. Most shards were back at 60 ms in 3 s, but a few replicas
still had 150 ms of pressure after 7 s. The pressure drained only while queueing was well under the usual, and otherwise
leaked by 1/64 of itself with each block, when blocks were few. It now drains whenever there is less queueing than
would sustain it.

## A shorter interval, again

Now that the interval could grow quickly, we tried a shorter one. `leader-churn` for 15 s on seeds 1 and 2, in a quick minute:

| Interval | p99, ms | Replica µs |
|---|---|---|
| **60 ms** | 204, 210 | 298, 305 |
| 50 | 185, 186 | 353, 350 |
| 40 | 180, 185 | 424, 417 |

Saving a tenth of the wait would cost a sixth more CPU, and all of the spare CPU that is needed when the machine's host is busy.

## What is left

The first seconds of a steep rise still do harm on a machine that was full before it. Of three surges to
280,000 a second, the one in the slowest minute had 13 transfers later than 10 s. All had one home, and were sent in
the surge's first moments. Their clients heard of only two blocks of that shard in 3.6 s.

That run had no logs of views. In a surge on 18 cores that had, the worst shards lost 14 views each. Most of those that we
read were lost narrowly: the leader was alive and short of a core, and its proposal left up to 150 ms after its peers
had given up. Each such view wastes a block's work, and counts towards [the bench](waiting-for-leaders.md).

A leader's timeout grows by half of the pressure, so we tried twice the pressure. This is the same surge, for 8 s on 18 cores, on seeds 1402, 1404 and 1405 in turn:

| Patience grows by | Views that the worst shard lost | Longest wait, s | Thousands committed a second |
|---|---|---|---|
| **Half of the pressure** | 7, 27, 15 | 8.5, 7.8, 7.9 | 102, 110, 101 |
| Twice | 4, 4, 4 | 7.5, 8.1, 8.3 | 100, 99, 100 |

The longer timeout saves views and does not shorten the wait, so we did not take it.
Lost views may have tipped that one run over, but the longest wait is
about 8 s without them. We put that down to what [clients admit](overload.md#a-cold-start) in the half second before they first
refuse, and the player's own lateness of up to 2 s. A bound on how fast a backlog may outgrow its known rate was the
next thing to try, and [it worked](a-queue-in-the-client.md).

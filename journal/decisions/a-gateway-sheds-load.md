# A gateway refuses new calls once its own queue is too slow

**Topic.** Overload and floods.

**Decision.** All new work at a gateway waits in one queue, called its *line*, and the delay in that queue decides what is
refused. So a gateway that is short of CPU answers 429, and does not accept calls that it would answer late.

**Status.** In force. **A refusal is still not prompt.**
[T17](../bugs/t17-late-refusals.md) has later figures, and [S4](../bugs/s4-strangers-at-a-gateway.md) gave connections a thread of their own.

**Key numbers.** With about 1% of a core for each gateway, the longest wait of an accepted call fell from 20.3 s to 4.5 s. Over
5,400 accepted calls had waited for more than 10 s, and now none does. In the final runs no accepted call waited over 6.4 s. Refusals took 60 to 450 ms at the median, and up to 17 s
with 1% of a core.

## The problem

A gateway that lost its cores kept taking calls, and they waited up to 16 s.

## Options

| Sign of a shortage | Why not |
|---|---|
| The thread has not been idle for a while | An export or a stranger's flood keeps it busy, and delays nobody. |
| A timer rings late | It needs a tick, and sees no queue that lets the timer pass. |
| The age of open requests | An outage of a shard looks the same. |
| **The wait in a line that is the narrowest point** | Chosen. It needs no timer, and the simulator runs it. |

## Each step

Eight gateways at 500 calls a second each were pinned to one core for 22 s, beside three or ten busy loops. That
left each about 4% or 1% of a core. Each cell is one run on a busy machine, and has the longest wait of an accepted
call in seconds, and how many accepted calls waited over 10 s.

| Version | Three loops | Ten loops |
|---|---|---|
| Before, whose four threads get more of the core | 3.1, 0 | 20.3, over 5,400 |
| The line (`c325c42`) | 8.8, 0 | 23.2, 506 |
| Waiting connections stand in it, and accepting cannot hold the thread | 10.2, 15 | 15.6, 68 |
| A call that has itself waited 500 ms is refused, not 1 s | 3.2, 0 | 21.5, 1,314 |
| A round answers only eight refusals, and starts only 32 connections | 2.3, 0 | 18.5, 104 |
| Refusals stand in the line, and a new connection until its call is read | 5.4, 0 | 4.5, 0 |

We had assumed that refusing is free. It is not, and thousands of refusals made each round of the thread take
seconds. With 1% of a core a gateway cannot even refuse 500 calls a second. Its 429s then took up to 13 s, and
with 4% they took 0.6 s at the median.

A refusal costs about 22 µs, so eight in a round were too few: they queued while 64 new calls were taken. A round now takes 16 calls and
answers 64 refusals. The next section has its figures.

## The final figures

These are of the same build as [the other cases of overload](allowances.md#figures), and by [`scripts/overload`](../../scripts/overload).

Eight gateways at 500 calls a second each share one core with busy loops, by `--gateways --workload uniform --shards 1 --cooperatives 8 --rate 4000 --starve-gateways N`.
No call that was taken waited over 6.4 s. **A refusal is still not at once.** Each cell has the median wait of refusals, for each second but the first two of the shortage.

| Loops | 64 calls and 8 refusals in a round | 16 and 64, as now |
|---|---|---|
| 24 | 4 to 480 ms | 60 to 270 ms |
| 36 | 270 to 710 ms | 110 to 400 ms |
| 24, on a machine half as quick | | 130 to 450 ms |
| 80 | Up to 13 s | Up to 17 s |

With 1% of a core a gateway cannot even read 500 calls a second. Refusing once the line is 100 ms long, and not 250 ms, gave 40 to 180 ms with 36 loops. We
did not take that, because every pause of 100 ms would then refuse calls for which there is room.

One gateway that is offered 20,000 calls a second on 7% of a core has late transfers in the lab's check. Its listening socket's queue of 4,096 was full, and the kernel
dropped 37,549 attempts to connect. A caller's kernel repeats those for 11 s and more, and the lab counts from the first. No answer was wrong.

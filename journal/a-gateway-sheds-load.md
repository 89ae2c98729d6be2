# A gateway refuses new calls once its own queue is too slow

**Decision.** All new work at a gateway waits in one queue, called its *line*, and the delay in that queue decides what is
refused. So a gateway that is short of CPU answers 429, and does not accept calls that it would answer late.

**Status.** In force. **A refusal is still not prompt** when a gateway has only 1% of a core.

**Key numbers.** With about 1% of a core for each gateway, the longest wait of an accepted call fell from 20.3 s to 4.5 s. Over
5,400 accepted calls had waited for more than 10 s, and now none does. Refusals then take up to 17 s.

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
answers 64 refusals. [The figures](allowances.md#a-gateway-that-is-short-of-cpu) are with the other cases of overload.

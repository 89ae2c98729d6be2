# A gateway has one thread, dozes between frames, and refuses what it has no CPU for

A gateway does all of a transfer's work on one thread, and starts more only for a crowd of callers. At a
distance it sleeps through new calls until just before its next frame leaves. New work waits in one line,
and that line's delay decides what is refused.

## The problem

At 1a76bef a gateway spent 750 to 830 µs on a transfer, more than all seven replicas. The same code spent
200 µs at 10,000 transfers a second. At 125 a second every step begins with a wake-up, on cold caches.
The profile was flat: apart from the scheduler and the curve, no function had 3%.

## Each step

Sixteen gateways at 125 transfers a second each, on a 32-core machine that other work kept busy. Counts are
per transfer, from `perf stat`. The same binary took 380 to 540 µs as that other work changed, so times
compare only within a row, where both variants ran side by side in one network.

| Step | Context switches | System calls | Side by side, µs |
|---|---|---|---|
| Before (`fe37b11`): four threads | 6.3 | 19.0 | |
| One thread (`0eb6acc`) | 2.5 | 9.1 | |
| One HTTP layer for each route, no sync for the cache (`c325c42`), and [only home](only-home.md) | 1.7 | 5.5 | |
| One frame for each block, the feed as a push, and no turn of the client for a request that can wait | 1.5 | 4.3 | |
| Dozing (`952b443`) | 0.7 | 3.9 | 333 to 271 |
| Fat link-time optimization in one codegen unit, on the second row's code | | | 386 to 346 |

On separate machines, 400 gateways at 50,000 a second went from 754 µs to 377 µs before dozing.

With dozing, plain transfers took as long as without: a mean of 85 ms on one shard and 160 ms across shards,
for both. On a saturated machine they took 6 ms longer, because a gateway that wakes late misses its frame.
A read or a co-payer's call can wait for up to one block, so `read_ahead_ms = 0` turns dozing off.

One gateway carried 12,000 transfers a second at 97 µs each, of which its first thread spent about 37 µs. More was
not measured, because the machine had no cores to spare.

## Certificates

They are a fifth of what is left. Microseconds on one core with AVX-512, hot, and after 5 ms of sleep:

| Signatures | One by one | commonware's batch | ed25519-dalek's batch, keys decompressed once |
|---|---|---|---|
| 1 | 20, 32 | 99, 145 | 51, 67 |
| 5 | 97, 128 | 103, 137 | 123, 149 |
| 10 | 196, 245 | 147, 189 | 208, 236 |
| 20 | 399, 480 | 198, 239 | 384, 438 |

So up to five signatures are now checked one by one, in replicas too. Larger batches would need proofs to
wait for each other, and the wait matters more.

## What did not pay

- **A nap before every wait** delays answers as well as calls. In separate runs it saved 6% at 5 ms and 26% at 15 ms.
- **Keeping freed memory** (`MIMALLOC_PURGE_DELAY=-1`) removed the page faults, and saved 2%.
- **Moving the floor's write off the path.** It costs under 1% and is never synced. A floor that lagged
  would let a gateway that is killed show a height that it then forgets.
- We guessed that the kernel was most of the cost. With one thread it was a quarter.

## A shortage of CPU

A gateway that lost its cores kept taking calls, and they waited up to 16 s.

| Rule | Why not |
|---|---|
| The thread has not been idle for a while | An export or a stranger's flood keeps it busy, and delays nobody. |
| A timer rings late | It needs a tick, and sees no queue that lets the timer pass. |
| The age of open requests | An outage of a shard looks the same. |
| **The wait in a line that is the narrowest point** | Chosen. It needs no timer, and the simulator runs it. |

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

## The lab's player

It spent 58 to 97 µs on a transfer, so 4,200 a second take a third of one core. With 34 gateways at that rate it
sent 1.2 ms late at the median, which is its timer's resolution. Its p99 was 200 ms late, on a machine with no idle
core. We did not change it.

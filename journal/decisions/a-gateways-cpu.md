# A gateway runs on one thread, and sleeps between its packets

**Topic.** Gateways and clients.

**Decision.** A gateway does all of a transfer's work on one thread, and starts more only when it has very many callers. Between
sites it sleeps through new calls until just before its next packet of requests leaves. At its usual load, its CPU had gone on
waking up with cold caches.

**Status.** In force. [What a gateway does when it is short of CPU](a-gateway-sheds-load.md) is a separate decision.

**Key numbers.** For each transfer, context switches fell from 6.3 to 0.7, and system calls from 19.0 to 3.9. On separate
machines, 400 gateways went from 754 to 377 µs a transfer before they slept. In a later comparison on one machine, sleeping took
333 µs to 271 µs.

**Words.** *Dozing*: wake-up coalescing. *Player*: a load generator.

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

Checking certificates is a fifth of the CPU that is left. Each cell is microseconds on one core with AVX-512: first with
warm caches, and then after 5 ms of sleep.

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
- **Writing the *floor*, the heights that the gateway has shown, in the background.** That write costs under 1% and is never synced.
  A floor that lagged
  would let a gateway that is killed show a height that it then forgets.
- We guessed that the kernel was most of the cost. With one thread it was a quarter.

## The lab's player

The player spent 58 to 97 µs on a transfer, so 4,200 a second take a third of one core. With 34 gateways at that rate it
sent 1.2 ms late at the median, which is its timer's resolution. Its p99 was 200 ms late, on a machine with no idle
core. We did not change it.

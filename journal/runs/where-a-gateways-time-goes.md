# Where a gateway's time goes

**Finding.** With 400 gateways and 280 replicas at 50,000 a second on 32 cores, no transfer failed in two runs, and p99 was under 800 ms. A third did not finish. A gateway that is not pressed costs what it did, and the cold start remains.

**Status.** A record of `11b315cc`, and of [rounds](../decisions/a-gateway-in-rounds.md) together with the pacing by the wait for a core, as they stood before that reached the main branch.

**Key numbers.** 46% failed before. A gateway took 622 µs a transfer and now takes 225, of which about 50 cannot be avoided, by our estimate.

## At full size

    scripts/measure NAME --seconds 12 --gateways --seed N

The machine had 32 cores and ran nothing else. Both programs had the release profile, with its link-time optimization. No run of the new one had a violation.

| | Failed | p50 / p99 / longest, ms | Replicas / gateways / lab, µs | Blocks a second | A gateway's most memory |
|---|--:|--:|--:|--:|--:|
| `11b315cc`, one run, the machine's first | 45.9% | 9,261 / never / 15,670 | 526 / 622 / 100 | 2.3 | 195 MB |
| New, with a rule that was then dropped | 0 | 270 / 746 / 1,820 | 216 / 224 / 74 | 6.0 | 70 MB |
| New | 0 | 277 / 787 / 1,760 | 216 / 227 / 74 | 5.9 | 71 MB |
| New, with that rule and under `perf` | **No report within 70 s.** The host took about 10 cores | | | | |

Three earlier runs of `11b315cc` had 31 to 50% fail. **Neither change is enough by itself.** On other machines of this kind, an earlier form of rounds without the new pacing had 39 to 81% fail in six runs.
The new pacing without rounds had 5.4% fail, in one. With both but without the rule that keeps a relay, and without link-time optimization, one run had 23% fail. We do not know which of those two, or the machine, made that difference.

| Due in second | 1 | 2 | 3 | 4 | 5 to 12 |
|---|--:|--:|--:|--:|--:|
| p99 of `11b315cc`, of all answers, ms | 12,797 | 14,146 | 13,438 | 12,576 | 6,671 to 11,865 |
| p99 now | 1,116 | 830 | 748 | 638 | 536 to 685 |
| The lab's own lateness at p99, before | 581 | 537 | 312 | 198 | 71 to 396 |
| Now, with ten calling threads in place of six | 42 | 21 | 2 | 2 | 3 to 13 |

In the collapse of `11b315cc`, **over a fifth of the machine cleared new pages.** Calls that piled up started workers, which took 17.7% of it, and each new thread's heap began with huge pages.
Now 19 cores compute, 7 are in the kernel, 1 waits for the disk, and 4 to 6 are idle. About as many were idle in the collapses that had no such workers, with hundreds of threads waiting. We take that for the kernel's placement of threads.

## One gateway

These profiles are of six cores on a busy machine, without link-time optimization. The shares are of gateways' CPU, under `clearing` with 125 transfers a second for each gateway on average.

| | Three rounds a block, of 125 ms | In a collapse, with two rounds a block | The limit, µs a transfer | Counted as |
|---|--:|--:|--:|---|
| All, µs a transfer | 314 | 260 | 50 | With 21 transfers in a block of 170 ms |
| The curve | 20% | 12% | 28 | Two batches at 80 µs, 68 signatures at 6, and two frames |
| The kernel | 13% | 14% | 5 | Two wake-ups, with a read and a write each way |
| The floor's thread, and other waits for the disk | 6% | 5% | 12 | One sync, at 250 µs |
| The allocator and `memmove` | 11% | 13% | | |
| HTTP/2, its routing and all encoding | 10% | 12% | 5 | An estimate for warm caches |
| tokio and futures | 6% | 7% | | |
| Our own code | 12% | 13% | | |
| The standard library, and the rest | 18% | 19% | | |
| The stores | 4% | 5% | | |

We have no such table for `11b315cc`. In its profile at a steady beat the kernel had 28%, of which 8 cleared huge pages, the curve about 10%, and the floor's thread 7%.

**What stands in the way of 170 µs at a steady beat.** With `--shards 4 --workload uniform --rate 5000 --block-interval-ms 60`, in turn, `11b315cc` took 300, 226 and 278 µs, and the new program 237, 245 and 329. The last had a core stolen.
That is no gain, so a block still costs over 1 ms. Such a gateway wakes several times in a block, with cold caches, and no function has more than a few percent. Rounds at a steady beat should cut that, and would add up to half a block to each answer.

**What stands in the way of the cold start.** The shard begins at an interval that the machine cannot carry, and p99 takes 4 s to settle. Each gateway also touches about 3 MB of new memory, which took a tenth of its CPU in the first 2 s.

## Does `61b9ab97` fail less?

We found no cause. Eight shards with 80 gateways at 10,000 a second were held to four cores, in turn. `61b9ab97` had 15, 10 and 9% fail, and `11b315cc` 25, 19 and 5%.
The share followed the speed of the machine, as the lab's own CPU shows it: 62, 52 and 54 µs, against 65, 58 and 47. At full size the difference was larger, and remains unexplained.

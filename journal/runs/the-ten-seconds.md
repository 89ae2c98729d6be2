# The ten seconds, with aborts in place of lapses

**Status.** Record. One quiet machine of 32 cores ran `scripts/measure` on plain release builds, with 40 shards and pooled clients.

## At 50,000 a second

Seeds 3120 to 3122 ran for 15 s, and for 20 s with no fault. The host took under 0.5 cores. No run had a violation, and no run is left out.
The fixes of H86, L54 and W116 to W119 came later.

| Faults | p99, ms | Longest wait, s |
|---|---|---|
| None | 180, 204, 190 | 0.4, 0.4, 0.4 |
| `leader-churn` | 195, 263, 193 | 0.5, 1.0, 0.5 |
| `two-down` | 211, 230, 222 | 0.6, 0.7, 0.9 |
| `liars` | 509, 621, 596 | 1.7, 1.9, 1.8 |
| `amnesia` | 837, 845, 803 | 2.0, 1.7, 1.9 |
| `colluders` | 475, 738, 349 | 1.3, 3.0, 1.1 |
| `colluders-and-restarts` | 824, 1,487, 1,060 | 2.9, 4.0, 2.3 |
| `campaign` | 674, 1,289, 1,251 | 1.7, 5.9, 3.0 |
| `site-and-one` | 274, 353, 326 | 1.3, 1.7, 1.3 |
| `amendments` | 430, 417, 386 | 1.1, 1.0, 0.9 |
| Every `fdatasync` takes 100 ms, by a preloaded library | 1,531, 1,579, 1,528 | 3.1, 3.3, 2.9 |

**The third run of `campaign` refused 796 transfers,** or 0.1%, which was not traced. No other run failed any.

## Surges

Each row is one run on seed 3101, with a surge of 10 s. The first version had withdrawals, but no room of their own for them. The checker of 0.2.0 takes a lapse for an outcome.

| Offered | Build | Commits a second in the surge | Longest wait, s | Late |
|---|---|--:|--:|--:|
| 120,000 | 0.2.0 | 79,794 | 11.1 | 14 |
| | First version | 112,925 | 4.3 | 0 |
| 330,000 | 0.2.0 | 81,361 | 16.9 | 19,286 |
| | First version | 80,608 | 13.3 | 56,780 |
| 90,000, to four shards on three cores | 0.2.0 | 22,906 | 7.0 | 0 |
| | First version | 23,337 | 4.9 | 0 |

The first pair is T41. Nothing was withdrawn in its second run, so the gain may be chance: that rate is just what the machine carries.
The last pair withdrew nothing either. Its refusals may be the load generator's own.

The final design was offered 330,000 for 8 s on the three seeds above. **Its longest waits were 11.0, 11.2 and 10.4 s,** with 1,976, 636 and 842 of about 1.5 million late.
None went unanswered, and the whole runs committed 75,000 to 86,000 a second. That miss is kept under [T41](../bugs/t41-a-lasting-surge.md).

## A fall of CPU

Four shards were offered 100,000 a second, and their replicas fell from eight cores to two. In one run each, 0.2.0 took 11.1 s with 852 late, and the first version 11.3 s with 4,978.
So narrow windows do not end [T1](../bugs/t1-the-slump.md). The marked tests of T2, T16, T17 and T33 still failed with them too.

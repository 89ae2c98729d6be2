# The busy cases, before the work on speed

**Finding.** The fixes since 0.3.0 had made two collapses worse. With 400 gateways, 31 to 50% failed, against 27 to 33%. Under `national` on 32 cores, two runs of three refused transfers, against none. The cost of a transfer had not changed where cores were free.

**Status.** A record. *Old* is `61b9ab97`, and *new* is `11b315cc`.

The builds ran in turn on one machine of 32 cores, for 12 s with seeds 211 to 213, by `scripts/measure`. Each cell has the three runs in order, and none is left out. The checker found no wrong answer. Its only violations were answers that took over 10 s: in all runs with 400 gateways, and in old's first run under colluders.

| Case | Figure | Old | New |
|---|---|---|---|
| 400 gateways, 50,000 a second | Failed | 26.8, 32.8, 28.7% | 49.8, 49.5, 31.3% |
| | Longest wait | 24.0, 19.5, 18.4 s | 19.5, 21.0, 14.9 s |
| | Cores stolen | 1.3, 1.3, 0.7 | 1.0, 1.3, 0 |
| A gateway at 125 a second | Its CPU for a transfer | 238, 256, 233 µs | 273, 231, 245 µs |
| `national` at 100,000, on 22 cores | Failed | 17.8, 0, 23.3% | 6.7, 25.6, 11.8% |
| The same on 32 cores | p99, or the share that failed | 236, 1,001, 311 ms | 4.2%, 7.0%, 257 ms |
| | Cores stolen | 0.7, 0.5, 0.1 | 1.2, 1.9, 0 |
| `colluders-and-restarts`, 50,000 | p99, or the share that failed | 5.5%, 1,958, 1,039 ms | 1,089, 1,192, 1,124 ms |
| | Cores stolen | 2.4, 1.1, 0.1 | 0.1, 0.3, 0 |

The host took more from new's two bad runs of `national` than from any of old's, so that row proves little. With 400 gateways the steal was alike.

## Where the cores went

These are the third runs of the new build, from which nothing was stolen.

| Case | Committed a second | Replicas' cores | The machine's busy cores | Blocks a second for each shard | p50 |
|---|--:|--:|--:|--:|--:|
| 400 gateways | 23,986 | 10.7 | 23.8 | 2.9 | 5,238 ms |
| `national` on 22 cores | 52,443 | 12.2 | 14.9 | 12.8 | 501 ms |
| `national` on 32 cores | 63,516 | 14.5 | 17.7 | 16.2 | 119 ms |
| Colluders and restarts | 49,225 | 21.4 | 24.9 | 10.5 | 142 ms |

The rates and cores are means over the whole run, with its quiet end. In the first case a transfer cost replicas 456 µs and gateways 493 µs, so the offered load would need 47 cores. Slower blocks had made it dearer, where they should make it cheaper.

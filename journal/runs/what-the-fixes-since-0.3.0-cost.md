# What the fixes since 0.3.0 cost the main job

**Finding.** At 40 shards and 50,000 transfers a second, every answer was right, and the new build failed no transfer. The replicas' CPU and p99 under `liars` are unchanged.
A first benchmark left the healthy p99 in doubt, at 325 to 593 ms against 149 to 1,575. A second showed no change, at 154 to 214 against 157 to 284. The host stole up to 2.4 cores, so a change of a few percent would not show.

**Status.** A record. *Old* is `61b9ab97`. *New* is `61312da8`, which has format 4, the window for long answers and the client's new window.

The builds ran in turn on one machine of 32 cores, from pooled clients without gateways. No run is left out.

| Faults | Seed | Old: p50/p99 in ms | Replicas' µs | Cores stolen | New: p50/p99 in ms | Replicas' µs | Cores stolen |
|---|---|---|--:|--:|---|--:|--:|
| None | 68100 | 113/1,575, and 73 refused | 325 | 1.4 | 82/593 | 323 | 1.0 |
| | 68101 | 63/212 | 299 | 0.4 | 80/539 | 305 | 0.9 |
| | 68102 | 61/149 | 329 | 0.1 | 67/325 | 326 | 0.3 |
| `liars` | 68100 | 121/878 | 404 | 1.4 | 119/760 | 406 | 1.2 |
| | 68101 | 106/746 | 388 | 0.7 | 99/711 | 416 | 0.3 |
| | 68102 | 123/697 | 368 | 1.7 | 144/705 | 360 | 1.9 |

In the second benchmark *new* is `383f58e6`, and neither build failed a transfer or had a violation. Its other case is 10 shards at 12,500 a second, through 100 gateways, while leaders are paused and killed.

| Case | Seed | Old: p50/p99 in ms | Replicas' µs | Cores stolen | New: p50/p99 in ms | Replicas' µs | Cores stolen |
|---|---|---|--:|--:|---|--:|--:|
| No faults | 68200 | 103/284 | 344 | 2.4 | 65/163 | 352 | 0.5 |
| | 68201 | 73/201 | 347 | 1.3 | 67/179 | 351 | 0.5 |
| | 68202 | 63/157 | 352 | 0.5 | 62/154 | 344 | 0.4 |
| | 68203 | 63/158 | 343 | 0.4 | 74/214 | 349 | 1.1 |
| Gateways and faults | 68200 | 46/249 | 878 | 0.9 | 49/204 | 839 | 1.5 |
| | 68201 | 39/165 | 882 | 0.4 | 38/260 | 912 | 0.3 |
| | 68202 | 54/264 | 809 | 2.0 | 49/243 | 839 | 1.6 |
| | 68203 | 39/185 | 877 | 0.5 | 44/203 | 881 | 1.0 |

Gateways took 745 to 771 µs a transfer before, and 754 to 792 now.

    cargo build --release --workspace --locked
    scripts/measure NAME --seed SEED --seconds 15 [--faults liars]
    scripts/measure NAME --seed SEED --seconds 16 --shards 10 --gateways --rate 12500 --faults leader-churn

# What the fixes since 0.3.0 cost the main job

**Finding.** At 40 shards and 50,000 transfers a second, every answer was right, and the new build failed no transfer. The replicas' CPU and p99 under `liars` are unchanged.
**Whether the healthy p99 has risen is not settled.** It was 325 to 593 ms against 149 to 1,575, and on both builds it follows the CPU that the host stole.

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

    cargo build --release --workspace --locked
    scripts/measure NAME --seed SEED --seconds 15 [--faults liars]

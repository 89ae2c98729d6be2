# The second target, on separate machines

**Finding.** `national` at 150,000 a second, with 500 million accounts, failed no transfer. **Every bar on p99 is missed or not shown.**

**Status.** A record of single runs. Three of each were planned, in turn with `02298fda`. Five were played on machines that were closed before their results had been copied, and the rest were not made.

## The question

Does `national` at 150,000 a second, in seven sites 10 to 70 ms apart and through 400 real gateways, keep p99 under 500 ms, and under 1 s when a site is lost?
And does the brief's load keep it under 250 ms with faults? One machine of 32 cores cannot answer either: 400 gateways at 50,000 a second already need about 45 cores.

## The runs

Times are in ms from the due time, and CPU is in µs for a transfer. *Stolen* is the cores that hosts took from the replicas' machines. No run here had a violation.

| Load | Faults | Accounts | Commit | Failed | p50 | p99 | Bar | Longest | Replicas | Gateways | Stolen |
|---|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `national`, 150,000 | None | 500 million | 582fd9eb | None | 305 | **613** | 500 | 1,442 | 274 | 174 | 10.3 |
| `national`, 150,000 | A site and one more | 20 million | 94d41a8f | **1.7%** | 511 | Never | 1,000 | 6,304 | 194 | 200 | 18.3 |
| `national`, 100,000 | None | 20 million | 94d41a8f | None | 301 | 572 | | 1,240 | 268 | 212 | 23.1 |
| `national`, 100,000 | A site and one more | 20 million | 94d41a8f | None | 397 | 722 | | 1,782 | 224 | 227 | 12.7 |
| `clearing`, 50,000, at 20 ms | None | 20 million | 49183646 | None | 108 | 264 | | 477 | 415 | 354 | 12.6 |
| `clearing`, 50,000, at 20 ms | Three mishaps | 20 million | 49183646 | None | 111 | **279** | 250 | 743 | 392 | 363 | 11.7 |

The second row is from before slices were lengthened. [The runs that led here](../decisions/a-giant-at-a-distance.md#on-separate-machines) include worse ones.

In the first row, 3.7% of transfers took over 500 ms. The giant's payments to other shards were 2.6 points of that, and transfers with two payers 0.5. The others' payments to each other had a p99 of 485 ms.

## Method

There were 49 virtual machines of 8 cores, seven in each site. Their speeds differ by up to a factor of two, and their traffic goes through tunnels on their own cores.
Replicas had 35 of them. For `national` we left out six of those, which had lost most time to their hosts, and gave the giant's shard the best machine of each site to itself. Gateways and callers had the best 11 of the other 14.

- **`national`** ran for 18 s with 5,000 cooperatives, and jumped at 6 s. The distances were those of `tallyport-lab latency --regions`, and the manifest declared 40 ms.
  Players had `--gateways --busiest 400 --giant-gateways 3 --calls batches`, and the giant was in the central region. TCP had [larger buffers](../../docs/sizing.md#a-very-large-cooperative). At 94d41a8f, `stream_weight` was 32,768.
- **A site and one more:** one replica of each shard was stopped by a signal at 2 s, and all replicas of one site at the jump. None came back. Their kernels still answered.
- **`clearing`** ran for 30 s through 400 gateways, in single calls. One machine's replicas were killed from 4 to 7 s, another's paused from 13 to 16 s, and a site's paused from 19 to 25 s.

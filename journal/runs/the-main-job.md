# The main job, in turn with `02298fda` and `8a362eb`

**Finding.** At 40 x 7 and 50,000 transfers a second, `4cdfb6b9` failed no transfer and had no violation in 19 runs, of which 16 had faults.
Its p99 was below that of the first release, `02298fda`, in each of the 14 pairs on one seed. The first complete version, `8a362eb`, could not carry the load on this machine.
**The bars for p99 under `liars` and `amendments` are missed, and so is the bar for CPU.**

**Status.** A record of runs. Time ran out after 41 of 70 planned lines, so several schedules have only one or two seeds.
`shard-outage`, `blackout`, `mayhem`, `campaign`, `liars` on 20 cores, surges, slow disks, the quiet network and one shard were **not run**. [Older runs](cost-and-faults-in-format-2.md) have 20 cores and the last two.

## The table

A cell has a figure for each run, from seed 8801 on. Times are from the due time, and a failed transfer counts in p99 as never answered.
*µs* is the CPU time for a transfer. *Stolen* counts the cores that the machine's host took.
The lab of `8a362eb` has only `leader-churn` and `two-down`. That of `02298fda` lacks `site-and-one` and `amendments`.

| Faults | Version | Failed | p99, ms | Longest, ms | Replicas' µs | Violations | Most stolen |
|---|---|---|---|---|---|--:|--:|
| Healthy | `8a362eb` | 1.4511% / 0 / 0.5137% | never / 12,420 / 14,862 | 73,717 / 13,329 / 17,712 | 1,781 / 733 / 849 | 340,012 | 1.3 |
| Healthy | `02298fda` | 0 / 0 / 0 | 197 / 285 / 182 | 477 / 531 / 580 | 358 / 372 / 365 | 0 | 0 |
| Healthy | `4cdfb6b9` | 0 / 0 / 0 | 169 / 192 / 167 | 331 / 397 / 331 | 336 / 345 / 342 | 0 | 0 |
| `leader-churn` | `8a362eb` | 0 / 0 / 0.1041% | 12,492 / 15,204 / 11,616 | 13,917 / 17,275 / 14,837 | 799 / 848 / 758 | 0 | 0 |
| `leader-churn` | `02298fda` | 0 / 0 / 0 | 239 / 258 / 215 | 993 / 794 / 1,068 | 344 / 374 / 372 | 0 | 0 |
| `leader-churn` | `4cdfb6b9` | 0 / 0 / 0 | 184 / 216 / 184 | 611 / 654 / 570 | 346 / 360 / 344 | 0 | 0 |
| `two-down` | `8a362eb` | 0.2182% | 6,245 | 9,022 | 507 | 0 | 0 |
| `two-down` | `02298fda` | 0 | 377 | 781 | 296 | 0 | 0 |
| `two-down` | `4cdfb6b9` | 0 | 195 | 658 | 279 | 0 | 0 |
| `liars` | `02298fda` | 0 / 0 / 0 | 516 / 663 / 671 | 1,666 / 1,838 / 2,248 | 419 / 426 / 425 | 0 | 0 |
| `liars` | `4cdfb6b9` | 0 / 0 / 0 | 491 / 408 / 466 | 1,353 / 1,806 / 1,638 | 431 / 422 / 426 | 0 | 0 |
| `colluders` | `02298fda` | 0.0141% | 365 | 3,274 | 418 | 0 | 0 |
| `colluders` | `4cdfb6b9` | 0 | 296 | 1,249 | 400 | 0 | 0 |
| `colluders-and-restarts` | `02298fda` | 0.9363% / 0.3271% / 0.1251% | 4,220 / 3,335 / 2,708 | 6,584 / 6,980 / 5,851 | 460 / 453 / 443 | 0 | 0 |
| `colluders-and-restarts` | `4cdfb6b9` | 0 / 0 | 486 / 678 | 1,408 / 2,573 | 428 / 440 | 0 | 0 |
| `amnesia` | `02298fda` | 0 | 1,284 | 2,725 | 411 | 0 | 0 |
| `amnesia` | `4cdfb6b9` | 0 / 0 | 728 / 834 | 1,492 / 2,028 | 404 / 407 | 0 | 0 |
| `site-and-one` | `4cdfb6b9` | 0 / 0 | 267 / 244 | 2,558 / 1,327 | 413 / 379 | 0 | 0 |
| `amendments` | `4cdfb6b9` | 0 / 0 | 352 / 351 | 892 / 1,041 | 407 / 399 | 0 | 0 |

- The healthy p99s of the two newer versions overlap, and so do those under `leader-churn`. The clearest gain is under `colluders-and-restarts`.
- Under `liars` the replicas take no less CPU than before.
- `8a362eb` committed at most 33,614 a second with all replicas up. [It held 50,000 on one machine and about half on another](baseline.md), so these ratios do not carry to every machine.

## The bars

A ratio of p99 is to the lowest healthy p99 on the same seed, and that of CPU is of the healthy medians. A verdict needs three seeds, unless a run misses.

| | Bar | Measured | Verdict |
|---|---|---|---|
| `leader-churn` | p99 at most 1.25 times the healthy one; none fail | 1.09, 1.13, 1.10; none | Met |
| `liars` | p99 at most twice the healthy one | **2.9, 2.1, 2.8** | **Missed** |
| | None fail | None | Met |
| `colluders-and-restarts` | p99 at most 1 s; at most 0.01% fail; nothing over 5 s | 486, 678 ms; none; 2.6 s | Within it, on two seeds only |
| `amnesia` | The same | 728, 834 ms; none; 2.0 s | Within it, on two seeds only |
| `site-and-one` | The same | 267, 244 ms; none; 2.6 s | Within it, on two seeds only |
| `amendments` | p99 at most 1.5 times the healthy one | **2.1, 1.8** | **Missed** |
| Replicas' CPU for a transfer | 0.5 times that of `02298fda` | 342 µs for 365: **0.94** | **Missed** |

## Every run

Times are in ms. *Busy cores* are the whole machine's, and *blocks* is for each shard and second. About 1% of the workload is meant to abort, and is neither committed nor failed. No run is left out.

| Faults | Version | Seed | Committed a second | p50 | p99 | Longest | Failed | Replicas' µs | Busy cores | Blocks | Stolen | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Healthy | `8a362eb` | 8801 | 12,282 | 29,207 | never | 73,717 | 1.4511% | 1,781 | 23.5 | 6.0 | 1.3 | 340,012 |
| Healthy | `8a362eb` | 8802 | 33,614 | 4,169 | 12,420 | 13,329 | 0 | 733 | 26.2 | 5.9 | 0 | 0 |
| Healthy | `8a362eb` | 8803 | 29,782 | 6,661 | 14,862 | 17,712 | 0.5137% | 849 | 26.8 | 5.9 | 0 | 0 |
| Healthy | `02298fda` | 8801 | 49,505 | 72 | 197 | 477 | 0 | 358 | 22.4 | 16.7 | 0 | 0 |
| Healthy | `02298fda` | 8802 | 49,524 | 75 | 285 | 531 | 0 | 372 | 23.2 | 16.6 | 0 | 0 |
| Healthy | `02298fda` | 8803 | 49,490 | 66 | 182 | 580 | 0 | 365 | 22.6 | 16.7 | 0 | 0 |
| Healthy | `4cdfb6b9` | 8801 | 49,505 | 65 | 169 | 331 | 0 | 336 | 20.9 | 16.7 | 0 | 0 |
| Healthy | `4cdfb6b9` | 8802 | 49,524 | 67 | 192 | 397 | 0 | 345 | 21.2 | 16.7 | 0 | 0 |
| Healthy | `4cdfb6b9` | 8803 | 49,490 | 66 | 167 | 331 | 0 | 342 | 20.9 | 16.7 | 0 | 0 |
| `leader-churn` | `8a362eb` | 8801 | 31,286 | 5,693 | 12,492 | 13,917 | 0 | 799 | 26.7 | 5.9 | 0 | 0 |
| `leader-churn` | `8a362eb` | 8802 | 29,253 | 6,079 | 15,204 | 17,275 | 0 | 848 | 26.7 | 5.8 | 0 | 0 |
| `leader-churn` | `8a362eb` | 8803 | 32,953 | 4,520 | 11,616 | 14,837 | 0.1041% | 758 | 26.7 | 5.9 | 0 | 0 |
| `leader-churn` | `02298fda` | 8801 | 49,505 | 69 | 239 | 993 | 0 | 344 | 21.5 | 16.5 | 0 | 0 |
| `leader-churn` | `02298fda` | 8802 | 49,524 | 72 | 258 | 794 | 0 | 374 | 23.1 | 16.5 | 0 | 0 |
| `leader-churn` | `02298fda` | 8803 | 49,490 | 71 | 215 | 1,068 | 0 | 372 | 22.5 | 16.4 | 0 | 0 |
| `leader-churn` | `4cdfb6b9` | 8801 | 49,505 | 66 | 184 | 611 | 0 | 346 | 21.4 | 16.6 | 0 | 0 |
| `leader-churn` | `4cdfb6b9` | 8802 | 49,524 | 70 | 216 | 654 | 0 | 360 | 22.0 | 16.6 | 0 | 0 |
| `leader-churn` | `4cdfb6b9` | 8803 | 49,490 | 66 | 184 | 570 | 0 | 344 | 21.1 | 16.6 | 0 | 0 |
| `two-down` | `8a362eb` | 8801 | 48,046 | 1,288 | 6,245 | 9,022 | 0.2182% | 507 | 26.7 | 5.9 | 0 | 0 |
| `two-down` | `02298fda` | 8801 | 49,505 | 82 | 377 | 781 | 0 | 296 | 19.1 | 15.3 | 0 | 0 |
| `two-down` | `4cdfb6b9` | 8801 | 49,505 | 72 | 195 | 658 | 0 | 279 | 17.7 | 15.8 | 0 | 0 |
| `liars` | `02298fda` | 8801 | 49,505 | 123 | 516 | 1,666 | 0 | 419 | 25.4 | 10.5 | 0 | 0 |
| `liars` | `02298fda` | 8802 | 49,524 | 152 | 663 | 1,838 | 0 | 426 | 25.8 | 9.5 | 0 | 0 |
| `liars` | `02298fda` | 8803 | 49,490 | 137 | 671 | 2,248 | 0 | 425 | 25.7 | 9.9 | 0 | 0 |
| `liars` | `4cdfb6b9` | 8801 | 49,505 | 115 | 491 | 1,353 | 0 | 431 | 25.8 | 12.5 | 0 | 0 |
| `liars` | `4cdfb6b9` | 8802 | 49,524 | 102 | 408 | 1,806 | 0 | 422 | 25.3 | 13.0 | 0 | 0 |
| `liars` | `4cdfb6b9` | 8803 | 49,490 | 105 | 466 | 1,638 | 0 | 426 | 25.5 | 12.7 | 0 | 0 |
| `colluders` | `02298fda` | 8801 | 49,498 | 89 | 365 | 3,274 | 0.0141% | 418 | 24.5 | 14.5 | 0 | 0 |
| `colluders` | `4cdfb6b9` | 8801 | 49,505 | 81 | 296 | 1,249 | 0 | 400 | 23.7 | 15.1 | 0 | 0 |
| `colluders-and-restarts` | `02298fda` | 8801 | 46,903 | 174 | 4,220 | 6,584 | 0.9363% | 460 | 23.7 | 9.9 | 0 | 0 |
| `colluders-and-restarts` | `02298fda` | 8802 | 48,612 | 225 | 3,335 | 6,980 | 0.3271% | 453 | 24.5 | 8.8 | 0 | 0 |
| `colluders-and-restarts` | `02298fda` | 8803 | 49,231 | 190 | 2,708 | 5,851 | 0.1251% | 443 | 24.0 | 9.2 | 0 | 0 |
| `colluders-and-restarts` | `4cdfb6b9` | 8801 | 49,505 | 97 | 486 | 1,408 | 0 | 428 | 24.5 | 13.7 | 0 | 0 |
| `colluders-and-restarts` | `4cdfb6b9` | 8802 | 49,524 | 113 | 678 | 2,573 | 0 | 440 | 24.9 | 12.4 | 0 | 0 |
| `amnesia` | `02298fda` | 8801 | 48,220 | 152 | 1,284 | 2,725 | 0 | 411 | 22.8 | 10.3 | 0 | 0 |
| `amnesia` | `4cdfb6b9` | 8801 | 49,309 | 133 | 728 | 1,492 | 0 | 404 | 23.1 | 10.4 | 0 | 0 |
| `amnesia` | `4cdfb6b9` | 8802 | 49,235 | 137 | 834 | 2,028 | 0 | 407 | 23.3 | 10.4 | 0 | 0 |
| `site-and-one` | `4cdfb6b9` | 8801 | 49,505 | 84 | 267 | 2,558 | 0 | 413 | 23.1 | 13.4 | 0 | 0 |
| `site-and-one` | `4cdfb6b9` | 8802 | 49,524 | 80 | 244 | 1,327 | 0 | 379 | 22.3 | 14.5 | 0 | 0 |
| `amendments` | `4cdfb6b9` | 8801 | 49,505 | 89 | 352 | 892 | 0 | 407 | 24.6 | 14.7 | 0 | 0 |
| `amendments` | `4cdfb6b9` | 8802 | 49,524 | 87 | 351 | 1,041 | 0 | 399 | 24.3 | 14.7 | 0 | 0 |

The violations of `8a362eb` were all `late`. That run came first, straight after the builds, and is the only one with steal. It left 14,504 outcomes unknown, and 10 were refused.
Its other failures were aborts as `shard_unavailable`. Those of `02298fda` were refusals as `overloaded`, but for three such aborts.

## How it was measured

One virtual machine with 32 cores of an AMD EPYC and 128 GiB ran the replicas and the load, and nothing else.
Each run is `clearing` for 20 s from a cold start, from pooled clients, with ten cooperatives and 500,000 accounts a shard.
For each seed and schedule the versions ran in turn, the oldest first. Each used its own release profile and its own lab, so a schedule's liars and checks are those of its version.

    CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked
    scripts/measure NAME --seed SEED --lab VERSION/target/release/tallyport-lab [--faults FAULTS]

The report of `8a362eb` lacks `footprint` and `replica_cores_busy`, so the runs used a copy of `scripts/measure` in which those two are optional.

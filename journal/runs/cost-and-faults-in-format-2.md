# Cost and faults in format 2, in turn with `02298fda`

**Finding.** At 40 x 7 and 50,000 transfers a second, `d69b6198` and `b6a0ac1f` failed no transfer in 24 runs from pooled clients, of which 18 had faults. One shard carries over twice what the first release, `02298fda`, does.
**The bars for p99 under `liars` and `amendments` are missed, and so is every bar for CPU.** The checker found no violation in the 51 runs of the comparison.
[One more run](#through-400-gateways), through 400 gateways on the same kind of machine, **collapsed and broke the ten seconds**.

**Status.** A record of runs. It is older than changes to the streams' windows (`c3190fee`, `f34d0ce9`) and to changes of seat (`1da8aa67`). It gives no change's gain by itself.
Surges, slow disks, `site-and-one`, `national`, one gateway's highest rate, memory and the [profile-guided build](../decisions/the-build.md) are not measured here.

## The bars

A bar is met only if all three runs meet it. A ratio of p99 is to the lowest healthy p99 on the same seed, and one of CPU is of medians.

| | Bar | Measured | Verdict |
|---|---|---|---|
| `leader-churn` | p99 at most 1.25 times the healthy one; none fail | 0.63, 1.22, 1.14; none | Met. Steal lifted the first seed's healthy p99: to the best healthy run, that ratio is 1.06 |
| `liars` | p99 at most twice the healthy one | **2.5, 4.4, 3.0** | **Missed** |
| | None fail | None | Met |
| `colluders-and-restarts` | p99 at most 1 s; at most 0.01% fail; nothing over 5 s | 842, 733, 467 ms; none; 2.8 s | Met |
| `amnesia` | The same | 999, 894, 711 ms; none; 2.2 s | Met, by 1 ms |
| `liars` on 20 cores | None fail | None | Met, with waits of up to 6.0 s |
| `amendments` | p99 at most 1.5 times the healthy one | **4.1, 4.6, 4.2** | **Missed** |
| | No violation, and none fail | None | Met |
| Replicas' CPU for a transfer | 0.5 times that of `02298fda` | 342 µs for 380: **0.90** | **Missed** |
| Replicas at 500 a second | 0.5 times | 6.4 cores for 8.8: **0.73** | **Missed** |
| Gateways' CPU, at 125 a second each | 0.6 times | 625 µs for 593: **1.05** | **Missed**, and worse in every run |
| One shard's highest rate | Twice | 190,000 for 80,000. At 95,000, `02298fda` failed transfers in two runs | Met. Nothing above 190,000 was tried |
| 400 gateways on one machine | 50,000 a second, with p99 under 1 s | **13,907 a second**, in one run | **Missed** |

## Every run

Times are in ms from the due time. A failed transfer counts as never answered. *µs* is the CPU time for a transfer, and *cores* the busy ones. *Blocks* is for each shard and second, and *archive* is bytes for a transfer.
*Stolen* counts the cores that the machine's host took. About 1% of the workload is meant to abort, and is neither committed nor failed. No run is left out.

| Run | Commit | Seed | Committed a second | p50 | p99 | Longest | Failed | µs: replicas, gateways, lab | Cores: replicas, machine | Blocks | Archive | Stolen |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Healthy | `02298fda` | 8604 | 48,606 | 112 | 916 | 2,289 | 0 | 383, -, 91 | 18.4, 22.1 | 11.9 | 202 | 2.7 |
|  |  | 8605 | 49,521 | 78 | 231 | 480 | 0 | 380, -, 95 | 18.8, 23.4 | 16.3 | 197 | 0.1 |
|  |  | 8606 | 49,453 | 72 | 207 | 455 | 0 | 379, -, 95 | 18.7, 23.4 | 16.6 | 197 | 0 |
|  | `b6a0ac1f` | 8604 | 49,460 | 105 | 296 | 714 | 0 | 355, -, 84 | 17.5, 20.9 | 12.7 | 175 | 2.4 |
|  |  | 8605 | 49,521 | 66 | 175 | 393 | 0 | 342, -, 84 | 16.9, 21.2 | 16.7 | 178 | 0 |
|  |  | 8606 | 49,453 | 66 | 179 | 385 | 0 | 336, -, 83 | 16.6, 20.7 | 16.7 | 178 | 0 |
| `leader-churn` | `b6a0ac1f` | 8604 | 49,460 | 67 | 185 | 536 | 0 | 354, -, 84 | 17.5, 21.9 | 16.5 | 177 | 0 |
|  |  | 8605 | 49,521 | 72 | 214 | 669 | 0 | 383, -, 90 | 19.0, 23.5 | 16.3 | 177 | 0.1 |
|  |  | 8606 | 49,453 | 68 | 204 | 520 | 0 | 355, -, 85 | 17.6, 21.8 | 16.6 | 177 | 0 |
| `liars` | `b6a0ac1f` | 8604 | 49,266 | 207 | 743 | 1,941 | 0 | 387, -, 70 | 18.7, 22.1 | 7.2 | 163 | 1.9 |
|  |  | 8605 | 49,521 | 135 | 778 | 1,982 | 0 | 441, -, 72 | 20.7, 25.1 | 10.5 | 171 | 0 |
|  |  | 8606 | 49,453 | 128 | 537 | 1,395 | 0 | 439, -, 71 | 21.6, 26.0 | 11.1 | 175 | 0 |
| `liars` on 20 cores | `b6a0ac1f` | 8604 | 48,301 | 464 | 1,897 | 5,953 | 0 | 324, -, 49 | 15.3, 18.2 | 6.2 | 150 | 0 |
|  |  | 8605 | 49,041 | 287 | 1,262 | 4,549 | 0 | 323, -, 49 | 15.2, 18.3 | 7.9 | 155 | 0 |
|  |  | 8606 | 48,941 | 413 | 1,722 | 3,845 | 0 | 329, -, 46 | 15.8, 18.9 | 7.4 | 151 | 0 |
| `colluders-and-restarts` | `b6a0ac1f` | 8604 | 49,460 | 149 | 842 | 2,822 | 0 | 414, -, 74 | 20.0, 23.3 | 9.9 | 172 | 0.8 |
|  |  | 8605 | 49,245 | 136 | 733 | 2,161 | 0 | 445, -, 76 | 20.9, 24.5 | 10.5 | 172 | 0.1 |
|  |  | 8606 | 49,453 | 102 | 467 | 1,620 | 0 | 417, -, 77 | 20.3, 24.0 | 12.4 | 174 | 0 |
| `amnesia` | `b6a0ac1f` | 8604 | 48,515 | 144 | 999 | 2,249 | 0 | 413, -, 71 | 19.5, 23.0 | 9.9 | 179 | 0 |
|  |  | 8605 | 49,167 | 172 | 894 | 1,729 | 0 | 420, -, 74 | 20.0, 23.6 | 8.9 | 171 | 0.2 |
|  |  | 8606 | 49,318 | 120 | 711 | 1,685 | 0 | 393, -, 71 | 18.8, 22.4 | 11.1 | 172 | 0 |
| Healthy | `d69b6198` | 8601 | 49,495 | 67 | 181 | 382 | 0 | 349, -, 84 | 17.3, 21.6 | 16.7 | 177 | 0 |
|  |  | 8602 | 49,569 | 67 | 174 | 372 | 0 | 350, -, 86 | 17.3, 21.5 | 16.7 | 176 | 0 |
|  |  | 8603 | 49,448 | 68 | 171 | 352 | 0 | 348, -, 86 | 17.2, 21.3 | 16.7 | 177 | 0.1 |
| `amendments` | `d69b6198` | 8601 | 49,017 | 138 | 738 | 1,446 | 0 | 433, -, 74 | 20.8, 24.9 | 11.3 | 187 | 0 |
|  |  | 8602 | 49,569 | 145 | 809 | 1,797 | 0 | 428, -, 74 | 20.7, 24.7 | 10.7 | 186 | 0 |
|  |  | 8603 | 49,448 | 141 | 726 | 1,970 | 0 | 426, -, 75 | 21.0, 25.2 | 11.2 | 186 | 0 |
| Quiet | `02298fda` | 8601 | 495 | 55 | 246 | 603 | 0 | 18,903, -, 702 | 9.3, 9.8 | 16.6 | 949 | 0.1 |
|  |  | 8602 | 504 | 61 | 266 | 548 | 0 | 17,648, -, 637 | 8.8, 9.4 | 16.6 | 933 | 0 |
|  |  | 8603 | 503 | 64 | 274 | 599 | 0 | 17,621, -, 637 | 8.8, 9.4 | 16.7 | 940 | 0 |
|  | `d69b6198` | 8601 | 495 | 55 | 224 | 324 | 0 | 13,090, -, 700 | 6.4, 6.9 | 11.9 | 956 | 0 |
|  |  | 8602 | 504 | 55 | 229 | 311 | 0 | 14,022, -, 735 | 6.9, 7.5 | 11.9 | 940 | 0 |
|  |  | 8603 | 503 | 54 | 227 | 329 | 0 | 12,491, -, 657 | 6.2, 6.9 | 11.9 | 943 | 0 |
| One shard, 80,000 | `02298fda` | 8601 | 78,772 | 108 | 344 | 444 | 0 | 59, -, 42 | 4.6, 7.8 | 22.5 | 177 | 0 |
|  |  | 8602 | 79,047 | 107 | 352 | 445 | 0 | 61, -, 42 | 4.8, 8.1 | 23.2 | 176 | 0 |
|  |  | 8603 | 78,680 | 115 | 373 | 459 | 0 | 60, -, 43 | 4.7, 8.0 | 22.0 | 176 | 0 |
| One shard, 95,000 | `02298fda` | 8601 | 92,281 | 183 | 596 | 672 | **0.47%** | 61, -, 43 | 5.6, 9.5 | 18.0 | 177 | 0 |
|  |  | 8602 | 91,022 | 206 | never | 853 | **1.72%** | 65, -, 45 | 5.8, 9.6 | 16.6 | 177 | 0 |
|  |  | 8603 | 93,122 | 188 | 489 | 697 | 0 | 63, -, 42 | 5.8, 9.7 | 17.8 | 177 | 0 |
| One shard, 160,000 | `d69b6198` | 8601 | 158,210 | 65 | 225 | 272 | 0 | 47, -, 15 | 7.4, 9.7 | 48.1 | 121 | 0 |
|  |  | 8602 | 158,108 | 89 | 255 | 290 | 0 | 49, -, 16 | 7.7, 10.1 | 43.6 | 120 | 0 |
|  |  | 8603 | 158,391 | 59 | 215 | 253 | 0 | 48, -, 15 | 7.6, 9.8 | 48.4 | 120 | 0 |
| One shard, 190,000 | `d69b6198` | 8601 | 185,525 | 199 | 323 | 376 | 0 | 43, -, 14 | 8.1, 10.7 | 37.9 | 120 | 0 |
|  |  | 8602 | 184,774 | 240 | 377 | 444 | 0 | 45, -, 14 | 8.4, 10.9 | 34.0 | 120 | 0 |
|  |  | 8603 | 186,611 | 183 | 285 | 324 | 0 | 44, -, 14 | 8.2, 10.6 | 37.7 | 120 | 0 |
| 160 gateways | `02298fda` | 8601 | 19,802 | 87 | 626 | 1,214 | 0 | 659, 595, 70 | 13.0, 26.0 | 26.6 | 179 | 0.2 |
|  |  | 8602 | 19,873 | 82 | 372 | 892 | 0 | 653, 593, 68 | 12.9, 25.5 | 26.8 | 178 | 0.4 |
|  |  | 8603 | 19,749 | 69 | 390 | 783 | 0 | 687, 593, 67 | 13.5, 26.3 | 30.8 | 179 | 0.1 |
|  | `d69b6198` | 8601 | 19,794 | 96 | 354 | 800 | 0 | 629, 625, 89 | 12.4, 26.5 | 26.8 | 159 | 0.1 |
|  |  | 8602 | 19,843 | 114 | 450 | 1,015 | 0 | 602, 616, 87 | 11.8, 25.5 | 22.7 | 159 | 0.6 |
|  |  | 8603 | 19,737 | 95 | 339 | 794 | 0 | 613, 626, 88 | 12.0, 25.8 | 25.4 | 159 | 0.4 |

The failures of `02298fda` were 4,461 and 16,304 refusals as `overloaded`.

- **Seed 8604 does not compare the healthy p99s,** since the host took over two cores from both.
- **Through gateways the median is longer:** 95 to 114 ms, where it was 69 to 87. The ranges of p99 overlap.
- **`amendments` has the faults of `leader-churn` too,** but its p99 is over three times as long, and a shard makes a third fewer blocks. The cause was not looked for.

## Through 400 gateways

`6e4c860d` ran alone and once, at 50,000 a second for 10 s, on seed 8503, with nothing stolen. It committed 13,907 a second, and **33.8% failed**.
The checker found **166,676 `late` violations**, and none of another kind. The longest wait was 22.8 s, and a shard made 2.6 blocks a second.
160 gateways at 20,000 a second already keep 26 of 32 cores busy.

## How it was measured

A virtual machine with 32 cores of an AMD EPYC and 128 GiB ran the replicas, any gateways and the load, and nothing else. Seeds 8601 to 8603 had one such machine, and 8604 to 8606 another.
Each run is `clearing` from a cold start, with ten cooperatives and 500,000 accounts a shard. Unless its command says otherwise, it has 40 shards and 50,000 a second for 20 s.
For each seed, the runs of `02298fda` came first. Each commit used its own lab and its own release profile: full link-time optimization in `02298fda`, and thin in the others. The newer commit's `scripts/measure` ran both.

    CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked
    scripts/measure NAME --seed SEED [--faults FAULTS] [--cores 20]
    scripts/measure quiet --seed SEED --seconds 10 --rate 500
    scripts/measure one --seed SEED --seconds 10 --shards 1 --rate RATE
    scripts/measure gateways --seed SEED --seconds 10 --shards 16 --rate 20000 --gateways

The one shard of `02298fda` had `--set least_legs_per_s=40000`.

## After the changes to windows and seats

`e2065f73` ran in turn with `b6a0ac1f`, on seeds 8701 to 8703, with nothing stolen. No transfer failed, and there was no violation.

| Faults | Commit | p99, ms | Replicas' µs | Blocks a second |
|---|---|---|---|---|
| None | `e2065f73` | 165, 159, 200 | 359, 348, 362 | 16.6 to 16.7 |
| `amendments` | `b6a0ac1f` | 820, 799, 711 | 448, 428, 438 | 10.2 to 11.3 |
| | `e2065f73` | 713, 848, 738 | 433, 431, 436 | 10.6 to 10.9 |

So [the fix for a newcomer's refused blocks](../decisions/replacing-a-replica.md), which halved p99 on six shards, gains nothing at full size. The bar is still missed, at 3.7 to 5.3 times the healthy p99.

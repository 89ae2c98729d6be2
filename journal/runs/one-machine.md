# On one machine, in turn with `1a76bef`

**Finding.** Through 400 gateways, `a997010` keeps p99 under 1 s at 15,000 transfers a second, and `1a76bef` at 2,500. From pooled clients
at 50,000 a second, its p99 is 0.35 times `1a76bef`'s and its replicas spend 0.79 times the CPU. Both bars for CPU are still missed.

**Status.** A record of runs, newest first. The runs with faults are [from `d58d38e`](#earlier-at-d58d38e), where the bar for a bad day
was missed. They were not repeated.

**Key numbers.** The first row comes from a search. Each other figure is the median of three runs.

| | `1a76bef` | `a997010` | Bar | |
|---|---|---|---|---|
| Highest rate with p99 under 1 s, 400 gateways | 2,500/s, and not 4,000 | 15,000/s, and not 20,000 | | |
| p99 at 50,000/s, pooled | 564 ms | 199 ms | At most 5% more, with the archive | Met |
| Replica CPU for a transfer | 429 µs | 340 µs | 0.6 times | **Missed**, at 0.79 |
| Replicas' cores at 500/s | 10.7 | 8.4 | Half | **Missed**, at 0.79 |
| Longest wait at 180,000/s, from a cold start | | 9.0 s, and 9.6 s at worst | 10 s | Met, narrowly |

**Words.** Times are in ms from the due time. *Never* means that the percentile lands on a failure. *Busy* counts the whole machine's cores
under load. *Stolen* counts those that its host took, over the whole command.

## At `a997010`

The network has 40 x 7 replicas and 20 million accounts, and plays `clearing` with no faults. Replicas, gateways and the lab share one
32-core AMD EPYC that ran nothing else. The two commits took turns, with a new seed for each turn. Every run is below, and none had a violation.

    scripts/measure gateways --seed S --seconds 15 --gateways --rate R --step STEP
    scripts/measure healthy --seed S
    scripts/measure quiet --seed S --rate 500 --seconds 12
    scripts/measure overload --seed S --rate 180000 --seconds 12

For `1a76bef`, add `--build` with its folder of binaries to the first command, and `--lab` with its own lab to the next two.

### Through 400 gateways

The rates that keep p99 under 1 s are in bold.

| Commit | Offered/s | Seed | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Gateway µs | Replica cores | Busy | Stolen | Blocks/s |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `1a76bef` | **1,000** | 9301 | 982 | 65 | 298 | 583 | 0 | 13,858 | 4,360 | 13.5 | 18.0 | 0.0 | |
| | | 9302 | 988 | 62 | 274 | 639 | 0 | 13,316 | 3,535 | 13.1 | 17.2 | 0.0 | |
| | | 9303 | 980 | 66 | 406 | 869 | 0 | 13,890 | 3,713 | 13.4 | 17.4 | 0.0 | |
| | **2,500** | 9301 | 2,465 | 76 | 323 | 828 | 0 | 6,263 | 3,115 | 15.2 | 23.4 | 0.0 | |
| | | 9302 | 2,468 | 94 | 824 | 1,415 | 0 | 5,890 | 3,281 | 14.4 | 23.0 | 0.0 | |
| | | 9303 | 2,479 | 87 | 722 | 1,325 | 0 | 5,994 | 3,200 | 14.4 | 22.5 | 0.0 | |
| | 4,000 | 9301 | 3,814 | 124 | 1,518 | 2,191 | 0 | 3,608 | 2,814 | 13.2 | 24.1 | 0.0 | |
| | | 9302 | 3,828 | 108 | 1,199 | 1,751 | 0 | 3,652 | 2,721 | 13.4 | 24.1 | 0.0 | |
| | | 9303 | 3,925 | 384 | 1,523 | 2,169 | 0 | 3,245 | 3,145 | 12.2 | 24.5 | 0.0 | |
| `a997010` | **10,000** | 9301 | 9,902 | 63 | 213 | 507 | 0 | 1,471 | 898 | 14.6 | 24.3 | 0.0 | 16.2 |
| | **15,000** | 9302 | 14,800 | 88 | 602 | 1,281 | 0 | 957 | 739 | 14.1 | 25.8 | 0.0 | 14.3 |
| | | 9303 | 14,829 | 92 | 694 | 1,462 | 0 | 943 | 744 | 13.9 | 26.2 | 0.0 | 13.5 |
| | 20,000 | 9301 | 19,538 | 491 | 2,222 | 4,278 | 0.03% | 725 | 597 | 13.8 | 26.5 | 0.1 | 7.6 |
| | | 9302 | 19,501 | 399 | 1,798 | 3,290 | 0 | 750 | 592 | 14.3 | 26.9 | 0.0 | 9.4 |
| | | 9303 | 19,415 | 468 | 2,474 | 4,046 | 0 | 748 | 599 | 14.0 | 26.5 | 0.0 | 8.5 |

- The highest rate is six times `1a76bef`'s. The steps are coarse, so the true ratio lies between 3.75 and 8. Only two seeds ran at 15,000 a second.
- `1a76bef` [missed at 2,500 a second](#the-highest-rates) on an earlier day, with a p99 of 1,536 ms. That miss did not recur in three runs.
- At 15,000 a second the gateways take 11 cores and the replicas 14. The only failures were 96 refusals.

### From pooled clients

| Run | Seed | Commit | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Replica cores | Busy | Stolen | Blocks/s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 50,000/s | 9301 | `1a76bef` | 49,535 | 152 | 706 | 1,960 | 0 | 422 | 20.7 | 25.1 | 0.4 | 11.5 |
| | | `a997010` | 49,545 | 65 | 181 | 409 | 0 | 360 | 17.8 | 22.4 | 0.0 | 16.7 |
| | 9302 | `1a76bef` | 49,491 | 128 | 564 | 1,058 | 0 | 432 | 20.9 | 25.5 | 0.0 | 13.5 |
| | | `a997010` | 49,491 | 66 | 317 | 521 | 0 | 337 | 16.7 | 21.2 | 0.0 | 16.7 |
| | 9303 | `1a76bef` | 49,492 | 130 | 535 | 1,072 | 0 | 429 | 21.1 | 25.8 | 0.0 | 13.6 |
| | | `a997010` | 49,492 | 63 | 199 | 464 | 0 | 340 | 16.8 | 21.1 | 0.0 | 16.7 |
| 500/s | 9301 | `1a76bef` | 485 | 54 | 236 | 562 | 0 | 23,606 | 11.4 | 12.0 | 0.0 | 15.9 |
| | | `a997010` | 485 | 52 | 244 | 491 | 0 | 18,936 | 9.1 | 9.8 | 0.0 | 16.7 |
| | 9302 | `1a76bef` | 490 | 53 | 235 | 481 | 0 | 21,584 | 10.5 | 11.2 | 0.0 | 15.9 |
| | | `a997010` | 490 | 51 | 241 | 525 | 0 | 16,782 | 8.2 | 8.9 | 0.0 | 16.6 |
| | 9303 | `1a76bef` | 493 | 54 | 226 | 638 | 0 | 21,656 | 10.7 | 11.3 | 0.0 | 16.1 |
| | | `a997010` | 493 | 52 | 243 | 536 | 0 | 17,294 | 8.4 | 9.1 | 0.0 | 16.6 |

Seed by seed, p99 at 50,000 a second is 0.26, 0.56 and 0.37 times `1a76bef`'s, and replica CPU is 0.85, 0.78 and 0.79 times.
The archive took 197 bytes for a transfer. At 500 a second, p99 is 6 to 17 ms longer than `1a76bef`'s.

### At 180,000 a second, from a cold start

With seed 9102, `d58d38e` had [certified 99 transfers late](#three-single-runs-above-the-ceiling). `a997010` certified none late, with that seed or two others.

| Seed | Committed/s | p50 | Longest | Failed | Refused | Aborted as `shard_unavailable` | Replica µs | Replica cores | Busy | Stolen | Blocks/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9102 | 98,673 | 2,421 | 9,649 | 35.7% | 770,186 | 643 | 205 | 19.5 | 26.4 | 0.0 | 5.7 |
| 9302 | 108,745 | 2,139 | 9,025 | 29.9% | 646,407 | 382 | 188 | 19.7 | 26.7 | 0.0 | 5.8 |
| 9303 | 99,320 | 2,413 | 8,345 | 34.5% | 744,627 | 204 | 202 | 18.9 | 25.7 | 0.5 | 5.3 |

The worst wait was only 0.35 s short of 10 s, and each run still aborted some transfers as `shard_unavailable` though no shard was down.
`d58d38e` was not run again beside these runs, so a quicker machine may account for part of the gain.

## Earlier, at `d58d38e`

A healthy network's p99 is under a third of `1a76bef`'s, and its replicas spend 9% less CPU. The bars for CPU and for
a bad day are missed. One run at 180,000 a second **broke the promise of ten seconds**.
At `8efc0ce` the [highest rate](#the-highest-rates) is a third above `1a76bef`'s, and [both drills](#the-drills) pass.

Each figure is the median of three runs.

| | `1a76bef` | `d58d38e` | Bar | |
|---|---|---|---|---|
| p99 at 50,000/s | 852 ms | 251 ms | At most 5% more, with the archive | Met |
| Replica CPU for a transfer | 398 µs | 362 µs | At most 5% more, with the archive | Met |
| The same | | 0.91 times | 0.6 times | **Missed** |
| Replicas' cores at 500/s | 12.0 | 11.0 | Half | **Missed** |
| Failed on 20 cores, `leader-churn` | 21% | 2.6% | 0.01%, at half the p99 | **Missed** |
| Failed on 20 cores, `liars` | 19% | 10% | The same | **Missed** |
| p99 with `colluders`, over the same seed's healthy p99 | | 1.88 times | Twice | Met, narrowly |
| The archive, for a transfer | | 197 bytes | | 310 TB a year |

The gain in p99 is the least certain: seed by seed it is 0.29, 0.43 and 0.50 times, and `1a76bef` had [460 to 639 ms](../decisions/the-price-of-remembering.md) on another day.

At 500 a second the replicas still make 16 blocks a second in each shard, and take 11 cores. At a hundred times the load they take 18.

### How it was measured

The network has 40 x 7 replicas and 20 million accounts. Pooled clients play `clearing`. All of it shares one 32-core AMD EPYC that ran nothing else.
The two commits took turns, each with its own lab, so the liars of the two are not the same. `1a76bef` has no `colluders`.

    scripts/measure healthy --seed S
    scripts/measure quiet --seed S --rate 500 --seconds 12
    scripts/measure churn --seed S --cores 20 --faults leader-churn
    scripts/measure liars --seed S --cores 20 --faults liars
    scripts/measure colluders --seed S --faults colluders

The 20 cores hold the clients too. The machine's own speed changed between turns: with the third seed, both commits did
much better on 20 cores. Compare a row only with its neighbour of the same seed.

### Every run

These runs lasted 20 s, or 12 s at 500/s, and none had a violation.

| Run | Seed | Commit | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Replica cores | Busy | Stolen | Blocks/s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Healthy | 9101 | `1a76bef` | 49,540 | 169 | 852 | 2,565 | 0 | 381 | 18.7 | 22.6 | 2.0 | 9.5 |
| | | `d58d38e` | 49,540 | 93 | 251 | 480 | 0 | 362 | 17.9 | 21.6 | 1.5 | 13.9 |
| | 9102 | `1a76bef` | 49,521 | 144 | 542 | 1,220 | 0 | 398 | 19.5 | 23.7 | 1.2 | 10.8 |
| | | `d58d38e` | 49,521 | 68 | 231 | 535 | 0 | 364 | 18.0 | 22.6 | 0.1 | 16.6 |
| | 9103 | `1a76bef` | 49,493 | 322 | 1,128 | 2,313 | 0.0002% | 421 | 20.6 | 24.5 | 0.4 | 11.4 |
| | | `d58d38e` | 49,507 | 66 | 560 | 961 | 0 | 356 | 17.7 | 22.5 | 0.0 | 16.7 |
| 500/s | 9101 | `1a76bef` | 486 | 56 | 238 | 510 | 0 | 25,179 | 12.2 | 12.9 | 0.5 | 16.0 |
| | | `d58d38e` | 486 | 55 | 251 | 500 | 0 | 23,610 | 11.4 | 12.0 | 0.3 | 16.6 |
| | 9102 | `1a76bef` | 489 | 54 | 229 | 689 | 0 | 24,722 | 12.0 | 12.7 | 0.2 | 16.0 |
| | | `d58d38e` | 489 | 54 | 245 | 505 | 0 | 22,536 | 11.0 | 11.6 | 0.0 | 16.6 |
| | 9103 | `1a76bef` | 493 | 53 | 214 | 484 | 0 | 20,796 | 10.2 | 10.7 | 0.0 | 16.0 |
| | | `d58d38e` | 493 | 53 | 244 | 520 | 0 | 21,079 | 10.4 | 10.9 | 0.0 | 16.6 |
| `leader-churn`, 20 cores | 9101 | `1a76bef` | 35,255 | 2,263 | never | 8,270 | 21.1% | 430 | 14.6 | 17.4 | 0.0 | 6.4 |
| | | `d58d38e` | 41,819 | 1,637 | never | 8,948 | 9.2% | 359 | 14.8 | 17.6 | 0.0 | 7.8 |
| | 9102 | `1a76bef` | 34,441 | 2,299 | never | 7,285 | 23.2% | 444 | 14.6 | 17.3 | 0.0 | 6.5 |
| | | `d58d38e` | 45,801 | 1,115 | never | 6,136 | 2.6% | 333 | 14.9 | 18.0 | 0.0 | 8.7 |
| | 9103 | `1a76bef` | 45,303 | 1,017 | never | 6,447 | 3.6% | 341 | 13.9 | 16.5 | 0.0 | 7.2 |
| | | `d58d38e` | 49,507 | 140 | 644 | 1,882 | 0 | 296 | 14.6 | 18.4 | 0.0 | 12.1 |
| `liars`, 20 cores | 9101 | `1a76bef` | 35,036 | 2,234 | never | 7,308 | 21.9% | 432 | 14.1 | 17.3 | 0.0 | 4.7 |
| | | `d58d38e` | 40,652 | 2,111 | never | 10,200 | 10.4% | 381 | 14.6 | 17.7 | 0.0 | 4.9 |
| | 9102 | `1a76bef` | 36,212 | 2,251 | never | 6,809 | 18.8% | 420 | 14.3 | 17.4 | 0.0 | 4.6 |
| | | `d58d38e` | 38,914 | 2,215 | never | 10,789 | 13.5% | 400 | 14.7 | 17.8 | 0.1 | 5.3 |
| | 9103 | `1a76bef` | 40,531 | 1,684 | never | 8,761 | 12.5% | 379 | 14.4 | 17.6 | 0.0 | 4.7 |
| | | `d58d38e` | 49,002 | 549 | 2,690 | 6,754 | 0.04% | 310 | 14.7 | 18.3 | 0.0 | 5.6 |
| `colluders` | 9101 | `d58d38e` | 49,540 | 98 | 473 | 1,506 | 0 | 404 | 19.8 | 23.9 | 0.3 | 12.9 |
| | 9102 | `d58d38e` | 49,521 | 115 | 457 | 3,028 | 0 | 375 | 18.2 | 21.7 | 1.9 | 10.9 |
| | 9103 | `d58d38e` | 49,507 | 88 | 457 | 1,309 | 0 | 419 | 20.0 | 24.2 | 0.0 | 13.6 |
| `colluders-and-restarts`, 30 s | 9101 | `d58d38e` | 49,494 | 143 | 1,501 | 4,115 | 0 | 424 | 20.0 | 24.0 | 0.3 | 9.6 |

Nearly every failure is a refusal. But in three of its six runs on 20 cores, `d58d38e` also aborted 1,700 to 2,500 transfers as `shard_unavailable`, where `1a76bef`
aborted at most 111. Two of its runs with liars kept a caller waiting for over 10 s from the due time. The checker counts from the sending, and passed them.

### Three single runs above the ceiling

Each offered its load for 12 s from a cold start, with no faults. They were meant to find where a search for the highest rate should begin.

| Load | Seed | Commit | What happened |
|---|---|---|---|
| 180,000/s, pooled | 9102 | `d58d38e` | **99 transfers were certified late**, and the longest wait was 12.5 s. It committed 58,515 a second at 4.3 blocks a second, refused 1.23 million, and aborted 59,295 as `shard_unavailable`. 23 cores were busy. |
| 15,000/s, 400 gateways | 9103 | `1a76bef` | 3 transfers were certified late, and the longest wait was 12.5 s. It committed 9,283 a second with a median of 5.6 s, and 1.1% failed. A transfer cost replicas 1,229 µs and gateways 1,524. |
| 30,000/s, 400 gateways | 9103 | `d58d38e` | **No result.** The command was stopped after 170 s. The lab was waiting for its gateways one after another, which `73ad3d0` fixed. |

## Earlier, at `8efc0ce`

### The highest rates

Each run offered its load for 15 s from a cold start, with no faults, and none had a violation. The rates that keep p99 under 1 s are in bold.
Both commits' gateways were loaded by the newer lab.

    scripts/measure pooled --seed S --seconds 15 --rate 100000 --step 20000
    scripts/measure gateways --seed S --seconds 15 --rate 10000 --step 5000 --gateways

| Clients | Seed | Commit | Offered/s | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Gateway µs | Replica cores | Busy | Stolen |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Pooled | 9202 | `1a76bef` | **60,000** | 59,061 | 196 | 999 | 2,853 | 0.002% | 354 | | 20.2 | 25.2 | 0.0 |
| | | | 80,000 | 74,423 | 544 | never | 5,175 | 2.2% | 276 | | 19.8 | 25.5 | 0.1 |
| | | | 100,000 | 83,317 | 881 | never | 7,039 | 9.5% | 240 | | 19.0 | 25.5 | 0.7 |
| | | `8efc0ce` | **80,000** | 78,858 | 124 | 583 | 1,756 | 0 | 250 | | 19.3 | 25.6 | 0.1 |
| | | | 100,000 | 81,165 | 1,086 | never | 8,636 | 9.6% | 256 | | 20.2 | 25.9 | 0.1 |
| 400 gateways | 9201 | `1a76bef` | 2,500 | 2,476 | 360 | 1,536 | 2,210 | 0 | 4,980 | 3,880 | 12.1 | 21.6 | 0.6 |
| | | | 5,000 | 4,726 | 682 | 2,342 | 3,470 | 0 | 2,628 | 2,661 | 11.9 | 24.6 | 0.2 |
| | | | 7,500 | 6,492 | 3,686 | 6,709 | 9,594 | 0 | 1,867 | 2,041 | 11.6 | 24.8 | 0.2 |
| | | `8efc0ce` | **10,000** | 9,911 | 79 | 248 | 610 | 0 | 1,462 | 895 | 14.4 | 23.9 | 0.0 |

`8efc0ce` was not tried higher through gateways. At 100,000 a second it aborted 3,656 transfers as `shard_unavailable`, and `1a76bef` aborted 3.
The [130,000 a second](measurements.md#earlier-at-c006061) of an earlier day does not hold here for either commit.

### The drills

Each [drill](../../crates/lab/docs/measuring.md#losing-gateways) ran once at `8efc0ce`, at 50,000 a second with `--faults liars`. Neither had a violation.

| Drill | Seed | What was done | What came back | p50 | p99 | Failed |
|---|---|---|---|--:|--:|--:|
| `lost-gateway`, 150 s | 9203 | The gateway was wiped, and away for 49 s while history turned over ten times | A first payment in 0.7 s, 118,285 entries in 9.3 s, and 28,174 outcomes with their receipts in 48 s | 158 | 836 | 0.013% |
| `twin-gateways`, 60 s | 9204 | 29 kills, 20 of them with the disk | 131,247 entries in 21 s, and 114,152 outcomes with their receipts in 41 s | 159 | 816 | 0 |

The first run's failures were 499 refusals and 476 aborts as `shard_unavailable`. Its longest wait was 51.6 s: a transfer that is under way when its only
gateway dies has its ten seconds from the new one's start. The second run's was 2.6 s.

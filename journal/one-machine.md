# On one machine, in turn with `1a76bef`

**Result, at `d58d38e`.** A healthy network's p99 is under a third of `1a76bef`'s, and its replicas spend 9% less CPU. The bars for CPU and for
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

The gain in p99 is the least certain: seed by seed it is 0.29, 0.43 and 0.50 times, and `1a76bef` had [460 to 639 ms](the-price-of-remembering.md) on another day.

At 500 a second the replicas still make 16 blocks a second in each shard, and take 11 cores. At a hundred times the load they take 18.

## How it was measured

The network has 40 x 7 replicas and 20 million accounts. Pooled clients play `clearing`. All of it shares one 32-core AMD EPYC that ran nothing else.
The two commits took turns, each with its own lab, so the liars of the two are not the same. `1a76bef` has no `colluders`.

    scripts/measure healthy --seed S
    scripts/measure quiet --seed S --rate 500 --seconds 12
    scripts/measure churn --seed S --cores 20 --faults leader-churn
    scripts/measure liars --seed S --cores 20 --faults liars
    scripts/measure colluders --seed S --faults colluders

The 20 cores hold the clients too. The machine's own speed changed between turns: with the third seed, both commits did
much better on 20 cores. Compare a row only with its neighbour of the same seed.

## Every run

Times are in ms from the due time. *Never* means that the percentile lands on a failure. *Busy* counts the whole machine's cores under load.
*Stolen* counts those that its host took, over the whole command. These runs lasted 20 s, or 12 s at 500/s, and none had a violation.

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

## Three single runs above the ceiling

Each offered its load for 12 s from a cold start, with no faults. They were meant to find where a search for the highest rate should begin.

| Load | Seed | Commit | What happened |
|---|---|---|---|
| 180,000/s, pooled | 9102 | `d58d38e` | **99 transfers were certified late**, and the longest wait was 12.5 s. It committed 58,515 a second at 4.3 blocks a second, refused 1.23 million, and aborted 59,295 as `shard_unavailable`. 23 cores were busy. |
| 15,000/s, 400 gateways | 9103 | `1a76bef` | 3 transfers were certified late, and the longest wait was 12.5 s. It committed 9,283 a second with a median of 5.6 s, and 1.1% failed. A transfer cost replicas 1,229 µs and gateways 1,524. |
| 30,000/s, 400 gateways | 9103 | `d58d38e` | **No result.** The command was stopped after 170 s. The lab was waiting for its gateways one after another, which `73ad3d0` fixed. |

## The highest rates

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

## The drills

Each [drill](../docs/measuring.md#losing-gateways) ran once at `8efc0ce`, at 50,000 a second with `--faults liars`. Neither had a violation.

| Drill | Seed | What was done | What came back | p50 | p99 | Failed |
|---|---|---|---|--:|--:|--:|
| `lost-gateway`, 150 s | 9203 | The gateway was wiped, and away for 49 s while history turned over ten times | A first payment in 0.7 s, 118,285 entries in 9.3 s, and 28,174 outcomes with their receipts in 48 s | 158 | 836 | 0.013% |
| `twin-gateways`, 60 s | 9204 | 29 kills, 20 of them with the disk | 131,247 entries in 21 s, and 114,152 outcomes with their receipts in 41 s | 159 | 816 | 0 |

The first run's failures were 499 refusals and 476 aborts as `shard_unavailable`. Its longest wait was 51.6 s: a transfer that is under way when its only
gateway dies has its ten seconds from the new one's start. The second run's was 2.6 s.

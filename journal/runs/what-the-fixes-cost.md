# What the fixes cost, in turn with `a315713`

**Finding.** `136e28a`, which has most of the fixes for the bugs found in `a315713`, still carries 50,000 transfers a second, healthy and under three
schedules of faults. Its replicas spend 4% more CPU when healthy. **Under `colluders` its tail is longer**: p99 by 28%, and the longest wait by 2.2 times.
Three of its twelve runs refused a few transfers as `overloaded`, and none of `a315713`'s did.

**Status.** A record of runs. The causes of these costs were not looked for. Later fixes, some of them to the pacemaker and the ledger, have only
shorter series, [at `36faa92`](#again-at-36faa92) and [at `3b048bb`](#again-at-3b048bb-in-turn-with-b081d0c), **which refuses more under `liars`**.
[With the fixes for T22](#again-with-the-fixes-for-t22-in-turn-with-b081d0c) it refuses about as often as `b081d0c`, but **[under `colluders-and-restarts`](#the-later-code-alone-with-restarts) a few transfers took over 10 s**.
**[The last series](#all-the-fixes-at-1f6e2cb8-in-turn-with-a315713) has all the fixes but [W22's](../bugs/w22-lease-past-a-freeze.md)**: no transfer took over 10 s, but more fail than at `a315713` where replicas restart.
Gateways, overload, and runs longer than 20 s are not measured here.

**Key numbers.** Each figure is the median of three runs, with their range. A median above `a315713`'s range is in bold.

| Faults | Commit | p50 | p99 | Longest | Replica µs | Client µs |
|---|---|--:|--:|--:|--:|--:|
| None | `a315713` | 71 (65-84) | 246 (208-307) | 535 (391-686) | 352 (349-357) | 93 (92-93) |
| | `136e28a` | 67 (67-79) | 228 (196-406) | 499 (491-891) | **366** (365-368) | **94** (93-95) |
| `leader-churn` | `a315713` | 68 (65-80) | 234 (214-327) | 553 (539-735) | 354 (353-372) | 93 (92-93) |
| | `136e28a` | 72 (67-73) | 217 (207-228) | 630 (593-683) | **374** (367-374) | 93 (92-95) |
| `liars` | `a315713` | 148 (147-171) | 746 (688-880) | 1,870 (1,855-2,676) | 426 (413-426) | 79 (79-81) |
| | `136e28a` | 156 (149-170) | 854 (783-1,140) | 2,573 (2,310-3,811) | 426 (424-426) | 80 (79-80) |
| `colluders` | `a315713` | 93 (89-105) | 346 (342-349) | 1,353 (894-1,478) | 402 (376-402) | 89 (87-90) |
| | `136e28a` | 88 (86-94) | **444** (424-472) | **3,032** (1,629-3,263) | **408** (399-410) | 89 (88-90) |

**Words.** Times are in ms from the due time. *Replica µs* and *client µs* are CPU time for a transfer. *Stolen* counts the cores that the machine's
host took, over the whole command.

## How it was measured

The network has 40 x 7 replicas, 400 cooperatives and 20 million accounts. Pooled clients play `clearing` at 50,000 transfers a second for 20 s, from a cold start.
All of it shares one 32-core AMD EPYC that ran nothing else. The two commits took turns, `a315713` first, with a new seed for each turn.

    cargo build --release
    scripts/measure healthy --seed S --seconds 20 --within 90
    scripts/measure leader-churn --seed S --seconds 20 --within 90 --faults leader-churn
    scripts/measure liars --seed S --seconds 20 --within 90 --faults liars
    scripts/measure colluders --seed S --seconds 20 --within 90 --faults colluders

Each commit ran its own lab. The lab's liars, colluders and schedules of faults have the same source in both. The colluders' strategies
that aim at the pacemaker came after `136e28a`, so neither commit met them here.

## Every run

About 1% of the transfers are rightly declined, so 49,500 commits a second is the whole load.

| Faults | Seed | Commit | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Client µs | Blocks/s | Stolen | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 9401 | `a315713` | 49,548 | 84 | 246 | 535 | 0 | 357 | 93 | 14.8 | 1.2 | 0 |
| | | `136e28a` | 49,548 | 79 | 228 | 499 | 0 | 368 | 93 | 15.5 | 0.6 | 0 |
| | 9402 | `a315713` | 49,482 | 65 | 208 | 391 | 0 | 352 | 93 | 16.7 | 0.0 | 0 |
| | | `136e28a` | 49,482 | 67 | 406 | 891 | 0 | 365 | 95 | 16.7 | 0.0 | 0 |
| | 9403 | `a315713` | 49,490 | 71 | 307 | 686 | 0 | 349 | 92 | 16.1 | 0.0 | 0 |
| | | `136e28a` | 49,490 | 67 | 196 | 491 | 0 | 366 | 94 | 16.6 | 0.0 | 0 |
| `leader-churn` | 9401 | `a315713` | 49,548 | 80 | 234 | 553 | 0 | 372 | 93 | 15.3 | 0.5 | 0 |
| | | `136e28a` | 49,548 | 72 | 217 | 630 | 0 | 374 | 93 | 16.0 | 0.1 | 0 |
| | 9402 | `a315713` | 49,482 | 68 | 327 | 735 | 0 | 353 | 93 | 16.5 | 0.0 | 0 |
| | | `136e28a` | 49,482 | 73 | 228 | 593 | 0 | 374 | 95 | 15.8 | 0.2 | 0 |
| | 9403 | `a315713` | 49,490 | 65 | 214 | 539 | 0 | 354 | 92 | 16.6 | 0.0 | 0 |
| | | `136e28a` | 49,490 | 67 | 207 | 683 | 0 | 367 | 92 | 16.5 | 0.0 | 0 |
| `liars` | 9401 | `a315713` | 49,548 | 171 | 880 | 2,676 | 0 | 413 | 79 | 8.2 | 0.4 | 0 |
| | | `136e28a` | 49,548 | 156 | 854 | 2,310 | 0 | 424 | 79 | 8.7 | 0.1 | 0 |
| | 9402 | `a315713` | 49,482 | 148 | 746 | 1,855 | 0 | 426 | 81 | 9.7 | 0.0 | 0 |
| | | `136e28a` | 49,482 | 170 | 1,140 | 3,811 | 0.0004% | 426 | 80 | 8.9 | 0.1 | 0 |
| | 9403 | `a315713` | 49,490 | 147 | 688 | 1,870 | 0 | 426 | 79 | 9.4 | 0.0 | 0 |
| | | `136e28a` | 49,490 | 149 | 783 | 2,573 | 0 | 426 | 80 | 9.5 | 0.0 | 0 |
| `colluders` | 9401 | `a315713` | 49,548 | 105 | 349 | 894 | 0 | 376 | 87 | 11.6 | 0.6 | 0 |
| | | `136e28a` | 49,548 | 88 | 472 | 3,032 | 0.0006% | 399 | 88 | 13.8 | 0.0 | 0 |
| | 9402 | `a315713` | 49,482 | 89 | 342 | 1,478 | 0 | 402 | 89 | 13.6 | 0.0 | 0 |
| | | `136e28a` | 49,478 | 94 | 424 | 3,263 | 0.0091% | 410 | 90 | 13.5 | 0.1 | 0 |
| | 9403 | `a315713` | 49,490 | 93 | 346 | 1,353 | 0 | 402 | 90 | 13.4 | 0.1 | 0 |
| | | `136e28a` | 49,490 | 86 | 444 | 1,629 | 0 | 408 | 89 | 14.3 | 0.0 | 0 |

- **Every failure was a refusal as `overloaded`**: 4 under `liars`, and 6 and 91 under `colluders`, each out of about a million transfers.
- **Under `colluders`, every run of `136e28a` had a higher p99 and a longer wait than any of `a315713`.** Seed by seed, its p99 is 2.07, 1.04 and 2.27 times
  its healthy p99, where `a315713`'s is 1.42, 1.64 and 1.13 times. The median thus misses [the earlier bar](one-machine.md#earlier-at-d58d38e) of twice, though the healthy p99 is noisy.
- Under `liars`, the medians stay within `a315713`'s range, but one run's p99 was over 1 s. Three runs cannot tell whether that tail has grown.
- The longest wait of all was 3.8 s, against the promise of 10 s.

## Again, at `36faa92`

`36faa92` has the later fixes too. **It carried 50,000 transfers a second in each of its seven runs**, with no failure, no violation, and p99 under 1 s.
Its one run under `colluders` had the long wait again: 2.9 s, against 1.3 s.

**The series is incomplete.** Three seeds were planned, but the time allowed ran out after 15 of the 24 runs. Seed 9743 was not run,
nor was `36faa92` under `colluders` on seed 9742. No run that began is left out. The commands, the size and the kind of machine were as above.
Each commit again ran its own lab. `colluders` draws from the same strategies in both: those that aim at the pacemaker belong to `campaign`, which was not run.

| Faults | Seed | Commit | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Client µs | Blocks/s | Stolen | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 9741 | `a315713` | 49,540 | 116 | 385 | 948 | 0 | 369 | 91 | 11.5 | 1.5 | 0 |
| | | `36faa92` | 49,540 | 64 | 166 | 499 | 0 | 353 | 91 | 16.7 | 0.0 | 0 |
| | 9742 | `a315713` | 49,548 | 70 | 238 | 592 | 0 | 360 | 94 | 16.3 | 0.0 | 0 |
| | | `36faa92` | 49,548 | 67 | 216 | 447 | 0 | 368 | **95** | 16.7 | 0.1 | 0 |
| `leader-churn` | 9741 | `a315713` | 49,540 | 141 | 479 | 1,208 | 0 | 346 | 87 | 9.7 | 2.9 | 0 |
| | | `36faa92` | 49,540 | 72 | 250 | 766 | 0 | 366 | 91 | 15.9 | 0.1 | 0 |
| | 9742 | `a315713` | 49,548 | 74 | 230 | 707 | 0 | 372 | 93 | 15.5 | 0.4 | 0 |
| | | `36faa92` | 49,548 | 66 | 224 | 525 | 0 | 362 | 92 | 16.6 | 0.0 | 0 |
| `liars` | 9741 | `a315713` | 49,406 | 207 | 1,336 | 3,655 | 0.0001% | 386 | 79 | 7.1 | 1.7 | 0 |
| | | `36faa92` | 49,540 | 138 | 832 | 2,537 | 0 | 417 | 79 | 9.9 | 0.1 | 0 |
| | 9742 | `a315713` | 49,528 | 141 | 1,085 | 3,743 | 0.0387% | 417 | 80 | 9.8 | 0.0 | 0 |
| | | `36faa92` | 49,548 | 142 | 706 | 2,448 | 0 | **421** | **82** | 9.6 | 0.1 | 0 |
| `colluders` | 9741 | `a315713` | 49,540 | 146 | 540 | 1,307 | 0 | 362 | 83 | 9.3 | 2.7 | 0 |
| | | `36faa92` | 49,540 | 86 | 403 | **2,915** | 0 | **394** | **89** | 14.1 | 0.0 | 0 |
| | 9742 | `a315713` | 49,548 | 95 | 420 | 1,258 | 0 | 385 | 87 | 12.8 | 0.0 | 0 |

A time or a CPU cost above both of `a315713`'s runs is in bold. Two runs make a poor range, so no medians are given.

- **Seed 9741 is not a fair comparison.** The host took 1.5 to 2.9 cores during `a315713`'s runs, and at most 0.1 during `36faa92`'s.
  The lower latencies of `36faa92` on that seed do not show a gain.
- On seed 9742, `36faa92`'s replicas spent 2% more CPU when healthy, 3% less under `leader-churn`, and 1% more under `liars`.
- **Under `colluders`, the longest wait was 2.2 times the longer of `a315713`'s two**, much as at `136e28a`. The p99 was below both of `a315713`'s,
  but it was 2.43 times the same seed's healthy p99, and so again misses the bar of twice. This is one run.
- This time only `a315713` refused transfers as `overloaded`: 1 and 387, under `liars`, where both of its runs had a p99 over 1 s.
  Such refusals are thus not new with the fixes.

## Again, at `3b048bb`, in turn with `b081d0c`

**Healthy, `3b048bb` carries 50,000 transfers a second with no failure. Under `liars` it failed over 0.01% in four of eight runs, and `b081d0c` in one.** That is
[known issue T22](../bugs/t22-refusals-under-liars.md). Its three worst runs came while the host took about two cores, when `b081d0c` lost as many and failed at most 0.02%.
The commands, the size and the kind of machine were as above, with the usual release build. No run had a violation, and none is left out.

| Faults | Seed | Commit | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Stolen |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| None | 9811 | `b081d0c` | 49,569 | 125 | 379 | 1,087 | 0 | 331 | 4.4 |
| | | `3b048bb` | 49,569 | 118 | 331 | 884 | 0 | 337 | 3.4 |
| | 9812 | `b081d0c` | 49,513 | 104 | 283 | 771 | 0 | 348 | 2.7 |
| | | `3b048bb` | 49,513 | 123 | 332 | 731 | 0 | 340 | 3.7 |
| `liars` | 9811 | `b081d0c` | 49,329 | 238 | 1,483 | 4,292 | **0.0221%** | 378 | 2.6 |
| | | `3b048bb` | 49,204 | 261 | 2,800 | 4,928 | **0.5675%** | 386 | 2.2 |
| | 9812 | `b081d0c` | 49,258 | 214 | 953 | 3,058 | 0 | 377 | 2.4 |
| | | `3b048bb` | 49,341 | 215 | 2,315 | 5,828 | **0.3471%** | 380 | 1.7 |
| | 9813 | `b081d0c` | 49,406 | 202 | 989 | 3,051 | 0 | 382 | 2.3 |
| | | `3b048bb` | 49,359 | 143 | 831 | 3,002 | 0 | 418 | 0.0 |
| | 9814 | `b081d0c` | 49,516 | 142 | 974 | 2,713 | 0.0010% | 422 | 0.1 |
| | | `3b048bb` | 49,503 | 193 | 1,285 | 3,642 | **0.0271%** | 397 | 0.8 |
| | 9815 | `b081d0c` | 49,494 | 213 | 1,034 | 3,127 | 0 | 375 | 2.7 |
| | | `3b048bb` | 49,473 | 209 | 1,095 | 3,786 | 0.0076% | 378 | 2.2 |
| | 9816 | `b081d0c` | 49,312 | 259 | 1,298 | 3,904 | 0 | 378 | 3.2 |
| | | `3b048bb` | 48,683 | 276 | Never | 5,025 | **1.4102%** | 389 | 2.4 |
| | 9817 | `b081d0c` | 49,482 | 133 | 769 | 2,994 | 0 | 414 | 0.4 |
| | | `3b048bb` | 49,482 | 135 | 673 | 1,953 | 0 | 422 | 0.0 |
| | 9818 | `b081d0c` | 49,501 | 159 | 1,012 | 2,663 | 0 | 419 | 0.3 |
| | | `3b048bb` | 49,510 | 194 | 1,190 | 3,934 | 0 | 412 | 0.6 |

A share over 0.01% is in bold. Every failure was a refusal as `overloaded`, but for 12 aborts as `shard_unavailable` on seed 9816.

An earlier commit of the same fixes, `40737a5`, ran alone on the seeds 9801 to 9803. Healthy, its p99 was 566, 227 and 194 ms. Under `colluders` it was 424, 818 and 485 ms, with a longest wait of 3.2 s.
None of those six runs had a failure. Its runs under `liars` are those that showed T22.

## Again, with the fixes for T22, in turn with `b081d0c`

**Healthy, the later code carries 50,000 transfers a second with no failure. Under `liars` it failed over 0.01% in four of six runs, and `b081d0c` in five.**
The later code has the fixes that followed `2a27bc5`, up to those of W20 and L17, and all of [T22's](../bugs/t22-refusals-under-liars.md).
The commands, the size and the kind of machine were as above, but both were built without LTO and with 16 codegen units. No run had a violation, and none is left out.

| Faults | Seed | Code | Committed/s | p50 | p99 | Longest | Failed in a million | Replica µs | Stolen |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| None | 9861 | `b081d0c` | 49,072 | 265 | 1,023 | 3,087 | 6 | 342 | 5.0 |
| | | Later | 49,534 | 189 | 772 | 1,836 | 0 | 324 | 5.1 |
| | 9862 | `b081d0c` | 49,505 | 116 | 358 | 1,195 | 0 | 349 | 3.2 |
| | | Later | 49,505 | 101 | 268 | 554 | 0 | 381 | 0.9 |
| | 9863 | `b081d0c` | 49,566 | 112 | 322 | 679 | 0 | 358 | 2.6 |
| | | Later | 49,566 | 119 | 347 | 873 | 0 | 358 | 2.4 |
| `liars` | 9861 | `b081d0c` | 44,621 | 1,656 | Never | 7,799 | **28,525** | 412 | 4.9 |
| | | Later | 43,057 | 2,035 | Never | 7,499 | **34,620** | 424 | 4.0 |
| | 9862 | `b081d0c` | 43,245 | 1,813 | Never | 8,509 | **48,009** | 401 | 5.2 |
| | | Later | 48,092 | 1,216 | Never | 6,425 | **12,041** | 386 | 2.8 |
| | 9863 | `b081d0c` | 49,321 | 347 | 2,223 | 4,466 | **2,447** | 384 | 2.3 |
| | | Later | 49,322 | 221 | 1,384 | 4,147 | **365** | 411 | 0.9 |
| | 9864 | `b081d0c` | 49,344 | 239 | 1,633 | 4,611 | 20 | 412 | 1.0 |
| | | Later | 49,085 | 245 | 1,389 | 4,069 | 34 | 416 | 0.9 |
| | 9865 | `b081d0c` | 49,460 | 248 | 1,795 | 4,297 | **2,521** | 421 | 0.6 |
| | | Later | 48,002 | 304 | 2,660 | 6,381 | **3,890** | 450 | 0.1 |
| | 9866 | `b081d0c` | 49,165 | 259 | 1,713 | 4,038 | **1,381** | 423 | 0.6 |
| | | Later | 49,432 | 286 | 1,115 | 3,577 | 0 | 439 | 0.3 |

Over 100 in a million is in bold. Every failure was a refusal as `overloaded`, but for aborts as `shard_unavailable` under `liars`: 10 of `b081d0c`'s on seed 9862, and 22 and 2 of the later code's on seeds 9861 and 9865.

- **The host was busy, and took more from `b081d0c` in most turns**, so these runs show neither a gain nor a loss. While it took 2.8 to 5.2 cores, both failed 1 to 5% under `liars`.
- A busy host does not explain every failure: the later code failed 0.39% on seed 9865, when the host took 0.1 cores.
- Under `liars` no run of either kept p99 under 1 s. The longest wait of all was 8.5 s, against the promise of 10 s.
- On the three seeds under `liars` where the host took at most one core from both, the later code's replicas spent 1, 7 and 4% more CPU. In the two healthy turns where it took about as much from both, they spent 5% less and the same.

## The later code alone, with restarts

**Both runs under `colluders-and-restarts` broke the promise of 10 s**: 6 and 5 transfers were `late`, and the runs failed 10.9 and 4.5%. There was no other kind of violation.
The code is that of the series above, with further fixes for T24 and L17, and was built and run in the same way, with `--faults` as below. None of the runs is left out.

| Faults | Seed | Committed/s | p50 | p99 | Longest | Refused as `overloaded` | Aborted as `shard_unavailable` | Replica µs | Stolen | Violations |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `leader-churn` | 9871 | 49,469 | 125 | 579 | 1,788 | 0 | 0 | 400 | 0.9 | 0 |
| `colluders-and-restarts` | 9871 | 39,807 | 1,158 | Never | **11,107** | 107,280 | 2,008 | 540 | 0.7 | **6** |
| | 9873 | 43,397 | 593 | Never | **10,627** | 44,059 | 844 | 515 | 0.2 | **5** |
| `amnesia` | 9872 | 47,278 | 240 | 1,746 | 3,768 | 163 | 0 | 456 | 0.1 | 0 |
| `blackout` | 9872 | 44,318 | 934 | Never | 7,900 | 96,434 | 253 | 470 | 0.1 | 0 |

Each run offered about a million transfers. The cause was not looked for, and no older commit ran beside these, so they do not show which change brought this, if any did.
[At `d58d38e`](one-machine.md), one run of 30 s under `colluders-and-restarts` had no failure, and a longest wait of 4.1 s.
[T25](../bugs/t25-colluders-and-restarts.md) has the later runs that found the cause, and those after its fix.

## All the fixes, at `1f6e2cb8`, in turn with `a315713`

**`1f6e2cb8` carries 50,000 transfers a second with no failure when healthy, and under `leader-churn` and `liars`. Where replicas restart it fails more than `a315713`**:
2.2 and 0.87% under `colluders-and-restarts`, against at most 0.003%, and 5.7 and 12.6% under `blackout`, against 5.1 and 7.1%.
No run had a violation, and none is left out. The size and the kind of machine were as above. Both were built without link-time optimization and with 16 codegen units, and each ran its own lab.

    export CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 CARGO_PROFILE_RELEASE_DEBUG=false
    cargo build --release --locked
    scripts/measure NAME --seed S --seconds 20 --within 110 --faults SCHEDULE    # no --faults when healthy

| Faults | Seed | Commit | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Stolen | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 9901 | `a315713` | 49,446 | 91 | 273 | 697 | 0 | 388 | 0.6 | 0 |
| | | `1f6e2cb8` | 49,446 | 78 | 215 | 530 | 0 | 396 | 0.0 | 0 |
| | 9902 | `a315713` | 49,533 | 112 | 409 | 921 | 0 | 376 | 1.3 | 0 |
| | | `1f6e2cb8` | 49,533 | 98 | 286 | 715 | 0 | 399 | 0.3 | 0 |
| `leader-churn` | 9901 | `a315713` | 49,446 | 69 | 215 | 517 | 0 | 384 | 0.0 | 0 |
| | | `1f6e2cb8` | 49,446 | 83 | 386 | 877 | 0 | 394 | 0.0 | 0 |
| | 9902 | `a315713` | 49,533 | 76 | 237 | 606 | 0 | 393 | 0.1 | 0 |
| | | `1f6e2cb8` | 49,533 | 105 | 355 | 1,182 | 0 | 404 | 0.1 | 0 |
| `liars` | 9901 | `a315713` | 49,446 | 165 | 802 | 2,226 | 0 | 436 | 0.0 | 0 |
| | | `1f6e2cb8` | 49,381 | 181 | 825 | 2,826 | 0 | 436 | 0.0 | 0 |
| | 9902 | `a315713` | 49,493 | 220 | 990 | 2,431 | 0 | 430 | 0.3 | 0 |
| | | `1f6e2cb8` | 49,533 | 268 | 1,130 | 3,991 | 0 | 435 | 0.0 | 0 |
| `colluders-and-restarts` | 9901 | `a315713` | 48,631 | 158 | 1,577 | 4,083 | 0.0015% | 468 | 0.0 | 0 |
| | | `1f6e2cb8` | 46,151 | 455 | Never | 7,651 | **2.2071%** | 520 | 0.1 | 0 |
| | 9902 | `a315713` | 49,359 | 191 | 2,149 | 5,456 | 0.0029% | 466 | 0.1 | 0 |
| | | `1f6e2cb8` | 45,725 | 389 | 4,669 | 7,990 | **0.8740%** | 488 | 0.1 | 0 |
| `amnesia` | 9901 | `a315713` | 49,251 | 150 | 903 | 1,887 | 0 | 414 | 0.0 | 0 |
| | | `1f6e2cb8` | 48,460 | 213 | 1,268 | 2,541 | 0 | 439 | 0.1 | 0 |
| | 9902 | `a315713` | 47,719 | 306 | 1,669 | 3,324 | 0.0070% | 452 | 0.9 | 0 |
| | | `1f6e2cb8` | 48,078 | 379 | 1,751 | 3,504 | **0.0564%** | 441 | 0.6 | 0 |
| `blackout` | 9901 | `a315713` | 46,935 | 500 | Never | 6,375 | **5.0796%** | 421 | 0.0 | 0 |
| | | `1f6e2cb8` | 46,628 | 191 | Never | 7,231 | **5.6965%** | 428 | 0.0 | 0 |
| | 9902 | `a315713` | 46,038 | 890 | Never | 6,795 | **7.0533%** | 439 | 0.1 | 0 |
| | | `1f6e2cb8` | 41,932 | 1,451 | Never | 8,828 | **12.5512%** | 499 | 0.2 | 0 |

A share over 0.01% is in bold. A p99 of "never" means that over 1% failed. Every failure was a refusal as `overloaded`, but for aborts as `shard_unavailable`:
40 and 20 of `1f6e2cb8`'s under `colluders-and-restarts`, and under `blackout` 204 and 584 of `a315713`'s and 127 and 1,168 of `1f6e2cb8`'s.

- **Healthy, the fixes cost 2 and 6% more replica CPU.** The host took more from `a315713` in both turns, so the lower latencies of `1f6e2cb8` do not show a gain.
- Under `leader-churn` they cost 3% more CPU, and p99 was 1.8 and 1.5 times that of `a315713`.
- Under `liars` the CPU was within about 1%, but the longest wait was 1.3 and 1.6 times as long, and one p99 was over 1 s. Two runs with no failure do not close [T22](../bugs/t22-refusals-under-liars.md).
- **The fixes cost most under `colluders-and-restarts`**: the failures, which are part of T22, 11 and 5% more CPU, and longest waits of 7.7 and 8.0 s, against 4.1 and 5.5 s.
- Under `amnesia` both of `1f6e2cb8`'s runs had a p99 over 1 s, and one of `a315713`'s. One refused 0.056%, against 0.007%. The cause was not looked for.
- `blackout` kills every replica while the load goes on, so both commits refuse much. On seed 9902, `1f6e2cb8` failed 1.8 times as many and spent 14% more CPU. That was not traced either.
- The longest wait of all was 8.8 s, against the promise of 10 s. Two runs of each cannot tell a small change from noise, and the colluders choose their strategies by the date, so a seed does not repeat their run.

### Held to 20 cores

**With too little CPU, `1f6e2cb8` refused 2.2 and 4.5 times as many under `liars` as `a315713`**, and its replicas spent 5 and 9% more CPU. Its one healthy run was the better of the two.
The builds and commands were the same, with `--cores 20`. Every failure was a refusal as `overloaded`, no run kept p99 under 1 s, and none is left out.

| Faults | Seed | Commit | Committed/s | p50 | p99 | Longest | Failed | Replica µs | Stolen | Violations |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 9901 | `a315713` | 47,881 | 688 | 2,063 | 3,577 | 0.0017% | 323 | 0.0 | 0 |
| | | `1f6e2cb8` | 49,033 | 316 | 1,089 | 2,199 | 0 | 310 | 0.0 | 0 |
| `liars` | 9901 | `a315713` | 47,846 | 598 | 2,060 | 3,912 | **0.1913%** | 325 | 0.0 | 0 |
| | | `1f6e2cb8` | 46,456 | 1,040 | 3,088 | 6,788 | **0.4285%** | 342 | 0.0 | 0 |
| | 9902 | `a315713` | 48,324 | 661 | 2,242 | 4,396 | **0.2553%** | 320 | 0.0 | 0 |
| | | `1f6e2cb8` | 46,117 | 1,137 | Never | 5,891 | **1.1452%** | 349 | 0.0 | 0 |

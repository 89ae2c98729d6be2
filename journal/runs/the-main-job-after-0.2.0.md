# What the fixes after 0.2.0 cost the main job

**Finding.** No transfer failed, and no answer was wrong, in any of 18 runs. The replicas' CPU is unchanged. **The healthy p99 rose by 62 to 102 ms, and that under `amnesia` by 142 to 294 ms.**

**Status.** A record of runs of `d76f339e`, in turn with 0.2.0, which is `390b6090`. Some fixes came later.

Each is `scripts/measure NAME --seed SEED --faults FAULTS`, on a plain release build and an otherwise idle machine of 32 cores: 40 shards at 50,000 transfers a second for 20 s, from a cold start. The host took at most 0.1 cores.
A cell has seeds 9901, 9902 and 9903. The load went through pooled clients, so these runs do not show what [a gateway's syncs](../decisions/no-answer-before-its-header.md) cost.

| Faults | Version | Median, ms | p99, ms | Longest, ms | Replicas' µs a transfer |
|---|---|---|---|---|---|
| None | 0.2.0 | 70 / 68 / 69 | 196 / 218 / 224 | 411 / 422 / 468 | 376 / 354 / 355 |
| | Fixed | 70 / 70 / 67 | 258 / 320 / 306 | 558 / 605 / 614 | 376 / 356 / 346 |
| `colluders-and-restarts` | 0.2.0 | 142 / 113 / 117 | 1,154 / 584 / 1,467 | 4,869 / 1,535 / 4,404 | 455 / 435 / 435 |
| | Fixed | 134 / 139 / 130 | 734 / 750 / 667 | 2,323 / 1,699 / 1,823 | 441 / 435 / 435 |
| `amnesia` | 0.2.0 | 152 / 141 / 140 | 895 / 750 / 785 | 1,839 / 1,728 / 1,544 | 427 / 403 / 401 |
| | Fixed | 174 / 167 / 155 | 1,037 / 1,044 / 1,052 | 2,188 / 2,390 / 2,098 | 418 / 409 / 407 |

## Which fix costs that is not known

Two more sets of healthy runs, each on a machine of its own, put one commit in turn with its parent. None failed a transfer or had a violation.

| Change | p99 before, ms | p99 after, ms |
|---|---|---|
| [The log's seal](../bugs/l36-a-seal-for-the-last-write.md), `aa92b50f` | 217 / 209 / 232 | 190 / 191 / 208 |
| [Witnesses at every start](../bugs/l26-a-quick-restart-heeds-witnesses.md), `aa0abebf` | 248 / 233 / 241 | 223 / 423 / 197 |

We had guessed the seal, which adds a write to every sync. That was wrong. The second set shows neither way, and its runs differ by more than the rise that is to be explained.

## The fixes of seats, dates and the council add nothing to it

`85764f7d` ran in turn with `04aafbe3`, three times, with seed 52101 healthy and 52102 under `amnesia`. None of the 12 runs failed a transfer or had a violation.

| Faults | Commit | p99, ms | Longest, ms | Replicas' µs a transfer |
|---|---|---|---|---|
| None | `04aafbe3` | 226 / 258 / 229 | 530 / 552 / 501 | 371 / 342 / 341 |
| | `85764f7d` | 208 / 222 / 200 | 519 / 605 / 419 | 353 / 359 / 353 |
| `amnesia` | `04aafbe3` | 1,390 / 1,065 / 973 | 2,552 / 2,020 / 1,947 | 442 / 411 / 401 |
| | `85764f7d` | 833 / 1,077 / 932 | 1,802 / 2,158 / 2,186 | 404 / 415 / 408 |

## T30's fix may lengthen the tail among colluders

`cf9ba9cb`, which has it, ran in turn with `04aafbe3` under `colluders-and-restarts`, on seed 52103. No run failed a transfer or had a violation. The host took up to 0.6 cores in the first pair.

| Commit | Median, ms | p99, ms | Longest, ms |
|---|---|---|---|
| `04aafbe3` | 163 / 118 / 111 | 1,225 / 560 / 665 | 3,672 / 1,528 / 1,930 |
| `cf9ba9cb` | 172 / 125 / 119 | 1,158 / 698 / 753 | 4,026 / 2,123 / 2,562 |

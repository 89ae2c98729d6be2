# The commands and routes, timed on small and large inputs, and the memory for an account

`scripts/time-commands KIND` runs the same steps on a fresh network that is large in one way. All binaries are release builds, on a shared 32-core machine with a load of 40 to 400. Steal was not recorded.
So compare CPU times, and take wall times only as a sign of fixed waits. "Before" is `c33d91dd`, and "after" is `a3ad50a3`.

## What was fixed

The two builds differ by more than these changes, but each row times a path that its own change is on. Rows with three figures are of alternating runs, unless they say otherwise.

| Found | Cause | Change | Before | After |
|---|---|---|---|---|
| `balance`, with 5,000 cooperatives and 100 amendments | Reading the manifest copied and twice sorted all members for each amendment, and a command read it twice. | Epochs [share their lists](../../crates/protocol/src/roster.rs), only keys that moved are checked, and an unchanged file is parsed once. | 719, 556, 454 ms of CPU | 95, 115, 100 ms |
| `archive export --balances-only --live`, with 40 shards | It waited for one shard's pulse after another. So did `verify --live`, `rebuild` and `amend resume`. | All pulses are taken at once. | 20.6, 20.3, 20.8 s | 1.0, 1.1, 1.0 s |
| `upgrade` with nothing to do, with 2 million imported accounts | Opening any replica's folder parsed the whole network's `opening.csv`. | It is parsed only to build genesis. | 3.7 s, one run | 0.02 s, one run |
| Peak memory for an account | See below. | A shipped snapshot is read back in pieces. | 71, 71, 72 bytes | 47, 50, 49, in later runs |

**A wrong guess:** we expected the third change to make restarts cheaper too. Fourteen replicas, restarted seconds after genesis, took 12.0 s of CPU before and 11.6 s after. They may have had no snapshot yet, which we did not check.

## Memory for an account

Each run is `tallyport-lab run --workload clearing --rate 1000 --seconds 5 --shards 1 --cooperatives 10`, once with 500,000 accounts for each cooperative and once with 1,000.
The figure is the difference in `replica_rss_mb_max`, over 4,990,000 accounts. `02298fda` ran beside each. No run had a violation or a failed transfer.

| Build | Seeds | Peak MB, large / small | Bytes for an account |
|---|---|---|---|
| `02298fda` | 71 to 73 | 465 / 60, 465 / 68, 469 / 67 | 81, 80, 81 |
| Before | 71 to 73 | 417 / 60, 421 / 66, 428 / 69 | 71, 71, 72 |
| `02298fda` | 81 to 83 | 463 / 62, 467 / 65, 468 / 66 | 80, 81, 80 |
| After | 81 to 83 | 303 / 68, 315 / 67, 314 / 68 | 47.0, 49.6, 49.3 |

The [ledger takes 24 bytes](../decisions/sparse-accounts.md#memory), and we had taken that for the replica's cost. But a snapshot is built whole, at 24 more, and the replica that shipped it read a second copy back.
The bar of 50 is just met, for consecutive numbers in short runs. Scattered numbers would miss it, and so would a checkpoint that coincides with a shipment. Streaming the snapshot would remove both copies.

**200 million accounts on one machine were not run.** At 310 MB each, 280 replicas need up to 87 GB, which the shared machine could not spare.
The command is `scripts/measure many --accounts-per-cooperative 500000 --rate 1000 --seconds 8`.

## Every step

Each cell is one run: wall / CPU of the command or the gateway, in ms. Networks have 2 shards, but for the last. That column is of "after", and the others of "before".
The third and the last had their data in memory, so their syncs were free. The others ran at the lowest priority.

| Step | After 60,000 lines of payroll | 5 million random accounts | 1 million transfers | 87,226 open reservations | 40 shards |
|---|--:|--:|--:|--:|--:|
| `dev, new, until ready` | 2815 / 86 | 23548 / 11547 | 1292 / 41 | 10982 / 87 | 5865 / 3027 |
| `key` | 23 / 13 | 14 / 7 | 7 / 6 | 6 / 5 | 5 / 4 |
| `completions bash` | 44 / 18 | 11 / 6 | 9 / 8 | 11 / 7 | 34 / 32 |
| `status` | 673 / 30 | 629 / 16 | 530 / 16 | 659 / 14 | 746 / 173 |
| `balance 1:7` | 16 / 7 | 12 / 8 | 14 / 9 | 15 / 9 | 24 / 23 |
| `audit` | 155 / 62 | 1021 / 564 | 291 / 262 | 294 / 99 | 104 / 155 |
| `transfer (2 legs)` | 150 / 15 | 106 / 15 | 39 / 13 | 67 / 14 | 236 / 19 |
| `lookup (2 legs)` | 28 / 8 | 19 / 9 | 12 / 10 | 28 / 11 | 17 / 16 |
| `retry (2 legs)` | 559 / 14 | 554 / 11 | 549 / 13 | 312 / 10 | 432 / 19 |
| `return --reason AM09 2:0 (2 legs)` | 408 / 15 | 115 / 14 | 725 / 215 | 123 / 37 | 133 / 31 |
| `verify (2 legs)` | 35 / 6 | 9 / 7 | 7 / 6 | 28 / 25 | 17 / 16 |
| `transfer (1000 legs)` | 146 / 19 | 118 / 15 | 81 / 16 | 157 / 42 | 194 / 24 |
| `lookup (1000 legs)` | 19 / 10 | 28 / 11 | 11 / 10 | 55 / 27 | 53 / 52 |
| `retry (1000 legs)` | 505 / 15 | 537 / 12 | 561 / 14 | 464 / 18 | 474 / 43 |
| `return --reason AM09 2:0 (1000 legs)` | 251 / 15 | 42 / 15 | 610 / 228 | 92 / 18 | 56 / 48 |
| `verify (1000 legs)` | 13 / 7 | 8 / 6 | 8 / 7 | 8 / 7 | 22 / 21 |
| `account open 1:1234567890` | 73 / 15 | 55 / 12 | 55 / 26 | 75 / 12 | 22 / 19 |
| `account freeze 1:1234567890` | 73 / 10 | 45 / 12 | 68 / 40 | 67 / 13 | 64 / 20 |
| `account unfreeze 1:1234567890` | 91 / 12 | 44 / 12 | 55 / 32 | 127 / 20 | 46 / 18 |
| `account close 1:1234567890` | 110 / 10 | 62 / 12 | 56 / 35 | 60 / 14 | 60 / 18 |
| `reservation make` | 112 / 15 | 89 / 14 | 79 / 32 | 75 / 16 | 138 / 18 |
| `reservation show` | 402 / 10 | 665 / 11 | 575 / 30 | 398 / 19 | 451 / 19 |
| `reservation accept` | 194 / 13 | 143 / 16 | 92 / 40 | 240 / 40 | 162 / 34 |
| `reservation reject` | 283 / 17 | 77 / 14 | 92 / 14 | 312 / 28 | 143 / 33 |
| `reservation notices 2` | 530 / 10 | 382 / 12 | 383 / 31 | 363 / 18 | 425 / 20 |
| `statement 2` | 592 / 29 | 413 / 12 | 616 / 29 | 518 / 13 | 487 / 27 |
| `statement 2:0` | 541 / 11 | 422 / 11 | 434 / 69 | 525 / 13 | 468 / 21 |
| `prove-credit 2 1 --out c` | 91 / 14 | 11 / 9 | 33 / 31 | 59 / 23 | 19 / 18 |
| `transfer --csv (999) --dry-run` | 13 / 6 | 14 / 10 | 28 / 26 | 72 / 43 | 11 / 10 |
| `transfer --csv (999)` | 1715 / 123 | 425 / 24 | 2971 / 660 | 819 / 60 | 884 / 31 |
| `transfer --csv (999) again` | 60 / 25 | 13 / 10 | 8 / 8 | 13 / 12 | 21 / 21 |
| `transfer --csv (3) --line-by-line --dry-run` | 9 / 4 | 7 / 5 | 6 / 5 | 30 / 10 | 7 / 6 |
| `transfer --csv (3) --line-by-line` | 1244 / 63 | 625 / 21 | 2981 / 597 | 734 / 21 | 688 / 30 |
| `transfer --csv (3) --line-by-line again` | 47 / 19 | 20 / 9 | 9 / 7 | 35 / 8 | 18 / 17 |
| `gateway, until ready` | 343 / 105 | 184 / 78 | 27 / 38 | 5262 / 164 | 32 / 38 |
| `GET /healthz` | 23 / 11 | 3 / 1 | 2 / 3 | 13 / 1 | 4 / 1 |
| `GET /readyz` | 1033 / 111 | 1091 / 9 | 1011 / 35 | 904 / 6 | 868 / 7 |
| `GET /metrics` | 2 / 1 | 6 / 1 | 1 / 1 | 11 / 1 | 3 / 1 |
| `GET /openapi.json` | 5 / 1 | 1 / 0 | 2 / 1 | 6 / 1 | 2 / 1 |
| `GET /v1/network` | 4 / 1 | 2 / 1 | 2 / 1 | 8 / 1 | 4 / 3 |
| `GET /v1/accounts/1:7` | 5 / 2 | 2 / 1 | 7 / 1 | 18 / 1 | 2 / 1 |
| `POST /v1/transfers (2 legs)` | 73 / 5 | 20 / 3 | 84 / 3 | 43 / 3 | 144 / 4 |
| `GET /v1/transfers/{id} (2 legs)` | 10 / 1 | 3 / 1 | 1 / 1 | 6 / 0 | 1 / 1 |
| `GET /v1/receipts/{id} (2 legs)` | 2 / 0 | 3 / 0 | 1 / 1 | 7 / 1 | 2 / 1 |
| `GET /v1/entries/progress` | 495 / 57 | 364 / 2 | 558 / 3 | 273 / 3 | 464 / 3 |
| `GET /v1/entries/{cursor}/proof (2 legs)` | 3 / 1 | 1 / 0 | 1 / 1 | 2 / 1 | 2 / 1 |
| `POST /v1/returns (2 legs)` | 174 / 18 | 119 / 3 | 26 / 5 | 119 / 5 | 32 / 4 |
| `POST /v1/transfers (1000 legs)` | 120 / 30 | 86 / 3 | 59 / 3 | 132 / 3 | 164 / 11 |
| `GET /v1/transfers/{id} (1000 legs)` | 7 / 2 | 1 / 1 | 3 / 1 | 1 / 1 | 2 / 1 |
| `GET /v1/receipts/{id} (1000 legs)` | 8 / 2 | 1 / 0 | 4 / 1 | 8 / 0 | 2 / 1 |
| `GET /v1/entries/{cursor}/proof (1000 legs)` | 13 / 1 | 2 / 1 | 2 / 1 | 8 / 1 | 2 / 1 |
| `POST /v1/returns (1000 legs)` | 113 / 3 | 33 / 2 | 27 / 3 | 47 / 2 | 21 / 3 |
| `GET /v1/feed (first event)` | 15 / 4 | 2 / 1 | 4 / 4 | 2 / 1 | 3 / 1 |
| `GET /v1/accounts/1:7/statement` | 7 / 1 | 2 / 1 | 23 / 21 | 6 / 1 | 4 / 2 |
| `POST /v1/transfers/batch (1)` | 70 / 2 | 54 / 2 | 64 / 3 | 76 / 3 | 10 / 2 |
| `POST /v1/transfers/batch (1000)` | 217 / 27 | 117 / 27 | 111 / 26 | 136 / 28 | 222 / 36 |
| `POST /v1/transfers (joint)` | 26 / 2 | 12 / 3 | 4 / 2 | 30 / 3 | 5 / 3 |
| `POST /v1/signatures` | 6 / 0 | 1 / 0 | 1 / 1 | 3 / 1 | 1 / 1 |
| `POST /v1/transfers/{id}/signatures` | 137 / 5 | 68 / 3 | 72 / 4 | 118 / 3 | 105 / 4 |
| `POST /v1/accounts/1:9876543210/open` | 89 / 2 | 43 / 2 | 41 / 2 | 48 / 2 | 25 / 2 |
| `POST /v1/accounts/1:9876543210/freeze` | 75 / 1 | 30 / 2 | 30 / 2 | 49 / 1 | 55 / 2 |
| `POST /v1/accounts/1:9876543210/unfreeze` | 63 / 1 | 39 / 2 | 32 / 2 | 41 / 1 | 52 / 2 |
| `POST /v1/accounts/1:9876543210/close` | 63 / 1 | 36 / 1 | 34 / 2 | 38 / 1 | 52 / 3 |
| `GET /v1/account-changes/{id}` | 12 / 0 | 2 / 1 | 1 / 0 | 1 / 0 | 1 / 1 |
| `POST /v1/reservations` | 91 / 2 | 21 / 1 | 38 / 2 | 64 / 2 | 79 / 3 |
| `GET /v1/reservations/{id}` | 11 / 1 | 2 / 1 | 2 / 1 | 26 / 2 | 3 / 2 |
| `POST /v1/reservations/{id}/accept` | 193 / 5 | 95 / 2 | 105 / 6 | 147 / 3 | 116 / 3 |
| `POST /v1/reservations/{id}/reject` | 148 / 2 | 100 / 2 | 117 / 2 | 152 / 2 | 112 / 2 |
| `GET /v1/notices` | 1 / 1 | 2 / 1 | 3 / 1 | 11 / 5 | 3 / 2 |
| `GET /v1/transfers/{id} (a 404)` | 53 / 8 | 7 / 3 | 3 / 2 | 12 / 3 | 4 / 3 |
| `GET /v1/lapses/{id} (a 404)` | 16 / 0 | 2 / 0 | 1 / 0 | 1 / 0 | 1 / 1 |
| `GET /v1/reservations/{id} (a 404)` | 584 / 3 | 541 / 5 | 529 / 5 | 556 / 5 | 364 / 6 |
| `console, until ready` | 16 / 8 | 10 / 6 | 10 / 8 | 9 / 8 | 25 / 23 |
| `archive verify` | 1428 / 840 | 1004 / 883 | 2746 / 4473 | 6639 / 3782 | 1501 / 1350 |
| `archive verify --live` | 4969 / 833 | 4088 / 1615 | 4459 / 6221 | 6829 / 3114 | 2376 / 1631 |
| `archive export --out all` | 3545 / 1302 | 5151 / 4600 | 16777 / 19870 | 2898 / 2583 | 2445 / 2014 |
| `archive prune` | 1274 / 507 | 1330 / 1232 | 2858 / 2780 | 2583 / 1932 | 1975 / 1718 |
| `archive export --cooperative 2 --out one` | 599 / 381 | 747 / 727 | 1094 / 1587 | 1347 / 1020 | 123 / 130 |
| `archive export --balances-only --live --out balances` | 1138 / 39 | 7563 / 4819 | 1303 / 150 | 1328 / 109 | 1062 / 532 |
| `amend show` | 39 / 13 | 31 / 12 | 18 / 14 | 42 / 10 | 24 / 23 |
| `amend keygen new.key` | 20 / 6 | 12 / 8 | 7 / 5 | 22 / 6 | 6 / 5 |
| `amend admit-cooperative --accounts 10` | 279 / 33 | 134 / 36 | 85 / 28 | 226 / 29 | 502 / 351 |
| `amend suspend 5` | 265 / 28 | 114 / 34 | 86 / 32 | 250 / 33 | 470 / 324 |
| `amend reinstate 5` | 252 / 34 | 110 / 32 | 87 / 30 | 255 / 34 | 442 / 307 |
| `amend replace-key 5` | 244 / 32 | 120 / 37 | 97 / 38 | 296 / 37 | 478 / 335 |
| `amend rekey 6` | 108 / 18 | 97 / 17 | 84 / 22 | 122 / 22 | 88 / 34 |
| `amend limits 1 --issued 100` | 179 / 30 | 120 / 34 | 89 / 35 | 177 / 35 | 455 / 309 |
| `amend issue 1:7=1` | 67 / 12 | 25 / 14 | 33 / 16 | 57 / 13 | 24 / 21 |
| `amend redeem 1:7=1` | 100 / 13 | 44 / 15 | 47 / 15 | 81 / 16 | 73 / 21 |
| `amend auditor` | 320 / 33 | 138 / 37 | 95 / 30 | 202 / 35 | 480 / 317 |
| `amend agent` | 210 / 37 | 107 / 37 | 97 / 36 | 337 / 39 | 467 / 339 |
| `amend currency EUR` | 357 / 39 | 116 / 34 | 94 / 34 | 296 / 33 | 444 / 312 |
| `amend rules --retention-days 4000 --propose p` | 104 / 22 | 41 / 21 | 27 / 22 | 95 / 20 | 133 / 130 |
| `amend sign p` | 45 / 15 | 48 / 15 | 16 / 13 | 16 / 11 | 28 / 27 |
| `amend submit p` | 232 / 30 | 104 / 30 | 88 / 35 | 181 / 29 | 422 / 299 |
| `amend give-up` | 166 / 29 | 114 / 35 | 89 / 33 | 223 / 33 | 337 / 282 |
| `deploy probe --dir tallyport-dev` | 33 / 14 | 17 / 14 | 20 / 15 | 33 / 13 | 199 / 179 |
| `amend replace-replica 0-6` | 1471 / 83 | 2697 / 104 | 1700 / 91 | 2133 / 86 | 1441 / 665 |
| `amend timing --leader-timeout-ms 660` | 343 / 56 | 184 / 43 | 95 / 40 | 296 / 35 | 413 / 280 |
| `dev, again, until ready` | 1509 / 29 | 6596 / 42 | 1981 / 30 | 1450 / 24 | 2577 / 315 |
| `upgrade` | 140 / 57 | 7954 / 7668 | 59 / 53 | 96 / 47 | 3111 / 3084 |
| `archive rebuild (all shards)` | 1726 / 694 | 1238 / 1075 | 3114 / 3044 | 2391 / 2113 | 2528 / 2450 |
| `archive seed 1-1` | 1448 / 684 | 2786 / 2530 | 4762 / 4659 | 2424 / 2181 | 140 / 136 |

| Other steps, before | Small | Large |
|---|--:|--:|
| A payroll line by line, of 5,000 and 50,000 lines | 2914 / 216 | 22341 / 1949 |
| The same again, with nothing left to pay | 125 / 64 | 1460 / 811 |
| 5,000 lines with `--receipts` | 9538 / 2247 | |
| `GET /v1/reservations/{id}` at a restarted gateway: the newest and the oldest of 87,226 | 21 / 15 | 854 / 123 |
| `deploy plan`, for 1 shard with 4 cooperatives and for 40 with 5,000 | 8 / 5 | 17 / 13 |
| `deploy keygen` for all cooperatives | 5 / 4 | 220 / 168 |
| `deploy assemble` | 5 / 5 | 203 / 192 |
| `deploy join` | 6 / 4 | 201 / 165 |
| `deploy archive` | 13 / 11 | 94 / 73 |
| `deploy restore` | 5 / 5 | 206 / 183 |
| `deploy restart`, of 1 replica and of 4 | 3426 / 11 | 11667 / 131 |

## What is left

- Whatever needs a pulse waits about 0.5 s on an idle shard, for three heartbeats: `status`, `statement`, `reservation show`, a payroll and `/v1/entries/progress`. `retry` waits as long.
- `archive export` of a million transfers uses little more than one core.
- Each amendment still costs every reader of the manifest its signatures and a few passes over the members.
- Not timed: `amend council`, `format`, `nominate`, `seat`, `address`, `new-replica`, `halt` and `resume`; `archive resume` and `prune --yes`; an `upgrade` with work to do; and commands and routes that are newer than `c33d91dd`.

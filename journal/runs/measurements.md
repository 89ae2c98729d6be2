# Runs at full size on one machine, from `a73090f` to `f7c1861`

**Finding.** With 280 replicas on one 32-core machine, p99 fell to under a third of the first version's, for the same replica
CPU. The aim for CPU was missed. The series are newest first, and each ends with the targets that it missed.

**Status.** A record of runs. They are from before the archive, standing votes and allowances. [Later runs](one-machine.md)
did not reproduce the sustainable rate of 130,000 transfers a second.

**Key numbers.** At `f7c1861` and 50,000 transfers a second, p99 was 201 to 206 ms when healthy and 223 to 227 ms with leaders
killed and paused. Replicas took 347 to 365 µs a transfer, against an aim of 290 µs.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Standing vote*: a shard's yes vote, given in
advance, on credits to its open accounts. *Beat*: the block interval. *Player*: a load generator.

## How they were measured

All of these are 40 shards of 7 replicas with 20 million accounts, offered 50,000 transfers a second.
The 280 replicas and the load shared one virtual machine with 32 cores and one ext4 disk: Intel Xeon for the
latest figures, and AMD EPYC for the earlier ones. The load came from 6 clients, which pool all 400 cooperatives and
bypass the gateway. [Through 400 gateways](../decisions/what-the-figures-hid.md) the figures are much worse.

    cargo build --release
    target/release/tallyport-lab run --out /tmp/o --workload clearing --rate 50000 --seconds 60 --seed S \
        --shards 40 --cooperatives 400 --accounts-per-cooperative 50000   # [--faults NAME]

Latency is in ms, from when a transfer was due. CPU is in µs per transfer, all replicas summed. The
machine has about five cores to spare at this load, so the figures hold only where it has no other
work, and [a slower one](#on-a-full-machine) is full.

## At `f7c1861`, against the baseline and PostgreSQL

Ours and `baseline` ran in turn, for 20 s, on seeds 1941 to 1943. None had a violation or a failure.
[PostgreSQL](../../testing/postgres/README.md) played the same traces straight after. It is one copy with no signatures, and its CPU is its server's.
Its refusals on `hot-merchant`, here and below, [come from our harness](../decisions/a-fair-postgres.md#what-was-still-unfair).

| Run | Version | Committed/s | p50 | p99 | CPU | Client CPU |
|---|---|---|---|---|---|---|
| `clearing` | `f7c1861` | 49,469, 49,420, 49,540 | 58, 60, 58 | **201, 206, 202** | 349, 365, 347 | 69, 73, 70 |
| | `baseline` | 49,448, 49,380, 49,527 | 138, 138, 139 | 656, 656, 658 | 347, 353, 343 | 51, 53, 49 |
| | PostgreSQL | 49,469, 49,420, 49,540 | 2, 2, 2 | 9, 4, 5 | 253, 221, 226 | 35, 31, 32 |
| `hot-merchant` | `f7c1861` | 49,485, 49,429, 49,461 | 58, 58, 58 | **199, 201, 202** | 336, 348, 343 | 66, 69, 69 |
| | `baseline` | 49,400, 49,361, 49,456 | 140, 144, 139 | 660, 667, 656 | 347, 368, 342 | 51, 53, 50 |
| | PostgreSQL | 32,223, 31,459, 29,793 | 2,001 | never: 29 to 34% refused | 331, 337, 354 | 40, 39, 42 |
| `leader-churn` | `f7c1861` | 49,469, 49,420, 49,540 | 60, 59, 60 | **227, 223, 225** | 365, 352, 359 | 72, 69, 73 |
| | `baseline` | 49,385, 49,361, 49,483 | 143, 143, 144 | 769, 778, 776 | 364, 360, 371 | 53, 54, 55 |

So on this machine we have under a third of the baseline's p99, **for the same replica CPU and a third more in the clients**. What a block
no longer costs was spent on more blocks. Given only 19 cores the beat slows, and `clearing` cost 290, 292 and 290 µs, with a p99 of 449, 872 and 1,009 ms.

- **The surge** offers 280,000 a second for 30 s of 60, on seeds 1931 to 1933. 218,000, 224,000 and 218,000 a second committed, and 96,000 to 97,000 in the
  worst second. The longest waits were 7.6, 7.1 and 7.1 s, and latency was normal for good [4 s after each](../decisions/a-log-that-goes-round.md).
  That is a rate in overload. The last that we measured as sustainable is [130,000](#earlier-at-c006061).
- **One shard**, offered 102,000 a second for 60 s, committed 101,012 with a p99 of 321 ms, in one run.
- **Four shards at 100 a second** had a cross-shard median of 51, 48 and 51 ms, in three runs of 30 s side by side. **Idle** for 10 s,
  the 280 replicas took 2.4, 2.3 and 2.4 cores.

## At `8f33bc8`

This differs only in that its snapshots are not compressed. Each run lasted 60 s, these are all of them, and none had a violation.
"Failed" counts what was refused unsent or aborted by the system, and a percentile is "never" where those reach it.

| Run | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `clearing` | 1911 | 49,524 | 61 | **211** | 249 | 384 | 0% | 367 | 72 | 82 |
| | 1912 | 49,489 | 64 | **227** | 285 | 461 | 0% | 379 | 75 | 79 |
| | 1913 | 49,474 | 64 | **228** | 267 | 425 | 0% | 382 | 75 | 81 |
| `hot-merchant` | 1911 | 49,513 | 61 | **211** | 253 | 381 | 0% | 359 | 71 | 89 |
| | 1912 | 49,497 | 61 | **210** | 249 | 390 | 0% | 356 | 71 | 88 |
| | 1913 | 49,504 | 60 | **208** | 247 | 373 | 0% | 354 | 70 | 88 |
| `hot-payer` | 1911 | 49,577 | 60 | **206** | 245 | 378 | 0% | 349 | 69 | 87 |
| | 1912 | 49,485 | 60 | **208** | 247 | 306 | 0% | 355 | 70 | 94 |
| | 1913 | 49,522 | 59 | **206** | 248 | 499 | 0% | 339 | 67 | 89 |
| `leader-churn` | 1911 | 49,524 | 62 | **240** | 310 | 559 | 0% | 371 | 72 | 124 |
| | 1912 | 49,489 | 61 | **237** | 313 | 539 | 0% | 361 | 69 | 118 |
| | 1913 | 49,474 | 60 | **227** | 276 | 585 | 0% | 352 | 68 | 118 |
| `two-down` | 1911 | 49,524 | 59 | **210** | 310 | 800 | 0% | 318 | 70 | 82 |
| | 1912 | 49,489 | 60 | **210** | 270 | 825 | 0% | 323 | 72 | 82 |
| | 1913 | 49,474 | 57 | **199** | 260 | 912 | 0% | 294 | 66 | 79 |
| `liars` | 1911 | 49,524 | 83 | **418** | 591 | 1,435 | 0% | 393 | 69 | 105 |
| | 1912 | 49,489 | 77 | **408** | 597 | 1,494 | 0% | 398 | 67 | 103 |
| | 1913 | 49,474 | 83 | **425** | 615 | 1,553 | 0% | 394 | 70 | 114 |
| `shard-outage` | 1911 | 49,021 | 60 | **never** | never | 20,397 | 1.012% | 356 | 71 | 82 |
| | 1912 | 48,981 | 59 | **never** | never | 20,257 | 1.023% | 347 | 69 | 81 |
| | 1913 | 49,027 | 59 | **248** | never | 20,241 | 0.9% | 344 | 69 | 81 |
| `--flood` | 1911 | 49,524 | 61 | **225** | 299 | 860 | 0% | 357 | 75 | 121 |
| | 1912 | 49,489 | 60 | **220** | 287 | 1,631 | 0% | 355 | 75 | 135 |
| | 1913 | 49,474 | 60 | **216** | 286 | 2,520 | 0% | 354 | 76 | 142 |
| `--surge 5.6` | 1911 | 143,253 | 591 | **never** | never | 6,430 | 12.327% | 124 | 53 | 171 |
| | 1912 | 139,863 | 1,019 | **never** | never | 6,902 | 14.364% | 132 | 57 | 185 |
| | 1913 | 136,047 | 1,426 | **never** | never | 7,205 | 16.71% | 132 | 57 | 176 |
| One shard, 102,000 a second | 1911 | 100,963 | 87 | **417** | 610 | 860 | 0.015% | 43 | 30 | 518 |
| | 1912 | 100,948 | 84 | **353** | 437 | 479 | 0% | 42 | 30 | 496 |
| | 1913 | 100,919 | 68 | **354** | 481 | 595 | 0% | 41 | 29 | 509 |

- **The outage** lasts 20 s. Transfers that avoided its shard had 0.99 to 1.02 times their calmer p99, also on
  accounts with a stuck transfer. Holds at healthy homes ended within 5.1 s, and all was resolved within 0.4 s of its return.
- **The flood** took the neighbours' p99 to 1.14, 1.25 and 1.21 times that of its calmer side, and none of theirs failed.
- **The surge** was normal for good after **13**, 5 and 3 s, which led to the compression.
- **Ten minutes** ran once, at `e1988d6`, on seed 1901 with `--history-mib 96`. p99 by quarter was 204, 210, 205 and 204 ms, and nothing failed.
  The largest replica levelled off at 96 MB of memory, 38 MB of log and its cap of history, and all snapshots together at 3.15 GB. The report
  does not call the largest snapshot level: it read 14, 20, 12 and 23 MB, which we take to be one caught beside its replacement. History takes
  1,190 bytes a transfer, on all replicas.

### What is missed

- **CPU** under `clearing` is 347 to 382 µs, inside the limit of 450 and above the aim of 290. Most of it is
  [for each block](../decisions/cost-of-a-block.md). In an earlier profile, executing took a fifth, signatures a sixth, the sockets a sixth, and the log 7%.
- **Ten minutes** ran once on this log, and not three times. The last three runs were [at `58fb586`](#on-a-full-machine).
- **On a machine that this load fills** a flood can more than double its neighbours' p99, and liars can get over 0.1% refused. On 16 cores, three floods
  gave 1.8, 2.9 and 1.7 times. The [slower machine](#on-the-slower-machine) was not run again.

# Earlier, at `c006061`

Each run lasted 60 s, these are all of them, and none had a violation. "Failed" counts what was refused unsent or aborted by
the system, and a percentile is "never" where those reach it.

| Run | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `clearing` | 1701 | 49,472 | 59 | **206** | 245 | 389 | 0% | 355 | 70 | 84 |
| | 1702 | 49,517 | 58 | **201** | 242 | 440 | 0% | 347 | 66 | 80 |
| | 1703 | 49,568 | 60 | **207** | 247 | 397 | 0% | 363 | 72 | 80 |
| `hot-merchant` | 1701 | 49,497 | 59 | **202** | 242 | 382 | 0% | 345 | 69 | 90 |
| | 1702 | 49,498 | 60 | **205** | 244 | 418 | 0% | 353 | 69 | 91 |
| | 1703 | 49,547 | 59 | **203** | 242 | 472 | 0% | 346 | 69 | 86 |
| `hot-payer` | 1701 | 49,528 | 58 | **202** | 243 | 421 | 0% | 340 | 68 | 86 |
| | 1702 | 49,488 | 60 | **206** | 245 | 394 | 0% | 357 | 71 | 94 |
| | 1703 | 49,572 | 59 | **203** | 242 | 437 | 0% | 344 | 68 | 88 |
| `leader-churn` | 1701 | 49,472 | 59 | **226** | 291 | 573 | 0% | 354 | 67 | 124 |
| | 1702 | 49,517 | 59 | **227** | 297 | 709 | 0% | 349 | 67 | 128 |
| | 1703 | 49,568 | 59 | **225** | 274 | 527 | 0% | 349 | 67 | 122 |
| `two-down` | 1701 | 49,472 | 58 | **203** | 289 | 862 | 0% | 309 | 68 | 78 |
| | 1702 | 49,517 | 58 | **201** | 262 | 788 | 0% | 305 | 68 | 79 |
| | 1703 | 49,568 | 56 | **196** | 251 | 792 | 0% | 288 | 63 | 79 |
| `liars` | 1701 | 49,472 | 77 | **398** | 550 | 1,118 | 0% | 400 | 68 | 109 |
| | 1702 | 49,517 | 75 | **400** | 588 | 1,809 | 0% | 403 | 68 | 131 |
| | 1703 | 49,568 | 72 | **374** | 515 | 2,100 | 0% | 398 | 67 | 98 |
| `shard-outage` | 1701 | 49,044 | 59 | **242** | never | 20,274 | 0.864% | 348 | 70 | 81 |
| | 1702 | 49,042 | 62 | **280** | never | 20,331 | 0.956% | 378 | 75 | 86 |
| | 1703 | 49,004 | 58 | **never** | never | 20,281 | 1.134% | 335 | 67 | 84 |
| `--flood` | 1701 | 49,472 | 62 | **331** | 838 | 2,459 | 0% | 358 | 77 | 152 |
| | 1702 | 49,517 | 62 | **236** | 329 | 3,668 | 0% | 380 | 80 | 149 |
| | 1703 | 49,568 | 59 | **210** | 269 | 1,808 | 0% | 353 | 74 | 130 |
| `--surge 5.6` | 1701 | 137,515 | 804 | **never** | never | 8,885 | 15.778% | 130 | 56 | 170 |
| | 1702 | 137,985 | 1,104 | **never** | never | 7,298 | 15.515% | 134 | 57 | 182 |
| | 1703 | 136,448 | 1,142 | **never** | never | 8,556 | 16.509% | 131 | 57 | 176 |
| One shard, 102,000 a second | 1701 | 101,018 | 69 | **364** | 469 | 552 | 0% | 40 | 28 | 502 |
| | 1702 | 100,880 | 76 | **463** | 733 | 799 | 0.06% | 41 | 29 | 525 |
| | 1703 | 100,934 | 68 | **334** | 407 | 452 | 0% | 40 | 28 | 529 |

- **The outage** lasts 20 s. Transfers that avoided its shard had 0.99 to 1.02 times their calmer p99, also on
  accounts with a stuck transfer. Holds at healthy homes ended within 5.1 s, and all was resolved within 0.4 s of its return.
- **The flood** took the neighbours' p99 to **2.62**, 1.29 and 1.18 times that of its calmer side. In the first, the whole
  network's median tripled for two seconds, 21 s into the flood.
- **The highest sustainable rate** is about 130,000 a second. Two runs of 20 s, shortly before this commit, had 1.1 and 0.008% refused.
- **The surge** offers 280,000 a second for 30 s. 218,000, 216,000 and 214,000 a second committed, and 89,000 to 97,000 in the
  worst second. A fifth of those commits cross shards, against 30% of the load. p99 was first back within twice the usual after
  6, 6 and 4 s, but **stayed there only from 13 s, 6 s and never**: the first run had four more seconds at up to 543 ms, and the third's last two were at 1.6 s.
  Three more surges, with the machine sampled, committed 214,000 to 217,000, with longest waits of 8.3, 9.2 and 7.8 s. **The slow seconds
  follow the disk.** In the first two a write took up to 5 and 9 ms after the surge, instead of 0.2, with a third of the cores idle, and p99
  rose with it: normal from 13 s, and never. In the third writes stayed quick, and p99 was near 240 ms after 6 s. [New blocks](../decisions/a-log-that-goes-round.md) were what slowed it.
- **Four shards at 100 a second** had a cross-shard median of 48, 49 and 51 ms, in three runs side by side. **Idle** for 15 s,
  the 280 replicas took 2.4, 2.5 and 2.5 cores.
- **Ten minutes** were not run again. The replica is as it was [at `58fb586`](#on-a-full-machine).

A series at `ecb0101` was stopped after 17 runs, because one under `liars` had 5 s waits throughout and 0.06% refused. That was
[a bug](../decisions/bugs.md). Its other runs were like those above, and its one surge was normal after 4 s.

### On the slower machine

This second machine has 32 AMD EPYC cores, and 50,000 a second fills it. Two versions ran there in turn, for 30 s.
Against `baseline`, on seeds 9400 to 9402. `ecb0101` lacks the last two changes to the client:

| Run | Version | Committed/s | p99 | Failed | CPU |
|---|---|---|---|---|---|
| `clearing` | `baseline` | 10,256, 22,921, 29,137 | never, 48,188, 22,156 | up to 9.7% | 2,244, 928, 860 |
| | `ecb0101` | 49,495, 49,498, 49,454 | **463, 535, 386** | 0% | 423, 427, 424 |
| `hot-merchant` | `baseline` | 23,061, 28,477, 23,241 | 47,677, never, 46,203 | up to 1.3% | 1,003, 873, 966 |
| | `ecb0101` | 49,483, 49,516, 49,465 | **447, 589, 435** | 0% | 420, 427, 422 |
| `leader-churn` | `baseline` | 19,200, 30,195, 30,931 | 59,151, 20,174, 18,994 | up to 0.4% | 1,075, 841, 815 |
| | `ecb0101` | 49,495, 49,498, 49,454 | **506, 626, 511** | 0% | 419, 424, 420 |

Six of `baseline`'s nine runs had violations, and none of the others. It is far beyond its capacity here, and the host was hardest on its first round.

What [the client's queue](../decisions/a-queue-in-the-client.md) changed there, on seeds 9500 to 9502. There were two series, and no violation:

| | `b6859b9` | `ecb0101` | `b6859b9` again | `c006061` |
|---|---|---|---|---|
| `liars`: failed, % | 2.0, 2.4, 0.41 | 0.26, 0.05, 0.57 | 0.74, 0.51, 0.64 | **0.01, 0.17, 0.13** |
| Its p99 | never, never, 1,397 | 1,841, 1,532, 2,105 | 2,157, 1,552, 1,764 | **1,187, 1,734, 1,524** |
| `--flood`: neighbours' transfers failed, of 53,000 | 0, 33, 0 | 1,819, 30, 8,433 | 97, 0, 0 | **709, 0, 14** |
| Their p99, to its calmer side | 1.9, 3.0, 2.6 | never, 2.8, never | 4.7, 3.0, 2.7 | **never, 3.0, 2.5** |
| `--surge 5.6`: thousands committed a second | 101, 118, 117 | 106, 114, 122 | 102, 120, 105 | **111, 114, 131** |
| Its longest wait, s | 9.5, 9.4, 7.7 | 8.6, 8.1, 8.2 | 8.7, 7.4, 8.0 | **8.8, 8.4, 8.8** |

The gain under liars is clear. In a surge it is not: the queue took 3 s off the longest wait on 18 cores, and here, where the
player itself is short of CPU, it is within the old client's range.

### What was missed then

- **After a surge** latency was not normal for good within 10 s, in four runs of six.
- **A flood** took its neighbours' p99 to 2.6 times in one run of three, against 2. On the slower machine it is 2.5 times or more.
- **Liars** on the slower machine fail up to 0.17%, against 0.1%.
- **CPU** under `clearing` is 347 to 363 µs, inside the limit of 450 and above the aim of 290. Most of it is
  [for each block](../decisions/cost-of-a-block.md). In a profile, executing takes a fifth, signatures a sixth, the sockets a sixth, and the log 7%.

# Earlier, at `58fb586`

Each run lasted 60 s, and these are all of them. **The machine's speed [varies](../decisions/waiting-for-a-core.md) by a
factor of two with its host's other tenants**, which the clients' CPU shows: 49 µs in the quickest minute, and 95 in
the slowest. That explains most of the spread between seeds. "Failed" counts what was refused unsent or aborted by the system, and
a percentile is "never" where those reach it. One run had a violation: the second surge.

| Run | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `clearing` | 1401 | 49,508 | 90 | **344** | 407 | 581 | 0% | 380 | 82 | 83 |
|  | 1402 | 49,469 | 67 | **335** | 608 | 1,030 | 0% | 315 | 66 | 81 |
|  | 1403 | 49,530 | 58 | **202** | 242 | 441 | 0% | 346 | 72 | 82 |
| `hot-merchant` | 1401 | 49,484 | 98 | **389** | 798 | 1,315 | 0.012% | 407 | 89 | 93 |
|  | 1402 | 49,524 | 52 | **187** | 218 | 308 | 0% | 237 | 49 | 86 |
|  | 1403 | 49,533 | 58 | **200** | 239 | 319 | 0% | 328 | 68 | 88 |
| `hot-payer` | 1401 | 49,519 | 94 | **346** | 415 | 660 | 0% | 400 | 86 | 97 |
|  | 1402 | 49,529 | 52 | **188** | 219 | 402 | 0% | 236 | 49 | 87 |
|  | 1403 | 49,516 | 58 | **201** | 241 | 330 | 0% | 325 | 67 | 92 |
| `leader-churn` | 1401 | 49,508 | 92 | **378** | 480 | 788 | 0% | 407 | 86 | 124 |
|  | 1402 | 49,469 | 53 | **200** | 266 | 544 | 0% | 258 | 52 | 123 |
|  | 1403 | 49,530 | 61 | **232** | 290 | 628 | 0% | 367 | 74 | 124 |
| `two-down` | 1401 | 49,508 | 88 | **334** | 434 | 877 | 0% | 349 | 84 | 85 |
|  | 1402 | 49,469 | 52 | **189** | 244 | 759 | 0% | 215 | 50 | 83 |
|  | 1403 | 49,530 | 59 | **210** | 304 | 840 | 0% | 323 | 75 | 81 |
| `liars` | 1401 | 49,506 | 104 | **536** | 781 | 1,634 | 0.004% | 378 | 75 | 104 |
|  | 1402 | 49,357 | 136 | **787** | never | 2,575 | 0.226% | 411 | 84 | 106 |
|  | 1403 | 49,530 | 70 | **352** | 458 | 1,011 | 0% | 385 | 66 | 103 |
| `shard-outage` | 1401 | 48,558 | 93 | **never** | never | 20,689 | 1.912% | 413 | 89 | 88 |
|  | 1402 | 48,979 | 52 | **19,841** | never | 20,270 | 0.987% | 241 | 50 | 80 |
|  | 1403 | 48,653 | 61 | **never** | never | 20,696 | 1.765% | 362 | 74 | 98 |
| `--flood` | 1401 | 49,508 | 80 | **320** | 425 | 2,633 | 0% | 378 | 85 | 142 |
|  | 1402 | 49,432 | 100 | **436** | 706 | 10,810 | 0.076% | 407 | 95 | 162 |
|  | 1403 | 49,530 | 60 | **211** | 260 | 986 | 0% | 357 | 77 | 127 |
| `--surge 5.6` | 1401 | 129,012 | 981 | **never** | never | 8,380 | 21.014% | 149 | 60 | 163 |
|  | 1402 | 116,931 | 1,992 | **never** | never | 10,930 | 28.411% | 168 | 69 | 149 |
|  | 1403 | 144,279 | 428 | **never** | never | 7,038 | 11.699% | 129 | 49 | 196 |
| One shard, 102,000 a second | 1401 | 89,890 | 489 | **never** | never | 2,316 | 10.854% | 58 | 44 | 572 |
|  | 1402 | 100,969 | 27 | **125** | 228 | 312 | 0% | 31 | 20 | 467 |
|  | 1403 | 100,885 | 102 | **439** | 755 | 774 | 0.092% | 42 | 29 | 554 |

- **Liars.** All that the second run failed was refused in its second and third seconds, while the load
  started on a slow machine.
- **The outage** lasts 20 s. Transfers that avoided its shard had 0.96 to 1.00 times their calmer p99, also on
  accounts with a stuck transfer. Holds at healthy homes ended within 5.2 s, and all was resolved within 1.1 s of its return.
- **The flood** took the neighbours' p99 to 1.31, 1.21 and 1.08 times that of its calmer side. The 10.8 s is
  no violation, so it was the flooding cooperative's own, which is promised no time.
- **The highest sustainable rate** is about 120,000 a second in a slow minute: for 20 s that had 0.2% refused, all
  in its first second, and a p99 near 1 s. At 150,000, 5.5% was refused. A quick minute was not tried.
- **The surge** offers 280,000 a second for 30 s. 202,000, 175,000 and 233,000 a second committed, and 77,000, 72,000
  and 124,000 in the worst second. p99 was back within twice the usual 4 s or less after its end.
  **In the second, 13 of 7 million transfers took over 10 s**, up to 10.9: [one shard stalled](../decisions/a-machine-that-runs-short.md#what-is-left) as it began.
- **One shard** held 100,000 a second in two runs, and 90,000 in the slowest minute. It keeps the ids of a minute's
  transfers, and at this rate they pass the 150 MB.
- **Four shards at 100 a second** had a cross-shard median of 47, 48 and 50 ms. **Idle**, the 280 replicas took
  2.5, 2.4 and 2.5 cores. These two ran side by side.

### On a full machine

A second 32-core machine, with no other work, is as slow as the first at its slowest, so 50,000 a second fills it.
Two versions ran there in turn, for 30 s. Against `baseline`, on seeds 9200 to 9202:

| Run | Version | Committed/s | p99 | Failed | CPU |
|---|---|---|---|---|---|
| `clearing` | `baseline` | 21,092, 22,815, 28,538 | 50,402, 41,808, 23,928 | up to 0.5% | 1,049, 1,033, 877 |
| | `58fb586` | 49,472, 49,498, 49,490 | **518, 524, 533** | 0% | 424, 426, 419 |
| `hot-merchant` | `baseline` | 23,297, 17,082, 24,916 | 40,984, 67,758, 35,848 | up to 0.3% | 997, 1,349, 961 |
| | `58fb586` | 49,513, 49,464, 49,381 | **500, 486, 950** | 0, 0, 0.1% | 423, 424, 375 |
| `leader-churn` | `baseline` | 19,933, 13,482, 21,913 | 55,916, never, 48,479 | up to 3.3% | 1,080, 1,565, 1,011 |
| | `58fb586` | 49,472, 49,498, 49,487 | **540, 499, 1,276** | up to 0.006% | 421, 422, 413 |

Eight of `baseline`'s nine runs had violations, and none of the others. It is beyond its capacity here, which makes the gap
[larger than it is](#against-the-baseline) where both keep up. In the last round of `58fb586` the cores waited
134 s for their host, against 14 and 2 in the other two. PostgreSQL was [not run again](#on-a-slower-machine).

What [the quicker brake](../decisions/a-machine-that-runs-short.md) and [not reading waste](../decisions/a-flood-at-the-door.md#refusing-is-not-free)
changed there, on seeds 9100 to 9102, none with a violation:

| Run | Version | p99 | Failed, % | CPU |
|---|---|---|---|---|
| `leader-churn` | `f743f99` | never, 2,119, 1,010 | 10.0, 0, 0.2 | 470, 441, 442 |
| | `8be0826` | **569, 629, 664** | 0, 0.003, 0 | 417, 415, 397 |
| `liars` | `f743f99` | never, never, never | 19.5, 5.8, 1.2 | 583, 493, 460 |
| | `8be0826` | **never, 1,796, 1,951** | 1.2, 0.7, 0.8 | 460, 430, 427 |
| `--flood` | `f743f99` | never, never, never | 8.3, 4.5, 4.5 | 505, 474, 466 |
| | `8be0826` | **882, 1,012, 1,121** | 0.005, 0.003, 0 | 418, 419, 418 |

The host was hardest on the first round of `f743f99`, and easiest on its third.

**Ten minutes** of `clearing` ran there three times at `58fb586`, with `--history-mib 16 --snapshot-interval-mib 16`, on seeds
9300 to 9302. p99 was 503, 430 and 481 ms, with at most 0.016% failed, no violation, 403 to 408 µs and 102 MB. Latency
and memory were level, logs stayed at 59 MB, snapshots under 24 MB, and history at its cap. It takes 1,160 bytes per
transfer, on all replicas together.

### What was missed then

- **The 10 s promise at the start of a surge**, in one run of three.
- **Liars** failed 0.23% in one run of three, against 0.1%. On the full machine they fail about 1%.
- **A flood** on the full machine takes its neighbours' p99 to 2.9 to 3.7 times that of its calmer side, against 2.
- **One shard** fell short of 100,000 a second in one run of three.
- **CPU** under `clearing` is 315 to 380 µs, inside the limit of 450. The aim of 290 is reached only in the host's
  quickest minutes.

# Earlier, at `f743f99`

Each run lasted 60 s, and none had a violation. Two of the 32 cores had other work. **The machine's speed
[varies](../decisions/waiting-for-a-core.md) with its host's other tenants**, which the clients' CPU shows: 67 µs in a
quick minute, and 84 in a slow one. "Failed" counts what was refused unsent or aborted by the system, and
a percentile is "never" where those reach it.

| Run | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `clearing` | 1201 | 49,449 | 72 | **275** | 325 | 486 | 0% | 375 | 73 | 81 |
|  | 1202 | 49,486 | 67 | **246** | 383 | 598 | 0% | 396 | 78 | 83 |
|  | 1203 | 49,505 | 72 | **264** | 317 | 551 | 0% | 389 | 75 | 86 |
| `hot-merchant` | 1201 | 49,511 | 65 | **229** | 267 | 395 | 0% | 378 | 74 | 92 |
|  | 1202 | 49,499 | 64 | **229** | 278 | 444 | 0% | 385 | 76 | 87 |
|  | 1203 | 49,567 | 68 | **244** | 288 | 534 | 0% | 395 | 77 | 87 |
| `leader-churn` | 1201 | 49,449 | 68 | **263** | 330 | 613 | 0% | 390 | 75 | 107 |
|  | 1202 | 49,486 | 71 | **295** | 392 | 639 | 0% | 394 | 76 | 128 |
|  | 1203 | 49,505 | 71 | **293** | 374 | 778 | 0% | 404 | 78 | 113 |
| `liars` | 1201 | 49,335 | 106 | **945** | never | 2,564 | 0.23% | 396 | 72 | 114 |
|  | 1202 | 49,350 | 116 | **999** | never | 2,492 | 0.27% | 372 | 70 | 108 |
| `hot-payer` | 1201 | 49,457 | 96 | **679** | 1,343 | 2,347 | 0.02% | 402 | 83 | 101 |
| `two-down` | 1201 | 49,449 | 82 | **303** | 468 | 896 | 0% | 361 | 83 | 86 |
| `shard-outage` | 1201 | 48,739 | 95 | **never** | never | 20,988 | 1.43% | 405 | 83 | 87 |
| `--flood` | 1201 | 49,436 | 66 | **377** | 639 | 4,196 | 0.03% | 326 | 71 | 163 |
|  | 1202 | 49,408 | 80 | **531** | never | 8,876 | 0.16% | 375 | 80 | 145 |
| `--surge 5.6` | 1202 | 125,795 | 789 | **never** | never | 9,082 | 22.95% | 152 | 58 | 161 |
|  | 1203 | 138,670 | 509 | **never** | never | 7,945 | 15.1% | 121 | 44 | 178 |
| One shard, 102,000 a second | 1201 | 100,528 | 136 | **651** | never | 1,238 | 0.4% | 45 | 32 | 579 |
|  | 1202 | 100,824 | 97 | **489** | never | 862 | 0.1% | 42 | 29 | 559 |

- **Liars.** Nearly all that failed was refused in one spell of about 2 s in each run. A third run, of 50 s,
  failed 0.10%, and its spell was a stall of the shared disk, with 174 processes waiting on it. We do not
  know why that comes under liars and seldom otherwise. At `8f78e7f` these runs failed nothing, and the
  client has [grown quicker to refuse](../decisions/overload.md#a-cold-start) since.
- **The outage** lasts 20 s. Transfers that avoided its shard had 0.89 times their calmer p99, holds at
  healthy homes ended within 5.2 s, and all was resolved 1.1 s after its return.
- **The flood.** The neighbours' p99 was 494 and 457 ms during it, against 192 and 386 on its calmer side.
- **The surge** offers 280,000 a second for 30 s, which is twice 140,000. That rate is only a guess at the
  highest that can be sustained: in a slow minute 120,000 and 140,000 each had 5 to 6% refused. In the surges
  195,000 and 223,000 a second committed, and 84,000 and 124,000 in the worst second. Of what was not
  committed, 0.1% was aborted and the rest refused unsent. Afterwards p99 was back near 260 ms after 8 s in
  one run, and still above 500 after 12 s in the other.
- **One shard** keeps the ids of a minute's transfers, and at this rate they pass the 150 MB.

**Ten minutes** of `clearing` ran at `176a595`, with `--history-mib 16 --snapshot-interval-mib 16` and seed
1001: p99 323 ms, p99.9 529, none failed, 344 µs and 96 MB. By quarters, a typical second's p99 was 213, 218,
209 and 209 ms. Logs stayed at 59 MB, snapshots reached 23 MB, and history stayed at its cap. It takes 1,190
bytes per transfer, on all replicas together.

## On a slower machine

A second 32-core machine, with no other work, needs about 440 µs for a transfer. At 50,000 a second it is
full, so this is what the system does with no room to spare.

`baseline`, `f743f99` and [PostgreSQL](../../testing/postgres/README.md) ran there in turn, for 30 s, on seeds 8500 to 8502.
PostgreSQL is one copy with no signatures, and its CPU is its server's.

| Run | Version | Committed/s | p99 | Failed | CPU |
|---|---|---|---|---|---|
| `clearing` | `baseline` | 24,016, stopped after 110 s, 32,271 | 41,354 and 18,028 | 0.85 and 0.01% | 992 and 779 |
| | `f743f99` | 49,510, 49,381, 49,468 | **738, 1,204, 835** | 0% | 445, 450, 445 |
| | PostgreSQL | 47,372, 49,381, 49,468 | 1,692, 252, 81 | 0% | 289, 302, 270 |
| `hot-merchant` | `baseline` | 24,548, 22,782, 26,762 | 35,723, 47,337, 34,637 | 0.3 to 0.4% | 962, 977, 866 |
| | `f743f99` | 49,388, 49,521, 49,489 | **726, 869, 1,547** | 0% | 447, 447, 447 |
| | PostgreSQL | 21,985, 22,949, 24,175 | never | 48 to 53% | 417, 408, 365 |
| `leader-churn` | `baseline` | 30,329, 29,451, 29,289 | 20,360, 21,718, 22,779 | up to 0.12% | 833, 850, 848 |
| | `f743f99` | 49,327, 49,381, 49,468 | **1,678, 1,358, 659** | up to 0.02% | 447, 444, 439 |

Four of `baseline`'s runs had transfers later than 10 s, and none of the others. `baseline` is beyond its
capacity here, which makes the gap [larger than it is](#against-the-baseline) where both keep up.

The other rows ran there at `5d63f99`, three times each for 60 s, on seeds from 8201 to 8315. That was before
the [client was fixed](../decisions/a-client-that-falls-behind.md).

| Run | Result | Failed |
|---|---|---|
| `clearing` | p99 695, 1,001, never | 0, 0, 1.1% |
| `hot-payer` | p99 1,247, 653, 2,002 | 0, 0, 0.03% |
| `two-down` | p99 1,779, 1,291, 1,106 | 0% |
| `liars` | p50 1,403, 546, 774; none over 5.4 s | 9.5, 3.4, 11.2% |
| `shard-outage` | Others 0.87, 0.97 and 0.70 times; holds 5.3 s; resolved within 1.1 s | |
| `--flood` | Over 50,000 of the neighbours' transfers failed in each. **One run had 57 later than 10 s** | 4.0% |
| A surge to 160,000 | 116,000, 117,000 and 81,000 committed a second. **The last had 4 later than 10 s**, while its host starved it | |
| One shard, 102,000 a second | 64,274, 96,283 and 88,941 committed a second | 36, 4.7, 12% |
| 4 shards at 100 a second | Cross-shard p50 59, 57, 55 | 0% |
| Idle, for 20 s | 2.8, 3.0, 2.9 cores | |

Three further floods each of `176a595` and `d0cd7a7` failed 2.6 to 4.4% and 4.3 to 5.7%, with none late.

Ten minutes of `clearing` ran there twice at `f743f99`, with the same limits as above and seeds 8600 and 8601.
p99 was 2,145 and 515 ms, with 0.08% and none failed, 422 µs and 100 MB. The first was slow for its first
quarter, and waited 16 times as long for its host. Memory, logs and history were level in both.

## What was missed then

- **CPU** is 375 to 396 µs, inside the limit of 450 and above the aim of 290. Most of it is
  [for each block](../decisions/cost-of-a-block.md), and its profile is flat. Longer blocks nearly reach the aim, at half as
  much latency again, and a surge reaches 121 µs.
- **Liars** fail 0.1 to 0.3%, against 0.1%.
- **A flood** took its neighbours' p99 to 2.6 times in one run, against 2. On a full machine it gets them refused.
  Our reading is that the flooded replicas have no more of a core than any other, and spend it on reading the flood.
- **After a surge** latency can stay at twice the usual for over 10 s.
- **A full machine** misses most bars for latency and failures, and two of its runs broke the 10 s promise.

# Earlier, at `8f78e7f`

These are all of its runs at 40 shards, and one of a shard alone: 60 s unless stated, none with a
violation. **The machine's speed [varied](../decisions/waiting-for-a-core.md) with its host's other tenants.** The
clients' CPU shows it: 84 µs in a slow minute, and 67 in a quick one. Most of these runs had quick ones.

| Run | Seed | Committed/s | p50 | p99 | p99.9 | Max | Failed | Replica CPU | Client CPU | Peak RSS, MB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `clearing` | 902 | 49,520 | 86 | **310** | 371 | 637 | 0% | 415 | 84 | 88 |
|  | 915 | 49,525 | 58 | **202** | 243 | 394 | 0% | 331 | 68 | 85 |
|  | 916 | 49,509 | 57 | **198** | 240 | 388 | 0% | 322 | 66 | 86 |
| `leader-churn` | 901 | 49,480 | 93 | **366** | 456 | 780 | 0% | 419 | 84 | 129 |
|  | 912 | 49,488 | 57 | **220** | 272 | 751 | 0% | 331 | 66 | 124 |
|  | 913 | 49,507 | 58 | **220** | 271 | 537 | 0% | 335 | 67 | 127 |
| `liars` | 903 | 49,563 | 75 | **535** | 1,163 | 2,040 | 0.00013% | 402 | 67 | 110 |
|  | 917 | 49,510 | 78 | **400** | 574 | 954 | 0% | 398 | 66 | 104 |
| `two-down` | 911 | 49,489 | 56 | **197** | 254 | 825 | 0% | 281 | 64 | 84 |
| `hot-merchant` | 907 | 49,466 | 58 | **199** | 239 | 329 | 0% | 324 | 67 | 87 |
| `hot-payer` | 908 | 49,518 | 59 | **202** | 242 | 370 | 0% | 332 | 68 | 91 |
| `shard-outage` | 909 | 48,459 | 58 | **never** | never | 20,453 | 2.1% | 331 | 68 | 93 |
| `--flood` | 910 | 49,570 | 60 | **221** | 267 | 441 | 0% | 349 | 76 | 139 |
| `--follow-feeds` | 902 | 49,520 | 57 | **199** | 238 | 448 | 0% | 320 | 69 | 82 |
| 120,000 a second for 10 s | 921 | 118,481 | 101 | **396** | 469 | 659 | 0% | 170 | 59 | 82 |
| The same, `--follow-feeds` | 921 | 118,530 | 100 | **401** | 481 | 684 | 0% | 169 | 61 | 91 |
| One shard, 100,000 a second for 30 s | 914 | 98,949 | 47 | **217** | 272 | 333 | 0% | 39 | 26 | 356 |

- **In a slow minute the healthy and churn figures are no better than [they were](#against-the-baseline)**,
  though the ledger now keeps entries as well. The clear gains are under liars, in memory, and on one shard.
- **The outage** lasts 20 s. Transfers that avoided its shard had 0.99 times their usual p99, also on
  accounts with a stuck transfer. Holds at healthy homes ended within 5.1 s, and all was resolved 0.4 s
  after its return.
- **The flood** took the neighbours' p99 from 205 to 251 ms. In a slow minute, at `aac751d`, it was 689.
- **One shard** held 100,000 a second in a quick minute, and 90,000 in a slow one, on a commit that did not reach the main branch as it was.
- **Four shards at 100 a second** had a cross-shard median of 43 ms, over 15 s. Three earlier runs side
  by side, at a load average near 50, had 107 to 108.
- **Idle**, the 280 replicas took 2.2 cores, and 4.1 at that load average.
- **History** keeps about 1,170 bytes per transfer, on all replicas together.
- **PostgreSQL**, one copy and no signatures, played the first 30 s of `clearing` with a p99 of 21 ms, for
  242 µs of server and 35 of client CPU per transfer.
- **Against `baseline`**, in turn, on a slower machine, under churn for 30 s (`aac751d`, seeds 7100 to 7102):
  at 25,000 a second p99 was 278, 339 and 287 ms, against 4,135, 1,394 and 6,035. At 50,000 it was 735 ms,
  never (3.6% failed) and 809 ms, while `baseline` committed at most 31,500 a second.

**Missed then.** A surge to 200,000 a second left [one transfer in a thousand later than 10 s](../decisions/overload.md#the-busiest-shard).
So did three of nine runs of `aac751d` on that slower machine, with thousands late, while its host starved it. There `liars`
failed 0.5 to 1% even at 20,000 a second. CPU is above the aim of 290 µs.

# Earlier, at `a73090f`

## Against the baseline

`a73090f` and `baseline` ran in turn, on seeds that had not been used before. These are all the runs
of that series. Each committed about 49,500 a second, the rest being the workload's own declines.
None had a violation, an unknown outcome or a failed transfer.

| Version | Faults | Seed | p50 | p99 | p99.9 | Max | Replica CPU | Client CPU | Peak RSS |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `a73090f` | none | 301 | 77 | **287** | 373 | 631 | 419 | 83 | 121 MB |
| | | 302 | 75 | **296** | 417 | 834 | 423 | 84 | 136 MB |
| | | 303 | 81 | **334** | 457 | 854 | 430 | 83 | 127 MB |
| `a73090f` | leader-churn | 301 | 84 | **338** | 436 | 753 | 431 | 83 | 153 MB |
| | | 302 | 83 | **351** | 469 | 847 | 433 | 82 | 155 MB |
| | | 303 | 91 | **384** | 494 | 925 | 432 | 81 | 154 MB |
| `baseline` | leader-churn | 301 | 151 | 804 | 990 | 2,171 | 430 | 65 | 166 MB |
| | | 302 | 167 | 867 | 1,106 | 1,965 | 430 | 62 | 163 MB |
| | | 303 | 154 | 813 | 998 | 2,001 | 441 | 67 | 183 MB |

Under churn p99 fell by more than half, and CPU per transfer did not fall at all: what
[a cheaper block](../decisions/cost-of-a-block.md) saved was spent on cutting 16 blocks a second instead of 6. The
client costs a quarter more, and the disk takes 230 MB a second instead of 145.

## Each fault schedule

One run each, on commits shortly before `a73090f`, some with other load on the machine. "Failed"
counts transfers that were refused or timed out, and a percentile is "never" where they reach it. No
outcome was unknown.

| Faults | Seconds | Seed | p50 | p99 | Max | Failed | Restarts, and the slowest to vote |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| two-down | 30 | 2617 | 95 | 407 | 1,262 | 0% | |
| amnesia | 30 | 2140 | 177 | 1,003 | 2,065 | 0% | 319, in 3.0 s |
| blackout | 30 | 29524 | 106 | never | 7,058 | 12.4% | 280, in 4.3 s |
| shard-outage | 60 | 2139 | 82 | never | 21,312 | 1.7% | |
| liars | 25 | 4242 | 236 | 4,648 | 5,270 | 0.97% | |
| mayhem | 30 | 3527 | | never | | 16.8% | 279, in 4.5 s |

The outage lasts 20 s, and transfers that avoided its shard had a p99 of 315 ms. The first run of
`mayhem` on this seed broke the 10 s promise, by 0.8 s. The row is the same seed after the fix. Four
earlier runs of `liars` failed between 0.4% and 2.3% of their transfers. No other run here had a violation.

## Targets that were missed then

- **Liars.** The target is a p99 of 2 s with under 0.1% failed. Most of the damage is in the first
  seconds, before the liars are known; after that each second's p99 is 0.8 to 1.6 s.
- **One shard alone.** It commits 54,000 a second, against 100,000. A transfer takes about 18 µs on a
  serial path: the leader verifies and executes a block, and only then do the others.
- **Memory** passes 150 MB under faults: 155 MB under churn, and 226 MB with liars.
- **CPU** is inside the limit of 450 µs, and far from the aim of 290. With 80 ms blocks it was 302 to
  325 µs, for a p99 of 373 to 444 ms. We kept the latency.

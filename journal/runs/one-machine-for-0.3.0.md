# Release 0.3.0 on one machine, in turn with 0.2.0

**Finding.** At 40 shards and 50,000 transfers a second from pooled clients, neither version failed a transfer or had a violation in its 15 runs.
Release 0.3.0 has a healthy p99 of 145 to 147 ms against 237 to 599, and 303 to 362 ms under `liars` against 442 to 673.
**Under `colluders-and-restarts` and `amnesia` it gains nothing. All three targets for p99 under faults are missed, and so is the target for CPU.**
With one cooperative sending a third of 100,000 a second, p99 is 238 to 262 ms, where 0.2.0 took 619 ms or more, and once failed 12%.
**400 gateways and 280 replicas still do not fit 32 cores.** With a process for each gateway, 30 to 43% of the transfers failed, and tens of thousands broke the promise of ten seconds ([T33](../bugs/t33-too-many-gateways.md)).

**Status.** A record of runs. *Old* is `76339acc`, which is release 0.2.0. *New* is `8ca35a91`, which is release 0.3.0 before some names in its code were changed. No run is left out.

## The main job

The clients are the lab's pooled ones, and not gateways. A cell has a figure for each of the seeds 9301, 9302 and 9303.
Times are in ms from the due time. *µs* is the replicas' CPU time for a transfer, *blocks* is for each shard and second, and *stolen* counts the cores that the machine's host took.

| Faults | Version | p50 | p99 | Longest | µs | Blocks | Busy cores of 32 | Stolen |
|---|---|---|---|---|---|---|---|---|
| None | Old | 74; 68; 68 | 254; 237; 599 | 460; 468; 899 | 374; 350; 343 | 16.3; 16.7; 16.7 | 22.8; 21.6; 20.9 | 0.1; 0; 0 |
| | New | 60; 59; 60 | 146; 145; 147 | 270; 295; 317 | 317; 308; 320 | 16.7; 16.7; 16.7 | 19.2; 18.7; 19.3 | 0; 0; 0 |
| `leader-churn` | Old | 68; 67; 66 | 200; 199; 190 | 598; 512; 626 | 365; 353; 356 | 16.6; 16.6; 16.6 | 22.1; 21.6; 21.7 | 0; 0; 0 |
| | New | 61; 60; 60 | 170; 168; 165 | 481; 564; 504 | 338; 327; 327 | 16.6; 16.6; 16.6 | 20.1; 19.6; 19.5 | 0; 0; 0 |
| `liars` | Old | 112; 108; 100 | 566; 673; 442 | 2,047; 2,193; 1,493 | 423; 429; 410 | 12.5; 12.7; 13.4 | 25.5; 25.2; 24.9 | 0.1; 0; 0 |
| | New | 81; 79; 84 | 303; 362; 335 | 1,031; 1,443; 1,085 | 415; 419; 420 | 15.0; 15.2; 14.9 | 24.7; 25.0; 25.3 | 0.1; 0; 0.1 |
| `colluders-and-restarts` | Old | 125; 119; 142 | 892; 765; 896 | 2,542; 2,161; 2,404 | 439; 452; 439 | 11.3; 12.0; 10.4 | 24.6; 24.8; 24.2 | 0; 0; 0 |
| | New | 129; 115; 138 | 797; 749; 1,057 | 1,982; 2,240; 2,580 | 453; 446; 457 | 11.4; 11.7; 10.5 | 25.6; 24.8; 23.9 | 0; 0; 0 |
| `amnesia` | Old | 152; 139; 137 | 876; 846; 916 | 1,767; 1,713; 1,953 | 427; 416; 417 | 9.9; 10.3; 10.5 | 23.6; 23.2; 23.0 | 0; 0; 0 |
| | New | 139; 134; 127 | 946; 840; 785 | 1,716; 1,532; 1,538 | 414; 405; 404 | 9.5; 9.8; 10.1 | 22.8; 22.7; 22.9 | 0; 0; 0 |

Each run committed 48,353 to 49,514 transfers a second. About 1% of the workload is meant to abort, and is neither committed nor failed.

## A giant, and 400 gateways

These have 40 shards and no faults, on the seeds 9311, 9312 and 9313. A failed transfer counts in p50 and p99 as never answered. The old lab has no `--providers`.

| Case | Version | Failed, % | p50 | p99 | Longest | Violations | Replicas' µs | Gateways' µs | Blocks | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| `national` at a peak of 100,000, pooled clients | Old | 12.28; 0; 0 | 371; 193; 190 | never; 619; 656 | 6,220; 1,138; 1,341 | 0; 0; 0 | 306; 246; 245 | | 13.4; 15.5; 15.3 | 0; 0; 0 |
| | New | 0; 0; 0 | 111; 116; 115 | 238; 262; 261 | 451; 475; 505 | 0; 0; 0 | 222; 221; 225 | | 16.3; 16.1; 16.1 | 0; 0; 0 |
| 50,000, through 40 providers' processes | New | 0.13; 0.56; 0.21 | 878; 945; 742 | 2,928; 5,350; 2,528 | 6,808; 9,635; 4,597 | 0; 0; 0 | 306; 298; 302 | 204; 212; 215 | 8.4; 8.1; 8.4 | 0; 0; 0 |
| 50,000, through 400 lone gateways | Old | 38.6; 62.3; 63.8 | 17,207; never; never | never in all | 32,957; 18,196; 20,350 | **384,303; 53,561; 70,945** | 828; 671; 747 | 669; 569; 630 | 2.8; 2.5; 2.4 | 0; 0; 0.1 |
| | New | 43.2; 29.6; 37.2 | 8,427; 5,851; 8,534 | never in all | 19,820; 18,640; 19,568 | **66,348; 31,821; 73,523** | 469; 446; 464 | 572; 453; 492 | 2.0; 2.8; 2.4 | 0; 0; 0.6 |

Every violation is `late`, which is an answer after more than 10 s. The checker found none of another kind.
Through lone gateways the new version committed 20,626 to 25,205 transfers a second, and the old one 12,862 to 14,662. Both refused transfers, and aborted others as `expired` or `shard_unavailable`.
Through providers the new one committed 46,234 to 46,963 a second. Its failures were refusals, but for 10, 41 and 7 that expired.

## With room

These have 10 shards and 100 lone gateways, under `--has-room`, on the same three seeds. **No run had a failed transfer or a violation.** They say nothing about 40 shards, whose gateways have no room on this machine.

| Case | Version | p50 | p99 | Longest | Replicas' µs | Gateways' µs | Blocks | Stolen |
|---|---|---|---|---|---|---|---|---|
| `national`, which jumps to 30,000 | Old | 55; 56; 57 | 106; 103; 103 | 236; 199; 231 | 557; 574; 566 | 341; 344; 340 | 55.8; 58.1; 56.9 | 0; 0; 0 |
| | New | 37; 37; 37 | 73; 67; 64 | 158; 138; 118 | 459; 473; 463 | 287; 293; 288 | 57.5; 59.8; 59.0 | 0; 0; 0 |
| `sale` at 10,000 | Old | 45; 42; 42 | 129; 106; 108 | 316; 256; 264 | 925; 937; 935 | 822; 824; 820 | 60.4; 62.9; 62.4 | 0.1; 0; 0 |
| | New | 29; 31; 28 | 71; 76; 66 | 200; 211; 184 | 796; 805; 791 | 685; 688; 684 | 66.5; 66.4; 66.6 | 0; 0.1; 0 |
| `lopsided` at 10,000 | Old | 53; 49; 53 | 94; 88; 95 | 210; 209; 184 | 1,286; 1,272; 1,282 | 978; 973; 986 | 65.7; 66.1; 65.6 | 0; 0; 0 |
| | New | 39; 38; 37 | 69; 76; 66 | 111; 187; 103 | 1,038; 1,027; 1,032 | 753; 757; 752 | 66.6; 66.5; 66.6 | 0; 0; 0 |
| `colluders-and-restarts` at 10,000 | Old | 44; 43; 43 | 359; 395; 583 | 680; 1,151; 1,617 | 1,394; 1,383; 1,365 | 959; 969; 975 | 52.8; 51.7; 54.1 | 0; 0; 0 |
| | New | 36; 34; 31 | 403; 454; 312 | 1,058; 1,031; 922 | 1,243; 1,315; 1,274 | 810; 855; 828 | 54.2; 57.0; 59.6 | 0; 0.2; 0 |

## The targets

A ratio is of two runs on one seed.

| Case | Target | Measured | Verdict |
|---|---|---|---|
| Every case of the main job | No transfer fails | None | Met |
| Healthy p99 | 0.7 of the old, or 130 ms | 0.57; 0.61; 0.25 | Met, but see below |
| p99 under `liars` | 0.5 of the old, or 1.5 times the new healthy one | 0.54; 0.54; 0.76, and 2.1; 2.5; 2.3 times | **Missed** |
| p99 under `colluders-and-restarts` | The same | 0.89; 0.98; 1.18, and 5.5; 5.2; 7.2 times | **Missed** |
| p99 under `amnesia` | The same | 1.08; 0.99; 0.86, and 6.5; 5.8; 5.3 times | **Missed** |
| Replicas' CPU, healthy, in a plain build | 0.75 of the old | 0.85; 0.88; 0.93 | **Missed** |
| A giant with a third of 100,000 a second | None fails, and p99 is at most 500 ms | None, and 238; 262; 261 | Met |
| 400 gateways at 50,000 a second | None fails, and p99 is under 500 ms | 30 to 43% fail. With providers 0.13 to 0.56% do, and p99 is 2.5 to 5.4 s | **Missed** |
| A lone gateway's CPU | 0.6 of the old | 0.76 to 0.88 in the runs with room | **Missed** |
| A provider's CPU | 0.4 of the old lone gateway's | 0.30; 0.37; 0.34 | No verdict, since both sides were overloaded |
| The four cases with room | The network refuses and aborts nothing | Nothing, in both versions | Met, on 10 shards |

- **The healthy ratio may flatter the new version.** The old one's healthy p99 was above its own under `leader-churn` on every seed, and we did not trace why. The healthy case always ran first, for both versions.
  Against the old figures under `leader-churn`, the ratio is 0.73 to 0.77. [An earlier comparison](half-the-cpu.md) had the old healthy p99 at 172 to 219 ms, and a ratio of 0.68 to 0.86.
- Under `liars` and `colluders-and-restarts` the replicas take no less CPU than before. Under `liars` they make more blocks with it.

## How it was measured

One virtual machine with 32 cores of an AMD EPYC, without AVX-512 IFMA, and 128 GiB ran the replicas and the load, and nothing else. The main job had one such machine, and the other cases a second.
Both builds are plain, so these are not the figures of [the package](half-the-cpu.md). Each run is `clearing`, unless it names another workload, from a cold start, at the defaults, with ten cooperatives and 500,000 accounts a shard.
For each seed the old version ran all its cases, and then the new one did. The order is that of the tables, but the cases with room came before the giant.
Each version used its own lab and its own `scripts/measure`, so a schedule's liars, the clients and the checks are those of its version.

    CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --workspace --locked
    scripts/measure NAME --seed SEED --seconds 15 [--faults FAULTS]
    scripts/measure NAME --seed SEED --seconds 18 --workload national --rate 100000
    scripts/measure NAME --seed SEED --seconds 15 --gateways [--providers]
    scripts/measure NAME --seed SEED --seconds 16 --shards 10 --gateways --has-room --rate RATE [--workload WORKLOAD | --faults FAULTS]

The commits between `61b9ab97` and release 0.3.0 were squashed into `046401e0`, so those that this record names are not in the history.

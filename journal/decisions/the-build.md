# A release has thin link-time optimization, and the package a profile-guided build

**Topic.** The code.

**Decision.** `release` has thin link-time optimization (LTO). [`scripts/optimize`](../../scripts/optimize) adds profile-guided optimization (PGO), and the package has its result.
The `dist` profile is gone. The allocator, the use of huge pages, the links and the log stay as they were.

**Status.** In force. A plain build [now leaves out the lab and debug information](a-first-build.md).

**Key numbers.** PGO takes replicas to 0.90 of their CPU at 40 shards, and gateways to 0.80 in a small network. Thin LTO saves about 3%, which is within the runs' spread. It makes a cold build on 32 cores take 211 s (one build), where earlier code took 145 to 167 without it.

## The problem

Replicas spent about 400 µs a transfer at 40 shards and 50,000 a second, and no function had more than 4%. We looked for savings under the replica's logic.

Unless a row says otherwise, runs are `scripts/measure --seconds 8` on a quiet virtual AMD EPYC of 32 cores, with at most 0.1 stolen, and with a process for each replica. No transfer failed, and every answer was checked.

## Profile-guided optimization

At `13edcf14`, in turn, on seeds 51 to 53. The training has the same workload, on another seed and at most 8 shards.

| | Thin LTO | With PGO |
|---|---|---|
| 40 shards at 50,000 a second: replica µs | 343, 372, 358 | 314, 337, 314 |
| Its p99, ms | 186, 216, 204 | **616**, 191, 199 |
| Its blocks a second | 16.8, 16.5, 16.8 | 16.8 |
| 6 shards at 7,500 a second through 60 gateways, on 8 cores: replica µs | 375, 378, 370 | 349, 340, 334 |
| Its gateway µs | 470, 457, 464 | 479, 464, 467 |
| Its p99, ms | 225, 274, 223 | 208, 204, 194 |
| Its blocks a second | 15.0, 14.1, 15.8 | 16.0, 16.0, 16.1 |

The 616 ms is not explained. That run's median was 69 ms, and its data is gone. No run had faults.

Gateways gained nothing there, because the lab ended them with SIGKILL, and so they had written no counts. It now asks them to stop first.
These runs, at `797d5ae6` with that lab, were **not** on a quiet machine: its load was 37, with nothing stolen. Both builds ran at the same moment, for 6 s on seeds 61 to 63.

| 3 shards at 3,750 a second through 30 gateways | Thin LTO | With PGO |
|---|---|---|
| Gateway µs | 497, 464, 454 | 399, 371, 368 |
| Replica µs | 345, 320, 330 | 292, 281, 282 |
| p99, ms | 318, 473, 303 | 314, 351, 235 |
| Blocks a second | 16.1, 15.5, 15.1 | 16.1, 15.6, 16.0 |

The profile is not kept in the repository. It is megabytes, and goes stale with each change of code or compiler.

## The package, since then

The package is built with one unit of code for each crate. It is trained on `lopsided` while leaders fail, and on `national` in batches, both through gateways. It had been trained on `clearing`, which is what we measure.
The script drops the caller's compiler flags, so the program needs no instruction beyond the architecture's first.

[At 40 shards](../runs/half-the-cpu.md) it takes 0.83 to 0.88 of a plain build's CPU, and 0.89 to 0.91 inside one network. So one unit of code added little, and the prototype's 0.82 was not reached by that method.
Code for x86-64-v3 gained nothing, and nor did splitting cold blocks off.

`panic=abort`, which [the prototype](what-a-transfer-costs.md) had, is left out, since a replica and a provider's gateway both catch their own panics.

## What did not pay

Ten shards at 12,500 a second with 60 ms blocks, four networks at a time on eight cores each, at `b37fbc0d` on seeds 21 to 23. All made 16.6 to 16.8 blocks a second, with a p99 of 150 to 173 ms.
Each row after the second is one change to the second. Its six runs differ by 12%, so no row is established.

| | Replica µs | Mean |
|---|---|---:|
| No LTO | 368, 367, 339 | 358 |
| **Thin LTO** | 363, 338, 344, 349, 322, 361 | 346 |
| Code on huge pages | 361, 327, 315 | 334 |
| The same addresses in every process (`setarch -R`) | 329, 332, 322 | 328 |
| Freed memory is never given back | 364, 340, 339 | 348 |
| That, and huge pages for all of the heap | 354, 313, 306 | 324 |
| jemalloc 5, with huge pages and one arena | 340, 338, 340 | 339 |
| tcmalloc 2.10 | 342, 348, 331 | 340 |
| glibc's allocator, with huge pages | 368, 356, 360 | 361 |

- **Code on huge pages** takes `-z max-page-size=0x200000`, and a file that is in the page cache in pieces of 2 MB. Only one that had just been written in large writes was. The linker's output, a copy by `cp` and a file
  read back from disk all got none. So it would gain in a benchmark and not in a deployment, unless the program called `madvise`, which is unsafe code.
- **The same addresses** give up address randomization.
- **Huge pages for the heap** cost 253 µs against 200 in one pair of runs on a crowded machine whose host takes freed memory back. [The earlier objection](waiting-for-a-core.md#huge-pages) stands.
- **[One process for a machine](one-process-for-a-machine.md)** has its own entry.

## What is left under the logic

Shares of the replicas' CPU, by `perf record -g -e cpu-clock`, with 16 shards at 20,000 a second and no LTO. Other work had about 12 cores, and 0.8 were stolen.

| | % | Why it stays |
|---|---:|---|
| The allocator | 7.8 | The largest caller has a twentieth of it. All callers in the links and the log have a tenth |
| Sending, with loopback's delivery and the receiver's wake-up | 7.5 | By `strace`, a follower with no client sends twice, and waits and receives three times a block. Two rounds of votes allow no fewer |
| The log's and the marker's writes, and the syncs | 6.4 | Two syncs a block. `O_DSYNC` [was no better](one-log.md) |
| tokio, and our links without their cipher | 4.9, 1.1 | No function has over 0.2% |
| Waiting and receiving | 3.2 | |
| Page faults | 3.0 | Two thirds of them are the history's thread filling buffers |

## Wrong guesses

- **That PGO was useless.** Our first build with it took 395 to 416 µs against 393 to 400. The instrumented build had no LTO, to save time. Cargo hashes that setting into every function's name,
  so none of our 75 hottest functions was found, and LLVM said nothing.
- **That an allocator which reuses the block freed last would suit cold caches.** jemalloc and tcmalloc do, and were within 2% of mimalloc.

Full LTO with one unit of code, which `dist` had, was not measured again, alone or under PGO. Earlier entries give it 4% and 10% over no LTO.

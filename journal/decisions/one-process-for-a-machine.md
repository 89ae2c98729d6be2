# Each replica keeps a process of its own

**Topic.** The code.

**Decision.** A machine runs one process for each replica. One process for all of them was built as a prototype (`b37fbc0d`), saved no CPU at full size, and was removed.

**Status.** In force.

**Key numbers.** At 40 shards and 50,000 transfers a second, 280 processes took 393 to 400 µs a transfer. 35 processes of eight replicas on one thread took 390 to 411.

## The problem

Three quarters of a replica's CPU is user code, the profile is flat, and each of 280 processes wakes about eleven times a block to cold caches.
An earlier prototype, on an Intel Ice Lake, had gone from 423 to 336 µs by putting eight replicas on one thread. It had 16 shards that proposed in step and broadcast their votes, as distant sites do.

## What was run

In the prototype `TP_MACHINES=N` deals the replicas out to N processes, none with two of a shard. `TP_THREADS` is how many threads a process's replicas share. Without it each has its own.
On shared threads the log is written by tokio's blocking pool and no wake-ups are coalesced, since either would stall the neighbours. Links and logs stay apart.
`TP_PIN=1` holds each process to one core. `TP_CALM=1` stops the pacemaker from slowing down, and was set for shared and pinned rows so that all make as many blocks.

The machine was a quiet virtual AMD EPYC of 32 cores, with at most 0.1 stolen. Runs were `scripts/measure --seconds 8`, on seeds 21 to 23, with thin link-time optimization. No transfer failed, and every answer was checked.

| 40 shards, 50,000 a second | Replica µs | p99, ms | Blocks a second |
|---|---|---|---|
| 280 processes | 395, 393, 400 | 257, 192, 235 | 16.0 to 16.8 |
| 35 processes, each with one thread | 394, 411, 390 | 220, 200, 188 | 16.8 |

The smaller networks ran four at a time, each held to eight cores, with `--shards 10 --rate 12500 --block-interval-ms 60`. All made 16.6 to 16.8 blocks a second.

| 10 shards, 12,500 a second | Replica µs | p99, ms |
|---|---|---|
| 70 processes, six runs | 363, 338, 344, 349, 322, 361 | 153 to 169 |
| The same, each held to one core | 350, 366, 336 | 171, 215, 166 |
| 8 processes, a thread for each replica | 335, 324, 341 | 154, 152, 158 |
| The same, each process held to one core | 296, 343, 309 | 153, 204, 155 |
| 8 processes, each with one thread | 352, 345, 336 | 192, 163, 169 |
| 8 processes, each with two threads that steal work | 384, 355, 361 | 152, 148, 149 |

We suspected that the earlier gain needed shards in step, so that neighbours run the same code one after another. With `--set round_trip_ms=20 --set in_step=true --set voting=broadcast`,
no link-time optimization, `TP_CALM=1` for both and seeds 51 to 53, the gain was 4% on average, nearly all from one run.

| 10 shards in step, 16.7 to 16.8 blocks a second | Replica µs | p99, ms |
|---|---|---|
| 70 processes | 400, 389, 401 | 203, 201, 202 |
| 8 processes, each with one thread | 403, 381, 352 | 230, 208, 197 |

## Why it lost

- **Shared threads gain nothing when shards take turns.** Our guess is that each sync's two further switches, and the wake-ups that are no longer coalesced, cost what warmer code saves. That was not profiled.
- **Only the row with two threads would let a busy shard have one to itself**, and it is the dearest.
- **Shared threads give way first when other work takes the cores.** With builds beside them at a load of 60 to 70, and the pacemaker left alone, 70 processes in step kept 15 to 16.5 blocks a second and a p99 of 377 to 618 ms.
  Eight shared threads, run at the same moment, fell to 3.5 to 6.4 blocks, with a p99 of 3.6 s, 5.9 s and never.
- **A thread for each replica may save 4%, or 9% if pinned,** which the runs' spread of 12% does not establish. For that, a machine's shards would crash, run out of memory and upgrade together, and a full disk could no longer [start one replica again](../bugs/h23-room-again.md).

## Not tried

No run had faults, so the lab's faults were never made to strike a machine as one. Shared links and a shared log were not built again, and nor were syncs by io_uring, which needs unsafe code.

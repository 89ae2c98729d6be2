# A machine for each replica

**Finding.** The full network runs on 280 machines of one core each, through 400 gateways, while whole sites fail. The wait is about what
it is on 16 large machines.

**Status.** A record of one run of five minutes, at `654ca50`, built without link-time optimization.

**Key numbers.** Of 15 million transfers, p50 was 103 ms, p99 270 ms and the longest 4.6 s. 0.019% were refused. There was no violation.

## The run

Each of four sites, 20 ms apart, had 70 virtual machines of replicas and four 8-core machines of gateways. The load was `clearing` at 50,000 a second, with seed 451.
Every fault struck all the replicas of one site, which leaves three shards in four with none to spare.

| From about | Fault | Worst p99 of any 10 s | Longest | Refused |
|--:|---|--:|--:|--:|
| 0 s | A cold start | 291 ms | 667 ms | 0 |
| 10 s | None | 218 ms | 427 ms | 0 |
| 38 s | Site A loses power for 10 s | **2,734 ms** | 4,619 ms | **2,847** |
| 93 s | Site B is paused for 6 s | 284 ms | 979 ms | 0 |
| 138 s | Site C is cut off for 15 to 20 s | 337 ms | 1,138 ms | 0 |
| 203 s | Site A loses power for 8 s, and its replicas' disks are emptied | 269 ms | 978 ms | 0 |
| 258 s | Site D is paused for 4 to 6 s | 333 ms | 1,273 ms | 0 |

The table's waits run from sending, and leave out what was refused. The last fault would have stopped most shards, had the emptied replicas not been voting again.

**We do not know why the first power cut cost so much**, when the second cost nothing. The refusals came from 44 to 49 s, so they began well after the cut and before the
restart. With no replica to spare a shard goes at the pace of its slowest machine, so one stalled machine would explain it. We did not keep what would show that.

Only 140 machines reported their CPU. Each had 0.24 of its core busy, and only a third of that was the replica's own process. Their traffic goes through tunnels on the same core.
A replica held at most 222 MB. Gateways took 304 µs for a transfer.

## The simulator, at the same commit

All 5,600 new seeds from 900000 passed, and all 1,920 from 910000 with `--gateways`.

## Not done

142 shards on 1,000 machines, and so a projection to 1,000 shards from them.

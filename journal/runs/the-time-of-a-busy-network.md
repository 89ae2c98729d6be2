# Where the time goes when one large cooperative fills 22 cores

    taskset -c 0-21 tallyport-lab run --out OUT --shards 40 --cooperatives 400 --accounts-per-cooperative 50000 \
        --workload national --rate 100000 --clients 16 --seconds 12 --seed 0

*Before* is `5c643c5d`, and *after* is that with [pacing by the wait for a core](../decisions/pacing-by-the-wait-for-a-core.md), before its last two constants were changed. Each is one run, on a quiet machine that was slow that day, with `RUST_LOG=warn,timeline=trace`.
`scripts/timeline` read every sixteenth transfer from the fifth second on. The checker found no violation. Times are in ms.

**The limit.** With blocks 180 ms apart, a crossing transfer waits half a block at each shard, and two rounds of consensus of about 20: 220 typically, and 400 at worst. A fixed 180 ms gave 307 and a p99 of 1,066.
At that beat the replicas need about 16 cores in the peak, and the lab's clients 5.7. So this machine had next to no slack at any beat.

| | Before | After |
|---|--:|--:|
| Failed | 44.8% | 3.8%, all refused unsent |
| Commits: half, 90%, 99%, the last | 1,531, 4,094, 6,963, 8,141 | 328, 883, 1,664, 2,352 |
| A block is final, from its building: half, 90%, 99%, the last | 30, 238, 628, 1,239 | 20, 51, 146, 398 |
| Replicas' µs for a transfer | 431 | 226 |

| Phase | Typical, before | After | The slowest 1%, before | After |
|---|--:|--:|--:|--:|
| The caller is late | 32 | 2 | 80 | 4 |
| To home's block | 553 | 107 | 6,780 | 1,615 |
| Home's consensus | 196 | 50 | 163 | 135 |
| To the last shard's block | 407 | 80 | 379 | 45 |
| That shard's consensus | 265 | 76 | 67 | 23 |
| The answer | 79 | 13 | 21 | 46 |
| In all | 1,532 | 329 | 7,490 | 1,867 |

| A replica's next step needed, % of the time | Before | After |
|---|--:|--:|
| A slot or a plan | 64 | 83 |
| Others' votes | 19 | 7 |
| Syncing a vote | 9 | 5 |
| Checking and executing | 8 | 6 |

Each of those includes its waits for a core. A light loop waited about eight times as long as it ran before, and two to three times after.

**Why the last were last.** Before, 81% of the slowest 1% missed blocks at home, and 19% met a lost view. After, 98% missed blocks at home. The large shard's blocks were then half empty, so those transfers probably stood in their client's line. We did not trace that.

## The other cases

One run each, on the same machine. The old rule's run with gateways is not from this series.

| Case | Before | After |
|---|---|---|
| 22 cores, seed 1 | | 8.2% failed |
| `national` on 32 cores, with 1.7 and 2.2 stolen | 13.7% failed, p50 561 | 12.5% failed, p50 337 |
| `clearing` at 50,000 | | p50 63, p99 153, and 60 ms in every second |
| The same through 400 gateways | 39 to 81% failed | 23% failed, p50 4,466, and 12,042 violations, with waits of up to 15 s |

With gateways the beat is 190 ms after one second and 360 after three, and the loops still wait over ten times as long as they run. Replicas then cost 493 µs a transfer at 2.3 blocks a second, where pooled clients at 5.6 blocks make it 172.
So that cost is not in the blocks, and no pace can remove it.

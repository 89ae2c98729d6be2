# The busy cases, after the work on speed

**Finding.** The two collapses did not recur. With 400 gateways no transfer failed, against 14 to 34%, and under `national` on 22 cores none did, against 5 to 10%.
**Four targets are missed:** p99 with 400 gateways, a gateway's cost, p99 under colluders in two runs of three, and p99 under liars in one.

**Status.** A record. *Old* is `61b9ab97`, and *new* is `64d734cb`. [The earlier record](the-busy-cases-before-the-work-on-speed.md) has the same form.

The builds ran in turn on one machine of 32 cores, for 12 s with seeds 311 to 313, by `scripts/measure`. Both had the release profile, without debug information. Each cell has the three runs in order, and none is left out.
The checker found no wrong answer, and no violation in any run of new. Old's only violations were answers that took over 10 s, with 400 gateways. A target counts as met only if all three runs meet it.

| Case | Figure | Old | New | Target |
|---|---|---|---|---|
| 400 gateways, 50,000 a second | Failed | 16.0, 13.9, 34.0% | 0, 0, 0 | None: met |
| | p99 | Never | 1,018, 1,127, 1,095 ms | Under 800: **missed** |
| | Longest wait | 18.9, 14.8, 20.4 s | 2.5, 2.1, 2.2 s | |
| | Answers that took over 10 s | 75,764, 10,653, 82,377 | 0, 0, 0 | |
| | Cores stolen | 0, 0, 0 | 0, 0, 0 | |
| A gateway at 125 a second | Its CPU for a transfer | 253, 238, 257 µs | 246, 268, 259 µs | 170: **missed** |
| | Cores stolen | 0, 0, 0 | 0, 0, 0 | |
| `national` at 100,000, on 22 cores | Failed | 10.0, 4.5, 10.1% | 0, 0, 0 | None: met |
| | p99 | Never | 380, 607, 451 ms | 700: met |
| | Cores stolen | 0, 0, 0 | 0, 0, 0 | |
| The same on 32 cores | p99, with none failed | 204, 270, 294 ms | 176, 186, 187 ms | 400: met, by old too |
| | Cores stolen | 0, 0, 0.1 | 0, 0.1, 0 | |
| `liars`, 50,000 | p99, with none failed | 287, 491, 477 ms | 218, 309, 273 ms | 300: **missed** once |
| | Cores stolen | 0, 0, 0 | 0, 0, 0 | |
| `colluders-and-restarts`, 50,000 | p99, with none failed | 806, 829, 1,281 ms | 295, 518, 702 ms | 500: **missed** twice |
| | Cores stolen | 0, 0, 0 | 0, 0, 0 | |
| Healthy, 50,000 | p99, with none failed | 146, 148, 148 ms | 147, 148, 148 ms | No rise from 145: met, in that it equals old's |
| | Cores stolen | 0, 0.1, 0.1 | 0, 0.1, 0 | |

The host was quiet throughout, so nothing here shows how new fares when cores are stolen. On a slower machine, [an earlier form of the pacing](the-time-of-a-busy-network.md) still had 4 and 8% fail on 22 cores.

Two more targets were measured apart from these runs.

| Case | Old | New | Target |
|---|---|---|---|
| [The calibrated simulator](../decisions/the-tail-between-sites.md), at `ce3c8de2`: healthy; a site out | 399; 655 ms | 374; 613 ms | 385; no worse than 652: met, and already before this work |
| [Separate machines](separate-machines-after-the-work-on-speed.md), with a power cut and a site's loss and return | 591, 299, 314 ms, and 1,044 failed in the first | 255, 264, 253 ms, and none failed | None fails, and p99 is below old's: met |

In the simulator, two paths and two relays took an earlier build from 376; 635 to 334; 572 ms. Separate machines did not agree, so both are off.

## The two labs differ

Each build ran under its own lab, so part of the gain is the lab's. These runs do not say how much.

- **Callers.** New's lab has a calling thread for each 5,000 calls a second, and old's for each 9,000. With 400 gateways that is about ten against six. A caller's lateness counts in latency.
- **The large cooperative.** Under `national`, new's lab gives it [up to four clients](../decisions/a-window-that-lasts-until-the-proof.md#the-large-cooperative), each on a thread of its own. Old's gives it one.
- **Liars.** New's liars [hear on the replica's own thread](../decisions/what-liars-and-restarts-cost.md). Old's woke a second thread for each frame, which took about a core.

The cases' flags, in the table's order, are:

    --gateways
    --gateways --shards 4 --workload uniform --rate 5000 --block-interval-ms 60
    --workload national --rate 100000 --cores 22 --clients 16
    --workload national --rate 100000
    --faults liars
    --faults colluders-and-restarts

## Where the cores went

These are the third runs of the new build, from which nothing was stolen.

| Case | Committed a second | Replicas' cores | The machine's busy cores | Blocks a second for each shard | p50 |
|---|--:|--:|--:|--:|--:|
| 400 gateways | 48,931 | 9.9 | 23.6 | 5.0 | 321 ms |
| `national` on 22 cores | 63,483 | 12.2 | 15.2 | 13.5 | 140 ms |
| `national` on 32 cores | 63,729 | 14.1 | 17.5 | 16.1 | 101 ms |
| Liars | 49,526 | 18.8, of which liars 4.3 | 23.1 | 15.5 | 73 ms |
| Colluders and restarts | 49,393 | 18.9, of which liars 4.5 | 22.1 | 11.1 | 110 ms |
| Healthy | 49,526 | 15.9 | 19.6 | 16.7 | 60 ms |

The rates and cores are means over the whole run, with its quiet end. With 400 gateways a transfer cost replicas 209 to 218 µs and gateways 218 to 230, where old took 413 to 636 and 410 to 567.

## What stands in the way

These runs were not profiled. The causes are those that earlier runs measured.

- **400 gateways.** The machine carries the load only at about five blocks a second, and [p99 takes 4 s to settle after the cold start](where-a-gateways-time-goes.md). That entry's two runs had 746 and 787 ms at six blocks a second, with an earlier build on another machine. **These runs do not confirm them,** and we have not traced the difference.
- **A gateway's cost** has not fallen. At a steady beat it [wakes several times in a block, with cold caches](where-a-gateways-time-goes.md#one-gateway). [Rounds](../decisions/a-gateway-in-rounds.md) begin only under pressure.
- **Liars.** [The first second goes on finding them out](where-a-replicas-time-goes.md#the-tail), and the slowest 1% wait in gaps between blocks. The run that missed had the fewest blocks: 14.9 a second, against 16.2 and 15.5.
- **Colluders and restarts.** [A shard whose colluders abstain stands still until its restarted replica votes](where-a-replicas-time-goes.md#what-stands-in-the-way), and [restarts cost cores](../decisions/what-liars-and-restarts-cost.md), which slows the beat. The three runs had 15.0, 12.0 and 11.1 blocks a second, and p99 rose in that order.

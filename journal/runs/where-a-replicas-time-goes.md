# Where a replica's time goes, healthy and under faults

**Finding.** Under liars and restarts the slowest 1% wait in gaps between blocks, and not for any lie. Faults add one or two cores, the shards then slow their beat, and the slower beat saves no CPU.

**Status.** A record. Each figure is one run of 12 s, at 40 shards and 50,000 transfers a second, on a virtual machine of 32 cores that ran nothing else.
That machine was slow: a healthy transfer cost 396 µs, where others have taken 295. The build had frame pointers, and no link-time optimization.

    scripts/measure NAME --seconds 12 --seed SEED --faults FAULTS

## The tail

This is 7757aa1c, which has [the three changes](../decisions/what-liars-and-restarts-cost.md) and the pacing of release 0.3.0. Before them, on other machines, `liars` had a p99 of 490 to 760 ms and `colluders-and-restarts` one of 1,089 to 1,192. The two versions did not take turns, so **no gain at full size is shown.**

| Faults | p50/p99, ms | Blocks a second | Cores: all replicas, of which liars; the machine | Of the slowest 1%: in a gap of 300 ms; during a restart |
|---|---|---|---|---|
| None | 67/182 | 16.5 | 19.6, 0; 23.8 | 0; 0 |
| `colluders` | 92/282 | 13.9 | 20.5, 4.7; 24.4 | 0; 0 |
| `liars`, seeds 1, 1 and 2 | 186/1,035, 132/1,099, 121/877 | 9.0, 10.6, 11.3 | 20.8, 4.8; 25.7 | 97 to 100%; 0 |
| The same, with the data in memory | 93/475 | 13.0 | 20.6, 4.7; 25.4 | 83%; 0 |
| `colluders-and-restarts`, seeds 1, 1 and 2 | 256/1,459, 337/2,221, 252/1,492 | 7.5, 5.8, 8.3 | 19.6 to 21.5, 4.9; 23.6 to 25.5 | 100%; 65 to 81% |
| The same, with the data in memory | 106/603 | 11.4 | 21.9, 6.0; 26.0 | 92%; 80% |

The second run of each schedule had 0.09% and 0.15% fail, and the host took 1.1 cores from the latter. No run had a violation.

**The limit** is the simulator's, in which computing is free. Over the first 4 s its p99 is 137 ms when healthy, 300 under `liars` and 191 under `colluders-and-restarts`.
Under `liars` its four seconds have 427, 218, 139 and 130: the first is spent on finding the liars out.

## The CPU

These are cores, by `perf record -a -g -e cpu-clock`, for correct replicas only. The healthy column is scaled from 280 replicas to 200, which is how many are correct under faults.

| | Healthy, 16.5 blocks a second | `liars`, first second | `liars`, later | `colluders-and-restarts`, 7.5 blocks a second |
|---|--:|--:|--:|--:|
| Executing, hashing and applying blocks | 3.2 | 3.0 | 3.0 | 2.6 |
| The log and its syncs | 1.4 | 1.3 | 1.3 | 1.2 |
| Signing and checking votes | 1.3 | 0.8 | 1.0 | 0.7 |
| Other signatures | 0.5 | 2.1 | 1.7 | 1.0 |
| Decoding and checking inputs | 0.9 | 1.5 | 1.2 | 1.0 |
| Consensus, mempool and relay | 1.5 | 2.1 | 1.9 | 1.7 |
| Waiting for sockets, and reading them | 1.2 | 1.7 | 1.6 | 1.8 |
| History | 0.6 | 0.5 | 0.6 | 0.7 |
| Answering restarted replicas' handshakes | 0 | 0 | 0 | 0.4 |
| The rest, with most of the sending | 3.1 | 4.3 | 3.8 | 3.9 |
| **In all** | **13.7** | **17.3** | **16.1** | **15.0** |
| Replicas in their first 1.5 s: recovery, handshakes, keys for tags, the rest | | | | 0.5, 0.5, 0.1, 0.8 |
| The lab's liars; its clients | 0; 3.9 | | 5.6; 4.0 | 5.3; 4.1 |

A healthy replica takes 4.2 ms for each block of 76 transfers, and no function but `memmove` has 5% of that. A sync takes about 0.2 ms of CPU, and three requests of the disk on a file system without a journal.
The work that the protocol requires is the first four rows, which are half of it. That is the limit by this design, so the replica is within about twice its limit. **Its fixed cost was not cut.**

**A subscribed gateway costs a replica little while cores are free.** On three shards at 3,750 a second with 30 gateways a transfer took 281 µs, where five shards with pooled clients took 277.
Answering the gateways' feeds was 1.2% of the profile. What a replica does on every wake-up is spread likewise: watching the view is 1.3%, following the tip 1.1%, and the marker 0.9%.

## What stands in the way

- **The machine never had over 28 of its 32 cores busy in any second, and seldom over 27.** That fits Linux, which stops looking for an idle core on a wake-up once a cache's cores are 85% busy. We did not confirm that cause.
  `colluders` stays under that mark and meets 300 ms. One core more does not.
- **Every sleep is then followed by a wait for a core, and a sync sleeps several times.** With the data in memory p99 falls to under half, at the same CPU.
- **A slower beat saved nothing.** At under half the blocks, sockets took half as much again. Pacing went by a vote's round trip, which a sync's waits and a stalled shard both lengthen.
- **A shard whose colluders abstain stands still until its restarted replica votes,** which took 290 to 305 ms at the median.

## With pacing by the wait for a core

2632cb1e has that pacing, and the fix of [T116](../bugs/t116-benched-by-old-clock-readings.md). It was not run at full size here. These are five shards at 6,250 a second, with an interval of 60 ms, on four cores
that other work also used. The versions took turns on seeds 1 to 3. No transfer failed.

| Faults | Version | p99, ms | Blocks a second | Replica µs |
|---|---|---|---|---|
| `liars` | 11b315cc | 283, 229, 358 | 16.6, 15.5, 14.0 | 316, 307, 281 |
| | 2632cb1e | 377, 381, 1,808 | 10.7, 7.1, 3.1 | 295, 238, 212 |
| `colluders-and-restarts` | 11b315cc | 368, 405, 1,602 | 15.8, 15.4, 7.0 | 341, 381, 273 |
| | 2632cb1e | 713, 721, 1,343 | 12.9, 6.6, 4.0 | 351, 268, 241 |

**The newer version had the longer tail in five pairs of six.** It slows its blocks sooner, and a slower beat now does save CPU. The machine was also busier in those five of its turns, so a quiet machine must decide.

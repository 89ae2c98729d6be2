# Each change of the first redesign by itself, on separate machines

## The question

[The first redesign](the-time-of-the-main-job.md#after-the-first-redesign) was quicker in the simulator and slower between real sites. Which change lost the time: the bench, the shorter interval, or the client?
One machine has neither distance nor machines that are slow by themselves, so it cannot say. Half of the brief's size, with the same load on each machine, can.

## The answer

**The interval of 40 ms lost the time, and the bench doubled that loss.** At 60 ms the redesign was about as quick as what it replaced, and no quicker.

Each cell has three runs of 30 s, taken in turn. "Before" is `eb55f89`, and the others are `7cee1f0`. Times are in ms from the due time.

| | Before, 60 ms | 40 ms | 40 ms, no bench | 60 ms |
|---|---|---|---|---|
| p50 | 134, 128, 120 | 165, 231, 103 | 173, 109, 120 | 136, 126, 161 |
| p99 | 452, 359, 310 | **797, 777, 798** | 690, 401, 413 | 407, 361, 487 |
| The last | 1,108, 1,042, 583 | 1,740, 2,210, 2,295 | 2,037, 1,445, 1,193 | 1,019, 887, 1,318 |
| Failed, % | None | 0, 0.005, 0 | 0.085, 0, 0 | Two transfers in the third |
| Replicas' µs | 473, 450, 400 | 679, 679, 560 | 643, 570, 574 | 447, 420, 423 |
| Gateways' µs | 424, 432, 407 | 497, 593, 505 | 542, 499, 492 | 442, 414, 507 |
| Cores that hosts took from the replicas' 64 | 13.0, 11.6, 6.9 | 15.5, 17.3, 11.2 | 15.5, 10.7, 13.1 | 9.1, 9.4, 10.2 |

- **A block takes 40 ms to become final on half of the replicas, and 54 on nine tenths.** So at 40 ms half of the views outlast their slots. Replicas then benched correct leaders 247 to 380 times in a run, against 133 to 162 at 60 ms. A lost or skipped view explained 58 to 86% of the slowest 1%.
- **Hosts take more from a busier machine,** so the steal time is partly an effect. It still moved p50 more than any version did.

## A wrong guess: the slow answers were the rig's

The first four runs had 50 gateways on each machine, like those of the full size. The rest had 25.

| 50 gateways on a machine, one run each | Before | 40 ms | 40 ms, no bench | 60 ms, no bench |
|---|--:|--:|--:|--:|
| p50; p99 | 150; 1,538 | 150; 1,194 | 202; never | 149; 470 |
| Failed, % | 0.37 | 0.25 | 1.08 | 0.004 |
| The most cores that a host took from a gateways' machine | 3.1 | 3.9 | 4.2 | 3.0 |

In the second of them no block took over 389 ms, and yet the slowest 1% spent 672 ms before their block and 494 ms after it. One machine of gateways had under one core idle.
So most of what `scripts/timeline` called a slow answer, and some of its lost views, was a queue for CPU in the gateways. Each cooperative has a machine of its own in a real network, so later runs give gateways twice the cores.

## Method

There were 16 virtual machines of 8 cores in four sites, 20 ms apart. Eight ran 20 shards, and eight ran 200 gateways and their callers. `clearing` ran at 25,000 a second, with seeds 6603 to 6605 and no fault injected.
The checker found no violation. [The scripts](../scripts/machines) take `SHARDS=20`, and `SETTINGS` for each variant.

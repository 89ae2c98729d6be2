# Release 0.3.0 on separate machines

**Finding.** With no fault, p99 through 400 gateways was 262 ms against 407 for 0.2.0, in one run of each. **With faults it is no better than 0.2.0, and every target for separate machines is missed.**
The hosts took 8 to 19% of the replicas' cores, unevenly, and that decided most runs. The soak found [a bug](../bugs/h95-the-caches-worker-waited-for-itself.md).

**Status.** A record. "0.3.0" is a plain release build of `8ca35a91`, after which the product was only renamed. "0.2.0" is `76339acc`.

## The questions

1. What is p99 while machines and a site fail, in turn with 0.2.0, and why? One machine cannot carry 280 replicas and 400 gateways.
2. Does `national` at 150,000 a second keep p99 under 500 ms in seven regions, and under a second with a site and one more replica lost?
3. Does the network carry a million a second for a minute?
4. Does the highest rate rise threefold when four shards grow to 16, with fixed CPU for each? On one machine the shards share caches, a kernel and a disk.
5. Do memory, disk, CPU and p99 level off in 30 minutes, on a machine that does nothing else?

## The main job

`clearing` ran at 50,000 a second for 60 s through 400 gateways, on 32 machines in four sites 20 ms apart, with [the three faults](the-time-of-the-main-job.md#method). The rows are in the order of the runs, and times are in ms.
The checker found no violation in any. The target for p99 with faults was 250.

| Version | Faults | Seed | p50 | p98 | p99 | Longest | Failed, of 3 million | µs: replicas; gateways | Stolen, of the replicas' 128 cores | Most stolen from a gateways' machine, of 8 |
|---|---|--:|--:|--:|--:|--:|--:|---|--:|--:|
| 0.3.0 | Three | 7321 | 125 | 331 | **393** | 1,207 | None | 455; 465 | 20.1 | 4.5 |
| 0.2.0 | Three | 7321 | 121 | | **361** | 1,081 | None | 438; 415 | 15.6 | 2.5 |
| 0.3.0 | Three | 7322 | 129 | 1,025 | **1,496** | 6,426 | 4,718 | 471; 496 | 19.8 | 4.1 |
| 0.2.0 | Three | 7322 | 129 | | **586** | 2,384 | 341 | 449; 445 | 16.7 | 4.4 |
| 0.3.0 | Three | 7323 | 121 | 780 | **1,044** | 3,719 | 72 | 418; 468 | 10.9 | 5.5 |
| 0.2.0 | Three | 7323 | 161 | | **1,085** | 4,820 | 792 | 512; 497 | 24.0 | 4.6 |
| 0.3.0 | None | 7324 | 115 | 237 | **262** | 633 | None | 423; 451 | 17.0 | 3.2 |
| 0.2.0 | None | 7324 | 118 | | **407** | 2,845 | 149 | 440; 410 | 17.9 | 2.9 |

- **With a site out, most shards need every replica that is left,** so they run at the pace of the slowest machine. In the run of 1,496 ms, the replicas of one machine stood still for 300 ms at a time during the site's pause.
  The four slowest shards all had a replica there, and made about 25 blocks where others made 106. We suspected [the shorter timeouts](../decisions/shorter-timeouts-between-sites.md), but in the slowest shard's log the waits had grown to 430 to 500 ms, and the views that were given up were given up at once.
- **The run of 1,044 ms was slow throughout,** with two machines of gateways at over 60% steal time.
- **With no fault, transfers with a payer on another shard are 40% of the slowest 1%.** They are 0.9% of the traffic and take about 260 ms, so p99 cannot fall far until they need fewer blocks.
- **CPU shows no gain here.** Gateways took up to 12% more than in 0.2.0, which fits the cost of [a second frame in each interval](../decisions/a-frame-midway.md). On earlier machines 0.2.0 took far more, as the next table shows, and we do not know why.

These runs came before, and are kept because they were made. The first five were on another set of machines. All but the second had the three faults.

| Version | p50 | p99 | Failed | µs: replicas; gateways | Stolen | Note |
|---|--:|--:|--:|---|--:|---|
| `61b9ab97` | 126 | 834 | 0.017% | 542; 481 | 11.4 | Its logs led to [four changes](../decisions/out-before-its-turn.md) |
| `61b9ab97`, no fault | 116 | 388 | None | 480; 446 | 15.9 | |
| 0.2.0 | 131 | Never | 1.5% | 610; 648 | 10.8 | One replicas' machine lost 5.4 of its 8 cores, which made it a third faulty replica |
| With the four changes | 118 | Never | 2.4% | 499; 484 | 8.9 | The same machine lost 5.2. Outside the site's pause and its two edges, each second's p99 was mostly 230 to 300 |
| The same | 123 | 784 | 0.006% | 524; 469 | 14.0 | Its replacement lost 4.2 |
| `61b9ab97`, on the machines of the first table | 118 | 405 | None | 428; 397 | 11.8 | We had copied the wrong build, and stopped the next run when we noticed |

## The second target

`national` ran at a peak of 150,000 a second through 400 gateways, in batches, with [the earlier distances and settings](the-second-target.md#method). 28 machines ran replicas, and the giant's shard had seven of them to itself. 14 ran gateways and callers.
No machine was left out for its steal time, as some were before. These are single runs of seed 7201. The rate is at its peak for the last two thirds of a run.

| Version | Accounts | Seconds | Faults | The giant's three gateways | Failed | p50 | p99 | Longest | Later than 10 s | Stolen, of 224 |
|---|--:|--:|---|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 20 million | 36 | None | Share a machine with other gateways | 17.0% | 602 | Never | 20,957 | Some | 36 |
| With the four changes | 20 million | 36 | None | The same | 16.1% | 576 | Never | 8,146 | None | 42 |
| The same | 20 million | 36 | None | Have one machine | 0.5% | 410 | 1,373 | 6,908 | None | 40 |
| 0.3.0 | 500 million | 90 | None | The same | **4.2%** | 395 | Never | 7,303 | None | 31 |
| 0.3.0 | 500 million | 90 | A site, and one more replica of each shard | The same | **11.5%** | 892 | Never | **11,639** | **250** | 26 |

**Both targets are missed, and the figures are worse than the 613 ms and 1.7% of the earlier, chosen machines.** The checker found no violation but the late answers.

- **Without faults, every failure of the third and fourth runs was the giant's.** Its gateways' machine was the limit: their threads waited for a core for about 6 s in every second, while each of its shard's replicas took about half a core in the runs that we looked at. The lab cannot spread one cooperative's gateways over machines.
- With two replicas of each shard out, 19% of the failures were other cooperatives'. We did not trace those, or the late answers.

## A million a second

`uniform` ran for 60 s from a cold start on 50 shards, with 36 machines for replicas and 20 for 60 pooled clients, in four sites 20 ms apart. These are single runs of 0.3.0.

| Offered | Committed | Failed | p50 | p99 | Longest | Replicas' µs | Busy, of 288 cores | Stolen |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 700,000 | 700,036 | None | 134 | 353 | 1,515 | 107 | 113 | 31 |
| 1,000,000 | 865,798 | **12.4%** | 1,028 | Never | **12,177** | 183 | 217 | 24 |

**The million is missed,** and 90 answers came after the promised 10 s, which is [T41](../bugs/t41-a-lasting-surge.md). The checker found nothing else. [An earlier version refused 6%](a-million-a-second.md) in 10 s, with other settings.
At the lower rate's cost, a million would need only about 160 cores. Refusals began within 5 s and never ended, and each transfer then cost 70% more. Our guess is that the cold start leaves a backlog whose repeats keep the machines full. A gradual start was not tried.

## Growth

Each shard had one machine to itself, and one machine of 8 cores played `clearing` for 10 s at each rate, with `61b9ab97`. A rate passes if nothing fails and p99 is under a second.

| Cores for each shard | Four shards: passed; missed | While growing to 16 | 16 shards: passed; missed | Gain |
|--:|---|---|---|--:|
| 1 | 3,500; 4,000 | None of 225,671 failed, p99 314 ms | 6,000, in one of two runs; 7,500 | At most 1.7 |
| 2 | 15,000; 18,000 | None of 349,250 failed, p99 161 ms | 20,000, in one of four runs | At most 1.3 |

**The threefold gain is missed,** though [one machine showed it](../decisions/planning-moves.md). No run had a violation.

- The network kept the 15 ms interval of four shards. At 20,000 a second the median machine of the 16 was 70% busy, with an eighth of the load that had filled the busiest of the four.
- With the interval amended to 60 ms, most machines were half idle, but one was full. Both runs at 20,000 then missed. That machine lost 14% of its time to its host, and we did not find what else filled it.
- In two runs the player's own machine sent up to 0.4 s late. It should have been several machines.

## The soak

One machine of 8 cores ran two shards and two gateways for 30 minutes, with `clearing` at 12,000 a second, by [`soak.py`](../scripts/machines/soak.py). The first soak, of `61b9ab97`, took a gateway to 8.5 GB and refused 4,331 transfers.
This is the second, of 0.3.0. None of 21.6 million transfers failed, the checker found no violation, and p99 was 141 ms.

| Minute | 6 | 12 | 18 | 24 | 30 | Level? |
|---|--:|--:|--:|--:|--:|---|
| Replicas' cores | 1.82 | 1.80 | 1.88 | 1.83 | 1.83 | Yes |
| The largest replica's disk, MB | 298 | 300 | 300 | 300 | 300 | Yes |
| Its memory, MB | 272 | 339 | 383 | 408 | 424 | **It still rises,** ever more slowly |
| Gateways' cores | 1.56 | 1.79 | 2.20 | 2.39 | 2.47 | **They still rise,** ever more slowly |
| The larger gateway's memory, MB | 221 | 292 | 339 | 399 | 397 | Nearly |
| Its disk, MB | 692 | 1,189 | 1,872 | 1,886 | 2,217 | Its cache is bounded at about that size |

The typical second's p99 was 40, 47, 50 and 50 ms in the four quarters.

## Method

The machines are virtual, and have 8 cores unless it says otherwise. Their speeds differ by up to a factor of two, and their traffic goes through tunnels on their own cores. [The scripts](../scripts/machines) are kept.

The commits between `61b9ab97` and release 0.3.0 were squashed into `046401e0`, so those that this record names are not in the history.

# Where the main job's time goes, on separate machines

## The question

At the brief's size, through 400 gateways and between four sites, which phases does a transfer wait in, and are the machines then busy or idle?
The simulator gives computing no time, and one machine of 32 cores cannot carry 280 replicas and 400 gateways, so only separate machines can say.

## Before the redesign

These are single runs of `66463cc`, which is `76339ac` with format 3. Times are in ms from the due time.

**The typical transfer took 157 ms against a limit of 42, and the slowest 1% over 500 against 74. Replicas mostly waited, and gateways were busy.**

| | Limit | No fault injected | Three faults | `national`, 100,000 a second |
|---|--:|--:|--:|--:|
| Half of the transfers | 42 | 157 | 146 | 213 |
| 90% of the commits | | 268 | 249 | 739 |
| 99% of the transfers | 74 | **509** | **499** | Never |
| The last | | 1,979 | 1,827 | **11,484** |
| Refused | 0 | 0.08% | 5 of 3 million | **18%** |
| Replicas' CPU for a transfer, µs | 142 | 572 | 560 | 428 |
| Gateways' | | 575 | 533 | 324 |
| **Phases:** the typical transfer; the typical one that crosses shards; the slowest 1% | | | | |
| The caller is late | 0 | 1; 1; 11 | 1; 1; 4 | 1; 1; 196 |
| From there until home builds its block | 10 | 64; 66; **299** | 61; 63; **309** | 66; 65; **1,053** |
| Home's consensus | 32 | 45; 44; 49 | 45; 44; 106 | 43; 43; 62 |
| Until the last shard builds its block | 0 | 6; 20; 19 | 5; 18; 115 | 18; 18; 34 |
| That shard's consensus | 32, if it crosses | 15; 46; 27 | 12; 46; 63 | 49; 49; 31 |
| From there until the caller has its answer | 0 | 27; 28; **194** | 22; 23; 72 | 21; 20; **575** |
| **A block's steps,** from the start of its building, on half of the replicas; on 90%; on the last | | | | |
| The leader has executed it | 0 | 2; 4; 57 | 2; 4; 76 | 1; 3; 50 |
| A follower has its plan | 10 | 14; 20; 352 | 14; 19; 8,119 | 13; 16; 113 |
| The first vote is on disk | 11 | 17; 25; 545 | 16; 21; 1,395 | 14; 19; 143 |
| It is notarized | 21 | 29; 36; 502 | 28; 33; 8,045 | 27; 31; 157 |
| It is final | 32 | 43; 52; 546 | 43; 53; 8,602 | 40; 45; 199 |
| **What a replica's next step needed,** % of the time | | | | |
| Its slot, or the leader's plan | | 47 | 47 | 50 |
| Others' votes | | 43 | 45 | 43 |
| Its disk | | 7 | 5 | 5 |
| Checking and executing a block | | 3 | 3 | 2 |
| **The cores** of the replicas' machines; of the gateways', % | | | | |
| Computing, in the product | | 16; 35 | 16; 33 | 15; 22 |
| In the kernel for the product, mostly sending and syncing | | 6; 10 | 6; 8 | 4; 7 |
| The tunnels between machines, the callers and the rest of the kernel | | 15; 19 | 16; 20 | 14; 16 |
| Idle, with a disk to wait for | | 5; 3 | 4; 2 | 4; 3 |
| Idle otherwise | | 49; 27 | 54; 35 | 61; 49 |
| Steal time | | 8; 5 | 4; 1 | 3; 4 |
| **Why the slowest 1% were slow,** % of them | | | | |
| A view was lost or skipped before their block | | **54** | **79** | 0 |
| The answer was slow | | **37** | 9 | 27 |
| They were passed over by a block | | 9 | 5 | **68** |
| Consensus was slow | | 0 | 6 | 0 |
| A payer was on another shard | | 1 | 0 | 4 |

### Why the last were last

- **One slow machine made the tail, with no fault injected.** Its host took 3.2 of its 8 cores. Blocks were final there after 146 ms at the 90th percentile, and after about 50 on the others.
  Its 18 replicas were slow but alive, so they went on leading and relaying proofs. We did not split the slowest transfers by that machine, so this is an inference.
- **Gateways queue for cores that are a third idle.** Each of a machine's 50 gateways spent 20 to 60% of the time with a thread waiting for a core. All shards' blocks are in step, so all gateways wake together.
- **With faults the tail is lost views.** The steps that took 8 s are those of the paused replicas themselves.
- **The giant was refused beside idle cores.** It sent 33,000 a second, and 54% of that was refused, while its shard's blocks were as quick as any. Nine answers broke the 10 s.
  This run had the default `stream_weight` and TCP buffers, which [the manual](../../docs/sizing.md#a-very-large-cooperative) says to raise for such a member. We did not trace which bound it met.

So the work is to change how replicas coordinate (shorter slots, and no turns for slow leaders), and to give gateways less to do.

## After the first redesign

`bb9259e` has one loop for the links, windows that follow the shard's speed, a bench by cover, early proposals, blocks every 40 ms and one mode in the client. It ran on a new set of machines, which lost more time to their hosts.

**It is slower than before, though the simulator says that it is quicker.** These are single runs, in this order, and the last is of `eb55f89`, from before those changes, on the same machines.

| | Limit | No fault injected | Three faults | No fault, blocks every 60 ms | `eb55f89`, no fault |
|---|--:|--:|--:|--:|--:|
| Half of the transfers | 42 | 168 | 218 | 179 | 156 |
| 90% of the commits | | 397 | 626 | 461 | |
| 99% of the transfers | 74 | **1,472** | **3,696** | Never | **595** |
| The last | | 5,602 | 6,676 | 6,546 | 2,148 |
| Failed | 0 | 0.52% | 0.96% | 1.6% | 0.14% |
| CPU for a transfer, µs: replicas; gateways | 142 | 794; 626 | 829; 627 | 596; 561 | 510; 522 |
| Cores that hosts took from the replicas' 128; the most from a gateways' machine | | 12.7; 2.7 | 12.6; 2.2 | 15.1; 2.9 | 9.7; 2.5 |
| **Phases,** as above | | | | | |
| The caller is late | 0 | 1; 1; 90 | 2; 2; 67 | 1; 1; 31 | |
| From there until home builds its block | 10 | 62; 60; **863** | 82; 92; **1,319** | 80; 85; **841** | |
| Home's consensus | 32 | 51; 51; 50 | 61; 59; 138 | 46; 46; 120 | |
| Until the last shard builds its block | 0 | 12; 37; 17 | 16; 48; 202 | 7; 32; 53 | |
| That shard's consensus | 32, if it crosses | 18; 54; 22 | 25; 64; 96 | 18; 50; 39 | |
| From there until the caller has its answer | 0 | 22; 23; **621** | 32; 40; **569** | 25; 26; **639** | |
| **A block is final** on half of the replicas; on 90%; on the last | 32 | 48; 65; 539 | 53; 128; 9,566 | | |
| **A replica's next step needed,** %: a slot or a plan; votes; its disk; execution | | 27; 55; 14; 5 | 31; 51; 13; 5 | | |
| **The cores** of the replicas' machines; of the gateways', % | | | | | |
| Computing, in the product | | 22; 38 | 23; 38 | | |
| In the kernel for the product | | 9; 11 | 9; 11 | | |
| Idle, with a disk to wait for | | 8; 4 | 7; 4 | | |
| Idle otherwise | | 31; 18 | 32; 15 | | |
| Steal time | | 10; 10 | 10; 12 | | |
| **The slowest 1%,** % of them: a view was lost or skipped; the answer was slow | | 57; 36 | 78; 20 | 60; 40 | |

- **The shorter interval bought nothing here.** A block took 48 ms to become final, which is longer than the interval, and the replicas took a third more CPU than at 60 ms.
- **Correct leaders were benched.** The 280 replicas logged 550 benchings in the run with no fault.
- **One machine of gateways had 0.4 of its 8 cores idle,** in both runs with no fault. Slow answers there narrow its windows, which may be why more was refused. That is a guess.
- The last column had less steal time, and no timeline to log. One run of each cannot say how much of the gap is the machines'.

### One machine agrees

`76339ac` and `bb9259e` took turns on an otherwise idle machine of 32 cores, with `scripts/measure NAME --seconds 12` and seeds 60201 to 60203. Steal time was at most 0.7 cores.
Each version ran its own lab. The newer one has a client for each shard, so its replicas relay proofs and its lab takes about 150 µs for a transfer, against 88. That is a part of the gap, and we do not know how large.

| | `76339ac` | `bb9259e` |
|---|---|---|
| No faults: p50 | 75, 69, 85 | 107, 88, 109 |
| p99 | 274, 274, 246 | **387**, 257, **337** |
| Replicas' µs | 357, 356, 376 | 354, 369, 362 |
| Blocks a second | 15.3, 16.7, 15.0 | 12.4, 14.9, 12.8 |
| `liars`: p99 | 536, 756, 988 | **Never, 1,576, never** |
| Failed | None, 0.01%, none | **8.6%**, 0.01%, **1.4%** |
| Answers later than 10 s | None | **31**, none, none |
| Blocks a second | 12.7, 12.3, 8.2 | 3.7, 6.3, 5.5 |

### What stands in the way

The new bench and the windows were tuned in the simulator, where no machine is slow at random. We then switched [each change off by itself](each-change-by-itself.md).

## After the second redesign

`6fa74bb` has blocks every 60 ms again, a bench that needs allies, cheaper signatures and blocks, and a gateway that waits out its own stalls. It took turns with `eb55f89`, both in plain builds.
Gateways had 16 machines where they had 8, so these runs are not like those above. The seeds were 6702 with no fault, and 6701 and 6703 with the three faults.

**A transfer costs a tenth less in replicas and a quarter less in gateways. p99 has not improved: it is 305 ms against a limit of 74, and over 500 with faults.**

| | Limit | No fault injected | Three faults, two runs |
|---|--:|--:|--:|
| Half of the transfers | 42 | 115 | 117, 115 |
| 90% of the commits | | 185 | 198, 197 |
| 99% of the transfers | 74 | **305** | **568, 526** |
| The last | | 1,081 | 2,035, 1,668 |
| Failed, of 3 million | 0 | None | 187, none |
| CPU for a transfer, µs: replicas; gateways | 142 | 454; 437 | 506, 478; 446, 432 |
| **`eb55f89`:** p50; p99 | | 118; **285** | 137, 118; **1,373, 302** |
| Failed | | None | 134, none |
| CPU | | 523; 568 | 602, 530; 618, 561 |
| Cores that hosts took from the replicas' 128: now; `eb55f89` | | 10.5; 10.9 | 9.4, 6.9; 14.8, 7.5 |
| **Phases:** typical; typical crossing; the slowest 1% | | | In the second run |
| The caller is late | 0 | 1; 1; 8 | 1; 1; 1 |
| From there until home builds its block | 10 | 61; 51; **192** | 61; 53; **249** |
| Home's consensus | 32 | 41; 40; 41 | 42; 40; **196** |
| Until the last shard builds its block | 0 | 1; 20; 23 | 1; 21; **109** |
| That shard's consensus | 32, if it crosses | 1; 42; 29 | 1; 41; **131** |
| From there until the caller has its answer | 0 | 10; 10; 73 | 10; 10; 12 |
| **A block is final** on half of the replicas; on 90%; on the last | 32 | 40; 46; 248 | 40; 59; 8,262 |
| **A replica's next step needed,** %: a slot or a plan; votes; its disk; execution | | 50; 41; 7; 2 | 50; 42; 6; 2 |
| **The cores** of the replicas' machines; of the gateways', % | | | |
| Computing, in the product | | 13; 13 | 14; 13 |
| In the kernel for the product | | 5; 4 | 5; 4 |
| Idle, with a disk to wait for | | 5; 3 | 5; 2 |
| Idle otherwise | | 53; 64 | 55; 68 |
| Steal time | | 8; 8 | 5; 3 |
| **The slowest 1%,** % of them | | | |
| A view was lost or skipped | | 34 | **46** |
| Consensus was slow | | 1 | **45** |
| They missed a block | | 36 | 8 |
| The answer was slow | | 19 | 0 |
| A payer was on another shard | | 10 | 0 |

### Why the last were last, and what stands in the way

- **Machines mostly wait,** so less CPU will not shorten this p99. Half of a typical transfer's time passes before its block is built, where the limit is 10 ms. [A later entry](../decisions/a-frame-midway.md) accounts for that time.
- **With faults, the quieter pair of runs is a loss:** 526 ms against 302. In both of the newer version's runs the slowest transfers spent about 200 ms in home's consensus, where the first table has 106.
  With a site out, most shards need every replica that is left. Our guess is that one which has given up a view then withholds the vote that makes its block final. [A later trace](a-paused-site-view-by-view.md) showed that guess to be wrong.
- **Correct leaders are still benched:** 210 times in the run with no fault.

## Method

There were 24 virtual machines of 8 cores in four sites, 20 ms apart. 16 ran the 280 replicas, and 8 ran the gateways and their callers. They lack AVX-512, their speeds differ by up to a factor of two,
and their traffic goes through tunnels on their own cores. Their clocks were set to within about 3 ms before each run. The checker found no violation but the nine late answers.

- `clearing` ran at 50,000 a second for 60 s, in single calls, with seeds 6501 and 6502. `national` ran for 30 s with seed 6503, in batches, and the giant had three gateways.
- **The three faults:** one machine's replicas were killed from 6 to 9 s, another's were paused from 20 to 23 s, and a whole site's from 30 to 38 s.
- **The limit** on time counts only distance and two syncs of 1 ms. A request crosses once to its leader, and a block takes three crossings: its plan, and two rounds of votes. A transfer to another shard takes a second block.
  Over 1% cross, so that is the limit of p99. The limit on CPU is that of a loop with the same packets, signatures, syncs and hashes and no rules, on a quicker processor than these.
- **Phases and steps** are from [`scripts/timeline`](../../scripts/timeline), for commits after the first 2 s. A block counts as final once four replicas have it so. A typical figure is the mean between the 45th and 55th percentiles.
  The cores' shares are from `/proc`, over the whole run.

[The scripts](../scripts/machines) are kept. Three runs were lost to our own setup. The replicas refused data that had been copied from the machine that made their keys, and twice they refused to vote because we had reused the keys of a run before.

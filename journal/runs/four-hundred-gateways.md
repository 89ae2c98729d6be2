# Through 400 gateways, in turn with `1a76bef`

**Finding.** On the path that cooperatives really use, p99 is about a third of `1a76bef`'s, with faults and without. Replicas and gateways
together take under half of the CPU. One healthy pair of three misses the bar of half the wait.

**Status.** A record of runs of `433279d`.

**Key numbers.** p99 is 216 to 299 ms where it was 516 to 701, and under faults 247 to 368 ms where it was 768 to 1,533.

**Words.** *Home*: the payer's shard. *In flight*: committed at home, and not yet applied by the payee's shard.

## Against the bars

Ratios are of pairs with the same seed.

| | Bar | Aim | Result | |
|---|---|---|---|---|
| p99, no faults | 0.5 | 250 ms | 0.35, 0.58, 0.34 | Met in two pairs, **missed in one** |
| p99, with faults | 0.5, and under 0.01% failed | 300 ms | 0.32, 0.32, 0.24, and none failed | Met. The aim is missed once |
| Cross-shard median | 10 round trips | 7 | 7.4 to 7.9 | Met. The aim is missed |
| A gateway's CPU | 0.33 | 150 µs | 0.28 to 0.33, and once 0.34 | Met narrowly in five pairs of six. The aim is missed |
| Replicas' and gateways' CPU | 0.6 | | 0.42 to 0.49 | Met |
| Connections | 5,000 | | 2,800 | Met |
| `hot-merchant`, `hot-payer` | 1.1 times `clearing` | | 249 and 298 ms, where `clearing` had 241 to 299 | Within the noise. A tenth cannot be resolved |
| Others' p99 in a shard's outage | 1.1 times | | 0.99 | Met |
| What is sent 2 s into an outage | Aborts | | Unless the shard returns before its deadline | [See below](#a-shards-outage) |

## How it was measured

There were 32 virtual machines of 8 cores, in four sites 20 ms apart. Sixteen held the 280 replicas, and sixteen the 400 gateways and their
callers. Each run had a new network with 20 million accounts, and played `clearing` at 50,000 a second for 30 s, from a cold start.
The same lab [played and checked](../../crates/lab/docs/measuring.md#through-gateways) both commits. Seeds 411 and 421 had one set of machines, and all other runs another.

Under *faults*, one machine of replicas loses power from 4 to 7 s, another is paused from 13 to 16 s, and the replicas of one
site are cut off from 19 to 25 s. The machine that lost power is missing from those runs' replica CPU, for both commits.

The machines' speed differs by up to a factor of two, and their traffic goes through tunnels on their own cores.
*Stolen* is the cores that hosts took from the replicas' machines, of 128.

## Every run

Times are in ms from the due time, and CPU is in µs for a transfer. No run had a violation.

| Run | Seed | Commit | p50 | Cross-shard p50 | p99 | p99.9 | Longest | Failed | Replicas | Gateways | Connections | Stolen |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Healthy | 411 | `1a76bef` | 140 | 416 | 620 | 795 | 1,459 | 0 | 447 | 852 | 110,947 | 3.8 |
| | | `433279d` | 97 | 148 | **216** | 312 | 511 | 0 | 321 | 247 | 2,800 | 1.6 |
| | 412 | `1a76bef` | 143 | 361 | 516 | 668 | 1,377 | 0 | 450 | 859 | 110,951 | 1.4 |
| | | `433279d` | 104 | 153 | **299** | 427 | 799 | 0 | 362 | 281 | 2,800 | 1.1 |
| | 413 | `1a76bef` | 157 | 434 | 701 | 897 | 1,302 | 0 | 492 | 839 | 110,960 | 5.9 |
| | | `433279d` | 101 | 152 | **241** | 339 | 652 | 0 | 358 | 267 | 2,800 | 0.7 |
| Faults | 421 | `1a76bef` | 140 | 389 | 769 | 1,179 | 2,109 | 0 | 415 | 870 | 92,938 | 2.6 |
| | | `433279d` | 100 | 152 | **249** | 367 | 680 | 0 | 301 | 241 | 2,800 | 2.1 |
| | 422 | `1a76bef` | 148 | 398 | 768 | 1,035 | 2,035 | 0 | 455 | 886 | 89,889 | 2.1 |
| | | `433279d` | 101 | 153 | **247** | 357 | 683 | 0 | 338 | 274 | 2,799 | 1.6 |
| | 423 | `1a76bef` | 165 | 475 | 1,533 | 2,725 | 5,522 | 11 | 441 | 879 | 90,509 | 5.0 |
| | | `433279d` | 106 | 158 | **368** | 937 | 1,747 | 0 | 340 | 298 | 2,800 | 2.7 |
| `hot-merchant` | 431 | `433279d` | 101 | 154 | 249 | 383 | 654 | 0 | 370 | 285 | 2,800 | 7.1 |
| `hot-payer` | 432 | `433279d` | 104 | 158 | 298 | 440 | 896 | 0 | 365 | 298 | 2,800 | 7.3 |
| `sale`, 20 s | 434 | `433279d` | 112 | 165 | 917 | 1,126 | 1,623 | 0 | 305 | 260 | 2,800 | 8.2 |
| `lopsided`, 20 s | 435 | `433279d` | 148 | 156 | 380 | 622 | 1,038 | 0 | 406 | 332 | 2,800 | 7.9 |

We did not find why seed 412 was slower. It was the first run on its machines, and a host took 3.5 of the 8 cores of one gateways' machine.
But `1a76bef` lost up to 2.4 there, and had its best run.

`sale` jumps within a second, mostly at a few cooperatives, and averaged 65,600 a second. In `lopsided` most transfers cross shards.
Neither had anything refused, with under a third of the replicas' cores busy. `1a76bef` had refused [0.15% and 1.6%](../decisions/what-the-figures-hid.md) of similar loads.

### Three runs that did not go as planned

- **The first try of seed 422 went beyond the fault limit.** Our script had copied the manifest without syncing it, so the machine that lost power came back
  with an empty one, and could not start. The site's cut then took the quorum of every shard that had a replica on that machine and two in that site.
  4.4% failed and the longest wait was 8.2 s, with no violation. We mended the script, and ran the same seed again.
- **The first outage, seed 433, paused nothing**, since the script matched no process. As a healthy run of 24 s it had a p99 of 297 ms, with 8.2 cores stolen.
- **The second outage never began.** One player gave up after a gateway had said for 5 s that its shard decided nothing. Players started together with
  the replicas, which may have been slow to start. Their logs were not kept, so that is a guess.

## A shard's outage

Three replicas of shard 7 were paused for 8 s, with seed 436. The p99 of transfers that avoid it was 275 ms before, 273 during and 280 after.
The first 2 s of the run are left out of that.

- 655 transfers to that shard were left in flight. The last was sent 1.4 s into the outage. Everything had its outcome 0.9 s after the shard's return.
- Of those sent between 1.5 s and 6 s into the outage, all were aborted or refused, but for three. Those three, and some that were sent later, were still waiting
  for the shard's vote when it returned, and committed on that vote.

## Every machine loses power

After 87 s of load, with seed 441, all 16 machines of replicas lost power and their unsynced writes. They were started again 4 s later, within half a second of each other.
156,414 transfers were outstanding, and **the last was certified 4.1 s after the first restart**. The bar is 7 s. Gateways refused 126,181 others, and 21 were
aborted as `shard_unavailable`. Nothing was lost. That is one run, on machines of 8 cores. The earlier 10.1 s were [on small ones](separate-machines.md#again-with-later-code).

# A replica skips a benched leader only with allies, and a block between sites has 60 ms

**Topic.** Consensus and the pacemaker.

**Decision.** A replica that has benched a leader says that it is out of time, and [gives up](../../crates/replica/src/pacemaker/timer.rs) only when two peers say so too. Otherwise it votes for the block.
It skips at once only after a quorum has skipped two turns in a row. Between sites the interval is three crossings, 20 ms of work, and up to 10 ms for a fourth crossing: 60 ms at a round trip of 20, and 90 at 40.

**Status.** In force. It changes [the bench](a-bench-by-cover.md), and the interval of [early proposals](early-proposals.md).

**Key numbers.** In the simulator with noise, p99 fell from 352 to 311 ms. Without noise the longer interval gives back what the shorter had gained.

## The problem

The last redesign won in the simulator and [lost between real sites](../runs/each-change-by-itself.md), where p99 was about 790 ms against 310 to 452. There were two causes, and each fed the other.

- **Blocks outlasted their slots.** One takes 32 ms in the simulator, and 40 to 54 on rented machines. At an interval of 40 ms, late blocks were the rule, and correct leaders were charged for them.
- **Replicas disagreed about the bench.** Each measures lateness by its own clock. One or two of them would bench a leader and vote against it alone. Its block then needed every other replica, including the one whose host had just taken its core.

On one machine the regression was [a want of CPU](room-on-a-crowded-machine.md).

## Noise in the simulator

`tallyport-lab latency --noise PERCENT` [delays every process](../../crates/lab/src/sim/stopwatch/noise.rs). A wake-up waits 0.8 ms on average, and hosts take that share of the time in stalls of 2 to 300 ms. One machine in eight loses four times the mean.
A block is then final after about 41 ms, as on the rented machines. Execution takes no time of its own, and a busier machine is no noisier.

These are means of seeds 1 to 3, before this change, of `--shards 8 --cooperatives 40 --rate 2000 --seconds 15 --run-up 2 --noise 8`.

| Interval, ms | p50 | p99 | Turns lost or skipped |
|---|--:|--:|--:|
| 40 | 96 | 305 | 369 |
| 50 | 100 | 309 | 297 |
| 60 | 107 | 305 | 138 |
| 60, with no bench | 108 | 321 | 29 |

So the simulator now shows that the short interval buys no p99, and benches more. **It does not show the doubling** that real machines had. Those also took 30 to 60% more CPU at 40 ms, which settled the choice.
A block's work and noise do not grow with distance, so longer round trips keep most of the shorter interval. We did not run those on real machines.

## Each idea by itself

The switches are in 24227c7d3. These are seeds 1 and 2 of `--shards 4 --cooperatives 20 --rate 800 --seconds 20 --run-up 2 --block-interval-ms 60 --noise 12`, in ms. Two seeds cannot rank the rows that lie within about 30 ms of each other.

| Change | p99 | Mean p98 | Mean p99.9 |
|---|---|--:|--:|
| None | 347, 358 | 307 | 468 |
| **Skipping only with allies** | **328, 294** | 280 | 418 |
| No bench | 378, 350 | 312 | 500 |
| No charge for a late or empty block | 392, 338 | 320 | 494 |
| A slack of 35 ms for a leader, where it is 70 | 317, 311 | 276 | 452 |
| A slack of 150 ms | 338, 363 | 314 | 458 |
| Each new slice goes to two proposers | 333, 347 | 298 | 454 |
| The leader sends each slice as well as its deputy | 338, 380 | 320 | 456 |
| A leader that was absent takes no slot when it comes back | 427, 301 | 314 | 496 |
| A lost view leaves no empty slot | 345, 402 | 326 | 492 |

- **Benching correct leaders is no harm in itself.** We had guessed that it was. A leader on a machine that stalls is worth skipping, provided that the replicas agree.
- **A shorter slack gains as much as the allies do,** since long stalls are common and a lost view is cheap. It loses half as many turns again. We left the default alone, because only real machines can say how long their stalls are.
- **About a third of the p99 is the client's:** its wait for a slot, and its own stalls. No change to the replicas shortens the second.

## The rule

| A leader that this replica has benched | Is skipped |
|---|---|
| While fewer than five leaders have recent final blocks | When a quorum is out of time, as any other is |
| Otherwise | When two peers are out of time too. Three such replicas leave no quorum, so nothing is lost by it |
| After its last two turns were lost | At once, which saves a crossing and the messages |

In the second case the replica keeps its vote back for half of the slack and a crossing, so that a liar cannot keep its turn by proposing early. Two liars can pose as allies, which gives them what they had before.
One lost turn is not enough for the third case, since that is just when one or two replicas bench a correct leader.

**One block that found no quorum no longer benches its leader.** That was [a cause of T65](../bugs/t65-liars-that-hold-out.md), and replicas also disagreed on whether the block had come in time. A liar now wastes two turns before its first spell, and not one.

## What is left

**The goals that were set for the simulator without noise are missed.** These are seeds 81 to 83 of [the earlier command](early-proposals.md#results), in ms. No transfer failed.

| Place | Faults | p50 | p99 | Goal for p99 | At 60 ms before this change |
|---|---|--:|---|--:|---|
| Four sites | None | 87 | 167, 167, 167 | 135 | |
| | `liars` | 90 | 179, **250**, 196 | 190 | 179, 200, 180 |
| | `colluders` | 89 | 183, **422**, 177 | 190 | 178, 199, 177 |
| | `site-and-one` | 88 | 182, 175, 181 | 190 | |
| Seven regions | None | 190 | 278, 274, 277 | 240 | |
| | `liars` | 211 | 376, 369, 391 | 400 | |
| | `colluders` | 218 | 403, 527, 409 | 400 | |
| | `site-and-one` | 234 | 385, 416, 415 | 400 | |

**The liars' second wasted turn is dear.** In the run with 422 ms, the first two measured seconds had 585 and 669, and most later ones 177. The allies alone change those rows by at most 2 ms.
[Benching for one failed block](a-quicker-bench.md) lost to [making that turn cheaper](shorter-timeouts-between-sites.md).

On one machine the allies [gained nothing](room-on-a-crowded-machine.md#results). This entry has no run of them between real sites.

**We did not shorten the cliff** of transfers with several payers, or of a cold first second. A lapsed standing vote costs one more block, for the first two blocks of a pair of shards. Keeping every pair warm would cost an idle network a heartbeat for each pair, about every second.
With noise, both lie far inside the p99, which stalls and lost views set. We did not build nullifying ahead either.

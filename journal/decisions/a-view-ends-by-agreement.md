# A view ends by agreement, and its wait follows recent views

**Topic.** Consensus and the pacemaker.

**Decision.** One function says when a view ends. Plain mode, overtime, the onset, the loop's lag and starvation are gone. [docs/protocol.md](../../docs/protocol.md#when-a-view-ends) has the rules.

**Status.** In force.

**Key numbers.** The tests of T3, T18 and T27 pass. The files about waits went from 1,322 lines and 40 constants to 839 and 14, without tests.
At full size under `colluders-and-restarts` the median fell from 140-175 to 127-131 ms, and CPU by 2 to 8%. **p99 did not measurably change:** 703 to 1,102 ms before, and 782 to 1,104 after.

## The problem

About ten kinds of patience decided when a view ended. Two lost views emptied the bench. Waits grew too late for [one slow disk](../bugs/t27-one-slow-disk.md), and liars could [fake](../bugs/t3-long-turns.md) or [spend](../bugs/t18-spent-waits.md) what did grow.
Short fixed waits had already won in the simulator and lost on real processes.

## Options that were only worked through

| Option | Why not |
|---|---|
| Agreement alone, with no wait that grows | Two liars supply the missing words, and stop for good a shard that needs one slow replica |
| A back-off for each pair of peer and leader | Each liar can end two leaders' views for ever while its own back-off stays low |
| Probes as long as blocks, to learn that links are quick again | Two quick liars and one thin link for each leader would stop the shard |
| Skip every benched leader by agreement | 42 more packets for each skip. It is done only while turns are being lost |

## At full size

40 x 7, `clearing` at 50,000 a second for 20 s, on an otherwise idle machine of 32 cores, with no link-time optimization. Each cell is one run: p50, p99 and the longest wait in ms. No run is left out.

**The first candidate, `c95471ca`,** against `bb36da81`, on seed 8101. No cores were stolen. That commit has the switches, and `scripts/variants`.

| | No fault | `leader-churn` | `liars` | `colluders-and-restarts` |
|---|---|---|---|---|
| Before | 76, 212, 508 | 95, 494, 980 | 218, 934, 2,699 | 287, 1,736, 5,399; 0.003% failed |
| Candidate | 77, 234, 535 | 96, 304, 766 | 254, 1,116, 2,888 | 159, 585, 1,435 |
| Blocks never slow under pressure | 87, 268, 565 | 87, 291, 1,027 | **9.4% failed** | **8.3% failed** |
| Poor turns count under pressure too | | | | 149, 619, 1,767 |
| That, at most 20 ms of pressure, and no agreement for the bench | | | | 409, 1,532, 2,747 |

**So slowing blocks under pressure helps.** Without it a transfer cost 570 to 600 µs and not 440 to 450, and a shard made only about one more block a second. Even those runs kept just 27 cores busy, so few of the idle ones can be had.

**With cheap skips, `0a2fff61`,** against `7b0a1d82`, on seed 8102. The host took so much that these runs rank nothing. Those that failed over 4%, and the one that failed 0.8%, also had violations, whose kinds were not kept. Their longest waits were 10 to 16 s.

| | Result | Cores stolen |
|---|---|---|
| `liars`, before | 19% failed | 4.4 |
| `liars` | 265, 1,949, 4,690 | 0.3 |
| with no stand-in | 13% failed | 2.6 |
| with poor turns under pressure, and no agreement for the bench | 0.8% failed | 1.8 |
| with a wait of at least 200 ms | 1.6% failed | 1.7 |
| on 20 cores | 4.6% failed | 0 |
| `colluders-and-restarts`, before | 24% failed | 4.6 |
| `colluders-and-restarts` | 275, 1,718, 4,359 | 1.2 |
| with poor turns under pressure, and no agreement for the bench | 186, 1,567, 4,496 | 0.7 |
| `site-and-one` | 138, 1,044, 2,864 | 0.7 |
| `amnesia` | 287, 1,495, 3,020 | 1.0 |
| `leader-churn` | 70, 205, 929 | 0 |
| No fault | 85, 229, 438 | 0 |

**With shorter waits and a quicker bench, `2901729f`,** in turn with `dc19b2e1`, by `scripts/measure NAME --seed N --faults F`. At most 0.1 cores were stolen, and nothing failed.

| | Before | Replica µs | After | Replica µs |
|---|---|---|---|---|
| `colluders-and-restarts`, 8103 | 175, 1,102, 4,109 | 479 | 131, 782, 2,560 | 442 |
| 8104 | 140, 703, 1,964 | 449 | 127, 830, 2,698 | 438 |
| 8105 | 160, 1,039, 3,322 | 454 | 127, 1,104, 3,273 | 437 |
| `liars`, 8103 | 176, 777, 2,204 | 445 | 161, 769, 1,927 | 442 |

The first candidate's gain in p99 did not recur. It was one run, and the base has changed too. But its waits were longer and its bench slower, and those two were then tuned **in the simulator alone**.
`00880abd` has switches for both, `PM_FACTOR=1` and `PM_WASTE=3`. They are the next thing to try at full size.

## Steps that were measured in the simulator

`tallyport-lab latency` on 4 shards of one site, at 3,000 a second for 8 s, with seeds 1 and 2.

| Step | Gain by itself |
|---|---|
| A vote to nullify carries no certificates and gets none back, and an absent replica broadcasts fewer votes | Writes within a shard under `liars`, seed 1: 1.74 to 1.40 a transfer |
| A stand-in collects the votes to skip | 1.40 to 1.23 |
| One wasted turn benches a leader that is there | p99 under `colluders-and-restarts`: 394 and 243 to 199 and 138 ms. Under `liars`: 259 and 200 to 207 and 161 |
| A won view needs its own time, and not twice that | With syncs of 100 ms under `leader-churn`, on 2 shards, p50 fell from 1.7-2.4 s to 1.5-2.0 s. A quarter was then added back, since views were lost to jitter |

**Slow disks are worse than before.** In that last case seeds 201 to 203 had a p99 of 6.2, 6.5 and 8.0 s under the old pacemaker. At `2901729f` they had 8.0, 9.9 and 10.8 s, and one failed 0.8%.
The simulator's seed 122095, with liars on slow disks, broke the 10 s there too. Since then a leader whose last turn was lost gets no more time for a block that has begun.

Paused leaders also doubled the wait, so a silent leader's view now counts only while fewer than three others won their last turns. Over seeds 201 to 206 of that case, this alone took the failures from 310 to 16 of 35,723, where `02298fda` has 6.
Two of the seeds still have a wait of over 10 s, and `02298fda` has none. The same rule for every lost view left 92 failures, and handing on leftovers while a shard seems short of CPU left 288.
That seed's longest wait is now 6347 ms, and was 8401 ms under the old pacemaker. With it seed 201 above has a p99 of 7.7 s, and seeds 202 and 203 fail 0.5 and 2.3%. This last rule was not run at full size.

## Wrong guesses

- **That the wait could double without end.** Views that liars turn then lasted for years within a hundred views. Adding 2.5 s at a time let too many views pass in a stall. It doubles up to 30 s.
- **That a silent leader's view says nothing of the wait.** Leaders whose votes were slow seemed silent in every turn, and the shard stopped. A scenario now holds that.
- **That a leader who is one vote behind needs only a part of the slack.** On slow disks it needs its syncs too.
- **That a skipped view is nearly free.** Under `liars` a shard sent 69 certificates for each block, where a healthy one sends 12.

## What is left

- Under `liars` the machine is short of CPU, and blocks come every 115 ms. No rule for waits brings p99 near twice the healthy one at that interval.
- A correct leader that loses one turn can be benched, and keep a liar off the bench until the liar's score is higher. Turns that are wasted while most leaders fail are not counted, so liars get one more round after an outage.
- Two liars can each spend one wait when slow links turn quick. That is now part of [T26](../bugs/t26-slow-links.md).

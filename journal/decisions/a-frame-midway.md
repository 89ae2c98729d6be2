# Between sites a gateway sends two frames for each block, and one of them leaves midway

**Topic.** Gateways and clients.

**Decision.** Between sites, new requests [leave half an interval ahead](../../crates/client/src/core/batcher.rs) of each block's last departure, and again with it. The midway frame carries no spare copies. One site keeps one frame for each block.

**Status.** In force. It changes [just in time](just-in-time.md).

**Key numbers.** In the simulator with noise, p99 fell from 309 to 291 ms. On 32 rented machines it was 251 ms against 273 in the quieter pair of runs, and 286 against 293 in the other. Gateways take 46 to 66 µs more for a transfer, which is 5 to 7% of the network's CPU.

## The problem

[Between real sites](../runs/the-time-of-the-main-job.md#after-the-second-redesign), a typical transfer waited 61 ms until its block was built. The limit is 10, and an interval of 60 ms seemed to explain only 30 more. A third of the slowest 1% had missed a block.

**Nothing was hidden in the 61 ms.** 30% of the transfers cross shards, and are slower than nearly all of the others. So the median is the 71st percentile of the others, and not their 50th.

| Part | ms |
|---|--:|
| 71% of an interval | 43 |
| The way to the leader, who is in another site three times in four | 7.5 |
| The frame's margin, `send_ahead_ms` | 5 |
| From the slot until the leader begins to build, measured | 3 |
| The rest, mostly missed blocks | 2.5 |

**The misses were real.** A gateway held all of a block's requests for one frame, with a margin of 5 ms, of which its timer took 1.2. On two sampled machines, 1% and 5% of the frames were read after their leader had begun to build.
A gateway that wakes later still sends nothing until the next slot. Either way every request in the frame loses a whole interval, including those that have waited one already.

## Options on real machines

These are single runs of 30 s with no fault, in this order, with one trace: 40 shards, 400 gateways and 50,000 transfers a second on 32 machines in four sites, 20 ms apart. Times are in ms. No transfer failed, and the checker found no violation.
The switches, the probes and the scripts are in b9c62dc8. The probes log a line for each frame, so they overstate the cost of a second one a little.

| Variant | p50 | 90% of the commits | p98 | p99 | p99.9 | Gateways' µs | Replicas' µs | The most cores that a host took from a gateways' machine |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| One frame | 115 | 185 | 260 | 293 | 405 | 450 | 463 | 2.7 |
| Two frames, and two small changes | 110 | 174 | 250 | 286 | 451 | 496 | 441 | 3.0 |
| One frame, with a margin of 15 ms | 121 | 183 | 232 | 267 | 361 | 458 | 457 | 1.4 |
| Two frames | 112 | 177 | 255 | 293 | 458 | 503 | 449 | 3.9 |
| One frame | 113 | 176 | 239 | 273 | 370 | 430 | 448 | 1.8 |
| Two frames, and two small changes | 110 | 171 | **207** | **251** | 326 | 496 | 447 | 1.6 |

- **Steal time moves p99 more than any variant does.** In the second and fourth runs, the answer was the slow phase for 46% and 44% of the slowest 1%. Compare only the third, fifth and sixth, and remember that each is one run.
- The first of the two frames left 20 ms ahead here. We chose half an interval from the simulator, and **did not run that on real machines**.
- The two small changes were a quicker catch-up after a late block, and an answer that waits only for its own block's sync. Neither was kept: see below.

To see past the steal time, this table has the same runs' commits **without the tenth of the cooperatives whose 90th percentile was worst**. It flatters every variant, and serves only to compare them. A pair is p50/p99.

| Variant | Within a shard | Across shards | Joint, with a payer on another shard | p98 of all | p99 of all |
|---|--:|--:|--:|--:|--:|
| One frame | 99/181, 97/167 | 165/282, 159/240 | 278/410, 275/349 | 242, 202 | 269, 248 |
| One frame, with a margin of 15 ms | 107/151 | 170/245 | 271/359 | 208 | 249 |
| Two frames | 96/143 | 159/232 | 263/352 | 197 | 239 |
| Two frames, and two small changes | 96/135, 96/141 | 157/199, 157/228 | 261/314, 262/340 | 189, 193 | 213, 236 |

A wider margin costs no CPU, but adds 6 to 8 ms to the median, and had the longer tail both here and in the simulator. A second frame also halves a gateway's naps, which [joint transfers](#what-is-left) suffer twice. That is probably why their median fell by 14 ms.

## Each idea by itself

These are means of seeds 11 to 42 of this command. One seed's p99 varies by about 20 ms, so **a difference of under 10 ms between two rows is not established**. Writes and signatures are for each transfer.

    tallyport-lab latency --shards 8 --cooperatives 16 --rate 2000 --seconds 22 --run-up 2 --noise 8 --seed S

| Change | p50 | p98 | p99 | p99.9 | Writes | Signatures that replicas check |
|---|--:|--:|--:|--:|--:|--:|
| None | 107 | 272 | 309 | 430 | 7.31 | 4.25 |
| A first frame 12 ms ahead of the last | 105 | 264 | 300 | 421 | 7.43 | 4.34 |
| 20 ms ahead | 105 | 260 | 294 | 410 | 7.43 | 4.36 |
| **30 ms ahead** | 106 | 257 | **291** | 406 | 7.42 | 4.35 |
| 40 ms ahead | 106 | 258 | 294 | 407 | 7.45 | 4.37 |
| One frame, with a margin of 15 ms | 115 | 269 | 303 | 419 | 7.33 | 4.25 |
| Each new slice goes to the next two proposers | 107 | 263 | 298 | 413 | 7.65 | 4.25 |
| Each new slice is repeated with the next block | 107 | 266 | 300 | 411 | 7.49 | 4.88 |
| The leader sends each slice as well as its deputy | 107 | 268 | 302 | 415 | 7.51 | 4.25 |
| Slices wait 1 ms for tags, and not 5 | 107 | 269 | 306 | 430 | 7.30 | 4.24 |
| After a late block the next gains 28 ms, and not 15 | 107 | 272 | 309 | 435 | 7.38 | 4.29 |
| A block keeps its slot until it is 55 ms late, and not 45 | 107 | 268 | 303 | 430 | 7.35 | 4.27 |
| Senders go by the timetable, however long the last gap was | 107 | 266 | 301 | 419 | 7.32 | 4.26 |
| The second proposer passes frames on to the first | 107 | 270 | 305 | 422 | 7.35 | 4.26 |
| A lost view leaves no empty slot | 107 | 272 | 308 | 432 | 7.32 | 4.25 |
| A missing block is given up 35 ms sooner | 107 | 266 | 302 | 431 | 7.39 | 4.30 |
| A client always follows two replicas | 106 | 270 | 306 | 426 | 7.41 | 4.26 |
| A client asks 50 to 110 ms sooner for what is late | 107 | 270 | 306 | 424 | 7.41 | 4.24 |

With a first frame 20 ms ahead and both changes to the catch-up, p99 was 298. Slices to two proposers then made it 294, and senders that go by the timetable 292. So we kept neither: the first costs packets, and the second would aim wrong at a shard that is short of CPU.

Without noise no frame is late, and the change does nothing. Seeds 91 to 93 of `--shards 4 --cooperatives 40 --rate 4000 --seconds 14 --run-up 2` gave 87/167 ms at four sites with it and without. Seven regions had 185/276 against 185/277, and a p99 of 411 against 410 under `site-and-one`.
**So the goals of 75/135 and 175/240 for the simulator are still missed.** Only a shorter interval reaches them, and that [lost on real machines](../runs/each-change-by-itself.md).

## Wrong guesses

- **That the timetable was at fault.** On the real machines 99% of the blocks were begun within 17 ms of their slots, so a quicker catch-up has little to mend. It also cannot gain more than half an interval, since a block that follows its parent sooner counts against its leader.
- **That no request should wait over 40 ms.** That rule did as well in the simulator, whose clients never nap. A real gateway does not know when an unread call came, so the departure must be in the timetable.
- **That the gateway's sync was much of the answer's 10 ms.** Every answer [waits for one](no-answer-before-its-header.md), which takes 2 to 3 ms at the median. A transfer that crosses shards rests on an earlier block of home, and could skip it. That gained 1 to 2 ms, which is not worth an exception to the rule.
- **That a full block's leader should hand on what it left out.** No block is full at this load, and under overload it [gained nothing](what-counts-as-a-queue.md) either.

## What is left

**On quiet machines, joint transfers now set p99.** They are 0.9% of this workload, and were at least 57% of the slowest 1% in the last run. Their median was 262 ms, and a tenth took under 231. We did not time their phases on real machines, but these estimates add up to 255:

| Part | ms |
|---|--:|
| The longer of two gateways' naps, the submitter's and the co-payer's. It was about 30 | 15 |
| A round trip for the signature, and beside it a quorum's word that the id is unused, and a sync | 28 |
| The preview's way to the payer's shard, and its wait for a slot there | 42 |
| That block, home's, and the one that applies the commit | 161 |
| The answer | 9 |

So **while nearly 1% of the traffic takes three blocks, p99 is the worst of the others or the best of the joint transfers**, and will seldom be under 230 ms. p98 shows what happens to the others. `read_ahead_ms = 0` would end the naps, for more CPU. We did not measure that, and did not shorten a cold first second.

# Between sites, a lost view costs one slot

**Topic.** Consensus and the pacemaker.

**Decision.** Between sites, a leader whose last turn was good has a third of the slack to begin its block. A block that has our vote is waited for once, and not twice. One site keeps its waits.
The [rules](../../crates/replica/src/pacemaker/timer.rs) only say when a replica is out of time. It still gives up only when four peers agree, and the rules of voting are the same.

**Status.** In force. It replaces the shorter wait for a leader that is one vote behind.

**Key numbers.** In the simulator's short runs, which are mostly the liars' first turns, p99 beside colluders fell from 282 to 229 ms at four sites, and from 557 to 428 in seven regions. In runs of 30 s it gains little, and the goals are still missed.

## The problem

We read lost views one by one, at four sites 20 ms apart, where a slot is 60 ms and the slack 70.

- **A leader that sent nothing** was given up about 110 ms after its slot. The next leader's slot had then passed, so its block was late, and so were that block's slices. The view cost two slots.
- **A liar's block that found no quorum** cost 320 ms, which is three waits. Replicas that had the block waited twice. Their own late words then looked like slow links, for which they added a third wait.

## Options

The switches are in d2b4e8b6. Each figure is a mean p99 in ms, and no transfer failed. We chose on these seeds, so they flatter the choice.

- **Noise** is seeds 1 to 4 of `latency --shards 8 --cooperatives 40 --rate 1200 --seconds 16 --run-up 4 --noise 8`, with a switch that spares the clients their stalls.
- **Liars and colluders** are seeds 81 to 88 of `latency --shards 4 --cooperatives 40 --rate 1500 --seconds 9 --run-up 2`. Seven regions have seeds 81 to 86, and `national`.

| Change, by itself | Noise | Liars | Colluders | Colluders in seven regions |
|---|--:|--:|--:|--:|
| None | 283 | 233 | 282 | 557 |
| Half of the slack for a missing block | 259 | | | |
| A quarter of it | 258 | 205 | 281 | |
| None of it | 255 | | | |
| A slack of 35 ms in the manifest | 262 | | | |
| No second wait for a block that has begun | | 191 | 231 | |
| No third wait | | 204 | 261 | |
| No wait at all for a leader that is two views behind | 290 | | | |
| No bench | 279 | | | |
| Half the blame for a late block | 277 | | | |
| [A quicker bench](a-quicker-bench.md) | 281 | 193 | 236 | 501 |
| A quarter of the slack, and no second wait | 262 | 194 | 227 | 430 |
| **As it is in force** | | 215 | 229 | 428 |

- **A third, and not a quarter,** because a leader may be a third of the slack late on purpose, when it lengthens the interval. With half, we calculate that the next leader would just miss its slot.
- **The second wait stays until we have voted.** It is there for blocks that are slow to check and execute, which these runs do not have. That gives back about 20 ms beside liars whose blocks get no vote at all.
- **A leader that is only slow loses one turn, and then has the whole wait.** So the wait still grows until the shard can work, as it did.
- **Benching correct leaders still does no measurable harm.** Under noise six times as many turns are lost or skipped with the bench as without, for 4 ms of p99. We left its thresholds alone.

## Results on new seeds

    tallyport-lab latency --shards 4 --cooperatives 40 --rate 4000 --seconds 30 --run-up 2 --seed S PLACE FAULTS

PLACE is `--round-trip-ms 20`, or `--regions --round-trip-ms 40 --workload national`. The seeds are 91, 92 and 93, and no transfer failed. "Before" is 61b9ab97.
The rest is the source of 2d00911f, which also has [the rules for replicas that are out](out-before-its-turn.md). A p99 in bold misses its goal.

| Place | Faults | p50 | p98 | p99 | p99.9 | p99 before | Goal |
|---|---|---|---|---|---|---|--:|
| Four sites | None | 87, 87, 87 | 164, 164, 164 | **167, 167, 167** | 215, 216, 216 | 167, 167, 167 | 135 |
| | `liars` | 89, 89, 88 | 176, 168, 201 | **195**, 178, **215** | 322, 239, 257 | 209, 177, 215 | 190 |
| | `colluders` | 91, 90, 88 | 178, 187, 176 | **201, 210, 202** | 289, 302, 278 | 202, 210, 250 | 190 |
| | `site-and-one` | 89, 90, 88 | 175, 176, 172 | **206**, 186, 181 | 322, 239, 229 | 187, 186, 181 | 190 |
| Seven regions | None | 189, 192, 173 | 267, 268, 266 | **276, 278, 274** | 339, 341, 336 | 277, 278, 274 | 240 |
| | `liars` | 215, 214, 181 | 364, 364, 316 | 379, 390, 340 | 485, 478, 418 | 385, 380, 339 | 400 |
| | `colluders` | 204, 209, 208 | 383, 384, 460 | **422, 411, 509** | 577, 519, 650 | 430, 411, 504 | 400 |
| | `site-and-one` | 215, 255, 209 | 366, 396, 383 | 384, **410**, 399 | 502, 539, 501 | 381, 416, 397 | 400 |

**Most rows have not moved.** One run gained 48 ms, and one lost 19, which we did not trace. We take it that the liars' first turns are too small a part of these runs to set p99.

With noise on the clients too, seeds 11 to 16 had these means. The seeds differ from each other by more than either gain.

| | p98 before | After | p99 before | After | p99.9 before | After |
|---|--:|--:|--:|--:|--:|--:|
| The command for noise, above | 268 | 266 | 308 | 305 | 425 | 431 |
| 4 shards at 800 a second, with `--run-up 8 --noise 6 --mishaps site-pause --mishap-ms 5000` | 324 | 305 | 387 | 353 | 557 | 497 |

The slowest transfers of the first row spend about a quarter of their time in a client that has stalled, which no timeout shortens.

## The figures of the release

These are the same command and seeds at 8ca35a91, whose gateways also send a frame midway between two blocks. No transfer failed. Figures are rounded, and those that equal their goal may be just over it.

| Place | Faults | p50 | p98 | p99 | p99.9 | Goal for p99 |
|---|---|---|---|---|---|--:|
| Four sites | None | 87, 87, 87 | 164, 164, 164 | **167, 167, 167** | 215, 216, 216 | 135 |
| | `liars` | 90, 88, 87 | 177, 167, 201 | **195**, 177, **215** | 232, 227, 261 | 190 |
| | `colluders` | 90, 90, 88 | 177, 187, 176 | **201, 210, 204** | 289, 306, 285 | 190 |
| | `site-and-one` | 89, 90, 87 | 172, 175, 171 | 190, 186, 181 | 290, 238, 229 | 190 |
| Seven regions | None | 189, 192, 173 | 267, 268, 266 | **276, 277, 274** | 339, 341, 334 | 240 |
| | `liars` | 215, 219, 180 | 378, 377, 313 | 400, **401**, 334 | 606, 512, 412 | 400 |
| | `colluders` | 203, 208, 202 | 366, 377, 405 | 391, 396, **446** | 536, 518, 557 | 400 |
| | `site-and-one` | 216, 256, 209 | 364, 398, 380 | 382, **410**, 397 | 469, 537, 488 | 400 |

The goals for p50 with no fault, 75 and 175 ms, are missed too, but for one seed. The goals were set at intervals of 40 and 70 ms, and [the first of those lost on real machines](skipping-takes-allies.md).

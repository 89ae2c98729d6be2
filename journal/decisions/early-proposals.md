# Between sites a leader keeps its slot, and slots are a third shorter

**Topic.** Consensus and the pacemaker.

**Decision.** Between sites, a leader [proposes in its slot](../../crates/replica/src/consensus/early.rs) even if the views before its own are still open. The interval is one and a half round trips and 10 ms, where it was two and 20 ms.
One site keeps its interval. We built neither nullifying ahead nor certificates without a block.

**Status.** In force, but for [the interval](skipping-takes-allies.md), which lost on real machines.

**Key numbers.** In the simulator p50/p99 is 73/127 ms at four sites 20 ms apart, where it was 88/168. In seven regions it is 166–175/240–244, where it was 211/295. A shard makes 1.4 to 1.5 times as many blocks.

## The problem

A transfer spent more time waiting for slots than travelling. At four sites the p99 transfer waited 60 ms for its slot, took 15 to its leader, 32 for home's block, 28 for the next slot and 32 for that block.
A shorter interval alone did harm under faults. In seven sites with one lost, 50 ms gave a p99 of 851 against 508: views outlasted their slots, and every sender aimed wrong. With the giant's execution counted, 70 ms raised p99 from 468 to 606.

The floors below come from the model in bb5c826f, in which blocks are free and there are no margins. A pair is p50/p99 in ms.

| Design | Four sites | Four, two out | Seven | Seven, two out |
|---|--:|--:|--:|--:|
| As it was | 87/167 | 89/174 | 217/298 | 254/412 |
| **The floor of this protocol** | 42/74 | 42/94 | 134/164 | 189/229 |
| With seconds, below | 42/53 | 42/84 | 97/123 | 149/214 |
| No leader and no blocks | 42/42 | 42/42 | 82/102 | 142/142 |

## The design

The leader builds on the block that will nearly always be its parent, over the views that it expects to be skipped. Followers execute that block while they wait, and vote as soon as its view begins, without the leader's vote.
If the parent fails, the leader sends a second block, which replaces the first once. A replica of format 2 takes no second block, so leaders propose early only in format 3.

**The rules of voting are the same,** and so is the argument for [rejoining by nonce](rejoining-by-nonce.md): nobody votes beyond the view that it is in. The engine's model already lets every leader offer each replica any block on any parent, so it covers both blocks.

A liar whose block is both notarized and nullified can split the votes between them. That loses one more view, so no block is early while the wait for views is above its margin.

Two mistakes each cost correct leaders their turns, and gave colluders a p99 of over a second. A leader built early on a block that it would not have voted for. And a follower took an orphaned early block for the view's own, since its parent's *view* was the right one.

## Results

    tallyport-lab latency --shards 4 --cooperatives 40 --rate 4000 --seconds 30 --run-up 2 --seed S PLACE FAULTS

PLACE is `--round-trip-ms 20`, or `--regions --round-trip-ms 40 --workload national`. The design was tuned on seeds 1 to 3. These are ranges in ms over seeds 71 to 73, with [the new bench](a-bench-by-cover.md), and no transfer failed. "Before" is 76339acc on seeds 4 to 6.

| Place | Faults | p50 | p98 | p99 | p99.9 | p99 before | Goal for p99 |
|---|---|--:|--:|--:|--:|--:|--:|
| Four sites | None | 73 | 125 | 127 | 158–159 | 168 | 135 |
| | `liars` | 74–75 | 149–168 | 160–175 | 203–215 | 218–262 | 190 |
| | `colluders` | 74–75 | 140–170 | 154–180 | 196–221 | 252–465 | 190 |
| | `site-and-one` | 74 | 136–167 | 153–174 | 210–226 | 201–212 | 190 |
| | `--mishaps power-cut,pause,site-cut` | 74–76 | 141–145 | 156–160 | 210–296 | 207 | |
| Seven regions | None | 166–175 | 234–237 | **240–244** | 286–290 | 295 | 240 |
| | `liars` | 198–241 | 331–362 | **351–406** | 447–566 | 471–529 | 400 |
| | `colluders` | 195–224 | 346–415 | **363–478** | 428–636 | 572–791 | 400 |
| | `site-and-one` | 248–267 | 346–395 | **362–414** | 469–514 | 480–699 | 400 |
| | The same mishaps | 173–187 | 288–337 | 306–359 | 370–465 | 360 | |

The bold rows miss their goal on some seeds. [The giant's run](a-giant-at-a-distance.md), which counts execution, has a p99 of 477 ms, against 468.
We did not time the product's changes one by one. In the prototype the shorter interval gave all of the healthy gain, and early proposals gave none, but took the giant's p99 from 606 back to 473.

## Options that we did not build

Gains are in healthy p50/p99 at four sites and in seven, by the prototype or the model.

| Idea | Four | Seven | Why not |
|---|--:|--:|---|
| Nullifying the next two views ahead of time | 0 | 0 | See below |
| Seconds: the payee's shard certifies a credit without a block | 9/49 | 65/76 | See below |
| A fast path on six votes of seven | 11/11 | 11/8 | It gains nothing under two faults, and is unsafe on Simplex's rules |
| The payee's shard starts on a notarized block | 0 | 0 | Its next slot comes after home's finality anyway, and it spreads one shard's faults |
| All shards start at once, as in S-BAC | 11/60 | 79/96 | The other shard then certifies a vote, and no decision |
| The payee's notarization as its certificate | 0/11 | 22/20 | The price of seconds, for a third of the gain |
| Three central leaders | 0 | 0/5 | Liars can be two of the three |
| Each request to three proposers, or each slice from all seven | | | Under liars, −10 to 15 ms for 8% more writes, and nothing for 20 to 50% more signatures |
| An interval of 30 ms at four sites | | | Every slice misses its slot, and p99 is no better |
| Leaderless payments, as in FastPay | | | They halve everything, but have no state roots, and lock when two gateways race |

**Nullifying ahead** gained −2 to 20 ms under liars at four sites, and −11 to 76 in seven, before early proposals. Its vote passed the engine's model check. But an early proposal already hides one skipped view, and two in a row cost it at most a crossing.
It would also have needed format 3 and a longer wait to rejoin, by an argument that we did not model. An older replica follows a nullification to the view after it, so it can jump over a view that needs its vote, which then never ends.
And a replica that lost its disk could vote to finalize a view, up to two beyond its nonce, that it had nullified. It is the next thing to try for seven regions under faults.

**Seconds** would take healthy p99 to about 100 ms at four sites and 192 in seven. Each replica of home tells a partner in the payee's shard that its block is final, and five partners' signatures are that shard's certificate.
That doubles the packets, and a receipt would say "will be applied" where it says "has been". A payee that spent at once could be refused for want of funds, and a resume of home could void a credit that had a receipt.

## What is left

- **Slots.** Of the 127 ms at four sites, 55 are the wait for a slot and the way to the leader. Only more blocks would shorten that.
- **The margin is thin.** A slice is ready 32 ms after its slot, and has 8 ms to spare. One that must cross, because its site's replica is out, misses the next slot. That is most of the step from 127 to about 165 ms under faults, and slow execution will do the same on real machines.
- **The cliff.** Transfers with several payers are 0.9% of this workload, and take a third block: p99.9 is 158 ms. A first transfer between two shards still takes the full vote, so a cold second in seven regions can have a p99 of 400 ms. We shortened those only with the interval.
- **CPU between sites was not measured** on real processes. A light block now leaves before its leader's vote, which is six more packets.

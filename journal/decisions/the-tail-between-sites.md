# The tail between sites is mostly the machines' stalls, so we take only the cheap gains

**Topic.** Consensus and the pacemaker.

**Decision.** The simulator's noise imitates rented machines. [A leader that wakes late](../../crates/replica/src/pacemaker/timer.rs) proposes before it gives up. `two_paths` and `two_relays` are settings under `[timing]`, and are off. [Sizing](../../docs/sizing.md) advises seven sites.

**Status.** In force.

**Key numbers.** In the simulator p99 is 376 ms, and 635 with a site out, where 61b9ab97 has 399 and 655, and an ideal run 258 and 380. Two paths take 9% off there, and gained nothing that we could tell on [separate machines](../runs/callers-apart-and-narrow-lines.md), for 30 to 60% more bytes between sites.

## The problem

On rented machines 61b9ab97 had a p99 of 344 to 402 ms with no fault, where distance and syncs need 74. The simulator's noise gave 291, so it could not rank remedies. A study, by a language model, fitted it and built prototypes. Pairs below are p50/p99 in ms.

## The noise

`--noise 22` now spreads 0 to 60% of steal time over 16 machines, and charges 10 µs for each leg. Stalls have their own random numbers, so a seed gives every design the same ones.
**The longest stall is fitted, and not measured:** in the study 100 ms gave 122/314, 200 gave 133/404, and 300 gave 141/439. Earlier entries' `--noise` had most of the steal time on one machine in eight, so their commands no longer give their figures.

The study charged for legs inside the ledger, and we do it through the clock. With our noise, 61b9ab97 gives 399 and 655 on the study's seeds, where the study had 394 and 652.
The simulator charges nothing for a packet, so it flatters whatever sends more. It is also too kind to a site's return and to lost packets. [`sites.py`](../scripts/tail/sites.py) has those, on real processes.

[`floor.py 200 100 100`](../scripts/tail/floor.py) plays an ideal run with the same stalls: every input reaches every replica, any proof will do, and absent leaders cost nothing. In slots of 60 ms it takes 98/258, and 123/380 with one of four sites out.

## Each change by itself

    tallyport-lab latency --shards 8 --cooperatives 48 --rate 1800 --run-up 2 --noise 22 --seed S --seconds 12
    # a site out: --seconds 15 --mishaps site-cut --mishap-ms 9000 --mishap-at $((S - 4)), and the line "during the mishaps"

These are means. **One seed's p99 varies by 25 ms when healthy, and by 70 with a site out,** so only differences of about 15 and 60 count. No transfer failed. Writes are for each transfer, when healthy.

| | Healthy, seeds 5 to 7 | 5 to 22 | Site out, 5 to 7 | 5 to 10 | Writes |
|---|--:|--:|--:|--:|--:|
| 61b9ab97 | 399 | 136/409 | 655 | 198/650 | 8.6 |
| 4bad8a99, before these changes | 362 | 127/377 | 626 | 190/626 | 8.9 |
| **A leader that wakes late proposes** | **376** | **127/380** | **635** | **189/627** | 8.8 |
| And `two_paths` | 340 | 124/345 | 610 | 180/598 | 9.6 |
| Or `two_relays` | 379 | 126/377 | 624 | 188/621 | 9.5 |
| Or both | 334 | 122/339 | 572 | 177/577 | 10.3 |
| Neither, in seven sites | | | 423 | 142/443 | |

Under `--faults liars` both settings gave 135/410 against 143/482, and under `colluders` 170/610 against 180/660, on seeds 5 to 10. Twelve seeds of `sim --ground distant --seed 7100` passed with both.
At ce3c8de2, with later changes to gateways and to the pacemaker, seeds 5 to 7 gave 374 and 613 with neither.

- **The targets of 385 and 652 were met before we began.** Our guess is that [the frame that leaves midway](a-frame-midway.md) did most of it.
- **The rule for waking gains nothing that the simulator can show.** It stays because it ends a plain waste, which a test shows: with five replicas left, a leader woke, heard that the other four were out of time, and voted to nullify the view for which they were waiting. Now it has half of the slack from when it woke, once in a view.
- **Two paths** send each new frame to the second proposer at once, and each new slice from a second sender to that proposer. On seeds 5 to 10 the slices alone gave 356 against 372, for 3% more writes. With the frames it was 352, and with frames to three proposers 353, for 16% more.
- **Two relays** gain nothing alone, and perhaps 5 ms beside two paths.

## What we left out

- **The study's other rules for waking.** With all of them the means were 373 and 625. A gateway that sends at once after a missed departure gave 366 against 371 by itself, on six seeds. The midway frame already bounds that wait, and a starved gateway would send more packets.
  The same grace for a follower changed no figure, and its test passed without it. That a peer is back only once it does more than give up was [already built](out-before-its-turn.md).
- **The prototype's grace for everyone, at each late wake-up.** By our reading, a starved replica wakes late from the grace too, and so would draw a dead leader's view out to 2.5 s.
- **Voting to nullify a view ahead.** It changes the rules of voting for about 10 ms of p50 with a site out, and the study suspected it of harm under restarts.
- **From the study,** none of which it could tell from noise: handing leftovers on after every view, no early proposals, a shorter wait for a missing block, and intervals of 45 or 75 ms.

## Why the settings are off

On separate machines p99 was 319 and 266 with two paths, 402 with both settings, and 311, 286 and 275 with neither. Steal time differed more than that explains. Two paths cost replicas 8 to 11% more CPU, and both 20%.
They also use up the room on a line, and [a full line is where the network collapsed](../bugs/t119-a-return-over-narrow-lines.md).

## What stands in the way

The slowest 1% take two or three blocks, and meet a stall somewhere in a row of single processes: gateway, leader, deputy, leader, relay, gateway. No step has a third of the time, so each remedy gains little.
With one of four sites out, most shards need five votes of five, and each stall of any of them stops the shard. Only placement cures that.

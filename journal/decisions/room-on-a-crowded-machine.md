# A least room for blocks on a crowded machine gained nothing

**Topic.** What a block costs.

**Decision.** A block's room is at least the weight that [the quicker blocks](../../crates/replica/src/pacemaker/pace.rs) execute in 25 ms. That goes by the third quickest of the seven leaders' latest blocks, so two liars cannot raise it.

**Status.** Superseded by [the room that it had added to](rare-blocks-must-be-large.md). It showed no gain when it was measured, and b91adb00 removed it.

**Key numbers.** On 32 cores at 50,000 transfers a second, p99 is 166 to 195 ms, where it was 583. Beside liars up to 1.6% fail, where 3 to 8% did. Other changes, which save CPU, brought that about.

## The problem

[The first redesign](../runs/the-time-of-the-main-job.md#one-machine-agrees) was slower on one machine than 76339acc. We switched its changes off one by one, at 7cee1f0d.
These are single runs of `clearing` for 12 s through the lab's pools, on an idle machine of 32 cores, built without link-time optimization. A pair is p50/p99 in ms.

| 40 shards at 50,000 a second | Healthy | `liars` | Failed there | Blocks a second there | Replicas' µs there |
|---|--:|--:|--:|--:|--:|
| 76339acc, with two seeds of `liars` | 112/345 | 506/1,752; 292/1,201 | None | 7.0; 8.3 | 499; 464 |
| 7cee1f0d, likewise | 140/583 | 1,148/never; 824/never | 8.5%; 3.2% | 4.0; 4.4 | 598; 530 |
| No bench | 129/606 | 1,624/never | 16% | 3.8 | 718 |
| No skipping without a quorum | | 1,243/never | 13% | 4.0 | 604 |
| No charge for late or empty blocks | | 943/never | 8.8% | 4.3 | 571 |
| Blocks every 100 ms | | 436/never | 1.2% | 4.6 | 458 |

**So the bench was not the cause, which we had guessed.** Beside liars it benched correct leaders 10 to 15 times in a run, and the old one 139 to 154 times. With room, at 20 shards and 25,000 a second, the redesign had 40/99 against 46/544, and beside liars 61/217 against 53/225. With no bench it had 117/662 there.

The machine was out of CPU. The newer pools took 147 µs for a transfer against 101, and had their proofs relayed, which liars spoiled. The windows then refused what the older client would have queued. We did not separate those three.

On five crowded cores, half of the leaders had a room of about 500, which is the least. In two runs side by side there, a least room of 4,000 had 43% failures against 74%. We took that for the cause, and built this rule.

## Results

These ran at 2a06ee395, which also checks certificates and executes more cheaply. "Off" has neither this rule nor [the allies](skipping-takes-allies.md). The three figures are seeds 3, 4 and 5. The host took up to a core during seed 3, and "on" always ran first.

| | On | Off |
|---|---|---|
| Healthy: p99, with no failure | 195, 166, 175 | 187, 168, 155 |
| Replicas' µs | 392, 390, 396 | 396, 395, 378 |
| `liars`: p50 | 495, 285, 150 | 402, 186, 135 |
| p99 | **Never, 2,281, 924** | 3,339, 1,164, 915 |
| Failed | 1.6%, 0.04%, none | 0.58%, none, none |
| The room that a tenth of the blocks were below | 1,443, 3,274, 4,552 | 1,850, 3,497, 4,615 |

**The rule does not raise the room,** presumably because the quicker blocks of a crowded machine are slow too. Most blocks had far more room than weight in any case.
Two more ideas had one run each, on seed 3. A fixed least room of 6,000 had 316/1,991 beside liars, with 8 failures in 600,000, but it was not tried against a surge, for which the limit exists. Giving a leader the interval's growth on top of its wait had 90/245 healthy.

## What stands in the way

- **Beside liars the machine is still full.** Their first turns cost the first two seconds, and the backlog then drains for as long as the run lasts. In seed 5 each later second had a p99 of 310 to 660 ms.
- **The healthy tail follows the spare CPU.** One version had 583 ms at 10 blocks a second, and 99 ms at half the size. That may be all there is to [the rise after 0.2.0](../runs/the-main-job-after-0.2.0.md), since a few per cent of CPU move p99 by 100 ms there. We did not run 0.2.0.

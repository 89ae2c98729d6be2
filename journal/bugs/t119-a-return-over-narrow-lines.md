# T119: over lines with twice the room that they need, one machine's return collapses the network

**Status.** Open. [A patch](../unfinished/t119.patch) narrows it in the simulator. It is not in the product, since most of the lab's tests have not been run with it.

**Found by** an independent test, by a language model, in [a run of `e86adf40` on 37 machines](../runs/callers-apart-and-narrow-lines.md).

**How it showed.** 40 shards carried 50,000 transfers a second through 400 gateways, in four sites. Each line between two sites carried 70 Mbit/s, and was capped at 140.
For 12 s p99 was about 250 ms, as without the cap. One of the 16 replicas' machines lost power for 3 s. Two to three seconds after it came back the median was over a second, and **it never recovered while the load lasted**, which was 32 s more.

| Run | Failed | Answers later than 10 s | Longest wait | Committed a second |
|---|--:|--:|--:|--:|
| A cooperative moves at 14 s | 30.7% | 418,776 | 41.7 s | 26,385 |
| No move | 31.5% | 545,183 | 45.4 s | 24,997 |

A site was also cut off from 20 to 30 s, but by then the median was about 10 s or more in both. Without the cap, the same faults failed no transfer in three runs. 61b9ab97 was not run with the cap. The move took 52 s.

The checker also called three reads of one account wrong. They showed 11,368 held, which is exactly the sum of six transfers' holds. One of those had been aborted at its home 3 to 11 s before, and the account's shard made no block that the reads could show for about 10 s.
The checker takes a hold to end within 10 s of its decision. So that is lateness too, and no money was wrong.
A second look agrees. All three reads were of shard 20's block 433. That shard decided five of the six (1,599, 2,043, 3,749, 213 and 1,216) in block 434, which no caller in the account's record saw before the last read had ended. The sixth (2,548) is the abort, which had yet to reach it.

**Cause.** Whatever is late is sent again or handed on, so a full line raises its own load. No machine was short of CPU: replicas had 46 of 128 cores busy, and gateways 50 of 96. One shard made 20 blocks in 22 s, where 360 are usual.
On the real machines we counted bytes only before the fault. The rest is from the simulator at `ce3c8de2`, which has later fixes to the bulk paths, and in which a line carries about 6 Mbit/s on average:

    tallyport-lab latency --shards 4 --cooperatives 40 --rate 5000 --seconds 16 --run-up 2 --seed 1 --mishap-ms 3000 FLAGS

| FLAGS | Failed | p99 of each second |
|---|--:|---|
| `--mishaps power-cut` | None | 166 to 232 ms |
| `--line-mbit-s 16 --mishaps power-cut` | None | Up to 1,185 ms, for 4 s after the return |
| `--line-mbit-s 24 --mishaps site-cut` | 3.7% | Never, for 6 s after the return |
| `--line-mbit-s 12`, with no fault | 7.6% | Never, from the sixth second to the end |

| Bytes for each transfer offered | No limit | At 12 Mbit/s | A site's return at 24 |
|---|--:|--:|--:|
| Frames that clients send as spares | 26 | 145 | 96 |
| Frames that replicas pass on | Under 25 | 301 | 64 |
| Slices that replicas hand on within their shard | Under 25 | 391 | 59 |
| Slices between shards | 175 | 420 | 200 |
| Proofs between shards | 270 | 722 | 355 |
| Certificates within a shard | 31 | 141 | 145 |
| Blocks for those that catch up | Under 25 | 102 | 533 |
| All | 2,432 | 4,002 | 3,377 |

The simulator's line is one queue without a bound, so nothing that watches its own socket can hold back there. That is harsher than TCP. The real cap gave each busy machine an equal share of its line.

## What fills the lines

These count only frames that cross sites, in Mbit/s on the mean line, for one second each. The run has 12 shards, 120 cooperatives, 4,000 transfers a second and a power cut. **At 14 Mbit/s, which is twice its load, it collapses before the fault.**

| Frames | Lines of 22 | Lines of 14, before the fault | And after the return |
|---|--:|--:|--:|
| Blocks, from their leaders | 3.9 | 2.5 | 2.0 |
| Slices that are handed on within a shard | 0.1 | 3.1 | 1.6 |
| Slices between shards | Under 0.1 | 1.6 | 1.5 |
| Decisions for clients in another site | Under 0.1 | 1.9 | 1.9 |
| Proofs between shards | Under 0.1 | 1.4 | 1.1 |
| Frames that replicas pass on | Under 0.1 | 0.9 | 0.8 |
| Certificates | 0.2 | Under 0.4 | 1.5 |
| Blocks for those that catch up | Under 0.1 | Under 0.4 | 4.7 |
| All | 6.8 | 13.8 | 16.9 |
| The longest crossing | 39 ms | 312 ms | 4,384 ms |

Slices, proofs and decisions usually stay within a site. **Once they are overdue they go to or come from any replica, so they begin to cross the lines.** An overdue slice goes to a replica at random, which hands it on to two more.
A replica that returns then asks the next peer for blocks every 60 to 400 ms, while the first answer is still in the queue.

## The patch

A replica measures the *jam*: how much later its peers' clock readings come than their earliest did. It takes the third longest, so two liars cannot feign one. The jam is what exceeds 20 ms, up to 150 ms, and fades in 3 s. On one site there is none.
In a jam it waits longer before it repeats a slice, races for proofs or asks again for blocks, and it hands on no frames and no leftovers. Between sites, a fetch that gets on also stays with a peer in its own site for 2 s.

All runs have seed 1, and were made once. "Before" is a build with the jam switched off, or in the second and third rows the table above. The runs' lengths differ a little.

| Run | Before | With the patch |
|---|---|---|
| 12 shards, 14 Mbit/s, a power cut | 6,917 failed in 10 s | None failed in 8 s, and p99 was 261 ms |
| 4 shards, 24 Mbit/s, a site's return | 3.7% failed | None failed, and the worst second's p99 was 1,096 ms |
| 4 shards, 12 Mbit/s, no fault | 7.6% failed | None failed in 10 s, **but p99 was still rising, at 2.3 s** |
| 4 shards, no limit, `--noise 10`, a site's return | p99 352 ms | p99 351 ms |

These were tried on the way, on top of a jam that began at 8 to 40 ms:

| Also tried | Result |
|---|---|
| Fewer blocks in a jam, as for want of CPU | Worse. At 12 Mbit/s, 240 failed without it, 1,458 with it, and 2,309 with three times as much. Shards leave the timetable, and clients' windows shrink |
| Three times the patience with slices, in place of once | The largest gain: 240 failed, and then none |
| Handing on no slices, or to one proposer | No gain, or worse. A slice that misses its block is repeated |
| A jam that begins at 10 ms | Noise sets it off: p99 was 381 to 391 ms without any limit, with the next row's change too |
| Later reminders and certificates in consensus | Little gain |
| Catching up within the site, and fewer certificates for stragglers, with no jam | No gain, since that run collapses before its fault |

With the patch, `shard`, `replica` and `stopwatch` pass. So do the 7 of `simulator`'s 34 tests and the 11 of `overload`'s 17 that there was time for. The fixed seeds, `ten_seconds`, the other targets and the patch's unit test have not been run to an end.

**What is left.**

- A site's return releases 3 s of blocks that TCP has held, which queues for 1.6 s on the three lines into it. With the best settings, 75 transfers were still refused at 17 Mbit/s, and the marked test still fails with the patch. The patch's own test, with two and a half times the room, passes. A like run with the jam off, at 21 Mbit/s, failed 1,455.
- Only the receivers on a full line see the jam, and only if three peers are behind it. Senders go on giving stragglers certificates. A process that starts in a jam has no earlier reading to compare.
- Clients have no part in it, and still turn to far replicas for late decisions.
- It has not run on real machines, or against liars that aim at it.

**Test.** `no_transfer_fails_when_a_site_returns_over_lines_with_twice_the_room_that_they_need`, in the lab's `stopwatch`. On real machines, run [`apart.sh`](../scripts/machines/apart.sh) with that cap and that power cut.

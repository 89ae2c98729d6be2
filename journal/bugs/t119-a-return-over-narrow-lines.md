# T119: over lines with twice the room that they need, one machine's return collapses the network

**Status.** Open. No fix has been tried.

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

**What a fix needs.** Each of those six repeats answers a stall or a liar, and has its own timer. None asks whether the line is the reason. They would have to share one budget, which shrinks as round trips grow. Catching up would have to yield to it too.

**Test.** `no_transfer_fails_when_a_site_returns_over_lines_with_twice_the_room_that_they_need`, in the lab's `stopwatch`. On real machines, run [`apart.sh`](../scripts/machines/apart.sh) with that cap and that power cut.

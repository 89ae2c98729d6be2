# T119: over lines with twice the room that they need, one machine's return collapses the network

**Status.** Open at `e86adf40`, with no test yet. Later changes to the bulk paths and to the client's resending have not been tried against it.

**Found by** an independent test, by a language model, in [a run on 37 machines](../runs/callers-apart-and-narrow-lines.md).

**How it showed.** 40 shards carried 50,000 transfers a second through 400 gateways, in four sites. Each line between two sites carried 70 Mbit/s, and was capped at 140.
For 12 s p99 was about 250 ms, as without the cap. One of the 16 replicas' machines lost power for 3 s. Two to three seconds after it came back the median was over a second, and **it never recovered while the load lasted**, which was 32 s more.

| Run | Failed | Answers later than 10 s | Longest wait | Committed a second |
|---|--:|--:|--:|--:|
| A cooperative moves at 14 s | 30.7% | 418,776 | 41.7 s | 26,385 |
| No move | 31.5% | 545,183 | 45.4 s | 24,997 |

A site was also cut off from 20 to 30 s, but by then the median was about 10 s or more in both. Without the cap, the same faults failed no transfer in three runs. 61b9ab97 was not run with the cap. The move took 52 s.

The checker also called three reads of one account wrong. They showed 11,368 held, which is exactly the sum of six transfers' holds. One of those had been aborted at its home 3 to 11 s before, and the account's shard made no block that the reads could show for about 10 s.
The checker takes a hold to end within 10 s of its decision. So that is lateness too, and no money was wrong.

**Cause.** Not traced. No machine was short of CPU: replicas had 46 of 128 cores busy, and gateways 50 of 96. One shard made 20 blocks in 22 s, where 360 are usual.
Our guess is that the 18 returning replicas fill the lines for a moment, and that what is then repeated because it is late needs more than twice the usual bytes, and so keeps them full. We counted bytes only before the fault.
The cap gave each busy machine an equal share of its line, which may be kinder or harsher than a real router.

**To show it.** Run [`apart.sh`](../scripts/machines/apart.sh) with that cap and that power cut. Count each line's bytes in each second, and by kind of message.

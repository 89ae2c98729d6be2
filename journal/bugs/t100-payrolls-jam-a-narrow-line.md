# T100: lasting payrolls jam a narrow line

**Status.** Open in part. What the lines can carry is carried, but more than that still fails other transfers.

**Found by** a measurement of the bulk paths, by a language model: `journal/scripts/lines/measure.py 10 payrolls`.

**How it showed.** Two shards on lines of 10 Mbit/s carried 300 small transfers a second. One cooperative then sent payrolls of 999 lines to the other shard for 15 s. A leader's line can send about nine of those a second to six peers.

| Payrolls a second | Code | Committed | Others that failed | Their longest wait |
|--:|---|--:|--:|--:|
| 2.5 | Before | 38 of 38 | 0 | 0.2 s |
| 6.7 | Before | 23 of 100 | 199 | 9.4 s |
| 6.7 | Short slices while stuck | 100 of 100 | 0 | 0.4 s |
| 20 | Before | 12 of 300 | 611 | 13.6 s |
| 20 | Short slices while stuck | 14 of 300 | 180 | 6.6 s |
| 20 | And short leftovers | 21 of 300 | 15 | 6.8 s |

Each row is one run. The jam needs one late view to begin, so a single run at 6.7 proves little.

**Cause.** Once a block was late, nothing was acknowledged. Every block then sent the whole backlog to two replicas, five copies followed every half second, and each receiver passed it on. After each slow view every holder also handed its whole slice to three proposers, though only "a handful" was meant to go. Slices were three quarters of all bytes.

**Fix.** While nothing is acknowledged, a slice has a weight of 1,000 or its first batch. A leftover is cut to the handful, or to the batch that is due.

**Cost.** After an outage, a stream with a larger backlog needs one more round trip. With nine shards or more, a stream's first window is smaller than that.

**What is left.** Beyond the line's capacity, leaders propose blocks that outlast their views. A block's room shrinks only with the latency of blocks that became final, and a lost view does not count. That is the place to mend.

**Test.** `a_stream_that_is_stuck_is_repeated_only_in_short_slices`. The leftovers' cut has none, nor has what is left.

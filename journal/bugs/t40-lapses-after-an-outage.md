# T40. Just after an outage, requests waited or lapsed although there was room

**Status.** Fixed, as far as the simulator shows it.

**Found by** [the outside check](../runs/the-outside-check.md#early-lapses-after-an-outage), and by an independent test, by a language model. Both saw lapses within about 5 s of a shard's return.

**How it was traced.** The simulator's usual load is too light to show it. A backlog of thousands does, with no want of CPU:

    tallyport-lab latency --shards 3 --cooperatives 3 --rate 1000 --seconds 16 --mishaps blackout --mishap-ms 7000 --round-trip-ms 200

A line for each frame that left, beside one for each block, showed two faults of the client.

| Cause | Fix | The backlog was answered |
|---|---|---|
| It learnt home's clock only from pings. A block from before the outage became final first, and ended the stall with the old clock. Decisions then flowed, so it sent no ping. Home's clock leapt, and four blocks in a row took no frame, since every one was dead on arrival | Every verified header moves its idea of that clock, and a leap has all frames made anew | After 7.0 s, and not 8.3 s |
| A frame never went to a replica twice until all seven had had it. But while new requests come, every departure is timed, and none is for an absent leader. So a frame that the five others had lost never left again, and was never given up either | It starts over once the present leaders have had it, and after an outage it goes to anyone | After 4.9 s, with both fixes |

With `--round-trip-ms 60 --faults colluders`, one request waited for the second cause until the load ended, 7.5 s after the return. The last now ends after 3.2 s.

**Tests.** The client's `a_block_that_shows_a_leap_of_homes_clock_has_every_frame_dated_anew` and `a_frame_that_all_but_the_absent_leaders_have_lost_goes_again_though_new_ones_keep_coming`. Each failed with its fix switched off.

**On real processes.** The fix is not confirmed there. One gateway paid 100 times a second through outages of its shard, with two replicas silent, and again at a round trip of 200 ms. Nothing lapsed before the fix or after it,
and the longest waits were the same, 4.6 and 5.7 s. The machine's load average was about 300, which may have hidden any difference. So it is not known that these causes made the lapses that were first seen.

**What is no bug.** Before the fix, a run of `scripts/core/record/run.sh` paused a shard for 35 s, on four cores of a very busy machine. The shard then committed 1,200 to 2,600 a second, and 1,238 calls lapsed when their 5 s were over.
That looks like a backlog for which there was no room. Such a backlog still fails in part.

**Failed attempts.**

| Tried | Result |
|---|---|
| Believe the leap before any block shows it, as far as the client has itself seen the stall last | No gain in 40 seeds with liars, and one of ten without them took 2 s longer |
| While home lags, still send to three proposers if fewer than 64 requests are outstanding | 2% off the longest waits. But a slow shard started 19 payrolls where `so_they_are_if_the_clients_started_while_home_was_stopped` demands 20 |

**Cost.** After an outage a replica may be sent a frame that it already has.

An independent test, by a language model, could not confirm the fix on real processes either. At 1,000 a second and a round trip of 200 ms, the backlog of a 7 s pause was answered in 4.6 to 6.0 s, against 4.3 to 7.6 s before, and nothing lapsed in either.
With kills in place of pauses, 3,700 to 9,300 of 17,000 expired or were refused, against at most 3,700 before, though the longest wait fell from 13.4 to 10.2 s. That is T59. It was not traced, and the two builds also differ in how a lapse ends.

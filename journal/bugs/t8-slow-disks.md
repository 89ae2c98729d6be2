# T8: with slow disks and liars, transfers across six shards took over 10 s

**Status.** Fixed, by [saving two votes in one sync](../decisions/two-votes-in-one-sync.md). Its three marked tests pass unchanged, with syncs of up to 250 ms. `and_though_they_take_250_ms` failed until the last step of that.
At 250 ms, 5 of 1,500 such transfers still failed. In the runs that were looked at, their votes had taken over 5 s, and they were aborted as `shard_unavailable`. The rest of this entry is what came before.

**How it showed.** Syncs took 150 ms, and two liars in each shard swallowed inputs or drew their views out. After [the fix of T4](t4-dropped-slices.md),
the longest of 300 transfers still took 12.9 s, and 52 were aborted as `shard_unavailable`.

**Causes and fixes.** The liars' own turns were the smaller part. Each row has the fixes above it too.

| Cause | Fix | Longest | Aborted |
|---|---|---:|---:|
| A leader that seemed a view behind had a quarter of the usual wait, about 100 ms, which is less than its sync. Correct leaders so lost their views | It has at least the time of a block's two syncs (`Pace::short_patience`) | 11.1 s | 44 |
| An input that missed its proposer, or was passed on to liars, waited up to a rotation of 3.3 s | After a slow view its holder hands it to the next three proposers (`mempool/leftovers.rs`) | 10.5 s | 24 |
| Blocks there and back took 2 s, which counted as a backlog. Home put new transfers off for 4 to 5 s, and then aborted some | A light stream may lag twice as long (`ledger/src/stream.rs`) | 8.2 s | 0 |
| A request went to two replicas, both liars, and was sent again after 3 s. One of five seeds took 10.9 s | Where blocks are slow and have room, a transfer across shards goes to a third (`client/src/core/waits/shuttle.rs`) | 7.8 s | 0 |

**Tests.** `slow_disks::so_they_are_though_two_liars_in_each_shard_waste_their_turns`, and `a_light_stream_may_lag_twice_as_long_as_a_heavy_one` in `stream.rs`.
With seeds 1 to 38, the longest transfers of the first one's case took 7.7 to 9.95 s, and three of 11,400 were aborted. Pledges did not yet [need a lease](t13-pledges-to-a-stopped-home.md) then.

**Failed attempts.** None. A light stream was first defined by `least_legs_per_s`, but that is no part of the network's id, so the ledger must not depend on it.

**Cost.** More copies of requests and slices where blocks are over 250 ms apart. A shard that acknowledges a light stream late is called behind at a lag of 1.3 s and not 0.7 s,
and unavailable at 4 s and not 2 s. With slow disks, a leader that has truly gone is waited for longer.

**Left.** These are measurements and no bound. A pair of liars can still hold one shard up for about 3 s until it has a bad reputation, and a full vote needs four blocks.
Liars of several shards that timed their first wasted turns to one transfer could take it past 10 s. No test plays that.

**What the first fix missed.** The same transfers and liars, on new seeds:

| Syncs, ms | Round trip, ms | Seeds | Longest transfer of a seed, s | Seeds over 10 s | Aborted as `shard_unavailable` |
|---:|---:|---|---|---:|---|
| 150 | 20 | 200 to 229, and 300 to 329 | 7.5 to 9.97 | 0 of 60 | 8 of 18,000 |
| 200 | 20 | 1 to 4 | 10.5 to 12.7 | 4 of 4 | 43 of 1,200 |
| 150 | 100 | 1 to 4 | 8.6 to 12.4 | 3 of 4 | 19 of 1,200 |

`slow_disks::so_they_are_among_such_liars_though_syncs_take_200_ms` plays seed 2 of the second row. The aborts belong to [T10](t10-refusals-with-room.md).
In seeds 5000 to 5119 of `sim --ground slow-disks` the longest wait was 9.0 s, and seed 5104 refused five requests while there were quorums.

## The second fix

With syncs of 200 ms a view takes 620 ms, since three syncs follow each other. With no liar a transfer across six shards took up to 6.8 s. Two causes came on top of that.

| Cause | Fix |
|---|---|
| A leader chose its block's inputs while its engine still saved its vote for the parent, and could take no block for a whole sync | It chooses them when that vote is saved |
| A liar showed its block to three replicas, who waited three times a block's latency for its votes. The view took 1.7 s | They wait that latency once, and twice the slack |

Both apply only while a block's two syncs take over 250 ms, and the replica neither lags nor is in a shard that has slowed down for want of CPU. Neither adds a message.

| Syncs, ms | Round trip, ms | Seeds | Longest transfer of a seed, s | Seeds over 10 s | Aborted as `shard_unavailable` |
|---:|---:|---|---|---:|---|
| 150 | 20 | 1 to 6 | 6.8 to 7.3 | 0 of 6 | 0 of 1,800 |
| 150 | 100 | 1 to 6 | 7.3 to 8.3 | 0 of 6 | 0 of 1,800 |
| 200 | 20 | 1 to 12 | 8.4 to 11.6 | 3 of 12 | 3 of 3,600 |
| 250 | 20 | 1 and 2 | 12.1 and 13.5 | 2 of 2 | 58 of 600 |

**Tests.** `slow_disks::so_they_are_among_such_liars_though_syncs_take_200_ms` passed, but [is marked again](#a-seed-that-passed-by-chance). `slow_disks::and_though_they_take_250_ms` is marked.

**Failed attempts.** The first of the two alone left all of four seeds over 10 s. To bench a leader for one wasted turn on slow disks took about 0.7 s more off most seeds, but one of twelve still took 10.7 s.
It would also bench a correct leader for minutes after one accident, so it was not kept.

**Cost.** On slow disks a block whose votes take over 2.5 times as long as usual loses its view, and a leader no longer executes its block during that sync.

**Left.** No wait can cure the rest. Two liars can lead valid, empty blocks that are on time, and take 620 ms each. An input that has just missed a block then waits for those two, and for its own block to be final.
That is about 2.5 s for each of four blocks. A cure needs fewer syncs in a view, such as one for a leader's two votes. The engine waits for each sync before it goes on, and that was not changed.

**After an outage.** In seed 122095 of `--gateways --ground slow-disks`, one of 300 on that ground, four transfers missed the 10 s with syncs of 100 ms. A shard with two liars had started again as a whole, and
its next blocks became final 4.6, 7.6, 7.9 and 9.7 s later. Views that were lost took over a second each, and a correct leader lost one too. No fix was tried, and the cause was never found.
That seed passes now, after changes that were not aimed at it, so `simulator::liars_on_slow_disks_delay_no_transfer_past_ten_seconds_after_an_outage` is no longer marked. The other seeds were not run again for this, and another may still show it.

## A seed that passed by chance

The test with syncs of 200 ms began to fail at `5b0cefe`, with 10.4 s. That commit draws one more random number, for the names in a backup, and so deals other runs. These are seeds 1 to 24:

| Code | Longest transfer of a seed, s | Seeds over 10 s |
|---|---|---:|
| `205f152`, and `ce50662` | 8.6 to 10.4 | 5 |
| `5b0cefe` | 8.8 to 10.5 | 8 |
| `5b0cefe` without that draw | Each the same as at `205f152` | 5 |

So nothing became slower, and seed 2 had only been one of those that miss this bug. Moving the draw would have hidden it again. No further fix was tried: the test is unchanged, and marked.

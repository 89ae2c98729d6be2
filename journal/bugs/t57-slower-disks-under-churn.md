# T57. With syncs of 200 ms and failing replicas, transfers take over 10 s

**Status.** Open.

**This is open.** It costs time, and every audit balanced. An independent test, by a language model, found it while trying the fix of [T30](t30-slow-disks-under-churn.md).

**How it shows.** Two replicas of each of two shards are paused or restarting at any time, and none lies. That is [the script](../scripts/core/churn-on-slow-disks.sh) with `SYNC=200`.

| Run | Median, s | Longest, s | Refused or aborted |
|---|---:|---:|---:|
| Real processes, no failures | 3.6 | 6.8 | 0 of 788 |
| Real processes, seeds 1 and 2 | 4.7, 4.7 | 13.3, 11.0 | 72 and 4 of 785 |
| T30's simulated case at 200 ms, seeds 202 and 203 | 2.9, 2.6 | 13.2, 14.9 | 41 and 168 of about 5,900 |
| The same with `voting=broadcast` | 2.4, 3.7 | 13.9, 14.9 | 12 and 105 |

The load's own loop was at most 25 ms late, so it was no want of CPU.

**Cause.** It was not traced. It is probably that of [T8](t8-slow-disks.md): three syncs in each view leave about 3 s to spare, which a few lost views use up.

**Tried.** Only the last row.

**Test.** `so_it_is_while_leaders_fail_though_syncs_take_200_ms` is marked.

**Among liars.** `slow_disks` runs 16 seeds at 200 ms and one at 250 ms, with two liars in each shard, in formats 3 and 4. The format changes the network's id, and so each seed's run. All 17 are in time in format 3.
In format 4, seed 15 at 200 ms takes 10.5 s and aborts one transfer, and the run at 250 ms is late too. Only those two runs are marked.

**Format 4 is not the cause.** With the [quicker recoveries](../decisions/the-ten-seconds-after-an-outage.md), the 16 seeds' medians are 3.4 to 3.7 s in both formats. Their longest waits are 6.0 to 7.3 s in format 3,
and 6.3 to 7.6 s in format 4, but for seed 15 with 9.6 s. Both marked runs are now in time. They stay marked, since seed 15's tail was not traced and any change of timing gives another run.

**Under churn** seed 202 still takes 11.6 s. `latency` splits a median transfer across shards of seed 203, before those changes, into 1.9 s of consensus, 1.4 s of waiting for turns, 0.5 s of travel and 0.4 s in the client.
Views are not lost to short timeouts: only paused leaders lose theirs, and each costs one sync. All 64 failures of that run were refusals by the client's window.
Left to try: to vote in advance against the view of a leader that is gone, so that the vote shares a sync. That changes the engine's rules, and needs their model.

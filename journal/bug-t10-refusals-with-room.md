# T10: refusals and aborts while every shard had its quorum and room

**Status.** Two causes are fixed. One is open, and two reports are not explained.

**How it showed.** Two shards had 150 transfers a second. With syncs of 200 ms, 181 of 6,115 were refused. With syncs of 100 ms and `leader-churn`, 64 were refused and 2 aborted as `shard_unavailable`.

**Cause.** With `silence_limit_ms` ten times as long, none failed. A stream's silence did not tell a queue from slow blocks, or from a few lost views, so the other shard
was called behind. A cooperative's allowance there then fell to a sixteenth of its share at home, far less than it has outstanding when transfers take 4 s.
Requests waited 2 s in the client and were refused, and that wait came off the others' vote deadline.

**Fix.** For a shard that is behind, the unearned allowance is halved and no longer cut to the reserve. With 400 cooperatives on 40 shards the two are the same.
A light stream's lag also [counts for half](bug-t8-slow-disks.md).

**Tests.** `slow_disks::no_transfer_is_refused_or_aborted_as_unavailable_while_every_shard_has_its_quorum_and_room`.
`deferring::a_request_that_needs_two_shards_that_are_behind_waits_for_both` used up that allowance with eight transfers, and now works the number out.

The simulator has a new check. With `--ground roomy`, `distant` or `slow-disks` a seed has the default limits, and a refusal or `shard_unavailable` is a violation if
the request's shards had their quorums from 5 s before it was sent. A close needs every shard's. It does not count across a leap of all clocks, or for an id from a wrong clock.

**Cost.** In a network of few cooperatives, a shard that is behind may be sent up to one burst that is unearned. The sum for the 10 s already counted two.

**Open.** An allowance is at most 2 s of what was decided, plus a fixed share. Where transfers take longer than that, a cooperative that needs more than its share is refused, however idle the shards are.
At 600 transfers a second with syncs of 200 ms, 100 of 6,115 were (`slow_disks::nor_is_one_at_four_times_that_rate`). So were four requests behind three payrolls, in one seed of `--ground distant`.
The allowance would have to grow with the time that a transfer takes with no queue. That was not tried.

One seed of `--ground slow-disks` in 150 also aborted a transfer with quorums. It was sent as the network started, among liars that vote against blocks, while a replica restarted. It was not traced further.

**Not explained.** The failure of `attack_26_liars_send_long_chains` on a busy machine, and the 2,847 refusals after [a site's power cut](runs/a-machine-for-each-replica.md), were not run again.
In simulated time, where computing is free, cutting off one site of four failed none of 95,734 transfers on eight shards, before these fixes or after.

**Sweeps.** In 250 seeds of `--ground distant` and 150 of `--ground slow-disks`, no request took over 10 s. The longest took 9.9 and 8.4 s. One distant seed had the refusals above.
One slow-disk seed failed the final audit, which did not read 450 entries within its 10 s from segments that each had one block. An earlier build, without the third copy of a request, missed the 10 s in one of 150 other distant seeds, after a power cut of every replica.

**What the check excuses.** Its 5 s are longer than the promise allows for a refusal, which may come only before the quorums are back. With that time set to 0, seeds 7000 to 7059 of `--ground roomy` all passed, and
16 of seeds 5000 to 5059 of `--ground slow-disks` failed. In 15 the first violation was an abort, which is an outcome within the 10 s. In seed 5039 it was a refusal.

# T10: refusals and aborts while every shard had its quorum and room

**Status.** Open. The refusals are gone, since [a client sends at once](../decisions/a-client-sends-at-once.md). It is open for [one narrow case](#the-load-that-waits-through-an-outage). The first part of this entry is about allowances.

**How it showed.** Two shards had 150 transfers a second. With syncs of 200 ms, 181 of 6,115 were refused. With syncs of 100 ms and `leader-churn`, 64 were refused and 2 aborted as `shard_unavailable`.

**Cause.** With `silence_limit_ms` ten times as long, none failed. A stream's silence did not tell a queue from slow blocks, or from a few lost views, so the other shard
was called behind. A cooperative's allowance there then fell to a sixteenth of its share at home, far less than it has outstanding when transfers take 4 s.
Requests waited 2 s in the client and were refused, and that wait came off the others' vote deadline.

**Fix.** For a shard that is behind, the unearned allowance is halved and no longer cut to the reserve. With 400 cooperatives on 40 shards the two are the same.
A light stream's lag also [counts for half](t8-slow-disks.md).

**Tests.** `slow_disks::no_transfer_is_refused_or_aborted_as_unavailable_while_every_shard_has_its_quorum_and_room`.
`deferring::a_request_that_needs_two_shards_that_are_behind_waits_for_both` used up that allowance with eight transfers, and now works the number out.

The simulator has a new check. With `--ground roomy`, `distant` or `slow-disks` a seed has the default limits, and a refusal or `shard_unavailable` is a violation if
the request's shards had their quorums from 5 s before it was sent. A close needs every shard's. It does not count across a leap of all clocks, or for an id from a wrong clock.

**Cost.** In a network of few cooperatives, a shard that is behind may be sent up to one burst that is unearned. The sum for the 10 s already counted two.

**A steady load on a slow path.** An allowance was at most 2 s of what was decided, plus a fixed share, and half a second of it for a shard that is behind. Where transfers took longer, a cooperative that needed more than its share was refused,
however idle the shards were. At 600 transfers a second with syncs of 200 ms, 100 of 6,115 were. Those transfers took 3.6 s, and both shards had over 60% to spare.

Now, while every shard on the path has half of its blocks to spare, decisions also count for as long as they took, up to 4 s. Twice the part of that beyond half a second may be outstanding. It stays under the ceiling,
and is nothing while home is strained. `slow_disks::nor_is_one_at_four_times_that_rate` and `deferring::so_does_one_that_takes_three_seconds_and_counts_as_behind` test it.
It costs more advice: replicas now say what their shard has done from a quarter of the load at which they did before.

**Behind a payroll.** A request could overdraw only if it came last, so one payroll held up all that followed it for as long as it took. Now the heaviest outstanding request is the one that overdraws.
The most that can be outstanding is the same. `deferring::light_requests_follow_a_payroll_as_far_as_they_could_have_gone_before_it` tests it.

**Open.** An allowance grows only with decisions. Where the first takes 3 s, a load that starts at once has only its share until then (`deferring::so_does_such_a_path_from_a_cold_start`, which is marked).
So has a second payroll that is heavier than the share. A larger share has no room in the sum for the 10 s: every cooperative may use its own at once.

One seed of `--ground slow-disks` in 150 also aborted a transfer with quorums. It was sent as the network started, among liars that vote against blocks, while a replica restarted. It was not traced further.

Through gateways, 3 of 200 seeds of the two slow grounds [had keys refused](../decisions/checks-without-excuses.md#sweeps) with quorums, and one key for all of its 10 s.

**Not explained.** The failure of `attack_26_liars_send_long_chains` on a busy machine, and the 2,847 refusals after [a site's power cut](../runs/a-machine-for-each-replica.md), were not run again.
In simulated time, where computing is free, cutting off one site of four failed none of 95,734 transfers on eight shards, before these fixes or after.

**Sweeps.** In 250 seeds of `--ground distant` and 150 of `--ground slow-disks`, no request took over 10 s. The longest took 9.9 and 8.4 s. One distant seed had the refusals above.
One slow-disk seed failed the final audit, which did not read 450 entries within its 10 s from segments that each had one block. An earlier build, without the third copy of a request, missed the 10 s in one of 150 other distant seeds, after a power cut of every replica.

**What the check excuses.** It excuses a refusal for 5 s after a quorum is back, where the promise allows none. `--strict` takes that excuse away. With it, seed 5039 of `--ground slow-disks` had a refusal behind two payrolls, which is gone.
Seeds 5000 to 5059 of that ground then passed, and of seeds 8000 to 8099 all did for `roomy` and `slow-disks`, and 99 for `distant`. Those runs were before the rule for [new clients](t15-a-crowd-of-clients.md).
But seed 3 fails for both `distant` and `slow-disks`: payrolls that were sent during an outage still fill the allowance 2 s after it has ended. So the excuse stays by default, and
`simulator::nor_do_they_refuse_anything_just_after_a_quorum_is_back` is marked. An abort keeps its 5 s either way, since it is an outcome within the 10 s.

## The load that waits through an outage

At a round trip of 200 ms, a shard that has lost power votes again after 1.6 to 3.2 s, since it first hears its witnesses. All leases have lapsed, so each transfer across shards takes the full vote. With no liar the last ends after 4.7 s, and each turn that a liar wastes adds about a second.

`sim --blackout` now plays just that. Traces of it, and of `latency --mishaps blackout`, showed two losses on top, both fixed. The client's frames [were dead on arrival, or never left](t40-lapses-after-an-outage.md).
And correct leaders [lost their views to an amendment](t48-a-seat-just-after-an-outage.md).

In 300 new seeds of `sim --ground distant --blackout --strict --amendments`, from 7200000, no request then took over 10 s. The longest took 9.4 s, and 17 seeds had one over 8 s.
Seed 7200145 had two lapses in the network's first seconds. A liar had dated the first block at 1970, and T40's fix then took too early a time from the next header. It now leaves a step of over 49 days to the pings. Seed 0 still shows T48.

**Failed attempts.** Leaders that the tip calls absent sat out two rotations after a start. That took the mean of 30 seeds' longest waits from 7.1 to 6.8 s, and the sweeps above and in T48 had it.
But a third leader's lost turn then displaced a liar from the bench, and `liars_that_were_absent_before_a_power_cut_waste_only_one_turn_after_it` failed. To bench them outright gave 6.4 s, but would keep a correct replica out for 32 rotations.
A leader that has restarted gave up its present view at once, and its peers followed: no gain in 40 seeds. Two lost views in a row were blamed even while most leaders were absent: no seed changed.

**Open.** Seed 103053 of `nor_do_they_among_distant_sites`. One shard lacks a quorum for 9 s while its replicas run, and loses view after view, so its wait grows to 2.25 s.
Just after its first block its two liars lead, and take 3 s. Most leaders are still absent then, so they are not blamed, and take 1.5 s more a rotation later.
The wait cannot fall after two won views, since both may be the liars', who could then stop a slow shard for good. Left to try: not to count the turns that an outage has cost when deciding whom to blame.

**Narrowed.** The turns that an outage has cost no longer excuse a liar: see [the ten seconds after an outage](../decisions/the-ten-seconds-after-an-outage.md). Seed 103053 now takes 9.2 s, and none of the 24 seeds from 103050 is late, so the marked test passes.
It stays marked, because no sum bounds that wait.

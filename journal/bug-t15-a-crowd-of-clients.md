# T15: dozens of clients of one cooperative each have its whole share

**Status.** Open for heavy requests. The share is now divided.

**How it showed.** 60 gateways of one cooperative sent 24 payrolls each to a starved shard, and some waited 14 s. With 48 simulated clients, 8,936 simple transfers had no outcome in 15 s.

**Cause.** No client knew of the others.

**What changed.** Each replica counts the connected clients of each cooperative, and tells them when there are more than two. A client divides its share by the most that three replicas say, so two liars
can neither shrink it nor grow it. What is earned was divided already.

**Tests.** `ten_seconds::what_48_clients_…` now has a longest wait of 5.8 s, and is no longer marked. `deferring::a_share_is_divided_among_as_many_clients_as_more_than_f_replicas_have_seen` tests the count.
The 60 gateways took 5.4, 5.6 and 7.3 s on seeds 1 to 3. Before the last changes for [T1](bug-t1-the-slump.md) they took 6.6, 10.3 and 7.8 s.

**What is left.** Each client may still overdraw by one request, and 60 payrolls of 1,000 legs are 15 s of the floor. `deferring::sixty_clients_with_one_payroll_each_…` shows that, and is marked.
To hold such a request back would refuse the one busy gateway among many idle ones, unless it could first ask for its turn. That was not built. A client that sends before it has heard from three replicas also has the whole share.

**Cost.** Idle clients count, so one busy client among 60 needs about three more round trips to reach its rate.

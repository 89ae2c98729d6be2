# T15: dozens of clients of one cooperative each have its whole share

**Status.** Fixed. The share is now divided, and heavy requests take turns.

**How it showed.** 60 gateways of one cooperative sent 24 payrolls each to a starved shard, and some waited 14 s. With 48 simulated clients, 8,936 simple transfers had no outcome in 15 s.

**Cause.** No client knew of the others.

**What changed.** Each replica counts the connected clients of each cooperative, and tells them when there are more than two. A client divides its share by the most that three replicas say, so two liars
can neither shrink it nor grow it. What is earned was divided already.

**Tests.** `ten_seconds::what_48_clients_…` now has a longest wait of 5.8 s, and is no longer marked. `deferring::a_share_is_divided_among_as_many_clients_as_more_than_f_replicas_have_seen` tests the count.
The 60 gateways took 5.4, 5.6 and 7.3 s on seeds 1 to 3. Before the last changes for [T1](bug-t1-the-slump.md) they took 6.6, 10.3 and 7.8 s.

**Turns.** Each client could still overdraw by one request, and 60 payrolls of 1,000 legs are 15 s of the floor. To hold such a request back would refuse the one busy gateway among many idle ones. So it now asks
home's replicas for a turn, and goes when three have given one. They give turns up to the ceiling, in the order of the clients' dates. A request that overtakes others on its way can add to that.
`overload::the_payrolls_that_sixty_clients_send_to_a_slow_shard_are_decided_in_time` tests it. At one and a half times that test's speed, the longest wait fell from 10.2 to 4.9 s.
`a_quick_shard_refuses_none_of_forty_such_payrolls` and `deferring::such_a_payroll_goes_once_more_than_f_replicas_give_it_a_turn_…` show that the turns come.

**New clients.** A client that had not yet heard from three replicas had the whole share, and asked for no turn. Of 180 payrolls from 60 such clients, 79 had no outcome in 15 s.
Now a new client needs a turn to have more outstanding than its part of the ceiling would be among 64. Replicas send their advice before a turn, so that ends once five have answered or hung up.
It also ends a second after the client has asked, so that one which can reach a single replica still works. Replicas that take longer than that to answer can still be sent the whole share by each new client.
`overload::so_they_are_if_the_clients_have_only_just_started` tests it. The scripted replicas of the client's tests now give their advice at the start.

**Cost.** Idle clients count, so one busy client among 60 needs about three more round trips to reach its rate.
A turn takes a round trip and three new messages. Forty payrolls at once on a quick shard took up to 1.1 s, where they had taken 0.7 s. A cooperative with one or two clients asks only for its first burst or payroll.

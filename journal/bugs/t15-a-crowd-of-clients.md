# T15: dozens of clients of one cooperative each had its whole share

**Status.** Fixed: what home cannot start in time [lapses](../decisions/a-client-sends-at-once.md), however many clients sent it. The rest of this entry is about allowances.

**How it showed.** 60 gateways of one cooperative sent 24 payrolls each to a starved shard, and some waited 14 s. With 48 simulated clients, 8,936 simple transfers had no outcome in 15 s.

**Cause.** No client knew of the others.

**What changed.** Each replica counts the connected clients of each cooperative, and tells them when there are more than two. A client divides its share by the most that three replicas say, so two liars
can neither shrink it nor grow it. What is earned was divided already.

**Tests.** `ten_seconds::what_48_clients_…` now has a longest wait of 5.8 s, and is no longer marked. `deferring::a_share_is_divided_among_as_many_clients_as_more_than_f_replicas_have_seen` tests the count.
The 60 gateways took 5.4, 5.6 and 7.3 s on seeds 1 to 3. Before the last changes for [T1](t1-the-slump.md) they took 6.6, 10.3 and 7.8 s.

**Turns.** Each client could still overdraw by one request, and 60 payrolls of 1,000 legs are 15 s of the floor. To hold such a request back would refuse the one busy gateway among many idle ones. So it now asks
home's replicas for a turn, and goes when three have given one. They give turns up to the ceiling, in the order of the clients' dates. A request that overtakes others on its way can add to that.
`overload::the_payrolls_that_sixty_clients_send_to_a_slow_shard_are_decided_in_time` tests it. At one and a half times that test's speed, the longest wait fell from 10.2 to 4.9 s.
`a_quick_shard_refuses_none_of_forty_such_payrolls` and `deferring::such_a_payroll_goes_once_more_than_f_replicas_give_it_a_turn_…` show that the turns come.

**New clients.** A client that had not yet heard from three replicas had the whole share, and asked for no turn. Of 180 payrolls from 60 such clients, 79 had no outcome in 15 s.
Now a new client needs a turn to have more outstanding than its part of the ceiling would be among 64. Replicas send their advice before a turn, so that ends once five have answered or hung up.
It also ends a second after the client has asked, so that one which can reach a single replica still works. Replicas that take longer than that to answer can still be sent the whole share by each new client.
`overload::so_they_are_if_the_clients_have_only_just_started` tests it. The scripted replicas of the client's tests now give their advice at the start.

**What the turns first missed.** Each of these has a test that failed without its fix.

| What went wrong | Fix | Test |
|---|---|---|
| A payroll that got no turn was refused, and nothing then moved its line. Light requests that stood behind it were refused at an idle shard, as were those that joined them | A line moves whenever a request leaves it | `deferring::what_stands_behind_a_payroll_…` |
| Twenty payrolls for a stopped shard held all turns, and five of five payrolls that stayed at home were refused | A claim names the other shards that it needs. One that needs a shard which is behind does not count against those that need none | `overload::payrolls_that_wait_for_a_stopped_shard_…` |
| One claim of any weight, from any cooperative of the network, left each resident one turn at a time for 10 s | Only residents may ask, and a neighbour counts for at most half of the ceiling | `turns::a_cooperative_of_another_shard_…`, `turns::a_neighbour_…` |
| A claim or a turn that was dropped, or lost in a restart, was never sent again | The client asks again every 0.3 s with its first date, and the claim keeps its place | `deferring::a_turn_is_asked_for_again_…`, `turns::asking_again_…` |
| All that came from another shard's line asked at once. A replica keeps a client's newest 16, so the first in line could lose its claim | Only the first in home's line asks | `deferring::of_many_payrolls_…` |
| A client that lost five links forgot the crowd, and sent its payroll with no turn. One that reached three replicas needed the word of all three | The count of clients outlives a link, until that replica speaks again. With four links a turn takes two replicas, and with fewer it takes one | `deferring::a_client_that_has_lost_its_links_…` |

`sixty_clients_with_one_payroll_each_…` shows only that no payroll goes without a turn, since its scripted replicas give none. The two overload tests have real replicas, and now also require that 20 payrolls commit.
With turns off, all three fail: one overload test waits 12.0 s, and the other leaves 78 payrolls with no outcome. `no-turns` is a planted bug.

**What those fixes missed.** An independent attempt tried payrolls for a stopped shard among light transfers, and a long patience, and found two more.

- A payroll for a stopped shard waited for its turn in home's line, where it held up what stayed at home. Eight such payrolls had 12 of 16 simple transfers refused at an idle home. Such a payroll now waits
  in the line of the shard that is behind, and asks from there. `deferring::payrolls_that_get_no_turn_for_a_stopped_shard_…` failed before.
- A client stopped asking after 2 s, though its caller's patience was longer, so a claim that was lost after that was not made again. It now asks for as long as the request is deferred. No command or gateway has such a patience.
  `deferring::it_is_asked_for_as_long_as_…` failed before.

**What is open.** Another independent attempt tried clients that start while home is down. Each takes its failed links, or a second's silence, for all the advice that there is. So it sends a payroll with no turn,
while home is down or before its first advice has come. In `deferring::sixty_clients_that_started_while_home_was_down_…`, which is expected to fail, all 60 did so, and sent 12 s of the floor. The waits at real replicas were not measured.
No fix was built. One would count only replicas that have spoken, and would then refuse a lone client's payroll for as long as its home is down.

Two neighbours that lie together can still leave a cooperative one turn at a time, which is part of [S14](s14-cartels.md). Two honest ones can now have one and a half ceilings between them, and as much again can wait for shards that are behind.

**Cost.** Idle clients count, so one busy client among 60 needs about three more round trips to reach its rate.
A turn takes a round trip and three new messages. Forty payrolls at once on a quick shard took up to 1.1 s, where they had taken 0.7 s. A cooperative with one or two clients asks only for its first burst or payroll.

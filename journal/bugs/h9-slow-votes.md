# H9: a shard that needed a vote which took over 3 s stopped for good

**Status.** Fixed.

**How it showed.** With two replicas down, and one whose messages took 3.1 s, no block became final in ten minutes.

**Cause.** The wait for votes had a cap, so that liars could not make it grow and then spend it. The four prompt replicas gave up on every view before the fifth vote came.

**Fix.** Overtime. While votes come late and hardly any block becomes final, a replica that has voted doubles its wait, without limit. A peer
that comes back cancels that, and less of it each time. The longer eighth view is gone.

| Option, not built | Why not |
|---|---|
| Wait until a quorum has been heard in the view | Nothing grows, so nothing can be spent. But two liars that vote to nullify make that quorum at once. |
| Let every wait grow | Liars spend it when a replica comes back, as [they once did](../decisions/waits-that-liars-cannot-grow.md). |
| Cancel overtime at every return | Liars come and go, and it never grows. |

**Tests.** `admitted::a_shard_that_needs_a_vote_which_takes_over_three_seconds_goes_on`, and `overtime::`. Four of those let liars grow a view to 20 s while a replica is down, cut off,
unheard or misdated. With the planted bug `keep-overtime` their transfers took 48 to 72 s.

**Failed attempts.** None was built.

**Cost.** Liars can spend overtime where a shard recovers without any peer seeming to come back, as when a slow voter turns quick, or after one replica has come back several times in one
stall. The protocol's document says why no rule avoids all such cases.

## What the first fix missed

**A slow disk.** With two replicas down, and one that took 1.6 s or more to save a vote, no block became final in twenty minutes. Its peers waited overtime. But it saw no late vote,
so it gave up on each view as soon as its own vote had left. To give up on a block that gets its quorum now counts as a late vote too.
The test is `overtime::a_replica_whose_disk_is_slow_learns_to_wait_for_its_own_vote`.

**Missed views.** A replica whose messages took 1.2 s, and that had missed some nullified views, never voted again. The engine asked one peer for each certificate, and
ignored an answer that took over 1 s. At a round trip of 200 ms each question to a silent liar cost 2.7 s, and a transfer took 10.25 s after a stall of 40 s.
Each question now goes to three peers, and every answer counts. The longest of 142 runs with random liars at that distance then took 8.5 s. That triples the messages of catching up. The tests are
`overtime::a_slow_replica_that_has_missed_nullified_views_comes_to_vote_again` and `comebacks::a_replica_asks_a_correct_peer_for_each_certificate_that_it_missed`.

**Open, as T18.** The cost above breaks the 10 s. After four returns of one replica in one stall a transfer took 18 s. Other rules for returns were tried. See [its own entry](t18-spent-waits.md).

**A view with no quorum left.** Two replicas were down, and links that came and went had left the others with different overtimes. The one with the least gave up, and the rest waited all of theirs in vain, with no liar.
A view now has no overtime once three peers have given up on it, have closed their links, or have not been heard since the pulse was lost. A peer that is only slow is heard in the end.
The test is `lost_blocks::nobody_waits_overtime_for_a_view_that_has_no_quorum_left`, whose transfer took 47.5 s.

In 80 runs with such links, a transfer took over 10 s after they healed in 15 on `b081d0c`, and up to 76 s. With lost blocks [sent again](t9-long-stalls.md) that was 5 of the 80, and up to 15.5 s. With this rule too, none of the first 66 took over 7 s.

**This was T21.** That rule does not apply while a long run of views is slowed for a peer that is out, since it would undo the fix of [T9](t9-long-stalls.md). One peer that gives up and two that are silent may as well be
two liars and their victim. `lost_blocks::nor_after_a_long_run_of_views_with_no_block` took 42.5 s, and took 95.5 s on `b081d0c`. Replicas could agree on overtime by taking their peers' word for it. That was not built, since
two liars and a replica that has just come back could then keep it from being cancelled.

**What that rule missed.** It counted only votes as a sign of life, and so let two liars stop a shard. A replica heard its correct peers 4 s late, and its link to one of them had closed and opened again. The liars passed it each view's
certificate before it could vote. That peer took it for lost, waited no overtime, and gave up on every view along with the liars. No block became final in ten minutes, though one did without the rule.
`Waiting` now counts as being heard, and shows that a link is open. A replica that sends neither is out, and the long run then brings overtime back.
The test is `overtime::a_slow_replica_that_liars_keep_from_voting_is_not_taken_for_lost`.

**This was T21 too.** Two replicas that lose power after the pulse was lost close no link, and have been heard. So the rule does not count them, and the others wait in vain as before:
`lost_blocks::nor_if_the_two_lost_power_during_the_stall` took 48.5 s. To count a peer as lost after some silence would need an argument that overtime still grows for one that is only slow.

[The fix of T21](t21-giving-up-alone.md) has since replaced that rule. No replica now takes a peer for lost.

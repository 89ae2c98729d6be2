# H1: two liars stopped their shard by choosing who saw their blocks

**Status.** Fixed.

**How it showed.** Two liars, three places apart, showed each of their blocks to three replicas and finalized it with them. The other two were the next
leaders, who had to fetch it and proposed too late. Only the liars' blocks became final. A transfer had no outcome after 120 s.

**Cause.** Any final block counted as progress. So the waits never grew, and the bench and the skipping of silent leaders stayed in force. A
leader also counted its interval from when the parent reached it, and its followers from when it reached them.

**Fix.** Plain mode, in `pacemaker/plain.rs`. The shortcuts apply only while four different leaders have final blocks
in the last 8 views, and five in the last 15. A leader now counts its interval from when its turn came, at the latest.

| Choice | Why |
|---|---|
| Four and five leaders, and not the three of a client's pulse | Liars can be two of them, and would let through as few blocks as they must. A deadline needs three correct leaders. |
| A window of views, and not of time | A slow or idle shard is not one without a pulse, and views that race should count against it. |
| Certificates go to everyone | Liars could otherwise keep the next leader in their own view for as long as a view lasts, however long the waits grew. |
| A closed link still costs its leader the turn | No liar can close the link between two others, and a shard with two dead processes stays quick. |

**Tests.** The four of `late_parents::`. With the planted bug `any-block-is-a-pulse` three of them fail. On real processes, in a test build,
`processes::liars_that_show_their_blocks_late_do_not_stop_real_replicas` passed in both of two runs, and the transfer took 0.41 and 0.35 s.

The lab's colluders now have `eclipse`. With the planted bug, `tallyport-lab sim --campaign 20 --strategies eclipse --seeds 40` failed 6 seeds.

**Failed attempts.** With the first fix, seed 36 of those still failed. Turns that correct leaders had lost during an outage kept two of them on the bench afterwards, and the
other three drained the backlog too slowly. Turns that are lost without a pulse no longer count (`turns::turns_that_were_lost_without_a_pulse_put_nobody_on_the_bench`).
All 40 then passed, and the longest wait fell from 9.7 to 7.7 s.

**Left.** Liars can still get two correct leaders benched while the shard has its pulse, and so lead two blocks in five. One transfer across shards then took 9.5 s in the simulator.

**Cost.** In plain mode a silent leader costs 400 ms or more in every rotation, and every vote and certificate is sent six times. A shard with two silent replicas is in plain mode for about
a rotation after two more turns are lost in one rotation, and for as long as a third replica cannot lead. With `tallyport-lab latency --shards 4 --cooperatives 8 --rate 400 --seconds 21 --run-up 1`, one seed each,
the first fix left every figure as it was when healthy, under `two-down` and under `--mishaps power-cut,pause,site-cut`. Under `leader-churn` p99 went from 486 to 482 ms, and the longest wait from 787 to 982 ms.
Under `liars` p99 went from 359 to 337 ms, and under `colluders` from 369 to 362 ms. The tail at 40 shards on real processes has not been measured.

Plain mode may also cost something when replicas are starved of CPU. In ten noisy runs of the outside check's `slump`, 14,420 transfers took over 10 s, against 8,250 with the mode switched off.
In five of those ten the bound on a view's time was off too. With all the fixes, `slump` was [not measurably worse](../runs/the-outside-check.md#did-the-fixes-make-slump-worse) than on `a315713`.

## What the first fix missed

**Replicas that disagree on whether a pile is final.** After a stall the liars showed the certificate of a pile to four correct replicas, in an answer that nobody passes on. Those put work in their
blocks. To the fifth that was too deep, so it did not vote, and it asked nobody. As a leader it paused for longer than the others waited. A transfer had no outcome after 120 s.
A replica that refuses a block for its depth, or for its leader's pile, now asks that leader what is final. An answer that stops short of the tip comes with the tip's certificate.
The test is `split_tips::a_replica_that_has_not_heard_a_pile_is_final_does_not_refuse_its_peers_blocks`.

**A pause that nobody expected.** Replicas told a pile by the proposals that they had been sent. A leader that had fetched its parent paused for 1.5 s, and lost its turn in plain mode. Now
every leader on a pile has that pause, so a silent one costs the 2.25 s that the sum allows, and no less.
The test is `split_tips::a_leader_that_was_not_shown_the_top_of_a_pile_still_gets_its_turn`.

**One replica that alone knows a pile is final.** The liars showed the certificate to one correct replica, whose turn came last. It gave up on each leader that paused, and the others asked it
nothing until they saw its block. Each liar had a late block notarized, so that the next leader paused too. Five views were lost, and a transfer took 10.25 s. A replica on a pile now asks
each peer that gives up on a view what is final. That costs a question and an answer for each such vote, and only on a pile. The view under way is still lost.
The test is `split_tips::a_replica_that_alone_has_heard_a_pile_is_final_does_not_cost_its_peers_their_turns`.

# H21: a shard whose blocks were slower than its votes stopped for good

**Status.** Fixed.

**How it showed.** Blocks took 1.2 s, and every other message a millisecond. A transfer had no outcome after 55 s. That was so with no faulty replica, with two down, and with two liars.
With two down it was enough that each leader had one such link.

**Cause.** A replica waited at most 950 ms for a block. Two things could lengthen that, and neither saw the delay. A leader was timed by its vote, which was prompt, or else came after the quick votes to nullify had ended the view.
[Overtime](h9-slow-votes.md) applied only to a replica that had the block and had voted for it.

**Fix.** Overtime now applies to the whole view, and a late block makes it grow as a late vote does. Liars could already have it spent, by showing a block to three replicas.
It counts from the leader's last vote, so a dead leader gets none. It doubles the plain 1.5 s, and no longer multiplies the waits that late leaders have lengthened.

**Tests.** The first four of `thin_links::`. Each failed without the fix.

**Failed attempts.** At first `overtime::nor_while_nobody_heard_it` failed, with a transfer of 25.5 s. The replica that came back was itself waiting overtime for a block, and so sent nothing by which its peers
could tell that it was back. A replica in overtime now sends `Waiting` in each heartbeat.

To time leaders by their blocks was considered and not built. It fails where each replica has only one slow leader.

**Cost.** One more kind of message between replicas, of 10 bytes, sent only in overtime. Such a shard is slow: with blocks of 1.2 s transfers took 2 to 8 s. With blocks of 4 s most took 6 to 8 s.
But each pulse took overtime away, and the shard then stalled for 20 to 55 s while it learnt it again. Liars can spend the waits just after the links turn quick, which is [T18](t18-spent-waits.md).

## What the first fix missed

**Blocks that are slow to reach only some.** With no faulty replica, blocks took 4 s to reach four replicas, and none of five transfers had an outcome within its 60 s. So it was with two liars and two such replicas.
The three others saw nothing come late, since a replica casts no vote for a block whose view is over. They gave up on every view, and the rest had to follow.
`Waiting` now says whether a block has reached its sender too late, and that counts as a late vote does. The test is `thin_links::so_does_one_in_which_only_some_replicas_get_blocks_late`.

**A replica that never gave up.** A block counted as late only if its receiver had given up on the view itself. Liars cancelled the overtime of four replicas, and then showed the fifth, which got blocks 4 s late and
still had overtime, that each view was over. It gave up on none, so nobody saw anything come late, and no block became final again. A block now also counts as late if its view has ended.
`overtime::a_slow_replica_that_liars_keep_from_voting_is_not_taken_for_lost` had passed on the blocks before that halt, and now also asks for later ones.
An independent attempt played that attack in eight other forms, with the liars and the slow replica in other places, delays of 1.3 to 9 s, and a link that closed for up to 200 s, and the shard went on in each.

**This was T20.** The stalls under Cost broke the 10 s with no liar, and the tests above make too few transfers to meet one. With blocks of 4 s every third transfer took 38 s, and 60 to 66 s with two replicas down.
With blocks of 2.5 s every third took nearly 11 s. `thin_links::a_shard_whose_blocks_stay_slow_does_not_stall_again_and_again` showed it. A pulse now [leaves the overtime that it needed](t20-forgotten-overtime.md).

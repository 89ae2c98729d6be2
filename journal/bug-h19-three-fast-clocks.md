# H19. Three fast clocks stop a shard that has two more faults

This bug is open. The fix of [W10](bug-w10-late-keys.md) brought it.

**How it showed.** Three replicas' clocks were two minutes ahead, and those three had started after two others died. The shard made no block
in the two minutes for which it was sent transfers. Once the clocks were put right, the next transfer committed, with no restart. A transfer also got
no outcome in its 10 s when two liars told those three the same fast time, and said nothing else.

**Cause.** A replica calls a block overdue if five clocks say so, and a peer that it has never heard counts as agreeing with it. So each of the three refuses a correct
leader's block that starts a fresh request. The two with right clocks refuse the blocks of the three, which are dated ahead. The shard needs all five votes.
With the rule on overdue blocks switched off, both tests pass: the three vote for the blocks of the two.

**Tests.** `late_keys::so_do_three_that_have_never_heard_two_peers` and `late_keys::so_do_three_whose_clocks_two_liars_bear_out`.

**Why it is open.** Each of the three hears two peers that agree with it, two that are far behind, and nothing from two. A correct replica hears the same when two liars
date blocks behind as a whole shard starts again, and there it must refuse. To count an unheard peer as bearing nothing out was tried for W10, and let those liars
commit an expired request. Nothing else has been tried. The rule stays, since without it one liar commits an expired request after any stall.

**The cure.** Put the clocks right. `tallyport status` shows the wrong ones.

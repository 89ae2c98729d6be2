# H54: a half-upgraded shard stalls on a proposal that was given up

**Found** by an independent test, by a language model, of the fix of [L27](bug-l27-a-given-up-proposal.md), which caused it. It is open.

**How it shows.** A shard that was left out of a give-up came back with four replicas of 0.2.0, and 0.2.0's command submitted the old proposal. It applied nowhere, but 26 of the next 30 transfers had no outcome in 15 s.
In a second run, a transfer committed a second after the four were upgraded. With two old replicas, or with nothing submitted, all was paid in time.

**Cause,** by reading. Each old leader keeps proposing the amendment, and the three new replicas give it no vote. So four of seven views are lost, and the [wait for a block](../crates/replica/src/pacemaker/waits.rs) doubles with every three.

**The way out.** Finish the upgrade. The fix of L27 stays, since without it the same steps split the network.

**An attempt.** A replica that had proof of the fence gave such a view up at once, as it does for an overdue block. In one run on real processes, all was then paid in time.
But the test below did not end in three minutes. Lost views may follow each other with no simulated time between them. That was not traced, so the change was not kept.

**Test.** `a_half_upgraded_shard_that_is_given_a_fenced_proposal_goes_on` is marked. Its four leaders propose as 0.2.0's do, but give the block no vote.

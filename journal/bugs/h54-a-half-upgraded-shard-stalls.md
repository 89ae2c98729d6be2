# H54: a half-upgraded shard stalled on a proposal that was given up

**Status.** Fixed. [The signing rule](../decisions/one-signature-a-round.md) has since removed its cause, and the fix below.

**Found** by an independent test, by a language model, of the fix of [L27](l27-a-given-up-proposal.md), which caused it.

**How it showed.** A shard that was left out of a give-up came back with four replicas of 0.2.0, and 0.2.0's command submitted the old proposal. It applied nowhere, but 26 of the next 30 transfers had no outcome in 15 s.
In a second run, a transfer committed a second after the four were upgraded. With two old replicas, or with nothing submitted, all was paid in time.

**Cause,** by reading. Each old leader keeps proposing the amendment, and the three new replicas give it no vote. So four of seven views are lost, and the [wait for a block](../../crates/replica/src/pacemaker/waits.rs) doubles with every three.

**Fix.** A replica that has proof of the fence gives such a view up at once, as it does for an invalid block. Three such votes make the old replicas give it up too. A view that takes no time lengthens no wait.

**A wrong test.** This fix was first dropped because its simulated test never ended. That test played the four old leaders as *liars*, which also vote down every correct leader's view. No shard survives four of those, and with the fix every view was lost in no simulated time.
In `a_half_upgraded_shard_that_is_given_a_fenced_proposal_goes_on` they now only add the amendment to their blocks. Its limits are the same, and it fails without the fix.

**Cost.** None. By reading, if only two upgraded replicas run beside four old ones, those views still wait for their timeout.

An independent test, by a language model, ran the script again beside replicas of 0.2.0, and all was paid. It read the replaced test, and found it as strict.

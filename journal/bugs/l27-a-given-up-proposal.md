# L27: a proposal that was given up applied on one shard

**Status.** Fixed, by [the signing rule](../decisions/one-signature-a-round.md). That replaced the first fix below, and narrows the second of the two promises at the end.

**Found** by an independent test, by a language model. It is fixed wherever the shard or the submitter can learn of the give-up. [The rest](#what-is-left) is open, and has a marked test.

**How it showed.** A signed proposal was given up `--without 1`, while shard 1 was down. Shard 1 came back, and someone submitted the old file. It applied there alone. Transfers between the shards aborted, one stayed half done, and `status` said "Up".

**Cause.** A fence that leaves a shard out stops heeding that shard, which is what makes the next round safe. But nothing told the shard. `submit` saw the fence on shard 0, and took it for one that was still under way. `status` compared no epochs.

**Fix.**

- Each replica of a fenced shard sends its header, which shows the fence, to one replica of every other shard, every 300 ms until the next epoch. A replica that has verified one neither proposes nor votes for that round's amendment, unless another shard has executed it.
- A shard that has started, or has had no final block for 5 s, listens for 1.5 s before it is the first to execute any amendment.
- `submit` refuses a proposal whose round any shard has fenced without another, by the live headers or those that its folder has kept.
- `submit` gives such a fence first to a left-out shard that has come back, and to the others only once that shows it.
- A shard that has executed the amendment answers a fenced one with its own header. The proof that it had passed on could be the left-out shard's, which the fenced one ignores. No test has this case.
- `status` exits 1, and names a shard that stays in an earlier epoch.

**Options that lost.** They were compared by reasoning.

| Option | Against |
|---|---|
| Pass on the signed fence, which the shard then executes | The ledger keeps a fence without its signatures, so a rolling restart would lose them. A header is always at hand |
| Only leaders refuse | One lying leader who holds the file splits the network |
| Ask every other shard before each amendment | One dead replica elsewhere makes a voter wait longer than its leader, which wastes views in ordinary running |
| Let the fenced shards follow after all, if round 1 is still unsigned | They cannot know that it is. It also changes what a block executes to, and so needs a format |

**Tests.** These failed before: `giving_up::a_proposal_that_was_given_up_without_a_shard_is_refused_when_that_is_back` and `status_is_up_only_while_all_shards_are_in_one_epoch`, on real processes.
In simulated time, `a_shard_that_is_back_hears_of_the_fence_that_left_it_out_before_it_amends` has a client and then two lying leaders push the old proposal, and `a_fence_that_leaves_a_shard_out_is_told_to_it_even_after_a_restart` has the other side. Each fails with its rule switched off.

**Cost.** Wire 8 has one more message, which 0.2.0 drops. For 1.5 s after its first final block, a replica gives no vote to an amendment that no shard has executed.

## What is left

The shard comes back while it can hear no fenced shard, and is given the old proposal from a folder that has not seen the fence, or by a lying leader. It then executes it, and the network is split until that shard is halted and resumed.
By reading, the same follows if it had executed the proposal just before its outage, and told nobody.
The marked test is `a_proposal_that_was_given_up_applies_nowhere_though_nobody_can_tell_of_that`.

No rule prevents that while two promises hold: a dead shard stops no amendment, and a lost shard stops no give-up. Take two shards with no link between them. One is given the proposal, and must execute it, since the other looks dead.
The other is given the fence and then the halt, and must execute them, for the same reason. Each sees just what it would if the other were lost.

One of the two promises could be narrowed. If an amendment and a fence each needed a certified yes from most shards, they would always meet in one. That is a second phase for every amendment, in a new format, and a network of two shards could no longer halt either.

**An independent test,** by a language model, paused three or all seven replicas of a shard that had been sent the proposal, gave it up without them, and woke them. In four runs it applied nowhere. A rolling restart from 0.2.0 under load, with a machine going back, a give-up and a change of seat, broke no promise. It found [L43](l43-a-plain-give-up-split-the-network.md).

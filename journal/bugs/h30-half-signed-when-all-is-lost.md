# H30. A half-signed proposal blocked the resume of every shard

**Status.** Fixed.

**Found** while the resume was built, and listed as a known issue of 0.2.0.

**How it showed.** Two of four members had signed a proposal when every shard was lost. They could not sign the resume until they had moved their records away by hand.
By reading, a signed give-up blocked it too, although `sign` advised one. So did a half-signed resume.

**Cause.** A member signs one amendment for each number and round, and only shards can [give a round up](../decisions/giving-up-a-proposal.md). With every shard lost, none can.

**Fix.** The fresh keys are the fence. A resume of every shard names new keys of five operators of each shard, and an operator who makes one gives its last key and log up.
No shard then has a quorum that could execute a rival. Members already compare those keys with the operators, so they need not see the loss itself.

| A key has signed, under one number | It may then sign |
|---|---|
| Any other amendment, or a fence | A resume of every shard, whether or not its round is proved to be open. `sign` names the amendment of that round which it overrules |
| A resume of every shard | Only another one, which shares no fresh key with it |

The rival may have been complete, and executed just before the loss. A folder that followed it [gives way to the resume](h57-an-abandoned-amendment.md). The second row keeps that safe: once a resume has its signatures, no ordinary rival can get its own.

**Options that lost.** They were compared by reasoning.

| Option | Against |
|---|---|
| Finish the other proposal, and give the resume the next number | It puts in force what the council had not agreed to, and fails if the votes are split |
| Give the resume the last of all rounds | A half-signed resume then blocks the next for good |
| Number its round by the date | Two resumes with the same keys could both pass, and part the machines |

We had rejected the chosen rule before, because "a member cannot see that the shards are lost". That overlooked the keys.

**Tests.** `a_half_signed_proposal_does_not_block_a_resume_of_every_shard`, `nor_does_a_give_up_that_no_shard_is_left_to_execute` and `only_a_resume_with_other_keys_replaces_a_resume_of_every_shard` failed before, the last already at the words of a refusal.
They replace the test of the way out by hand, and one which demanded that a signed give-up block the resume.

**Cost.** None in formats. A member who runs 0.2.0 still refuses.

**What is left.** A resume of every shard is in force by its signatures alone, so nobody can prove that a half-signed one will stay so. If old disks turn up after a third of the members have signed, the council must still resume, from a backup that has those disks' blocks. The runbook asks for that anyway.

An independent test, by a language model, did not split a network or make money, even with two fully signed resumes. It found [H65](h65-a-resume-under-a-used-number.md) and [H71](h71-two-resumes-of-one-rank.md).

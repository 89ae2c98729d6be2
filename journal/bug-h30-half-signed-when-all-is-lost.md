# H30. A half-signed proposal blocks the resume of every shard

**This is open.** It loses nothing, and [the runbook](../docs/runbook.md#a-shard-that-lost-all-seven-disks) has a way out by hand.
The marked test is `a_half_signed_proposal_does_not_block_a_resume_of_every_shard`, in [way_back.rs](../crates/cli/tests/end_to_end/archive/way_back.rs).

## The cause

A member signs one amendment for each number and round, and only shards can [give a round up](giving-up-a-proposal.md). With every shard lost, none can.

## The options

These were compared by reasoning, and none was built.

| Option | Against |
|---|---|
| Let members sign such a resume beside another amendment | A member is offline, and cannot see that the shards are lost. Whoever holds both proposals could split a running network |
| Finish the other proposal, and give the resume the next number | The verifier would take that. But it puts in force what the council had not agreed to, and fails if the votes are split between two proposals |
| Members set their record aside by hand | This is the way out. It has the first option's risk, but each member takes it knowingly |

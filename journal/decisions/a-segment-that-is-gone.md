# A learner does without a segment only if five peers have given it up too

**Topic.** The archive.

**Status.** In force.

**Decision.** A replica *gives up* a segment that its store denies or has spoiled, and that no peer gives it in a slow round. It then asks its peers whether they have too.
The segment is *gone* while five of the six say so. A learner is ready once it lacks only segments that are gone. The gauge and its alert still count them, and every round asks for them again.

**The problem.** [One lost segment ended all replacements](../bugs/h126-a-lost-segment-ended-replacements.md). But the replica that leaves may be the last holder of a segment, and no liar may have it dropped.

## Options

None but the last was built.

| Option | Against |
|---|---|
| A flag of `amend seat` | The council cannot tell a lost segment from one that liars withhold |
| Count the empty answers to a question for blocks | This was the first idea, and needs no new message. But a correct peer whose store is down answers so too |
| Add each peer's "archived below" to that | It tells only of the oldest loss |
| Each peer excuses what it lacks itself | Two liars and one correct peer would seat a learner that lacks what four others have |
| All six peers must agree | One silent replica blocks every replacement but its own |
| **Five say that they have given it up** | Needs a new message |

## Why liars gain nothing

A learner asks all six peers for the blocks first, so one correct holder that answers is enough. It cannot ask the replica whose seat it takes. But three of the five are correct, and each of them has asked that one too.
A store that fails denies nothing, so a replica gives up nothing during its store's outage.

A segment can still be left behind if its only holder is silent, or its store down, through a slow round of the learner and of three correct peers. If that holder stays in the shard, all fetch the segment when it is back.
If it is the one that leaves, its store still has the segment, which is why the runbook keeps that store.

**A trap.** A new store fetches segment 0 last once history is old enough to be pruned, and only after all others have been found. A segment that is gone must count as found there, or the learner of an old network would wait for segment 0 instead.

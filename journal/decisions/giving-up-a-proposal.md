# A council gives a proposal up by fencing every shard

**Topic.** Format 2.

**Decision.** A member signs one amendment for each number and round. The next round opens when every shard has certified that it will not take the last one's.
A cooperative's own change of key, and issuing money, are not amendments. [The protocol](../../docs/protocol.md#amendments) has the rules.

**Status.** In force, and [modelled](../../crates/protocol/tests/models/council.rs). A fence that leaves a dead shard out came [with resumes](a-resume-is-an-amendment.md).

**Key numbers.** With four members, one liar and three shards, the model has 26,971 states. It broke our first rule in eight steps.

## The problem

Amendments prove themselves, so that a dead shard stops none. Two with one number would split the network, so a member signs only one. But then two proposals that each have half
of the council stop all change for ever. And a half-signed one is not dead: a liar may hold the missing signature.

## The options

| Option | Against |
|---|---|
| Always finish what anyone has signed, and undo it next | Two at once are stuck |
| Members report what they have signed, and a proposal with few signatures is dead | That needs over 5f members. A council of four that splits in halves is stuck |
| Two phases, as in consensus | Every amendment takes two offline ceremonies |
| One shard orders amendments | It cannot amend itself when it is dead |
| The council's word that a round is over | The model: a hidden amendment reaches one shard, and the next round another |
| **Every shard's word** | Giving up needs every shard, or a resume of those that are dead |

## The wrong guess

Our first rule was that a fenced shard never takes the round's amendment. The model found a race: one shard executes the amendment while another executes the fence. The next round can then never open,
and the fenced shard can never follow. So a fence yields to another shard's header. That is safe, because such a shard has not fenced, and so the next round has not opened.

The mend had a hole of its own. A shard that seems dead is left out and resumed, and its lost header could still open a fence. So a fence names the shards that it leaves out, and their word no longer counts.
A review found a third: a shard that the hidden amendment itself adds has never fenced either. So only the previous directory's shards count.

## What is not an amendment

One sequence of numbers has room for one author. So what others must do at once stays out of it.

| Change | As an amendment | Instead |
|---|---|---|
| A cooperative replaces a stolen key | Races the council for a number | Its recovery key tells its own shard. So only that shard checks its signatures |
| The agent issues money | An epoch for each deposit | A request that the agent co-signs, within a limit that the council sets |
| A move succeeds or fails | A dead source would hold up every later number | Either shard may speak for the cooperative until the council records the outcome |

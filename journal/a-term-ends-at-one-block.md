# A term ends at one block, for seats, resumes and formats alike

**Decision.** When a shard's keys or format change, its run of Simplex ends at one block, and a new run begins there, in views of its own. Until that block is final, leaders may only propose it again.
The upgrade from format 1 ends the same way. [Format 2](format-2.md#terms) has the rules.

**Status.** Specified and [modelled](../crates/protocol/tests/models/terms.rs), and not built. The model checks safety. Whether a shard gets on, and how soon, is for the simulator.

**Key numbers.** Over five views with two liars, a change of seat has 4,718 states and an upgrade 110,914, and neither forks. Six broken twins do.

## The problem

A replica must be replaced while its shard serves. And a network that was stopped under load has unequal tips, and blocks that are final with their certificates on no disk.

## A seat

| Option | Safe | Against |
|---|---|---|
| Both keys count for the seat, and the engine never restarts | **No.** The model forks it | The old holder and two peers make one quorum with the liars, and the new holder and the other two another |
| The new key counts from a view that the amendment names | No, by the same quorums, if the amendment is not final by then | |
| Neither counts for a while | Yes | Two liars then stop the shard |
| A quorum of both memberships | Yes | A certificate can need six signatures |
| Empty blocks follow the last until one is final | Yes | The next term uses their heights again. A reader could be shown one as later than a commit |
| **Repeat the last block** | Yes | The engine restarts, which should cost about two views |

Two objections stood against restarting the engine. Its views would begin at 0, while leases and witnesses take them to rise: so each term has 2³⁶ views of its own, which is 136 years of blocks.
And a repeat's certificate is of another view than its header's, which no receipt can express: so it never leaves the shard, and the next term's first block proves the old ones.

Safety needs no limit of one seat at a time. So a resume, which changes all seven, is the same mechanism with the council's word for the block.

## The upgrade

| Option | Against |
|---|---|
| Drain the network first | It must work after a crash |
| Begin from the latest certificate on any disk | Loses a block whose certificate only a client has. The model shows it |
| A coordinator collects the logs, and chooses | Somebody must be trusted, and two liars can show it anything |
| The first block of format 2 is a child of any block of format 1 | Safe, but a state is converted for each candidate, and the chain must hold both kinds |
| **Repeat the parent, in the same run of Simplex** | A small loop that runs only the engine |

A repeat needs no execution, so a replica that lags can vote for it. Three correct replicas voted for the block itself, so they can replay it from their own disks, and vouch for the converted state. We thought that no
block of format 1 need then travel, but a replica that has restarted must be level with four peers before it votes at all.
**Format 1's state machine must be kept**, frozen, since a log has only inputs.

## What the model showed

It takes a whole view as one step, and works out which certificates the five correct seats can make beside the liars. That is sound because a vote depends only on its voter's own votes in that view, and on certificates existing.

| Twin | Harm |
|---|---|
| Both keys count | Two chains |
| The old keys go on after the last block | They finalize a rival of the next term's first block |
| A term begins at a block that is only notarized, for a seat or for the upgrade | That block's view is nullified too, and its rival becomes final |
| Any certificate ends format 1 | A later final block is lost |
| The upgrade drops the journal of votes | One replica votes twice in a view, which is a third fault |

## Traps for whoever builds it

- A newcomer that waits for its nonce needs five other votes, and two liars can withhold them. Its key has never voted, so its folder must begin with a whole log.
- If the old holder leaves as soon as *it* has the certificate, the four others cannot make one without the liars.

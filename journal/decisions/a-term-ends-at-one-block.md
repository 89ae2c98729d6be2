# A term ends at one block, for seats, resumes and formats alike

**Topic.** Format 2.

**Decision.** When a shard's keys or format change, its run of Simplex ends at one block, and a new run begins there, in views of its own. Until that block is final, leaders may only propose it again.
The upgrade from format 1 ends the same way. [Format 2](format-2.md#terms) has the rules.

**Status.** In force for [the upgrade](../../docs/protocol.md#the-upgrade-from-format-1). So are [changes of seat](replacing-a-replica.md). Both are [modelled](../../crates/protocol/tests/models/terms.rs). The model checks only safety. [A change of format](switching-a-format-on.md) ends a term as a change of seat does.

**Key numbers.** Over five views with two liars, a change of seat has 4,718 states and an upgrade 110,914, and neither forks. Six broken twins do.
A network of 2 shards that 0.1.0 left under load served again 1.8 to 2.9 s after its start, against 1.9 to 2.2 s for a plain restart.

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

A repeat needs no execution, so a replica that lags can vote for it. Three correct replicas voted for the block itself, so they can replay it from their own disks.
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

## What building the upgrade changed

| The specification said | What was built | Why |
|---|---|---|
| Our scheme adds the term's offset to the engine's views, and to the journal's names | The engine starts from a finalization of the last block in the term's first view. It has no signatures, and never leaves the engine. The first block has that view as its `parent_view` | With an offset, every reader of a vote needs to know the term: the gate, the watch for equivocation, and the lab's liars. This way none changed |
| A replica fetches format 1's blocks and snapshots in order to rejoin | It takes only its peers' latest certificate, and votes above that | A repeat needs no block. The blocks also served to show a replica its own lost votes, so each peer now sends the latest certificate that the asker signed |
| The others download the converted state whose digest three replicas name | They download format 1's state, which proves itself, and each converts it | One peer is enough. And a converted state lacks the decisions of the blocks that only the repeat made final, which the specification had overlooked |
| `tallyport upgrade` converts a folder | It writes two empty marks and a new `identity` | The log goes on, and the node passes over its older records. No step copies data, so none can be half done |

**The last blocks have no proof until format 2 has a block.** History takes no block without one. So the handover stays on disk until the first snapshot of format 2, and each start replays it.
Those decisions count as logged blocks when a replica is offered a snapshot, or liars could lead every correct replica over them.

Three of our own guesses were wrong:

- We first meant to begin a new log at the boundary. A latecomer without the state would then have had a whole, empty log, and no reason not to vote from genesis. The old log's last certificate gives it that reason.
- We thought that the `format-2` mark keeps older programs out. Release 0.1.0 reads no marks, and would have taken the new snapshot for damage. It does refuse another's `identity`, so format 2 hashes its identity differently.
- We meant to drop the log's writer between the two loops. A dropped write can still land, after the next replay has begun, so the writer now ends its writes first.

### Measured

Release 0.1.0 ran 2 shards of 7, with 12 callers at two gateways and a payroll of 45,000 lines under way. Its replicas were killed one by one, up to 30 ms apart. `tallyport upgrade` was started and killed four times, and then run to its end.
Every call was then repeated, and the payroll finished. Each call got its first id and outcome. The 13 balances that were checked were exact, and the audit and `archive verify --live` passed.

| Run | Accounts in each shard | Calls repeated | From `dev`'s start to `ready` | The same, for a later restart without markers |
|---|---|---|---|---|
| 1 | 2,000 | 994 | 2.39 s | 2.24 s |
| 2 | 2,000 | 1,388 | 2.68 s | 1.85 s |
| 3, resumed under format 1 first | 2,000 | 1,434 | 1.83 s | 2.10 s |
| 4 | 500,000 | 1,062 | 2.94 s | 2.04 s |

Each row is one run of a one-off script, with a test build, on four cores of a busy machine. In run 4, one replica took 0.92 s to end format 1, 0.27 s to load and convert the state, and 0.61 s to rejoin.

[The tests](../../crates/replica/tests/shard/upgrades/mod.rs) need no new fixture. The start of each of the fixture's logs is what an earlier power cut would have left, so they cut the logs just before a certificate is saved.

### What is left open

The store, other shards and clients are asked only when a replica rejoins format 2. With more than two rolled-back disks, a shard can therefore end format 1 too early, and then stalls until it is resumed.
Without the upgrade it would have stalled only until a good disk came back. To ask them sooner, the small loop would have to speak to all three.

## Traps for whoever builds it

- A newcomer that waits for its nonce needs five other votes, and two liars can withhold them. Its key has never voted, so its folder must begin with a whole log.
- If the old holder leaves as soon as *it* has the certificate, the four others cannot make one without the liars.

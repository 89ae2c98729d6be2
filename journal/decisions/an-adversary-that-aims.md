# Simulated liars collude, and the 10 s are checked during faults

**Topic.** Testing and measuring.

**Decision.** Lying replicas follow shared strategies, coordinated by a common seed and clock, and react to what they see. The
simulator works out from its own schedule of faults when the promise of an outcome within 10 s applies, and asks no replica
whether it is healthy.

**Status.** In force. Junk notices went [with notices](a-vote-on-each-transfer.md). Work has a cost in the simulator's later
[`overload` mode](allowances.md).

**Key numbers.** Ten thousand seeds had passed on code with two ways to halt a shard for good. The new simulator found those
halts in 30 of 200 seeds, and then a third bug in 10 of 30.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Notice*: an unsigned hint that let a credited
shard vote before it was asked, since removed. *Engine*: the consensus library, commonware's Simplex. *Storm*: a simulated run's
schedule of faults.

## The problem

Ten thousand seeds and every fault schedule passed on code with two ways to halt a shard for good.

| Why the halts were missed | Now |
|---|---|
| Each liar drew its own lies, and the first halt needs two that act alike | [Strategies](../../crates/lab/docs/attacks.md#liars-that-collude) that all follow together |
| The checker counted a killed replica as out until it voted again, so a replica that was locked out excused its shard | It is back when its process starts. In `colluders-and-restarts` it is never out |
| At most two clocks of a shard ran ahead, because more were known to stop it | Any machines share an error of 0.5 s to 500 years, either way |
| The 10 s began when the whole storm had ended, and no storm was longer than 14 s | They run whenever the shards involved have quorums. Some storms last a minute |

## How colluders agree

| Option | For | Against |
|---|---|---|
| One shared mind in memory | They could aim perfectly | Works only in the simulator |
| A side channel between liars | Works on real processes | Eighty more processes to connect, and a protocol to debug |
| **A seed, the date, and what both can see** | The same code everywhere | They can answer only what reaches both: nonces and plans |

No strategy votes twice. The engine ignores a replica that it has caught at that, so one such act would disarm a
liar for the rest of a run.

## What it found

On the code of `937e385`, which has both halts, the first version of this simulator found them in 30 of seeds 0 to 199.
Their traces show a date that stayed ahead in 23, and a replica that was kept out in 9; two have both.
On real processes, `tallyport-lab run --workload clearing --rate 1000 --seconds 40 --faults colluders-and-restarts` had 2,085
late transfers of 39,829. Both halts are now [planted bugs](../../testing/planted-bugs/README.md).
The planted halt that needs two liars survived the 64 fixed seeds as long as only some colluders answered a restart with `filibuster`.
Now all colluders do.

With those fixed, 500 seeds passed. The next bug came from asking how liars can make correct replicas lengthen their timeouts, while their shard
needs the liars' votes. Finding it took the strategy `stall`, and outages of a minute. With that strategy and such an outage in every seed, 10 of 30 seeds failed. With [waits bounded](waits-that-liars-cannot-grow.md), 1 of 70 still
failed, because liars had a second way to lengthen the waits. With that fixed, none did. The summary of a sweep now names its longest wait, so that a
near miss shows.

The simulator was itself wrong twice. It demanded a last commit under a vote deadline of 700 ms, which liars can use up by
moving block time. And it timed a replica's wait to rejoin by true time, although its timers may run 3% fast.

## What is excused

The four excuses in the first table were removed, and so were these gaps.

| Was left out | Now |
|---|---|
| A network that aborts or refuses everything keeps every promise | After the storm each cooperative must commit a payment to all the others |
| Restarts once the storm is over | Up to three, with the liars at work |
| Reads had no deadline | The same 10 s |
| Payrolls | Up to 1,000 legs, in a sixth of seeds |
| Account changes | Opened, frozen, thawed and closed while other shards pay them, in every seed |
| Snapshots of several chunks | 50,000 accounts a cooperative, in a twelfth of seeds |
| A killed replica's peers never saw its links close | They do |
| Liars had the same links as everyone | Colluders have the quickest links |

The next table has what the simulator (S) and the checker (C) still excuse. The promise is an outcome within 10 s once every involved shard
has five correct, connected replicas. Before that, a transfer may be delayed or refused.

| | Excused | Why |
|---|---|---|
| S, C | The 10 s begin again when a quorum comes back | The promise counts from then. `colluders-and-restarts` does not use this |
| S | A link that loses or delays frames, and a disk that is slow or failing, count against a quorum | Such a replica is not connected. No protocol can bound its time without a bound on theirs |
| S | So does a failing store, where history is short, for a request that was settled before its 10 s began | It has had its outcome, and the proof may be only there |
| S | So does a replica or client while its clock is wrong | It is not correct. Safety is checked throughout, and the 10 s hold from the moment that it is right |
| S, C | A replica that lost its disk counts as faulty until it votes again | It has forgotten what it promised. It must still vote again, in 10 s (S) or 30 s (C) |
| S | One whose disk was rolled back may contradict its old votes | It is one of the shard's two faults. No fork is excused |
| S | A request that a wrong clock dated ahead has its 10 s from 10 s before that date. One that is further off is left unknown | Its client is not correct, and a shard cannot remember ids from any future. It must still be applied wholly or not at all |
| S | "Never decided, and never will be" in place of an abort, for an id that was born old or was rightly forgotten before it was first sent, or with `outage_grace_ms` at 0 | A quorum says so, and the simulator checks that it is true. Memory for ids is bounded |
| S, C | A refusal or a `shard_unavailable` where there may be no room: under tiny limits (S), or without `--has-room` (C) | Every queue has a bound. A run reports them as failed. [With room they are violations](checks-without-excuses.md) |
| S, C | A `shard_unavailable` for 5 s after a quorum is back | It is an outcome within the 10 s, and home cannot know at once |
| S | A gateway's 10 s begin again when it has been killed, or its clock has been wrong | It was not a correct client |
| S | They begin for a transfer with co-payers when the gateway that has their signatures is well, or when the key expires | Nothing could be submitted before |
| S | Under tiny limits they begin later for an undecided key that is refused, but only while the gateway is ending others | It had no room |
| S | A frozen account may be paid until the payer's shard has been told | It is [how a standing vote works](standing-votes.md). A payment that asks for the full vote must fail at once |
| C | `expired` is never called false | A history has no expiry dates. The simulator checks it |
| S | The last payment stays at home under a vote deadline below the usual 5 s | Liars may move block time by 2.5 s |
| C | A cooperative that floods has no deadline during its flood | The promise would otherwise need unbounded memory. Every other cooperative keeps it |
| C | The 10 s begin again with a new gateway, if the only one was stopped within them | The cooperative had no client |
| C | "Never paid" in place of an abort, within the same 10 s, for a key that is over 50 s old | Memory for ids is bounded. It must have no other outcome, and move nothing |
| C | A read has no deadline | None is promised |
| C | A search among unknown outcomes gives up after 20 million steps | It is subset sum. With quorums, an unknown outcome is a violation already |

The simulator still replaces TCP and the file system, and charges nothing for CPU time. So it has no floods or
full blocks, and its blocks come every 100 to 180 ms. The lab's runs on real processes cover those.

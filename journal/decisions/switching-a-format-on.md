# A version is installed first, and its format switched on later

**Topic.** The archive.

**Decision.** A program knows a range of formats and of wires. It runs the format that its epoch names, so installing it changes no byte, and can be undone.
An amendment then ends every shard's [term](a-term-ends-at-one-block.md), and the next block converts the state. A *trial format* tests all of this with real processes.

**Status.** In force. [Format 3](format-3-is-a-superset.md) is the first real one, so the trial format is now 4, and adds no state. The simulator crosses that switch.

**Key numbers.** In the test, 2 shards made about 10,000 transfers during the whole upgrade. None failed, and no call to a gateway took over 0.51 s. Nothing was measured at full size.

## The problem

The way from format 1 to 2 pauses the network, and has no way back. A program had one format and one wire, as constants, and nothing showed what a replica ran.
The check that stops a slice of format 1 from making money compared its header with that constant. With a range in its place, a liar could have had format 2's bytes read as format 3's.
So that check, and what a tag covers, now go by the format of the slice's own epoch.

## Who says that all are ready

| Option | Verdict |
|---|---|
| Replicas put their ranges in blocks, and the ledger refuses the amendment | Shards would judge one amendment differently, which splits the network. One liar could veto it for ever |
| Each replica votes for the amendment only if it knows the format | One ready shard executes it anyway, and the others are then cut off from it with no message that says why |
| **The command asks every replica** | Chosen. It asks before anyone signs, and again before it submits, since a machine may have gone back between the two |

The ledger checks only that the format is the next one. So a council that goes round the command can stop the network until the version is installed.
`--leave-behind` names at most two replicas of a shard, because a dead or lying replica must not hold an upgrade up.

## Where the state is converted

The upgrade from format 1 converts between two loops, with a handover file and blocks that wait for their proof. We expected to need part of that, and needed none.
Converting is the first step of the new term's first block. Its header certifies the result, so replay, catching up and rebuilding cross the boundary like any block.
The price is that each candidate for that block converts again, within a leader's turn. The trial's conversion only rehashes the batches in flight. One that rewrites every account would have to spread itself over blocks.

A replica that is left behind stops as soon as any shard is proved to have executed the amendment. It could first help its own shard to end the term, but it counts as a fault from then on anyway.

## How a test gets a later version

| Option | Verdict |
|---|---|
| A second build with a feature | Builds every crate twice |
| The lab's binary plays the later version | It runs only replicas. The supervisor, the gateway, `audit` and `archive` would go untested, and the one bug was among those |
| A hidden flag or variable | It would be in what is shipped |
| **A feature that only dev-dependencies ask for, and a file that switches it on** | Chosen. `cargo build` and every release build lack it, and one test build plays both versions |

The trial format adds one certified field, which ends each snapshot. It starts each stream's chain again, and names itself in headers, tags, segments and marks.
It does not change how a message, a block or a proof is encoded, and its wire 8 has the bytes of wire 7. So a link does not yet tell its owner which wire to speak: the first wire that differs must add that.

## What the test found

`deploy restart` leaves the supervisor running, as the old version. That checked a folder's format before each start, so after the switch it would never have restarted a crashed replica, on any machine.
Nothing showed it until a replica ended. Our first test stopped whole machines, which hid it. Now the replica that is started judges the format.
An old supervisor still reads the manifest, so a new kind of amendment needs it restarted.

An old `audit` would have taken each new snapshot for a lie, shunned all seven replicas, and reported an outage. It now names the format.

## Measured

[The test](../../crates/cli/tests/end_to_end/rolling_upgrade.rs) runs 2 shards on 8 machines, with a test build. 32 senders and two gateways pay throughout, and only one gateway is ever upgraded.

| Run | Commits of the senders | At gateways | Failed | The longest call to a gateway | The test |
|---|---|---|---|---|---|
| 1 | 7,608 | 420 | 0 | 352 ms | Failed near its end, since it did not expect the gateways' entries |
| 2 | | | At least 1 | | Failed after 368 s. A gateway was "short of CPU", and two replicas led no block in 20 s |
| 3 | 8,654 | 480 | 0 | 345 ms | Failed near its end, since it did not expect the deployment guide's transfer |
| 4 | 9,555 | 543 | 0 | 509 ms | Passed |
| 5 | 9,674 | 551 | 0 | 397 ms | Passed |

The machine had 32 cores and a load of 60 to 170. Run 2 had the lowest priority, beside other networks' measurements. Runs 3 to 5 had the usual one.

The simulator does not change formats, so no liar or power cut has met this boundary, other than as a change of seat.

# H31. Replicas that have missed two changes of seat may never catch up

**Status.** Fixed.

**Found by** the simulator: `tallyport-lab sim --amendments --seed 944417` fails at `ea61109e`.

| Simulated time | Shard 0 |
|---|---|
| 4.3 to 7.2 s | It is paused, while the other shards execute changes of its seats |
| 7.4 and 7.6 s | Heights 23 and 25 each end a term. Seats 6 and 5 go to nominees that are still at height 21, like replica 2 |
| 9.2 s | All of its machines lose power |
| From 11.7 s | Four replicas vote. At 30 s the other three are still asking for blocks and for snapshots, and peers are still sending both |
| 81 s | The run is ended, with no block after height 25 |

No check of safety failed.

## The cause

A replica that catches up refuses a certificate with three retired signers, and it counts them by the latest epoch that it has heard of.
The other shards had reached epoch 7, which retires seats 3 to 6, while shard 0 had only begun epoch 4. So the shard's true tip counted as forgeable, and no later block could be made without the replicas that refused it.

It takes three changes of one shard's seats beyond that shard's last final block.

## The fix

No shard is [the first to execute a change of seat](../../crates/replica/src/mempool/seating.rs) until the seat's shard has a final block in its latest term. Voters hold leaders to that, so neither a council nor two liars can get round it.
A voter knows of such a block from a delivery in its final state, or else asks that shard for a certificate, with the new message `WantTerm`. A shard's tip therefore has at most two retired signers: one from a pending change, and one if a power cut took the latest term's only certificate.
What a replica believes is as before, so retired keys gain nothing. The same rule, with a pause, ends [T32](t32-seats-in-a-row.md). `tallyport amend` had a guard of this kind, which was deleted, and [had to come back](h73-seats-during-the-upgrade.md).

| Option, not built | Against |
|---|---|
| Believe a header that three present holders have sent, as a client does | In this seed only two present holders had it |
| Count retired signers by the replica's own term | An empty disk is in the first term, so five retired keys could give it any state |
| Count a key as in force while five holders of each later term say that they have not begun it | It seems safe, but needs fresh answers, and links to holders in between, which nobody has if one seat changes twice. And a shard that is seven terms behind would still keep its streams waiting for over 10 s |
| Let only the seat's own shard go first | One amendment may change seats of several shards |

**Test.** The marked seed had come to pass by luck. `a_stalled_shard_goes_on_though_the_council_has_passed_three_changes_of_its_seats` is a script, and halted without the fix. It passed when the refusal of retired signers was switched off instead, which confirms the cause.
`a_second_change_of_seat_waits_for_a_final_block_of_the_first_ones_term` adds a lying leader and false certificates.

**Cost.** A second change of a stalled shard's seat waits in the other shards, and holds its number until that shard runs or the council gives the round up. A shard whose replicas are nearly all of 0.2.0 does not keep the rule, and drops `WantTerm` as malformed.
A shard that 0.2.0 has already halted this way still needs a resume.

The same refusal kept a resumed shard's empty replicas from taking the backup's state, all of whose signers are retired. The block that a resume names is now exempt.

An independent test, by a language model, submitted changes of a stalled shard's seats beside replicas of 0.2.0, and found [H73](h73-seats-during-the-upgrade.md). The planted bug `seat-a-stalled-shard-again` failed its test.

# N17: a payer is shown debited while the payee's shard is down

**Found by** an independent review of the promises, by a language model. The requirements say that a transfer "may be delayed or refused, never half-done".

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model). One attempt narrowed it and was not kept. No protocol can end it.

**How it shows.** Home commits a transfer, and the payee's shard loses its quorum before it applies the credit. The payer's certified balance is then lower, and the payee's is not higher, for the whole outage.
Nobody is told that the transfer is committed. The gateway and the command call it in flight, the audit counts its money, and it completes when the shard is back.

**Attempt: no standing votes.** Home then holds the debit, and commits only after the payee's shard has said yes to this very transfer. One shard of eight is down for 20 s, in simulated time:

    tallyport-lab latency --shards 8 --cooperatives 80 --run-up 1 --rate 1000 --seconds 36 --faults shard-outage --seed N --set standing_vote_ms=0

| Seeds 7001, 7002, 7003 | Standing votes | None |
|---|---:|---:|
| Transfers with a healthy home that wait out the outage | 62, 74, 104 | 10, 8, 6 |
| Cross-shard median, ms | 140, 140, 141 | 258, 259, 259 |
| p99 of transfers that avoid the shard, ms | 167, 168, 167 | 284, 284, 283 |

What is left had its yes just before the outage. So the attempt makes every cross-shard transfer 85% slower, and leaves the bug in every outage. A network that wants that trade can plan `standing_vote_ms = 0`, and a payer can ask for `full_vote`.

**Why nothing ends it.** Two shards make blocks apart, and neither can know that the other's next block will come. So one of them shows the transfer first, and the other can stop at that instant.
The first cannot take it back either, since it cannot tell a shard that has stopped from one that has applied the transfer and is cut off. All that a protocol chooses is which side goes first:

| First | An outage of the other then shows | |
|---|---|---|
| The payer's shard | A debit without its credit | In force. The balances never add up to more than there is |
| The payee's shard, while the payer's money stays held | A credit that can be spent, without its debit | Not built. Certified balances would add up to more than there is. It also takes a new format |
| The payer's shard, but it calls the money held until the credit is acknowledged | The same as the row above, once the acknowledgement is what the outage stops | Not built |

**Test.** `gateway::in_flight::no_payer_is_shown_debited_while_the_payees_shard_is_down` is marked. The first test in that file shows that such a transfer completes.

**A further attempt, with format 4.** A new format would allow the second or third row, or a balance that counts unacknowledged debits as still there. Each was worked through, and each only moves the gap.
Take the last message that either shard needs before it shows the transfer. Its sender cannot tell a run in which that message is lost from one in which it arrives, so it shows the same in both. The receiver shows different things in the two, so in one of them the shards disagree for as long as the cut lasts.
If no shard needs any message, the payee is credited without a payment. So no rule was added.

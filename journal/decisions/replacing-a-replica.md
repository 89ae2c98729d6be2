# A nominee is a guest of its seat, and retired keys are taken to be stolen

**Topic.** Format 2.

**Decision.** A replacement takes two amendments. The nominee follows as a *guest* of the seat, and then [a term ends](a-term-ends-at-one-block.md).
Nobody who has heard of a retirement acts on a certificate that retired keys and two liars could have made.

**Status.** In force. [The runbook](../../docs/runbook.md#replacing-a-replica) has the steps, and [the protocol](../../docs/protocol.md#a-replaced-replica) the rules.

**Key numbers.** `replace-replica` took 1.2 to 2.3 s for four seats at once, under load and failing leaders. Over 28 replacements in 40 s no transfer failed, and the p99 was 266 to 380 ms, against 230 ms with failing leaders alone.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a nominee called on a link? | Its seat's index plus 7. The node lets through only what catching up needs | A client with more rights: catching up would have been written twice. The seat's own name: its messages could pass for votes |
| How is a last block proved after a repeat? | It stays a candidate, and the next term's first final block applies it | Applying it at once, as the upgrade does. Snapshots, reads and history would all need a state without a certificate |
| May a last block have other inputs? | Yes. The specification said no, but nothing depends on that once the block stays a candidate | |
| How do two ends meet if one expects a retired key? | After a failed handshake they exchange amendments, without keys | Dialling old holders too: they stop. The price is that amendments are as public as the port |
| When does a client doubt a certificate? | When one of its signers is retired. It then needs three present replicas to send the same header, which triples the reads of that history | Waiting for three retired signers, as we first did: see [the review](#what-a-review-found). Walking the chain of blocks needs the auditor's rights |
| Who judges that a nominee is level? | Its peers say so, and `seat` waits for three of them | A rule of the ledger: shards would disagree on whether the amendment applies |

## What we got wrong

- Without help, only 1 of 156 simulated terms ended by a repeat. The simulator now drops the finalize votes of every other last block.
- Clients shunned correct replicas whose proofs were of an epoch that they had missed. A new epoch now pardons everyone.
- A client's verifier swaps a certificate for one of the same header that it has checked before. So the signers must be counted after that.
- A client looked elsewhere only when all seven links had failed. But a retired liar goes on answering.

## What a review found

Each has a test that failed before its fix.

| Who | Could | Cause |
|---|---|---|
| One liar with five retired keys | Stop every replica of a shard for good | A client's rival header was held to the present term, but a peer's rival chain was not |
| Two liars with one retired key | Make a client believe a block that was given up | We took one correct signer for proof. But a vote to finalize says only that the block is notarized, and two correct replicas may cast one in a view that is nullified |
| One liar with five retired keys | Give a replica that catches up any state | Chains, snapshots and finalizations were checked only by the keys of their own term |
| A coordinator with five retired keys | Show members a fence that a shard never executed, and so get two amendments under one number | The header could be of any epoch |
| A replica with five retired keys | Show clients a false fork | Signers were counted by the header's epoch, and checked by its view's |
| The thief of a cooperative's first key | Sign again, once the council replaced only the recovery key | That voids the rekeys. Members now refuse a signing key that the cooperative has had |

## Measured

`tallyport-lab run --workload clearing --rate 2000 --seconds 40 --shards 6 --follow-feeds`, once each, with a test build on a busy machine of 32 cores. Neither run had a violation or an unknown outcome.

| `--faults` | Replicas replaced | p50 | p99 | Longest | Replicas' CPU for a transfer |
|---|---|---|---|---|---|
| `leader-churn` | 0 | 28 ms | 211 ms | 479 ms | 2,712 µs |
| `amendments` | 28 | 28 ms | 530 ms | 976 ms | 2,673 µs |

In two logs that we read, the next term had a final block 8 and 26 ms after it began.

The pause came after that. A newcomer [knows the age of no earlier view](../../crates/replica/src/pacemaker/view_ages.rs), so it refused each block that used an older lease. With two peers down, each refusal cost 170 to 310 ms.
Leaders now use no lease from before their term. These are alternate runs of the same command, with 26 to 32 cores busy and at most 0.1 stolen:

| Pair | p99 before | After | Refused blocks before | After | Blocks a second before | After |
|---|---|---|---|---|---|---|
| 1 | 769 ms | 346 ms | 104 | 31 | 26 | 37 |
| 2 | 359 ms | 380 ms | 89 | 27 | 51 | 40 |
| 3 | 883 ms | 266 ms | 131 | 15 | 46 | 52 |

The machine's load varied, so the counts say more than the times. `leader-churn` had 230 ms and 3 refusals after the third pair. The other refusals were not traced.
The first two pairs used an older lab, which got no final balances, so only the third was fully checked.

## What is left open

- A replica that is offered a snapshot relies on three peers having logged a block. One of those may have been retired since.
- A replica that lags needs the leaving key's certificates, so it takes those with one or two retired signers. Two liars can so give it a block that was given up. It [gives that up in turn](../bugs/h42-misled-by-a-retired-key.md) once it sees a later term.
- The engine of a replica that was paused while three seats changed still counts their keys, until it learns that its term is over.
- A shard that has not heard of another's change of seat may take a slice under the retired keys.
- Retired keys can forge the credit that a return names. The return still pays only its signer's own money.
- A program that has not heard of a retirement trusts the old keys. If the network began without a council, five retired keys of every shard can even show it another first council.
- The history refutes no certificate of absence or lapse.
- A nominee talks only to its six peers. If all are replaced while it is down, it needs a later manifest.
- In `--faults amendments` only the two newcomers change keys or are issued money. The council checks their balances itself.

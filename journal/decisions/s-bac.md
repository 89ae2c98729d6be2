# One shard decides, on numbered streams, which closes the replay attacks on S-BAC

**Topic.** Committing across shards.

**Decision.** A transfer across shards is a two-phase commit with one coordinator, the payer's shard. Each attempt has a number
that is never used again, and each pair of shards takes messages once and in order. That closes the published replay attacks on
S-BAC, Chainspace's atomic commit.

**Status.** In force. A shard that is only credited now [votes in advance](standing-votes.md), so most transfers take two blocks
and not the four counted below.

**Key numbers.** Estimated on paper with 50 ms blocks, one coordinator costs a p99 of 223 ms, against 128 ms for all-to-all
votes. In return the coordinator can safely abort after 5 s.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit.

## What S-BAC is

S-BAC is Chainspace's atomic commit. It is two-phase commit in which each participant is a BFT
shard. The client sends a transaction to every shard that has one of its inputs. Each orders it,
locks those inputs, and sends the others a certified yes or no. Each then works out the decision for
itself from the votes that it holds, and consumes or unlocks its inputs. A shard that has only outputs
does not vote: it creates them when it is shown the acceptance.

## Its flaws

Sonnino, Bano, Al-Bassam and Danezis ([arXiv 1901.11218](https://arxiv.org/abs/1901.11218)) showed that
someone with nothing but access to the network can double-spend or lock objects, with every replica
honest, and that mere delay can do much the same. The attacker makes a transaction fail once, records
the genuine votes, and plays them when it is tried again. They repair it in a protocol called Byzcuit.

| Flaw | What it allows | What closes it here |
|---|---|---|
| A vote names the transaction, not the attempt. | An old no aborts a valid transfer; an old yes covers a fresh no. | **Tickets.** Home starts an id once and numbers that attempt. Votes and decisions name the number, which never comes round again. |
| Every shard tallies for itself. | Shards shown different genuine votes decide differently. | **Home decides.** The shard of the first debit is the only one that tallies or times out. A shard that voted yes waits. |
| A shard with only outputs keeps no state about the transaction. | Each replay of a commit mints the outputs again. | **Streams.** Each pair of shards has numbered batches, chained by hash under the sender's certified header, and the receiver takes only the next. Credit-only shards vote too, and a commit uses up their promise. |
| In the client-led variant (OmniLedger's Atomix) the client carries the decision. | It shows commit to one shard and abort to another, or leaves with funds locked. | The client only submits. Home's stream carries the one decision, and home aborts after 5 s. |
| Once sequence numbers are added, they can be driven to overflow. | Old messages become fresh again. | No input sets a counter. Each is 64 bits and moves by one. |

## What we chose, and its price

Byzcuit keeps a sequence number on every object, and gives output-only shards dummy objects so that
they have one too. We took its single transaction manager, and put freshness on the channel instead:
one counter per pair of shards covers every kind of message, and costs nothing per account.

Deciding at home takes four blocks in a row where all-to-all votes take two. On paper, before the
first commit (40 shards, 50,000 transfers/s, no queueing), p99 with 50 ms blocks was 223 ms against
128 ms, and 178 ms if all shards prepared at once. We accept the longer wait because with one decider a timeout is
safe, so a dead shard cannot strand the money of a payer on the home shard. What remains is that a
stalled home keeps its co-payers' amounts held until it returns.

We have no locks either, since [they starved a hot account in Hyperscale](hyperscale.md). [crates/lab/docs/attacks.md](../../crates/lab/docs/attacks.md)
names the test of each attack.

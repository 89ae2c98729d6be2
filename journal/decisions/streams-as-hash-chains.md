# Streams are hash chains, and a slice repeats all that is unacknowledged

**Topic.** Committing across shards.

**Decision.** The messages from one shard to another form a hash chain, whose head is in every header of the sender. Any later
certificate therefore proves every earlier batch of messages, and each packet repeats all batches that are unacknowledged.

**Status.** In force, with two additions: a slice [has a window](overload.md#the-busiest-shard), and an overdue batch
[is repeated on a timer](streams-among-liars.md).

**Key numbers.** A block checks one certificate for each sending shard, however far behind it is. A proof costs 32 bytes for
each batch between it and the chain's head, and a batch is sent about three times. The other options were compared on paper
only.

**Words.** *Slice*: messages from one shard to another, with their certificate.

## The problem

The starting design put each block's outgoing messages under that block's header. A
receiver that is *n* blocks behind then checks *n* certificates. The sender must keep every header and
certificate until it is acknowledged, although certificates differ between replicas and so cannot be
part of the state; a replica restored from a snapshot would have the messages and no proof of them.
Blocks that are final only through a descendant need header chains as well. All of this was visible on
paper, so only one side was built.

## Options

1. A root per block, as above.
2. A Merkle mountain range per stream. Any header proves any batch, in logarithmic space, but the
   sender keeps inner nodes and the proof logic is the largest of the three.
3. A hash chain per stream, whose head is in every header. Any later header proves any batch, at 32
   bytes for each batch between it and the head.

**Chosen: 3.** The distance to the head is nearly always zero, and is bounded by the stream's limit.
What follows from it:

- A block checks one certificate per source, however far behind it is.
- The proof is made from the state and the latest certificate alone.
- The newest slice makes every older one needless. So each slice simply carries all that is
  unacknowledged, and a lost one is repaired by the next, with no timer. The price is that a batch is
  sent about three times, and a batch of six messages is smaller than its proof.
- The acknowledgement is in the same leaf as the head, so it costs nothing.

Proofs are not part of a block's digest and are not logged. Once a quorum has voted, its votes vouch
for them.

## A wrong first guess

At first the audit was to add up what each shard had *applied* from each stream.
That sum balances even if a commit is applied twice, since the error appears on both sides. Now each
batch carries the sender's running total, and the receiver copies it.

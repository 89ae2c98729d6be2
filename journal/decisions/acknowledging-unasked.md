# A shard with nothing to send acknowledges messages unasked

**Topic.** Committing across shards.

**Decision.** A shard that takes another's messages, and has sent that shard nothing for four block intervals, sends a bare
acknowledgement at once. A busy pair of shards still piggybacks its acknowledgements. The change is `efe8b87`.

**Status.** In force. Acknowledging unasked for every pair [had lost earlier](just-in-time.md#wrong-guesses).

**Key numbers.** In the simulator, at 500 transfers a second on 40 shards, replicas check two fifths fewer signatures and send a
third to three fifths fewer slices. p99 is unchanged, and so is nearly everything at 50,000 a second.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Tag*: a MAC authenticator that stands in for a
signature.

## The problem

An acknowledgement rode on the next slice in the other direction. In a quiet network there is none, so the sender repeated its slice after four blocks,
and the answer had no tags. All seven replicas then checked its five signatures.

## What changed

Now a shard that has sent the source nothing for four intervals
acknowledges in the block that takes the batch. A busy pair still waits for the ride, or it would send nearly half as many slices again.

    tallyport-lab latency --shards 40 --cooperatives 400 --accounts-per-cooperative 1000 --round-trip-ms MS --rate RATE ...

| Round trip, ms | Transfers a second | Slices a second, those passed on included | Signatures checked a second | p99, ms |
|---:|---:|---|---|---|
| 0 | 500 | 3,998, and now 2,689 | 72,322, and now 42,244 | 221, and now 221 |
| 20 | 500 | 7,371, and now 2,874 | 72,369, and now 39,551 | 281, and now 281 |
| 20 | 50,000 | 17,126, and now 17,447 | 98,826, and now 97,416 | 168, and now 168 |

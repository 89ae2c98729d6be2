# A stream is repeated to a random replica once its oldest batch is overdue

**Topic.** Committing across shards.

**Decision.** When a batch of messages to another shard has waited twice the usual time for its acknowledgement, it is sent to a
replica of that shard chosen at random. If nothing at all was acknowledged in that time, it also goes to that shard's likely
proposer. New batches renew neither wait, so liars cannot put the repeat off.

**Status.** In force. Early votes, which exposed the flaw in acknowledgements, were removed. A quiet shard now also
[acknowledges unasked](acknowledging-unasked.md).
Five replicas now also [copy a silent stream](../bugs/t4-dropped-slices.md).

**Key numbers.** Before, two liars kept a commit from arriving for over 30 s. The rule adds no slices on one site, and takes
them from 67,250 to 68,900 in a simulated run with sites 20 ms apart.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Early vote*: a vote on an unsigned hint, ahead
of the prepare, since removed.

## The problem

A slice with a new batch went to one replica, the receiver's likely next proposer. Only a stream that had fallen idle was repeated at random.
Liars control both conditions. A header that is dated ahead fixes the guess on the second liar, and one hostile transfer in each of the
first liar's blocks keeps the stream from falling idle. In `crates/replica/tests/shard/streams.rs` a commit had not arrived after 30 s.

Acknowledgements had the same flaw. Only a slice with nothing new was answered with an acknowledgement, so a stream of early votes, which need no answer, was
never acknowledged, and its healthy receiver was called unavailable.

## Options

The three that lost were not built.

| Option | Why not |
|---|---|
| Send every slice to three replicas, of which one is correct. | It triples the cost that [one copy](cost-of-a-block.md) saved. |
| Send three copies when overdue. | A shard that is restarting, or behind, gets three times the slices from all the others when it can least afford them. |
| Renew the wait with every acknowledgement. | Liars can take one batch a turn, while the stream grows by more. |
| **One copy at random when overdue, and two copies when nothing moves.** | Chosen. |

Two different replicas include a correct one at least five times in six, and twenty times in 21 if the liars do not steer the guess.
A shard that is behind still acknowledges something, and so gets one copy, as before.

A receiver now also answers a slice that repeats four batches which it has taken, unless slices of its own are under way to carry the
acknowledgement.

## The cost

    tallyport-lab latency --shards 40 --cooperatives 400 --accounts-per-cooperative 100 --round-trip-ms MS --rate RATE --seconds T

A counter, added for the purpose, gave the slices that were sent or passed on, bare acknowledgements included, to the nearest 50.

| Round trip, ms | Transfers a second | Seconds | Slices before | Slices after |
|---|---|---|---|---|
| 0 | 20,000 | 3 | 56,600 | 56,600 |
| 0 | 3,000 | 4 | 27,450 | 27,450 |
| 20 | 20,000 | 3 | 67,250 | 68,900 |

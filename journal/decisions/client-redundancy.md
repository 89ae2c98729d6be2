# The client follows two replicas and sends to two

**Topic.** Gateways and clients.

**Decision.** A client sends each request to the next two proposers of the payer's shard, and subscribes to, or *follows*, two
replicas of every shard for decisions. It replaces a followed replica that falls behind the others.

**Status.** In force, but for [gateways](only-home.md). It holds for the auditor, and for a client whose cooperatives are on several shards. A gateway
[talks only to its own shard](only-home.md), and sends [one frame for each block](just-in-time.md).

**Key numbers.** With two bad replicas in seven, one replica chosen blindly is bad 29% of the time, and two are both bad 4.8% of
the time. These figures are counted, and not measured.

## The problem

The number that matters is p99 while replicas are paused, killed or lying. A client needs a replica
twice: to get a request into a block, and to hear of the decision, from every shard involved. A
paused or lying replica keeps its connection open, so the client learns of the failure only by
waiting. That wait cannot be much shorter than a healthy transfer, or every transfer is retried.

So p99 stays healthy only if fewer than 1% of transfers ever wait for a timer. Count them with two
bad replicas in seven, chosen without regard to the client:

| Replicas used for one step | Chance that all of them are bad | Copies of the traffic |
|---|---|---|
| 1 | 2/7, or 29% | 1 |
| 2 | 1/21, or 4.8% | 2 |
| 3 | none | 3 |
| 7 | none | 7 |

With one bad replica in a shard, two are always enough. These figures are counted, not measured:
the alternatives have not been run against each other under faults.

## The options

**One replica, and a timer.** Cheapest, but each failure puts a timer into every transfer that
touches the failed replica until it is noticed, and a four-shard transfer has five chances to.

**All seven, or f + 1.** No timer is ever needed, but the copies are paid for all the time, and
packets are the system's costliest resource. A third copy also buys less than the table says, because
the choice is not made afresh and blindly each time.

**Two, chosen with what the client knows.** This is what was built.

- *Following is sticky, and heals.* When any replica is first with a decision, the followed ones
  owe it too, and one that has owed it for 250 ms is replaced. So the 1-in-21 chance of two bad replicas is paid once per failure, not
  per transfer, and the client settles on two correct replicas. Silence alone would not do as the
  sign, since a replica with nothing for this client is rightly silent. Nor would a height, which a
  liar can claim in a message that nobody needs to verify.
- *Requests go to the next two proposers.* If the first fails, the request is already at the replica
  that takes over. That copy has a block to spare, so it waits for a frame that is going there
  anyway, or for half a block. The header's `absent` mask and closed links take known failures out of the
  guess, and a wrong guess costs one hop. What is left is two live liars that lead one after the
  other and swallow requests; that does cost a timer.
- *Reads go to one.* A read takes a round trip and no block, so its timer can be short: a second
  replica is asked after 100 ms.

## Retries

An overdue request goes to one more replica, then another, backing off to a second. Alone, that
would send a stalled shard its whole backlog every second, just when it can least use it. So a
shard that delivers nothing gets each request once more and then only probes.

The first version called a shard stalled after one second, the same as the longest interval between
retries. A backlog that fell due all at once then drained only at the pace of the probes, for the
shard counted as stalled again by the next round. The test
`a_stalled_shard_is_only_probed_and_gets_its_whole_backlog_when_it_returns` caught it. The limit is
now two seconds.

## What would change the choice

If the `liars` schedule shows p99 following the retry timer, send to three proposers, which no two
liars can cover.

## Two followed liars that were never replaced

One run of `liars` at full size had 35 refusals a second and waits of 5 s from start to end. Its seed did not repeat it, and we first
blamed [the client's queue](a-queue-in-the-client.md). But only transfers across shards were slow, about as many as one client sends to one
shard, and one cooperative's p99 was 3,024 ms, which is when a client asks another replica at the latest. Reading then showed how: a followed replica
cleared its debt with any block that was new enough, unchecked if nothing in it was wanted. Two followed liars that turned each commit into an abort
were never replaced. A scripted test of two such followers failed.

Checking those proofs would catch this liar, and not one that sends no proofs. So the client goes by results: when only others have been
first for a second, it replaces both. Liars that keep back only some decisions still get by. A score for each miss would catch them, but
might replace healthy replicas in a surge, and is untried.

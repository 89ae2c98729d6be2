# A client defers a request for up to 2 s, before it either sends or refuses it

**Decision.** A request that its shard has no room for waits in the client, unsent, for up to 2 s. It is sent if the shard had
only stalled, and can still be refused if the shard is overloaded. The client guessed the shard's room from the rate and the
delay of its own decisions.

**Status.** Superseded by [allowances](allowances.md), and then by [a client that sends at once](a-client-sends-at-once.md). This entry is the record of why guessing failed.

**Key numbers.** In a surge on 18 cores the longest wait fell from 9.0 s to between 5.1 and 6.1 s, and commits rose from 81,000
to between 90,000 and 100,000 a second. With liars on 20 cores, failures fell from 3.0 and 3.8% to 0.29 and 0.19%. The limit
still needed three rules, each added for one case.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Player*: a load generator.

## The problem

A client had two choices, to send or to refuse, and it had to choose before it could know.
Refusing early failed some of the usual load whenever the network stalled briefly: 0.2 to 1% of it under `liars`. Refusing late let
[the first moments of a surge](a-machine-that-runs-short.md#what-is-left) in, and one surge of three broke the
10 s promise. We had [moved that line](overload.md#a-cold-start) [both ways](a-stumble-is-not-a-surge.md), and each gain
in one case was a loss in the other.

## How we knew

We sorted a surge's transfers by when they were due. The longest waits were those of its first half
second, in which 261,000 transfers a second were sent to a network that committed 76,000 a second. Even transfers from just *before* it
waited 6 s. The busiest shards' logs said why: their leaders took up to a second over a block, lost eight views in a row,
and each lost block was executed seven times for nothing.

## Does refusing sooner help?

All surges here are `--rate 50000 --surge 5.6 --seconds 16` on 18 cores, which is far more than they can do.
We began with throwaway switches that just refused sooner: no more outstanding than were decided in the last second.
Seed 1402, one run each:

| | Thousands committed a second | Longest wait, s |
|---|---|---|
| As it was | 76 | 9.4 |
| Replicas shrink the block after a lost view, and wait longer when their own work is slow | 79 | 9.0 |
| Clients refuse sooner | 86 | 6.5 |
| Both | 87, and 90 in a later run | 5.9 and 5.6 |
| Both, with no limit for the shards that a transfer only visits | 70 | 6.6 |

So the gain came from the client, and not from the replicas. But that client refused a tenth of the ordinary load in its first two seconds.

## The design

There is a third choice, which is to wait. A request that a shard has no use for yet is *deferred*: it stays in the
client, unsent, for up to 2 s. If the shard had only stalled, the request is then sent, and if not it can still be refused. So the
limit on what is sent can be tight, at 0.75 s of the recent rate (`client/core/rate.rs`), and the queue is where it
costs the replicas nothing. It is TCP's congestion window, with a send buffer that expires.

The queue replaced the count of outstanding requests, or *backlog*, for each set of shards, and the client's list of slow shards (both are in `b6859b9`).

## What did not work at first

The first versions were no better than the old client. One run for each figure, on seeds 1402 to 1405:

| Step | Thousands a second | Longest wait, s |
|---|---|---|
| The old client | 76, 69 | 9.6, 9.0 |
| A backlog for each cooperative and shard, whose limit has a floor of 16 requests | 60, 64 | 10.4, 10.3 |
| One for each home and shard, with a floor of 8 | 107 | 8.0 |
| Only a short stall may have a long queue; a surge is refused at once | 118, 114, 115, 110 | 8.2, 7.2, 7.5, 9.4 |
| **What a transfer has waited in the player comes off its 2 s** | 114, 118, 116, 120 | 6.1, 6.5, 6.6, 6.2 |

- **Floors add up.** 400 cooperatives that may each send 16 requests put 6,400 at one shard, whatever its state. The lab's clients host many
  cooperatives, and those of one home now share a backlog. A gateway hosts one, so 400 gateways will do less well in a
  surge than these figures: with a backlog for each cooperative and a floor of 4, a run had 81,000 a second and 7.9 s.
- **Queues add up.** A player that was 2 s behind handed a transfer to a client that deferred it for 2 s more. The two now share one budget of 2 s (`submit_with_patience`).
- **Slow start is slow.** One shard offered 102,000 a second had 0.24% refused while its clients worked up to that. A
  client with no rate yet now sends freely until something has waited three blocks.

## What a review found

A review played the first whole version (`29135a8`) against scripted shards. Nothing that it refused ever applied, but it was too quick to hold back:

- **A slow path is not a queue.** With a latency of 1.5 s and no queue at all, 0.75 s of the rate cannot carry the load.
  The limit now grows with the time that even the quickest decision takes, as BBR's does. It learns that slowly, or a surge's
  own queue would pass for distance, so a sudden step from 0.3 to 1.5 s still had 12% refused while it did. The old client had 0.5%.
- **A burst on top of a light load** was sent out slowly. Nothing is deferred now until eight requests have waited 120 ms.
- **A shard that crawls** held up transfers that avoid it, since only a silent shard's requests were left out of the count, or *overlooked*.
  Now any shard that is behind is overlooked.

Those three fixes took away the whole gain in a surge. We wrongly blamed a fourth change, which lets more requests wait, and
then turned each of the four off in turn. On seed 1404 and another machine, one run each:

| | Thousands a second | Of them across shards | Longest wait, s |
|---|---|---|---|
| The old client | 81 | 18% | 9.0 |
| All four changes (`4b1fe27`) | 69 | 29% | 6.8 |
| Without the one for slow paths, for bursts, or for more to wait | 78, 72, 67 | 29% | 6.2, 6.1, 8.1 |
| Overlooking no shard | 88 | 21% | 5.4 |
| With none of the four | 111, 105 | 18, 21% | 5.8, 4.8 |
| **All four, overlooking two shards at most** | 93, and 100 and 90 on seed 1405 | 24 to 25% | 5.1, 5.4, 6.1 |

In a surge every shard is behind, so each excused all the others, and nothing limited the transfers that cross shards.
The third column is a caution, too: 30% of the load crosses shards, and **a client that refuses more of those commits more
transfers** without doing more work. The last row has fewer commits than the one above it, and a fairer mix.

An outside check then paused whole shards for 1.5 s, and up to 185 transfers were refused in the last tenth of a pause. A home's
line holds all of a cooperative's requests, but its limit was 2 s of those that stay on that shard, which is 1.4 s of them all.
It now counts them all. That seed had 92 refused on a quiet machine, and has none.

## A gateway cannot refuse what it has accepted

A gateway has filed a request, and perhaps answered 202, before its client sees it. So at first its requests could be deferred without limit.
A second review showed that this broke the 10 s promise on healthy shards, where the old client kept it. The queue's
safety had rested on expiry, without our noticing. Against scripted shards, at six times their speed:

| | Longest wait with no limit | With the fix |
|---|---|---|
| 95% of the load crosses shards. A request moves from line to line until all are open at once | 13.1 s | 5.7 s |
| The client has just begun, and takes 2 s of whatever comes | 1,220 over 10 s | 3.0 s |
| It has just begun, and the shard is already behind with another's load | 5,076 over 10 s | 7.5 s |

Now a request that a gateway has accepted is sent when its 2 s end, into the replicas' queues, which are fair. And once requests
are half a second late, a gateway accepts more only if it knows the shard's rate (`client/patience.rs`). The price is that a gateway
that accepts 2 s of load for a shard which then falls to a tenth of its speed cannot keep the 10 s, as before.

A third review found that overlooking even two shards was too much in a small network. With 8 shards, a surge
that nearly all crossed them had 5.7 s of work waiting. A backlog whose own quickest decisions are late now has only a few requests overlooked. Longest waits, in s:

| Scripted, through a gateway's calls | The old client | Before this change | With it |
|---|---|---|---|
| That surge, and then the shards fall to half their speed | 3.9 | 10.1 | 6.5 |
| To a third | 5.2 | 13.3 | 8.9 |
| A surge with 30% across shards, and then to a quarter | 7.9 | 11.1 | **10.0** |
| Six times the speed, with 50 ms between accepting and sending, for the disk | **14.0** | 3.8 | 3.8 |
| Two new gateways join a surge | **14.2** | **10.6** | **10.6** |

So the old client was better where shards slow down in mid-surge, and far worse in the commoner case. A new gateway is also
quicker to answer 429 than it was: 54 of 1,200 in a pause of 0.8 s, against none.

## A client that backs off loses to a flood

On a full machine, the client that had passed all those reviews (`ecb0101`) was worse than the old one under `--flood`: of 53,000
transfers of the flooder's neighbours, 1,819, 30 and 8,433 failed, against 0, 33 and 0. It is TCP Vegas's old trouble. The flood makes most
requests slow and leaves a few quick, so the client took the delay for its own queue and sent less, which shortened nothing.
A scripted shard on which four requests of five took 1.1 to 1.4 s had 46% refused.

The client knows one thing that tells the cases apart: whether it is being offered more than usual. If not, we let it keep three times
as many requests outstanding as its rate and the average delay imply. The scripted shard then had 2.4% refused, all in the first seconds, when it
looks like a shard that has lost most of its speed. We had wanted none: factors of 1.5, 2, 3 and 4 gave 3.2, 2.8, 2.4 and 1.7%.
On the full machine the same seeds failed 709, 0 and 14, against the old client's 97, 0 and 0 in that series.

## Overtaking

What tells a flooded shard from a slow one is that its quick requests *overtake* the others. A request that has been overtaken is in no
queue that the next would join, so at the usual load it need not count. TCP's selective acknowledgements do the same for its window.

| Scripted, of 15,000 | Refused |
|---|---|
| Three times the average delay | 356 |
| That, and the overtaken do not count | 1,344 |
| That, and nothing is "well" while a few requests are late (`e6e8f48`) | 0 |
| The same without overtaking | 224 |
| The same with it, and without the three times | 0 |

The second row was a surprise. With nothing deferred, each quick decision marked the shard as healthy, or "well", so the usual load was learned anew from a shard
that had just slowed, and the true usual load then looked like a surge.

We ran the third row against the last on the real system, with too few cores. Under `--flood` on 14 and 16 cores, ten seeds, the neighbours
had 9,356 and 7,529 refusals in all, and each was ahead on about half of the seeds. Under `liars` on 20 cores they failed 0.27, 0.13 and 0.04%
against 0.02, 0.10 and 0.00%. The machine's own speed varies by more than that, so we removed the rule of three times the average delay.

A review then found two faults, and each got a test that failed. One request that jumps the queue, by a liar's choice or by an abort at home, excused
*any* backlog, and transfers to a shard at a tenth of its speed waited over 15 s. Now each decision takes at most three requests out of the count. A limit of two leaves 108 refused in the table above,
and limits of three, four and five let those transfers wait 8.1, 8.8 and 9.5 s. And requests that were stuck on a dead shard kept a healthy one from
ever being well, so only those of the last 2 s count.

**On the real system this is no clear gain.** Under the flood on 16 cores the final client had 21, 159 and 0 of the neighbours' transfers refused, and
the one before it 0, 0 and 306. The limit still has three rules, each added for one case, and we have not found one that covers them all.

## Wrong guesses

- That the tail was in the streams. A shard that is short of room takes its sources in a rotation that moves by one a block,
  which could starve one for many. A rotation by the golden ratio gave 7.2 to 9.2 s, taking the furthest behind first 8.2 and 8.2,
  and that with two or four times the room 7.0 to 9.0. None differed from the fourth row, so none was kept.
- That the replicas' change in the first table would still help. The fourth row's second and fourth runs have it.

## What it gained besides

These gains are from 18 cores. On [a slower machine of 32](../runs/measurements.md#on-the-slower-machine) only the gain under liars is clear.
We expected to pay for the shorter waits, and instead more commits in a surge, for less CPU each.
We take that to be the lost views and the retries, but did not count them.

`liars` at 50,000 a second for 10 s on 20 cores, on seeds 2 and 3 in turn, failed 3.0 and 3.8% with the old client, and 0.29 and 0.19% with
an early form of the new. There are also [runs at full size](../runs/measurements.md).

Over a distance it changed little. On 12 shards of separate machines, one run each, `29135a8` had a p99 of 460 ms against 474 at a
round trip of 20 ms. At 100 ms it had 2,627 against 2,478, and 0.74% refused against 0.59%, in the first 4 s.

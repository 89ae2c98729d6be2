# The first rules for overload: refuse by measured delay, and protect the busiest shard

**Topic.** Overload and floods.

**Decision.** A client refused new requests once those outstanding were both old and more than its shard had lately decided.
Replicas fitted a block's size to their own speed, sent a slow shard only a window of messages, and stopped feeding a shard that
was far behind.

**Status.** In force, but for [the client's rules](a-client-sends-at-once.md). The [rules for replicas](#the-busiest-shard) and the
[one deadline](#one-deadline-for-the-whole-path) stand, with other constants. The client's rules were replaced by
[a queue](a-queue-in-the-client.md), then by [allowances](allowances.md), and now by [sending at once](a-client-sends-at-once.md).

**Key numbers.** With a fixed window, a surge left waits of 36.7 s. In surges at full size, transfers later than 10 s fell from
25,301 to none, and the longest wait from 16.9 s to 4.6 s. Each figure is one run, and their seeds differ.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Slice*: messages from one shard to another, with
their certificate. *Player*: a load generator.

## The problem

The client had a fixed window of 12,000 requests for each cooperative. With 60 cooperatives that is
720,000, so a surge went into the replicas' queues and stayed there long after it had ended.

## The client's first rule

The client refuses a request when 16 like it have waited 1.5 s (now [1 s](#a-cold-start)) *and* more are outstanding than were decided
in the last 2 s (`crates/client/src/core/backlog.rs`). Either condition alone would be wrong. Age alone stops all
sending until the queue is empty, and leaves the shard idle. Little's law alone refuses a burst from
an idle client, unless it has a floor, and a floor of 1,000 for each of 400 cooperatives is the old
problem again. A backlog, or count of outstanding requests, under 64 is never full. Without that floor, a cooperative sending 20 a second was
refused because of its neighbour's flood (`attack_22_a_cooperative_floods_transfers`). The figures
below were taken before that floor, and some with 8 slow requests in place of 16.

"Like it" means on exactly the same shards, or on home alone. A count for each shard would be
simpler, but a transfer that waits for a stalled shard would then count against its healthy ones.

Two things fed the overload. Requests that were only queueing were sent again, and followed replicas
were dismissed for being 250 ms behind, each time with a lookup of everything outstanding. Both
limits now grow with the measured delay. These two came from reading, and were not measured apart.

The lab's player had a queue of its own: it sent up to 7.2 s late, where no client can see the
delay. It now asks for room before it signs, and refuses a transfer that is 2 s overdue.

## Figures

`tallyport-lab run --workload hot-merchant --seed 1 --shards 6 --cooperatives 60
--accounts-per-cooperative 50000` with the flags below, on four cores. Other work shared those cores
and the disk, so capacity varied between runs, and each row is one run. Waits count from when a
transfer was due.

| Client | `--rate`, `--surge`, `--seconds` | Commits/s over the run | Longest wait | Last answer, after the surge |
|---|---|---|---|---|
| Fixed window | 15,000, 4, 24 | Stopped after 130 s | | |
| Fixed window | 5,000, 6, 20 | 5,602 | 36.7 s | 32 s; the load ended after 5 s |
| Backlogs | 5,000, 6, 20 | 10,041 | 14.1 s, with sends up to 7.2 s late | 8 s; the load ended after 5 s |

With the player's refusals too, and replicas at a lower priority than clients:

| `--rate`, `--surge`, `--seconds` | Commits/s in the surge | Longest wait | Waits normal, after the surge |
|---|---|---|---|
| 5,000, 6, 24 | 15,700 | 7.6 s | 2 s |
| 8,000, 4, 24 | 20,800 | 8.1 s | 3 s |
| 10,000, 4, 24, `--faults leader-churn` | 8,100 and 10,100 in two runs | 25.9 s and 22.3 s | Not in the 6 s left |

## The busiest shard

That last row missed the 10 s promise, and so did a surge at full size. Each time the late transfers
were those of the busiest shard. A full machine gives each of its replicas the same small share of a
core as any other, and we found four ways in which that went wrong.

1. **Its blocks were given up on.** A full one took a second to build, and the shard cut none for 2 to
   3 s at a time. A block's room now follows how long blocks lately took to execute (`pace.rs`). A fixed
   budget of 30 ms was too small, so it is half of the wait for a leader.
2. **It was sent more than it could take.** Every block of every other shard sent it that stream's whole
   backlog. A slice now has a window, which follows the acknowledgements (`courier.rs`).
3. **Nobody stopped sending.** Any acknowledgement made it count as available, however far behind it
   was. A lag of 2 s now counts as silence does (`ledger/stream.rs`).
4. **Clients waited too long to refuse.** One that knows its rate now refuses after 0.5 s, and not 1.5 s.

We also tried letting other shards' messages take a block's room before requests. That starved the shard's own cooperatives
for 13 s, so requests keep half.

The next table repeats the run with `leader-churn` on four cores, for seeds 1 and 2. Its numbered steps are the four above.

| | Commits/s in the worst second | Longest wait |
|---|---|---|
| Before | 3,600 and 5,100 | 15.6 and 17.4 s |
| 1, with the fixed budget | 7,800 and 6,300 | 15.3 and 18.5 s |
| And 4 | 10,600 and 6,100 | 9.3 and 15.7 s |

At full size, `--rate 50000 --surge 4 --seconds 24`, one run each:

| | Commits/s in the surge | Later than 10 s | Longest wait |
|---|---|---|---|
| 1 and 4 | 75,000 | 25,301 | 16.9 s |
| And 2, and the budget that follows the wait | 90,000 | 12,437 | 16.2 s |
| And 3, and half the room for requests | 99,000 | 3,490 | 14.0 s |
| And a request that a queue has left behind is passed on (another seed) | 100,000 | 2,207 | 13.6 s |

The code of the rows in these two tables is lost: the commits that were measured were rewritten before they reached the main branch.
`a56088c` has the changes that were kept.

## A shard that is behind, whoever sends to it

One transfer in a thousand was still late, and much of the excess was aborted as `shard_unavailable`
and not refused unsent. Both had one cause. A backlog is for one cooperative and one set of shards, and
nearly every set is too rare to measure. So no client could tell that the busiest shard was behind, and
39 shards went on feeding it until their streams filled.

A slow transfer does not say which of its shards was slow, but a quick one shows that none of its shards is. So the
client now also counts each request at every shard that it visits. When 16 commits in a row there were
slow, that shard gets only as many requests as it has lately committed (`congestion.rs`). A stalled
shard commits nothing, and so makes no other shard look slow.

| | Commits/s in the surge | Later than 10 s | Longest wait | `shard_unavailable` |
|---|---|---|---|---|
| Full size, seed 11, before (`176a595`) | 149,300 | 128 | 10.6 s | 50,610 |
| After | 165,700 | 0 | 4.6 s | 0 |
| Four cores with churn, seeds 1 and 2, before | 10,800 and 12,800 | 1,100 and 224 | 13.2 and 11.8 s | 25,517 and 18,310 |
| After | 18,400 and 20,700 | 0 | 8.2 and 7.7 s | 68 and 76 |

Sending less committed more, since a transfer that is aborted late has cost as much as one that commits.

After a surge p99 stayed near 900 ms for over 6 s, with no queue left: the block interval shrank by only
1/64 a block. It now shrinks by a further eighth while votes come back at once. The "after" rows on four
cores have that too.

## One deadline for the whole path

When the host took 28% of the machine, a surge to 300,000 a second left 42 of 5.2 million late. In those
that we looked at, home had committed 5.5 to 8 s after the send, and a participant took up to 3.7 s more.
The wait in home's queue and the 5 s for votes had simply added up.

So the time since the id was made now comes off the wait for votes. It takes at most half, since an id may
be old for a good reason, such as a co-payer who signed late. An abort needs only home's certificate. On
four cores the longest waits were 8.4 and 6.3 s, which two runs cannot tell from 8.2 and 7.7. We kept it
for the bound that it gives, and not for a measured gain.

## A cold start

A client that has had no decision knows no rate, and admitted all that was offered for 1.5 s. Offered
200,000 a second from its first moment, the busiest shard then had 8 s of work. When it began to refuse after 1 s, on
seed 22, the transfers on that shard alone that took over 6.5 s fell from 9,608 to 741. The longest wait
hardly moved, from 9.3 to 9.1 s, of which up to 2 s is the player's own lateness. It has a price: `liars`,
in a minute when the host took 18% of the machine, failed 6.0% over 15 s with all of these changes, and 4.6% with none.

## What is left

- **Nothing bounds the wait in home's queue but the clients' own restraint.** With the host taking 28% of the
  machine, and before the last two changes, two cold starts at 150,000 a second had thousands of transfers
  late, the longest after 18.7 s. A starved shard cannot shed them either: even an abort takes a block.
- After a surge p99 can still stay at twice the usual for over 10 s. [We later found why](a-machine-that-runs-short.md#coming-down).
- The count for each shard is one client's. Forty small clients each get their 64 requests.

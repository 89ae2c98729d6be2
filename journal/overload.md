# Overload

The client had a fixed window of 12,000 requests for each cooperative. With 60 cooperatives that is
720,000, so a surge went into the replicas' queues and stayed there long after it had ended.

## What the client does now

It refuses a request when 16 like it have waited 1.5 s *and* more are outstanding than were decided
in the last 2 s (`crates/client/src/core/backlog.rs`). Each test alone is wrong. Age alone stops all
sending until the queue is empty, and leaves the shard idle. Little's law alone refuses a burst from
an idle client, unless it has a floor, and a floor of 1,000 for each of 400 cooperatives is the old
problem again. A backlog under 64 is never full: without that, a cooperative sending 20 a second was
refused because of its neighbour's flood (`attack_22_a_cooperative_floods_transfers`). The figures
below were taken before that floor, and some with 8 for the 16.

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
   budget of 30 ms was too mean, so it is half of the wait for a leader.
2. **It read more than it could take.** Every block of every other shard sent it that stream's whole
   backlog. A slice now has a window, which follows the acknowledgements (`courier.rs`).
3. **Nobody stopped sending.** Any acknowledgement made it count as available, however far behind it
   was. A lag of 2 s now counts as silence does (`ledger/stream.rs`).
4. **Clients were too patient.** One that knows its rate now refuses after 0.5 s, and not 1.5.

We also let deliveries take a block's room before requests. That starved the shard's own cooperatives
for 13 s, so requests keep half.

The row above, on four cores, for seeds 1 and 2:

| | Commits/s in the worst second | Longest wait |
|---|---|---|
| Before (`a4ef7f1`) | 3,600 and 5,100 | 15.6 and 17.4 s |
| 1, with the fixed budget | 7,800 and 6,300 | 15.3 and 18.5 s |
| And 4 | 10,600 and 6,100 | 9.3 and 15.7 s |

At full size, `--rate 50000 --surge 4 --seconds 24`, one run each:

| | Commits/s in the surge | Later than 10 s | Longest wait |
|---|---|---|---|
| 1 and 4 (`9673e14`) | 75,000 | 25,301 | 16.9 s |
| And 2, and the budget that follows the wait | 90,000 | 12,437 | 16.2 s |
| And 3, and half the room for requests | 99,000 | 3,490 | 14.0 s |
| And a request that a queue has left behind is passed on (`6edaf5d`, another seed) | 100,000 | 2,207 | 13.6 s |

## What is left

- **At 200,000 a second one transfer in a thousand is still late.** It waits at home, then for the vote
  deadline of 5 s or in a stream, then in a stream again, and the busiest shard's rate swings
  threefold meanwhile. One deadline for the whole path, counted from the id's time, is the next thing
  to try.
- Some of the excess is aborted as `shard_unavailable`, and not refused unsent. A cooperative that
  spreads thinly over many sets of shards cannot tell that one of them is behind.

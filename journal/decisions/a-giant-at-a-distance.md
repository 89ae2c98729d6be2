# A stream's window borrows from its neighbours, and a distant shard stays on its timetable

**Topic.** What a block costs.

**Decision.** The window to a shard that is under a second behind borrows what home's other streams have earned, up to three times its own size. A slice carries all that is in flight, if that fits its frame.
Between sites a block may execute for up to 100 ms, and comes early only for want of room. A cooperative's queue holds 98,304 legs. Operators declare the median round trip, and not the longest.

**Status.** In force. It follows [the giant's shard](a-giants-shard.md), and changes [the windows](a-window-of-one-second.md).

**Key numbers.** On separate machines, `national` at 150,000 a second first failed 32% of its transfers. With these changes, more machines and three gateways for the giant, it fails none. [The final runs](../runs/the-second-target.md) say which bars are met.

## The problem

In `national` one cooperative sends 50,000 transfers a second, and the account that gets a tenth of all traffic moves every 2 s. Four limits had been sized for a round trip of 20 ms, and for streams that change slowly:

- **A window** starts at 256 credits, and doubles in a round trip of about 300 ms. The giant's stream to a new hot account needs eight times as much at once.
- **A block** could execute for 50 ms, however rare blocks were.
- **A block of 9,216 legs counted as full**, so its child came early. Senders aim at the timetable, so they then reached the wrong leaders.
- **A slice** starts at the first batch that is not acknowledged, and had at most 8,192 legs. With two replicas down an acknowledgement takes about 0.8 s, which held a stream to about 5,000 transfers a second.

## Each change, in the simulator

Each row is one run of 440,561 transfers. 03348aa4 has the switches.

    tallyport-lab overload --workload national --rate 150000 --seconds 5 --until 5 --speed 450000 --gateways 4 \
        --round-trip-ms 40 --shards 10 --cooperatives 100 --accounts-per-cooperative 5000

| Window | Execution, ms | Stays on the timetable | Queue | Failed | p99, ms |
|---|--:|---|--:|--:|--:|
| As before | 50 | No | 1× | 19,497 | Never |
| As before | 80 | No | 1× | 16,113 | Never |
| As before, with a larger share | 100 | Yes | 4× | 7,478 | Never |
| As large as all of home's earnings | 50 | No | 1× or 3× | 0 | 1,086 |
| The same | 50 | Yes | 3× | 0 | 1,320 |
| The same | 70 | Yes | 1× or 3× | 0 | 468 |
| Twice the base, or a quarter of all earnings | 100 | Yes | 4× | 0 | 1,592 |
| Eight times the base | 100 | Yes | 4× | 0 | 468 |
| Borrows 3 or 7 times its size | 80 | No | 1× | 0 | 1,027 |
| Borrows 7 times its size | 80 | Yes | 3× | 0 | 468 |

So the window alone ends the failures. The longer execution and the timetable gain nothing apart, and together halve p99. The queue gains nothing here.
It was kept because real replicas dropped about 38,000 of the giant's requests from full queues, and none with the longer one. It triples what a flood can keep in memory.

A larger base would let 39 homes send a slow shard 160,000 legs at once. Borrowing gives nothing to a home that has only one busy stream, so a swamped merchant is as safe as before.
Seven times broke the test in which a flood meets a window, and we took three. A smaller run of this kind is now a test: p99 is 626 ms without borrowing, and 467 with all the changes.

**The declared round trip** sets the block interval. These are `tallyport-lab latency --regions --workload national --shards 16 --cooperatives 300 --rate 4000`, with sites 10 to 70 ms apart:

| Declared, ms | Interval | p50 | p99 |
|--:|--:|--:|--:|
| 70, the longest | 160 | 315 | 437 |
| 70 | 90 | 225 | 384 |
| 50 | 120 | 251 | 397 |
| **40, the median** | 100 | 223 | 343 |
| 30 | 80 | 195 | 305 |

A quorum needs no word from the furthest two sites, so the longest round trip is the wrong one to pace by.

## On separate machines

Each row is one run of seed 1 with 20 million accounts, by [this method](../runs/the-second-target.md#method). Hosts took 13 to 40 cores from the replicas' machines, and up to two thirds of a single machine.
Several things changed between most rows, so these show no gain by itself, but for the pair that differs in the TCP buffers.

| Run | Interval | Failed | p50 | p99 |
|---|--:|--:|--:|--:|
| No change. 14 machines of replicas, without AVX-512, and one gateway for the giant | 160 | 32% | 1,316 | Never |
| Wider windows, and the other three changes. 35 machines, of which the giant's shard had seven | 90 | 16% | 578 | Never |
| Other machines, three gateways, and only borrowing and execution. Our new callers' threads fell 15 s behind, and the checker found 34,786 answers late | 100 | 4.1% | 397 | Never |
| Also the timetable, the queue and larger TCP buffers | 100 | 0.14% | 345 | 929 |
| Mended callers, and without the machines that lost most time | 100 | None | 303 | 604 |
| The same | 66 | 0.6% | 301 | 1,172 |
| The same, borrowing 7 times | 80 | None | 296 | 579 |
| The same, with the kernel's usual TCP buffers | 100 | None | 320 | 810 |
| A site and one more replica of each shard are silent. Ten answers were late, up to 10.3 s | 100 | 3.7% | 555 | Never |
| The same at 582fd9eb | 100 | 3.2% | 539 | Never |
| Borrowing until a second of lag, and twice the `stream_weight` | 100 | 1.7% | 511 | Never |

Longer slices then took the requests that waited for a window from 817,000 to 6,700, and the lapsed from 121,000 to none, by the replicas' own counters. That run lost a machine before it was checked.
Two earlier runs were spoiled by our script, and have no figures here.

## Wrong guesses

- **That the queue was the limit.** It was the windows, and then the slices.
- **That twice the `stream_weight` could be the default.** `join` compares a plan's rules with the defaults, so every large network's old plan would have been refused. A plan may raise it instead.
- **That one task could hold a caller's 20,000 calls.** Tokio lets a task finish 128 waits in a turn, and we take that to be why the callers spun. With a task for each call, they lag by under 100 ms.

## What is left

With two replicas down, the giant's shard needs every vote, and its slowest replica's loop is nearly full. The profile of that loop is flat: no function has over 6%.
A slice repeats all that is unacknowledged in every block, so a hot stream is sent and decoded several times over. Sending only what is new was not tried.

# A request leaves home's window once others show that it waits for something else

**Topic.** Overload and floods.

**Decision.** The [window](../../crates/client/src/core/window.rs) keeps [its rule of size](bounding-the-debt.md). What changes is where a request counts, and when a heavy one leaves.

**Status.** In force. It fixes [T88](../bugs/t88-a-slow-shard-or-a-move-held-up-bystanders.md) and part of [T87](../bugs/t87-payday-aborted-what-it-should-refuse.md). It does nothing for [T67](../bugs/t67-a-window-is-slow-to-grow.md), or for the aims under overload.
Another shard's window has since come to [last until its proof](a-window-that-lasts-until-the-proof.md), and [each window has its own rest](../bugs/t94-a-refusal-on-narrow-lines.md).

## Where a wait counts

A client is not told when home starts a request, nor whether it needs a vote. It sees only decisions, so it can find the cause of a wait only by comparing requests.

| Rule | Why |
|---|---|
| Every request begins in home's window | We did not build the proposed rule, by which a transfer counts only in the other shard's window. Each window has a first size and a floor, so 40 shards would multiply a client's debt at home |
| A request leaves that window once it has waited twice as long as a decided one **that avoids one of its other windows** | Home has shown that it is not the cause. The request counts as home's throughput then, or the window would not grow to let more through |
| If all in home's window may be waiting for one thing, a request that avoids it goes ahead as a scout | Otherwise a rare local payment waits behind the backlog, and there is never a comparison |
| A cooperative that is being copied, or has ever moved, has a window in place of its shard's | No client hears that a handover has ended. The window stays afterwards, as one more for that shard |

**Our first version let any request overtake.** In `one-merchant` all transfers go one way, and overtake each other since each leader has its own queue. Home's window then emptied, commits rose from 37,000 to 42,000 to 50,000, and the longest wait from 4.3 to 5.8 s, with 535 aborts on one seed. A seeded test failed.
We blamed the other shard's longer target, and halving it changed nothing at all. The words in bold mended it.

The old excuse for a shard that has stopped stays. A scout would replace it at the cost of one round trip, but we did not try that on the tests of outages.

These are simulated runs of `tallyport-lab overload --accounts-per-cooperative 1000`, on the new seeds 101 to 103. Each cell is before, and then after.

| Case | Commits | Refused | Aborted | Longest wait, s |
|---|---|---|---|---|
| `--shards 4 --cooperatives 40 --rate 3000 --seconds 4 --until 4`, and `lopsided` at 2,000 on two shards | Equal | None | None | Equal to the microsecond, as are p50 and p99 |
| `--shards 2 --cooperatives 40 --rate 300 --surge 18000 --until 5 --seconds 8` | 63,700 to 65,500; 66,300 to 67,400 | 25,300 to 27,300; 23,800 to 24,600 | None | 2.6, 2.6, 2.7; 2.9, 3.3, 2.7 |
| `--shards 4 --cooperatives 8 --cores 1 --round-trip-ms 0 --speed 200000 --rate 1600 --surge 24000 --until 6 --seconds 8` | 38,400 to 42,400; 40,000 to 42,300 | 104,700 to 108,800; 104,800 to 107,100 | None | **4.6, 3.2, 3.7; 5.3, 3.8, 4.9** |
| That machine with `--rate 400 --surge 16000 --slump --until 8 --seconds 10` | 28,600 to 30,000; 29,400 to 30,900 | About 95,300; 93,800 | 3,500 to 5,000; 4,200 to 5,500 | 9.9, 9.2, 10.1; 9.5, 9.7, 9.4 |
| `--shards 4 --cooperatives 40 --workload one-merchant --rate 300 --surge 13500 --until 4 --seconds 7` | 36,500 to 38,400; 35,500 to 37,000 | 16,400 to 18,300; 17,800 to 19,500 | None | 4.3, 3.9, 4.1; 3.7, 3.6, 4.2 |

So an overloaded home pays a little: a lucky local request lets unlucky ones that cross shards out of its window. A factor of three for two might end that, and was not tried.

On real processes, with one shard's syncs 90 ms longer, 182 of 400 local payments and 5,549 of 12,000 to the slow shard were refused before. None was afterwards, in one run each.
With a stalled handover all 500 local payments committed, though in a median of 0.38 s with sites 100 ms apart.

## Heavy requests

A window cannot go below one request, so the client needs a second control, the time between requests. A heavy request has had a *crowd* if home decided four times more meanwhile than the window's own. Its delay is then no path.
The next one rests for three times the delay beyond two horizons, and at most 4 s. It is refused once its wait and twice that rest add up to 4 s. Heavy requests wait in a queue of their own, so that light ones pass them.

We reasoned that a rest which adds up the excess would grow without end on a path that is merely slow, and did not build it. Nor does "a window earns its weight" slow anyone: the window is throughput times the horizon, so it earns the present rate.

These are single runs of the lab's `payday.rs`, in which two shards commit 28 payrolls a second. Commits include those after the load's 14 s.

| Commits and aborts | 60 cooperatives | 120 |
|---|---|---|
| Before | 508, 210 | 485, 653 |
| A rest from the last delay alone | 483, 26 | |
| **One quick decision only halves the rest** | 480, 9 | 516, 115 |
| And refusals after a shorter wait | 456, 10 | 502, 91, with a rest that fades more slowly |
| Rests of up to 8 s | 445, 8 | 426, 63 |

Delays ranged from 0.2 to 6 s at one moment, which is why one sample was too few. The rule in force has the shorter wait in part: twice the rest, where the third row had once and the fourth over three times.
**Longer rests ended every abort after the fourth second, but the clients then rested in step,** and commits fell to a third for some seconds. A random length might mend that.

Light requests are still sent however little of their patience is left. One slow decision cannot tell a queue from a move's pause, and would refuse what a pause has held up.

# A client kept its last known rate for 2 s, so that a short stall was not taken for overload

**Decision.** A client limited its requests by the rate at which its shard had lately decided them. It went on trusting the last
good rate for about 2 s, so that a short stall, or *stumble*, cost time and no refusals.

**Status.** Superseded by [a queue in the client](a-queue-in-the-client.md), and in the end by [sending at once](a-client-sends-at-once.md).

**Key numbers.** Stalls of the disk had 0.1 to 0.5% of transfers refused in runs with liars. Trusting the old rate for 2.1 s
took the longest wait from 6.1 to 8.4 s when a shard fell to a fifth of its speed. A pause of 1.5 s still had 4% refused.

## The problem

Under `liars` 0.1 to 0.5% of transfers failed, against a bar of 0.1%. None was late: they
were refused by their own clients, nearly all in one or two spells of about 2 s, on every shard at once.

## How we knew

We sampled the disk ten times a second, and the kernel stacks of whoever waited for it.
In a spell a write took 6 to 17 ms instead of 0.4, and a flush up to 10 ms instead of 0.2. The disk also took 470
discards a second, even with no load, and the stacks showed where from. Each of the 80 liars replaced a
small file with its tally five times a second. So the lab's own bookkeeping was the likeliest reason that
spells came under liars and seldom otherwise. It now overwrites that file in place.

That left the product's part: a disk that is slow for a second or two is an ordinary event, and should cost
time and not transfers. Nine in ten refusals were of cross-shard transfers, by the client's
[count for each shard](overload.md#a-shard-that-is-behind-whoever-sends-to-it). It allowed as many as had
committed in the last 2 s, and in a stall that number falls just as the queue grows. The queue reached the limit after a second.
Worse, a backlog forgot its rate whenever it was empty, which for most cooperatives is several times a second.

## Options

- *Waiting longer before any refusal*, as we did before. A surge is then admitted in full for that long, and
  [that broke the 10 s promise](overload.md#a-cold-start).
- *The highest rate of the last few seconds*, as BBR does. Decisions come a block at a time, so a maximum
  overstates the rate most when blocks are slow, which is in overload. Not built.
- **The limit as it was at the last quick decision holds for 2 s** (`client/core/rate.rs`). A stall at the usual
  load then has almost nothing refused for nearly that long. A surge gains little, since the old count is small beside it.

**The price** is in a lasting loss of speed, which at first looks the same. We began with 3 s, and reckoned
that a fall to a third would mean waits of 6 s. A review played it against the real client:

| Speed falls to | Longest wait if the old rate is not kept | With 3 s | With 2.1 s |
|---|---|---|---|
| A third | 3.8 s | 7.4 s | 5.2 s |
| A fifth | 6.1 s | **12.0 s** | 8.4 s |
| 15% | 8.0 s | **16.4 s** | **11.5 s** |

No client can keep the 10 s promise through every possible fall in speed, but 3 s gave away too much of the margin. With exactly 2 s
(`58fb586`, where the full-size figures were taken) our test of a stop of 2 s failed, and we wrongly eased that test to 1.8 s.
A review showed that 2.1 s meets both tests, so the test has its old limit again.

**The fix was incomplete.** The [outside check](../runs/the-outside-check.md#what-earlier-checks-found) paused each of 4 shards for 1.5 s,
and 4% of what was due there was refused, from 0.9 s on. All of that crossed shards, and most was one
cooperative's. A backlog on several shards still forgets its rate when it is empty, since there are too
many such sets to keep, and we take that to be the cause. [A queue in the client](a-queue-in-the-client.md) has since replaced all of this.

[The runs at full size](../runs/measurements.md) include those under liars. This rule and the change to the liars' file were not measured apart.

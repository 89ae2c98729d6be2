# A stumble is not a surge

**The problem.** Under `liars` 0.1 to 0.5% of transfers failed, against a bar of 0.1%. None was late: they
were refused by their own clients, nearly all in one or two spells of about 2 s, on every shard at once.

**How we knew.** We sampled the disk ten times a second, and the kernel stacks of whoever waited for it.
In a spell a write took 6 to 17 ms instead of 0.4, and a flush up to 10 ms instead of 0.2. The disk also took 470
discards a second, even with no load, and the stacks showed where from. Each of the 80 liars replaced a
small file with its tally five times a second. So the lab's own bookkeeping was the likeliest reason that
spells came under liars and seldom otherwise. It now overwrites that file in place.

That left the product's part: a disk that is slow for a second or two is an ordinary event, and should cost
time and not transfers. Nine in ten refusals were of cross-shard transfers, by the client's
[count for each shard](overload.md#a-shard-that-is-behind-whoever-sends-to-it). It allowed as many as had
committed in the last 2 s, and in a stall that number falls just as the queue grows. They met after a second.
Worse, a backlog forgot its rate whenever it was empty, which for most cooperatives is several times a second.

**Options.**

- *More patience for everyone*, as we had before. A surge is then admitted in full for that long, and
  [that broke the 10 s promise](overload.md#a-cold-start).
- *The highest rate of the last few seconds*, as BBR does. Decisions come a block at a time, so a maximum
  overstates the rate most when blocks are slow, which is in overload. Not built.
- **The rate at the last quick decision still counts for 3 s** (`client/core/rate.rs`). A stumble at the usual
  load is then refused nothing for nearly 3 s. A surge gains little, since the old rate is small beside it.

The price is in a lasting loss of capacity. If it falls to a third, the last transfer admitted waits about
6 s where it would have waited under 4. That is on paper.

With it a surge to 280,000 a second had a longest wait of 8.7 s, against 7.9 and 9.1 before.
[measurements.md](measurements.md) has the runs under liars. The two changes were not measured apart.

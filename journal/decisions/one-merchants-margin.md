# A window fades by the time since its last acknowledgement, however rare those are

**Topic.** Committing across shards.

**Decision.** An acknowledgement replaces as much of a [window's](a-window-of-one-second.md) half second as it took to earn, and the window counts the other shard's views by itself.
Under overload a client gives up on a frame at its deadline, even if the frame has copies to come.

**Status.** In force. It was measured only in the simulator.

## The problem

`transfers_that_all_pay_one_merchant_are_decided_in_time` passed at some commits and failed at others, with waits of about 5 s against its bar of 4.72 s.
Any change of timing makes a seed another run. At `d69b6198`, 9 of seeds 0 to 11 were over the bar:

    tallyport-lab overload --shards 4 --cooperatives 40 --accounts-per-cooperative 1000 --opening-balance 1000000 \
        --workload one-merchant --rate 300 --surge 13500 --until 4 --seconds 9 --seed S

A trace of each transfer, and of each window's fading, showed three causes. The first two made the queue at the merchant's shard too long.

- **Rare acknowledgements earned more.** Fading by `H / (H + gap)` settles at the weight of `H + gap`, where the horizon `H` is 0.5 s. A saturated shard serves about one home in a block, so gaps were about 0.3 s.
- **The other shard's own messages stopped the fading.** A gap counts for at most 0.1 s a view. The views were counted from that shard's last news of any kind, such as a vote, so a gap of 0.3 s often counted as one view.
- **A frame that waited for its next proposer was not looked at.** Under overload packets are 0.2 s apart, and a frame goes only to a replica that has not had it. Its client gave up as much as 1.3 s after the deadline.

## Options

Each row is seeds 0 to 5, of about 55,500 transfers each. The switches and the traces are in `bc579820` and `c3190fee`.

| Change | Longest wait of each seed, ms | Over the bar | Lapsed |
|---|---|--:|---|
| Before | 4,345 to 5,144 | 5 | 10,245 to 13,415 |
| A alone: linear fading, which keeps at least a fifth | 4,442 to 4,687 | 0 | 10,907 to 13,901 |
| B alone: views since the last acknowledgement | 4,423 to 4,999 | 2 | 11,406 to 14,061 |
| C alone: giving up at the deadline | 4,573 to 5,141 | 4 | 10,909 to 13,702 |
| A and C | 4,385 to 4,746 | 1 | 11,315 to 13,432 |
| B and C | 4,487 to 4,958 | 1 | 11,664 to 14,971 |
| **A, B and C** | **4,113 to 4,370** | **0** | **10,621 to 13,062** |
| A and C, with a horizon of 0.4 s or four views | 4,060 to 4,501 | 0 | 11,302 to 14,157 |
| A without its fifth, C, and at most half of a block for one home | 4,304 to 4,778 | 1 | 15,054 to 16,712 |

With all three, seeds 0 to 11 take 4,113 to 4,370 ms. With A and C, the slowest lapse of a seed takes about 3.6 s, where it took 4.0 to 4.7 s.

**Cost.** A shorter queue holds less of a surge. Over the 12 seeds a mean of 12,431 transfers lapsed, where 11,668 had.

## Wrong guesses

- **That renewed attempts were the tail.** No transfer that took over 4 s had been renewed.
- **That the lease lapsed, as in [T23](../bugs/t23-one-merchants-tail.md).** With A and C, in five seeds of six it was out only for the first 0.3 s of the surge, and the tail was still there.
  The slowest transfers have home's decision up to 1.4 s after their deadline. They are probably those with a second payer at the merchant's shard, which always need its vote.
- **That linear fading needs no floor.** Without one, `it_grows_too_if_each_round_trip_takes_seconds` grew eightfold and not tenfold.
- **That a queue should pass over old frames before any has lapsed.** That changed no seed's longest wait by more than 0.12 s.

# A window that needs evidence of a queue is better with room, and no better under overload

**Topic.** Overload and floods.

**Decision.** The client's window keeps [its rule](bounding-the-debt.md). We mended [the one that measures the wait at home by certified blocks](what-counts-as-a-queue.md#the-windows-rule) with six further rules, and it is commit `dd1278c3`.
It had to be better both with room and under overload, and it was better only with room.

**Status.** Lost, and removed by `1556fc98`. It is the best starting point for [T67](../bugs/t67-a-window-is-slow-to-grow.md).

**Key numbers.** On simulated slow disks with room it refused none of 48,565 transfers, where the present window refuses 5,515. [Under real overload](../runs/uneven-overload.md#surges) it committed 5% less in the median pair of runs, and its longest wait was longer in eight of nine.

It passed all 1,827 simulated tests, with the test of a narrowed window at its former 15 s and without ISO 20022's retry after a full window. That was before gateways between sites began to send twice a block, and the two were not tested together.
The unmended patch is `journal/unfinished/client.patch` in commit `61b9ab97`. "The old window" below is the present one.

## Why the patch failed its tests

We printed each window's size and sample at each block. The guess in [the earlier entry](what-counts-as-a-queue.md#why-the-window-is-not-in-force), that the backlog's new test was at fault, was wrong.
Every failure was a window that fell from 900 legs to between 28 and 70 at a nearly idle home. The patch saw a queue whenever one request overtook many others, and requests overtake each other for many reasons.

| Failure | Cause | Rule |
|---|---|---|
| `nor_do_they_refuse_anything_just_after_a_quorum_is_back` | After an outage, requests are sent again in another order. The first block decided 15 of 143 legs, which read as a queue | A request that has waited through a stall shows nothing. The seed fails again without this rule alone |
| `liars_on_slow_disks_delay_no_transfer_past_ten_seconds_after_an_outage` | A window fell to 28 legs, and home then made no block for 5.7 s. Only a decision resized a window, so it stayed there, and the first block had 9 frames where the old window had sent 17 | A window has its first size as soon as home has shown no queue for 3 s. The longest wait is 8.9 s, against 9.6 s with the old window |
| Its own test of a distant client, with 6,992 commits of 7,000 | The speed was that of one request's wait, so it jumped with each block. The test fails again if the size takes the greater of the two speeds | While home shows a queue, the speed is that of the last 0.5 to 1 s |
| `cooperatives_that_move_in_the_midst_of_a_storm_keep_every_promise` | It passed with the unchanged patch, so another change had mended it. We did not confirm that this was `140c2063b` | None |

Those three rules passed the tests. New seeds and a new load then showed three more faults, which no test had.

| Fault | Rule |
|---|---|
| With 31 legs in flight, one request that overtook the others shrank a window to 33 (`sim --ground distant --strict --seed 32`) | A first queue shows only among more than a seventh of the first size. Counting only the legs ahead of the sample hid a fall in speed, with 370 aborts, so the legs now in flight count too |
| A payroll that waited 4 s for another shard's vote got the next payroll refused, at an idle home | One payroll holds up no other once a later request has been decided and home shows no queue |
| On slow disks, local transfers overtook those that waited for votes, and a load that the old window carried was refused | Overtaking is a queue only once it has lasted for 1 s, or if the sample has itself queued for too long |

The last is the largest gain. These are the failures in single simulated runs of `tallyport-lab latency --shards 2 --cooperatives 4 --accounts-per-cooperative 10000 --seconds 8 --fsync-us 100000`, from a cold start.

| Failed transfers | 3,000 a second | With seed 1 | 4,000, seed 2 | 6,000 |
|---|--:|--:|--:|--:|
| The old window | 0 | 0 | 0 | 5,515 |
| The patch with the first four rules | 1,384 | | | 5,933 |
| And the fifth, and twice the target for other shards' windows, as the old one had | 1,185 | 216 | 1,390 | 5,331 |
| **And the last rule** | 0 | 0 | 0 | 0 |

It has a cost. A scripted home of 0.2.0, which serves its newest requests first and falls to a tenth of its speed, aborts 474 of 12,000. The patch had under 300, and the old window 2,992.
The patch's limit of 300 for that case became 600, where the present test has none. No second reader checked that. We did not measure whether this rule is also why the patch's [gain under real overload](../runs/uneven-overload.md#an-earlier-comparison) went.

## What we tried against overload

Four shards shared one core, behind eight gateways, under 48,000 transfers a second of `clearing`. Six variants ran side by side, six times. **The host took up to a quarter of the machine's CPU, so only the order means anything.**
The third and sixth rounds also halved the replicas' CPU.

| Longest wait, s, by round | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| The speed of one request's wait | 16.3 | 13.7 | 13.3 | 45.0 | 11.5 | 17.3 |
| The usual speed | 22.0 | 12.2 | 13.0 | 20.8 | 11.1 | 18.2 |
| The lesser of the two | 22.8 | 11.5 | 13.2 | 20.8 | 11.0 | 13.7 |
| **The usual speed, at most twofold growth for slow blocks, and waits of at most 1 s under overload** | 25.4 | 10.8 | 11.8 | 17.5 | 10.8 | 13.0 |
| And a queue of 0.4 s or two blocks | 20.5 | 6.9 | 11.2 | 13.2 | 7.6 | 10.5 |
| The lesser speed, growth of 1.25 to 1.5, waits of 0.5 s, and overload without a queue at home | 23.0 | 8.2 | 11.1 | 17.3 | 18.7 | 12.4 |

**The shorter queue is clearly the best under overload, and we did not take it.** It committed as much, but with room it cost too much: on the slow disks above it refused 49% of 6,000 a second, against 12% for the same rules with the longer queue.
With a site lost and noisy machines, it raised a calm second's p99 from about 420 to about 520 ms. The row in bold is the one that went into `dd1278c3`, before the last two rules above.

The traces show why overload stays slow. A full window makes blocks slower, and three blocks are always allowed, so the allowance grows with the queue. Blocks were 0.3 to 1.0 s apart, and a request's usual time at home was 1 to 2 s.
A window that could tell blocks that are slow for want of CPU from those on a slow disk could take the shorter queue for the first kind only.

# T30: with syncs of 100 ms and failing leaders, transfers take over 10 s

**Status.** Fixed. It was a regression, which came with [the present pacemaker](../decisions/a-view-ends-by-agreement.md).

**How it shows.** In the simulator, on two shards, so that about two replicas of each are paused or restarting at any time:

    tallyport-lab latency --shards 2 --cooperatives 8 --accounts-per-cooperative 1000 --rate 150 --seconds 40 \
        --faults leader-churn --fsync-us 100000 --round-trip-ms 0 --sites 1 --seed N

A shard then makes about one block a second, with gaps of up to 6 s. The slow transfers take the full vote, which is four blocks. Some are aborted as `shard_unavailable`. No answer is known to be wrong.
On seeds 202 and 203, `02298fda` failed none, and its longest waits were 9.0 and 6.8 s.

**Test.** `so_it_is_on_other_seeds_while_leaders_fail`, among the lab's `slow_disks`. The older test beside it has only seed 201, which passed by luck: five of the variants below fail it, and so it did after unrelated fixes. Both now pass unchanged.

## Cause and fix

A line for each view at each replica showed two things.

- **A replica that came back began a whole wait of its own.** With two others out, the four that had already waited needed its agreement, so a silent leader cost up to two waits. The longer view then lengthened the next waits, up to 1.9 s.
  Now a replica that has no block is out of time once three peers are, unless too few leaders have lately made do with the wait.
- **Replicas gave up on benched leaders alone.** Under churn their benches differed from view to view. With five replicas up, one vote to nullify kept a notarized block from becoming final. Now they must agree while a peer is gone, or over three leaders have lately lost turns.

Each row is the command above on seeds 301 to 348. A seed is bad if any transfer failed or took 10 s.

| Change | Bad seeds of 48 | Failed transfers | Mean of the longest waits, s |
|---|---:|---:|---:|
| None | 25 | 449 | 9.6 |
| Agreement for the bench while a peer is gone | 7 | 79 | 7.8 |
| That, and no second wait | 1 | 15 | 6.7 |
| That, but a second wait while the wait is unproven | 5 | 72 | 6.8 |
| That, with agreement for the bench always | 0 | 0 | 6.6 |
| **The fourth, with agreement also while over three leaders are blamed** | 0 | 0 | 6.7 |

The third row was a failed attempt: liars could keep a slow replica's wait from ever growing, and `a_slow_replica_that_liars_keep_from_voting_is_not_taken_for_lost` made no block in ten minutes.
So was the fifth, though it was the simplest. A slow shard then executed its benched leaders' blocks in vain, and started 16 payrolls where `so_they_are_if_the_clients_started_while_home_was_stopped` demands 20.
Those seeds chose among the rows, so they flatter the last one. It then passed the new seeds 501 to 548 too.

**Cost.** In such trouble, each skipped turn of a benched leader takes up to 42 more packets, and one more crossing.

## What was tried before

Each row turns on switches of `9197df83`, by the letters in `PM`. A cell is the failures among about 5,900 transfers, the median and the longest wait in seconds.

| `PM` | Change | Seed 201 | 202 | 203 | 204 |
|---|---|---|---|---|---|
| | None | 0, 1.4, 9.3 | 28, 1.9, 11.7 | 138, 4.2, 15.0 | 4, 2.1, 12.0 |
| `a` | One wasted turn benches nobody | 0, 1.8, 11.6 | 22, 2.1, 11.7 | 13, 2.0, 9.5 | 26, 2.5, 11.4 |
| `b` | A won view needs up to twice its time | 0, 1.8, 8.8 | 9, 2.4, 12.3 | 42, 2.2, 11.7 | 30, 2.3, 12.7 |
| `c` | Any block that has begun gets more time | 0, 2.1, 9.3 | 45, 1.8, 10.3 | 0, 2.0, 13.7 | 20, 2.8, 11.3 |
| `d` | No bench | 0, 1.5, 7.8 | 0, 1.8, 10.7 | 0, 1.6, 10.6 | 43, 2.6, 14.2 |
| `g` | A leader that is gone loses no reputation | 0, 1.3, 6.7 | 46, 2.1, 11.2 | 0, 2.1, 12.5 | 4, 2.6, 11.3 |
| `r` | Slow shards bench for 4 rotations, and not 32 | 33, 2.3, 12.9 | 20, 2.5, 14.7 | 0, 2.4, 14.9 | 7, 2.2, 9.2 |
| `k` | A skipped view keeps its leader's need | 24, 2.1, 14.5 | 17, 2.4, 10.6 | 19, 2.7, 11.6 | 0, 1.9, 10.6 |
| `m` | A lost view adds at most 250 ms | 0, 1.4, 8.5 | 0, 2.0, 11.0 | 48, 2.8, 12.8 | 15, 2.8, 12.9 |
| `abc` | | 11, 2.4, 10.8 | 220, 2.5, 15.0 | 100, 2.8, 15.0 | 5, 2.6, 10.8 |
| `agm` | | 23, 1.8, 10.4 | 0, 1.6, 9.4 | 71, 2.2, 14.1 | 11, 2.1, 10.8 |
| `dm` | | 0, 1.7, 8.0 | 23, 2.0, 10.8 | 0, 1.7, 10.1 | 4, 1.8, 11.5 |
| `dbm` | | 0, 1.8, 9.6 | 3, 2.5, 11.9 | 15, 2.4, 10.7 | 9, 2.2, 10.1 |
| | `--set voting=broadcast` | 129, 1.6, 12.4 | 49, 1.8, 11.4 | 17, 1.8, 10.2 | 13, 1.6, 10.1 |

## Wrong guesses

- **That the bench was the cause,** since two benched leaders and two absent ones leave only three. Without it the median is a little shorter, and three seeds of four still break the 10 s.
- **That a paused collector of votes was.** Sending votes to everyone fails all four seeds.

## On real processes

An independent test, by a language model, ran [such churn](../scripts/core/churn-on-slow-disks.sh) for a minute with syncs of exactly 100 ms. Of twelve seeds the fix failed four, with up to 14.2 s, and 0.2.0 failed seven, with up to 15.4 s.
Those four ran while the machine was shortest of CPU: the load's own loop was 59 to 98 ms late, and at most 48 ms in the other eight, whose longest waits were 6.9 to 9.0 s. That is the likely cause, and was not proved.
Shards with two or four replicas of 0.2.0 passed all of four runs, two of them with outages. The margin is thin: with a busy disk's own time on top of the 100 ms, the fix failed three of five seeds, and 0.2.0 four. Syncs of 200 ms are [T57](t57-slower-disks-under-churn.md).

# A paused site, view by view

## The question

On separate machines, the slowest 1% of transfers [spent 200 ms in home's consensus](the-time-of-the-main-job.md#after-the-second-redesign) while replicas failed, where 41 is usual.
We guessed that a replica which had given up a view then withheld its vote to finalize. Was that so?

## The answer

**No. With a site out, most shards need all five replicas that are left, and so go at the speed of their slowest machine.** The timeouts made the pause's first and last seconds worse, in four ways that are now fixed.

- **In the simulator,** with `--noise 6 --mishaps site-pause` on five seeds, 60 of 1,562 blocks took over 120 ms to become final. No replica had given up the view of any of them.
- **On real machines it happens, but seldom.** Of the time by which blocks were over 150 ms apart, less than a fifth came before a block whose view some replica had given up. Most came with a view whose leader sent nothing.
- **With no fault, consensus is not the tail.** Only 11 of 38,549 blocks were more than 150 ms after the one before, in a run whose p99 was 388 ms.

## What the trace showed

This was 61b9ab97, with the load and [the three faults](the-time-of-the-main-job.md#method) of the earlier runs, on 32 virtual machines. Three replicas' machines lost a quarter or more of their time to their hosts. p99 was 834 ms.

| Seconds | What happened | Each second's p99, ms |
|---|---|---|
| 6 and 7 | A machine was killed | 855, 943 |
| 20 to 22 | Another was paused | 426 to 516 |
| 30 to 32 | A site was paused | 1,315, 1,123, 662 |
| 33 to 37 | It stayed so | 396 to 614 |
| 38 to 40 | It came back | **1,707, 1,840, 1,192** |

Three causes were in [whom a replica counts as out](../decisions/out-before-its-turn.md). The fourth lost a correct leader's view after 600 ms.
Its early block arrived just after that block's parent had been nullified. Followers logged it at once, to save time, and a logged block cannot be replaced. So they dropped the leader's second block.
A follower now [logs ahead](../../crates/replica/src/consensus/following.rs) only a block whose parent the engine would accept. The test is `a_second_block_replaces_a_first_that_came_after_its_parent_had_failed`.

## With the fixes

The source of 2d00911f ran twice on the same machines. **Neither run shows a gain,** because one machine had meanwhile lost about half of its cores to its host, and 17 shards needed it during the pause.

| | First run | Second run |
|---|--:|--:|
| p99, ms | **Never** | **784** |
| Failed | **2.4%** | 181 of 3 million |
| Each second's p99 from 1 to 28, with the killed and the paused machine | 233 to 289 | 248 to 570 |
| While the site was paused | Never | 724 to 1,119 |
| In the two seconds after | Never, 1,558 | 2,046, 1,425 |

In the first run that machine's replicas took 30 to 60 ms to get a plan before the pause, and 1 to 3 s during it, so their shards all but stopped. 76339acc stalled likewise there, and failed 1.5%.
The other 23 shards made 195 to 208 blocks in the 12.5 s around the pause, of 208 slots. In the views of the second run that we read, leaders that were still catching up were skipped at once.

## What is left

- **A machine that is short of CPU gets slower once a quorum needs it.** We guess that senders' repeats add to its load as its shards fall behind. That is not traced.
- **Skipping a leader that is down takes a round of votes,** which waits for the slowest replica as a block does. With two out, those are two of every seven rounds, and one took 147 ms.
  [Nullifying ahead](../decisions/early-proposals.md#options-that-we-did-not-build) would save them. It changes the rules of voting and of rejoining, and we did not build it.
- **The earlier comparison may have been the machines'.** Its four runs with faults had 302 and 1,373 ms for the older version, and 526 and 568 for the newer. We did not run `eb55f89` again.

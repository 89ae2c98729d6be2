# H82: clocks that are half put right halt a shard that has two more faults

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model). It is what the second fix of [H19](h19-three-fast-clocks.md) left. It had no test until random liars met it.

**How it shows.** Two replicas are down, and the other five have clocks that are two minutes fast. An operator puts three right. The next transfer takes 125.5 s, until the true date has caught up. Putting the other two right ends the halt.
Two liars can do the same with three clocks that are fast by different amounts: they help the date ahead, and then bear it out to only some replicas.

**Cause.** Every block needs all five votes. Three replicas refuse the wrong date, and two refuse the step back from it.

**Attempts.**

| Attempt | Result |
|---|---|
| A block may always keep its parent's date, and a leader that wants to step back does so only in every other turn | The transfer took 0.75 s. Of 1,200 beside random liars none was late, where three had been. **Not kept** |
| A voter gives way to five peers' clocks | Only worked through. Liars would bear the two out. And slow links look like slow clocks, so the date could step back with no wrong clock at all |

The first would stop the ledger's clock for as long as the dispute lasts, so no hold or attempt would time out. It would also let liars go on making blocks of the wrong date once five clocks are right, and abort requests as expired.
A shard that is two minutes ahead aborts every right-dated request anyway. A halt that loses nothing, and whose cause `status` names, seemed the lesser harm.

**Test and cost.** `late_keys::a_shard_with_two_replicas_down_goes_on_while_its_fast_clocks_are_put_right_one_by_one` is marked. No fix is in force, so there is no cost.

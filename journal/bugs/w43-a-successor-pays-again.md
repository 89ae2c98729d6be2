# W43. A successor network paid a key again

**Status.** Fixed.

**Found by** an independent test, by a language model. A payroll's key was made on a clock 4 minutes ahead, or the planner's clock was 10 minutes slow. Both networks paid it.

**Cause.** A successor doubts keys from before its `opened_ms`. That was the planner's clock alone, and allowed nothing for keys that are paid before their time.

**Fix.** Each line of `closing.csv` has a time after that of every id which its shard has decided: the latest date in the certified catalog, and the old network's `id_lead_ms`. The successor opens no earlier.
A payroll's key may lead by minutes, so on a successor the payroll allows for that itself.

| Option | Verdict |
|---|---|
| The time of the last block | Block time can step back. An idle network's file would also differ at each export. |
| A column of its own | Programs that read the four columns, and 0.2.0's check of an earlier file's heading, would break. So the time follows the network's name, in its cell. |
| Add the payroll's lead to `opened_ms` | One rule, but a new network would then take no request at all for ten minutes. |

**Test.** `closing::a_successor_opens_after_every_id_that_was_decided_whatever_the_planners_clock`.

**Limits.** A file of 0.2.0 has no time. The later of the planner's clock and the file's date stands in, and the command says to export again, which needs only the archive.
If the old network once decided something under a date far ahead, the plan is refused until that date, unless the planner lowers the times.

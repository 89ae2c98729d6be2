# The bulk paths on lines of 10, 100 and 1,000 Mbit/s

**The aim.** Each path carries at most 1.5 times its useful bytes, and ends within three times what the spare width allows. Meanwhile no other payment fails, and their p99 is within twice the usual.

**The setting.** `journal/scripts/lines/measure.py WIDTHS PATHS` runs two shards as real processes, with each machine in a network namespace behind `tc tbf`. Other cooperatives make 300 transfers a second, which take 1.4 Mbit/s of each line. Everything shared three cores with other work. Each row is one run, and waits are rounded up to 0.1 s.

That load is lighter than the aim's, which is half of the line. Three cores cannot fill half of the wider lines.

| Path | Mbit/s | Useful MB | Carried, times that | Took, s | The width allows, s | Others that failed | Their usual p99, s | Their p99, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Missed blocks | 10 | 4.4 | **1.67** | 7.6 | 4.0 | 0 | 0.2 | 0.3 |
| | 100 | 4.4 | 1.49 | **2.0** | 0.4 | 0 | 0.2 | 0.2 |
| | 1,000 | 4.4 | **1.59** | **1.5** | 0.04 | 0 | 0.2 | 0.2 |
| Move | 10 | 19.6 | **1.84** | **18.1** | 2.6 | 0 | 0.2 | **0.5** |
| | 100 | 19.6 | **1.55** | **6.8** | 0.2 | 0 | 0.2 | **0.5** |
| | 1,000 | 19.6 | 0.91 | **2.7** | 0.02 | 0 | 0.2 | 0.2 |
| Snapshot | 10 | 26.5 | **2.09** | 53.8 | 24.6 | 0 | 0.2 | 0.3 |
| | 100 | 26.7 | **1.53** | 4.9 | 2.2 | 0 | 0.2 | 0.3 |
| | 1,000 | 26.7 | 1.02 | **2.0** | 0.2 | 0 | 0.2 | 0.3 |
| Audit | 10 | 4.9 | 1.00 | 4.1 | 3.9 | 0 | 0.2 | 0.4 |
| | 100 | 5.0 | 1.00 | 0.6 | 0.4 | 0 | 0.2 | 0.2 |
| | 1,000 | 5.0 | 1.00 | **0.3** | 0.04 | 0 | 0.2 | 0.2 |
| Statement | 10 | 17.4 | **1.51** | 24.5 | 15.2 | 0 | 0.2 | **0.6** |
| | 100 | 16.5 | 1.42 | 2.7 | 1.3 | 0 | 0.1 | 0.1 |
| | 1,000 | 16.9 | 1.33 | **1.5** | 0.1 | 0 | 0.1 | 0.1 |

Bold figures miss the aim. **No payment failed on any path, but only the audit meets the aim for bytes at every width.**

A refill was measured only on 10 Mbit/s, [with its finder's script](../bugs/t85-a-refill-got-nothing.md). It sent 18 MB for segments of 19 MB, and took under 44 s where the spare width allows 26. Payrolls are in [T100](../bugs/t100-payrolls-jam-a-narrow-line.md).

## What is useful

| Path | Its useful bytes |
|---|---|
| Missed blocks | 91 for each of 48,000 transfers. Two replicas of one machine have missed them |
| Move | 28 for each of 100,000 accounts, at each of seven replicas. It carried less on 1,000 Mbit/s, so that is about a tenth too high |
| Snapshot and audit | What an audit receives on an unlimited line. The audit's own row therefore shows only that narrowing adds nothing |
| Statement | What the same call to a new gateway receives on an unlimited line, with nobody paying |

## Why the bold ones miss

- **On wide lines the time is not the line's.** It is a process's start, its execution, a move's two amendments, and the 3 s in which a copy reaches its pace.
- **A move cannot use the spare width of seven lines.** One leader at a time sends each byte to six peers, which allows no less than 15.7 s on 10 Mbit/s. Its extra bytes are slices, and the votes and blocks that late views make replicas repeat.
- **A move delays others by design,** since [its rounds grow until they are a block or two late](../decisions/a-copy-goes-in-rounds.md).
- **A snapshot's row** also has the blocks that were fetched beside it and after it, 17 MB on 10 Mbit/s, and the first chunks of two more tries. Its own chunks came 1.4 times.
- **Missed blocks** are asked of about five peers at the start, and the blocks that were made during the outage by the other payments are not counted as useful.

## The simulator

All seeds ran with `--ground narrow`, and so with liars that trickle, and outages. The sweeps ran on builds from between these changes, and none on their last commit.

| Further flags | Seeds | Build | Passed | Longest wait with quorums |
|---|---|---|--:|--:|
| `--amendments --moves` | 1000 to 1059 | `11b315cc` | 57 of 60 | 9.9 s |
| The same | The same | With rounds | 60 of 60 | 4.9 s |
| The same | 2000 to 2149 | With all but the first, third and last fixes of [T102](../bugs/t102-catching-up-fetched-copies.md) | 150 of 150 | 4.8 s |
| None | 3000 to 3199, 4000 to 4059, 5000 to 5049 | With all of the fixes | 310 of 310 | 5.8 s |

With all of the fixes, two machines that return after 9 s on 50 Mbit/s, under 4,000 transfers a second, failed no transfer, and the longest took 1.6 s.

[T123](../bugs/t123-distance-was-taken-for-a-narrow-line.md) was fixed after these runs. Since then, missed blocks on 10 Mbit/s carry 2.68 times their useful bytes, and take 11.8 s.

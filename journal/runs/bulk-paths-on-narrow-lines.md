# The bulk paths on lines of 10, 100 and 1,000 Mbit/s

**The aim.** Each path carries at most 1.5 times its useful bytes, and ends within three times what the spare width allows. Meanwhile no other payment fails, and their p99 is within twice the usual.

**The setting.** `journal/scripts/lines/measure.py WIDTHS PATHS` runs two shards as real processes, with each machine in a network namespace behind `tc tbf`. Other cooperatives make 300 transfers a second, which take 1.4 Mbit/s of each line. Everything shared three cores with other work. Each row is one run, and waits are rounded up to 0.1 s.

That load is lighter than the aim's, which is half of the line. Three cores cannot fill half of the wider lines.

| Path | Mbit/s | Useful MB | Carried, times that | Took, s | The width allows, s | Others that failed | Their usual p99, s | Their p99, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Snapshot | 10 | 26.5 | **2.09** | 53.8 | 24.6 | 0 | 0.2 | 0.3 |
| | 100 | 26.7 | **1.53** | 4.9 | 2.2 | 0 | 0.2 | 0.3 |
| | 1,000 | 26.7 | 1.02 | **2.0** | 0.2 | 0 | 0.2 | 0.3 |
| Audit | 10 | 4.9 | 1.00 | 4.1 | 3.9 | 0 | 0.2 | 0.4 |
| | 100 | 5.0 | 1.00 | 0.6 | 0.4 | 0 | 0.2 | 0.2 |
| | 1,000 | 5.0 | 1.00 | **0.3** | 0.04 | 0 | 0.2 | 0.2 |
| Statement | 10 | 17.4 | **1.51** | 24.5 | 15.2 | 0 | 0.2 | **0.6** |
| | 100 | 16.5 | 1.42 | 2.7 | 1.3 | 0 | 0.1 | 0.1 |
| | 1,000 | 16.9 | 1.33 | **1.5** | 0.1 | 0 | 0.1 | 0.1 |

Bold figures miss the aim.

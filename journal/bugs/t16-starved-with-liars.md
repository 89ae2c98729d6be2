# T16: starved replicas with liars

**Status.** Open. Far fewer transfers are late, but the longest waits are still 9 to 18 s. An alert fires well above the share of a core at which the promise breaks.

**How it showed.** In five shards, two replicas each colluded. All 35 replicas then fell to one core beside 80 busy loops, under 2,000 transfers a second. Transfers waited 13 to 23 s.

**Cause.** Each replica's votes and blocks were timed, in four runs. The late transfers spent 6 to 9 s in a mempool, just after the fall.

1. **Correct leaders lost their views**, up to five in a row. A leader took 0.5 to 1.1 s to build, and its followers waited 0.15 to 0.7 s. They went by their own lag, which was often 30 to 80 ms,
   since a follower has little to do and is seldom held up just when a timer is due. Beside two liars, one follower that gives up ends the view.
2. **Blocks shrank to a weight of about 550**, because one wait for a core was taken for the time to execute.
3. **The shard was sent all that its allowances permit**, though it was far below the floor of speed. So no replica slept, and each step of a view waited for a turn on the core.

**What changed.** A replica reads from the system how long it has run and waited, and so knows within half a second that it is *starved*. [T1](t1-the-slump.md#starved-replicas) says what it then does.
The longer waits gave liars a new trick, which was to keep each certificate back for 1.3 s. Going round a leader after one turn on a core seemed to help here. It was not kept, since T1's runs with it were worse than the earlier ones.

**Figures.** Each is the longest wait of one run, in seconds, by seed. Three or four runs went at once on a very busy machine, each with its own crowded core. The builds were for release, without link-time optimization.

| Build, with the data in memory | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | **20.8** | **22.2** | **13.4** | | |
| Waits that follow from the system's figures | **17.1** | **11.9** | **12.6** | | |
| Also whole proposals, no gathering, and blocks of at least 3,000 | **16.8** | **13.8** | **16.0** | | |
| Also a quarter of the allowance, and slices for two proposers | **14.2** | **14.5** | **10.9** | | |
| An eighth, a wait of 0.5 s for it, and slices for one | 6.9 | **13.6** | | | |
| A thirty-second, and slices for one | 7.9 | **11.7** | | | |
| A thirty-second, and slices for two | 6.6 | **12.1**, **11.0**, **11.4** | **10.1** | 7.1 | 9.5 |
| Also going round a leader after one turn | | 9.6 | | 7.2 | 8.5 |

Later, together with the fixes of T10, T15 and T23, and with the data on a shared disk:

| Busy loops | Share of a core | With that going round, by seed | What was kept, on seed 1 |
|---|---|---|---|
| 0 | 1/35 | 2: 6.9. 4: 6.7 | |
| 10 | 1/45 | 2: 8.8. 3: 9.9. 4: 8.6 | |
| 25 | 1/60 | 1: 9.3. 2: **12.8** and **10.4**. 3: 9.1 | **17.3** |
| 50 | 1/85 | 1: 8.4. 2: **11.6** | |
| 80 | 1/115 | 1: 9.2. 2: **13.3**. 3: **15.2**. 4: **12.1** | **18.0** |

With 80 loops those runs had up to 792 late transfers. The three runs before any change had 1,822 to 3,573.

**Where the promise breaks.** Five runs kept it with a forty-fifth of a core or more for each replica, one with 0.1 s to spare. Three of five broke it with a sixtieth.
`ReplicaShortOfCpu` fires when a replica has had under a tenth of a core for a minute. Its rule has not been run in Prometheus. A sudden fall can break the promise before any alert fires.

**Attempts that were not kept.**

| Attempt | Result |
|---|---|
| Charging senders by the thread's own time, and not by the clock | 14.7 s against 13.9 s. A flood would also never use up its share at a replica that has little of a core. |
| Handing on leftovers while starved, in three variants | 13.4 to 13.8 s on seed 2, and 4.3 to 9.3 s on seed 3 |
| An eighth of the allowance beside 50 loops | 7.6 and 10.3 s on seeds 1 and 2 |
| Going round a leader after half a turn, or after two | 7.6 to 11.8 s, and 5.8 to 10.4 s |
| Writing the log on the loop's thread, however slow | 16.2 s against 15.5 s |

Eight early runs with the new waits had their data on a disk, and took 12.7 to 21.9 s. In those that were examined all the shards stood still together, for up to 9 s, so the shared disk had probably stalled.

**What is left.** A lying leader still wastes a view of over 2 s, and a full vote meets several. The joint transfers that once took 11.8 s after a restart were not looked into.

**Test.** `starved::transfers_are_decided_in_time_by_starved_replicas_…` stays marked.

**Cost.** A starved network refuses 78 to 90% of this load, where it refused 53 to 61%. It commits 2,400 to 5,000 transfers, where it committed 8,100 to 11,000.

## With the present pacemaker

The rules above went with [the allowances](../decisions/a-queue-for-each-cooperative.md) and the old pacemaker, and the case is now worse. The marked test's steps were played on seed 1, once for each row, with a release build that lacked the fixes of [T26](t26-slow-links.md#with-the-present-pacemaker).
The run had three cores of a machine whose load was about 100 or more, so the figures are rough.

| Change | Late, of all | Longest wait, s |
|---|--:|--:|
| None | 22,256 of 28,111 | 26.8 |
| `leader_timeout_ms=2500`, which stands in for waits that grow at once | 23,741 of 28,111 | 36.5 |
| T26's wait for slow votes, in a test build | 22,770 of 28,111 | 31.9 |
| 250 transfers a second, and not 2,000, which stands in for admitting an eighth | 1,544 of 3,466 | 16.6 |
| 50 a second | 27 of 668 | 12.2 |

A line for each view, in three shards, showed that up to four correct leaders in a row lose their views after the fall. But the views that are won take up to 5 s too, with blocks whose weight is about 500. A view with an empty block takes 0.4 to 0.9 s.
So no rule for waits is the cure. Admitting less helps most, and even a fortieth of the load misses the 10 s. Nothing was changed for this bug.

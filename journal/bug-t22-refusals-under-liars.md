# T22: at 50,000 a second under liars, some runs refuse over 0.01%

**Status.** Open. One cause is fixed, and p99 is nearly back. Four of nine runs still refused 0.02 to 0.16% as `overloaded`, where three runs of `b081d0c` refused none.

**How it showed.** After the fixes of T4, T8 and T10, seeds 9801 to 9803 had a p99 of 3,261, 2,036 and 1,746 ms, longest waits of 5.4, 5.1 and 4.0 s, and refused 0.47, 0.05 and 0.09%.

    scripts/measure liars --seed S --seconds 20 --within 90 --faults liars

**Fixed.** [T4's copies](bug-t4-dropped-slices.md) came in storms, and now wait longer where many streams are busy.
A shard whose interval has grown by half for want of CPU also hands on no [leftovers](bug-t8-slow-disks.md). That change has no test, and the runs are too few to show that it helps.

**Every run.** One idle 32-core machine ran everything, built for release without LTO and with 16 codegen units. Temporary switches turned suspects off. No run had a violation.

| Switch | Turns off |
|---|---|
| Copies | T4's copies by the timer |
| Leftovers, third, short wait | Those three parts of T8's fix |
| Strain | T1's strained shards, its ceiling on allowances, and its longer wait for leaders |
| T1 | The same, with its slower subscriptions to proofs, its bound on gathering, and its passing on of queued requests |
| Rest | The timing of leases by views, the lease for a pledge, T4's rules for passing a slice on, and overtime |

| Code | Off | Seed | p50, ms | p99, ms | Longest, ms | Failed, % | Cores stolen |
|---|---|---|--:|--:|--:|--:|--:|
| `b081d0c` |  | 9801 | 232 | 1,102 | 2,866 | 0 | 0.0 |
|  |  | 9802 | 205 | 1,055 | 2,527 | 0 | 0.6 |
|  |  | 9803 | 167 | 919 | 2,559 | 0 | 0.0 |
| Before the fix |  | 9802 | 476 | never | 7,256 | 1.3167 | 0.6 |
|  |  | 9802 | 211 | 1,494 | 4,902 | 0.0340 | 0.0 |
|  |  | 9801 | 277 | 1,683 | 4,464 | 0.0001 | 0.3 |
|  |  | 9803 | 214 | 2,629 | 4,445 | 0.5588 | 0.1 |
|  | T1 | 9802 | 222 | 1,703 | 4,494 | 0.0008 | 0.1 |
|  | T1, leftovers | 9802 | 224 | 2,014 | 5,581 | 0.0962 | 0.1 |
|  | T1, short wait, third | 9802 | 225 | 2,050 | 4,830 | 0.1008 | 0.2 |
|  | T1, rest | 9802 | 207 | 1,576 | 3,879 | 0.0008 | 0.1 |
|  | T1, copies | 9802 | 192 | 1,092 | 3,233 | 0.0007 | 0.2 |
|  | Copies, leftovers, third | 9802 | 182 | 1,162 | 3,794 | 0 | 0.1 |
|  | T1, copies, leftovers, third | 9802 | 179 | 960 | 3,006 | 0 | 0.2 |
|  | All | 9802 | 240 | 2,078 | 4,525 | 0.4103 | 0.1 |
|  | All | 9802 | 194 | 1,601 | 3,548 | 0.0062 | 0.4 |
| Later copies |  | 9801 | 206 | 954 | 3,712 | 0 | 0.0 |
|  |  | 9802 | 213 | 2,366 | 4,796 | 0.6073 | 0.2 |
|  |  | 9802 | 186 | 1,280 | 3,619 | 0.0007 | 0.0 |
|  |  | 9803 | 188 | 1,235 | 3,636 | 0.0287 | 0.0 |
|  | Strain | 9801 | 349 | 4,146 | 6,625 | 0.8960 | 0.4 |
|  | Copies, leftovers, third | 9802 | 190 | 1,008 | 2,701 | 0 | 0.0 |
| Both changes |  | 9801 | 239 | 1,164 | 4,184 | 0.0004 | 0.1 |
|  |  | 9801 | 192 | 937 | 2,318 | 0 | 0.0 |
|  |  | 9801 | 214 | 1,134 | 3,607 | 0 | 0.1 |
|  |  | 9802 | 195 | 958 | 2,588 | 0 | 0.3 |
|  |  | 9802 | 175 | 863 | 2,368 | 0 | 0.0 |
|  |  | 9802 | 242 | 1,707 | 3,974 | 0.1613 | 0.1 |
|  |  | 9803 | 209 | 1,626 | 4,648 | 0.0827 | 0.3 |
|  |  | 9803 | 198 | 2,113 | 5,095 | 0.1600 | 0.0 |
|  |  | 9803 | 184 | 1,328 | 3,152 | 0.0211 | 0.0 |
| Both, healthy |  | 9801 | 103 | 346 | 727 | 0 | 0.1 |
| Both, `leader-churn` |  | 9801 | 82 | 254 | 816 | 0 | 0.0 |

**What is known of the rest.** In the three worst runs that were sampled, about nine in ten of the requests that gave up stood in the line for their own home, and not for another shard.
Runs refused too much with T1's ceiling off, and one did with every switch off, so the ceiling was left alone. All three runs without copies, leftovers and the third, but with T8's short wait and the rest, refused nothing.
The switches left out the light streams, silence by the witnessed time, the salts, and the clients' dialling. Replicas spend about the same CPU as at `b081d0c`.

**Test.** `runs::a_full_load_among_liars_fails_under_one_transfer_in_ten_thousand` plays the three seeds. It is ignored unless asked for, since it needs a whole machine, and has not itself been run.

**Not tried.** A trace of the refusing shard's views and grants. Keeping T8's third copy of a request from shards that are slow for want of CPU.

**With LTO.** [Eight more runs](runs/what-the-fixes-cost.md#again-at-3b048bb-in-turn-with-b081d0c), in turn with `b081d0c`, confirm it: four refused 0.03 to 1.4%, against one of 0.02%.

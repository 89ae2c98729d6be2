# T22: at 50,000 a second under liars, some runs refuse over 0.01%

**Status.** Fixed: the refusals came from allowances, and [a client now sends at once](../decisions/a-client-sends-at-once.md). The test's three seeds [failed no transfer](../decisions/faults-cost-cpu.md) in `scripts/measure`,
nor did [three runs of `amnesia`](../runs/cost-and-faults-in-format-2.md). The test is unmarked. The rest of this entry is about allowances.

Three causes are fixed, and the runs now cannot be told from those of `b081d0c`. Neither keeps the bar. On a quiet host one of seven runs refused 0.09%, and two of `b081d0c`'s seven refused 0.02 and 0.04%.
In [a later series](../runs/what-the-fixes-cost.md#again-with-the-fixes-for-t22-in-turn-with-b081d0c), on a busier host, four of six refused 0.04 to 3.5%, and five of `b081d0c`'s six refused 0.14 to 4.8%.

Among colluders and restarts more is refused, and more than at `b081d0c`. [T25](t25-colluders-and-restarts.md) has those runs.
[At `1f6e2cb8`](../runs/what-the-fixes-cost.md#all-the-fixes-at-1f6e2cb8-in-turn-with-a315713), two such runs failed 2.2 and 0.87%, two under `liars` failed nothing, and one of two under `amnesia` refused 0.056%.

**How it showed.** After the fixes of T4, T8 and T10, seeds 9801 to 9803 had a p99 of 3,261, 2,036 and 1,746 ms, longest waits of 5.4, 5.1 and 4.0 s, and refused 0.47, 0.05 and 0.09%.

    scripts/measure liars --seed S --seconds 20 --within 90 --faults liars

**Fixed.** [T4's copies](t4-dropped-slices.md) came in storms, and now wait longer where many streams are busy.
A shard whose interval had grown by half for want of CPU also handed on no [leftovers](t8-slow-disks.md). That had no test and showed no benefit, and has been undone. The other two fixes follow from [the traces](#what-the-traces-showed).

**The first runs.** One idle 32-core machine ran everything, built for release without LTO and with 16 codegen units. Temporary switches turned suspects off. No run had a violation.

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

**What those runs showed.** In the three worst runs that were sampled, about nine in ten of the requests that gave up stood in the line for their own home, and not for another shard.
Runs refused too much with T1's ceiling off, and one did with every switch off, so the ceiling was left alone. All three runs without copies, leftovers and the third, but with T8's short wait and the rest, refused nothing.
The switches left out the light streams, silence by the witnessed time, the salts, and the clients' dialling. Replicas spend about the same CPU as at `b081d0c`.

**Test.** `runs::a_full_load_among_liars_fails_under_one_transfer_in_ten_thousand` plays the three seeds. It is ignored unless asked for, since it needs a whole machine. It passed at `cf9ba9cb`.

**Not tried.** Keeping T8's third copy of a request from shards that are slow for want of CPU.

**With LTO.** [Eight more runs](../runs/what-the-fixes-cost.md#again-at-3b048bb-in-turn-with-b081d0c), in turn with `b081d0c`, confirm it: four refused 0.03 to 1.4%, against one of 0.02%.

## What the traces showed

Proposals, lost views, grants and clients' lines were traced on 10 to 30 shards that shared 3 to 8 cores, at 1,250 transfers a second for each shard and with `--block-interval-ms 60`.
**In the runs that were read, every refusal came in the first 5 s of the load.** The network is idle, and then the whole load begins at once, with every lease lapsed.

| Step | What happens | New since `b081d0c` | Fixed |
|---|---|---|---|
| 1 | Idle blocks took 5 ms, so a leader is waited for only 55 ms. The machine fills up, and correct leaders lose their views | No | In part |
| 2 | With two liars on the bench, two lost views end the pulse. The liars get their turns back, and the shard stalls for 1 to 2 s | No | No |
| 3 | Requests stay with the few replicas that had them. One shard made five nearly empty blocks, and then one of weight 11,603 | No | No |
| 4 | A block that makes up for the stall raises what all are said to have earned, to twice the usual. The [ceiling](t2-the-floor.md) then cuts the busiest cooperative's allowance: to 744 where it would have been 1,700, while blocks had 84% to spare. It allowed for four blocks of 60 ms, and they took 250 to 350 ms | Yes | Yes |

A new client may have 400 outstanding, which is 0.17 s of the busiest cooperative's load. So a stall of about 2 s at the start refuses transfers whatever comes after it.

**Fixes.** For step 4, advice now says how long a block takes, and the ceiling allows four such blocks, up to 1.5 s in all. A starved replica gives no such time.
For step 1, a block of weight 128 that is eight times the usual begins an *onset* (`pacemaker/onset.rs`). For 14 final blocks, a replica then waits as if a block took at least 150 ms.

**Tests.** `deferring::the_ceiling_refuses_nothing_that_is_only_in_transit_…`, and `a_load_that_begins_at_once_is_not_judged_by_the_idle_blocks_before_it` in `pacemaker/tests.rs`. No simulated test plays the whole chain.

**Evidence for the onset.** On 27 shards on eight cores of a very busy machine, correct leaders lost 14 to 29 views in the first 3 s without the two fixes, in four runs, and 3 to 18 with them, in five.
6 to 11 shards lost their pulse without them, and 3 to 7 with them. All nine runs were overloaded, and refused 1 to 34%.

**A failed attempt.** The first onset presumed 250 ms, and let blocks grow with the longer wait. A flood's first blocks were then so large that `a_flood_that_fills_every_block_at_most_doubles_its_neighbours_latency` failed, and a test in `slow_disks` had one abort.

**A seed that failed.** On the commit that was measured below, `sim --ground roomy --seed 3` refused two requests while there were quorums. That was not traced, and may be [T10](t10-refusals-with-room.md).
The seed passes together with later changes to allowances and the pacemaker, which does not show that its cause is gone. Those changes are not in the runs below.

**Cost.** During an onset a leader that is gone is waited for up to 150 ms longer, and one that proposes in vain up to 450 ms longer. One payroll on a quiet shard can begin an onset.
A shard whose blocks are slow and at most half full may have up to 1.5 s of its own rate outstanding, whatever the floor of speed. The sum that `allowance.rs` asserts leaves that out.

**What the ceiling's fix missed.** A surge fills blocks and so makes them slow, and the four blocks then lifted the ceiling just where it is needed.
In `deferring::so_does_one_whose_blocks_were_slow_because_they_were_full` a client had 8 s of the floor outstanding, where the sum allows 3.5 s. The block time now counts only while home has room.
The traced case had 84% to spare. Of the runs on 40 shards, only the series in [what the fixes cost](../runs/what-the-fixes-cost.md#again-with-the-fixes-for-t22-in-turn-with-b081d0c) and later runs have this change. Each of the two tests above fails with its fix switched off.

**Runs at full size.** Each pair took turns on one idle 32-core machine, built without LTO. No run had a violation, the host took at most 0.2 cores, and none is left out.
Each cell has p50, p99 and the longest wait in ms, and the number refused out of a million. Over 100 is in bold.

| Seed | `b081d0c` | With both fixes |
|---|---|---|
| 9831 | 278, 1,456, 4,566; 26 | 217, 1,076, 3,463; 0 |
| 9832 | 171, 814, 2,462; 0 | 179, 1,265, 3,161; **887** |
| 9833 | 174, 1,105, 3,418; 1 | 194, 910, 2,956; 0 |
| 9834 | 173, 1,422, 4,325; **439** | 205, 989, 2,860; 4 |
| 9835 | 222, 1,348, 3,787; 2 | 214, 1,070, 3,035; 1 |
| 9836 | 180, 1,037, 3,068; 0 | 184, 939, 3,049; 0 |
| 9837 | 193, 1,125, 3,134; **231** | 193, 967, 3,024; 0 |

| Seed | Just before the fixes | With the ceiling's fix and the failed attempt |
|---|---|---|
| 9821 | 274, 1,459, 3,791; 0 | 200, 807, 2,176; 0 |
| 9822 | 201, 846, 2,580; 0 | 217, 1,070, 3,568; 0 |
| 9823 | 194, 1,523, 3,457; **1,334** | 201, 1,398, 4,441; **128** |
| 9824 | 213, 986, 3,051; 0 | 188, 968, 2,281; 0 |
| 9825 | 240, 1,245, 3,987; 0 | 230, 980, 2,593; 0 |
| 9826 | 350, 1,670, 4,431; **497** | 292, 1,735, 4,112; **1,837** |
| 9827 | 297, 1,411, 3,503; 0 | 260, 1,221, 4,136; 0 |

Seven runs cannot tell one bad run from two, so these show no gain by themselves. The worst earlier runs came while the host took two cores, which did not happen here.

**Left to try.** Steps 2 and 3: a leader whose block is lost could hand its requests to the next proposers.

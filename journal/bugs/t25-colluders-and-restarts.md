# T25: at 50,000 a second among colluders and restarts, some transfers took over 10 s

**Status.** Fixed. Earlier fixes had caused it. In the five runs since, the longest wait was 7.5 s, against 7.6 s at `b081d0c`.
They still fail more than `b081d0c` does, 0.26 to 1.04% against 0.01 to 0.93%, and two earlier runs of the same fix failed 1.6 and 3.7%. That is part of [T22](t22-refusals-under-liars.md).
There is little slack: [a later run](w22-lease-past-a-freeze.md) had no violation, but a wait of 10.2 s when time without a quorum is counted too.

**How it showed.** Both of [two runs at full size](../runs/what-the-fixes-cost.md) broke the 10 s, for six and five of about a million transfers, with waits of 11.1 and 10.6 s. They failed 10.9 and 4.5%, most as `overloaded`.
There was no other violation.

    scripts/measure restarts --seed S --seconds 20 --within 110 --faults colluders-and-restarts

| Commit | Failed, %, on seeds 9871 to 9873 | Longest wait, s | Over 10 s | Replica µs |
|---|---|---|---|---|
| `a315713` | 1.63, 0.002, 0 | 8.2, 4.5, 4.6 | None | 452-494 |
| `b081d0c` | 2.54, 0.06, 0.02 | 8.6, 6.8, 6.4 | None | 448-481 |
| `8d7a063` | 12.51, 8.84, 6.25 | 12.3, 13.3, 11.0 | 115, 80, 6 | 538-625 |
| `40737a5` | 9.71, 7.33, 6.46 | 11.1, 10.4, 12.5 | 11, 2, 2 | 566-590 |
| `2a27bc5` | 4.52, 4.56, 5.11 | 9.6, 9.6, 9.7 | None | 521-532 |
| `205f152` | 7.94, 6.47, 3.48 | 12.1, 10.9, 8.8 | 9, 2, 0 | 515-550 |

**Cause.** Colluders stop voting for correct leaders when a replica restarts, so each restart stalls its shard until that replica votes for a block. There are five such stalls a second. Three fixes made them cost more.

| Fix | What it added | Mended |
|---|---|---|
| [W17](w17-lapsed-vote.md) | A replica that has restarted refuses every lease from before its first vote. Correct leaders still used those, and lost their views for up to 1.3 s more | Yes |
| [L10](l10-witnesses.md) | The replica took 0.8 s to ask 39 other shards what they had seen. It voted after about 1.2 s, where it had taken 0.85 s | Yes |
| [T4](t4-dropped-slices.md) | A stall of over 1.5 s brings copies of all 78 streams to and from the shard, which take CPU | Only in that stalls are shorter |

**Fix.** While more than f leaders have lost their turns, a leader uses no lease from before a peer last asked to rejoin (`pacemaker/view_ages.rs`). Those transfers take the full vote.
What voters refuse has not changed. Liars can ask to rejoin for ever, but their own lost turns are too few for that to count. The other shards are now asked within four ticks, while the replica waits for its nonce anyway.

**Tests.** Both are in `shard`, in simulated time, and both failed before. In `streams::a_shard_that_needs_a_restarted_replica_loses_no_views_to_its_leases` the first decision comes 60 ms after the replica's return, where it took up to 1,320 ms.
The other is `old_disks::forty_shards_are_all_asked_in_the_time_that_a_nonce_is_given`.
`runs::a_full_load_among_colluders_and_restarts_keeps_the_ten_seconds` plays two of the seeds below. It is ignored unless asked for, since it needs a whole machine, and has not itself been run.

**Cost.** The first blocks after such a stall send their transfers to the full vote. So may others, where liars ask to rejoin and a third leader loses its turn. At 40 shards a replica that starts dials up to 70 others in a tick, where it dialled 35.

**Not built.** A replica that trusts its log could refuse only the leases from views that the log knows of. That needs no full votes, but with a rolled-back disk it would let liars stretch a lease again.

## An independent attempt to break it

It broke no promise. Its runs were in simulated time, with one real shard and a played one, and none was at full size.

| Tried | Found |
|---|---|
| One or two liars ask to rejoin every 70 ms, with a new nonce each time. They are otherwise silent, or vote only for their own empty blocks, or withhold their blocks and their votes to finalize, or also give up views early. Pairs lead in a row or apart | Each run had the same full votes and the same longest wait as its twin without the asking, and no abort. Round trips were up to 200 ms |
| Two silent liars ask, and a third leader's blocks reach nobody | The asking then sends transfers to the full vote, as the cost says. None aborted, and the longest waited about 1.1 s |
| W17's bound, by reading | The fix can only raise a leader's `stale_view`, which any liar could already do. The voters' rule is the same. W17's tests pass |
| L10's witnesses, by reading | Their deadline and the rule for having heard a shard are the same. A silent one is asked twice as often. Each answer may be up to 0.4 s older, but all still come after the start. L10's tests pass |
| Limits on dials and files, by reading | A start at 40 shards still opens at most 273 such links, and a replica raises its limit on files. Even if all 273 outsiders dialled one replica at once, it has room for 1,024 strangers |

With round trips of 200 ms and two faulty leaders, 12 to 60 of about 70 transfers took the full vote whether or not anybody asked to rejoin, and the longest took 2.0 s. Why was not traced.

Two cases are kept in `streams`: `two_liars_that_ask_to_rejoin_for_ever_…`, which fails if leaders heed every asking, and `with_a_third_leader_unheard_…`.

## The runs after the fix

All runs in this file had an idle 32-core machine, and release builds without LTO. Here the two took turns. No run had a violation, the host took at most 0.1 cores, and none is left out.
Each cell has the share that failed, the longest wait, and the replicas' CPU for a transfer.

| Faults | Seed | `b081d0c` | With the fix |
|---|---|---|---|
| `colluders-and-restarts` | 9871 | 0.08%, 7.2 s, 452 µs | 0.26%, 6.4 s, 488 µs |
| | 9872 | 0.30%, 7.1 s, 462 µs | 0.99%, 6.6 s, 501 µs |
| | 9873 | 0.03%, 6.0 s, 463 µs | 1.04%, 6.6 s, 464 µs |
| | 9874 | 0.01%, 5.2 s, 446 µs | 0.60%, 7.5 s, 472 µs |
| | 9875 | 0.93%, 7.6 s, 445 µs | 0.37%, 6.3 s, 461 µs |
| `blackout` | 9872 | 11.40%, 7.6 s, 480 µs | 6.71%, 8.1 s, 441 µs |

## The runs that looked for the cause

Temporary switches turned parts of fixes off, on seeds 9872 and 9873. The colluders choose their strategies by the date, so a seed does not repeat a run.
Each run has the share that failed in %, the longest wait in s, and the cores that the host took. **A host that takes a core or more outweighs most switches**, and one run for each shows little.

| Code | Changed by a switch | Runs |
|---|---|---|
| `b081d0c` | | 0.10, 8.3, 0.0; 0.21, 6.2, 0.0; 1.59, 8.7, 1.0 |
| Before the fix | | 4.74, 9.8, 0.0; 4.79, **10.3**, 0.0; 6.51, 9.8, 0.0 |
| | No copies by the timer | 13.79, **11.2**, 3.8 |
| | No timing of leases by views | 10.33, **11.5**, 1.1 |
| | No questions to other shards | 10.12, **13.0**, 0.4 |
| | None of the rest: a lease for a pledge, leftovers, advice | 3.94, **10.7**, 0.0 |
| | No copies, no timing | 1.90, 7.1, 0.0 |
| | All off | 0.50, 6.2, 0.5; 0.99, 6.9, 1.0 |
| | All off but the copies | 1.91, 9.6, 0.8 |
| | All off but the timing | 3.42, **10.5**, 0.0 |
| | All off but the questions | 0.37, 8.2, 0.0 |
| | All off but the rest | 0.95, 6.7, 0.6; 6.77, **10.9**, 1.4 |
| | A restarted replica refuses no lease for that | 3.01, 7.8, 0.0; 3.90, 9.8, 0.2; 1.22, 7.0, 0.1; 2.97, 8.3, 0.1 |
| | The same, with four ticks and both of the last two below | 0.65, 6.8, 0.1; 0.69, 6.4, 0.0 |
| The leaders' half of the fix | | 10.58, **12.4**, 0.4; 2.42, 7.2, 0.0; 0.71, 7.3, 0.0 |
| Both halves | | 3.70, 8.4, 0.3; 1.56, 7.7, 0.0 |
| | No copies by the timer | 2.41, 8.1, 0.0; 1.14, 7.7, 0.0 |
| | A stalled shard sends its copies 1.5 s later | 2.64, 8.0, 0.5 |
| | A stalled shard passes no slice on | 0.58, 6.5, 0.0 |
| | Both of those | 3.03, 9.2, 0.4; 1.66, 7.6, 0.3; 1.62, 7.6, 0.0 |

The last three rows show no clear gain, so neither change was kept. No run with both halves broke the 10 s, but none had a host that took over half a core.
One run each on six shards of a busy machine, at 5,000 a second, failed nothing at `b081d0c` and 2.8% before the fix.

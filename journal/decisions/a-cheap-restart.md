# A process that has lost no vote votes at once, by a marker in its machine's memory

**Topic.** The log, and recovery.

**Decision.** A replica keeps a *marker* in its machine's memory, which names the contents of its log and has the times at which recent views ended. A process that finds
those contents in its own log goes on as if it had been paused. Any other start [rejoins as before](rejoining-among-liars.md).

**Status.** In force.

**Key numbers.** A stalled shard of 500,000 accounts went on 0.8 to 1.3 s after the exec of the replica that it needed, and now does after 0.11 to 0.27 s. All but 7 ms of that is the replay.
At full size under `colluders-and-restarts`, failures fell from 1.1-8.3% to at most 0.004%, with a p99 of 0.9 to 2.0 s. A renewal of the marker takes 2 to 5 µs.

## The problem

A disk cannot show that it has not been rolled back, so every start waited for a nonce or for witnesses. Colluders withhold their votes meanwhile, so the shard stood still for a second.
The replica then refused every older lease, and transfers took the full vote. That was [T25](../bugs/t25-colluders-and-restarts.md), and what was left of it after its fix.
Two unsafe switches, which trusted every log and timed no lease, showed that this was the largest part of the tail.

## What each step gains

    tallyport-lab latency --shards 4 --cooperatives 40 --accounts-per-cooperative 1000 --rate 1000 --seconds 16 \
        --block-interval-ms 60 --round-trip-ms 20 --faults colluders-and-restarts --seed N

Each row adds to the one above. Cells are p99 and the longest wait, in ms. No transfer failed. Computing takes no time there, and a restart next to none.

| | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| `02298fda` | 2,222, 3,444 | 2,271, 3,102 | 2,441, 2,910 | Not run |
| The marker, `5c7444ae` | 535, 1,111 | 1,347, 2,629 | 1,895, 2,606 | 1,751, 3,564 |
| The views' ages, `9ebaa62e` | 364, 606 | 882, 1,175 | 323, 936 | 406, 1,806 |
| Peers repeat the view, `fbfc5d0b` | 364, 606 | 601, 1,040 | 323, 936 | 422, 1,806 |
| Three peers are asked for blocks, `6db71e45` | 364, 606 | 601, 1,040 | 323, 936 | 418, 1,824 |

The first row is a release build, and other changes landed between the rows. With the marker alone a replica still asked once to rejoin, so that leaders would leave its forgotten leases unused. The last step shows nothing here, since a replica that is back at once has missed no block.

**On real processes** one shard had 10 cooperatives of 50,000 accounts and 55,000 transfers behind it. Two replicas were down, and a third was killed and started 0.6 to 0.7 s later.
The figures are ms from its exec, in six restarts each, taken in turn. They are of test builds, on four cores of a busy machine, which moved the replay by more than any change did.

| | Until the log is replayed | From then until a peer is in a new view |
|---|---|---|
| Before the marker | 96-124 | 710, 1,109, 1,110, 1,111, 1,111, 1,216 |
| With the views' ages | 82-209 | 4, 43, 44, 67, 117, 138 |
| With the next two steps | 100-260 | 5, 6, 6, 7, 7, 7 |

### At full size

`scripts/measure NAME --faults colluders-and-restarts --seed N`: 40 x 7, `clearing` at 50,000 a second for 20 s, on an otherwise idle machine of 32 cores. The four versions took turns on each of seeds 7101 to 7103,
in release builds without link-time optimization. Each row adds to the one above, and no run was left out.

| | Failed, % | p99, ms | Longest, s | Replica µs | Blocks a second | Cores stolen |
|---|---|---|---|---|---|---|
| `02298fda` | 8.3, 2.3, 1.1 | Never | **11.2**, 8.0, 7.9 | 539, 469, 487 | 5.9, 7.2, 8.3 | 0.7, 0.2, 0 |
| The marker, `5c7444ae` | 2.3, 1.0, 0.98 | Never, never, 4,655 | 8.1, 6.4, 6.3 | 473, 449, 451 | 7.7, 8.0, 8.2 | 0.4, 0.1, 0 |
| The views' ages, `9ebaa62e` | 0.42, 0, 0 | 2,674, 783, 877 | 6.8, 2.3, 2.7 | 429, 447, 439 | 7.9, 11.4, 11.1 | 0.2, 0, 0 |
| The three smaller steps, `7e10525b` | 0, 0.004, 0 | 1,204, 1,990, 857 | 3.2, 5.5, 3.6 | 433, 413, 440 | 9.0, 9.2, 10.2 | 0.3, 0.1, 0 |
| No fault, `02298fda` | 0 | 381, 220, 239 | 0.9, 0.7, 0.6 | 380, 402, 403 | 12.4, 15.7, 16.0 | 1.1, 0, 0 |
| No fault, `7e10525b` | 0 | 248, 257, 258 | 0.5, 0.5, 0.5 | 400, 402, 399 | 14.9, 16.2, 16.4 | 0.1, 0, 0 |

- The marker alone about halves the failures. The views' ages remove nearly all the rest.
- **The three smaller steps show no gain here.** They were better on one seed, worse on another and level on the third. That row also has the gateways' witness.
- With no fault the CPU is the same. On the two quiet seeds p99 was 19 and 37 ms longer, and p50 5 and 11 ms shorter, which three runs cannot tell from noise.
- The first run of `02298fda` broke the 10 s. No other had a violation.
- Two of the last three runs still miss a p99 of 1 s, and one waits over 5 s. Blocks fall to 9 or 10 a second while 7 cores are idle, so what is left is the pacemaker's and the allowances'.

After the review's fixes, `c6408dd2` took turns with `02298fda` on seeds 7201 to 7203. The host took at most 0.1 cores, and no run had a violation.

| | Failed, % | p99, ms | Longest, s | Replica µs |
|---|---|---|---|---|
| `colluders-and-restarts`, `02298fda` | 2.2, 1.9, 0.91 | Never, never, 4,359 | 8.6, 7.1, 6.7 | 492, 485, 480 |
| `colluders-and-restarts`, `c6408dd2` | 0, 0, 0 | 1,421, 1,010, 1,206 | 4.1, 3.2, 3.2 | 453, 440, 439 |
| `leader-churn`, `02298fda` | 0 | 464, 302, 309 | 1.7, 1.0, 1.4 | 417, 405, 403 |
| `leader-churn`, `c6408dd2` | 0 | 318, 259, 377 | 1.0, 0.9, 1.0 | 405, 406, 394 |
| `site-and-one`, `c6408dd2` | 0 | 533, 605, 488 | 1.9, 1.4, 1.8 | 438, 437, 433 |

## The marker

| Question | Chosen | Not chosen |
|---|---|---|
| What names the log? | For each of the newest 64 segments, a sum of its sectors' checksums. The writer and the replay have those anyway, and pruning leaves the other sums alone | A length: a log that was rolled back and has grown again is as long. The last vote's record: two such logs can end in the same vote. A random number in the log: that changes format 1 |
| Must the log end there? | No. What follows has only votes that never left, so a kill between the sync and the marker, or a torn tail, is still quick | An exact match, which would make a kill inside any sync slow |
| When is it renewed? | In the journal's sync, before the engine hears that it has ended. Also before the engine starts, since that repeats the journal's votes without a sync. Also on each tick | Where a vote is sent, since a vote can also leave inside a certificate |
| A process votes and writes no marker, and the disk then goes back to what the marker names | Every version rewrites the folder's `pid` file before it votes, so the marker is sealed with that file's inode and change time. That covers `02298fda`, another user, and a missing `/dev/shm` | Looking in the log for a later start, which a rollback removes |
| A write fails | The file is removed. If that fails too, the replica stops before the vote leaves | |
| Two folders with one key | They share the file, which names the log of whichever voted last | A lock, without which the second would vote unseen |
| The key moves to another machine and back | The marker expires 30 s after its process. The slow path would have found its own signature in a later certificate, and the quick one does not look | Waiting to be level with four peers, as the switch did. That lets liars choose the delay, and proves nothing |
| Leftovers | Each start removes the expired markers that no process has locked | |
| A snapshot is lost, or was borrowed and never saved | The marker has the view above which voting began, and the replay must reach that and every block that the log calls final | |
| A seed or a resume | Nothing special. A later snapshot only raises the view above which it votes, and a resume has a new log | |

What is left is in [SECURITY.md](../../SECURITY.md): memory that is put back, and two cases that need a return within 30 s.

## The witness that it lost

At first a replica that went on by its marker asked no store and no other shard, as one that was paused asks none. That showed when 119 of `shard`'s older tests were run once with the marker kept at every kill.
One forked, `one_slow_store_among_five_is_enough`, in which the only store that works is that of an intact replica. One never ended, since it waits for a restarted replica's questions.

That fork took five faults at once: three old disks, and the block's other two signers down. Besides, the last two had to miss the block and be restarted within 30 s without a reboot, and every witness of the three had to be silent.
`02298fda` stopped there. So an independent review, by a language model, added a rule: **if three peers ask to rejoin before it has signed a final block, it rejoins too.**
Its engine then hears nothing, gets no answers and gives up on no view, and its marker is void, until the usual wait has ended.

| Option | Verdict |
|---|---|
| Look at the store in the background | Too late. The old disks trust their logs after 0.6 s, and a store has 1.5 s. Not built |
| Wait if any peer asks to rejoin | A liar can always ask, and every restart beside it would be slow again. Not built |
| Wait if three do | Chosen. An old disk trusts its log only on four peers' word, so in that fork all three have asked this replica. One of three is correct, and if the others lie or wait, the shard is stalled anyway |
| The same, with the marker left standing | The three vote meanwhile and stop asking, so a second restart would end the wait: `a_restart_does_not_end_that_wait` |
| Stop the engine, and start it again | A vote that is in its journal and not yet synced would be repeated without a sync. Not built |

**This is still less than `02298fda` had, where a liar is among the three.** Two liars and one old disk, or one and two, need not show three requests. With the other two signers down, that is again five faults at once,
and the old disks' own witnesses must be silent. The stores of the two that restarted quickly are then not asked. [SECURITY.md](../../SECURITY.md#beyond-two-faults) has that row. It was worked out, and has no test.

The review also tried these, and they held. By test: thousands of `Back` and `Rejoin` from two peers do not stop its vote.
By reading: the answers to `Back` are charged like any other, and have a block at most once a second. It found no harm in a kill between any two steps of a vote,
a marker's removal that races a start, or notes of views across a slow start and then a quick one.

## The views' ages

The marker has the notes of the last lease and a quarter, at most 192, and is renewed after a view is noted and before its vote to finalize leaves. The next process moves them to its own clock by the machine's uptime.
A kill after the vote's sync and before the marker loses one note, while the vote is still repeated. So the next process notes its log's latest notarization as it starts, which is again before that vote leaves.
Views that ended while it was down have no note, as after a pause. It was in no quorum for those, so [W17's](../bugs/w17-lapsed-vote.md) argument does not need it.

## Where the rest goes

One start of `02298fda`'s release build, under `strace`, with 21 MB of log of which 6 MB was after the snapshot:

| Part | ms | Done |
|---|---|---|
| Two execs, the manifest and the port | 24. Without `strace` 16, at 40 shards | Nothing |
| Opening the history | 10 | Nothing |
| Decoding and hashing 500,000 accounts | 26 | Nothing |
| Reading and decoding log that the snapshot covers | 25 | Read ahead, and not decoded |
| Executing the rest | 63, or 10 for each MB | Nothing. Snapshots are up to 16 MiB apart, so this is up to 170 ms |
| Looking for damage, and erasing beyond the end | 12 | Nothing |
| Hearing the peers' votes for the present view | Up to 250, their pause between repeats, or until the view timed out | They repeat them when it says that it is back |
| Fetching missed blocks | 15, and 60 for each peer that is down or lies | It asks three at once |
| Dialling, the peers' back-off, tag keys and the engine's start | Within the 7 ms above, on one machine | Nothing. Its own dial ends a peer's back-off. Over a distance this was not measured |
| Being skipped as absent | No turn, in the one trace that was read | Nothing |

Skipping the covered blocks took the median of 15 replays from 174 to 165 ms, and reading ahead to 155. The best were 137, 129 and 117. That is in a test build, and close to the noise.
What remains is mostly hashing and execution. More frequent snapshots would shorten it, and cost every replica CPU all the time. They were not tried.

In simulated time, with round trips of 20 ms and two replicas down, the view that waited for a restarted replica ended 30 to 360 ms after its start. After an absence of 300 ms or more it now ends within 40.

## Wrong guesses

- **That the marker was most of the gain.** Alone it left p99 at 1.3 to 1.9 s on three seeds of four. The leases were as much.
- **That peers could tell by themselves who is back**, by the first frame after a link had closed. A last frame of the old process that is handled after that news uses the signal up, as it did in four of ten restarts in a test,
  and a machine that loses its link says nothing at all. So the replica says that it is back.
- **That a long wait after a restart is the restart's.** In a real run among colluders, one restart was followed by two liars' views of 0.64 s each, and the run's longest wait was 1.4 s. That is the pacemaker giving liars their turns back.

## Tests

`shard`'s `markers` start a replica where no peer can help it, so that it votes only by its marker. `streams` has W17's attack with every process restarted, and `end_to_end`'s `markers` the real file. Seven planted bugs guard the checks.
The simulator keeps the marker over everything but a power cut, and its watch allows a vote without a wait only if the disk still has the last vote that left.
The older tests in `shard` lose the marker at each kill, and so do the blackouts of the lab and of the outside check, so they test the slow path as before.
`second_thoughts` mixes the two paths, and so does the outside check's `three-old-disks`, whose two intact replicas keep their markers.

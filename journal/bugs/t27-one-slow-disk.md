# T27: with two replicas down, one slow disk breaks the 10 s

**Status.** Fixed. Causes 1, 2 and 4 are fixed, the first and last by [the pacemaker that followed](../decisions/a-view-ends-by-agreement.md), and the test passes. Cause 3 remains, but no longer breaks the 10 s, since [two votes share a sync](../decisions/two-votes-in-one-sync.md).

An independent test, by a language model, confirmed that on real processes: the longest of 180 transfers took 8.5 s and none was aborted, against 13.3 s and 23 before.
If both shards of a transfer are in that state, it still takes up to 17 s, and 51 of 180 were aborted. That is T60, which is open.

`with_two_replicas_down_and_one_disk_that_takes_a_second_transfers_are_in_time` plays that, with the simulator's `--slow-disk-ms 1000`. On ten seeds without the fix the longest wait was 11.1 s, five seeds were late, among them the test's first, and 41 transfers were aborted. With it they were 9.0 s, none and one.

**How it shows.** Replicas 0 and 1 of a shard are down, so every quorum needs replica 3. Its syncs begin to take 1 s. Ten `tallyport transfer` commands then start 2 s apart,
each with a payee on a healthy shard. They took 12 to 22 s, and 4 of 30 were aborted as `shard_unavailable`, which blames the healthy shard.
`one_slow_disk.rs`, among the shard's tests, shows it in simulated time: 22.5 s for a transfer within the shard.

## The floor

A vote leaves only once it is on disk, and the engine saves one vote at a time. So the slow replica spends two syncs on each block, and one on each view of a leader that is down.
A rotation is then 12 syncs for 5 blocks. An idle shard makes blocks too, so that disk never rests.

| Syncs of a slow disk, in a row | Least | Most, with no view lost | Measured, with no view lost |
|---|--:|--:|--:|
| One shard | 2 | 7 | 2.0 to 7.0 |
| Across shards on a standing vote, and only home is slow | 2 | 7 | 2.0 to 6.4 |
| The full vote, and only home is slow | 4 | 11 | 6.1 to 10.5 |
| A standing vote, and both shards are slow | 4 | 14 | Not run |
| The full vote, and both are slow | 8 | Under 28 | Not run |

The first two columns are counted, and not measured. The 7 are for a request that just misses the last block before the two dead leaders: the vote to finalize that block's parent,
its own two votes, two votes to nullify, and two for the next block. The full vote adds 4, since the other shard answers only after home's next block has been proposed.
If every disk is slow a block has three syncs in a row, and not two, since followers wait for the leader's vote.

## Where the syncs go

This is every sync of replica 3 in one simulated run, from the moment at which its disk turned slow. The transfer was sent then.

| Second | Its vote | The other four |
|--:|---|---|
| 1 | For block 40 | Gave up on view 40 after 139 ms |
| 2, 3 | Nullify 40 and 41 | Gave up on 41 after 139 ms too |
| 4, 5 | Nullify 42 and 43 | Those leaders are down |
| 6, 7 | For block 44; nullify 44 | Gave up after 607 ms |
| 8 | Nullify 45, its own turn | Gave up after about 400 ms |
| 9, 10 | For block 46; nullify 46 | Gave up after 608 ms |
| 11 | Nullify 47 | The same |
| 12, 13 | For block 48; nullify 48 | Gave up after 850 ms |
| 14, 15 | Nullify 49 and 50 | Those leaders are down. Overtime begins |
| 16, 17 | For block 51; finalize 51 | Wait up to 3 s. The transfer is final |

Of 17 syncs, 11 go to views that running leaders lost, 4 to leaders that are down, and 2 to the block that ends it. Blocks 40, 44, 46 and 48 all got their quorums. But a replica that has voted to nullify
a view may not vote to finalize it. Real processes gave the same sequence. In six runs the slow process synced its log 186 times, and nothing else but the backup, 15 times, which no vote waits for.

## The causes

1. **Views are lost until overtime begins.** Waits follow the latency of *final* blocks, and none becomes final. They also stop at 1.5 s a view, where this one needs 2 s.
   Overtime comes only after nine views without a pulse. To give up gains nothing here: the vote to nullify needs the same slow replica.
2. **The command waited for a pulse before it sent anything.** Fixed. It asks for its home's date if a clock that is 30 s behind could hide that the request has expired. A request without a key
   lives for just 30 s, so that was always so. The pulse takes three blocks, or gives up after 5 s. An id that was just drawn now skips it.
   This cost healthy shards too: 20 commands in a row were 5 to 7 blocks apart, and one that was traced sent after 0.42 s.
3. **A transfer across shards takes the full vote.** A standing vote's lease is 1.5 s, and a block takes 2 to 3 s. So home needs two blocks. While views are lost, the 5 s for votes can pass too,
   which would explain the aborts. They were not traced.
4. **One sync in each rotation saves no vote.** A replica that waits overtime flushes its log in each heartbeat, in case it is stuck with a notarization (`save_notarization`). It does so even while it saves a vote.
   As leader, its vote for its own block then queues behind that flush, and the block comes just as 3 s of overtime end. It lost all six of its turns in 80 s.
   To flush only while `is_at_rest` cured that. The change, `82cba2f5`, is not in force, since two simulated tests were failing at the time, alike with and without it.

## Each cause alone

Causes 1 and 3 were removed by switches that are only in `f8ec72fe`. *Long waits* gives every view 5 s. *Agreement* is the rule in the last section. *A long lease* is a `standing_vote_ms` of 20 s, with a `silence_limit_ms` of 40 s.

Real processes, in a test build on four cores of a busy machine. A cell is three runs of ten transfers: the median and the longest in seconds, and how many of the 30 took over 10 s.

| Removed | One shard | Across shards |
|---|---|---|
| Nothing | 12.0, 22.1, 21 late | 16.3, 22.3, 30 late, 4 aborted |
| 1, by long waits | 8.3, 11.0, 4 late | 12.2, 14.6, 30 late |
| **2, as the code now is** | 8.2, 20.2, 12 late | 14.2, 25.3, 28 late, 5 aborted |
| 4 | 10.8, 17.2, 21 late | 16.3, 22.3, 30 late, 8 aborted |
| 2 and 4 | 9.1, 23.1, 12 late | 13.6, 21.2, 27 late, 4 aborted |
| 2, and 1 by long waits | 4.1, 6.1, none | 8.1, 10.5, 10 late |
| 2 and 4, and 1 by agreement | 4.1, 7.0, none | 8.1, 10.4, 10 late |
| 2 and 3, and 1 by long waits | | 4.1, 6.4, none |
| 2, when the disk has been slow for 40 s | 4.2, 9.4, none | 9.4, 13.6, 12 late |
| 2 and 4, likewise | 4.2, 8.3, none | 7.7, 13.7, 7 late |

The longest waits depend on where in the rotation the disk turns slow, so three runs cannot rank the rows that still lose views. Simulated time can. It had one shard, four choices of the slow and the dead replicas,
three starting moments, and ten transfers in each. They went to every replica, and their times are up to 0.3 s too long.

| Removed | Syncs of 250 ms | 500 ms | 1 s | 1 s, after a minute of it |
|---|---|---|---|---|
| Nothing | 1.1, 3.1 | 2.8, 6.8 | 8.3, 22.3; 46 of 120 late | 4.3, 9.3 |
| 4 | 1.1, 3.1 | 2.8, 6.8 | 8.3, 22.3; 46 late | 4.3, 6.3 |
| 1, by long waits | 1.3, 1.8 | 2.3, 3.3 | 4.3, 6.3 | 4.3, 6.3 |
| 4, and 1 by agreement | 1.3, 1.8 | 2.3, 3.3 | 4.3, 6.3 | 4.3, 6.3 |

With a round trip of 20 ms, where votes go to everyone, syncs of 1 s gave 7.3 and 20.3 s, and 4.3 and 6.3 s with either cure of cause 1.

## Wrong guesses

- That the time went to repeated syncs, or to those of other files. Only cause 4 is such a sync, and it plays no part until overtime has begun.
- That the simulation showed it all. Without lost views it took 4 s, and real commands still took 8 s. The difference was cause 2, in the command, which no simulation runs.
- That those 4 s were the client's aim, or its retries. The replicas' logs showed each request arriving 5.0 s after the command's "Sending", and going into the next block or the one after.

## What the next pacemaker must do

- **It cannot have only fixed waits of under a second.** This shard's quorum comes two syncs after a view begins. With a shorter wait that never grows, no block would ever be final.
- **It cannot learn its waits from final blocks alone**, since a wait that is too short leaves none.
- **It should give up by agreement.** A replica whose time is over only says so, and can still vote to finalize. It votes to nullify once four peers have said so too, or three have voted to nullify,
  or the leader is passed over. Nobody says so while saving a vote, or before its own vote has had time to come back. So a quorum that needs the slow replica waits for it, and one that does not, does not.
  That matched waits of 5 s, from the first view on, with the short waits and no overtime. `Waiting::is_out_of_time` is already the message.
- **That rule is not proved.** It adds a crossing to each view that times out. Two liars can supply the missing words, so beside them a slow disk is a third fault. As a crude switch it failed 5 of the first 95 of the shard's tests,
  in `comebacks`, `hearsay` and `leapfrog`. Those were not traced, and the other tests were not run. Nor was it tried at full size.
- **A replica should sync for nothing but its votes** while it has any to cast.
- **The promise needs a declared sync time, whatever the pacemaker.** A block can cost 7 syncs while two replicas are down. So 10 s allow about 1.4 s a sync for one shard, 0.7 s for two on a standing vote, and 0.35 s for the full vote.
  The lease and the deadline for votes must follow that time too. With today's lease the case above still takes up to 10.5 s.

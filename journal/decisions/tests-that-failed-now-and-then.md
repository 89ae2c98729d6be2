# Tests that failed now and then

**Topic.** Testing and measuring.

**Decision.** Each took for granted something that no promise says, and now makes sure of it. All their assertions stay.

**Status.** In force.

| Test | What it took for granted | Now |
|---|---|---|
| The console's `test_a_flooder_is_shown_held_back_but_not_to_strangers` | That a flood fills the queues of three replicas at once. A starved flooder fills none, and in one failure only 4,938 of 1.19 million requests were refused. It also failed with `a315713` | The replicas have a `queue_weight` of 100, which every volley overfills. So it no longer reaches the bound that follows from an allowance |
| Those that follow [the guide to deploying](../../docs/deploying.md) | That every replica listens once a transfer has committed. `probe` once found both replicas of a machine refusing. Their logs were not kept, so a slow start is only the likely cause | They wait until all vote, and assert that none has crashed |
| `after_a_restart_no_balance_is_older_than_a_transfer_that_was_shown` | That seven replicas which are put back to their beginning vote again. They [do not](../bugs/l10-witnesses.md) if a block has reached their store by then | The store is put back too |
| `attack_22_a_cooperative_floods_a_stream_with_payrolls` | That some payroll of the flood is aborted | See [S11](../bugs/s11-aborted-prepares.md). The headers show only that the window is over half full, and the abort that a limit was reached |
| `attack_18_block_time_stays_near_the_clock_and_never_goes_back` | That liars who also waste their turns get a date ahead into a final block within 60 s. In 10 of 96 runs they had not after 13 s, most likely because they were benched | If they have not after 45 s, liars that only date ahead must. In such a run, running ahead is not tried together with the other two lies |

That last change was not enough, and the test has been [replaced again](../bugs/t19-benched-liars.md).

## Those that a review thought likely to fail

Those on real processes were run once each, with 130 to 250 threads waiting for 32 cores.

| Test | State |
|---|---|
| The tests of `way_back` that wait for the streams to settle | They slept for four leases, which a shard counts by its own blocks. Now they also wait until both streams are empty, and have stayed so for ten blocks of each shard |
| `replicas_that_all_lost_their_snapshots_under_load…` | The review had not named it, and it failed. It needed five snapshots of every replica within 120 s, which is a speed. Now each of the five has those 120 s |
| `the_fixed_seeds_keep_every_promise_and_reach_every_rare_path` | It no longer needs every rare path in 64 seeds. It goes on, up to 384, until it has them all |
| `a_shard_survives_two_deaths_and_a_third_strands_no_money` | Unchanged, and it passed. Its 2 s count from the replica's death, and a busy machine only lengthens them |
| The floods of `net` | Unchanged, and not run. They bound the thread's CPU time by the time that has passed, and a busy machine adds only to the second |
| `attack_18_block_time_stays_near_the_clock…` | Unchanged, and it passed. It reads the clock after the block, so a delay cannot put the block too far ahead |
| The floods of `attacks`, `replicas_come_back_from_empty_old_and_corrupted_disks` and `every_workload_commits_with_no_violation` | They passed. They ask for the 10 s and for no refusal, which are promises, so they stay. They can fail while [T10](../bugs/t10-refusals-with-room.md) and [T1](../bugs/t1-the-slump.md) are open |
| `a_new_gateway_has_the_whole_past_after_history_has_turned_over_ten_times` | It passed. In two more runs of its half with `amnesia`, the ten turnovers took 40 and 44 of their 48 s, and there were 20 and 70 violations. The 70 were late transfers, and the first 20 were not kept. [A stall of 10 s gives as many](pausing-the-drill.md) |

## Two that failed a whole run of `./test.sh`

A run on `205f152` failed on an idle machine, and its log does not say in which suite. The next run of that commit, on a busy machine, had these two failures. Either may have been the first.

**The outside check's self-test** said that the judge had missed `a saved request is dropped`. It takes the quickest call that got a 202, and has its caller find nothing 11 s later.
A calm run closes 22 to 25 s after its start, and its gateways then get empty disks. If the call came in the last seconds of the 15 s of load, its gateway had lost its disk within those 11 s, which is a true excuse.
The self-test already removed the closing kills from the record, and now it removes the empty disks too. The judge is unchanged.
With the call drawn at random from the failed record, the two cases failed 7 times in 80 before, and never in 200 afterwards. No other case failed in 40 such draws from that record, or in 8 from each of three others.

**`attack_26_liars_send_the_longest_frames_of_the_shortest_items`** had a transfer refused. A local network's replicas have a priority ten steps below their owner's, so one busy thread leaves a replica a tenth of its core.
The suites `shard` and `simulator` start a thread for each core, or several, and they ran beside the real networks. Replicas that are [starved](../bugs/t1-the-slump.md#starved-replicas) and have late blocks make their clients refuse,
and in these tests two leaders in a row are dead, which makes blocks late.

| The five tests of `attack_26`, on four cores | Failed |
|---|--:|
| Alone | 0 |
| Beside 12 busy loops with the replicas' own priority | 0 |
| Beside 12 busy loops with the usual priority | 4 |
| Beside 40 of those | 4 |

Each row is one run, with a client that printed why it refused. Every refusal came on the advice that home was starved, and one failure beside 40 loops was a `shard_unavailable`. So the replicas had no room, and these tests take for granted that they have.
`./test.sh` now runs the suites of real networks after all the others. No test has changed, and a crowded shard that loses a leader still refuses a light load.

That order also ends a smaller risk. Cargo replaces `target/debug/tallyport` for the first suite of that package, which used to be just as `attacks` was starting its first replicas.

## A new shard's first leaders were benched

`a_restart_waits_for_a_whole_shard_*` failed in one full run, and in 6 of 24 copies run at once. `deploy restart` named correct replicas as out, since they led no block for 5 s.
Their logs showed why. A new shard's replicas begin to vote some tenths of a second apart, so the leaders of views 1 and 2 can lose their turns, and one lost turn benched them for 32 rotations.
Sparing the first rotation (`4848873f`) made `liars_on_slow_disks_delay_no_transfer_*` fail, so it was undone. Such a leader still sits out for about 45 s of an idle shard, which is within the command's usual wait.
Having the test first wait until all had led (`56263b9a`) made it weaker, and it still failed once on an overloaded machine, so that was undone too.

The fault was the command's. It needs to know that the other six vote, and it asked whether they lead.

| Evidence that a replica is in | Verdict |
|---|---|
| It has led a new final block | Enough, but a benched replica has none for up to 128 rotations |
| Its signature is in a new certificate | A certificate has the first five votes, so a distant replica may be in none |
| It says that it votes, and shows a new certified block | So does one whose messages reach nobody |
| No bench while a shard is idle | Not built. A liar would delay the first transfer after each pause, and a busy shard would still be refused |
| **f + 1 replicas that have just led have heard it vote for a block since** | Chosen, beside the first. One of them is correct, and a leader hears every vote in its view |

A status now has the latest view in which each seat was heard to vote, which the replica already kept. The pacemaker and the test are unchanged.
The restarted replica must still lead, so that a version which can vote but not propose stops an upgrade at its first replica.

## A segment that had not ended yet

`machines_are_upgraded_in_turn_*` asserted at its end that a store has a segment of the new format. Under its light load a segment ends 10 s after its first block, and is stored in the background.
On an idle machine the steps after the switch can take less than that. The test now waits for the segment.

## A file that could be finished after all

`a_file_that_cannot_be_finished_*` kills a shard during a download, and expects the file to be cut short. In one whole run the file was complete.
A gateway copies entries to its disk in the background, so the test passed only while the copier was behind. Its gateway now keeps no copies, and is restarted before the download.

## A minute that ended during a stall

`a_lapse_is_proved_in_time_*` stalls a payroll for 9 s, and in one run it ended as `expired`. A minute had ended during the stall, and its attempts expire with it.
A payroll has three tries, and begins at the oldest minute for which a shard could still hold money. By the code, this test's vote deadline of 120 s makes that two minutes ago, which leaves one try.
The test was made to begin in the first half of a minute. That hid [T52](../bugs/t52-tries-spent-on-the-past.md), and has been undone.

## A gateway that had shown nothing new

`a_network_of_format_2_opens_whole_*` counted the folders that were marked for format 3, and in one whole run found 15 of 16. A gateway marks its folder before it shows a block of the new format.
One gateway had only answered repeats from its own store, so its mark came with its feed's next empty answer, about 6 s after the switch, and a quick machine had finished by then.
We infer that from the marks' times in another run. The test now has each gateway read a balance, and requires its mark at once. It waits for the replicas' marks.

# T1: when CPU falls in a surge, repeats and lookups choke the shard

**Status.** Open. The collapse is gone. Replicas now know [when they are starved](#starved-replicas). Beside 100 busy loops the longest waits are now [11 to 22 s](#slump-side-by-side), where they were 17 to 23 s, and far fewer transfers are late. [One later run](../runs/the-outside-check.md#every-scenario-with-the-new-engine), with lapses and on a busy machine, took 30.7 s and had 12,568 late waits. When four shards lose half of their one core in an uneven surge, [transfers take up to 14.7 s](../runs/uneven-overload.md#surges).

**How it showed.** 400 clients offered 45,000 transfers a second to 28 replicas, which then fell from four cores to one. Transfers waited 15 to 38 s.

**Cause.** All that waited was asked for again by the clock, and a lookup scanned whole blocks. After the fall the replicas handled over 20,000 frames a second,
none of them slept, and a view took 2 s. Followers waited 750 ms at most, so many views were lost too.

**What changed.**

- A block gets an index of its ids at its first lookup.
- A leader gathers for at most 10 ms before it proposes.
- A relay that has three sources asks more only every 2 s. A replica that lags waits longer for proofs, and before it copies a silent stream.
- A replica whose loop runs over 100 ms late tells its clients that it is *strained*. While three say so, a client asks again only in rounds, once a second, and sends a replica ten frames of requests a second at most.
- A lag of over 94 ms lengthens the longest wait for a leader, up to 2 s. A lag of over 75 ms fades four times more slowly.
- A replica that lags passes every request on to the next proposers.
- Requests that are over 2 s old have up to half of a block, oldest first.
- What may be outstanding [has a ceiling](t2-the-floor.md).

**Figures.** Each is the longest wait of one run, in seconds. Real processes had eight cores of a very busy machine, release builds without link-time optimization, and their data on a shared disk.

| Case | Before | After |
|---|---|---|
| The first case, on seeds 1 to 5 | 22.5 on seed 1 | 7.4, 8.3, 9.7, 8.4, 7.0 |
| `ten_seconds::a_surge_is_decided_in_time_…`, simulated | 10.3 on a315713 | 7.7. Its flags on seeds 2 to 4: 9.6, **10.3**, 7.7 |
| The same on seeds 1 to 4, together with the fixes of T8 and T10 | | **10.6**, 8.1, 8.9, 8.5 |
| Eight slow shards, simulated | 14.4 on a315713 | **10.9** |
| `testing/outside-check/run --scenario slump`, seed 1 | Broken | **17.7** |
| The same on seeds 41 and 44, in [the outside check](../runs/the-outside-check.md) | | **17.2**, **21.4** |

The eight shards are `tallyport-lab overload --shards 8 --cooperatives 400 --accounts-per-cooperative 1000 --seconds 14 --until 8 --seed 1 --speed 30000 --rate 1000 --surge 24000 --slump`.
The rows of `slump` have payrolls and 100 busy loops, as [T2](t2-the-floor.md) has.

**Tests.** `deferring::a_strained_shard_is_asked_again_only_once_a_second_for_all_that_is_late` tests the rounds. The simulated test stays marked, since any change of timing moves it by 2 s.

**Attempts.** These are of the first case, with one to five runs each. Runs of one build differ by 2 s.

| Attempt | Result |
|---|---|
| A retry budget, of one each 500 ms and one for every two answers, in place of the rounds | 13.2, 13.6 and 17.3 s. It saves ids, and the cost is in frames. With no free retries and no early dials, stragglers took 18.8 s at a shard that was idle again. |
| Rounds of 2 s | 6.9 to 9.2 s, which is a little better. Each liar that swallows a request would cost 2 s, so it was not kept. |
| No longer wait for leaders | 11.8 s, against 8.8 s |
| Larger blocks while lagging | 10.0 and 11.6 s. The first block after the fall is lost, and its work with it. |
| An eighth of a lagging replica's time for clients and relays | 8.6 s, against 9.0 s |
| All that was kept, but for the halved ceiling, passing on, and the half for old requests | 10.0, 9.6, 9.1, 7.2 and 9.3 s. The eight slow shards had 9.7 s, but a dozen near variants had 10.2 to 12.9 s. |

**Cost.** While a shard is strained, each retry and each further replica of a read comes up to 1 s later, and a request may leave 100 ms later. The sum that
`pace.rs` asserts for liars holds only for replicas that lag by under 94 ms. A cooperative that dates its keys back can take the half of a block that is for old requests, and leaves the others their turns in the rest.
Replicas send clients one new message, `Advice`.

**What the first fix missed.** Old requests were chosen before the turns began, so a cooperative that kept dating its keys back left no block empty, and none with more than half of its room.
A neighbour's request that weighed more than that half was never chosen. Blocks shrink to a weight of 500, and a payroll may weigh 1,000. Now the part that is kept for the turns always holds the first of them.
In `mempool/requests.rs`, `requests_that_are_dated_back_do_not_keep_a_neighbours_payroll_out_of_small_blocks` failed without that, and the test before it shows the half for old requests.
`reading::each_id_of_a_long_block_is_found_…` tests the answers of the index, and not its speed. `starving::a_leader_whose_queue_never_empties_…` tests the bound on gathering.

That first turn went by the view, and so does the leader. With seven busy cooperatives, or seven shards that send slices, each went first with only one leader, which might be down.
Now each round starts one further on where the senders are a multiple of seven. `every_sender_goes_first_with_every_leader` tests that. It was found by reading, and no run showed it.

**Advice could be lost for good.** A link whose queue is full drops a frame and stays open, and a replica told a client only of changes. A client that stopped reading for a while could so miss the start of a strain, or its end, or its company, at every replica at once.
A replica now repeats its advice every 2 s to each client that has had any, which costs one frame of 10 bytes. `advice::advice_that_may_have_been_dropped_is_given_again` failed before.

## Starved replicas

**Where the seconds went.** In the outside check's `slump` a replica gets 7 ms of a core each second. Timings in a run of 20.4 s showed hardly a lost view, but each view took 1.5 s.
The slowest fiftieth of the transfers spent 1.9 s in the mempool, 2.1 s in their first block, 8.3 s on votes and 2.6 s at the other shards, besides up to 2 s in their gateway's line.

- **A view is five or six waits for a core**, of up to 0.45 s each. The leader had two or three of them. It woke its followers with the plan, lost the core to them, and only then built the block.
- **No replica ever slept**, since clients still sent what their allowances permit. Nine frames in ten were not consensus.
- **One wait for a core counted as 200 ms of its sender's work**, and so put a correct peer's votes to rest.

**What changed.** A replica reads from `/proc` how long its thread has run and waited. It is *starved* if it gets under a fiftieth of a core when it has work, or under a twentieth while its loop is also over 75 ms late. Then:

- Its wait for a core counts as its lag, and senders may have four such waits on top of their savings.
- As a leader it gathers nothing, and sends plan, header and vote together. Its blocks keep room for a weight of 3,000 until views fail.
- It passes a slice on to two proposers.
- It tells its clients. While three say so, their allowances are a thirty-second, nothing follows a request that overdraws one, and a request waits 0.5 s for one.

**Figures.** The longest wait of each run, in seconds. The machine was very busy, and a run had four cores unless its row says otherwise.

| `testing/outside-check/run --scenario slump` | Seed 41 | Seed 44 |
|---|---|---|
| Before | **17.2** on eight cores, **20.4** | |
| Charging by the thread's own time, which was not kept | **14.4**, **16.9** | **17.6** |
| Also whole proposals, no gathering, and slices for two | **13.9** | |
| The same with a quarter of the allowance and rounds of 2 s | **16.8** | |
| Starved by the system's figures, with an eighth of the allowance. Data in memory | **11.6** | 7.3 |
| With a thirty-second, slices for two, and the history's threads at full priority, which was not kept. Data in memory | 5.9 | 9.4 |
| Together with the fixes of T10, T15 and T23, and going round a leader after one turn on a core. Data on a shared disk | 9.9 but void, **17.8**, and **14.3** in memory | **12.4** |
| The same on eight cores | **15.9** | **17.3** |
| What was kept: no such going round, and nothing follows a payroll | **21.8** | **22.0** |

The recorder sent 74 to 94% of the surge in time in the runs on four cores of the last three rows, and about 99% in earlier ones. The machine's load was about 200, so its cores may have been slower.
Then two builds ran side by side on seed 41, with their data on the disk. That of `3b048bb` took **20.9** s, with 564 late transfers. One with a thirty-second and slices for two, and without those other fixes, took **15.1** s, with 42.
What was kept had 130 and 199 late transfers. Whether the other fixes account for that is not known.

The first case took **10.1**, 7.6, 9.7 and 8.5 s on seeds 1 to 4, with the build of the 9.9 s above. Earlier, with its data in memory, it took 5.0 and 7.9 s on seeds 1 and 2. The payrolls of T2 took **14.7** s.

Eighteen shortened runs tried other things. Broadcast votes, building ahead, writing the log on the loop's thread, and handing on leftovers showed no gain that could be told from noise.

**What is left.** Most late transfers were admitted just at the fall, after 2 s in line. In the one such run that was timed, they then lay 5 s in a mempool. Simulated replicas are never starved, so the simulated cases are unchanged.

**Tests.** In `starving.rs` a replica is told that it has 80 rivals for its core. There are also the tests of `crowding.rs`, one each in `pacemaker/tests.rs` and `scheduler.rs`, and two in `deferring.rs`.

**Cost.** A starved shard refuses most of its load: `slump` commits 11,900 to 15,400 transfers, where it committed 13,900 to 15,900. [T16](t16-starved-with-liars.md) loses more than half. That lasts for up to 6 s after the CPU is back.
`Advice` has one more byte, and a replica reads one line of `/proc` ten times a second. Where that file is missing, no replica is ever starved.
Ten shards with liars, at 12,500 transfers a second on eight cores, failed none. Their longest wait for a core was 51 ms, and starvation begins at 75 ms. The 40 shards were not run.

## What the word of starvation missed

**A crowded shard refused a light load that it could do in time.** A replica told its clients of starvation by its share of a core alone. Three shards of `tallyport-lab run --workload clearing --rate 200 --seconds 3 --clients 2`
shared four cores with 32 busy loops, whose priority was ten steps higher than the replicas'. A machine that runs many tests at once can be like that.

| Build | Refused of about 570, on seeds 1 to 3 | Longest wait, s |
|---|---|---|
| Before replicas knew of starvation | 0, 0, 0 | 1.8, 2.0, 1.9 |
| Starved by the share of a core | **50**, **172**, **14** | 3.1, 4.9, 3.1 |
| Only after a late block | 0, 0, 0 | 2.2, 2.4, 2.0 |

Beside 16 loops the second build refused nothing in three runs.

**Fix.** A starved replica now tells its clients so only within 5 s of a time in which no block became final for a heartbeat and 0.6 s. Its own waits follow its share of a core as before.
`starving::a_starved_replica_tells_its_clients_so_but_not_before_a_block_is_late` failed without that. No test shows the end of the 5 s.

**What that missed.** A shard that started while it was starved told its clients nothing until a block after its first final one was late, and the test of that case had been dropped.
A starved replica now also tells them until it has seen a block become final as a voter. `starving::a_starved_replica_tells_its_clients_so` is back as it was, and failed without that.
The wait for that first block does not count as a late block, or every start on a crowded machine would be followed by 5 s of refusals: `a_slow_start_is_not_held_against_…`.
A client needs the word of three replicas, and while three do not vote their shard decides nothing.
An independent attempt read this for refusals after a start, and for use by liars. `dev` is ready only after a final block, so what follows that is not affected. But two liars and one starved replica that has yet to vote
are three, and get most transfers refused at a shard that makes quick blocks, until that replica votes. That was not run.

The light load above was run again in ten pairs, with that change (`ecb7885`) and without it (`ed78474`), beside 8 busy loops on a machine whose load was 110 to 160. Its longest waits were 2.3 to 7.1 s, so blocks were late.
With the change five runs refused, 1 to 299 of about 570, and without it six, 5 to 167. That is too noisy to rank them. Two earlier runs with the change refused 71 and 297, and beside 32 loops two of three were not ready in 65 s. Those had no pair.

**Cost.** Clients hear of a fall no sooner than 0.8 s after the last final block, and the runs below suggest that more transfers are then late. A crowded shard that also loses a leader can still refuse a light load for those 5 s.

## Slump, side by side

Two runs of `testing/outside-check/run --scenario slump` went at a time, each on four cores of its own, with its data on a shared disk. The machine's other cores were very busy, and the builds were for release without link-time optimization.
Each cell has the longest wait in seconds and the number of late transfers. No run is left out.

| Build | Seed 41 | 42 | 43 | 44 | 45 | 46 |
|---|---|---|---|---|---|---|
| Before replicas knew of starvation | 20.0; 802 | 21.7; 471 | 17.4; 349 | 18.1; 331 | 23.4; 509 | 20.3; 471 |
| What was kept above | 13.8; 32 | 15.3; 87 | 8.5; 0, void | 12.5; 19 | | |
| With [T22](t22-refusals-under-liars.md)'s fixes | 17.3; 70 | | | 12.4; 12 | 12.7; 34 | |
| The same, without the block time in the ceiling | 7.0; 0, void | | | 9.8; 0, void | | |
| With T22's fixes, and going round a leader after one turn | | | | 14.9; 66 | | |
| With T22's fixes, and starved only after a late block | 13.1; 38 | | | 16.3; 73 | 12.3; 28 | |
| The same, without the block time in the ceiling | | | | 14.1; 29 | | |
| **As it is now:** a late block, and the block time only with room | 11.2; 17 | 21.8; 334 | | 15.6; 107 | 16.0; 193 | 16.5; 66 |

So the gain is real, and was not lost to the fixes of T10, T15 and T23. No later run had as many late transfers as the older build on its seed. Runs of one build differ by up to 10 s, so these are too few to rank the later builds.
The recorder had one core, and sent as little as 61% of the surge in time. The judge takes its stalls off each wait, so every figure may be too low, and the three void runs do not show that the promise held.

Before the last two changes, the starved tests of T2, T16 and T17 took 17.3, 16.7 and 11.2 s, with 374, 607 and 117 late. With the late block, T16's took 15.6 s, with 941 late. The three simulated tests of `ten_seconds` passed, and the two of T1 stay marked.

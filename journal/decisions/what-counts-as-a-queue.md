# A stall of a gateway is no overload

**Topic.** Overload and floods.

**Decision.** A gateway's [line](../../crates/gateway/src/dispatcher/line.rs) refuses nothing until it has had calls for 1.5 s without a break. It used to refuse after one wait of 250 ms.
The client's window keeps [its rule](bounding-the-debt.md). One that measures the wait at home by certified blocks was built, and is `journal/unfinished/client.patch` in commit `61b9ab97`.

**Status.** The line's rule is in force, and the new window is not. Its four failures were [later traced and mended](a-window-that-needs-evidence.md), but it still gained nothing under overload. So [T67](../bugs/t67-a-window-is-slow-to-grow.md) is open.

## The problem

A refusal counts as never answered. [On separate machines](../runs/the-time-of-the-main-job.md) 0.5 to 1.6% of the transfers were refused while the replicas were half idle. The window was 0.6 s of throughput, divided by the whole delay that the client saw.
So any lasting delay over 0.6 s shrank it in every round trip, though a smaller window did nothing for that delay. [Later runs](../runs/each-change-by-itself.md) showed that the delay was mostly in gateways whose host took their cores.

The line had the same fault: one stall of its thread refused the calls that came with it. Three more faults were known. A distant gateway refused a burst, which ISO 20022 hid by asking again. A narrowed window needed 40 s to serve a slow path. And the first second of `one-merchant` withdrew transfers with some seeds.

## Real processes

These are three runs each on an idle EPYC of 32 cores, at `e83b9fbf0`. "Both" has the new line and the new window. **The line was not run there by itself.**

[`stalls.py`](../scripts/clients/stalls.py) played 3,000 transfers a second through 16 gateways and four shards, on four cores. The answer's time runs from the last shard's finality.

| What stops, again and again | | Refused of 36,000 | p99, ms | The answer's p99 for a transfer that crosses, ms |
|---|---|---|---|---|
| Nothing | Both | None | 145, 141, 144 | 52, 49, 54 |
| Each gateway, for up to 600 ms after up to 300 | Before | **1,096; 255; 403** | Never; 1,138; never | 971, 572, 578 |
| | Both | None | 1,469; 1,032; 1,247 | 574, 582, 567 |
| One replica of each shard, for up to 400 ms after up to 400 | Both | None | 205, 181, 179 | 52, 49, 54 |
| Each replica, for up to 300 ms after up to 1,000 | Before, two runs | None | 579, 646 | 227, 246 |
| | Both | None | 540, 613, 579 | 250, 234, 211 |

The line by itself was tried on a machine with a load of about 85, at 2,000 a second with the same stalls of gateways. Three builds of different commits ran side by side, so this is rough.
Of 25,000 operations, the old rules refused 5,972, 2,433 and 2,928. **The new line alone refused 3,065, none and none,** and both changes 3,914, none and 390. So the gain is probably the line's.

**One slow replica does not make answers slow.** These figures omit the first two seconds, in which clients and relays presumably leave it. Answers of 600 ms come from a gateway that stalls. We had suspected the relays, and changed nothing there.

Four shards then shared one core, behind eight gateways on two others. They carried 14,000 a second for 6 s with none refused, and we tried no more. Surges last 20 s. p99 is that of the admitted transfers in the median second.

| Offered a second | | Commits a second | Aborts | p99, s | Longest wait, s |
|---|---|---|---|---|---|
| 48,000 | Before | 11,338; 11,781; 12,316 | 26; 0; 0 | 3.7; 3.8; 3.6 | 6.7; 5.5; 5.1 |
| | Both | 11,628; 13,040; 12,933 | None | 4.5; 3.4; 4.2 | 7.4; 5.9; 6.5 |
| | Both, and [handing on](#where-an-admitted-transfers-time-goes-under-overload) | 9,702; 11,233; 12,918 | None | 4.3; 3.8; 3.8 | 7.4; 5.4; 5.5 |
| 48,000, after half of the CPU has gone | Before | About 3,600; 2,600; 3,500 | 0; 1,403; 95 | 4.7; 5.1; 4.6 | 8.1; 10.7; 8.7 |
| | Both | About 3,300; 3,000; 4,300 | 355; 2,929; 424 | 6.1; 5.2; 5.0 | 9.2; 9.8; 9.9 |
| | Both, and handing on | About 3,800; 3,500; 3,800 | 930; 1,810; 693 | 5.5; 4.6; 4.6 | 9.3; 9.7; 9.2 |
| 24,000 | Both | 10,047; 11,662; 13,451 | None | 4.0; 3.9; 3.7 | 6.1; 5.7; 7.5 |
| 96,000, two runs | Both | 12,171; 13,823 | None | 4.2; 3.8 | 5.9; 5.8 |
| 48,000 for 90 s, one run | Both | 15,394 | None | 4.1 | 6.5 |

No variant meets the aims of 5 s for every answer, or of 40% of the capacity when half of the CPU goes. With both changes, a shard that was killed for 4 s under 2,000 transfers a second lost none in three runs, and the longest wait was 5.5 s.

## Why the window is not in force

The tests of `overload`, `ten_seconds` and `slow_disks` pass with it, and so does the test of a narrowed window at its former 15 s. These do not. We did not trace them, or run them without the patch.

- `nor_do_they_refuse_anything_just_after_a_quorum_is_back` refuses with seed 3, and `liars_on_slow_disks_delay_no_transfer_past_ten_seconds_after_an_outage` is late. Both follow an outage.
  The patch counts decisions, not departures, as the backlog's movement, and calls 1.5 s of work overload. Look there first.
- `cooperatives_that_move_in_the_midst_of_a_storm_keep_every_promise` leaves moves unmade. That is probably the fault that `140c2063b` mended later.
- Its own test of a distant client wants 7,000 commits of a surge, and gets 6,992.

The patch also changes `a_surge_or_a_fall_to_a_tenth_of_the_speed_makes_no_wait_longer`, since it refuses what that test expects to be aborted. That needs a second reader.

## The window's rule

The window is the throughput times the time that is not queueing, plus an allowed queue. A request arrives at the moment of its departure plus the median offset of the replicas' clocks, which pings measure with the distance in it.
It has queued from then until the date of its block, and for up to four more blocks. Home *shows a queue* when that window would not have held what was in flight.
That is Little's law, so it also sees a home that serves its newest requests first. After 3 s without a queue a window has at least its first size, and may grow fourfold in a round trip.

| Gone in the patch | In its place |
|---|---|
| The least delay of two periods, doubled, as the path. A standing queue passed for a path after 10 s | The path is a silence of over seven blocks, which a queue that moves cannot make |
| A probe that grew with the square of the gain, a least size for slight loads, and a longer target for other shards | A fixed probe, and the first size while home shows no queue |
| The retry of ISO 20022 after a full window | Nothing |

## What failed on the way

These are simulated runs of `tallyport-lab overload`, with the flags of [the earlier entry](bounding-the-debt.md#both-designs). The first four rows are of four shards on one core, at four times their capacity.

| Variant | Aborts | Longest wait, s | |
|---|---|---|---|
| The old rule | None | 3.6, 3.4, 3.4 | |
| Only the time until the block's date counts | 856 | 8.2 | **We had guessed that a shard's queue is before its blocks.** Short of CPU, a request reached a block in 0.3 s, and that block took 0.4 to 0.9 s to become final |
| And up to four blocks after that date | None | 3.7, 3.9, 4.6 | In the patch |
| And an allowed queue of 4.5 blocks, not 3 | None | 6.7, 6.3, 5.6 | It committed no more |
| The old probe, without the old least size | 7,946 of 12,000 | | This is the scripted home that falls to a tenth. Each time that its queue drained, the window leapt to 900 legs |
| A least size of a seventh of the first | 382 and 1,074 | | That was 3.2 s of that home's work, and a frame lives for 3 s. A fixed probe had 28 |

## The first second of `one-merchant`

Two faults made its longest wait a matter of chance. Both hit the largest cooperative.

- **Its backlog was never called overloaded.** The test was that the backlog moved and yet grew. But while an overfull window drains, nothing leaves the backlog. The patch asks whether home has decided anything.
- **Its large frames starved.** A leader ranks a frame as at most an equal part of the block. When a stream is full and the block is not, that part is large, so small frames took the whole stream. Home decided nothing of it for 17 blocks.
  The patch takes that part of what the leader's last block could start.

| Longest wait, s, by seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| The old rule | 4.2 | 4.3 | 4.0 | 4.6 | 4.2 | 4.2 |
| The new window alone | 4.3 | 5.7 | 4.5 | 4.6 | 4.2 | 3.9 |
| And the new test of the backlog, at 1.5 s of work, with one target for all windows | 3.5 | 4.7 | 5.0 | 3.9 | 3.9 | 3.7 |
| And equal parts of a full stream | 3.7 | 4.3 | 3.9 | 4.0 | 4.0 | 4.1 |

Only the second row withdrew any transfers: 189, with seed 1.

## Where an admitted transfer's time goes under overload

We had blamed frames that wait for a rotation of the leaders. A trace of the simulated four shards on one core, with an early form of the patch, shows a sum of parts. All of the slowest cross shards.

| s | In all | Backlog | Waiting for a frame | For a block | For its finality | For other shards |
|---|--:|--:|--:|--:|--:|--:|
| The median | 0.93 | 0.15 | 0.04 | 0.29 | 0.38 | 0.07 |
| Around p99 | 2.45 | 0.85 | 0.04 | 0.57 | 0.36 | 0.64 |
| The slowest 0.1% | 3.24 | 0.88 | 0.03 | 1.25 | 0.31 | 0.77 |
| Around p99, when the speed falls to a quarter | 8.39 | 0.13 | 0.09 | 6.19 | 1.22 | 0.77 |

So having a full block's leader hand the frames that it left out to the next leader gained nothing, and was rejected. The patch is `journal/unfinished/hand-on.patch` in 7aa77c6a. The longest waits were 5.0, 4.7 and 5.1 s with it, and 3.7, 3.9 and 4.6 s without. Sending three copies of a frame while home lags gave 4.5, 5.1 and 3.7 s.
After a fall in speed, the wait is that of what was already in flight.

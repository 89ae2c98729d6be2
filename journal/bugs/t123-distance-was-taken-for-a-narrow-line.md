# T123: a distant replica caught up at one block a round trip

**Status.** Fixed. It came with `b316bc96`, the second fix of [T102](t102-catching-up-fetched-copies.md), and was never released.

**Found by** an independent test, by a language model.

**How it showed.** One shard carried 4,000 transfers a second, with sites 200 ms apart and one at 395 ms. The far replica was down for 20 s, and as it started two others were killed. After 44 s it was still 14 of 89 blocks behind, and nothing had committed.

**Cause.** A peer sized its answer by what the asker had got through in 400 ms, going by the time between the asker's last two questions to it. That time includes a round trip to each other peer, and a wait for each dead one. Once those took 400 ms an answer, no answer grew beyond 64 KiB, which is one busy block. Shorter answers save none of that time, so nothing corrected the estimate.

**Fix.** The first 4 s between two questions do not count (`WAITING_TIME`). Four round trips of 400 ms and two waits of 1 s fit in that. A peer's first answer is still short, and so is one to a replica that has made no progress.

Each figure is from one run on four cores of a busy machine, except those marked \*, which are the finder's and T102's.

| Rule | The far replica is level after | The new test's payment waits | Missed blocks on 10 Mbit/s: times the useful bytes, and time |
|---|--:|--:|--:|
| Always 1 MiB, as before T102 | 14 s | | 3.5 to 4\* |
| All of the time counts | Not in 44 s\* | 24.5 s | 1.67, 7.6 s\* |
| 4 s do not count, but an answer is at most the progress since the last | 18 s | 8.5 s | 2.18, 9.8 s |
| **4 s do not count** | 13 s | 6.0 s | 2.68, 11.8 s |

An allowance in proportion to the manifest's round trip was not tried. It would keep T102's figure on near lines, but would stall in the same way on a network that has turned much slower than its manifest says.

**Cost.** The last column, from `journal/scripts/lines/measure.py 10 blocks`, in which no payment failed. On 10 Mbit/s later answers are 1 MiB again, so the copies that are asked for before the window has learned their time are long. On 50 Mbit/s under 4,000 transfers a second, with two machines cut off for 4 s and later two down for 19 s, all 148,799 transfers committed.

**What is left.** In the finder's case the longest wait is still 15.8 s, against 14.7 s before T102, and the promise is 10 s. The replica has 20 s of a busy shard to fetch, one answer at a time, and waits for each dead peer in every turn. Only the asker can tell distance from width, so it should name the size and keep several ranges on their way. That needs a new message.

**Test.** `a_distant_replica_catches_up_in_time_for_a_shard_that_needs_it`.

# T59: more of an outage's backlog fails

**Status.** Fixed by [the client's window and backlog](../decisions/bounding-the-debt.md). [On real processes](../runs/uneven-overload.md#with-room-and-after-an-outage) nothing is aborted, but up to 3,551 of 48,000 transfers were refused, and the second cause is not traced. The rest of this entry is from before that.

**This is open,** and came with the fix of [T42](t42-a-lapse-was-no-outcome.md) or beside it.

**Found by** an independent test, by a language model.

**How it shows.** A whole shard is killed for 7 s, at 1,000 transfers a second and with a round trip of 200 ms. In three runs, 3,700 to 9,300 of 17,000 transfers were aborted as `expired` or refused.
Before, 0 to 3,700 failed. The longest wait fell from 13.4 to 10.2 s. A pause in place of the kill does not show it.

**Cause.** Both the client and the replicas [have a part](#two-causes). Two rules of the client were first suspected. The first 2 s of a stall count against a request's patience, so a backlog has only 3.5 s to start.
Its aborts then narrow the window of a client that has lately had no decisions.

**Test.** `a_backlog_that_takes_four_seconds_after_an_outage_commits_whole` is marked. It shows the first of those rules, against a scripted home.

## Two causes

`TRIGGER=kill` [outages-and-keys-under-load.sh](../scripts/votes/outages-and-keys-under-load.sh) was run on a shared machine, also with replicas and a gateway of different builds. A round has about 17,000 transfers.
Waits count from the launch of the replicas, and so include their start. *The attempt* is described below, and was a test build.

| Replicas | Gateway | Rounds | Expired | Refused or lapsed | Longest wait, s |
|---|---|--:|---|---|---|
| 0.2.0 | 0.2.0 | 5 | 0 | 0 to 2,320 | 6.9 to 7.8 |
| 0.2.0 | `d4e32381` | 2 | 4,782 and 6,310 | 2,350 and 2,525 | 6.3 and 5.9 |
| 0.2.0 | The attempt | 2 | 0 and 50 | 0 | 8.2 and 8.8 |
| `d4e32381` | 0.2.0 | 2 | 0 | 2,050 and 2,172 | 10.2 and 9.6 |
| `d4e32381` | `d4e32381` | 3 | 600 to 3,352 | 1,450 to 5,620 | 8.6 to 9.9 |
| The same, in a test build | The same | 2 | 2,756 and 400 | 1,250 and 4,504 | 9.8 and 9.5 |
| The same, in a test build | The attempt | 5 | 400 to 1,350 | 0 | **10.9 to 15.0** |

With the newer replicas, 175 to 899 transfers of each round were answered `pending`, and their outcomes were not followed.

1. **The client takes a backlog for overload.** Frames are signed anew when an outage ends, so they no longer look as if they had waited through one. It withdraws them after 3 s, and narrows its window.
2. **Restarted replicas clear a backlog 2 to 3 s later than those of 0.2.0,** behind either gateway. This is not traced. The simulator's `blackout` does not show it, so the next step is to bisect with this script.

## An attempt, which was not kept

The patch, which is `journal/patches/T59.patch` in commit `76339acc`, mends the first cause. After a stall in which requests have waited for 5 s, no patience ends and no wait counts as overload for another 5 s.
The marked test passed with it, as did the unmarked ones of the client, `overload`, `ten_seconds`, `slow_disks` and `simulator`.

But it is the early aborts and refusals that keep the slower replicas within 10 s. Without them every round was late. An abort in time keeps the promise and a late commit does not, so the second cause must be mended first.

**A wrong guess** was that the client alone was at fault. A fix that only passes the marked test does not end this bug.

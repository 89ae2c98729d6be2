# T9: after a long stall, the shard's return takes over 10 s

**Status.** Open. The waiting has gone, as far as was measured, and the work has not.

**How it showed.** Two liars kept the views turning for an hour while a third replica was out. At a round trip of 200 ms, a transfer took 14 s after that replica's return.

**Cause.** The engine votes for a block only when it has the certificate of every nullified view since the block's parent. It fetches them one to a question.

**What changed.** `comebacks::an_hour_of_nullified_views_does_not_hold_up_a_distant_replica_that_missed_it` passes since the fixes of [H9](bug-h9-slow-votes.md), and is no longer marked.
Each question now goes to three peers, and every answer counts. Overtime also makes that test's views last up to 14 s, so its hour has few of them.

**What is left.** These are single runs of that test's liars, with other stalls and distances. Simulated time counts no work. The CPU is that of all five correct replicas,
from the return to the transfer's outcome, in an optimized debug build on a busy machine.

| Round trip | Stall | Certificates asked for | Simulated time | CPU |
|---|---|---|---|---|
| 200 ms | 10 min | 91 | 7 s | 0.06 s |
| 200 ms | 1 h | 458 | 4.5 s | 0.16 s |
| 200 ms | 4 h | 1,775 | 4.5 s | 0.76 s |
| 200 ms | 12 h | 5,288 | 6.75 s | 10 s |
| 20 ms | 10 min | 538 | 1.25 s | 0.16 s |
| 20 ms | 1 h | 3,188 | 2 s | 2.2 s |
| 20 ms | 4 h | 12,744 | 6 s | 92 s |

So beyond a few thousand views the work grows at least with the square of the views. In a profile of the end of the hour at 20 ms, most of it is searches of ordered maps, and not the checking of signatures.

**Test.** `comebacks::the_work_of_a_return_does_not_grow_with_the_stall` is marked as expected to fail. It counts the certificates, since hours of views take minutes to simulate.

**Attempts.** No cure was built. One needs a single proof for a run of nullified views, which the engine does not have.

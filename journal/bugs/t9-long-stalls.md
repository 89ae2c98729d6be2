# T9: after a long stall, the shard's return took over 10 s

**Status.** Fixed.

**How it showed.** Two liars kept the views turning for an hour while a third replica was out. At a round trip of 200 ms, a transfer took 14 s after that replica's return.

**Cause.** The engine votes for a block only when it has the certificate of every nullified view since the block's parent. It fetches them one to a question.

**The waiting.** `comebacks::an_hour_of_nullified_views_does_not_hold_up_a_distant_replica_that_missed_it` passes since the fixes of [H9](h9-slow-votes.md), and is no longer marked.
Each question now goes to three peers, and every answer counts. Overtime also makes that test's views last up to 14 s, so its hour has few of them.

**The work, before its fix.** These are single runs of that test's liars, with other stalls and distances. Simulated time counts no work. The CPU is that of all five correct replicas,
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

So beyond a few thousand views the work grew at least with the square of the views. In a profile of the end of the hour at 20 ms, most of it is searches of ordered maps, and not the checking of signatures.

**Fix.** A stall now has few views. Once 64 views have passed with no notarized block, or 256 with no final one, and while some peer is out, overtime doubles after every 9 views.
Liars can notarize a block at once, so a leader on a pile also pauses for half of overtime. The peer's return cancels both, and so does a return after a closed link.

Overtime now doubles only after a round that took at least as long as it allows. Liars could otherwise have doubled it in every round of quick views, up to years.
The engine's journal also searched all its files to remove one, and no longer does.

These are single runs at a round trip of 20 ms, measured as above.

| The liars | Stall | The shard's view | Simulated time | CPU |
|---|---|---|---|---|
| Nullify every view, before the fix | 1.5 h | 4,806 | 4.75 s | 7.4 s |
| Nullify every view | 4 h | 172 | 2.25 s | 0.06 s |
| Notarize every block | 4 h | 371 | 2 s | 0.41 s |

**Tests.** `comebacks::the_work_of_a_return_does_not_grow_with_the_stall`, which was marked, and `comebacks::nor_does_a_pile_of_blocks_keep_pace_with_it`.

**Failed attempts.** At first followers took a leader's pause for lateness, and the waits that grew from it outlasted the return. A transfer took 108 s in
`comebacks::a_pile_of_notarized_blocks_does_not_hold_up_the_replica_that_missed_it`. A leader on a pile is no longer timed in overtime.

**Cost.** Overtime can now grow with no late block or vote. If a stall of over 64 views ends while one peer stays out and no other is seen to return, the view under way
could last all of overtime, should its block have been lost. See below. Liars need no late votes for [T18](t18-spent-waits.md) in such a stall, though they could always cast those.

## What the first fix missed

**A lost block, with no liar.** One or two replicas were down, and for 5 to 8 minutes links lost each leader's block on its way to some others. Then they healed. In 8 of 10 runs a transfer took 16 to 48 s.
Without this entry's growth of overtime none took over 2.25 s. The open view's block was gone, nobody sent it again, and no peer was seen to come back. `b081d0c` had the same fault where late votes had made overtime grow.

A replica in overtime that hears its leader's vote and lacks the block now [asks for it](../../crates/replica/src/consensus/resending.rs). Under load that was not enough, since the copy
was overdue, and a transfer took 28 s. So after a long gap a leader leaves out the requests that would expire within overtime, where it left out those that would within 10 s. Its child takes them.
The longest of 30 such runs then took 2.25 s. The tests are the first two of `lost_blocks::`, whose transfers took 33 and 28 s.

That costs one more kind of message. In plain mode a leader keeps a copy of its plan, and sends it to each peer that asks at most once a second.

# Each cooperative has one queue, and a shard drops what it cannot start

**Topic.** Overload and floods.

**Decision.** A replica keeps one bounded queue of frames for each cooperative, and a leader serves the queues in turn. What finds no room, or no block by its deadline, is dropped without a word, and [lapses](a-quorum-signs-a-lapse.md).
[The protocol](../../docs/protocol.md#ten-seconds-under-overload) has the rules. They replace [allowances](allowances.md), advice and turns, which are in `02298fda`.

**Status.** In force, but for what [a measured window](bounding-the-debt.md#mechanisms) has replaced. The figures are simulated unless they say otherwise. Nothing here was measured on a release build at full size.

## The problem

Nothing that was sent could be dropped, so each client predicted its shard's capacity. Whatever slowed a shard became a refusal while cores were idle.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| Cooperatives take turns by the frame, and the one that would have had least goes first | Turns by the request | A frame that is cut carries 33 bytes for each item that it leaves out. Twenty frames of 256, cut to fit a block of 500 legs, would weigh 5,000. A light cooperative still goes first |
| A queue turns to its newest once a frame has lapsed in it | Turning when its oldest is 1 s old | After a stall of 2 s at half load, oldest first ends every wait within 2 s, and newest first within 4 s. A lapse shows that the queue loses work either way. This is reasoned, and not measured |
| A frame's age is its first id's | Its deadline | A new attempt has a new deadline, so old requests passed for the newest. Under `one-merchant` on two shards the median in the second after the surge fell from 4,433 to 460 ms, and 23,492 transfers failed in place of 14,567 |
| A sender of a false signature has its frames checked on arrival for a minute | Closing a peer's queue, and separate queues for copies at second hand | Nobody is shut out, so a liar gains nothing by having a correct peer pass a forgery on |
| Frames get an eighth of a block beyond its deliveries | Deliveries first, with no limit | Other shards' cooperatives could otherwise shut out a shard's own |
| A cooperative's share of a block stays at 4,000 legs | 8,000, since frames save signatures | On a slow shard one block of 8,000 took 1.5 s, and under 20 of 180 payrolls started. With 4,000, at least 20 do |
| A drop for a full queue does not slow the client's link | Charging it as waste | The same link carries the withdrawals and the questions about lapses |

## Just beyond the highest rate

Each row is one simulated run of `tallyport-lab overload --shards 2 --cooperatives 40 --accounts-per-cooperative 1000 --rate 8500 --until 12 --seconds 12`. At 7,000 a second none fails.

| Version | Failed, of 101,893 |
|---|---|
| Allowances | 22,073 |
| Queues, with a full block's leader handing a block of what it left out to the next, as before | 20,565 |
| The same, but not while a queue stands | 18,802 |
| No handing on, since clients now send a late frame to three leaders | 10,342 |
| **That, and an item that is left out takes a quarter of a leg of the leader's room** | **4,837** |
| Handing on, and no block made smaller than 1,500 legs in place of 500 | 0 |

The last row is the pacemaker's to use, and is not in force by this decision. Most of the loss comes from blocks that shrink once a shard is full.

At 14,000 a second, twice the rate at which none fails, 7,085 a second commit, and the longest wait is 7.8 s. The load is uneven, so that includes a shard which still had room.

## Real processes

`clearing` for 8 s on 2 shards and 20 cooperatives, with the lab on the same 4 cores of a busy machine. The queues ran in a development build and allowances in a release build, so the CPU figures do not show what either costs.

| Version | Offered a second | Failed | Longest wait | Replicas' µs a transfer |
|---|---|---|---|---|
| Queues | 20,000 | None | 1.5 s | 130 |
| Queues, still handing on | 40,000 | 46% | 10.3 s | 138 |
| Queues, two runs | 40,000 | 4.7% and 19% | 5.2 and 8.2 s | 89 and 95 |
| Allowances | 40,000 | 30% | 2.8 s | 57 |

## What is missed

Fewer transfers fail under overload, but the longest wait has grown, since a late start has replaced an early refusal. Two tests in `crates/lab/tests/overload.rs` allow 4.72 s at three times the sustainable rate, and see 5.2 and 5.3 s.
A third allows a flood to double its neighbours' p99 in any one second, and one of its three seeds is over that.
All three pass since [a later decision](blocks-of-fifty-milliseconds.md).

## Where the specification changed

- **A lapse never speaks of a forgotten id.** The specification had the replica ask history first, so one slow read would have held up the answer on 255 other ids. Such an id is looked up, and gets its decision or a certificate of absence.
- **A vote is never awaited for over `vote_deadline_ms`.** "2 s after the deadline" let a submitter hold a co-payer's money for 12 s, by a deadline that was 10 s off.
- **A transfer to a shard that has been silent for 5.5 s is still aborted**, and does not wait to lapse. Its caller learns at once which shard is down.
- **Replicas still say which cooperatives they hold back**, since operators find a flood by that. It is read from the queues.

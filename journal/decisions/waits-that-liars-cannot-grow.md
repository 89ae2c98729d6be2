# No timeout may back off beyond what the promise of 10 s allows

**Decision.** A replica waits at most 750 ms for a late leader, however long its shard has been stalled. It counts as giving up
on a view only peers that have said so. It keeps one timing sample for each leader, and fetches a snapshot from up to three
peers at once. So nothing that grew during a fault is left for liars to spend afterwards.

**Status.** Superseded by [views that end by agreement](a-view-ends-by-agreement.md), whose waits have no fixed bound. The sample for each leader and the three downloads stand.

**Key numbers.** Five attacks by two liars delayed a shard's recovery by 26.5 to 34 s, or prevented it for the 30 s of the test.
All five now end within 10 s.

## The problem

A review that read the code, and whose one aim was to halt a shard, found that two liars could use one correct replica's absence to spoil its return.
Each case is a test in `crates/replica/tests/shard/comebacks.rs`. The times are from when five correct replicas are connected again.

| What the liars did | Before | Why it worked |
|---|---|---|
| Voted first to nullify every view, over shorter links | No decision in 30 s | Two liars and one peer that seemed gone counted as three replicas that had given up. So every view ended at once, and the peer never got to vote and stop seeming gone. |
| The same, while the replica was down for 25 s | 26.5 s | Views passed as fast as the links allowed, and it had to fetch the certificate of each. |
| Seconded every vote to nullify, for 20 s to 5 minutes | Up to 29 s | Waits had grown 64-fold, and each liar's view cost three of them. |
| Helped to notarize blocks, and never to finalize one | Up to 34 s | The same. The leaders' own back-off had grown too, so the replica that came back gave up on them. |
| Said that it needed a snapshot, and sent none | 32.5 s | Tries ran one at a time, with a budget that had doubled while its link was bad. |

All five now end within 10 s. They have one cause: something that grew during a fault was still large after it, and liars could spend it.

## Options for the wait

Only the last was built.

| Option | Why not |
|---|---|
| Let it grow, and reset it when a silent peer is heard again. | Liars can be silent and return at will. Limiting that needs a back-off for each peer, and a slow network that heals has no such moment. |
| Bound it by a measured round trip to the fourth-fastest peer. | It needs new messages, and must also measure slow disks. Liars can answer pings and withhold votes. |
| **Bound it by the promise.** | Chosen. |

Two liars that lead in a row can waste six waits, so a bound of 750 ms leaves over half of the 10 s. The wait is never less than the manifest's.

At first the latency that the shard had measured was added beyond that bound. Liars can grow that too, by voting late to finalize: in the
simulator one view then took 7.8 s. The bound now covers it.

A flat bound stopped a shard for as long as its links, or one voter that it needed, took 2 s. So the bound has two exceptions, each with a test
in `crates/replica/tests/shard/waits.rs`.

| Exception | What liars gain |
|---|---|
| When the proposals of three leaders in a row come late, the bound is twice the least of their delays | Nothing, since one of the three is correct |
| Once the bound is reached, every eighth view waits 3 s for votes, not 1.5 s | 1.5 s, once |

A shard that needs a voter which is slower than 3 s still makes no blocks. It could not have kept the promise either way.

## One sample for each leader

The block interval went by the third least of the latest seven samples, which two liars cannot move if each leader gives one. But while liars nullify
all other views, all seven samples are theirs. Under `colluders-and-restarts` on ten shards, keeping one for each leader took refusals from 4.6% to 2.4%, in one run each.

## What is left

Empty blocks and nullified views still pile up, at about one a second, while liars keep the views turning in a shard that has no quorum. Every rule that we
found to stop that either let liars restart it, or could leave a returning replica unheard.

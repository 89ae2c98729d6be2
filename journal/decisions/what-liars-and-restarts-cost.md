# A false alarm is heeded once, and a start from genesis takes under half as long

**Topic.** What a block costs.

**Decision.** A peer whose vote against a block has made its leader check true certificates causes no further check for 10 s. A start from genesis skips the search
for check digits among members that are numbered in order. The lab's liars hear on the replica's own thread, and a report counts their cores apart.

**Status.** In force. These changes alone do not meet the aims of 300 ms under `liars` and 500 ms under `colluders-and-restarts`. [The runs](../runs/where-a-replicas-time-goes.md) say what stands in the way.

**Key numbers.** Under `liars` replicas check 117,000 signatures a second where they checked 169,000. A replica of 500,000 accounts that has no snapshot yet recovers in 68 to 108 ms, where it took 179 to 241.

## The problem, and how we knew

Liars and restarts added four cores at 40 shards, and nobody had profiled them. We took three kinds of profile: the simulator at 40 shards, healthy and under each schedule, which
shows work that grows with the number of shards; five real shards; and one replica's restart by itself.

| Found | Evidence |
|---|---|
| One vote to nullify made a leader check the certificate of every slice in its block, about 125 signatures, while it collected that block's votes. A liar casts such a vote in every view | 659 of the 2,003 samples that `liars` added to the replicas' 6,373, in the simulator |
| A restart built the covers of the standing votes one member at a time, and tried three numberings for each | 46% of a restart. Hashing the pages through their general encoding was 7% more |
| A liar's shell ran on the `errands` thread, so each frame woke a second thread and then the first | At least 42% of the samples in all `errands` threads, on five shards |

## What each change gains by itself

| Change | Commit | Before | After | Measured by |
|---|---|---|---|---|
| False alarms | 7757aa1c | 168,884 signatures a second under `liars`, and 124,575 under `colluders-and-restarts` | 116,831 and 118,374. Healthy, it is 51,899 | `latency --shards 40 --cooperatives 400 --accounts-per-cooperative 1000 --round-trip-ms 0 --block-interval-ms 60 --rate 50000 --seconds 4 --seed 1` |
| | | p99 289 and 191 ms | 300 and 191. Computing is free there | The same |
| The covers' shortcut | 5921af33 | 167 to 213 ms | 119 to 135 | `took_ms` of five restarts with 2 MB of log, on a busy machine |
| That, with pages hashed as they are stored, and no iterator over all cooperatives | 5921af33 | 179 to 241 ms | 68 to 108 | Ten restarts of each, in turn |
| The shell on the loop's thread | 98bd63d4 | `errands` took 1.1 cores in liars | Not measured alone. Eighty liars now take 4.7 to 5.0 cores in all, which is less than as many healthy replicas | Full size |

**On five real shards none of this rose above the noise.** With `scripts/measure NAME --shards 5 --rate 6250 --seconds 12 --block-interval-ms 60 --faults colluders-and-restarts`,
on four cores of a full machine, seeds 1 to 3:

| | p99, ms | Replica µs |
|---|---|---|
| 11b315cc | 802, 1,077, 744 | 368, 344, 360 |
| With the shell moved | 891, 758, 665; and again 267, 1,466, 739 | 378, 413, 389; 334, 382, 391 |
| With all three | 966, 868, 962; and again 517, 493, 892 | 348, 328, 357; 385, 381, 379 |

The quicker genesis helps a replica only until its first snapshot. That is every restart of a short benchmark, every first start, and few restarts in service.

## False alarms: the options

A liar of another shard can spoil a slice's certificate and some followers' tags, so that those followers refuse a correct leader's block. The leader must find that out.

| When the leader checks | Verdict |
|---|---|
| On any vote to nullify | As it was. One liar has every block checked |
| On f + 1 such votes, or when the view is lost | Liars could then make two followers refuse every block for ever, while the other five carry it. Not built |
| When its block has not become final by its next turn | The same flaw. Not built |
| **On any such vote, but not from a peer that has raised a false alarm in the last 10 s; and always when the view is lost** | Chosen. A liar costs each leader one check in 10 s |

**The cost.** A correct follower that has once run out of time for a true block can be made to refuse that leader's blocks for up to 10 s. If that loses a view, the leader checks at once.
No rule of voting has changed, so the engine's model is as it was. The lab's `vote-for-all` and `filibuster` raise the false alarms.

## Wrong guesses

- **That a restart's huge pages cost 0.6 cores.** On a machine that keeps its memory they were under 0.1. With `MIMALLOC_ALLOW_THP=0` p99 was 2,904 and 1,674 ms, against 1,459 to 2,221 and 1,035 to 1,099, and a restart alone was a fifth slower.
- **That handshakes hide some waste.** They take 0.9 cores at five restarts a second, or 0.3 ms for each end of a link. About half is the curve's arithmetic, and the rest is spread over the kernel's sockets.
- **That `memmove` had one large caller.** It is 5% of a replica, and no caller has over 0.5%.
- **That the three changes slowed the blocks.** They had the fewest blocks in three turns of three. With the order of the turns reversed, they had as many as the others.

## Not built

| Idea | Might save | Why not |
|---|---|---|
| Save the vote to skip a benched leader in the same sync as the vote to finalize its parent | A sync in each skipped view, which is a sixth of all syncs beside two benched liars | The engine reports the next view only after that sync. It needs the model, and there was no time |
| A wary relay checks certificates in one batch | Half of about 0.5 cores under `liars` | It counts a proof as delivered when it comes, and would have to undo that |
| Every replica sleeps through other shards' frames, as the next two proposers do | Under 0.1 cores, by estimate | It adds a timer's wake-up for each block, and delays reads |
| Dial no link ahead after a restart | Nothing | A leader soon needs nearly all of them |

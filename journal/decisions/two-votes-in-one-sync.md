# On a slow disk, two votes share one sync

**Topic.** Gateways and clients.

**Status.** In force.

**Decision.** A replica whose syncs take 50 ms or more [holds its vote to finalize](../../crates/replica/src/consensus/engine/pairing.rs) for up to a quarter of a sync, so that its next vote is saved with it.
As leader it sends its block before its own vote is saved, and as follower it does not wait for the leader's vote.

**Problem.** A view had three syncs in a row: 620 ms with syncs of 200 ms. No wait could cure [T8](../bugs/t8-slow-disks.md) or the rest of [T27](../bugs/t27-one-slow-disk.md). It now has one, and takes 220 ms.

**Safety.** The rules of Simplex are unchanged. They never asked for the leader's vote, and no vote leaves before it is saved. No message is new, and a replica of 0.2.0 still gets the leader's vote.

## Steps

Each row has those above it. A figure is the mean of the longest waits of ten seeds:

    tallyport-lab latency --shards 4 --cooperatives 8 --rate 10 --seconds 30 --workload lopsided \
        --fsync-us 250000 --faults colluders --strategies stall,swallow --seed N

| Change | Seconds | Seeds over 10 s |
|---|---:|---:|
| None | 12.6 | 10 |
| The three rules above | 10.3 | 6 |
| The next view begins while the vote is held. Its block had otherwise come first, and no bench worked | 10.0 | 5 |
| Inputs are [handed on](../../crates/replica/src/mempool/leftovers.rs) after every view, since views fell below the 250 ms that had set that off | 10.1 | 5 |

That was far less than expected. The late transfers were all in a run's first seconds: no sync had been timed, so correct leaders lost their first views, the wait grew to 1.2 s, and the liars spent it.
So a disk now counts as slow until it has shown its speed. These are the longest waits of T8's own test, with 250 ms, on seeds 2 to 6:

| A disk that has not been timed counts as | Seconds |
|---|---|
| Quick | 10.4, 14.2, 9.4, 12.3, 13.8 |
| **Slow** | 7.6, 8.1, 8.6, 7.8, 8.1 |

Both rows also had a change to the client that [was not kept](../bugs/t40-lapses-after-an-outage.md). [T30's command](../bugs/t30-slow-disks-under-churn.md) went from 6.5 s on five seeds to 3.7 s on ten.

**Also tried.** To hold for half a sync, or not at all, made no clear difference with 200 ms. But the first seconds still hid everything else then.

**Costs.**

- If no block follows in time, a vote to finalize leaves a quarter of a sync later.
- A lying leader can get votes from slow replicas without signing its own, so two blocks of one view need not leave a proof against it.
- During a rolling upgrade on slow disks, the last one or two replicas of 0.2.0 may be too slow for the others' waits, and lose their turns. That was not measured.
- With quick disks only a process's first view differs.

## An independent test

An independent test, by a language model, found no way for a vote to leave unsaved. The model check covers votes without the leader's, but not the holding of a vote, and the engine's scripts all passed with a held vote that left unsaved.
`either_way_it_leaves_only_once_a_power_cut_cannot_take_it` now fails on that. Real processes with syncs of 200 to 250 ms were killed 137 times, with writes held back so that a kill could lose them, also beside 0.2.0. No peer saw a double vote, and the audits balanced.

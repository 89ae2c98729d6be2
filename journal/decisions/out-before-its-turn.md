# A silent replica is out before its turn, and is not back until it does more than give up

**Topic.** Consensus and the pacemaker.

**Decision.** Between sites, a replica that has voted in none of the last three views takes a place on the bench, and as a leader has only half of the slack.
Anywhere, a leader that is gone does not come back by a vote to nullify or by being out of time, while the shard does well without it.

**Status.** In force. Tests show each rule, but no pair of runs on real machines has measured a gain.

**Key numbers.** In the views that we read, these cases cost a shard 200 to 500 ms each.

## The problem

[A trace of a site's pause](../runs/a-paused-site-view-by-view.md) showed that its first and last seconds were the worst. Three of the causes were in whom [the timer](../../crates/replica/src/pacemaker/timer.rs) counted on.

| What happened | Cost | The rule now |
|---|--:|---|
| A replica came back, and kept up with the views by their certificates while its chain was 1 to 2 s behind. Its votes to nullify counted as its return. So its turns were waited for, and the bench got its places back | 200 to 450 ms a turn | Only other words count, unless our view has outlasted its wait, or fewer than three peers won their last turns |
| A paused leader had the whole wait, which had grown because the quorum needed a slow machine | Up to 400 ms | A silent leader whose last turn was good has half of the slack, and none of the growth |
| Two replicas skipped a benched leader at once. Its other opponents were paused, but not yet gone, so neither the block nor the skip had a quorum | About 500 ms | Silent peers take the bench's places, as those that are gone did |

The two exceptions in the first row keep the old behaviour whenever the shard may need the replica. So does the older rule that any word counts while more than two peers are gone.

## Options

The simulator has only the last two cases, since fetching and executing blocks take no time there. These are mean p99s in ms over seeds 1 to 6, with the switches of d2b4e8b6 and clients that never stall.

    tallyport-lab latency --shards 4 --cooperatives 20 --rate 800 --seconds 16 --run-up 8 --noise 6 --mishaps site-pause --mishap-ms 5000

| Change, by itself | p99 |
|---|--:|
| None | 370 |
| Peers that are two views behind take the bench's places | 352 |
| Such peers count as lost to the quorum, once any peer has voted to nullify | 363 |
| No wait at all for a leader that is three views behind | 395 |
| No bench | 365 |
| No early proposals | 351 |
| No longer interval under pressure | 370 |

**These rank nothing,** since one seed's p99 is 296 and another's 457. So we chose by the traces.
The second change would also have let two liars end every view of a shard that needs one slow replica. Always asking for allies would have cured the third case too, but adds a crossing to every skip, for which seven regions have no time.

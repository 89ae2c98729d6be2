# The ten seconds after an outage

**Topic.** Consensus and the pacemaker.

**Decision.** A shard loses no view to a restart, sends work to the leaders that an outage has made absent, and lets a leader waste only one turn in the next 10 s.

**Status.** In force. It narrows [T10](../bugs/t10-refusals-with-room.md), [T65](../bugs/t65-liars-that-hold-out.md) and [T48](../bugs/t48-a-seat-just-after-an-outage.md).

## Where the time went

The slowest request of each of some twenty simulated seeds was followed, beside a line for each view. Sites were 200 ms apart, and most shards had two liars.
We had looked for one cause, in the backlog or in the timeouts. The backlog is small, and fits one block. But every lease has lapsed, so each transfer needs four blocks in a row on two or more shards,
and each of those can meet two wasted views. That takes 3 to 5 s. All that comes before it was spent as follows.

| Loss | Seen | Now |
|---|---|---|
| The replicas hear their peers and witnesses | 1.4 s, or 2.5 s if one is silent | The same. It guards against old disks |
| A replica that rejoined by its log never said that it was back, and so was not sent the open block | 0.7 to 1.1 s, and often the view | Every start of the engine says so |
| After a power cut everyone waited for a block that its leader could not send again | 0.6 s | That leader gives its view up, and peers that lack the block follow |
| A dead leader had closed no link since the start, and was waited for | 0.5 to 0.9 s | A peer that has not answered the nonce counts as gone |
| The header called the correct leaders absent, since they had lost their turns in the outage. So clients, peers and other shards sent them nothing, and their blocks were empty | Up to 3 s | A mask with most leaders absent is ignored. A replica skips only leaders that are gone or benched |
| Each liar wasted two or three turns before it was benched | 0.6 s for each | For 10 s after a gap of 2.5 s, one is enough |
| Liars spent a wait that had grown, as far as the returning peer's share let them | 0.3 to 0.8 s for each | A share is at most the need, where it was the need and the slack |
| News that another shard had begun a term overtook a block with that shard's slice, and followers withheld their votes | 0.7 s | A follower goes by what it knew a round trip ago |

The last rule refuses a retired key's slice at most half a second later. Whoever could use that could as well have delayed the news.

## Sweeps

Each cell is the seeds with a late request, those with one over 8 s, and the mean of the seeds' longest waits. The first column is 11b315cc.

| `tallyport-lab sim --ground distant` and | Seeds | Before | After |
|---|---|---|---|
| `--campaign 40 --strategies hold-out` | 24 from 590300 | 1, 6, 7.3 s | 0, 2, 6.5 s |
| The same, on seeds that were not used for tuning | 40 from 590324 | 0, 11, 7.2 s | 0, 4, 6.3 s |
| `--gateways --strict` | 24 from 103050 | 1, 2, 5.4 s | 0, 2, 5.2 s |
| `--blackout --strict --amendments` | 24 from 0 | 1, 4, 6.7 s | 1, 1, 6.2 s |

In the last row the client also refused transfers, in three seeds before and in four after.

The seeds' longest waits vary by over a second, so these means are good to about 0.3 s, and rank no single rule. In the order in which they were added, the first row's mean was
7.2 s with early forms of the rules about restarts and shares, 6.9 s with one wasted turn, and 6.5 s with the rule about absent leaders. Each rule but the replica's own choice of leaders has a script that fails without it: `recoveries::`,
`news_of_another_shards_term_that_overtakes_a_block_costs_its_leader_no_view`, `after_an_outage_work_also_goes_to_the_leaders_that_it_has_made_absent`, and two scenarios.
Two thirds of the simulator's seeds bench a leader for only 1 or 3 s, so they gain little from the quicker bench.

## What was tried and dropped

| Attempt | Why |
|---|---|
| A peer that asks to rejoin counts as gone | It also skipped the first view of every new network. The leader knows better whether its block is lost |
| Shares grow only in lost views | A slow shard that wins its views then earns none, and its blocks lose their margin |
| A lost view doubles its need only once most leaders fail | Liars that win their own views keep the wait short for longer, against `late_parents.txt`. No sweep showed a gain |
| One wasted turn is enough in any run of lost views | A run of three has a correct leader. Two replicas benched that one, and cost it another view |
| One wasted turn is enough after any start of a process | It benched correct leaders in new networks, and after short restarts. The headers' dates now show the outage, alike to all |

## Cost

A correct leader that loses a turn in the 10 s after an outage sits out a minute, unless a worse one needs its place. None of this was run at full size.
Under `latency --faults leader-churn --rate 500`, p99 on seeds 1 to 3 went from 385, 384 and 391 ms to 375, 363 and 344 ms, and the median stayed within 3 ms.

## What is left

No sum bounds the wait. Two adjacent liars stop a distant shard for 1.7 s in each rotation until they are benched, and their turns just before the first block cannot be told from the outage.
If the witnesses take 2.5 s and each of a transfer's blocks meets such a gap, it needs over 11 s. The sweeps have come within 0.7 s of the promise, and a change of seat still breaks it.

# The journal's terms

The entries keep the words of the time when they were written. This page translates them. The [glossary](../docs/glossary.md) defines the words that the manual uses.

## Earlier names

| The journal says | The manual says |
|---|---|
| Bench | Leader exclusion |
| Courier | Batcher |
| Drag | Slowdown |
| Frame | Signed batch |
| Give-up | Cancelled amendment |
| Lapse | Expiry |
| Liar | Byzantine replica |
| Line | Admission queue |
| Nominee | Learner |
| Patience | Timeout |
| Pulse | Liveness proof |
| Refill | Backfill |
| Resume | Restore from backup |
| Seat | Replica slot |
| Shipment | Log upload |
| Sounding | Clock offset |
| Tag | MAC |
| Withdrawal | Cancellation |

## What the entries take for granted

| Phrase | Meaning |
|---|---|
| Full size, 40 x 7 | 40 shards of 7 replicas, with 400 cooperatives and 20 million accounts, at 50,000 transfers a second |
| The 10 s | The promise of a certified outcome within 10 s, once every shard involved has a quorum |
| Liar, f | A Byzantine replica. Each shard tolerates f = 2 faulty replicas, and a quorum is 5 |
| The lab | `tallyport-lab`, which has the workloads, the faults, the simulator and the checker ([how to run it](../crates/lab/docs/measuring.md)) |
| `clearing` | The usual workload, in which 30% of transfers cross shards |
| `leader-churn`, `liars`, `colluders` | Faults: leaders are killed and paused; two replicas of every shard lie; they lie in concert |
| A p99 of "never" | At least 1% of transfers failed, and a failure counts as an endless wait |
| Replica µs | The CPU time of all replicas together, for one transfer |
| Allowance, plain mode, overtime | Earlier mechanisms of [admission](decisions/allowances.md) and of [the pacemaker](decisions/a-view-ends-by-agreement.md), which are gone |
| In turn | Two versions took turns on one machine, since a machine's speed varies |
| A slow or quick minute | A time when other tenants of the test machine's host took much or little of its CPU |
| `baseline`, `1a76bef` | The first complete version, and the last before the archive, standing votes and allowances |

# Leads about the council

**Topic.** Commands and operations.

**Finding.** Of the leads that independent tests of 0.2.0 left, two were bugs still, and two had been fixed. One admitted limit has no fix.

**Status.** In force.

| Lead | Tried by | Verdict |
|---|---|---|
| A nominee's backup from before the first amendment is refused | [A script](../scripts/council/leads.sh) | No longer: it is restored with its key |
| `deploy join` of the first manifest drops amendments | The script | No longer: that was [S18](../bugs/s18-join-strips-amendments.md) |
| Amendments under load with kills, a first council, and the Python library | The script | Nothing found in one run: 7 amendments, 18 kills and 375 transfers, each paid once. The machine was too busy for a heavy load |
| `rekey` uses a leftover key again | A test | Real: [S21](../bugs/s21-a-leftover-next-key.md) |
| `amend submit`, repeated after exit code 3, exits 2 | A test | Real: [W91](../bugs/w91-a-repeated-submit.md) |

## A suspended cooperative's transfer can commit at a lagging home

This is by reading, and nothing was built. A home checks every account of a transfer against its own epoch, so it stops with the block that has the suspension. Before that it may commit on another shard's standing vote, though that shard has executed the suspension.

No rule at home can prevent that. It sees exactly what it would see if nobody had been suspended, and a standing vote exists so that it need not ask.
The other shard cannot refuse afterwards, since the transfer would be half done. It could put the suspension off until its leases have ended. That changes what a block executes to, and stops no transfer: it only calls the same ones earlier.

So a suspension holds from when every shard shows it, and `amend` exits 0 only then. Its exit code 3 names the shards that lag.

Format 4 was a chance to change what a block executes to, and one more design was worked through: a suspension in two steps, which takes effect only once every shard has acknowledged it.
One stalled shard would then keep a thief's cooperative paying on *all* shards, where today it can only be paid from, or pay at, the shard that lags. Commits between the two steps would be the same ones, under another name.
Switching standing votes off does not help either, since a yes vote that was given just before the suspension still binds. So no rule was added.

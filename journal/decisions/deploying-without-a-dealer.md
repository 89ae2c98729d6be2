# A network is deployed with no trusted dealer of keys

**Topic.** Commands and operations.

**Decision.** Each operator makes its own keys, and the manifest is assembled from public parts. Every party checks that its own
keys are in it, and all compare the network's id. A replica's empty log is only ever made together with a new key, so that a
lost disk cannot pass for a new replica.

**Status.** In force.
Parties now also hold the coordinator to [one plan](../bugs/s1-coordinator-takes-a-shard.md) and [a safe timing](../bugs/s12-coordinator-chooses-the-timing.md).

**Key numbers.** Nothing here was measured. [The runs on separate machines](../runs/separate-machines.md) were deployed this way.

**Words.** *Player*: a load generator.

## The problem

`tallyport dev` makes every key in one place, so whoever runs it can sign as any replica. Operators
who distrust each other need a manifest that is made from public parts.
[docs/deploying.md](../../docs/deploying.md) has the steps. 

## Choices

**Who vouches for an operator's part of the manifest.** Operators could sign their parts with long-lived identity keys, but those
would have to be exchanged first, which is the same problem again. Instead each party finds its own
keys in the manifest, and all compare the network id. A swapped key fails one check or the other, [now that the id covers the plan](../bugs/s1-coordinator-takes-a-shard.md).
Each key also signs the deployment's plan and its place in it, so nobody can list a key that they do not hold.

**A new replica, or a lost disk.** A new replica has an empty log and may vote. A replica whose disk was lost looks
the same, unless something says otherwise. An `init --fresh` flag was the obvious way, and would be
typed again after the first disk failure. So a log is only ever made together with a new key.

That left one possible accident: a backup taken before the first start has the empty log in it. `restore`
leaves it behind, but `cp -a` does not. A file among the data now holds its own time of creation, and
the supervisor refuses a copy. It does not quietly treat a copy as lost, because three replicas of
one shard that were merely moved to new disks would then never vote again.

**How an operator knows that a replica votes.** Only cooperatives and the auditor could ask, and an
operator has neither key. Connecting as the replica would have replaced that replica's own links. So
a replica's key can now vouch for a session that has no rights, at its own shard only: the liars of all
shards together could otherwise take every one of a replica's connections.

**Versions.** The handshake already failed across versions, exactly as it does for a forged key, and
nobody could tell which. Each end now first says its version and network in 37 plain bytes. The wire
format's version is apart from the one in the network id, or no message could change without a new
network. The same exchange measures the round trip. Timing TCP's connect would not measure it, since a proxy or a
load balancer answers it from nearby.

**Load from many machines.** Each player could draw its own traffic, but amounts depend on all earlier
transfers, and then a run on forty machines would not be the run on one. So each draws the whole
workload before the start, and keeps its share on disk. The checker stays as it was, in memory on one
machine, but for an allowance where it compares two players' clocks.

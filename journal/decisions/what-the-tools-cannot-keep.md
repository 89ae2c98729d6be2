# What the operator's tools cannot keep

**Topic.** Gateways and clients.

**Status.** In force.

These limits of the archive and of a move to a new network were each examined for a fix, by reading the code. None of the options here was built.

| Limit | Option | Why it fails |
|---|---|---|
| Replicas that share a store keep one copy of old history | Refuse a store that another replica of the shard uses | Two buckets may be one disk, and one bucket may be three sites. No program can count the copies behind a location. Keeping all history on the replicas' disks too takes 7.5 TB a shard each year. |
| The default store dies with its disk | Have no default | Any folder may be on that disk. Each machine's default is its own, so six copies remain, and the replica refills its store from them. History is lost only with all seven disks. |
| Clocks that creep can prune early | Also demand that the store dates the object as old | A folder's dates are by the same clock, and a move to a new store would stop all pruning for a whole retention. If five replicas' clocks and the operator's gain alike, all that a program can see is as if that time had passed. See [the other options](pruning-without-a-clock.md). |
| A segment and the copy of its indexes, both lost from every store, hide the segments that they index | Build the index again from the other segments | Its digest covers the lost segment's summary, with a hash of its blocks, so no such index can be checked. Without it nothing proves that a segment has all of its blocks, or that an id is absent. `archive verify` still proves each segment that is left. |
| A store that garbles every read gets no new snapshot | Count a write that cannot be read back | Older snapshots would be deleted on its strength. Nothing can be rebuilt from such a store until it reads right, and then a snapshot follows. |
| A hostile store can make a command read 4 GiB | Bound an object by a certified length | No header has a snapshot's length, so that takes a new format. A lower fixed bound would refuse a large shard's true backup when it is needed. The command proves all that it uses, and so gives no wrong answer. |
| A shard that loses all seven disks at once loses its last seconds | Let each commit wait for a store | That makes the store an eighth disk, whose outage stops the shard, and whose loss with the others does the same harm. |
| An older manifest accepts a receipt that a resume has voided | Let manifests or receipts expire | An offline check has only those two files, and they are the same bytes as before the resume. Receipts must verify for good. A folder's manifest [no longer goes back](../bugs/s18-join-strips-amendments.md). |
| A new network has no freezes, suspensions or reservations | Put them in its genesis | That takes a new format. They are [no longer dropped unsaid](../bugs/w64-a-successor-lifts-a-suspension.md). |
| It has none of the old history | Import that | Every proof names its network and that one's keys. The old archive and manifest go on proving it. |
| It lacks what the old network commits after the export | Seal the old network first | Format 2 has no block after which a shard decides nothing, and a halted shard still commits its own transfers. Suspending every cooperative comes close, and the council can do that already. |
| Without the mark of `closing.csv` or `--successor`, a copy of an old payroll pays again | Treat every import as a successor | The balances and the payroll are then the very bytes that a first network would be given, so [every first network would refuse](../bugs/w32-a-new-network.md) every payroll that has only a name. |

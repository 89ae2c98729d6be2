# L51. A rebuild took the false chain of misled replicas

**Status.** Fixed.

**Found by** an independent test, by a language model. The author of [H42's fix](h42-misled-by-a-retired-key.md) had suspected it.

**How it showed.** Two liars and a retired key went on with two lagging replicas for more blocks than the true chain had. The shard was then rebuilt from its five correct replicas' stores.
`archive rebuild` exited 0 with 396 false payments, and without a confirmed one that the other stores had. [The script](../scripts/core/rebuild-takes-a-false-backup.sh) passes if the retired key takes no part.

**Cause.** Snapshots, shipments and all traces of later blocks were compared by height alone.

**Fix.** They are compared [by term, and then by height](../../crates/protocol/src/term.rs), as a replica does when it jumps. `archive resume` does the same.
An object of an earlier term that [does not lead to the latest block](../../crates/replica/src/storage/backup/lineage.rs) is passed over. Otherwise a false shipment could be replayed first, and the true ones would no longer fit.

**Test.** `a_rebuild_passes_over_the_longer_chain_of_misled_replicas` failed without the fix.

**Cost.** A rebuild keeps two digests for each shipped block. If no store or witness has a block of the later term, nothing tells the chains apart, as in [H74](h74-misled-before-the-next-term.md).

An independent test, by a language model, read the fix and reran its case on real processes, and found nothing. It tried no new fault.

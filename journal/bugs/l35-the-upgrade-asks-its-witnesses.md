# L35: old disks ended format 1 too early

**Status.** Fixed.

**Found by** reading, and admitted in docs/protocol.md.

**How it showed.** Five replicas that are upgraded from old disks agree to end format 1 before a final block. Their witnesses stopped them afterwards, but an ending cannot be taken back, so the shard needed a resume.

**Cause.** The upgrade's loop asked only its peers. It hung up on clients, and did not answer other shards.

**Fix.** It [hears the same witnesses](../../crates/replica/src/upgrade/hearing.rs) as any replica that starts, with the same code for the wait, before its first vote. It also answers other shards, which are usually being upgraded at the same time.

Another shard states a view, and has no certificate to show. Waiting for a certificate of that view could stop intact disks for ever, since a kill can take it from all seven. So that witness only forbids a repeat of an earlier block, which no sound ending is.

**Tests.** `upgrades::a_store_keeps_old_disks_from_ending_format_1`, and the three after it, with the disks of release 0.1.0. They do not try the way on once the other two replicas are back.

**Cost.** An upgrade waits 0.5 s for gateways, and 1.5 s if a peer, the store or another shard is silent.

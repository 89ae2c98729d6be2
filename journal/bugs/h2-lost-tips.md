# H2: a restarted replica waited for ever for a block that its peers no longer called final

**Status.** Fixed.

**How it showed.** A replica restarted and asked for its peers' latest final blocks. They answered, and were killed. With two others down, no payment was decided in ten minutes.

**Cause.** A block's certificate reaches the disk only with the next vote, so a restart can take it back. The rejoining replica kept the first view that each
peer had named, and waited for a block that could become final again only with its own vote.

**Fix.** A peer's lower claim replaces its higher one. A liar gains nothing, since it could have made the lower claim at once. Naming only tips that are
on the disk was not tried: a peer may also come back with an old disk, so the hearer must be the one that does not rely on the claim.

**Test.** `lost_tips::a_replica_does_not_wait_for_ever_for_a_block_that_its_peers_no_longer_call_final`. The simulator's check of witnesses needed no change.

**Cost.** None.

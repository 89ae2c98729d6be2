# L7: `archive seed` dropped history that was only in the log

**Status.** Fixed.

**How it showed.** The backup began again with a snapshot just after a payment. All seven replicas were stopped and seeded, and the payment's id stayed unknown.

**Cause.** Seeding is a jump. It replaced the snapshot, and the next start skipped the logged blocks below the new one, whose history had not been synced.

**Fix.** Seeding replays the disk's own log into the history, and syncs that before it replaces the snapshot. Logged blocks that the log does not call final are
made final by the backup's certificate if they lead to it. Otherwise their history is copied, with its proofs, from the store that is being read. If that store lacks it, the command refuses.

**Tests.** `archive::replacing::seeding_every_replica_keeps_the_history_that_was_only_in_their_logs`, and for the copy
`holding::blocks_that_a_seeded_replica_goes_past_are_copied_from_the_store_or_found_lacking`. No test runs the command itself into its refusal.

**Cost.** Seeding takes as long as a restart's replay more. It can refuse until the segment of the disk's last blocks has been archived.

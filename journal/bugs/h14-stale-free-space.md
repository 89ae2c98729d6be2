# H14: a shard that ran out of room stayed shut after it was given more

**Status.** Fixed.

**How it showed.** The store was away until history had three quarters of every disk, and the leaders then proposed nothing, as they
should. Every disk was then made larger. After 30 s a payment still had no outcome.

**Cause.** A replica measured its free space only when it wrote a segment, and a shard that is shut writes none. For the same
reason a replica that had just started knew of no limit from its disk until its first segment.

**Fix.** The history's writer measures the disk after each round of work, the first included, and every second while it waits
(`archive/src/history/writer.rs`). It does not wait for the store, so a store that hangs cannot delay the measurement.

**Test.** `full_disks::a_shard_that_ran_out_of_room_goes_on_once_its_disks_are_larger`, in the `shard` suite.

**Failed attempts.** None.

**Cost.** One `fstatvfs` a second, and one for each round of writing, outside the replica's loop. A restart no longer opens a shard
that is out of room for one more segment.

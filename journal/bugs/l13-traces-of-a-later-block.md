# L13: `rebuild` and `resume` went on past two traces of a later block

**Status.** Fixed.

**How it showed.** A store listed blocks up to 109 and a segment, all zeroed. `rebuild` exited 0 at block 30, and only warned on standard error.
And `resume` took a disk that had lost its log but still had a snapshot of block 72. It reported block 37, and the shard then made no block.

**Cause.** `rebuild` counted only what an object proves as a trace, and `resume` counted only a log as data.

**Fix.** A spoiled snapshot or shipment whose name is beyond the rebuilt block, a spoiled head, and a spoiled segment that had not ended by that block
each refuse the rebuild, by name. Each refuses `resume` as well, in a replica's own store. `resume` takes only a disk that has nothing but its marks.

**Tests.** In `archive::way_back::`, `a_spoiled_object_that_may_have_had_a_later_block_refuses_the_way_back` and
`a_disk_that_has_lost_only_its_log_does_not_resume`.

**Cost.** Anyone who can write to a store can hold up a rebuild with junk, until an operator deletes it. After a `resume` that was cut short, `data` must be moved away again.

**What the first fix missed.** `resume` did not read the segments in a replica's own store. With a store that `rebuild` had not been given, it resumed at block 2
beside a sound segment that had block 4. It now looks as `rebuild` does. The test is `archive::way_back::a_later_segment_in_a_replicas_own_store_refuses_to_resume`.

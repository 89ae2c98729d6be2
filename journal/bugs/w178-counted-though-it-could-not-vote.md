# W178. Replicas that could not vote were counted, and were ready

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** Two replicas that a switch had left behind were stuck at the last block of format 2. `status` said "7 of 7 replicas voting", the operator stopped another, and the shard stalled. On a jammed line, replicas that were 400 blocks behind passed `/readyz`.

**Cause.** There were three tests of health. `status` took a replica's word. `/readyz` asked whether blocks had lately become final on that replica, however old they were. Only the console compared heights.

**Fix.** There is one, `Header::keeps_up`: a replica may lack 5 s of blocks. `status` and the console hold each replica's certified height against its shard's highest, and do not count one whose program lacks the format in force.

A replica has no such survey, so it goes by the latest view that it knows to be final. That is not enough on a jammed line, where it hears of certificates as late as it gets blocks. There only its tip's date shows the lag. The date alone would fail every replica whose clock is fast, so it counts only while the tip also marks the replica as absent from its turns.

**Test.** `lagging::a_replica_that_hears_everything_late_is_not_ready_until_it_is_level` and the client's `health::a_replica_is_not_counted_if_it_is_far_behind_or_lacks_the_format_in_force` failed before.

**Cost.** The console called a replica behind after 2 s, and now after 5 s. We did not want a busy machine to fail `/readyz`. A replica whose clock is over 5 s fast is not ready while it misses its turns.
